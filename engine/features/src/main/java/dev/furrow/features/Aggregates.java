package dev.furrow.features;

import dev.furrow.catalog.tables.Retention;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.features.fold.Checkpoint;
import dev.furrow.features.fold.Effort;
import dev.furrow.features.fold.Fold;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.features.fold.ManyGroups;
import dev.furrow.features.fold.SharedFold;
import dev.furrow.features.legacy.UpgradeRules;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryRecord;
import dev.furrow.store.read.EntityEvents;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sets the values that a read folds from sources. It belongs to one thread. */
final class Aggregates {
  static final LongAdder SUMMARISED_SCANS = new LongAdder();

  private final StoreReader reader;
  private final Values values;
  private final Modes modes;
  private final Runnable onHeavyWork;
  private final MappedCheckpoint checkpoints;
  private final Fold fold;
  private final Effort effort;
  private final BusyKeys busyKeys;
  private final Scans scans = new Scans();
  private final ErasedKeyEffect erasedKeys;
  private boolean metARow;

  /** The copy's last purge that had ended when the summaries were chosen. */
  private long purged;

  Aggregates(
      StoreReader reader,
      Values values,
      Modes modes,
      Effort effort,
      Runnable onHeavyWork,
      BusyKeys busyKeys) {
    this.reader = reader;
    this.values = values;
    this.modes = modes;
    this.onHeavyWork = onHeavyWork;
    checkpoints = new MappedCheckpoint(reader.isResidentOnly());
    fold = new Fold(effort);
    this.effort = effort;
    this.busyKeys = busyKeys;
    erasedKeys = new ErasedKeyEffect(reader, values, modes);
  }

  /** Fetches only the entity's records, and returns whether each source is likely to have one. */
  boolean prefetchRecords(Read read, Sight sight) {
    for (Plan.Scan scan : read.plan().scans) {
      int tableId = scan.tableId();
      long end = Scans.end(read.catalog(), scan, read.time(), sight);
      if (busyKeys.isBusy(tableId, read.entity())
          || !(Scans.summaryFor(read.store(), scan, read.time(), end, sight)
              instanceof Summary summary)
          || !reader.prefetchRecord(summary, read.entity())) {
        return false;
      }
    }
    return true;
  }

  /** Chooses the summaries that {@link #read} will try. */
  Scans choose(Read read, Sight sight) {
    purged = reader.keepsNulledKeys(read.store()) ? read.store().purgeMark().ended() : 0;
    scans.choose(read.plan(), read.catalog(), read.store(), read.time(), sight);
    for (int index = 0; index < scans.size(); index++) {
      Plan.Scan scan = scans.get(index);
      if (ifBusy(scan, read, sight) instanceof EntityEvents events
          && busyKeys.isReady(scan.fold(), events, read, sight)) {
        scans.spare(index);
      }
    }
    return scans;
  }

  private @Nullable EntityEvents ifBusy(Plan.Scan scan, Read read, Sight sight) {
    return busyKeys.isBusy(scan.tableId(), read.entity()) && !read.wasErased()
        ? reader.follow(read.store(), scan.tableId(), read.entity(), sight)
        : null;
  }

  /** Sets those that have a mode. Returns whether it met a row that is sure to be visible. */
  boolean read(Read read, long knownAt, Sight sight, byte mode) {
    metARow = false;
    for (int index = 0; index < scans.size(); index++) {
      Plan.Scan scan = scans.get(index);
      Stretch stretch = stretchOf(scan, read, sight, mode);
      Summary summary =
          mode == Modes.AS_SERVED && !read.wasErased() ? scans.summaries()[index] : null;
      if (modes.count(scan.places(), mode) > 0) {
        read.catalog().requireRetained(scan.tableId(), stretch.start);
        NulledKeys unpurged =
            erasedKeys.usesOf(scan.tableId(), read).isEmpty()
                ? NulledKeys.NONE
                : erasedKeys.unpurged(scan.tableId(), read, purged);
        if (!unpurged.isEmpty()
            || (!foldLive(stretch, read, sight)
                && (summary == null || !foldSummary(summary, stretch, read, sight))
                && !foldSwept(stretch, read, sight))) {
          if (scan.fold().hasGroups() && unpurged.isEmpty()) {
            foldGroups(stretch, read, sight);
          } else {
            foldRows(stretch, read, sight, unpurged, /* stopsAtManyGroups= */ false);
          }
        }
        erasedKeys.judgeAggregates(scan, stretch.start, stretch.end, read, sight, mode);
        markIncomplete(stretch, read, knownAt, sight);
        requireStillStored(stretch, read);
      }
    }
    return metARow;
  }

