package dev.furrow.features.expr;

import java.util.ArrayList;
import java.util.List;

/**
 * The variables of up to 64 rows, over which an expression is evaluated {@linkplain Expr#bitsOfRows
 * a step at a time}. A set of those rows is a word with a bit for each.
 */
public abstract class RowsFrame extends ExpressionFrame {
  private final List<long[]> spares = new ArrayList<>();

  /** How many rows there are. */
  protected abstract int count();

  /** Makes one of them the row whose variables this frame gives. */
  protected abstract void moveTo(int row);

  /** Copies a variable that is not a string, and returns the rows in which it is null. */
  protected abstract long copy(int slot, long[] values);

  /** Those of some rows for which a condition {@linkplain #holds holds}. */
  public final long holding(Expr condition, long wanted) {
    long[] values = borrow();
    long nulls = condition.bitsOfRows(this, wanted, values);
    long rows = 0;
    for (int row = count() - 1; row >= 0; row--) {
      rows = rows << 1 | (values[row] | -values[row]) >>> (Long.SIZE - 1);
    }
    giveBack(values);
    return rows & wanted & ~nulls;
  }

  final long oneByOne(Expr expr, long wanted, long[] values) {
    long nulls = 0;
    for (long rest = wanted; rest != 0; rest &= rest - 1) {
      int row = Long.numberOfTrailingZeros(rest);
      moveTo(row);
      values[row] = expr.bits(this);
      nulls |= takeNull() ? 1L << row : 0;
    }
    return nulls;
  }

  /** Room for a value of each row. */
  public final long[] borrow() {
    return spares.isEmpty() ? new long[Long.SIZE] : spares.removeLast();
  }

  public final void giveBack(long[] values) {
    spares.add(values);
  }
}
