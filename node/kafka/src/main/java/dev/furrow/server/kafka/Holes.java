package dev.furrow.server.kafka;

import java.time.Duration;
import java.util.BitSet;

/**
 * Tells why a consumer was given nothing for some offsets: transactions took them, or compaction
 * removed their records. The topic's policy alone can't say, since it may have been another.
 */
final class Holes {
  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private final TopicFacts watch;
  private final LogSampler sampler;
  private final BitSet transactional = new BitSet();
  private TopicFacts.Cleanup cleanup = TopicFacts.Cleanup.UNKNOWN;
  private Duration tombstoneLife = Duration.ZERO;
  private long askedAt = System.nanoTime() - MEMORY_NANOS;

  Holes(TopicFacts watch, LogSampler sampler) {
    this.watch = watch;
    this.sampler = sampler;
  }

  /** Whether compaction may have dropped a tombstone that was written so long ago. */
  boolean outlivesTombstones(Duration age) {
    refresh();
    return age.compareTo(tombstoneLife) > 0;
  }

  boolean isCompaction(int partition, long from, long to) {
    refresh();
    // Every commit leaves a hole, and a look at each would slow the reading.
    if (cleanup == TopicFacts.Cleanup.DELETE && transactional.get(partition)) {
      return false;
    }
    // Compaction keeps a producer's last batch even when it is empty, and that looks like a marker.
    if (!sampler.holdsAll(partition, from, to)
        || (cleanup == TopicFacts.Cleanup.COMPACT
            && !transactional.get(partition)
            && !watch.hasTransactions(partition))) {
      return true;
    }
    transactional.set(partition);
    return false;
  }

  private void refresh() {
    if (System.nanoTime() - askedAt >= MEMORY_NANOS) {
      cleanup = watch.cleanup();
      tombstoneLife = watch.tombstoneLife();
      askedAt = System.nanoTime();
    }
  }
}
