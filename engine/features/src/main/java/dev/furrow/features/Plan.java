package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.views.Counting;
import dev.furrow.catalog.views.View;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.Types;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.features.fold.Footprint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to compute a list of features with one look-up per table. Feature versions never change, so a
 * plan holds forever, under any later catalog. It may be shared between threads.
 */
public final class Plan {
  /** The most features in a plan, counting those that they are derived from. */
  public static final int MAX_FEATURES = 10_000;

  /** The most characters in the filters and expressions of those features. */
  public static final int MAX_CHARACTERS = 1_000_000;

  static final int NO_INDEX = -1;

  /** With so many, at most one read in 25 guesses wrong, and waits for the disk a second time. */
  private static final int STREAK = 9;

  // Each is more than was measured.
  private static final int BYTES_PER_FEATURE = 1024;
  private static final int BYTES_PER_CHARACTER = 64;

  /**
   * The features of one stored view: their places among the values, and their fields in ascending
   * order.
   *
   * @param hasTexts whether any is a string
   */
  record Lookup(
      int tableId, long ttl, int[] indexes, int[] fields, boolean hasTexts, Places places) {
    Lookup(int tableId, long ttl, int[] indexes, int[] fields, boolean hasTexts) {
      this(tableId, ttl, indexes, fields, hasTexts, Places.of(indexes));
    }

    /** The same for only some of the places. */
    Lookup only(IntPredicate wanted) {

      int[] kept =
          IntStream.range(0, indexes.length).filter(i -> wanted.test(indexes[i])).toArray();
      return new Lookup(
          tableId,
          ttl,
          Arrays.stream(kept).map(i -> indexes[i]).toArray(),
          Arrays.stream(kept).map(i -> fields[i]).toArray(),
          hasTexts);
    }
  }

  /** The aggregates over one source: their places among the values, and the window of each. */
  record Scan(
      int tableId,
      FoldPlan fold,
      int[] indexes,
      Places places,
      List<Window> windows,
      AggregateResults results,
      FoldPlan timesFold,
      List<TimeCells> times) {
    /** All of its windows have the same {@link Window#end}. */
    long end(long time, long loadedTo) {
      return windows.getFirst().end(time, loadedTo);
    }
  }

  /** Where a fold leaves the two times of an aggregate. */
  record TimeCells(int index, int eventTime, int acceptedAt) {}

  /** A derived feature, and the places of the values that it reads. */
  record Derivation(int index, Expr expr, int[] uses) {}

  final Lookup[] lookups;
  final int[] storedTableIds;
  final Scan[] scans;
  final int[] sourceIds;

  /** For each scan. */
  final List<Division<Scan>> divisions;

  /** Each comes after those that it uses. */
  final Derivation[] derivations;

  final FieldType[] types;

  /** For each type, its {@link Types#unit}. */
  final double[] units;

  final boolean hasTimes;

  /** The place among the values of the time that is read, if an expression names it. */
  final int timeIndex;

  /** The places of the values that its parts give. */
  final int[] gatheredIndexes;

  final int[] inputIndexes;
  final Inputs.Readers inputReaders;

  private final int characters;
  private final List<FeatureRef> refs;
  private final List<Field> inputs;
  final List<String> ownKey;
  private final List<PlanPart> parts;
  private final List<String> otherTypes;
  private final List<Availability.Subject> subjects;
  private final PlanEditions editions;
  private volatile @Nullable Availability availability;

  // Threads race on these, which only decide what is fetched ahead.
  private Footprint footprint = new Footprint(List.of());
  private int readsWithoutRuns;

  Plan(PlanCompiler compiled) {
    refs = compiled.refs();
    ownKey = compiled.ownKey();
    parts = compiled.parts();
    otherTypes =
        parts.stream()
            .filter(part -> part.link() == null)
            .flatMap(part -> part.keyColumns().stream())
            .filter(type -> !compiled.ownKey().contains(type))
            .distinct()
            .toList();
    gatheredIndexes = parts.stream().flatMapToInt(part -> Arrays.stream(part.places())).toArray();
    lookups = compiled.lookups();
    storedTableIds = Arrays.stream(lookups).mapToInt(Lookup::tableId).toArray();
    scans = compiled.scans();
    divisions = compiled.divisions();
    derivations = compiled.derivations();
    types = compiled.types();
    units = Arrays.stream(types).mapToDouble(Types::unit).toArray();
    hasTimes = compiled.hasTimes();
    sourceIds = Arrays.stream(scans).mapToInt(Scan::tableId).toArray();
    inputs = compiled.inputs();
    timeIndex = compiled.timeIndex();
    inputIndexes = compiled.inputIndexes();
    inputReaders = new Inputs.Readers(inputs);
    subjects = compiled.subjects();
    characters = compiled.characters();
    editions = new PlanEditions(this, sourceIds, compiled);
  }

  /** The same values and parts, with the windows of an instant; see {@link Counting#of}. */
  Plan at(Catalog catalog, long asOf) {
    return editions.at(catalog, asOf);
  }

