package dev.furrow.core.rows;

import dev.furrow.core.Times;

/**
 * What a view's row from a topic says of its place among deletions, which event times can't. Only
 * imports have an {@code available_at}, so a streamed row keeps its stamp in that cell.
 */
public final class Stamp {
  /** Above every time, so that no other value of the cell passes for a stamp. */
  private static final long LEAST = 1L << 62;

  /** For nulls that stand for the deletion of an earlier row, and spare loaded rows after that. */
  public static final long ROW_DELETED = LEAST + 2;

  // The kind is in the lowest bits, then come a flag, the offset, and the partition.
  private static final long RECORD = 0;
  private static final long TOMBSTONE = 1;
  private static final long ENTITY_DELETED = 3;
  private static final int KIND_BITS = 2;
  private static final long LATE = 1 << KIND_BITS;
  private static final int OFFSET_SHIFT = KIND_BITS + 1;
  private static final int PARTITION_SHIFT = 46;

  private Stamp() {}

  /** For a row that its entity's deletion may precede. */
  public static long record(int partition, long offset) {
    return LEAST + ((long) partition << PARTITION_SHIFT) + (offset << OFFSET_SHIFT) + RECORD;
  }

  /** For a row that was written before a load of its time was published, but is read after. */
  public static long lateRecord(int partition, long offset) {
    return record(partition, offset) + LATE;
  }

  public static long tombstone(int partition, long offset) {
    return record(partition, offset) + TOMBSTONE;
  }

  /** For nulls that stand for the deletion of an earlier row, and of all after it. */
  public static long entityDeleted(int partition, long offset) {
    return record(partition, offset) + ENTITY_DELETED;
  }

  public static boolean isLate(long stamp) {
    return isStamp(stamp) && (stamp & LATE) != 0;
  }

  public static boolean isDeletion(long stamp) {
    return isStamp(stamp) && kindOf(stamp) != RECORD;
  }

  public static boolean isTombstone(long stamp) {
    return isDeletion(stamp) && kindOf(stamp) == TOMBSTONE;
  }

  /** Whether it is of a row that comes after the deletion of its whole entity in one partition. */
  public static boolean follows(long stamp, long deletion) {
    return deletion != ROW_DELETED
        && !isDeletion(stamp)
        && stamp >>> PARTITION_SHIFT == deletion >>> PARTITION_SHIFT
        && stamp > deletion;
  }

  private static boolean isStamp(long cell) {
    return cell >= LEAST && cell != Times.NEVER;
  }

  private static long kindOf(long stamp) {
    return stamp & ((1 << KIND_BITS) - 1);
  }
}
