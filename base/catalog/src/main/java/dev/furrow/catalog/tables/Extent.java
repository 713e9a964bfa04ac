package dev.furrow.catalog.tables;

import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table holds for one way of looking at it: as served at some instant, or as a training set
 * simulates that instant. Reads, scores, training, promotion and status all judge by this.
 */
public final class Extent {
  /**
   * The batches whose rows count, each list in the order of publication.
   *
   * @param served those that serving had
   * @param simulated the later imports that a training set adds
   */
  record Batches(List<Load> served, List<Load> simulated) {
    static Coverage rangesOf(List<Load> loads) {
      Coverage ranges = Coverage.NONE;
      for (Load load : loads) {
        ranges = load.state().ownsRange() ? ranges.plus(load.state().range()) : ranges;
      }
      return ranges;
    }

    Coverage ranges() {
      return rangesOf(served).plus(rangesOf(simulated));
    }
  }

  private final Table table;
  private final boolean hasSimulated;
  private final boolean upgraded;

  private final Level rules;
  private final boolean existed;
  private final boolean isMirror;
  private final Coverage loaded;
  private final Losses losses;
  private final Coverage unfed;

  /** Present for a batch source. */
  private final @Nullable LoadedSoFar soFar;

  private final Coverage[] byField;

  /** The same, with the accepted holes between loads. */
  private final Coverage[] answerable;

  private final long start;
  private final Cadence cadence;
  private final int fieldsOfEveryRow;

  /**
   * @param table as it was fed then
   * @param saidEmpty the holes between loads whose gaps their team has closed
   * @param rules the level of the instant, or of the training snapshot
   * @param isMirror whether the table was one at the instant
   * @param existed whether the table did; a stream had no rows before that
   * @param lastsUntil for a batch table, until when its newest rows are known to be the newest
   */
  Extent(
      TableHistory history,
      Table table,
      Batches batches,
      Losses losses,
      Coverage unfed,
      Coverage saidEmpty,
      Level rules,
      boolean isMirror,
      boolean existed,
      long lastsUntil) {
    this.table = table;
    this.unfed = unfed;
    soFar = table.isBatchSource() ? LoadedSoFar.of(batches, rules.isAtLeast(Level.V0_5)) : null;
    // One is kept for each era, so it must not hold on to the batches.
    hasSimulated = !batches.simulated().isEmpty();
    this.losses = losses;
    upgraded = rules.isAtLeast(Level.V0_3);
    this.rules = rules;
    this.existed = existed;
    this.isMirror = isMirror;
    loaded = batches.ranges();
    StreamSettings stream = table.stream();
    long streamedFrom = stream != null && existed ? stream.completeFrom() : Times.NEVER;
    start = Math.min(history.inheritedStart(), Math.min(loaded.start(), streamedFrom));
    cadence = stream == null && upgraded ? Cadence.of(batches) : Cadence.NONE;
    fieldsOfEveryRow = fieldsOfEveryRow(batches);

    Coverage vouchedFor =
        table.isBatchSource()
            ? recordedHoles()
            : Coverage.NONE.plus(new TimeRange(streamedFrom, Times.NEVER));
    Coverage streamed = vouchedFor.minus(losses.refused());
    List<Long> addedAt = table.fieldsAddedAt();
    byField = new Coverage[addedAt.size() + 1];
    byField[0] = fieldCoverage(batches, streamed, lastsUntil, TableHistory.NO_FIELD);
    for (int field = 0; field < addedAt.size(); field++) {
      long previous = field == 0 ? Times.BEGINNING : addedAt.get(field - 1);
      boolean same = upgraded ? history.cameWithPrevious(field) : addedAt.get(field) == previous;
      byField[field + 1] =
          same
              ? byField[field]
              : fieldCoverage(
                  batches,
                  streamed.minus(new TimeRange(Times.BEGINNING, addedAt.get(field))),
                  lastsUntil,
                  field);
    }
    answerable = byField.clone();
    if (stream == null && follows(Level.V0_7) && !loaded.gaps().isEmpty()) {
      Coverage excused = recordedHoles().minus(losses.refused()).plus(saidEmpty);
      IdentityHashMap<Coverage, Coverage> marked = new IdentityHashMap<>();
      IdentityHashMap<Coverage, Coverage> whole =
          table.isBatchSource() ? marked : new IdentityHashMap<>();
      Arrays.setAll(
          answerable, i -> marked.computeIfAbsent(byField[i], own -> withHoles(own, excused)));
      Arrays.setAll(
          byField, i -> whole.computeIfAbsent(byField[i], own -> withHoles(own, saidEmpty)));
    }
  }

