package dev.furrow.core.rows;

/**
 * What a view's row from a topic says of its place among deletions, which event times can't. Only
 * imports have an {@code available_at}, so a streamed row keeps its stamp in that cell.
 */
public final class Stamp {
  /** Above every time, so that no other value of the cell passes for a stamp. */
  private static final long LEAST = 1L << 62;

  /** For nulls that stand for the deletion of an earlier row, and spare loaded rows after that. */
  public static final long ROW_DELETED = LEAST + 2;

  /** For nulls that stand for the deletion of an earlier row, and of all after it. */
  public static final long ENTITY_DELETED = LEAST + 3;

  // The kind is in the lowest bits, then comes the offset, and then the partition.
  private static final long RECORD = 0;
  private static final long TOMBSTONE = 1;
  private static final int KIND_BITS = 2;
  private static final int PARTITION_SHIFT = 46;

  private Stamp() {}

  /** For a row that a tombstone may precede. */
  public static long record(int partition, long offset) {
    return LEAST + ((long) partition << PARTITION_SHIFT) + (offset << KIND_BITS) + RECORD;
  }

  public static long tombstone(int partition, long offset) {
    return record(partition, offset) + TOMBSTONE;
  }

  public static boolean isDeletion(long stamp) {
    return stamp >= LEAST && kindOf(stamp) != RECORD;
  }

  public static boolean isTombstone(long stamp) {
    return isDeletion(stamp) && kindOf(stamp) == TOMBSTONE;
  }

  /** Whether it is of a row that comes after the tombstone in one partition. */
  public static boolean follows(long stamp, long tombstone) {
    return !isDeletion(stamp)
        && stamp >>> PARTITION_SHIFT == tombstone >>> PARTITION_SHIFT
        && stamp > tombstone;
  }

  private static long kindOf(long stamp) {
    return stamp & ((1 << KIND_BITS) - 1);
  }
}
