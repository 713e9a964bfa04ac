package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.HashRange;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.ShardWrite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One copy of one shard, in one folder. {@code Storage} opens it.
 *
 * <p>It has no log of its own: after a restart it opens at {@link #flushed()}, and its owner
 * replays the rest. One thread at a time calls {@link #apply} and {@link #advance}. Everything else
 * may be called from any thread, and requests read through a {@link StoreReader}.
 */
public interface ShardStore extends WatermarkHistory, AutoCloseable {
  /** The watermark of a lane or table that has promised nothing yet. */
  long NO_WATERMARK = Long.MIN_VALUE;

  /** A past watermark that lagged by less may come to read as lagging by this much. */
  long LEAST_KEPT_LAG = Times.SECOND;

  /**
   * Stores one log entry, whole or not at all. Every copy reaches the same verdict. Waits for a
   * flush if the node is out of memory; {@code Storage.isOverBudget} tells beforehand. If it fails
   * unexpectedly the store refuses everything from then on, and should be reopened.
   *
   * @param position greater than any applied before
   * @param acceptedAt after {@link #readableAt()}, and not before the previous entry's
   * @return false if nothing was stored: the entry's load is unknown or was sealed before {@code
   *     acceptedAt}, a mark does not start at its lane's next offset, a {@linkplain
   *     ShardWrite.Replay replay} was overtaken, or an {@link #earlierAttempt} may be stored
   */
  boolean apply(long position, long acceptedAt, ShardWrite write);

  /**
   * Stores a further write of the entry that was applied last, before {@link #advance} has shown
   * that. It is judged like an entry of its own. If it throws, the store must be reopened.
   */
  boolean applyAlso(long acceptedAt, ShardWrite write);

  /** For the writer, about the entry that it has just applied in vain. */
  EarlierAttempt earlierAttempt(ShardWrite write, long acceptedAt);

  /** Declares that every entry accepted at or before {@code time} is applied. Never waits. */
  void advance(long time);

  /** The newest acceptance time that may be read, or 0 for a new store. */
  long readableAt();

  /** The position of the last entry applied, or 0. */
  long position();

  /** How much is synced, in runs or spills. Always a pair that once was (position, readableAt). */
  Progress flushed();

  /**
   * Makes everything applied so far durable, as soon as {@link #advance} has covered it. A user's
   * streamed rows stay in memory, and go to a spill file, which costs little.
   */
  CompletableFuture<Progress> save();

  /** Like {@link #save}, but it writes every row to a run, and so empties the memory. */
  CompletableFuture<Progress> flush();

  /** Flushes, unless a flush that has begun has every row accepted by a readable time. */
  CompletableFuture<Progress> flushThrough(long time);

  /** Has this store write before the node's others, until that flush or save of its own ends. */
  CompletableFuture<Progress> aheadOfOthers(CompletableFuture<Progress> flush);

  /**
   * Closes the streamed runs that are flushed, as one run that is never merged with open ones, and
   * merges each load. Closed runs then merge in the background. Routine compaction needs no call.
   *
   * @return the acceptance time up to which runs are closed
   */
  CompletableFuture<Long> compact();

  /** See {@link Loads#erased}. A purge may have dropped any of these rows. */
  ErasedRows erased(int tableId);

  /** All that this copy has, whenever they were accepted. */
  NulledKeys nulledKeys(int tableId, EntityKey entity, TimeRange range);

  /** It reads the whole table, a page at a time. */
  KeySearch.Page search(KeySearch search, HashRange ofShard);

  /** It reads the whole table. */
  List<FieldSearch.Tally> search(FieldSearch search);

  /**
   * The greatest event time among the rows that were accepted or staged by an instant, visible or
   * not, and at least that instant. It reads those that are dated later.
   */
  long newestDatedAhead(int tableId, long instant);

  /**
   * Whether some entity of a view has a latest value that would be gone if a batch were reverted,
   * since a retention has taken the rows beneath it.
   */
  boolean needsExpiredWithout(int tableId, long loadId, Sight now);

  /** Where a lane stands, or {@link LanePosition#NONE}. */
  LanePosition position(int tableId, int lane);

  /**
   * The watermarks as every copy gives them for good. The store's own are also exact for the last
   * few steps, which it will forget.
   */
  WatermarkHistory keptWatermarks();

  /** Of a mirror. It may be ahead of {@link #readableAt}. */
  ResetProgress resetProgress(int tableId);

  /**
   * Visits each visible row of a mirror that a reset may have ended, until the visitor returns
   * false.
   */
  void scanOutdated(int tableId, ChangeStamp reset, Sight sight, Predicate<RowVersion> visitor);

  /** How many lanes the table's marks declare, or 0. */
  int laneCount(int tableId);

  /**
   * The greatest event time among a table's rows, visible or not; Long.MIN_VALUE if it has none.
   */
  long newestEventTime(int tableId);

  /** Whether any row of the table was streamed, visible or not. */
  boolean hasStreamedRows(int tableId);

  /** How many streamed rows arrived for a range that a load owned, or a row that a patch had. */
  long hiddenRows(int tableId);

  /** How many others arrived for a load's range once it was sealed, and before it was published. */
  long rowsWhileSealed(long loadId);

  /**
   * Visits every version of an entity's rows that was accepted by the sight's time, in order of
   * event time and id, until the visitor returns false. Rows of reverted loads are included.
   */
  void history(
      int tableId, EntityKey entity, TimeRange range, Sight sight, Predicate<RowVersion> visitor);

  /** The provenance of an entity's streamed rows, for those that have one, in no order. */
  List<Note> notes(int tableId, EntityKey entity, TimeRange range, Sight sight);

  /** A copy of the row that {@link StoreReader#latest} finds. */
  @Nullable RowVersion latest(int tableId, EntityKey entity, long eventTime, Sight sight);

  /** Visits the visible rows of all entities, in hash order, until the visitor returns false. */
  void scan(int tableId, TimeRange range, Sight sight, Predicate<RowVersion> visitor);

  /**
   * The first entities from an unsigned hash on that have a visible row, in hash order. It goes
   * past the limit only to finish a hash.
   */
  List<EntityKey> keys(int tableId, TimeRange range, Sight sight, long leastHash, int limit);

  /** The same for the entities that may have any version of a row in a range, seen or not. */
  List<EntityKey> entities(int tableId, TimeRange range, long leastHash, int limit);

  /** For many entities in a row, those of their {@link #history} that a read sees. */
  StandingRows standing(int tableId, Sight sight);

  /**
   * Visits each stretch of acceptance time, up to the sight's, through which a version of an
   * entity's row was visible. They come by event time, id and start, until the visitor returns
   * false.
   */
  void lifetimes(
      int tableId, EntityKey entity, TimeRange range, Sight sight, Predicate<Lifetime> visitor);

  /** The entities with this hash that may have rows in a range: nearly always none or one. */
  List<EntityKey> entitiesWithHash(int tableId, long hash, TimeRange range);

  /** Says what publishing a staged load would change, against what is visible to {@code before}. */
  default LoadComparison compare(int tableId, long loadId, Sight before) {
    return compare(tableId, loadId, before, new TimeRange(0, 0));
  }

  /**
   * The same, also counting the rows that the stream missed.
   *
   * @param streamed the event times for which the stream should have had every row
   */
  LoadComparison compare(int tableId, long loadId, Sight before, TimeRange streamed);

  /** Visits the current segments. Each stays open during its visit. */
  void forEachSegment(Consumer<Segment> visitor);

  /** The summary that a read may try, if there is one. */
  @Nullable Summary summary(int tableId, long eventTime, Sight sight);

  /** Starts on new summaries of a table. Only one writer may be open for it at a time. */
  SummaryWriter summarise(int tableId, SummaryWriter.Order order);

  void dropSummariesExcept(Set<Integer> tableIds);

  StoreFiles files();

  ArchivedRuns archived();

  /** Pins the files of {@link #flushed()}. Call {@link #flush()} first for a recent one. */
  default Snapshot snapshot() {
    return snapshot(/* withDerived= */ false);
  }

  /** The same, perhaps with the sidecars and summaries, so that a new copy is quick at once. */
  Snapshot snapshot(boolean withDerived);

  /**
   * Makes an empty folder a store as of {@link #flushed()}, by hard links. See {@link Heritage}.
   */
  void forkInto(Path folder) throws IOException;

  /**
   * Digests every row accepted or published by {@code at}. Copies agree on it however they flushed
   * and compacted.
   */
  long digest(long at);

  /**
   * Reads every local file and verifies every checksum, at the pace of background work.
   *
   * @throws CorruptStoreException after telling the listener
   */
  default void scrub() {
    scrub(_ -> true);
  }

  /** The same, but it may skip the files with other names. */
  void scrub(Predicate<String> names);

  /**
   * Takes rows out of all its files, local and archived, with the texts that no row has any more.
   * It waits for that, at the pace of background work. After a failure, call it again.
   */
  void purge(PurgeOrder order);

  PurgeProgress purgeMark();

  /** Whether that purge has ended, and no snapshot still keeps files from before it. */
  boolean isPurged(long instant);

  /** Sizes, for status and metrics. */
  StoreStats stats();

  /** Closes without flushing. Reads under way finish or are refused as unavailable. */
  @Override
  void close();
}
