package dev.furrow.core;

/** MurmurHash2 with Kafka's seed, so that a score needs no Kafka client to find its partition. */
public final class Murmur2 {
  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;

  private Murmur2() {}

  /** Where Kafka's Java producer puts a record with this key. */
  public static int partitionOf(byte[] key, int from, int length, int partitions) {
    return (of(key, from, length) & Integer.MAX_VALUE) % partitions;
  }

  private static int of(byte[] key, int from, int length) {
    int hash = SEED ^ length;
    int whole = from + (length & ~3);
    for (int at = from; at < whole; at += 4) {
      int word = littleEndian(key, at, at + 4) * MULTIPLIER;
      hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
    }
    if (whole < from + length) {
      hash = (hash ^ littleEndian(key, whole, from + length)) * MULTIPLIER;
    }
    hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
    return hash ^ (hash >>> 15);
  }

  private static int littleEndian(byte[] key, int from, int to) {
    int word = 0;
    for (int at = to - 1; at >= from; at--) {
      word = (word << 8) | (key[at] & 0xff);
    }
    return word;
  }
}