  /** A hole has a field if the load before it does. */
  private Coverage withHoles(Coverage covered, Coverage excused) {
    Coverage holes = loaded.lacking(new TimeRange(loaded.start(), loaded.end()));
    for (TimeRange hole : holes.ranges()) {
      holes = covered.contains(hole.from() - 1) ? holes : holes.minus(hole);
    }
    return covered.plus(holes.minus(holes.minus(excused)));
  }

  /** Whether a release's rules hold for it. */
  public boolean follows(Level level) {
    return rules.isAtLeast(level);
  }

  /**
   * What the loads and the stream cover, for the given field and all before it. A source also
   * covers all time before its origin, and a batch table all time after its last load. A gap counts
   * as covered only where it is accepted.
   */
  public Coverage coverage(int field) {
    return byField[field + 1];
  }

  /**
   * The times of which there is a value to give, if only a marked one across a hole between loads.
   */
  public Coverage answerable(int field) {
    return answerable[field + 1];
  }

  /**
   * The end of a batch source's newest load, which no window of a read of {@code time} at {@code
   * asOf} passes. {@link Times#NEVER} if there is none.
   */
  long loadedTo(long time, long asOf) {
    long end = soFar == null ? Times.BEGINNING : soFar.endFor(time, asOf);
    return end == Times.BEGINNING ? Times.NEVER : end;
  }

  /** The last event time that simulated loads have brought, or {@link Times#NEVER}. */
  public long lastSimulated(long asOf) {
    return soFar == null ? Times.NEVER : soFar.lastSimulated(asOf);
  }

  /**
   * The event times that a value needs.
   *
   * @param time the event time that is read, with any {@code ago} taken off
   * @param asOf the instant that this extent is of, which no {@code ago} moves
   */
  public Needed needs(Needed.Reach reach, long time, long asOf) {
    long loadedTo = loadedTo(time, asOf);
    long due = lastDue(time, loadedTo);
    // Earlier releases also asked whole months for the month that they leave out.
    boolean leavesMonthOut =
        follows(Level.V0_7) && reach.window() instanceof Window window && window.isOfWholeMonths();
    return Needed.of(reach, time, loadedTo)
        .through(leavesMonthOut ? Needed.of(reach, time, due + 1).end() : due);
  }

  /** The same for a batch source, were its loads to end no later than {@code loadedTo}. */
  public Needed needsIfLoadedTo(Needed.Reach reach, long time, long asOf, long loadedTo) {
    return Needed.of(reach, time, Math.min(loadedTo, loadedTo(time, asOf)));
  }

  /** With the times up to {@code asOf} that its window has yet to reach. */
  public Needed needsInTime(Needed.Reach reach, long time, long asOf) {
    return needs(reach, time, asOf).through(lastDue(asOf, loadedTo(asOf, asOf)));
  }

  /** The last event time of which the table should have all rows, for a read of {@code time}. */
  private long lastDue(long time, long loadedTo) {
    // Before the table existed, an import's end can't stand in for the loads that came after it.
    boolean endsWithLoad = loadedTo <= time && (existed || byField[0].contains(time));
    return endsWithLoad ? loadedTo - 1 : time;
  }

  /** Whether a batch source's simulated window may lack rows that serving's would have had. */
  public boolean mayCutShort(Needed window, long asOf) {
    return soFar != null && soFar.mayCutShort(window, asOf);
  }

  /**
   * Whether a stretch has times that only a {@code caught_up} stream vouches for, although the
   * source has taken loads and has never been posted a row. Its end is left out, as a load's is.
   */
  public boolean isUnfed(long first, long end) {
    return first < end && unfed.touches(first, end - 1);
  }

  public Table table() {
    return table;
  }

  /** The event times at which batches hide the stream. */
  public Coverage hidden() {
    return isMirror ? Coverage.NONE : loaded;
  }

  /** Whether a reject that was marked then was of a feed whose rows a mirror has replaced. */
  public boolean hasReplacedFeedOf(long markedAt) {
    return isMirror && !table.isMirrorAt(markedAt);
  }

  /** What the gaps leave missing. */
  public Losses losses() {
    return losses;
  }

  /** The event times that loads and imports own. */
  public Coverage loaded() {
    return loaded;
  }

  /** Where the table's history begins, or that of an earlier version of its view. */
  long start() {
    return start;
  }

  /**
   * From when a stored view's history must be there for a value to be whole, unless the entity has
   * a newer row. {@link Times#NEVER} before the upgrade, when none had to be.
   *
   * @param reach the time read less the ttl, or {@link Times#BEGINNING} without one
   */
  public long neededFrom(long reach) {
    return !upgraded ? Times.NEVER : reach == Times.BEGINNING ? start : reach;
  }