  Footprint footprint() {
    return footprint;
  }

  /** Whether its reads have lately needed only summaries and what is in memory. */
  boolean isLikelyToNeedNoRuns() {
    return readsWithoutRuns >= STREAK;
  }

  void noteRead(boolean neededRuns) {
    int streak = neededRuns || hasTimes ? 0 : Math.min(STREAK, readsWithoutRuns + 1);
    if (streak != readsWithoutRuns) {
      readsWithoutRuns = streak; // A store for each read would take the line from other threads.
    }
  }

  /** Call it when it has worked out something new that every read will use. */
  void renewFootprint() {
    List<Object> used =
        new ArrayList<>(
            List.of(
                lookups,
                scans,
                storedTableIds,
                sourceIds,
                types,
                refs,
                inputIndexes,
                gatheredIndexes,
                derivations));
    if (availability instanceof Availability known) {
      used.add(known);
    }
    for (Lookup lookup : lookups) {
      used.addAll(List.of(lookup, lookup.indexes, lookup.fields, lookup.places));
    }
    for (Scan scan : scans) {
      used.addAll(List.of(scan, scan.places));
      scan.fold.addUsedTo(used);
      scan.results.addUsedTo(used);
    }
    footprint = new Footprint(used);
  }

  /** A plan whose subject is the type of the first feature. Refuses unknown features. */
  public static Plan compile(Catalog catalog, List<FeatureRef> refs) {
    return compile(catalog, PlanCompiler.unnamed(refs), null);
  }

  public static Plan compile(Catalog catalog, ModelSpec spec) {
    return compile(catalog, spec.features(), spec.subject());
  }

  /** A null {@code subject} means the type of the first feature. */
  public static Plan compile(
      Catalog catalog, List<ModelSpec.Input> columns, @Nullable String subject) {
    return compile(catalog, columns, subject, PlanCompiler.Detail.VALUES);
  }

  private static Plan compile(
      Catalog catalog,
      List<ModelSpec.Input> columns,
      @Nullable String subject,
      PlanCompiler.Detail detail) {
    List<String> types =
        subject != null
            ? List.of(subject)
            : catalog.keyTypes(columns.stream().map(ModelSpec.Input::ref).toList());
    return new Plan(new PlanCompiler(catalog, columns, types.stream().limit(1).toList(), detail));
  }

  /** A plan that also finds the two times of each value. */
  public static Plan compileWithTimes(Catalog catalog, List<FeatureRef> refs) {
    return compile(catalog, PlanCompiler.unnamed(refs), null, PlanCompiler.Detail.VALUES_AND_TIMES);
  }

  public static Plan compileWithTimes(Catalog catalog, ModelSpec spec) {
    return compile(catalog, spec.features(), spec.subject(), PlanCompiler.Detail.VALUES_AND_TIMES);
  }

  /** The entity type that it is evaluated for; null if it has none, and reads only inputs. */
  public @Nullable String subject() {
    return ownKey.isEmpty() ? null : ownKey.getFirst();
  }

  /** Whether it is a part's, and its key is made up of several types' keys. */
  public boolean hasCompositeKey() {
    return ownKey.size() > 1;
  }

  /** Whether it needs {@link Gathered} values among its {@link Inputs}. */
  public boolean hasParts() {
    return gatheredIndexes.length > 0;
  }

  public List<PlanPart> parts() {
    return parts;
  }

  /** How many values its parts give. */
  public int gatheredCount() {
    return gatheredIndexes.length;
  }

  /** The entity types, besides the subject, whose keys a request must give. */
  public List<String> otherTypes() {
    return otherTypes;
  }

  /** What a label needs besides its entity and time: the inputs, and then the other types' keys. */
  public List<Field> labelFields() {
    return Stream.concat(
            inputs.stream(), otherTypes.stream().map(type -> new Field(type, FieldType.STRING)))
        .toList();
  }

  public List<FeatureRef> refs() {
    return refs;
  }

  /** The stored and aggregated features that it reads for its subject. */
  public List<FeatureRef> ownFeatures(Catalog catalog) {
    return subjects.stream()
        .map(Availability.Subject::ref)
        .filter(ref -> catalog.feature(ref).view().tableId() != View.NO_TABLE)
        .toList();
  }

  /** The tables that it reads for its subject. */
  public IntStream tableIds() {
    return IntStream.concat(Arrays.stream(sourceIds).distinct(), Arrays.stream(storedTableIds));
  }

  public int size() {
    return refs.size();
  }

  public FieldType type(int index) {
    return types[index];
  }

  /** About the most heap that it takes. */
  public int bytes() {
    return BYTES_PER_FEATURE * (1 + types.length) + BYTES_PER_CHARACTER * characters;
  }

  /** What its derived features take from a request. */
  public List<Field> inputs() {
    return inputs;
  }

  Availability availability(Catalog catalog) {
    Availability known = availability;
    if (known == null || !known.isFor(catalog)) {
      known = new Availability(catalog, subjects);
      availability = known;
      renewFootprint();
    }
    return known;
  }
}
