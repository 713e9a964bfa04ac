package dev.furrow.features.exact;

/**
 * Exact sums of finite doubles and of their squares. Every double is a whole multiple of 2^-1074,
 * so a sum is one very wide integer, held in {@link Limbs}.
 */
public final class DoubleSums {
  /** Cells in a sum: the range of doubles, and room for carries. */
  public static final int SUM_CELLS = 68;

  /** Cells in a sum of squares. */
  public static final int SQUARE_CELLS = 134;

  /** Cells in a sum of products with longs. */
  public static final int PRODUCT_CELLS = SUM_CELLS + 2;

  /** A sum counts multiples of 2 to this power. */
  public static final int UNIT_EXPONENT = -1074;

  private static final long FRACTION = (1L << 52) - 1;

  private DoubleSums() {}

  /** Adds the double with the given bits. */
  public static void add(long[] cells, int at, long bits) {
    Limbs.addShifted(cells, at, significand(bits), position(bits), (bits >> 63) | 1);
  }

  /** Adds the square of the double with the given bits. */
  public static void addSquare(long[] cells, int at, long bits) {
    long significand = significand(bits);
    int position = 2 * position(bits);
    Limbs.addShifted(cells, at, significand * significand, position, 1);
    Limbs.addShifted(cells, at, Math.multiplyHigh(significand, significand), position + 64, 1);
  }

  /** Adds the product of the double with the given bits, and a long. */
  public static void addProduct(long[] cells, int at, long bits, long factor) {
    long significand = significand(bits);
    long magnitude = Math.abs(factor);
    long sign = ((bits ^ factor) >> 63) | 1;
    Limbs.addShifted(cells, at, significand * magnitude, position(bits), sign);
    Limbs.addShifted(
        cells, at, Math.unsignedMultiplyHigh(significand, magnitude), position(bits) + 64, sign);
  }

  /** Rounds a sum divided by {@code divisor}. The cells change, but keep their value. */
  public static double quotient(long[] cells, int at, long divisor) {
    int length = Limbs.significantLength(cells, at, SUM_CELLS);
    if (length == 0) {
      return 0;
    }
    int low = at + Limbs.lowZeros(cells, at, length);
    int top = at + Math.min(length, SUM_CELLS - 1);
    Limbs.carry(cells, low, top);
    if (cells[top] >= 0) {
      return divide(cells, at, low, top, divisor);
    }
    negate(cells, low, top);
    double magnitude = divide(cells, at, low, top, divisor);
    negate(cells, low, top);
    return -magnitude;
  }

  /** The spread of two or more doubles. */
  public static double spread(Spread spread, long[] cells, int sum, int squares, long count) {
    int skipped =
        Math.min(
            Limbs.lowZeros(cells, sum, SUM_CELLS),
            Limbs.lowZeros(cells, squares, SQUARE_CELLS) / 2);
    return spread.of(
        Limbs.valueOf(cells, sum + skipped, SUM_CELLS - skipped),
        Limbs.valueOf(cells, squares + 2 * skipped, SQUARE_CELLS - 2 * skipped),
        count,
        0,
        UNIT_EXPONENT + skipped * Limbs.BITS);
  }

  /** Long division from the top, until there are enough bits to round. */
  private static double divide(long[] cells, int at, int low, int top, long divisor) {
    long quotient = 0;
    long remainder = 0;
    for (int cell = top; cell >= low || quotient != 0 || remainder != 0; cell--) {
      long dividend = (remainder << Limbs.BITS) + (cell >= low ? cells[cell] : 0);
      long digit = dividend / divisor;
      remainder = dividend - digit * divisor;
      int room = Long.numberOfLeadingZeros(quotient) - 1;
      if (room < Limbs.BITS) {
        int unused = Limbs.BITS - room;
        boolean inexact = remainder != 0 || (digit & ((1L << unused) - 1)) != 0;
        for (int below = low; below < cell; below++) {
          inexact |= cells[below] != 0;
        }
        int exponent = UNIT_EXPONENT + (cell - at) * Limbs.BITS + unused;
        return Rounding.binary(quotient << room | digit >>> unused, inexact, exponent);
      }
      quotient = quotient << Limbs.BITS | digit;
    }
    return 0;
  }

  private static void negate(long[] cells, int low, int top) {
    for (int cell = low; cell <= top; cell++) {
      cells[cell] = -cells[cell];
    }
    Limbs.carry(cells, low, top);
  }

  private static long significand(long bits) {
    return (bits & FRACTION) | (biasedExponent(bits) == 0 ? 0 : FRACTION + 1);
  }

  private static int position(long bits) {
    return Math.max(biasedExponent(bits) - 1, 0);
  }

  private static int biasedExponent(long bits) {
    return (int) (bits >>> 52) & 0x7FF;
  }
}
