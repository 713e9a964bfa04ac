package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.DerivedView;
import dev.furrow.catalog.definitions.ExpressionNames;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.definitions.ViewDefinition;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Counting;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.FeatureDays;
import dev.furrow.catalog.views.View;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.Ago;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.features.aggregate.Aggregation;
import dev.furrow.features.expr.Category;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.ExprCompiler;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.features.fold.Measure;
import dev.furrow.features.fold.Measure.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives each feature of a {@link Plan} a place among the values, and groups the work by table. */
final class PlanCompiler {
  enum Detail {
    VALUES,
    VALUES_AND_TIMES
  }

  /** It has nothing of the instant, so that all editions have the same places. */
  private record EarlierKey(Ago ago, Set<FeatureDays> days, @Nullable FeatureRef zonedFor) {}

  /**
   * What a plan is compiled from.
   *
   * @param ownKey the entity types that make up the key for which the plan itself is evaluated
   */
  record Order(List<ModelSpec.Input> columns, List<String> ownKey, Detail detail) {}

  private record StoredField(int index, int field) {}

  private record StoredDraft(long ttl, List<StoredField> fields) {}

  /** Aggregates that may have to read every event share a scan of their own. */
  private record ScanKey(int tableId, boolean outgrowsPages, Window.Ending ending) {}

  private final Catalog catalog;
  private final Detail detail;
  private final List<FieldType> types;
  private final Map<FeatureRef, Integer> placed = new HashMap<>();
  private final Set<FeatureRef> asked = new HashSet<>();
  private final Map<Field, Integer> inputs = new LinkedHashMap<>();
  private final Map<Integer, StoredDraft> stored = new LinkedHashMap<>();
  private final Map<ScanKey, List<Division.Member>> scans = new LinkedHashMap<>();
  private final List<Plan.Derivation> derivations = new ArrayList<>();
  private final List<Availability.Subject> subjects = new ArrayList<>();
  private int timeIndex = Plan.NO_INDEX;
  private final List<FeatureRef> refs;
  private final List<String> ownKey;
  private final PartsBuilder parts;
  private final Map<EarlierKey, Integer> earlierTimes = new HashMap<>();
  private final Map<FeatureRef, PlanPart.Link> links = new HashMap<>();
  private final Order order;
  private final long asOf;
  private final Map<FeatureRef, Counting> countings = new HashMap<>();
  private final Map<FeatureRef, List<LocalDays>> partZones = new HashMap<>();
  private final Map<FeatureRef, Map<FeatureDays, Feature>> featuresBehind = new HashMap<>();
  private int characters;
  private int limitedCharacters;

  /** For the catalog's newest instant. */
  PlanCompiler(Catalog catalog, List<ModelSpec.Input> columns, List<String> ownKey, Detail detail) {
    this(catalog, new Order(columns, ownKey, detail), Times.NEVER);
  }

  /** See {@link Counting#of} for the instant. */
  PlanCompiler(Catalog catalog, Order order, long asOf) {
    this.order = order;
    this.asOf = asOf;
    ownKey = order.ownKey();
    List<ModelSpec.Input> columns = order.columns();
    refs = columns.stream().map(ModelSpec.Input::ref).toList();
    parts = new PartsBuilder(catalog);
    this.catalog = catalog;
    detail = order.detail();
    checkSize(refs.size());
    types = new ArrayList<>(Collections.nCopies(refs.size(), FieldType.LONG));
    for (int index = 0; index < refs.size(); index++) {
      if (columns.get(index).categories() instanceof List<String> categories) {
        placeCategory(refs.get(index), categories, index);
      } else {
        place(refs.get(index), index);
      }
      asked.add(refs.get(index));
    }
  }

  /** For features that all have the key of the first, be it composite. */
  static PlanCompiler forOneKey(Catalog catalog, List<FeatureRef> refs, Detail detail) {
    return new PlanCompiler(catalog, unnamed(refs), catalog.keyTypes(refs.subList(0, 1)), detail);
  }

  static List<ModelSpec.Input> unnamed(List<FeatureRef> refs) {
    return refs.stream().map(ref -> new ModelSpec.Input(null, ref)).toList();
  }

  private void place(FeatureRef ref, int index) {
    Feature feature = catalog.feature(ref);
    checkLinkable(ref);
    FieldType type =
        switch (feature.view().definition()) {
          case DerivedView view -> placeDerived(ref, feature, view, index);
          case ViewDefinition _ when !isOwn(ref, feature) -> placeInPart(ref, index);
          case StoredView view -> placeStored(feature, view, index);
          case AggregatedView view -> placeAggregate(feature, view, index);
        };
    types.set(index, type);
    placed.putIfAbsent(ref, index);
  }

