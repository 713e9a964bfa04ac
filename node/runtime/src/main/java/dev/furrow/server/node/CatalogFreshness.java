package dev.furrow.server.node;

import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.core.Times;
import dev.furrow.replication.Shards;
import dev.furrow.server.scheduling.Governor;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** How well this node keeps up with the registry. */
public final class CatalogFreshness {
  /** A node whose proof is older than this is taken to lag. */
  public static final Duration CURRENT = Duration.ofSeconds(1);

  /** The lag of feeds that look current, but that this node has no recent proof of. */
  public static final long UNPROVEN_LAG = Staleness.STRICT_LAG + Times.MILLISECOND;

  private static final long CURRENT_NANOS = CURRENT.toNanos();
  private static final long ELECTION_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long FRESH_NANOS = ModelSpec.STRICT_LAG.toNanos();

  private CatalogFreshness() {}

  /**
   * Whether the copy is worth asking before another's: it is readable at {@code time} already, or
   * keeps up and soon will be. No promise rests on this.
   */
  public static boolean isCurrent(Timeline timeline, ShardStore store, long time) {
    long readableAt = store.readableAt();
    return (time > 0 && readableAt >= time) || timeline.proofAgeNanos(readableAt) < CURRENT_NANOS;
  }

  /**
   * Whether the copy keeps up with what this node has heard, in a silence that may be an election.
   * The other copies then have no more, and the failover needs the time that asking them would
   * take.
   */
  public static boolean awaitsElection(Timeline timeline, ShardStore store) {
    long readableAt = store.readableAt();
    return readableAt > timeline.time() - Times.of(CURRENT)
        && timeline.proofAgeNanos(readableAt) < ELECTION_NANOS;
  }

  /** Whether the registry's updates arrive as usual. They stop during an election too. */
  public static boolean isCurrent(Timeline timeline) {
    return timeline.proofAgeNanos(timeline.time()) < CURRENT_NANOS;
  }

  /** Whether {@code asOf} may be passed off as the newest instant. */
  public static boolean isFresh(Timeline timeline, long asOf) {
    return timeline.proofAgeNanos(asOf) <= FRESH_NANOS;
  }

  /**
   * The lag of an answer at {@code asOf} whose feeds are this far behind it, in microseconds. Wrong
   * clocks can hide an outage from the cluster's time, but not from this node's steady one.
   */
  public static long lag(Timeline timeline, long asOf, long feeds) {
    long proofAge = timeline.proofAgeNanos(asOf) / 1_000;
    long lag = proofAge + Math.min(feeds, Long.MAX_VALUE - proofAge);
    return !Staleness.isTooStale(lag) && !isFresh(timeline, asOf - feeds) ? UNPROVEN_LAG : lag;
  }

  /** The usual copy is the median, since one that is stalled or catching up says little. */
  public static Governor.Delays delays(Timeline timeline, Shards shards) {
    long time = timeline.time();
    long[] behind =
        timeline.shardMap().ids().stream()
            .map(shards::local)
            .filter(Objects::nonNull)
            .mapToLong(store -> time - Math.clamp(store.readableAt(), 0, Math.max(0, time)))
            .sorted()
            .toArray();
    long usual = behind.length == 0 ? 0 : behind[(behind.length - 1) / 2];
    return new Governor.Delays(timeline.proofAgeNanos(time), TimeUnit.MICROSECONDS.toNanos(usual));
  }

  public static boolean isInTouch(Timeline timeline) {
    return isFresh(timeline, timeline.time());
  }
}
