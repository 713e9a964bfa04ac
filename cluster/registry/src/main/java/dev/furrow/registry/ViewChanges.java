package dev.furrow.registry;

import static dev.furrow.catalog.definitions.ExpressionNames.EVENT_TIME;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.DerivedView;
import dev.furrow.catalog.definitions.ExpressionNames;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.definitions.ViewDefinition;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.FeatureState;
import dev.furrow.catalog.views.View;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Field;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and extends the views of one apply. What a file leaves out stays as it is. */
final class ViewChanges {
  private static final int MAX_DERIVATION_DEPTH = 16;

  private final ApplyPlan plan;
  private final TableChanges tables;
  private final Deliberation deliberation;
  private final Map<ViewId, View> changed = new HashMap<>();
  private final Map<FeatureRef, Integer> depths = new HashMap<>();
  private final Map<String, View> newestVersions = new HashMap<>();
  private final Map<ViewId, NameIndex> featureIndexes = new HashMap<>();
  private final AggregateRules aggregates;
  private final PartZones partZones;

  ViewChanges(ApplyPlan plan, TableChanges tables) {
    this.plan = plan;
    this.tables = tables;
    this.deliberation = plan.deliberation;
    aggregates = new AggregateRules(plan);
    partZones = new PartZones(deliberation, tables, this::feature);
    for (View view : deliberation.catalog.views()) {
      newestVersions.merge(
          view.id().name(),
          view,
          BinaryOperator.maxBy(Comparator.comparingInt(one -> one.id().version())));
    }
  }

  void defineAll() {
    for (View view : deliberation.catalog.views()) {
      if (view.definition() instanceof AggregatedView known
          && tables.find(known.source()) instanceof Table source) {
        aggregates.requireSameMeanings(
            known, deliberation.catalog.table(view.tableId()).schema(), source.schema());
      }
    }
    Predicate<FeatureRef> exists = ref -> findFeature(ref) != null;
    for (ViewDefinition view : ViewOrder.define(plan.definitions.views(), exists, this::define)) {
      ViewOrder.uses(view).stream()
          .filter(exists.negate())
          .forEach(
              ref ->
                  plan.invalid(
                      view.id(),
                      "it uses "
                          + ref
                          + ", which is not defined, or is itself derived from this view"));
    }
  }

  private void define(ViewDefinition declared) {
    ViewId id = declared.id();
    View before = find(id);
    if (before != null && before.definition().getClass() != declared.getClass()) {
      plan.changesMeaning(id, "the kind of view");
      return;
    }
    List<String> edits = new ArrayList<>();
    View view =
        switch (declared) {
          case AggregatedView aggregated -> aggregated(aggregated, before);
          case StoredView stored -> stored(stored, before, edits);
          case DerivedView derived -> derived(derived, before);
        };
    if (view == null || view.equals(before)) {
      return;
    }
    ViewRules.requireOwner(deliberation.actor, owner(declared), id);
    changed.put(id, view);
    featureIndexes.remove(id);
    deliberation.change(new Change.PutView(view));
    describe(before, view, edits);
    plan.record(id, edits);
  }

  /** A new version belongs to the team that has the view's newest one. */
  private String owner(ViewDefinition declared) {
    View same = deliberation.catalog.findView(declared.id());
    View known = same != null ? same : newestVersions.get(declared.id().name());
    return (known == null ? declared : known.definition()).team();
  }

  private static void describe(@Nullable View before, View view, List<String> edits) {
    List<String> names = view.definition().featureNames();
    if (before == null) {
      edits.add("created with " + ApplyPlan.list("feature", names));
      return;
    }
    if (names.size() > before.states().size()) {
      edits.add(
          "gains "
              + ApplyPlan.list("feature", names.subList(before.states().size(), names.size())));
    }
    if (!before.definition().team().equals(view.definition().team())) {
      edits.add("team changed to " + view.definition().team());
    }
    if (edits.isEmpty()) {
      edits.add("gains uses or inputs");
    }
  }

  private @Nullable View aggregated(AggregatedView declared, @Nullable View before) {
    ViewId id = declared.id();
    Table source = tables.find(declared.source());
    if (source == null || source.kind() != Table.Kind.SOURCE) {
      plan.invalid(id, "there is no source " + declared.source());
      return null;
    }
    List<Aggregate> known = List.of();
    if (before != null && before.definition() instanceof AggregatedView old) {
      plan.requireSame(id, "source", old.source(), declared.source());
      known = old.features();
    }
    List<Aggregate> features = merge(id, known, declared.features(), Aggregate::name);
    AggregatedView definition =
        new AggregatedView(id, declared.team(), declared.source(), features);
    return build(
        definition,
        source.id(),
        source.schema().entityColumn(),
        before,
        index ->
            new FeatureState(
                deliberation.time,
                Times.NEVER,
                aggregates.lastField(id, features.get(index), source),
                List.of(),
                deliberation.since(Level.V0_5) ? source.days() : null,
                partZones.ofAggregate(features.get(index), source)));
  }

  private View stored(StoredView declared, @Nullable View before, List<String> edits) {
    Duration ttl = declared.ttl();
    if (before != null && before.definition() instanceof StoredView old) {
      plan.requireSame(declared.id(), "ttl", old.ttl(), ttl);
      ttl = old.ttl();
    }
    Table table = tables.define(declared, edits);
    // An upgrade may have changed the table and not its view, which is no change by this file.
    if (deliberation.since(Level.V0_5)
        && before != null
        && edits.isEmpty()
        && before.definition().team().equals(declared.team())
        && table.equals(deliberation.catalog.findTable(table.name()))) {
      return before;
    }
    StoredView definition =
        new StoredView(
            declared.id(), declared.team(), table.schema(), ttl, table.stream(), table.maxLag());
    return build(
        definition,
        table.id(),
        table.schema().entityColumn(),
        before,
        index ->
            new FeatureState(
                deliberation.time,
                deliberation.time,
                index,
                List.of(),
                deliberation.since(Level.V0_6) ? table.days() : null,
                null));
  }

