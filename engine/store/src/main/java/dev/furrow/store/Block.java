package dev.furrow.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #MAX_ROWS} rows of one entity, in columns, sorted by event time and id.
 *
 * <p>The object is a reusable view that belongs to one thread. Its size, time bounds and identity
 * cost nothing; the first access to a row reads the block and verifies its checksum.
 *
 * <p>Every value is a {@code long}, and a null reads as 0. A string is a code in the field's {@link
 * #dictionary}, or negative if it has none; {@link #text} reads both. A field that was added after
 * the block was written is null in every row.
 */
public interface Block {
  int MAX_ROWS = 1024;

  /** A narrow value is at least minus this, and less than this. */
  int NARROW = 1 << 24;

  int rows();

  long minTime();

  long maxTime();

  /** The load that brought these rows, or 0 if they were streamed. */
  long loadId();

  /** Null for a block in memory. */
  @Nullable Segment segment();

  /** The block's number among its segment's large blocks, or -1 if it is small or in memory. */
  int ordinal();

  /** Whether this is the next large block after another, of the same segment and load. */
  default boolean follows(Block other) {
    return other.ordinal() >= 0
        && ordinal() == other.ordinal() + 1
        && loadId() == other.loadId()
        && Objects.equals(segment(), other.segment());
  }

  /** Announces that its rows are about to be read. It never waits for the disk. */
  void prefetch();

  long time(int row);

  /** The first row whose time is at least {@code time}, or {@link #rows()}. */
  int firstRowFrom(long time);

  /** Copies the times of rows {@code [from, to)}. */
  void times(int from, int to, long[] target, int offset);

  long value(int field, int row);

  /**
   * Copies some fields of one row, each to its place in two arrays.
   *
   * @param fields one or more, in ascending order
   * @param nulls gets 1 for a null, else 0
   */
  void row(int row, int[] fields, int[] places, long[] values, byte[] nulls);

  /** Copies a field of rows {@code [from, to)}. */
  void values(int field, int from, int to, long[] target, int offset);

  /** Like {@link #values} for each of some columns, but faster. */
  void narrowValues(NarrowColumns columns, int from, int to, int offset);

  /** If false, no row is null in this field. */
  boolean hasNulls(int field);

  boolean isNull(int field, int row);

  /** Bit {@code i} is set if row {@code 64 * word + i} exists and is not null in this field. */
  long presentBits(int field, int word);

  /** The dictionary of a string field; an empty one if the table has no such field yet. */
  Dictionary dictionary(int field);

  /** The value of a string field that is not null. Allocates only if it has no code. */
  String text(int field, int row);

  /** Orders two rows by event id alone. */
  int compareIds(int row, Block other, int otherRow);
}
