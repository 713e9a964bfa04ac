package dev.furrow.catalog.tables;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.ChunkedList;
import dev.furrow.catalog.Levels;
import dev.furrow.catalog.SortedTimes;
import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.tables.Extent.Batches;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table with its loads and gaps: what it covered, and how far it lagged, at any acceptance time.
 * Answers are worked out on first use and kept, so asking again allocates nothing.
 */
public final class TableHistory {
  /** The field to ask about when a feature reads none. */
  public static final int NO_FIELD = -1;

  private static final Comparator<Load> BY_PUBLICATION =
      Comparator.comparingLong((Load load) -> load.state().publishedAt()).thenComparing(Load.BY_ID);

  private final Table table;
  private final ChunkedList<Load> loads;
  private final ChunkedList<Load> published;
  private final ChunkedList<LoadState> states;
  private final List<LoadState> statesForStores;
  private final Coverage standing;
  private final List<Gap> gaps;
  private final boolean hasUpgradeGap;

  /** How many fields the table had when one or another load began. */
  private final BitSet fieldCounts;

  /**
   * When the rules, the table, a load or a gap changed. Between two of these, an era, nothing does.
   */
  private final long[] eraStarts;

  private final Levels levels;
  private final long inheritedStart;
  private final AtomicReferenceArray<@Nullable Extent> served;
  private final ExtentsByEras simulated = new ExtentsByEras();
  private final ExtentsByEras hindsight = new ExtentsByEras();

  /**
   * @param earlierVersion of a stored view, whose history this one is expected to have too
   */
  public TableHistory(
      Table table,
      List<Load> loads,
      List<Gap> gaps,
      Levels levels,
      @Nullable TableHistory earlierVersion) {
    this.levels = levels;
    inheritedStart =
        earlierVersion == null ? Times.NEVER : earlierVersion.at(table.createdAt()).start();
    this.table = table;
    this.gaps = List.copyOf(gaps);
    hasUpgradeGap = gaps.stream().anyMatch(gap -> gap.cause() == Gap.Cause.UPGRADE);
    this.loads = ChunkedList.from(loads);
    published =
        ChunkedList.from(
            loads.stream().filter(TableHistory::wasPublished).sorted(BY_PUBLICATION).toList());
    standing = standingAmong(published);
    fieldCounts = new BitSet();
    loads.forEach(load -> fieldCounts.set(load.fieldCount()));
    states = ChunkedList.from(loads.stream().map(Load::state).toList());
    statesForStores = forStores(states);
    eraStarts =
        Stream.of(
                LongStream.of(table.createdAt()),
                levels.changes(),
                table.feedChanges(),
                states.stream().mapToLong(LoadState::publishedAt),
                states.stream().mapToLong(LoadState::revertedAt),
                gaps.stream().flatMap(gap -> gap.versions().stream()).mapToLong(Gap.Version::since),
                gaps.stream()
                    .flatMap(gap -> gap.versions().stream())
                    .mapToLong(version -> version.lostAfter() + 1),
                gaps.stream().mapToLong(Gap::closedAt))
            .flatMapToLong(times -> times)
            .filter(time -> time != Times.NEVER)
            .sorted()
            .distinct()
            .toArray();
    served = new AtomicReferenceArray<>(eraStarts.length + 1);
  }

