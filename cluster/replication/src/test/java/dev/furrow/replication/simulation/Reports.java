package dev.furrow.replication.simulation;

import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.registry.PlacementStep;
import dev.furrow.registry.ShardProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The last reports to arrive from each node, and what a registry leader concludes from them. */
public final class Reports {
  private final Map<String, List<ShardReport>> byNode = new HashMap<>();

  public void put(String node, List<ShardReport> reports) {
    byNode.put(node, reports);
  }

  List<ShardReport> from(String node) {
    return byNode.getOrDefault(node, List.of());
  }

  /** A node's report in the shard's current epoch, or one that claims nothing. */
  public ShardReport of(String node, ShardPlacement placement) {
    for (ShardReport report : from(node)) {
      if (report.shard() == placement.shard() && report.epoch() == placement.epochNumber()) {
        return report;
      }
    }
    return new ShardReport(placement.shard(), placement.epochNumber(), 0, 0, 0, 0, true, false);
  }

  public ShardProgress progress(ShardPlacement placement) {
    long[] times =
        placement.members().stream()
            .mapToLong(member -> of(member, placement).timesSyncedThrough())
            .sorted()
            .toArray();
    return new ShardProgress(
        placement.shard(),
        placement.epochNumber(),
        of(placement.primary(), placement).durablePosition(),
        times[times.length - placement.majority()]);
  }

  public PlacementStep.ReleaseRetiring release(ShardPlacement placement) {
    return new PlacementStep.ReleaseRetiring(
        placement.shard(),
        placement.epochNumber(),
        placement.members().stream()
            .collect(Collectors.toMap(node -> node, node -> of(node, placement).heldThrough())));
  }
}
