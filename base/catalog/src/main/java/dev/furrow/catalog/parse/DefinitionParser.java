package dev.furrow.catalog.parse;

import dev.furrow.catalog.Names;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.definitions.DerivedView;
import dev.furrow.catalog.definitions.SourceDefinition;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.definitions.ViewDefinition;
import dev.furrow.catalog.gates.GateDefinition;
import dev.furrow.catalog.gates.PolicyDefinition;
import dev.furrow.catalog.monitors.MonitorDefinition;
import dev.furrow.catalog.tables.Retention;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.core.rows.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads definitions. Whether they fit the catalog is for the registry to say. */
public final class DefinitionParser {
  /** The longest expression, or other single value. */
  static final int MAX_TEXT = 2_000;

  /** The most features of a view or a manifest, and the most fields of a source. */
  static final int MAX_COLUMNS = 5_000;

  /** The most sources, views and gates of one apply. Each has an entry in the audit log. */
  private static final int MAX_DEFINITIONS = 5_000;

  private static final int MAX_READERS = 200;

  private static final Pattern VARIABLE = Pattern.compile("[A-Za-z_]\\w{0,127}");

  private final List<SourceDefinition> sources = new ArrayList<>();
  private final List<ViewDefinition> views = new ArrayList<>();
  private final List<GateDefinition> gates = new ArrayList<>();
  private final List<PolicyDefinition> policies = new ArrayList<>();
  private final List<MonitorDefinition> monitors = new ArrayList<>();
  private final Map<String, List<String>> readers = new HashMap<>();
  private final Map<String, Boolean> retired = new HashMap<>();
  private final Map<String, String> descriptions = new HashMap<>();
  private final Map<String, Duration> retention = new HashMap<>();
  private final Map<String, String> locations = new HashMap<>();
  private @Nullable SignOnDefinition oidc;

  private DefinitionParser() {}

  /** Throws BAD_INPUT for the first mistake. */
  public static Definitions parse(List<SourceFile> files) {
    return parse(files, _ -> {});
  }

  /** Tells {@code onValues} of values as they are read, so that it can refuse too many. */
  public static Definitions parse(List<SourceFile> files, IntConsumer onValues) {
    DefinitionParser parser = new DefinitionParser();
    files.stream()
        .flatMap(file -> ElementReader.read(file, onValues).stream())
        .forEach(parser::document);
    return new Definitions(
        parser.sources,
        parser.views,
        parser.gates,
        parser.policies,
        parser.monitors,
        parser.readers,
        parser.retired,
        parser.descriptions,
        parser.retention,
        parser.oidc,
        parser.locations);
  }

  private void document(Element document) {
    if (document.optional("model").isPresent() && document.optional("features").isPresent()) {
      throw document.error("this is a model, not a definition; use `furrow model register`");
    }
    document.allowing("sources", "views", "gates", "policies", "monitors", "oidc");
    document.itemsOf("sources").forEach(source -> sources.add(source(source)));
    document.itemsOf("views").forEach(view -> views.add(view(view)));
    for (Element element : document.itemsOf("gates")) {
      GateDefinition gate = GateParser.parse(element);
      declare("gate " + gate.model(), element);
      gates.add(gate);
    }
    for (Element element : document.itemsOf("policies")) {
      PolicyDefinition policy = GateParser.parsePolicy(element);
      declare("policy " + policy.name(), element);
      policies.add(policy);
    }
    for (Element element : document.itemsOf("monitors")) {
      MonitorDefinition monitor = MonitorParser.parse(element);
      declare("monitor " + monitor.name(), element);
      monitors.add(monitor);
    }
    document
        .optional("oidc")
        .ifPresent(
            element -> {
              declare(SignOnDefinition.SUBJECT, element);
              oidc = SignOnParser.parse(element);
            });
    if (sources.size() + views.size() + gates.size() + policies.size() + monitors.size()
        > MAX_DEFINITIONS) {
      throw document.error(
          "one apply takes at most " + MAX_DEFINITIONS + " sources, views and gates");
    }
  }

