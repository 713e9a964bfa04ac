package dev.furrow.features.fold;

/** Ranges of bitmaps. */
final class Bits {
  private Bits() {}

  static int words(int bits) {
    return (bits + 63) >> 6;
  }

  /** The bit after the last one of a word, in a bitmap of the given size. */
  static int endOf(int word, int size) {
    return Math.min(size, (word + 1) << 6);
  }

  /** The first set bit in {@code [from, to)}, or -1. */
  static int first(long[] bitmap, int from, int to) {
    for (int bit = from; bit < to; bit = (bit | 63) + 1) {
      long rest = bitmap[bit >> 6] >>> bit;
      if (rest != 0) {
        int found = bit + Long.numberOfTrailingZeros(rest);
        return found < to ? found : -1;
      }
    }
    return -1;
  }

  /** The last set bit in {@code [from, to)}, or -1. */
  static int last(long[] bitmap, int from, int to) {
    for (int bit = to - 1; bit >= from; bit = (bit & ~63) - 1) {
      long rest = bitmap[bit >> 6] << ~bit;
      if (rest != 0) {
        int found = bit - Long.numberOfLeadingZeros(rest);
        return found >= from ? found : -1;
      }
    }
    return -1;
  }

  /** Sets the bits {@code [from, to)}. */
  static void set(long[] bitmap, int from, int to) {
    if (from >= to) {
      return;
    }
    int last = (to - 1) >> 6;
    long mask = -1L << from;
    for (int word = from >> 6; word < last; word++) {
      bitmap[word] |= mask;
      mask = -1;
    }
    bitmap[last] |= mask & (-1L >>> -to);
  }

  /**
   * For each bit in {@code [from, to)} that is clear in the source, sets the one moved to there.
   */
  static void setWhereClear(long[] source, int from, int to, long[] target, int at) {
    for (int bit = from; bit < to; ) {
      int place = at + bit - from;
      int length = Math.min(to - bit, Long.SIZE - Math.max(bit & 63, place & 63));
      target[place >> 6] |= ((~source[bit >> 6] >>> bit) & (-1L >>> -length)) << place;
      bit += length;
    }
  }
}
