package dev.furrow.catalog.parse;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Names;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.ExpressionNames;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.catalog.views.Feature;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.TableSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a model file. */
public final class ModelParser {
  private static final int MAX_TAGS = 100;

  /** Of all of a manifest's features together. */
  private static final int MAX_CATEGORIES = 10_000;

  private ModelParser() {}

  /**
   * Throws BAD_INPUT for the first mistake.
   *
   * @param artifact the {@link Sha256} of the file that an ONNX model names, if one was sent
   * @param catalog says which of the model's features can be null
   */
  public static ModelSpec parse(SourceFile file, @Nullable String artifact, Catalog catalog) {
    return parse(file, artifact, catalog, _ -> {});
  }

  /** Tells {@code onValues} of values as they are read, so that it can refuse too many. */
  public static ModelSpec parse(
      SourceFile file, @Nullable String artifact, Catalog catalog, IntConsumer onValues) {
    List<Element> documents = ElementReader.read(file, onValues);
    if (documents.size() != 1) {
      throw FurrowException.badInput(file.name() + ": a model file holds exactly one model");
    }
    Element model =
        documents
            .getFirst()
            .allowing(
                "name",
                "team",
                "features",
                "subject",
                "tolerate_lag",
                "unknown_entity",
                "model",
                "reasons",
                "tags",
                "training_set",
                "mlflow_run",
                "description");
    List<ModelSpec.Input> manifest = manifest(model.required("features"));
    Predictor predictor = predictor(model.required("model"), manifest, artifact, catalog);
    return new ModelSpec(
        model.required("name").name(),
        model.required("team").name(),
        manifest,
        model.orNull("subject", TableParser::column),
        model.optional("tolerate_lag").map(ModelParser::tolerance).orElse(ModelSpec.STRICT_LAG),
        model
            // Refusing is off by default, since a first application is a legitimate unknown key.
            // On, a mistyped key is never scored as a spotless borrower; that gain was not
            // measured. Turn it on for models of existing borrowers. See journal/unknown-keys.md.
            .optional("unknown_entity")
            .map(choice -> choice.oneOf(ModelSpec.UnknownEntity.class))
            .filter(choice -> choice != ModelSpec.UnknownEntity.SCORE)
            .orElse(null),
        predictor,
        model.orNull("reasons", reasons -> ReasonsParser.parse(reasons, manifest, predictor)),
        model.optional("tags").map(ModelParser::tags).orElse(Map.of()),
        model.orNull("training_set", ModelParser::text),
        model.orNull("mlflow_run", ModelParser::text),
        model.orNull("description", DefinitionParser::description));
  }

  private static Duration tolerance(Element given) {
    Duration tolerance = given.duration();
    if (tolerance.compareTo(ModelSpec.LEAST_LAG) < 0) {
      throw given.error("must be at least 1s, since smaller lags are not kept for training sets");
    }
    return tolerance;
  }

  private static List<ModelSpec.Input> manifest(Element features) {
    if (features.items().isEmpty() || features.items().size() > DefinitionParser.MAX_COLUMNS) {
      throw features.error("a manifest has 1 to " + DefinitionParser.MAX_COLUMNS + " features");
    }
    Map<String, ModelSpec.Input> inputs = new LinkedHashMap<>();
    for (Element item : features.items()) {
      FeatureRef ref = RefParser.parse(item, "name", "categories");
      ModelSpec.Input input =
          item.isText()
              ? new ModelSpec.Input(null, ref)
              : new ModelSpec.Input(
                  item.orNull("name", Element::name),
                  ref,
                  item.orNull("categories", ModelParser::categories));
      if (inputs.put(input.label(), input) != null) {
        throw item.error(input.label() + " appears twice");
      }
    }
    if (inputs.values().stream()
            .flatMap(input -> Stream.ofNullable(input.categories()))
            .mapToLong(List::size)
            .sum()
        > MAX_CATEGORIES) {
      throw features.error("a manifest has at most " + MAX_CATEGORIES + " categories in all");
    }
    return List.copyOf(inputs.values());
  }

