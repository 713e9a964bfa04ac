package dev.furrow.features.exact;

import java.math.BigInteger;

/** Exact sums of longs and of their squares, held in {@link Limbs}, and what follows from them. */
public final class IntegerSums {
  /** Cells in a sum. */
  public static final int SUM_CELLS = 2;

  /** Cells in a sum of squares. */
  public static final int SQUARE_CELLS = 4;

  /** Far above the error of the two-double estimates below, and far below half an ulp. */
  private static final double ESTIMATE_ERROR = 0x1p-90;

  private IntegerSums() {}

  public static void add(long[] cells, int at, long value) {
    cells[at] += value & Limbs.MASK;
    cells[at + 1] += value >> Limbs.BITS;
  }

  public static void addSquare(long[] cells, int at, long value) {
    addProduct(cells, at, value, value);
  }

  /** A sum of products takes the cells of a sum of squares. */
  public static void addProduct(long[] cells, int at, long value, long factor) {
    long low = value * factor;
    long high = Math.multiplyHigh(value, factor);
    cells[at] += low & Limbs.MASK;
    cells[at + 1] += low >>> Limbs.BITS;
    cells[at + 2] += high & Limbs.MASK;
    cells[at + 3] += high >> Limbs.BITS;
  }

  /** Whether a sum fits a long. */
  public static boolean fitsLong(long[] cells, int at) {
    long high = cells[at + 1] + (cells[at] >> Limbs.BITS);
    return high == (int) high;
  }

  /** Whether a sum of squares fits a long. */
  public static boolean squaresFitLong(long[] cells, int at) {
    return (cells[at + 2] | cells[at + 3]) == 0 && fitsLong(cells, at);
  }

  /** The value of a sum, or sum of squares, that fits a long. */
  public static long toLong(long[] cells, int at) {
    return cells[at] + (cells[at + 1] << Limbs.BITS);
  }

  /** The mean of {@code count} decimals of the given scale. */
  public static double mean(long[] cells, int sum, long count, int scale) {
    double divisor = (double) count * (double) Rounding.powerOfTen(scale);
    long total = toLong(cells, sum);
    if (fitsLong(cells, sum)
        && Rounding.isExact(total)
        && divisor < (double) Rounding.EXACT_LIMIT) {
      return (double) total / divisor;
    }
    return Rounding.ratio(
        Limbs.toBigInteger(cells, sum, SUM_CELLS),
        BigInteger.valueOf(count).multiply(BigInteger.TEN.pow(scale)),
        0);
  }

  /** The spread of two or more decimals of the given scale. */
  public static double spread(
      Spread spread, long[] cells, int sum, int squares, long count, int scale) {
    if (fitsLong(cells, sum) && squaresFitLong(cells, squares)) {
      double estimate = estimate(spread, toLong(cells, sum), toLong(cells, squares), count, scale);
      if (!Double.isNaN(estimate)) {
        return estimate;
      }
    }
    return spread.of(
        Limbs.toBigInteger(cells, sum, SUM_CELLS),
        Limbs.toBigInteger(cells, squares, SQUARE_CELLS),
        count,
        scale,
        0);
  }

  /** The correctly rounded spread without allocating, or NaN if two doubles can't prove it. */
  private static double estimate(Spread spread, long sum, long squares, long count, int scale) {
    double unit = (double) Rounding.powerOfTen(scale);
    double divisor = (double) (count * (count - 1)) * unit * unit;
    if (divisor >= (double) Rounding.EXACT_LIMIT) {
      return Double.NaN;
    }
    // count * squares - sum^2 is never negative and is under 2^94, so two doubles hold it exactly.
    long borrow = Long.compareUnsigned(count * squares, sum * sum) < 0 ? 1 : 0;
    long high = Math.multiplyHigh(count, squares) - Math.multiplyHigh(sum, sum) - borrow;
    long low = count * squares - sum * sum;
    double upper = (double) (high << 16 | low >>> 48) * 0x1p48;
    double lower = (double) (low & ((1L << 48) - 1));
    double numerator = upper + lower;
    if (numerator == 0) {
      return 0;
    }
    double numeratorTail = lower - (numerator - upper);
    double value = numerator / divisor;
    double tail = (Math.fma(-value, divisor, numerator) + numeratorTail) / divisor;
    if (spread == Spread.DEVIATION) {
      double root = Math.sqrt(value);
      tail = (Math.fma(-root, root, value) + tail) / (2 * root);
      value = root;
    }
    double error = value * ESTIMATE_ERROR;
    double rounded = value + (tail + error);
    return rounded == value + (tail - error) ? rounded : Double.NaN;
  }
}