  /** The store may have followed a newer horizon than the read's catalog has. */
  private void requireStillStored(Stretch of, Read read) {
    long horizon = reader.expiredBefore(read.store(), of.scan.tableId());
    if (of.start < horizon) {
      Retention.require(read.catalog().table(of.scan.tableId()), of.start, horizon);
    }
  }

  /** See {@link Fold#isWide}. */
  boolean isWide() {
    return fold.isWide();
  }

  /**
   * A scan's values of one mode, whose windows span from {@code start} to {@code end}, included.
   *
   * @param lastRow the last event time of a row that had arrived, up to the end
   * @param present what {@code time_since_last} counts up to
   */
  private record Stretch(
      Plan.Scan scan, long start, long end, long lastRow, long present, byte mode) {}

  private static Stretch stretchOf(Plan.Scan scan, Read read, Sight sight, byte mode) {
    long asOf = sight.acceptedBy();
    long loadedTo = Scans.loadedTo(read.catalog(), scan.tableId(), read.time(), sight);
    long end = scan.end(read.time(), loadedTo);
    long arrived =
        mode == Modes.AS_SERVED
            ? end
            : read.catalog()
                .history(scan.tableId())
                .simulated(asOf, sight.importsBy())
                .lastSimulated(asOf);
    long known = Math.min(read.time(), loadedTo);
    boolean isOfPastMonths = scan.windows().getFirst().isOfWholeMonths();
    long present = isOfPastMonths ? known : Math.min(end + 1, known);
    return new Stretch(scan, scan.fold().start(end), end, Math.min(end, arrived), present, mode);
  }

  /** Returns false unless the key is busy, and has live folds that give all that is wanted. */
  private boolean foldLive(Stretch of, Read read, Sight sight) {
    if (!(ifBusy(of.scan, read, sight) instanceof EntityEvents events)) {
      return false;
    }
    Predicate<FoldPlan> finishes =
        plan ->
            of.mode == Modes.AS_SERVED
                && busyKeys.finish(fold, plan, of.end, of.scan.tableId(), events, read, sight);
    try {
      if (finishes.test(of.scan.fold())) {
        writeResults(of);
        metARow |= fold.sliceCount() > 0;
        if (values.hasTimes() && finishes.test(of.scan.timesFold())) {
          writeTimes(of);
        } else if (values.hasTimes()) {
          effort.expectLong();
          findTimes(of, findRows(of, read, sight));
        }
        return true;
      }
    } finally {
      fold.release();
    }
    effort.expectLong();
    return false;
  }

  private int findRows(Stretch of, Read read, Sight sight) {
    Sight needed = values.hasTimes() ? sight : sight.withoutEchoes();
    return reader.events(
        read.store(), of.scan.tableId(), read.entity(), of.start, of.lastRow + 1, needed);
  }

  /** Returns false, having set no value, if the entity's rows must be read after all. */
  private boolean foldSummary(Summary summary, Stretch of, Read read, Sight sight) {
    SummaryRecord record =
        reader.summarised(read.store(), summary, read.entity(), of.start, of.end + 1, sight);
    if (record == null) {
      return false;
    }
    busyKeys.judge(reader, record.newerSlices(), of.scan.tableId(), read, sight);
    fold.begin(of.scan.fold(), of.end);
    try {
      if (!fold.finishFrom(summary, record, reader, checkpoints)) {
        return false;
      }
      writeResults(of);
    } finally {
      fold.release();
    }
    SUMMARISED_SCANS.increment();
    if (record.blockCount() > 0) {
      long newest = record.block(record.blockCount() - 1).maxTime();
      metARow |= newest >= of.start && newest <= of.end && !record.changed().contains(newest);
    }
    return true;
  }

  /** Returns false unless the read is one of a series, whose fold it has moved. */
  private boolean foldSwept(Stretch of, Read read, Sight sight) {
    if (!(read.sweep() instanceof Sweep sweep)
        || read.wasErased()
        || values.hasTimes()
        || of.lastRow != of.end
        || !sweep.finish(fold, reader, of.scan, of.end, read, sight)) {
      return false;
    }
    writeResults(of);
    metARow |= fold.sliceCount() > 0;
    fold.release();
    return true;
  }

