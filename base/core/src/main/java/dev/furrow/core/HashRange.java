package dev.furrow.core;

import java.util.List;
import java.util.stream.IntStream;

/** Some entities' hashes, as unsigned numbers. Both ends are included. */
public record HashRange(long first, long last) {
  public static final HashRange ALL = new HashRange(0, -1);

  public boolean contains(long hash) {
    return Long.compareUnsigned(hash, first) >= 0 && !endsBefore(hash);
  }

  public boolean overlaps(HashRange other) {
    return !endsBefore(other.first) && !other.endsBefore(first);
  }

  public boolean endsBefore(long hash) {
    return Long.compareUnsigned(last, hash) < 0;
  }

  /** The ranges into which a shard's would split, in order. Their number is a power of two. */
  public List<HashRange> split(int parts) {
    int width = (int) Math.round(1 / share());
    int firstPlace = EntityKey.shardOf(first, width) * parts;
    return IntStream.range(firstPlace, firstPlace + parts)
        .mapToObj(ShardMap.of(width * parts)::rangeOf)
        .toList();
  }

  /** Its share of all hashes. */
  public double share() {
    return (double) (((last - first) >>> 11) + 1) * 0x1p-53;
  }
}
