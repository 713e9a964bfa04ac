package dev.furrow.store;

/**
 * Room for some fields of up to {@link Block#MAX_ROWS} rows, as ints. A {@link Block} fills all its
 * columns in one call. A column is dropped at the first value that may not be {@linkplain
 * Block#NARROW narrow}, or is a string without a code.
 */
public final class NarrowColumns {
  public static final int DROPPED = -1;

  /** Vectors write up to 15 ints past the last row. */
  private static final int STRIDE = Block.MAX_ROWS + 16;

  private int[] values = {};
  private int[] fields = {};
  private boolean[] hasNulls = {};
  private int[] order = {};

  /** Where a column's first row is among the {@link #values}. */
  public static int startOf(int column) {
    return column * STRIDE;
  }

  /**
   * Starts afresh.
   *
   * @param wanted each column's field, or {@link #DROPPED}
   * @param byField the columns in the order of their fields, in which they are fastest to copy
   */
  public void reset(int[] wanted, int[] byField) {
    int count = wanted.length;
    order = byField;
    if (fields.length < count) {
      values = new int[startOf(count)];
      fields = new int[count];
      hasNulls = new boolean[count];
    }
    System.arraycopy(wanted, 0, fields, 0, count);
  }

  /** All the columns, in the order in which to copy them. */
  public int[] order() {
    return order;
  }

  public int[] values() {
    return values;
  }

  /** The column's field, or {@link #DROPPED}. */
  public int field(int column) {
    return fields[column];
  }

  /** Leaves the rows that were copied before as they are. */
  public void drop(int column) {
    fields[column] = DROPPED;
  }

  /** For one that is not dropped: false if the block that was last copied has no null in it. */
  public boolean hasNulls(int column) {
    return hasNulls[column];
  }

  public void noteNulls(int column, boolean any) {
    hasNulls[column] = any;
  }
}
