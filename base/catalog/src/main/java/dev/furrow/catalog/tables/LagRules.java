package dev.furrow.catalog.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a table's lag was judged before its settings changed. Nothing else about a table that shapes
 * an answer can change.
 *
 * @param until the acceptance time of the change
 * @param keyedUntil from when an entity's own partition no longer spoke for it
 * @param partitions how many its topic had, which decides an entity's own
 * @param grew whether the change was that the topic gained partitions
 * @param ranged whether its partitions were ranges of hashes
 * @param rekeyed whether the change declared where an entity's records are, which those already in
 *     the topic need not obey
 */
public record LagRules(
    @Micros long until,
    boolean alwaysCurrent,
    @Micros long keyedUntil,
    int partitions,
    @Nullable Duration maxLag,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean grew,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ranged,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean rekeyed) {
  /** By default, Kafka's producers learn of new partitions within five minutes. */
  private static final long PRODUCERS_LEARN_IN = 6 * Times.MINUTE;

  public LagRules endedByGrowth() {
    return new LagRules(
        until, alwaysCurrent, keyedUntil, partitions, maxLag, true, ranged, rekeyed);
  }

  public LagRules endedByRekeying() {
    return new LagRules(until, alwaysCurrent, keyedUntil, partitions, maxLag, grew, ranged, true);
  }

  /** Whether a partition with this watermark may still hold records placed by the old count. */
  public boolean mayHoldBack(long watermark) {
    return watermark < until + PRODUCERS_LEARN_IN;
  }
}
