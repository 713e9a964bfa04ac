package dev.furrow.store.block;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;
import java.util.Collection;

/**
 * Some of a table's rows: a memory table, a run, or one file of a run.
 *
 * <p>Versions of an identity are ordered by acceptance time, and within an instant by the log.
 * Nothing stores log positions. Instead an instant never spans two flushes, rows keep their order
 * inside a block, and parts and their blocks are always listed from the newest to the oldest.
 */
public interface Part {
  long minTime();

  long maxTime();

  /** No row was accepted before this. For a load's rows, that is when they were staged. */
  long minAccepted();

  /** No row that may be read yet was accepted after this. */
  long maxAccepted();

  /** For a memory table, it is exact only once the table is frozen. */
  long rows();

  /** The number of columns in its widest row. */
  int width();

  /** The loads that its rows belong to, in order, with 0 for the stream. */
  long[] loadIds();

  /** Adds the entity's blocks that overlap the set's time range. */
  void find(EntityKey entity, BlockSet blocks);

  /** The same, but it may leave out rows that were accepted before a time. */
  default void findSince(EntityKey entity, long acceptedFrom, BlockSet blocks) {
    find(entity, blocks);
  }

  void findKeys(long hash, Collection<EntityKey> keys);

  Cursor cursor();

  /** Keeps it readable until {@link #release}, for a long read, unless it is already gone. */
  boolean retain();

  void release();

  static int widest(Collection<? extends Part> parts) {
    return parts.stream().mapToInt(Part::width).max().orElse(Columns.FIRST_FIELD);
  }

  default boolean overlaps(long from, long to) {
    return minTime() < to && maxTime() >= from;
  }

  /** A part holds either streamed rows or loads, never both. */
  default boolean isStreamed() {
    return loadIds()[0] == LoadState.STREAMED;
  }

  /** Whether reading it may call the archive. */
  default boolean isArchived() {
    return false;
  }

  default boolean holds(long loadId) {
    return Arrays.binarySearch(loadIds(), loadId) >= 0;
  }

  /** Visits entities in order of unsigned hash, then of key. */
  interface Cursor {
    boolean next();

    long hash();

    Buffer key();

    /** Like {@link Part#find}. The blocks are valid until the cursor moves. */
    void addBlocks(BlockSet blocks);

    /** A hint that few bodies will be read, so that they should not be fetched ahead. */
    default void skipBodies() {}

    /** Before it moves: skips nearly all the entities whose hash is lower. */
    void skipTowards(long hash);

    /** Says, before it moves, that it is one of too many for each to hold a long read. */
    default void usePageCache() {}
  }
}