  /** Whether a window is empty, as one from a source's origin is before then. */
  public boolean needsNoRows(long first, long last) {
    return upgraded && first > last;
  }

  /** Whether a row from {@code first} on may have been stored without the field. */
  public boolean mayHaveRowsWithout(int field, long first) {
    return upgraded
        && field != TableHistory.NO_FIELD
        && (first < table.streamedWithoutUntil(field) || field >= fieldsOfEveryRow);
  }

  /** The event times at which such a row may count even though the field is covered. */
  public TimeRange coveredRowsWithout(int field) {
    return hasSimulated || field >= fieldsOfEveryRow
        ? TimeRange.ALL
        : new TimeRange(table.fieldsAddedAt().get(field), table.streamedWithoutUntil(field));
  }

  /** How often a batch table is loaded. */
  public Cadence cadence() {
    return cadence;
  }

  /**
   * The event time up to which the table is complete at {@code asOf}. A load that reaches past the
   * stream's watermark, with no gap between them, advances it.
   *
   * @param streamWatermark the shard's, or {@link Times#BEGINNING} if it has none yet
   */
  public long watermark(long streamWatermark, long asOf) {
    StreamSettings stream = table.stream();
    if (stream == null) {
      return soFar == null ? loaded.end() : soFar.endAt(asOf);
    }
    if (table.alwaysCurrentAt(asOf) || !existed) {
      return asOf;
    }
    // A mirror's unread changes may be of any time, so nothing else vouches for it.
    return isMirror
        ? Math.max(streamWatermark, 0)
        : loaded.firstUncovered(Math.max(streamWatermark, stream.completeFrom()));
  }

  /** Microseconds by which {@link #watermark} trails {@code asOf}; MAX_VALUE if there is none. */
  public long lag(long streamWatermark, long asOf) {
    long watermark = watermark(streamWatermark, asOf);
    return watermark == Times.BEGINNING ? Long.MAX_VALUE : Math.max(0, asOf - watermark);
  }

  /** Whether it is a batch table that, at this age, is past the max lag that its team has set. */
  public boolean isOverdue(long age, long asOf) {
    Duration limit = table.maxLagAt(asOf);
    return table.stream() == null && limit != null && age > Times.of(limit);
  }

  /** Whether it is a batch table without a max lag that, at this age, has missed a load. */
  public boolean isLate(long age, long asOf) {
    return cadence.isLate(age) && table.maxLagAt(asOf) == null;
  }

  private Coverage recordedHoles() {
    Coverage holes = loaded.lacking(new TimeRange(loaded.start(), loaded.end()));
    return holes.minus(holes.minus(losses.all()));
  }

  /**
   * As the store chooses rows: a simulated import replaces older imports, and yields to a load that
   * serving had with the field, where no import had replaced it.
   */
  private Coverage fieldCoverage(Batches batches, Coverage streamed, long lastsUntil, int field) {
    if (isMirror && field != TableHistory.NO_FIELD) {
      // No batch gives the feed's older rows an added field.
      return streamed.plus(new TimeRange(Times.BEGINNING, table.origin()));
    }
    Coverage below = overlay(streamed, batches.simulated(), Coverage.NONE, field);
    Coverage covered =
        overlay(below, batches.served(), Batches.rangesOf(batches.simulated()), field)
            .plus(overlay(Coverage.NONE, batches.simulated(), Coverage.NONE, field));
    if (table.stream() == null && !loaded.isEmpty() && covered.end() == loaded.end()) {
      covered = covered.plus(new TimeRange(loaded.end(), lastsUntil));
    }
    return covered.plus(new TimeRange(Times.BEGINNING, table.origin()));
  }

  private static Coverage overlay(
      Coverage below, List<Load> loads, Coverage reimported, int field) {
    Coverage covered = below;
    for (Load load : loads) {
      if (load.state().ownsRange()) {
        // A load from before the field existed hides whatever rows had it.
        TimeRange range = load.state().range();
        covered = covered.minus(range);
        if (!load.lacks(field)) {
          boolean isImport = load.state().kind() == LoadState.Kind.IMPORT;
          covered = covered.plus((isImport ? reimported : Coverage.NONE).lacking(range));
        }
      }
    }
    return covered;
  }

  /** Earlier releases published a patch even if a load had since brought fields that it lacks. */
  private static int fieldsOfEveryRow(Batches batches) {
    int least = Integer.MAX_VALUE;
    int mostLoaded = 0;
    for (Load load : batches.served()) {
      if (load.state().kind() != LoadState.Kind.PATCH) {
        mostLoaded = Math.max(mostLoaded, load.fieldCount());
      } else if (load.fieldCount() < mostLoaded) {
        least = Math.min(least, load.fieldCount());
      }
    }
    return least;
  }
}