  /** Shares all that one load's step leaves alone. */
  private TableHistory(TableHistory before, Load load) {
    LoadState state = load.state();
    table = before.table;
    gaps = before.gaps;
    hasUpgradeGap = before.hasUpgradeGap;
    levels = before.levels;
    inheritedStart = before.inheritedStart;
    loads = before.loads.put(load, Load.BY_ID);
    published = wasPublished(load) ? before.published.put(load, BY_PUBLICATION) : before.published;
    int place = Collections.binarySearch(before.loads, load, Load.BY_ID);
    boolean sameState = place >= 0 && before.states.get(place).equals(state);
    states =
        sameState
            ? before.states
            : before.states.put(state, Comparator.comparingLong(LoadState::id));
    statesForStores = sameState ? before.statesForStores : forStores(states);
    if (sameState || !state.ownsRange() || !wasPublished(load)) {
      standing = before.standing;
    } else {
      standing =
          state.revertedAt() == Times.NEVER
              ? before.standing.plus(state.range())
              : standingAmong(published);
    }
    fieldCounts = (BitSet) before.fieldCounts.clone();
    fieldCounts.set(load.fieldCount());
    eraStarts =
        SortedTimes.plus(
            SortedTimes.plus(before.eraStarts, state.publishedAt()), state.revertedAt());
    served =
        eraStarts.length == before.eraStarts.length
                && fieldCounts.equals(before.fieldCounts)
                && (sameState || !wasPublished(load))
            ? before.served
            : new AtomicReferenceArray<>(eraStarts.length + 1);
  }

  /** With loads that are new, or have taken a step. */
  public TableHistory with(List<Load> changed) {
    TableHistory history = this;
    for (Load load : changed) {
      history = new TableHistory(history, load);
    }
    return history;
  }

  private List<LoadState> forStores(List<LoadState> all) {
    return table.connector() instanceof Connector feed
        ? all.stream().map(load -> load.inMirrorSince(feed.since())).toList()
        : all;
  }

  private static boolean wasPublished(Load load) {
    return load.state().publishedAt() != Times.NEVER;
  }

  private static Coverage standingAmong(List<Load> published) {
    return Batches.rangesOf(
        published.stream().filter(load -> load.status() == Load.Status.PUBLISHED).toList());
  }

  /** The event times that the loads and imports own which are published, and not reverted. */
  public Coverage standing() {
    return standing;
  }

  /** False if no load was published or reverted after an acceptance time. */
  public boolean mayHaveChangedAfter(long time) {
    return eraIndex(time) < eraStarts.length;
  }

  public Table table() {
    return table;
  }

  /** Every load of the table, whatever became of it, by id. */
  public List<Load> loads() {
    return loads;
  }

  /** The states of {@link #loads}: the same list until the table or one of its loads changes. */
  public List<LoadState> loadStates() {
    return statesForStores;
  }

  /** Every gap of the table, whatever became of it, by id. */
  public List<Gap> gaps() {
    return gaps;
  }

  /** Those of a mirror's gaps that a snapshot or truncation from some time makes up for. */
  public List<Gap> gapsEndedByReset(long resetAt) {
    long since = requireNonNull(table.connector()).since();
    return gaps.stream()
        .filter(gap -> !gap.closed() && gap.cause() != Gap.Cause.UPGRADE)
        .filter(gap -> gap.cause() != Gap.Cause.UNTRIED)
        .filter(gap -> gap.openedAt() <= since || gap.precedes(resetAt))
        .toList();
  }

  public @Nullable Gap findGap(String key) {
    return gaps.stream().filter(gap -> gap.key().equals(key)).findAny().orElse(null);
  }

  /** What serving has at {@code asOf}: one object for as long as nothing changes. */
  public Extent at(long asOf) {
    int index = eraIndex(asOf);
    Extent extent = served.get(index);
    if (extent == null) {
      long start = index == 0 ? Times.BEGINNING : eraStarts[index - 1];
      extent = servedExtent(start, start);
      served.set(index, extent);
    }
    return extent;
  }

  /** The same rows, with the rules and the gaps that {@code snapshot} knows of. */
  public Extent inHindsight(long asOf, long snapshot) {
    return hindsight.get(eraIndex(asOf), eraIndex(snapshot), () -> servedExtent(asOf, snapshot));
  }

  /** Whether {@link #inHindsight} may mark more than serving did at {@code asOf}. */
  public boolean hasHindsightOf(long asOf) {
    // Serving knew all of an upgrade's gap from its first instant.
    return gaps.size() > (hasUpgradeGap ? 1 : 0)
        || table.isKnownUnposted(asOf, Times.NEVER) != table.isKnownUnposted(asOf, asOf);
  }

