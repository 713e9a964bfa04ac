package dev.furrow.replication.simulation;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.registry.Registry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns a registry's entries into one node's updates, as the timeline promises to. */
public final class Feed {
  private final Set<Integer> started = new HashSet<>();

  /** The node misses an entry, so each of its shards starts over with the next. */
  public void interrupt() {
    started.clear();
  }

  /** The update for the entry that the registry has just applied. */
  public TimelineUpdate next(String node, Registry registry, List<Cut> newCuts) {
    List<Cut> cuts = new ArrayList<>();
    Map<Integer, Long> positions = new HashMap<>();
    for (ShardPlacement placement : registry.catalog().allPlacements()) {
      int shard = placement.shard();
      if (!placement.hosts(node)) {
        started.remove(shard);
      } else if (started.add(shard)) {
        positions.put(shard, registry.position(shard));
        cuts.addAll(registry.retainedCuts(shard));
      } else {
        newCuts.stream().filter(cut -> cut.shard() == shard).forEach(cuts::add);
      }
    }
    return new TimelineUpdate(registry.time(), registry.catalog(), cuts, positions);
  }
}
