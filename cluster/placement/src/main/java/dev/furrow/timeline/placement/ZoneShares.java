package dev.furrow.timeline.placement;

import dev.furrow.catalog.Catalog;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How a shard's copies lie over the zones of some nodes, when they are spread as well as can be.
 */
final class ZoneShares {
  private final Catalog catalog;
  private final int copies;
  private final int nodeCount;
  private final Map<String, Integer> sizes;

  /** Each zone has this many, or one on each of its nodes. */
  private int least;

  /** So many zones have one more. */
  private int withAnother;

  ZoneShares(Catalog catalog, List<String> nodes) {
    this.catalog = catalog;
    copies = catalog.cluster().copies();
    nodeCount = nodes.size();
    sizes = byZone(nodes);
    withAnother = copies;
    for (int zones; (zones = larger(sizes.values())) > 0 && zones <= withAnother; least++) {
      withAnother -= zones;
    }
  }

  /** Whether such a shard can have copies on this node and on those. */
  boolean fits(String node, List<String> others) {
    Map<String, Integer> counts = byZone(others);
    return counts.merge(zoneOf(node), 1, Integer::sum) <= least + 1
        && larger(counts.values()) <= withAnother;
  }

  /** The part of all shards that is a node's due. That is less in a large zone. */
  double share(String node) {
    double ofZone = least + Math.min(1, withAnother);
    return Math.min((double) copies / nodeCount, ofZone / sizes.getOrDefault(zoneOf(node), 1));
  }

  private int larger(Collection<Integer> counts) {
    return (int) counts.stream().filter(count -> count > least).count();
  }

  private Map<String, Integer> byZone(List<String> nodes) {
    Map<String, Integer> counts = new HashMap<>();
    nodes.forEach(node -> counts.merge(zoneOf(node), 1, Integer::sum));
    return counts;
  }

  private String zoneOf(String node) {
    String zone = catalog.node(node).zone();
    return zone.isEmpty() ? "node " + node : "zone " + zone;
  }
}