  private static List<String> categories(Element listed) {
    Set<String> categories = new LinkedHashSet<>();
    for (Element item : listed.items()) {
      if (!categories.add(text(item))) {
        throw item.error("'" + text(item) + "' appears twice");
      }
    }
    if (categories.isEmpty()) {
      throw listed.error("name at least one category");
    }
    return List.copyOf(categories);
  }

  private static Predictor predictor(
      Element model, List<ModelSpec.Input> manifest, @Nullable String artifact, Catalog catalog) {
    String kind = model.required("kind").oneOf(List.of("linear", "logistic", "onnx", "external"));
    if (kind.equals("onnx")) {
      model.allowing("kind", "file", "output", "index");
      if (artifact == null) {
        throw model.error("the ONNX file was not sent with the model");
      }
      return new Predictor.Onnx(
          artifact,
          model.orNull("output", ModelParser::text),
          model.orNull("index", index -> index.integer(0)));
    }
    if (artifact != null) {
      throw model.error("only an ONNX model takes a file");
    }
    if (kind.equals("external")) {
      model.allowing("kind");
      return new Predictor.External();
    }
    Element listed = model.allowing("kind", "bias", "weights", "missing").required("weights");
    List<Double> weights = listed.items().stream().map(Element::number).toList();
    if (weights.size() != manifest.size()) {
      throw listed.error("%d weights for %d features".formatted(weights.size(), manifest.size()));
    }
    double bias = model.optional("bias").map(Element::number).orElse(0.0);
    if (model.optional("missing").isEmpty()) {
      requireNoNulls(model, manifest, catalog);
    }
    double missing = model.optional("missing").map(Element::number).orElse(0.0);
    return kind.equals("linear")
        ? new Predictor.Linear(bias, weights, missing)
        : new Predictor.Logistic(bias, weights, missing);
  }

  /** No stand-in suits every feature: 0 for an expired credit score is the worst there is. */
  private static void requireNoNulls(
      Element model, List<ModelSpec.Input> manifest, Catalog catalog) {
    for (ModelSpec.Input input : manifest) {
      // A feature that does not exist is for the registry to refuse.
      Feature feature = catalog.findFeature(input.ref());
      if (feature != null && canBeNull(feature, catalog)) {
        throw model.error(
            input.ref()
                + " can be null, so add `missing: NUMBER` to `model`, the value to score in place"
                + " of a null");
      }
    }
  }

  private static boolean canBeNull(Feature feature, Catalog catalog) {
    Aggregate aggregate = feature.aggregate();
    if (aggregate == null) {
      return true;
    }
    return switch (aggregate.agg()) {
      case COUNT, COUNT_DISTINCT, APPROX_DISTINCT -> false;
      // A sum of doubles is null once it overflows.
      case SUM -> mayBeOfDoubles(aggregate, catalog.table(feature.view().tableId()).schema());
      default -> true;
    };
  }

  /** Types are worked out only when it is compiled, so any function or fraction counts as one. */
  private static boolean mayBeOfDoubles(Aggregate aggregate, TableSchema source) {
    String of = Objects.requireNonNull(aggregate.of());
    Predicate<String> isExact =
        name ->
            source.fields().stream()
                .anyMatch(
                    field -> field.name().equals(name) && !field.type().equals(FieldType.DOUBLE));
    return aggregate.computes(source)
        ? of.contains(".") || of.contains("/") || !ExpressionNames.in(of).allMatch(isExact)
        : !isExact.test(of);
  }

  /** A list gives tags without values. */
  private static Map<String, String> tags(Element declared) {
    Map<String, String> tags = new HashMap<>();
    if (declared.isList()) {
      declared.items().forEach(tag -> tags.put(tag.name(), ""));
    } else {
      declared
          .entries()
          .forEach((key, value) -> tags.put(value.locating(() -> Names.require(key)), text(value)));
    }
    if (tags.size() > MAX_TAGS) {
      throw declared.error("a model has at most " + MAX_TAGS + " tags");
    }
    return tags;
  }

  private static String text(Element value) {
    return value.text(DefinitionParser.MAX_TEXT);
  }
}