  private SourceDefinition source(Element source) {
    source.allowing(
        keys(
            TableParser.keys(
                "id",
                "fields",
                "origin",
                "feed",
                "max_lag",
                "load_every",
                "load_ends_at",
                "retention")));
    String name = source.required("name").name();
    declare(name, source);
    declareReaders(name, source);
    annotate(name, source, "fields");
    source
        .entriesOf("fields")
        .forEach((field, type) -> locations.putIfAbsent(name + "." + field, type.location()));
    TableSchema schema =
        schema(
            source,
            name,
            TableParser.placedColumn(source.required("id")),
            source.entriesOf("fields"));
    return new SourceDefinition(
        source.required("team").name(),
        schema,
        isStreamed(source, "source", "stream") ? TableParser.stream(source, schema) : null,
        source.optional("origin").map(Element::time).orElse(Times.BEGINNING),
        source.orNull("max_lag", Element::positiveDuration),
        LoadScheduleParser.parse(source));
  }

  /** Throws if the table has a key that belongs to the other feed. */
  private static boolean isStreamed(Element table, String kind, String byDefault) {
    String feed =
        table
            .optional("feed")
            .map(choice -> choice.oneOf(List.of("batch", "stream")))
            .orElse(byDefault);
    boolean streamed = feed.equals("stream");
    for (String key :
        streamed ? List.of("max_lag", "load_every", "load_ends_at") : TableParser.STREAM_KEYS) {
      if (table.optional(key).isPresent()) {
        throw table
            .required(key)
            .error(
                "not for a %s with `feed: %s`; remove it, or write `feed: %s`"
                    .formatted(kind, feed, streamed ? "batch" : "stream"));
      }
    }
    return streamed;
  }

  private ViewDefinition view(Element view) {
    Set<String> keys = view.entries().keySet();
    boolean stored = keys.contains("entity") || keys.contains("time");
    if (keys.contains("retention") && (keys.contains("source") || !stored)) {
      throw view.error(
          "this view stores no rows; put `retention` in the source or stored view that it reads");
    }
    if (keys.contains("source")) {
      view.allowing(keys(List.of("version", "source", "features")));
    } else if (stored) {
      view.allowing(
          keys(
              TableParser.keys(
                  "version", "id", "features", "ttl", "feed", "max_lag", "retention")));
      if (keys.contains("id") && !ConnectorParser.isDeclared(view)) {
        throw view.required("id").error("only a view with `format: debezium` has an id; remove it");
      }
    } else {
      view.allowing(keys(List.of("version", "features", "source", "entity", "uses", "inputs")));
    }
    ViewId id = new ViewId(view.required("name").name(), view.required("version").integer(1));
    String team = view.required("team").name();
    declare(id.toString(), view);
    declareReaders(id.toString(), view);
    annotate(id.toString(), view, "features");
    Map<String, Element> features = view.required("features").entries();
    if (features.isEmpty() || features.size() > MAX_COLUMNS) {
      throw view.required("features").error("a view has 1 to " + MAX_COLUMNS + " features");
    }
    features.forEach(
        (name, feature) ->
            declare(id + ":" + feature.locating(() -> Names.require(name)), feature));
    if (keys.contains("source")) {
      return new AggregatedView(
          id, team, view.required("source").name(), read(features, AggregateParser::parse));
    }
    return stored ? stored(view, id, team, features) : derived(view, id, team, features);
  }

  private StoredView stored(Element view, ViewId id, String team, Map<String, Element> features) {
    boolean streamed = isStreamed(view, "view", "batch");
    TableSchema schema = schema(view, id.toString(), null, features);
    return new StoredView(
        id,
        team,
        schema,
        view.orNull("ttl", Element::positiveDuration),
        streamed ? TableParser.stream(view, schema) : null,
        view.orNull("max_lag", Element::positiveDuration));
  }