  /**
   * The rows of {@link #inHindsight}, had the imports that {@code snapshot} knows of arrived on
   * time.
   */
  public Extent simulated(long asOf, long snapshot) {
    return simulated.get(eraIndex(asOf), eraIndex(snapshot), () -> simulatedExtent(asOf, snapshot));
  }

  /** See {@link Extent#losses}. */
  public Losses losses(long asOf) {
    return at(asOf).losses();
  }

  /** See {@link Extent#coverage}; for the table's original fields. */
  public Coverage coverage(long asOf) {
    return coverage(asOf, NO_FIELD);
  }

  public Coverage coverage(long asOf, int field) {
    return at(asOf).coverage(field);
  }

  /** See {@link Extent#watermark}. */
  public long watermark(long streamWatermark, long asOf) {
    return at(asOf).watermark(streamWatermark, asOf);
  }

  /** See {@link Extent#lag}. */
  public long lag(long streamWatermark, long asOf) {
    return at(asOf).lag(streamWatermark, asOf);
  }

  /** Where each gap that had been recorded by {@code asOf} stood then. */
  public List<GapStanding> standings(long asOf) {
    Coverage loaded = at(asOf).loaded();
    return gaps.stream()
        .filter(gap -> gap.openedAt() <= asOf)
        .map(
            gap ->
                GapStanding.of(
                    table,
                    gap,
                    Losses.of(List.of(gap), filled(loaded, asOf), span(loaded, asOf), asOf, asOf),
                    asOf))
        .toList();
  }

  /** The end of the newest load at {@code asOf}, or {@link Times#BEGINNING} if there is none. */
  public long loadedThrough(long asOf) {
    return at(asOf).loaded().end();
  }

  /** See {@link Extent#loadedTo}. With a later snapshot, as a training set simulates it. */
  public long loadedTo(long time, long asOf, long snapshot) {
    if (!table.isBatchSource()) {
      return Times.NEVER;
    }
    return (snapshot == asOf ? at(asOf) : simulated(asOf, snapshot)).loadedTo(time, asOf);
  }

  /** Where its history begins at {@code asOf}, or {@link Times#NEVER} if it has none. */
  public long start(long asOf) {
    return at(asOf).start();
  }

  /** The first field that was added with this one, or {@link #NO_FIELD} for an original one. */
  public int firstAddedWith(int field) {
    int first = field;
    while (first != NO_FIELD && cameWithPrevious(first)) {
      first--;
    }
    return first;
  }

  /** Earlier releases could give one time to fields that were added before and after a load. */
  boolean cameWithPrevious(int field) {
    List<Long> addedAt = table.fieldsAddedAt();
    long previous = field == 0 ? Times.BEGINNING : addedAt.get(field - 1);
    return addedAt.get(field) == previous && !fieldCounts.get(field);
  }

  long inheritedStart() {
    return inheritedStart;
  }

  private int eraIndex(long asOf) {
    return SortedTimes.countUpTo(eraStarts, asOf);
  }

  private List<Load> publishedAnd(Predicate<LoadState> test) {
    return published.stream().filter(load -> test.test(load.state())).toList();
  }

  private Extent servedExtent(long asOf, long knownAt) {
    Batches batches = new Batches(publishedAnd(load -> load.visibleAt(asOf)), List.of());
    Coverage loaded = batches.ranges();
    Coverage known = asOf == knownAt ? loaded : at(knownAt).loaded();
    Losses losses = Losses.of(gaps, filled(loaded, asOf), span(known, knownAt), asOf, knownAt);
    return new Extent(
        this,
        table.asFedAt(asOf),
        batches,
        losses,
        unfed(loaded, asOf, knownAt),
        saidEmptyBy(asOf),
        levels.at(knownAt),
        table.isMirrorAt(asOf),
        true,
        Times.NEVER);
  }

