package dev.furrow.features.exact;

import java.math.BigInteger;

/**
 * Wide integers as runs of {@code long} cells, least significant first, 32 bits apart.
 *
 * <p>Each addition puts less than 2^32 into a cell and carries nothing, so adding is branch-free,
 * two sums merge cell by cell, and the order of additions can't matter.
 */
public final class Limbs {
  /** How many additions a run takes before a cell could overflow. */
  public static final long MAX_ADDITIONS = 1L << 29;

  static final int BITS = 32;
  static final long MASK = 0xFFFF_FFFFL;

  private Limbs() {}

  /** The value of a run of cells. */
  public static BigInteger toBigInteger(long[] cells, int at, int length) {
    BigInteger value = BigInteger.ZERO;
    for (int i = at + length - 1; i >= at; i--) {
      value = value.shiftLeft(BITS).add(BigInteger.valueOf(cells[i]));
    }
    return value;
  }

  /** The same, and quicker for a long run that is mostly zeros. */
  public static BigInteger valueOf(long[] cells, int at, int length) {
    int end = significantLength(cells, at, length);
    int low = lowZeros(cells, at, end);
    return toBigInteger(cells, at + low, end - low).shiftLeft(BITS * low);
  }

  /** How many of a run's least significant cells are zero. */
  public static int lowZeros(long[] cells, int at, int length) {
    int zeros = 0;
    while (zeros < length && cells[at + zeros] == 0) {
      zeros++;
    }
    return zeros;
  }

  /** The length of a run without its most significant zero cells. */
  public static int significantLength(long[] cells, int at, int length) {
    int significant = length;
    while (significant > 0 && cells[at + significant - 1] == 0) {
      significant--;
    }
    return significant;
  }

  /** Brings every cell before {@code top} into [0, 2^32), which leaves the sign in the top one. */
  public static void carry(long[] cells, int low, int top) {
    for (int cell = low; cell < top; cell++) {
      cells[cell + 1] += cells[cell] >> BITS;
      cells[cell] &= MASK;
    }
  }

  /** Adds {@code sign * magnitude * 2^position}, where the magnitude is unsigned. */
  static void addShifted(long[] cells, int at, long magnitude, int position, long sign) {
    int cell = at + (position >>> 5);
    int shift = position & 31;
    long upper = magnitude >>> (BITS - shift);
    cells[cell] += sign * ((magnitude << shift) & MASK);
    cells[cell + 1] += sign * (upper & MASK);
    cells[cell + 2] += sign * (upper >>> BITS);
  }
}
