package dev.furrow.bench.workload;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.SplittableRandom;

/** Independent random numbers for each thing generated, so that any can be made again alone. */
public enum Dice {
  HISTORY(1),
  LIVE(2),
  STORED(3),
  DEFINITIONS(4),
  REQUESTS(5),
  IDS(6),
  REPEATS(7),
  PLACES(8),
  PAYMENTS(12),
  TREES(9),
  BUSY(10),
  SALES(11);

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final long salt;

  Dice(int number) {
    this.salt = number * 0x9e3779b97f4a7c15L;
  }

  public SplittableRandom roll(long seed, long first, long second) {
    return new SplittableRandom(HASHER.hashLongLongLongToLong(seed + salt, first, second));
  }
}
