package dev.furrow.timeline.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One round's choices of primaries. Any choice is safe; a good one resumes writes sooner. */
final class Primaries {
  /** A primary answers a write once it has applied it, so writers wait as long as it lags. */
  private static final long CURRENT_MILLIS = 500;

  /** A handover fails the writes under way, so a running primary may lag by more. */
  private static final long STALLED_MILLIS = 1_500;

  private final Catalog catalog;
  private final Roster roster;
  private final IntToLongFunction recentCuts;
  private final NameCounts led = new NameCounts();
  private @Nullable Set<String> late;
  private long sound = -1;

  /**
   * @param recentCuts each shard's position half a second ago. What copies say beyond that differs
   *     only by when they said it, and would give all of a node's shards to one other.
   */
  Primaries(Catalog catalog, Roster roster, IntToLongFunction recentCuts) {
    this.recentCuts = recentCuts;
    this.catalog = catalog;
    this.roster = roster;
    for (ShardPlacement placement : catalog.placements()) {
      String primary = placement.primary();
      if (primary != null) {
        led.add(primary);
      }
    }
  }

  /** Whether the process that the epoch names is dead, frozen, cut off or restarted. */
  boolean isGone(Epoch epoch) {
    String node = epoch.primary();
    return catalog.findNode(node) == null
        || roster.isDead(node)
        || (roster.processId(node) != 0 && roster.processId(node) != epoch.processId());
  }

  /**
   * The live member that is healthy, is not slow, lags least, holds most and leads fewest others,
   * in that order.
   */
  @Nullable String best(int shard, List<String> members) {
    String present = catalog.placement(shard).primary();
    return members.stream()
        .filter(node -> roster.isLive(node) && catalog.findNode(node) != null)
        .min(
            comparing((String node) -> !isHealthy(node, shard))
                .thenComparing(roster::isSlow)
                .thenComparingLong(node -> Math.max(CURRENT_MILLIS, lag(node, shard)))
                .thenComparingLong(
                    node -> -Math.min(held(node, shard), recentCuts.applyAsLong(shard)))
                .thenComparing(this::isDraining)
                .thenComparingInt(node -> led.of(node) - (node.equals(present) ? 1 : 0))
                .thenComparing(node -> !node.equals(present)))
        .orElse(null);
  }

  /**
   * A member that can do what the primary can't: reach a majority, start the epoch or keep up.
   *
   * @param mayLead the nodes to choose from
   */
  @Nullable String abler(ShardPlacement placement, Epoch epoch, Predicate<String> mayLead) {
    int shard = placement.shard();
    String primary = epoch.primary();
    boolean lacksData = held(primary, shard) < epoch.start();
    boolean stalled = roster.holdsUpStreams(primary) || lag(primary, shard) > STALLED_MILLIS;
    if (!roster.isLive(primary) || (isHealthy(primary, shard) && !lacksData && !stalled)) {
      return null;
    }
    String other =
        best(
            shard,
            placement.members().stream().filter(m -> !m.equals(primary)).filter(mayLead).toList());
    boolean hasMajority =
        placement.members().stream().filter(roster::isLive).count() >= placement.majority();
    boolean helps =
        other != null
            && isHealthy(other, shard)
            && (!isHealthy(primary, shard)
                || (lacksData
                    ? held(other, shard) >= epoch.start()
                    : !roster.isSlow(other) && isCurrent(other, shard, epoch.start())));
    return hasMajority && helps ? other : null;
  }

  /** Whether all that is known against a primary is that its copy lags, or is still opening. */
  boolean isOnlyLate(int shard, Epoch epoch) {
    String primary = epoch.primary();
    return !roster.holdsUpStreams(primary)
        && (roster.report(primary, shard) == null || holds(primary, shard, epoch.start()));
  }

  /** Whether it leads fewer shards than it would if one more node were out. */
  boolean hasRoom(String node) {
    return leadsUnderItsShare(node, 1);
  }

  private boolean leadsUnderItsShare(String node, int moreOut) {
    if (sound < 0) {
      sound =
          catalog.nodes().stream()
              .filter(one -> roster.isLive(one.name()) && !roster.isSlow(one.name()))
              .filter(one -> !one.draining())
              .count();
    }
    return led.of(node) * (sound - moreOut) < catalog.placements().size();
  }

  /** Whether one of the node's copies lags, or is still opening. */
  boolean isLateAnywhere(String node) {
    if (late == null) {
      late = new HashSet<>();
      for (ShardPlacement placement : catalog.placements()) {
        placement.members().stream()
            .filter(member -> lag(member, placement.shard()) > CURRENT_MILLIS)
            .forEach(late::add);
      }
    }
    return late.contains(node);
  }

  /**
   * Whether to wait for the other members before naming a primary. No copy could take a write yet,
   * and the first node up would get every shard.
   */
  boolean areStillStarting(ShardPlacement placement) {
    List<String> members = placement.members();
    return members.stream().noneMatch(node -> isHealthy(node, placement.shard()))
        && members.stream().anyMatch(node -> !roster.isLive(node) && !roster.isDead(node));
  }

  /**
   * A caught-up member whose taking over would even out the primaries, or empty a draining node.
   *
   * @param keepsUp whether a node is done with catching up, on all of its shards
   */
  @Nullable String lighter(
      ShardPlacement placement, String primary, long caughtUpAt, Predicate<String> keepsUp) {
    List<String> able =
        placement.members().stream()
            .filter(node -> roster.isSettled(node) && !roster.isSlow(node) && !isDraining(node))
            .filter(node -> isCurrent(node, placement.shard(), caughtUpAt))
            .toList();
    int fewest = able.stream().mapToInt(led::of).min().orElse(0);
    // One that has its share would only pass the shard on, once a lighter one may have it.
    Predicate<String> evensOut =
        node ->
            led.of(node) + 1 < led.of(primary)
                && (led.of(node) == fewest || leadsUnderItsShare(node, 0));
    return able.stream()
        .filter(node -> isDraining(primary) || (evensOut.test(node) && keepsUp.test(node)))
        .min(comparingInt(led::of))
        .orElse(null);
  }

  /** For a shard's first epoch: the live node that leads the fewest. */
  @Nullable String leastBusy(List<String> nodes) {
    return nodes.stream().filter(roster::isLive).min(comparingInt(led::of)).orElse(null);
  }

  void handOver(@Nullable String from, String to) {
    if (from != null) {
      led.remove(from);
    }
    led.add(to);
  }

  boolean holds(String node, int shard, long position) {
    return isHealthy(node, shard) && held(node, shard) >= position;
  }

  /** Entries reach a copy's log much faster than its store. */
  boolean isCurrent(String node, int shard, long position) {
    return holds(node, shard, position) && lag(node, shard) <= CURRENT_MILLIS;
  }

  private long lag(String node, int shard) {
    ShardReport report = roster.report(node, shard);
    return report == null ? Long.MAX_VALUE : report.lagMillis();
  }

  boolean isHealthy(String node, int shard) {
    ShardReport report = roster.report(node, shard);
    return report != null && report.healthy();
  }

  long held(String node, int shard) {
    ShardReport report = roster.report(node, shard);
    return report == null ? -1 : report.heldThrough();
  }

  private boolean isDraining(String node) {
    NodeRecord known = catalog.findNode(node);
    return known == null || known.draining();
  }
}
