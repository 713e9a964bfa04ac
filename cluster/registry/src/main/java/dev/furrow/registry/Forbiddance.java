package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Feature;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Level;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the names in a gate's {@code forbidden} list stand for. */
final class Forbiddance {
  private final Catalog catalog;
  private @Nullable Set<String> known;

  /** For any number of gates: the catalog's names are gathered once. */
  Forbiddance(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * @param level in the first, sources and fields forbade nothing
   */
  static List<String> objections(
      Catalog catalog, Check.Forbidden check, ModelSpec spec, Level level) {
    List<String> objections = new ArrayList<>();
    breaches(catalog, check, spec, level)
        .forEach(breach -> objections.add(breach + " (register a version without it)"));
    if (level != Level.V0_2) {
      new Forbiddance(catalog)
          .unmatched(check)
          .forEach(name -> objections.add(matchesNothing(name)));
    }
    return objections;
  }

  static List<String> breaches(
      Catalog catalog, Check.Forbidden check, ModelSpec spec, Level level) {
    List<String> breaches = new ArrayList<>();
    Set<String> forbidden = new HashSet<>(check.features());
    for (Feature feature : catalog.pinned(spec.refs())) {
      if (namesOf(feature.ref()).anyMatch(forbidden::contains)) {
        breaches.add("feature %s is forbidden to this model".formatted(feature.ref()));
      } else if (level != Level.V0_2) {
        originsOf(catalog, feature)
            .filter(forbidden::contains)
            .findFirst()
            .map(
                origin ->
                    "feature %s is computed from %s, which is forbidden to this model"
                        .formatted(feature.ref(), origin))
            .ifPresent(breaches::add);
      }
    }
    return breaches;
  }

  List<String> unmatched(List<Check> checks) {
    return checks.stream()
        .flatMap(
            check ->
                check instanceof Check.Forbidden names ? unmatched(names).stream() : Stream.empty())
        .toList();
  }

  List<String> unmatched(Check.Forbidden check) {
    return check.features().stream().filter(name -> !isKnown(name)).toList();
  }

  boolean isKnown(String name) {
    if (known == null) {
      known = allNames();
    }
    return known.contains(name);
  }

  private Set<String> allNames() {
    Stream<String> features =
        catalog.views().stream()
            .flatMap(
                view ->
                    view.definition().featureNames().stream()
                        .map(name -> new FeatureRef(view.id(), name)))
            .flatMap(Forbiddance::namesOf);
    Stream<String> sources =
        catalog.tables().stream()
            .filter(table -> table.kind() == Table.Kind.SOURCE)
            .flatMap(
                table ->
                    namesOf(table, table.schema().fields().stream().map(field -> field.name())));
    return Stream.concat(features, sources).collect(Collectors.toSet());
  }

  static String matchesNothing(String name) {
    return "the gate forbids '%.140s', which is no view, feature, source or field (correct it; `furrow catalog` lists them)"
        .formatted(name);
  }

  private static Stream<String> namesOf(FeatureRef ref) {
    String view = ref.view().name();
    return Stream.of(view, ref.view().toString(), view + ":" + ref.feature(), ref.toString());
  }

  private static Stream<String> namesOf(Table source, Stream<String> fields) {
    return Stream.concat(
        Stream.of(source.name()), fields.map(field -> source.name() + ":" + field));
  }

  /** An aggregate's source, and the fields that it aggregates or picks its events by. */
  private static Stream<String> originsOf(Catalog catalog, Feature feature) {
    if (!(feature.aggregate() instanceof Aggregate aggregate)) {
      return Stream.empty();
    }
    Table source = catalog.table(feature.view().tableId());
    return namesOf(source, aggregate.names(source.schema()));
  }
}