  private boolean isOwn(FeatureRef ref, Feature feature) {
    return ref.isPlain()
        && catalog.table(feature.view().tableId()).schema().keyColumns().equals(ownKey);
  }

  private void checkLinkable(FeatureRef ref) {
    if (ref.via() == null) {
      return;
    }
    if (catalog.feature(ref).state().uses().stream().anyMatch(used -> used.via() != null)) {
      throw FurrowException.badInput(
          ref.plain() + " follows a link itself, and `via` goes only one hop");
    }
    List<String> keys = catalog.keyTypes(List.of(ref.plain()));
    if (keys.size() > 1) {
      throw FurrowException.badInput(
          "%s takes the keys of %s, and `via` gives only one"
              .formatted(ref.plain(), String.join(" and ", keys)));
    }
  }

  private FieldType placeInPart(FeatureRef ref, int index) {
    parts.add(
        ref, ref.via() == null ? null : links.computeIfAbsent(ref.via(), this::placeLink), index);
    return compileAlone(ref).types.getFirst();
  }

  private PlanPart.Link placeLink(FeatureRef via) {
    PlanCompiler alone = compileAlone(via);
    FieldType type = alone.types.getFirst();
    if (!type.equals(FieldType.STRING) && !type.equals(FieldType.LONG)) {
      throw FurrowException.badInput(
          "`via` needs a key, which is a string or a long, and %s is a %s"
              .formatted(via.plain(), type));
    }
    if (alone.ownKey.isEmpty() || !alone.inputs.isEmpty() || !alone.parts().isEmpty()) {
      throw FurrowException.badInput(
          "`via` needs a feature of one entity that uses no input, `via` or `ago`, which %s is not"
              .formatted(via.plain()));
    }
    return parts.add(via, null, newIndex(type));
  }

  /** Its expressions count towards this plan's limit. */
  private PlanCompiler compileAlone(FeatureRef ref) {
    PlanCompiler alone = forOneKey(catalog, List.of(ref.plain()), detail);
    limitedCharacters += alone.characters;
    count(catalog.feature(ref), "");
    return alone;
  }

  private void placeCategory(FeatureRef ref, List<String> categories, int index) {
    int text = placeOf(ref);
    if (!types.get(text).equals(FieldType.STRING)) {
      throw FurrowException.badInput(
          "`categories` is for a string, and %s is a %s".formatted(ref, types.get(text)));
    }
    Expr expr = Category.of(new Expr.Variable(text, FieldType.STRING), categories);
    derivations.add(new Plan.Derivation(index, expr, new int[] {text}));
    types.set(index, expr.type());
    characters += categories.size();
  }

  private FieldType placeStored(Feature feature, StoredView view, int index) {
    long ttl = view.ttl() == null ? Long.MAX_VALUE : Times.of(view.ttl());
    stored
        .computeIfAbsent(feature.view().tableId(), _ -> new StoredDraft(ttl, new ArrayList<>()))
        .fields()
        .add(new StoredField(index, feature.index()));
    subjects.add(new Availability.Subject(index, feature.ref(), null));
    return view.schema().fields().get(feature.index()).type();
  }

  private FieldType placeAggregate(Feature feature, AggregatedView view, int index) {
    Table source = catalog.table(feature.view().tableId());
    Aggregate aggregate = view.features().get(feature.index());
    count(feature, Objects.requireNonNullElse(aggregate.where(), ""));
    if (aggregate.of() != null && aggregate.computes(source.schema())) {
      count(feature, aggregate.of());
    }
    Aggregation aggregation = Aggregation.of(aggregate, source.schema(), partZonesOf(feature));
    Window window = Window.of(aggregate, countingOf(feature), source.origin());
    scans
        .computeIfAbsent(
            new ScanKey(source.id(), aggregation.aggregator().outgrowsPages(), window.ending()),
            _ -> new ArrayList<>())
        .add(new Division.Member(index, aggregation, window));
    subjects.add(new Availability.Subject(index, feature.ref(), window));
    return aggregation.type();
  }

  private FieldType placeDerived(FeatureRef ref, Feature feature, DerivedView view, int index) {
    String text = view.features().get(feature.index()).expr();
    count(feature, text);
    // Placed first, or the compiler's recursion for each level would stand on that of the next.
    for (String name : ExprCompiler.names(text)) {
      if (view.uses().containsKey(name) || findInput(view, name).isPresent()) {
        placeOf(ref, view, name);
      }
    }
    Set<Integer> uses = new LinkedHashSet<>();
    Expr expr =
        ExprCompiler.value(
            text,
            name -> {
              int place = placeOf(ref, view, name);
              uses.add(place);
              return new Expr.Variable(place, types.get(place));
            },
            partZonesOf(feature));

    derivations.add(new Plan.Derivation(index, expr, uses.stream().mapToInt(i -> i).toArray()));
    subjects.add(new Availability.Subject(index, feature.ref(), null));
    return expr.type();
  }

