package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.store.read.EntityEvents;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one entity at a time, from any store, without locks or allocation. Keep one per thread.
 *
 * <p>Slices and blocks are valid until the reader's next read, prefetch or release. A sight later
 * than the store's {@link ShardStore#readableAt()} is refused as unavailable.
 */
public interface StoreReader {

  /** Whether it throws {@link NotResidentException} where another would wait for the disk. */
  boolean isResidentOnly();

  /** Names what runs, and may throw to end the read, all through a long {@link #latest}. */
  void onLongWork(Runnable action);

  /**
   * Lets go of all that its reads found, as a thread must before it idles.
   *
   * @return whether its buffers had grown large, and were dropped too. Whoever still has slices of
   *     it keeps those alive.
   */
  boolean release();

  /**
   * Finds an entity's visible rows with event times in {@code [from, to)}. A large block that
   * straddles {@code from} is not read to find where to cut it, so the caller must ignore its rows
   * before that time, which may not be visible.
   *
   * @return the number of slices. No identity is visible in two. Those of one segment come
   *     together, the newest first.
   */
  int events(ShardStore store, int tableId, EntityKey entity, long from, long to, Sight sight);

  /**
   * Optional, before one entity is read in several tables: fetches what those reads will need, from
   * memory and from disk, all at once.
   *
   * @param latestOf the tables on which {@link #latest} will be called with {@code to - 1}
   * @param eventsOf those on which {@link #events} will be called
   * @param summaries for each of those, any on which {@link #summarised} will be tried first
   * @return whether they need any run
   */
  boolean prefetch(
      ShardStore store,
      int[] latestOf,
      int[] eventsOf,
      @Nullable Summary[] summaries,
      EntityKey entity,
      long from,
      long to,
      Sight sight);

  /** Fetches only an entity's record. Returns false if it is already known to have none. */
  boolean prefetchRecord(Summary summary, EntityKey entity);

  /** Whether it still has what an earlier {@link #prefetch} of an entity asked for. */
  boolean hasPrefetched(EntityKey entity);

  /**
   * Like {@link #events}, but the slices leave out the rows that the entity's record in a summary
   * accounts for. If the range ends by the time that the summary first serves, the caller must use
   * only notes that end there too.
   *
   * @return null if it has no record, or if that does not hold for this read
   */
  @Nullable SummaryRecord summarised(
      ShardStore store, Summary summary, EntityKey entity, long from, long to, Sight sight);

  /**
   * An entity's events at any instant that a sight's loads know of. It reads through this reader.
   */
  EntityEvents follow(ShardStore store, int tableId, EntityKey entity, Sight sight);

  /**
   * The event time before which this copy may have removed a source's events. Ask it after reading
   * them.
   */
  long expiredBefore(ShardStore store, int tableId);

  /**
   * Whether an entity has a visible event, of any time, even an expired one. Throws GONE if that
   * can no longer be told.
   */
  boolean hasEvent(ShardStore store, int tableId, EntityKey entity, Sight sight);

  /** The same for a view, whose topic may have deleted the entity. */
  boolean hasValue(ShardStore store, int tableId, EntityKey entity, Sight sight);

  /** Whether a row of the store has ever lost another entity's key. It reads nothing. */
  boolean keepsNulledKeys(ShardStore store);

  /** Those accepted after an instant. The slices that were last found stay valid. */
  NulledKeys nulledKeys(
      ShardStore store, int tableId, EntityKey entity, TimeRange range, long after);

  /** Has the slices of the last {@link #events} show their rows without some keys. */
  int nullKeys(NulledKeys nulled);

  /** Whether a mirror had begun a reset by then, and not swept it. */
  boolean isAmidReset(ShardStore store, int tableId, Sight sight);

  /** Whether a record of one of the store's entities was ever rejected. It reads nothing. */
  boolean keepsRejectMarks(ShardStore store);

  /**
   * Whether the entity has a mark that reaches {@code from} or a later event time, and passes a
   * test. Of this reader, the test may use only the next two methods.
   */
  boolean anyRejectMark(
      ShardStore store, EntityKey entity, long from, Sight sight, Predicate<RejectMark> matters);

  /** Whether a mark's row has a version that would have beaten the rejected one. */
  boolean isMadeUp(ShardStore store, RejectMark mark, Sight sight);

  /** Whether a view's has such a version from its topic. */
  boolean isMadeUpByTopic(ShardStore store, RejectMark mark, Sight sight);

  /** A slice found by the last call of {@link #events} or {@link #summarised}. */
  Slice slice(int index);

  /**
   * Finds a stored view's visible row with the greatest event time at or before {@code eventTime}.
   *
   * @return a slice whose only row is {@link Slice#from()}, or null
   */
  @Nullable Slice latest(
      ShardStore store, int tableId, EntityKey entity, long eventTime, Sight sight);

  /** Whether a deletion had a say in what {@link #latest} has just found, and so older rows may. */
  boolean hasMetDeletion();

  /** Whether its entity has had one, with a say or not. */
  boolean hasHadDeletion();

  /**
   * Whether what {@link #latest} has just found depends on an order of records, or on a meaning of
   * their keys, that is not known.
   */
  boolean isOrderInDoubt();

  /**
   * The last time in {@code [from, to)} at which a batch shows an event that a change feed has
   * moved away, or hides one that it has moved there, or at which the order of changes is in doubt;
   * or {@code Times.BEGINNING}.
   */
  long newestMoved(
      ShardStore store, int tableId, EntityKey entity, long from, long to, Sight sight);

  /** The same for an event that a change feed may have redated before its source was upgraded. */
  long newestDoubled(
      ShardStore store,
      int tableId,
      EntityKey entity,
      long from,
      long to,
      long upgradedAt,
      boolean sparesCorrections,
      Sight sight);

  /**
   * Whether what {@link #latest} has just found would be wrong, if a row of nulls that was accepted
   * before {@code upgradedAt} stood for a deletion. The slice stays valid.
   *
   * @param isKeyed whether that deletion was of the whole entity, and not just of one row
   */
  boolean isInDoubt(
      @Nullable Slice found,
      long upgradedAt,
      boolean isKeyed,
      ShardStore store,
      int tableId,
      EntityKey entity,
      long eventTime,
      Sight sight);

  /**
   * Whether what {@link #latest} has just found is a plain row of nulls from before an instant, or
   * a deletion that was replayed by then, over a row that may have come after it. The slice stays
   * valid.
   */
  boolean mayHideReturn(
      Slice found, long before, ShardStore store, int tableId, EntityKey entity, Sight sight);

  /**
   * The earliest that the record can have been written which brought what {@link #latest} has just
   * found, or {@link Times#NEVER} if the row has no note of one. The slice stays valid.
   */
  long writtenAt(Slice found, ShardStore store, int tableId, EntityKey entity, Sight sight);

  /**
   * Whether the key of what {@link #latest} has just found may have had a later record with an
   * earlier time, which was read before keys named rows. The slice stays valid.
   */
  boolean wasDatedBack(Slice found, ShardStore store, int tableId, EntityKey entity, Sight sight);
}
