package dev.furrow.backup;

import dev.furrow.catalog.Catalog;
import java.util.HashMap;
import java.util.Map;

/**
 * What the archive has, so that nodes need not keep it.
 *
 * @param registryTime through which it has the registry's rulings
 * @param positions of the shards that it has begun to record
 */
public record Shipped(long registryTime, Map<Integer, Long> positions) {
  /** Each node's part has only its own shards. */
  public Map<String, Shipped> byNode(Catalog catalog) {
    Map<String, Shipped> parts = new HashMap<>();
    catalog
        .nodes()
        .forEach(node -> parts.put(node.name(), new Shipped(registryTime, new HashMap<>())));
    positions.forEach(
        (shard, position) -> {
          for (String node : catalog.placement(shard).hosts()) {
            if (parts.get(node) instanceof Shipped part) {
              part.positions.put(shard, position);
            }
          }
        });
    return parts;
  }
}
