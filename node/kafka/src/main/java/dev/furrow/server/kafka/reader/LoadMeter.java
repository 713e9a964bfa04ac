package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.shards.Demand;
import dev.furrow.catalog.shards.Partitions;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Measures how hard a reader's thread works at reading, and says when the registry should hear of
 * it. Its writing does not count, since every further reader would add as much again.
 */
final class LoadMeter {
  private static final long SHORT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONG_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int SATURATED_FROM = 70;

  /** Every report changes the catalog on every node, so small differences go unsaid. */
  private static final int LEAST_CHANGE = 5;

  private record Sample(long nanos, long cpuNanos) {
    int percentSince(Sample earlier) {
      return (int) (100 * (cpuNanos - earlier.cpuNanos) / (nanos - earlier.nanos));
    }
  }

  private final String self;
  private final LongSupplier cpuNanos;
  private Sample shortStart;
  private Sample longStart;
  private boolean caughtUp;

  LoadMeter(String self, LongSupplier cpuNanos, long nanos) {
    this.self = self;
    this.cpuNanos = cpuNanos;
    shortStart = longStart = new Sample(nanos, cpuNanos.getAsLong());
  }

  /**
   * Call after every round. Returns the load to report, if any.
   *
   * @param behind though no shard holds it back
   */
  OptionalInt afterRound(long nanos, boolean behind, Partitions topic) {
    Demand known = topic.demand();
    caughtUp |= !behind;
    if (nanos - shortStart.nanos() < SHORT_NANOS) {
      return OptionalInt.empty();
    }
    Sample now = new Sample(nanos, cpuNanos.getAsLong());
    // A thread that gets no turn on a core uses little of one, and falls behind.
    boolean saturated = !caughtUp || now.percentSince(shortStart) >= SATURATED_FROM;
    shortStart = now;
    caughtUp = false;
    if (saturated) {
      longStart = now;
      return known.allowsForSurge(Set.copyOf(topic.owners().values()).size())
          ? OptionalInt.empty()
          : OptionalInt.of(Demand.SATURATED);
    }
    if (nanos - longStart.nanos() < LONG_NANOS) {
      return OptionalInt.empty();
    }
    int load = now.percentSince(longStart);
    longStart = now;
    Integer said = known.loads().get(self);
    return said == null || Math.abs(load - said) >= LEAST_CHANGE
        ? OptionalInt.of(load)
        : OptionalInt.empty();
  }
}