  /** A key with more groups than a checkpoint holds is busy, however few its events. */
  private void foldGroups(Stretch of, Read read, Sight sight) {
    boolean mayBeLive =
        of.mode == Modes.AS_SERVED && !read.wasErased() && busyKeys.isRecent(read, sight);
    try {
      foldRows(of, read, sight, NulledKeys.NONE, mayBeLive);
    } catch (ManyGroups _) {
      foldManyGroups(of, read, sight);
    }
  }

  private void foldManyGroups(Stretch of, Read read, Sight sight) {
    int tableId = of.scan.tableId();
    EntityEvents events = reader.follow(read.store(), tableId, read.entity(), sight);
    SharedFold live = busyKeys.adopt(of.scan.fold(), tableId, events, read, sight);
    if (live != null) {
      live.buildAtOnce();
      if (foldLive(of, read, sight)) {
        return;
      }
    }
    try {
      foldRows(of, read, sight, NulledKeys.NONE, /* stopsAtManyGroups= */ false);
    } catch (FurrowException e) {
      if (live != null && e.code() == ErrorCode.TOO_LARGE) {
        live.refuseAfter(sight.acceptedBy(), e);
      }
      throw e;
    }
  }

  private void foldRows(
      Stretch of, Read read, Sight sight, NulledKeys unpurged, boolean stopsAtManyGroups) {
    long began = read.sweep() == null ? 0 : System.nanoTime();
    int slices = findRows(of, read, sight);
    busyKeys.judge(reader, slices, of.scan.tableId(), read, sight);
    if (!unpurged.isEmpty()) {
      slices = reader.nullKeys(unpurged.between(Times.BEGINNING, sight.acceptedBy()));
    }
    for (int i = 0; i < slices && !metARow; i++) {
      // A block's rows before the start need not be visible.
      Slice slice = reader.slice(i);
      metARow =
          slice.isWhole()
              || slice.block().minTime() >= of.start
              || slice.block().time(slice.to() - 1) >= of.start;
    }
    fold.begin(of.scan.fold(), of.end);
    if (stopsAtManyGroups) {
      fold.partials().stopAtManyGroups();
    }
    for (int i = slices - 1; i >= 0; i--) {
      fold.add(reader.slice(i));
    }
    try {
      fold.finish(checkpoints, onHeavyWork);
      writeResults(of);
    } finally {
      fold.release();
    }
    if (read.sweep() instanceof Sweep sweep) {
      sweep.noteFolded(reader, slices, of.scan, of.end, read, sight, System.nanoTime() - began);
    }
    if (values.hasTimes()) {
      findTimes(of, slices);
    }
  }

  private void writeResults(Stretch of) {
    of.scan.results().write(fold, of.present, modes, of.mode, values);
  }

  /** With the newest rows first, the fold soon has no need to read older ones. */
  private void findTimes(Stretch of, int slices) {
    fold.begin(of.scan.timesFold(), of.end);
    for (int i = 0; i < slices; i++) {
      fold.add(reader.slice(i));
    }
    fold.finish(Checkpoint.Source.NONE, onHeavyWork);
    writeTimes(of);
  }

  private void writeTimes(Stretch of) {
    long[] cells = fold.cells();
    for (Plan.TimeCells times : of.scan.times()) {
      if (modes.of(times.index()) == of.mode) {
        values.setTimes(times.index(), cells[times.eventTime()], cells[times.acceptedAt()]);
      }
    }
  }

  /**
   * Marks the aggregates in whose windows a batch, or an earlier release, kept a change feed from
   * moving an event, or that reach back to an erasure.
   */
  private void markIncomplete(Stretch of, Read read, long knownAt, Sight sight) {
    int tableId = of.scan.tableId();
    long moved =
        Math.max(
            reader.newestMoved(read.store(), tableId, read.entity(), of.start, of.end + 1, sight),
            UpgradeRules.newestDoubled(
                tableId, of.start, of.end + 1, read, reader, sight, knownAt));
    long newest = Math.max(moved, read.erasedThrough(sight.acceptedBy()));
    int[] indexes = of.scan.indexes();
    for (int i = 0; newest != Times.BEGINNING && i < indexes.length; i++) {
      if (modes.of(indexes[i]) == of.mode && of.scan.windows().get(i).start(of.end) <= newest) {
        values.markDegraded(indexes[i]);
      }
    }
  }
}
