package dev.furrow.core;

/** Some entities' hashes, as unsigned numbers. Both ends are included. */
public record HashRange(long first, long last) {
  public static final HashRange ALL = new HashRange(0, -1);

  public boolean contains(long hash) {
    return Long.compareUnsigned(hash, first) >= 0 && !endsBefore(hash);
  }

  public boolean endsBefore(long hash) {
    return Long.compareUnsigned(last, hash) < 0;
  }

  /** Its share of all hashes. */
  public double share() {
    return (double) (((last - first) >>> 11) + 1) * 0x1p-53;
  }
}
