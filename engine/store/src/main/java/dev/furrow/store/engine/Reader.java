package dev.furrow.store.engine;

import dev.furrow.core.EntityKey;
import dev.furrow.core.KeyField;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.NotResidentException;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.ResetProgress;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryRecord;
import dev.furrow.store.TimeSet;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.EntityCache;
import dev.furrow.store.legacy.OldDeletions;
import dev.furrow.store.legacy.OldDoubles;
import dev.furrow.store.legacy.OldMoves;
import dev.furrow.store.read.ChangeFinder;
import dev.furrow.store.read.EntityEvents;
import dev.furrow.store.read.EventFinder;
import dev.furrow.store.read.LatestRows;
import dev.furrow.store.read.MovedRows;
import dev.furrow.store.read.NulledKeyFinder;
import dev.furrow.store.read.OutdatedRows;
import dev.furrow.store.read.Prefetcher;
import dev.furrow.store.read.RecordTimes;
import dev.furrow.store.read.RejectMarkFinder;
import dev.furrow.store.read.ValueFinder;
import dev.furrow.store.segment.ExtentFinder.Want;
import dev.furrow.store.segment.Run;
import dev.furrow.store.summary.SummaryFinder;
import dev.furrow.store.summary.SummaryRun;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.Edition;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The one {@link StoreReader}. */
public final class Reader implements StoreReader {
  /** What an idle reader may keep. A node has up to a few hundred. */
  private static final long KEPT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 1024, 256 << 10, 4 << 20);

  /** Where it keeps latest rows, for as long as that is wanted. */
  private record Cached(EntityCache cache, LatestRows rows, BooleanSupplier isWanted) {}

  private final Visibility visibility = new Visibility();
  private final TimeSet reloaded = new TimeSet();
  private final Prefetcher prefetcher;
  private final boolean residentOnly;
  private @Nullable Cached cached;
  private long[] owners = {};
  private boolean wasCached;
  private boolean stays;

  /** For one that stays: the last entity, if all that was fetched of it was in memory. */
  private @Nullable EntityKey atHand;

  private EventFinder events;
  private ChangeFinder changes;
  private ValueFinder latest;
  private OldDeletions oldDeletions;
  private OldMoves oldMoves;
  private RecordTimes recordTimes;
  private MovedRows moved;
  private OutdatedRows outdated;
  private OldDoubles oldDoubles;
  private SummaryFinder summarised;
  private RejectMarkFinder rejectMarks;
  private NulledKeyFinder nulledKeys;

  /** Whether a finder of marks or changes was used since the last release. Few reads do. */
  private boolean hasJudged;

  private long judgesHold;
  private Runnable onLongWork = () -> {};

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long touched;

  /** A reader that waits for the disk when it must. */
  public static Reader waiting() {
    return new Reader(false);
  }

  /**
   * A reader for an event loop. Where an ordinary one would wait for the disk, this one and its
   * blocks throw {@link NotResidentException}, so that the caller can repeat the read elsewhere.
   */
  public static Reader residentOnly() {
    return new Reader(true);
  }

  private Reader(boolean residentOnly) {
    this.residentOnly = residentOnly;
    prefetcher = new Prefetcher(!residentOnly);
    makeFinders();
  }

  /** For a thread that reads an entity many times in a row. It keeps its bytes meanwhile. */
  public Reader staying() {
    stays = true;
    return this;
  }

  /** Has it keep the latest rows of views in a cache, and look for them there. */
  public Reader caching(EntityCache cache, BooleanSupplier isWanted) {
    cached = new Cached(cache, new LatestRows(cache), isWanted);
    return this;
  }

  private @Nullable Cached cached() {
    return cached != null && cached.isWanted.getAsBoolean() ? cached : null;
  }

  private void makeFinders() {
    events = new EventFinder(residentOnly);
    changes = new ChangeFinder(residentOnly, events);
    latest = new ValueFinder(residentOnly);
    oldMoves = new OldMoves(residentOnly);
    recordTimes = new RecordTimes(residentOnly);
    oldDeletions = new OldDeletions(residentOnly);
    moved = new MovedRows(residentOnly);
    outdated = new OutdatedRows(residentOnly);
    oldDoubles = new OldDoubles(residentOnly);
    summarised = new SummaryFinder(residentOnly, events);
    nulledKeys = new NulledKeyFinder(residentOnly);
    rejectMarks = new RejectMarkFinder(residentOnly);
    judgesHold = 0;
  }

  private void stayWith(EntityKey entity) {
    if (stays) {
      latest.stayWith(entity);
      events.stayWith(entity);
    }
  }

  private <T> T judging(T finder) {
    hasJudged = true;
    return finder;
  }

  @Override
  public boolean isResidentOnly() {
    return residentOnly;
  }

  @Override
  public void onLongWork(Runnable action) {
    onLongWork = action;
  }

  @Override
  public boolean release() {
    prefetcher.clear();
    if (cached != null) {
      cached.rows.release();
    }
    long held = events.release() + summarised.release() + latest.release();
    if (hasJudged) {
      hasJudged = false;
      judgesHold =
          oldDeletions.release()
              + oldMoves.release()
              + recordTimes.release()
              + moved.release()
              + outdated.release()
              + oldDoubles.release()
              + rejectMarks.release()
              + nulledKeys.release()
              + changes.release();
    }
    boolean isLarge = held + judgesHold > KEPT_BYTES;
    if (isLarge) {
      makeFinders();
    }
    return isLarge;
  }

  @Override
  public int events(
      ShardStore store, int tableId, EntityKey entity, long from, long to, Sight sight) {
    stayWith(entity);
    return events.find(((FolderStore) store).tableAt(tableId, sight), entity, from, to, sight);
  }

  @Override
  public @Nullable SummaryRecord summarised(
      ShardStore store, Summary summary, EntityKey entity, long from, long to, Sight sight) {
    stayWith(entity);
    SummaryRun run = (SummaryRun) summary;
    return summarised.find(
        ((FolderStore) store).tableAt(run.tableId(), sight),
        run,
        entity,
        from,
        to,
        run.adapt(sight));
  }

  @Override
  public boolean prefetchRecord(Summary summary, EntityKey entity) {
    prefetcher.begin();
    prefetcher.expectOnlyRecords();
    return prefetcher.addSummary(((SummaryRun) summary).recordsOf(entity.hash()), entity);
  }

  @Override
  public boolean hasPrefetched(EntityKey entity) {
    prefetcher.begin();
    return prefetcher.isComplete() || entity.equals(atHand);
  }

  @Override
  public boolean prefetch(
      ShardStore store,
      int[] latestOf,
      int[] eventsOf,
      @Nullable Summary[] summaries,
      EntityKey entity,
      long from,
      long to,
      Sight sight) {
    prefetcher.begin();
    FolderStore folder = (FolderStore) store;
    Cached own = cached();
    owners = LongArrays.grow(owners, latestOf.length);
    // Loops of their own, and short ones, so that the processor waits for all the tables at once.
    for (int i = 0; i < latestOf.length; i++) {
      StoreTable table = folder.tableAt(latestOf[i], sight);
      Edition edition = own == null ? null : table.edition(to - 1, sight);
      owners[i] = edition == null ? 0 : edition.owner();
      touched += edition == null ? table.touch() : 0;
    }
    long seen = own == null ? 0 : own.cache.touch(owners, latestOf.length, entity);
    if (prefetcher.takeOnlyRecords() && areCached(own, latestOf.length, seen, entity)) {
      return false;
    }
    for (int i = 0; i < eventsOf.length; i++) {
      StoreTable table = folder.tableAt(eventsOf[i], sight);
      long since = EventFinder.EVER;
      Sight adapted = sight;
      if (summaries[i] instanceof SummaryRun summary
          && prefetcher.addSummary(summary.recordsOf(entity.hash()), entity)
          && expectReloaded(table, summary, from, summary.adapt(sight))) {
        since = summary.asOf();
        adapted = summary.adapt(sight);
      }
      expect(table, from, to, adapted, since, Want.ALL_BLOCKS);
    }
    for (int i = 0; i < latestOf.length; i++) {
      if (!isCached(own, i, seen, entity)) {
        Want want = owners[i] == 0 ? Want.NEWEST_BLOCK : Want.NEWEST_BLOCK_ONCE;
        expect(
            folder.tableAt(latestOf[i], sight), Times.BEGINNING, to, sight, EventFinder.EVER, want);
      }
    }
    boolean needsRuns = prefetcher.fetch(entity);
    if (stays) {
      atHand = prefetcher.wasOnDisk() ? null : entity;
    }
    return needsRuns;
  }

  private boolean areCached(@Nullable Cached own, int views, long seen, EntityKey entity) {
    for (int view = 0; view < views; view++) {
      if (!isCached(own, view, seen, entity)) {
        return false;
      }
    }
    return true;
  }

  private boolean isCached(@Nullable Cached own, int view, long seen, EntityKey entity) {
    boolean wasSeen = view < Long.SIZE && (seen >>> view & 1) != 0;
    return own != null && owners[view] != 0 && (wasSeen || own.cache.has(owners[view], entity));
  }

  /** Adds the runs that loads have changed since a summary, unless they changed too much of it. */
  private boolean expectReloaded(StoreTable table, SummaryRun summary, long from, Sight sight) {
    summary.findReloaded(table.loads(sight.loads()), sight, from, summary.asOf(), reloaded);
    if (reloaded.isLongerThan(SummaryRun.MAX_CHANGED_TIME)) {
      return false;
    }
    for (long start = reloaded.firstInside(from); start != Times.NEVER; ) {
      long end = reloaded.firstOutside(start);
      expect(table, start, end, summary.sight(sight.loads()), EventFinder.EVER, Want.ALL_BLOCKS);
      expect(table, start, end, sight, EventFinder.EVER, Want.ALL_BLOCKS);
      start = reloaded.firstInside(end);
    }
    return true;
  }

  /** Hands the prefetcher the memory tables, and the runs that will surely be read. */
  private void expect(StoreTable table, long from, long to, Sight sight, long since, Want want) {
    Run newest = null;
    for (Part part : table.parts(visibility.reset(table, sight))) {
      if (part instanceof Run
          && (part.maxTime() < from || (newest != null && !isPeer(part, newest)))) {
        return;
      }
      if (visibility.mayRead(part, from, to) && visibility.hasNewsSince(part, since)) {
        prefetcher.add(part, want);
        if (newest == null && want.isNewest() && part instanceof Run run) {
          newest = run;
        }
      }
    }
  }

  /** Whether a run is as likely to have the latest row, as are those of a load not yet merged. */
  private static boolean isPeer(Part run, Run newest) {
    return run.maxTime() == newest.maxTime()
        || (run.maxTime() >= newest.minTime()
            && !run.isStreamed()
            && Arrays.equals(run.loadIds(), newest.loadIds()));
  }

  @Override
  public EntityEvents follow(ShardStore store, int tableId, EntityKey entity, Sight sight) {
    StoreTable table = ((FolderStore) store).tableAt(tableId, sight);
    stayWith(entity);
    long rewrittenAt = keepsNulledKeys(store) ? store.purgeMark().ended() : Times.BEGINNING;
    return new EntityEvents(events, judging(changes), table, entity, sight, rewrittenAt);
  }

  @Override
  public boolean hasEvent(ShardStore store, int tableId, EntityKey entity, Sight sight) {
    StoreTable table = ((FolderStore) store).tableAt(tableId, sight);
    if (keepsNulledKeys(store)) {
      // Rows that went with their ids still count, whether or not this copy has purged them.
      NulledKeys ids =
          nulledKeys(store, tableId, entity, TimeRange.ALL, EventFinder.EVER)
              .only(note -> note.key().field().index() == KeyField.ID);
      if (!ids.between(Times.BEGINNING, sight.acceptedBy()).isEmpty()) {
        return true;
      }
      if (!ids.goneFor(sight.acceptedBy(), store.purgeMark().begun()).isEmpty()) {
        throw NulledKeys.gone();
      }
    }
    stayWith(entity);
    long newest = events.newestTime(table, entity, sight);
    return newest < table.cutOffBefore()
        ? latest.expiry().hasEvent(table, entity, sight, onLongWork)
        : newest != Times.BEGINNING;
  }

  @Override
  public boolean hasValue(ShardStore store, int tableId, EntityKey entity, Sight sight) {
    StoreTable table = ((FolderStore) store).tableAt(tableId, sight);
    return latest.hasValue(table, entity, sight, onLongWork);
  }

  @Override
  public long expiredBefore(ShardStore store, int tableId) {
    return ((FolderStore) store).expiredBefore(tableId);
  }

  @Override
  public boolean keepsNulledKeys(ShardStore store) {
    return ((FolderStore) store).hasRows(TableSchema.NULLED_KEYS_ID);
  }

  @Override
  public NulledKeys nulledKeys(
      ShardStore store, int tableId, EntityKey entity, TimeRange range, long after) {
    return ((FolderStore) store).nulledKeys(judging(nulledKeys), tableId, entity, range, after);
  }

  @Override
  public int nullKeys(NulledKeys nulled) {
    return events.nullKeys(nulled);
  }

  @Override
  public boolean keepsRejectMarks(ShardStore store) {
    return ((FolderStore) store).hasRows(TableSchema.REJECT_MARKS_ID);
  }

  @Override
  public boolean anyRejectMark(
      ShardStore store, EntityKey entity, long from, Sight sight, Predicate<RejectMark> matters) {
    StoreTable marks = ((FolderStore) store).tableAt(TableSchema.REJECT_MARKS_ID, sight);
    return judging(rejectMarks).any(marks, entity, from, sight, matters, onLongWork);
  }

  @Override
  public boolean isMadeUp(ShardStore store, RejectMark mark, Sight sight) {
    return judging(rejectMarks)
        .isMadeUp(id -> ((FolderStore) store).tableAt(id, sight), mark, sight);
  }

  @Override
  public boolean isMadeUpByTopic(ShardStore store, RejectMark mark, Sight sight) {
    return judging(rejectMarks)
        .isMadeUpByTopic(id -> ((FolderStore) store).tableAt(id, sight), mark, sight);
  }

  @Override
  public Slice slice(int index) {
    return events.slice(index);
  }

  @Override
  public @Nullable Slice latest(
      ShardStore store, int tableId, EntityKey entity, long eventTime, Sight sight) {
    StoreTable table = ((FolderStore) store).tableAt(tableId, sight);
    wasCached = false;
    stayWith(entity);
    if (!(cached() instanceof Cached own
        && table.edition(eventTime, sight) instanceof Edition edition
        && table.erased().erasedAt(entity, Times.NEVER) == Times.BEGINNING)) {
      return latest.find(table, entity, eventTime, sight, onLongWork);
    }
    wasCached = own.rows.find(table, edition, entity);
    if (wasCached) {
      return own.rows.row();
    }
    Slice found = latest.find(table, entity, eventTime, sight, onLongWork);
    own.rows.put(edition, entity, found);
    return found;
  }

  @Override
  public boolean hasMetDeletion() {
    return !wasCached && latest.hasMetDeletion();
  }

  @Override
  public boolean hasHadDeletion() {
    return !wasCached && latest.hasHadDeletion();
  }

  @Override
  public boolean isOrderInDoubt() {
    return !wasCached && latest.isInDoubt();
  }

  @Override
  public boolean isAmidReset(ShardStore store, int tableId, Sight sight) {
    StoreTable table = ((FolderStore) store).tableAt(tableId, sight);
    ResetProgress known = table.knownResets();
    return table.has(Companion.RESETS)
        && (known == null ? store.resetProgress(tableId) : known)
            .wasBetweenCommitsAt(sight.acceptedBy());
  }

  @Override
  public long newestMoved(
      ShardStore store, int tableId, EntityKey entity, long from, long to, Sight sight) {
    StoreTable table = ((FolderStore) store).tableAt(tableId, sight);
    if (table.wasResetBy(sight.acceptedBy())) {
      return Times.BEGINNING;
    }
    long stuck =
        table.has(Companion.MOVED)
            ? judging(moved).newest(table, entity, from, to, sight)
            : Times.BEGINNING;
    if (table.has(Companion.OUTDATED)) {
      stuck = Math.max(stuck, judging(outdated).newest(table, entity, from, to, sight));
    }
    return table.has(Companion.DOUBTED)
        ? Math.max(stuck, judging(moved).newestDoubted(table, entity, from, to, sight))
        : stuck;
  }

  @Override
  public long newestDoubled(
      ShardStore store,
      int tableId,
      EntityKey entity,
      long from,
      long to,
      long upgradedAt,
      boolean sparesCorrections,
      Sight sight) {
    StoreTable table = ((FolderStore) store).tableAt(tableId, sight);
    return from < to
            && judging(oldDoubles)
                .mayHaveAny(
                    table,
                    entity,
                    upgradedAt,
                    store.purgeMark(),
                    sight,
                    cached == null ? null : cached.cache,
                    onLongWork)
        ? judging(oldDoubles)
            .newest(
                table,
                entity,
                new TimeRange(from, to),
                upgradedAt,
                sparesCorrections,
                sight,
                onLongWork)
        : Times.BEGINNING;
  }

  @Override
  public boolean isInDoubt(
      @Nullable Slice found,
      long upgradedAt,
      boolean isKeyed,
      ShardStore store,
      int tableId,
      EntityKey entity,
      long eventTime,
      Sight sight) {
    return !wasCached
        && judging(oldDeletions)
            .castDoubtOn(
                found,
                upgradedAt,
                isKeyed,
                ((FolderStore) store).tableAt(tableId, sight),
                entity,
                eventTime,
                sight,
                onLongWork);
  }

  @Override
  public long writtenAt(Slice found, ShardStore store, int tableId, EntityKey entity, Sight sight) {
    return judging(recordTimes)
        .writtenAt(found, ((FolderStore) store).tableAt(tableId, sight), entity);
  }

  @Override
  public boolean wasDatedBack(
      Slice found, ShardStore store, int tableId, EntityKey entity, Sight sight) {
    StoreTable table = ((FolderStore) store).tableAt(tableId, sight);
    return !wasCached
        && table.has(Companion.RECORDS)
        && judging(oldMoves).castDoubtOn(found, table, entity, sight, onLongWork);
  }

  @Override
  public boolean mayHideReturn(
      Slice found, long before, ShardStore store, int tableId, EntityKey entity, Sight sight) {
    FolderStore folder = (FolderStore) store;
    return judging(oldDeletions)
        .mayHideReturn(
            found,
            before,
            folder.tableAt(tableId, sight),
            folder.tableAt(TableSchema.REPLAYED_ID, sight),
            entity,
            sight,
            onLongWork);
  }
}
