package dev.furrow.features.fold;

/** The longs between two, both included. It divides into parts of {@code 2^shift} keys each. */
record KeyRange(long low, long high) {
  boolean isOneKey() {
    return low == high;
  }

  boolean contains(long key) {
    return Long.compareUnsigned(key - low, high - low) <= 0;
  }

  /** The least shift that gives at most {@code 2^bits} parts. */
  int shiftFor(int bits) {
    return Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(high - low) - bits);
  }

  long partOf(long key, int shift) {
    return (key - low) >>> shift;
  }

  KeyRange part(long part, int shift) {
    long first = low + (part << shift);
    return new KeyRange(first, part == partOf(high, shift) ? high : first + (1L << shift) - 1);
  }
}