  private Extent simulatedExtent(long asOf, long snapshot) {
    boolean upgraded = levels.holds(Level.V0_3, snapshot);
    Batches batches =
        upgraded
            ? new Batches(
                publishedAnd(load -> load.visibleAt(asOf)),
                publishedAnd(load -> load.isSimulated(asOf, snapshot)))
            : new Batches(
                publishedAnd(
                    load -> load.visibleAt(load.kind() == LoadState.Kind.IMPORT ? snapshot : asOf)),
                List.of());
    Coverage loaded = batches.ranges();
    Losses losses = Losses.of(gaps, filled(loaded, asOf), span(loaded, snapshot), asOf, snapshot);
    boolean existed = table.createdAt() <= asOf;
    long lastsUntil = existed ? Times.NEVER : nextLoaded(loaded.end(), snapshot);
    Table fed = table.asFedAt(snapshot);
    Coverage unfed = fed.stream() == null ? Coverage.NONE : unfed(loaded, asOf, snapshot);
    return new Extent(
        this,
        fed,
        batches,
        losses,
        unfed,
        saidEmptyBy(asOf),
        levels.at(snapshot),
        table.isMirrorAt(asOf),
        existed,
        lastsUntil);
  }

  /**
   * The part of a closed hole that no load owned then. Its team's word says nothing of the rest.
   */
  public Coverage saidEmpty(Gap hole) {
    return Batches.rangesOf(publishedAnd(load -> load.visibleAt(hole.closedAt())))
        .lacking(hole.latest().range());
  }

  private Coverage saidEmptyBy(long asOf) {
    return gaps.stream()
        .filter(gap -> gap.cause() == Gap.Cause.UNLOADED && gap.closedAt() <= asOf)
        .map(this::saidEmpty)
        .reduce(Coverage.NONE, Coverage::plus);
  }

  /** See {@link Extent#isUnfed}. A load that was reverted still shows how the source is fed. */
  private Coverage unfed(Coverage loaded, long asOf, long knownAt) {
    if (!table.isKnownUnposted(asOf, knownAt) || !table.alwaysCurrentAt(asOf)) {
      return Coverage.NONE;
    }
    long first =
        states.stream()
            .filter(load -> load.kind() == LoadState.Kind.LOAD && load.publishedAt() <= asOf)
            .mapToLong(load -> Math.max(load.range().from(), table.origin()))
            .min()
            .orElse(Times.NEVER);
    return loaded.lacking(new TimeRange(first, Times.NEVER));
  }

  private Function<Gap, Coverage> filled(Coverage loaded, long asOf) {
    if (table.isMirrorAt(asOf)) {
      return _ -> Coverage.NONE; // No batch takes back what the feed has stored.
    }
    return gap ->
        switch (gap.cause()) {
          case RECOVERY, MOVED, MISREAD, SNAPSHOT ->
              Batches.rangesOf(
                  publishedAnd(
                      load -> load.visibleAt(asOf) && load.publishedAt() > gap.openedAt()));
          case UPGRADE, FLATTENED -> Coverage.NONE;
          default -> loaded;
        };
  }

  /** Where a hole between loads can be. Before the upgrade, one outlived the loads around it. */
  private TimeRange span(Coverage loaded, long knownAt) {
    return levels.holds(Level.V0_3, knownAt)
        ? new TimeRange(loaded.start(), loaded.end())
        : TimeRange.ALL;
  }

  /** Where history starts that only a load brought. An imported value can't stand in for it. */
  private long nextLoaded(long importsEnd, long knownAt) {
    return states.stream()
        .filter(
            load -> load.ownsRange() && load.visibleAt(knownAt) && load.range().to() > importsEnd)
        .mapToLong(load -> Math.max(importsEnd, load.range().from()))
        .min()
        .orElse(Times.NEVER);
  }
}