  private int placeOf(FeatureRef derived, DerivedView view, String name) {
    FeatureRef used = view.uses().get(name);
    if (used != null) {
      return placeOf(used.within(derived));
    }
    return name.equals(ExpressionNames.EVENT_TIME) && findInput(view, name).isEmpty()
        ? placeOfTime(catalog.feature(derived).withAgo(derived.ago()))
        : placeOfInput(view, name);
  }

  private int placeOfTime(Feature derived) {
    int time = placeOfTime();
    if (derived.ago().isNone()) {
      return time;
    }
    Map<FeatureDays, Feature> used = featuresBehind(derived);
    boolean hasOnlyAggregates = used.values().stream().allMatch(one -> one.aggregate() != null);
    return earlierTimes.computeIfAbsent(
        new EarlierKey(derived.ago(), used.keySet(), hasOnlyAggregates ? null : derived.ref()),
        _ -> {
          int index = newIndex(FieldType.TIMESTAMP);
          Expr earlier = earlierTime(time, derived, used.values());
          derivations.add(new Plan.Derivation(index, earlier, new int[] {time}));
          return index;
        });
  }

  /**
   * It goes by the zone of the aggregates behind it, or else of the stored features, or else of its
   * time's parts.
   */
  private EarlierTime earlierTime(int time, Feature derived, Collection<Feature> behind) {
    Ago ago = derived.ago();
    List<Feature> aggregates = behind.stream().filter(one -> one.aggregate() != null).toList();
    List<LocalDays> zones = zonesOf(aggregates, ago);
    if (!zones.isEmpty()) {
      return EarlierTime.of(time, ago, zones, firstDefined(aggregates), Times.BEGINNING);
    }
    zones =
        behind.stream().anyMatch(one -> one.view().tableId() != View.NO_TABLE)
            ? zonesOf(behind, ago)
            : Stream.concat(Stream.of(derived), behind.stream())
                .flatMap(one -> partZonesOf(one).stream())
                .toList();
    return EarlierTime.of(
        time,
        ago,
        zones,
        firstDefined(aggregates.isEmpty() ? behind : aggregates),
        derived.state().definedAt());
  }

  private List<LocalDays> zonesOf(Collection<Feature> features, Ago ago) {
    return features.stream()
        .flatMap(one -> Stream.ofNullable(one.withCounting(countingOf(one)).zoneOf(ago)))
        .toList();
  }

  private static long firstDefined(Collection<Feature> features) {
    return features.stream().mapToLong(one -> one.state().definedAt()).min().orElseThrow();
  }

  private Counting countingOf(Feature feature) {
    return countings.computeIfAbsent(
        feature.ref(), _ -> catalog.featureAt(feature, asOf).counting());
  }

  private List<LocalDays> partZonesOf(Feature feature) {
    return feature.state().partZones() == null
        ? List.of()
        : partZones.computeIfAbsent(
            feature.ref(), _ -> feature.state().partZonesAt(catalog.cluster().calendars(), asOf));
  }

  /** Those that use no others: one for each way of counting days. */
  private Map<FeatureDays, Feature> featuresBehind(Feature feature) {
    if (feature.state().uses().isEmpty()) {
      return Map.of(feature.days(), feature);
    }
    Map<FeatureDays, Feature> all = featuresBehind.get(feature.ref());
    if (all == null) {
      all = new HashMap<>();
      for (FeatureRef used : feature.state().uses()) {
        featuresBehind(catalog.feature(used)).forEach(all::putIfAbsent);
      }
      featuresBehind.put(feature.ref(), all);
    }
    return all;
  }

  Order order() {
    return order;
  }

  /** All that it took from the instant. */
  PlanEditions.Basis basis() {
    return new PlanEditions.Basis(Map.copyOf(countings), Map.copyOf(partZones));
  }

  private int placeOfTime() {
    if (timeIndex == Plan.NO_INDEX) {
      timeIndex = newIndex(FieldType.TIMESTAMP);
    }
    return timeIndex;
  }

  int timeIndex() {
    return timeIndex;
  }

  private static Optional<Field> findInput(DerivedView view, String name) {
    return view.inputs().stream().filter(declared -> declared.name().equals(name)).findFirst();
  }