  private static DerivedView derived(
      Element view, ViewId id, String team, Map<String, Element> features) {
    if (view.optional("uses").isEmpty()
        && view.optional("inputs").isEmpty()
        && !features.values().stream().allMatch(DefinitionParser::hasExpression)) {
      throw view.error(
          "a view needs `source` (aggregated), `entity` (stored), or `uses` or `inputs` (derived)");
    }
    if (view.entriesOf("uses").size() + view.entriesOf("inputs").size() > MAX_COLUMNS) {
      throw view.error("a view has at most " + MAX_COLUMNS + " uses and inputs");
    }
    Map<String, FeatureRef> uses = new HashMap<>();
    view.entriesOf("uses")
        .forEach((name, ref) -> uses.put(variable(name, ref), RefParser.parse(ref)));
    List<Field> inputs =
        read(
            view.entriesOf("inputs"),
            (name, type) -> new Field(variable(name, type), type.as(FieldType::parse)));
    return new DerivedView(
        id,
        team,
        uses,
        inputs,
        read(
            features,
            (name, feature) ->
                new DerivedView.Derivation(
                    name,
                    feature.allowing("expr", "description").required("expr").text(MAX_TEXT))));
  }

  private static boolean hasExpression(Element feature) {
    return !feature.isText() && !feature.isNull() && feature.optional("expr").isPresent();
  }

  private static String variable(String name, Element place) {
    if (!VARIABLE.matcher(name).matches()) {
      throw place.error("a name in an expression is a letter followed by letters, digits and '_'");
    }
    return name;
  }

  private TableSchema schema(
      Element table, String name, @Nullable String idColumn, Map<String, Element> fields) {
    table.optional("max_future").ifPresent(limit -> declare(name + " max_future", limit));
    table.optional("retention").ifPresent(period -> retention.put(name, period(period)));
    return TableParser.schema(table, name, idColumn, fields);
  }

  private static Duration period(Element retention) {
    return retention.text().equals("forever") ? Retention.FOREVER : retention.positiveDuration();
  }

  /** The given keys, and those that every source and view takes. */
  private static List<String> keys(List<String> own) {
    return Stream.of(List.of("name", "team"), own, List.of("readers", "description", "retired"))
        .flatMap(List::stream)
        .toList();
  }

  private void annotate(String target, Element definition, String columnsKey) {
    definition.optional("retired").ifPresent(flag -> retired.put(target, flag.flag()));
    describe(target, definition);
    definition
        .entriesOf(columnsKey)
        .forEach((name, column) -> describe(target + ":" + name, column));
  }

  private void describe(String subject, Element definition) {
    if (TableParser.hasKeys(definition)) {
      definition
          .optional("description")
          .ifPresent(text -> descriptions.put(subject, description(text)));
    }
  }

  static String description(Element text) {
    return text.text().isBlank() ? "" : text.text(MAX_TEXT).strip();
  }

  /** An empty key is refused: it may be a list whose last team was struck out. */
  private void declareReaders(String target, Element definition) {
    if (!(definition.entries().get("readers") instanceof Element teams)) {
      return;
    }
    if (teams.isList()) {
      readers.put(
          target,
          teams.items(MAX_READERS).stream().map(Element::name).distinct().sorted().toList());
    } else if (teams.isText() && Readers.EVERYONE.contains(teams.text())) {
      readers.put(target, Readers.EVERYONE);
    } else {
      throw teams.error("expected a list of teams, [] for none but its own, or \"*\" for all");
    }
  }

  private void declare(String subject, Element element) {
    String earlier = locations.putIfAbsent(subject, element.location());
    if (earlier != null) {
      throw element.error(subject + " is declared already, at " + earlier);
    }
  }

  private static <T> List<T> read(
      Map<String, Element> entries, BiFunction<String, Element, T> reader) {
    return entries.entrySet().stream()
        .map(entry -> reader.apply(entry.getKey(), entry.getValue()))
        .toList();
  }
}