  private View derived(DerivedView declared, @Nullable View before) {
    ViewId id = declared.id();
    DerivedView old =
        before != null && before.definition() instanceof DerivedView derived
            ? derived
            : new DerivedView(id, declared.team(), Map.of(), List.of(), List.of());
    Map<String, FeatureRef> uses = new TreeMap<>(old.uses());
    declared
        .uses()
        .forEach(
            (name, ref) ->
                plan.requireSame(
                    id, "what " + name + " stands for", uses.computeIfAbsent(name, _ -> ref), ref));
    List<Field> inputs = merge(id, old.inputs(), declared.inputs(), Field::name);
    inputs.stream()
        .map(Field::name)
        .filter(uses::containsKey)
        .forEach(name -> plan.invalid(id, name + " is both in uses and in inputs"));
    List<DerivedView.Derivation> features =
        merge(id, old.features(), declared.features(), DerivedView.Derivation::name);

    if (!deliberation.since(Level.V0_6)
        && uses.values().stream().anyMatch(ref -> ref.ago().hasMonths())) {
      plan.invalid(id, CalendarRules.NO_MONTHS_YET);
    }
    if (!deliberation.since(Level.V0_4)
        && View.areOfSeveralTypes(uses.values().stream().map(ref -> feature(ref).view()))) {
      plan.invalid(id, "it uses features of several entity types");
    }
    String entity =
        Stream.concat(
                Stream.ofNullable(before),
                uses.values().stream()
                    .map(ref -> feature(Objects.requireNonNullElse(ref.via(), ref)).view()))
            .map(View::entity)
            .filter(type -> !type.isEmpty())
            .findFirst()
            .orElse("");
    DerivedView definition = new DerivedView(id, declared.team(), uses, inputs, features);
    if (hidesTime(definition)
        && !hidesTime(old)
        && old.features().stream()
            .flatMap(feature -> ExpressionNames.in(feature.expr()))
            .anyMatch(EVENT_TIME::equals)) {
      plan.changesMeaning(id, "what " + EVENT_TIME + " stands for");
    }
    return build(
        definition,
        View.NO_TABLE,
        entity,
        before,
        index -> {
          List<FeatureRef> used =
              ExpressionNames.in(features.get(index).expr())
                  .map(uses::get)
                  .filter(Objects::nonNull)
                  .distinct()
                  .toList();
          if (depthOver(used) > MAX_DERIVATION_DEPTH) {
            plan.invalid(id, "derived features nest at most " + MAX_DERIVATION_DEPTH + " deep");
          }
          return new FeatureState(
              deliberation.time,
              deliberation.time,
              TableHistory.NO_FIELD,
              used,
              null,
              partZones.ofDerived(features.get(index).expr(), used, uses.values()));
        });
  }

  /** Whether it gives the name of the time that is read to something else. */
  private static boolean hidesTime(DerivedView view) {
    return view.uses().containsKey(EVENT_TIME)
        || view.inputs().stream().anyMatch(input -> input.name().equals(EVENT_TIME));
  }

  /** How many derivations lie between a feature with these uses and the tables. */
  private int depthOver(List<FeatureRef> uses) {
    int depth = 0;
    for (FeatureRef ref : uses) {
      Integer below = depths.get(ref);
      if (below == null) {
        below =
            depthOver(
                ref.named().flatMap(named -> feature(named).state().uses().stream()).toList());
        depths.put(ref, below);
      }
      depth = Math.max(depth, below + 1);
    }
    return depth;
  }

  private static View build(
      ViewDefinition definition,
      int tableId,
      String entity,
      @Nullable View before,
      IntFunction<FeatureState> newState) {
    List<FeatureState> states = new ArrayList<>(before == null ? List.of() : before.states());
    IntStream.range(states.size(), definition.featureNames().size())
        .mapToObj(newState)
        .forEach(states::add);
    return new View(
        definition, tableId, entity, states, before == null ? List.of() : before.pauses());
  }

  /** The known items, then the new ones. One that is declared again must be as it was. */
  private <T> List<T> merge(
      ViewId view, List<T> known, List<T> declared, Function<T, String> name) {
    Map<String, T> merged = new LinkedHashMap<>();
    known.forEach(item -> merged.put(name.apply(item), item));
    for (T item : declared) {
      plan.requireSame(
          new FeatureRef(view, name.apply(item)),
          "its definition",
          merged.computeIfAbsent(name.apply(item), _ -> item),
          item);
    }
    return List.copyOf(merged.values());
  }

  private @Nullable View find(ViewId id) {
    return changed.getOrDefault(id, deliberation.catalog.findView(id));
  }

  private @Nullable Feature findFeature(FeatureRef ref) {
    View view = find(ref.view());
    int index =
        view == null
            ? -1
            : featureIndexes
                .computeIfAbsent(view.id(), _ -> new NameIndex(view.definition().featureNames()))
                .of(ref.feature());
    return view == null || index < 0 ? null : new Feature(ref, view, index);
  }

  private Feature feature(FeatureRef ref) {
    return Objects.requireNonNull(findFeature(ref));
  }
}