  private int placeOf(FeatureRef used) {
    Integer known = placed.get(used);
    if (known != null) {
      return known;
    }
    int index = newIndex(FieldType.LONG);
    place(used, index);
    return index;
  }

  private int placeOfInput(DerivedView view, String name) {
    Field input =
        findInput(view, name)
            .orElseThrow(
                () -> FurrowException.badInput("'" + name + "' is in neither 'uses' nor 'inputs'"));
    return inputs.computeIfAbsent(input, _ -> newIndex(input.type()));
  }

  private int newIndex(FieldType type) {
    types.add(type);
    checkSize(types.size());
    return types.size() - 1;
  }

  private static void checkSize(int features) {
    if (features > Plan.MAX_FEATURES) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE, "one read takes at most " + Plan.MAX_FEATURES + " features");
    }
  }

  /** Features from before the limit may be in models and training sets, so only repeats count. */
  private void count(Feature feature, String expression) {
    characters += expression.length();
    if (catalog.cluster().follows(Level.V0_3, feature.state().definedAt())
        || asked.contains(feature.ref())) {
      limitedCharacters += expression.length();
    }
    if (limitedCharacters > Plan.MAX_CHARACTERS) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE,
          "one read takes features with at most %d characters of filters and expressions"
              .formatted(Plan.MAX_CHARACTERS));
    }
  }

  int characters() {
    return characters;
  }

  List<FeatureRef> refs() {
    return refs;
  }

  List<String> ownKey() {
    return ownKey;
  }

  List<PlanPart> parts() {
    return parts.build(detail);
  }

  Plan.Lookup[] lookups() {
    stored
        .values()
        .forEach(table -> table.fields().sort(Comparator.comparingInt(StoredField::field)));
    return stored.entrySet().stream()
        .map(
            table ->
                new Plan.Lookup(
                    table.getKey(),
                    table.getValue().ttl(),
                    table.getValue().fields().stream().mapToInt(StoredField::index).toArray(),
                    table.getValue().fields().stream().mapToInt(StoredField::field).toArray(),
                    table.getValue().fields().stream().anyMatch(this::isText)))
        .toArray(Plan.Lookup[]::new);
  }

  private boolean isText(StoredField field) {
    return types.get(field.index()).equals(FieldType.STRING);
  }

  boolean hasTimes() {
    return detail == Detail.VALUES_AND_TIMES;
  }

  Plan.Scan[] scans() {
    return scans.entrySet().stream()
        .map(table -> scan(table.getKey().tableId(), table.getValue(), detail))
        .toArray(Plan.Scan[]::new);
  }

  List<Division<Plan.Scan>> divisions() {
    return scans.entrySet().stream()
        .map(table -> division(table.getKey().tableId(), table.getValue()))
        .toList();
  }

  private static Division<Plan.Scan> division(int tableId, List<Division.Member> members) {
    return new Division<>(members, share -> scan(tableId, share, Detail.VALUES));
  }

  private static Plan.Scan scan(int tableId, List<Division.Member> members, Detail detail) {
    FoldPlan.Builder fold = new FoldPlan.Builder();
    FoldPlan.Builder timesFold = new FoldPlan.Builder();
    List<AggregateResults.Draft> results = new ArrayList<>();
    List<Plan.TimeCells> times = new ArrayList<>();
    for (Division.Member member : members) {
      Aggregation aggregation = member.aggregation();
      Window window = member.window();
      results.add(AggregateResults.Draft.of(member.index(), aggregation, window, fold));
      if (detail == Detail.VALUES_AND_TIMES) {
        int eventTime = timesFold.add(Measure.ofRows(Kind.LAST, aggregation.rows()), window);
        int acceptedAt = timesFold.add(Measure.ofRows(Kind.ACCEPTED, aggregation.rows()), window);
        times.add(new Plan.TimeCells(member.index(), eventTime, acceptedAt));
      }
    }
    int[] indexes = members.stream().mapToInt(Division.Member::index).toArray();
    return new Plan.Scan(
        tableId,
        fold.build(),
        indexes,
        Places.of(indexes),
        members.stream().map(Division.Member::window).toList(),
        new AggregateResults(results),
        timesFold.build(),
        List.copyOf(times));
  }

  Plan.Derivation[] derivations() {
    return derivations.toArray(Plan.Derivation[]::new);
  }

  FieldType[] types() {
    return types.toArray(FieldType[]::new);
  }

  List<Field> inputs() {
    return List.copyOf(inputs.keySet());
  }

  int[] inputIndexes() {
    return inputs.values().stream().mapToInt(i -> i).toArray();
  }

  List<Availability.Subject> subjects() {
    return List.copyOf(subjects);
  }
}
