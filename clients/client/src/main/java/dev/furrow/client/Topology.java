package dev.furrow.client;

import dev.furrow.core.ShardMap;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the shards are.
 *
 * @param placement for each shard in the order of their hashes, the names of the nodes with a copy,
 *     the primary first
 * @param splits how many shards have split since the cluster was created
 */
public record Topology(int shards, List<Member> nodes, List<List<String>> placement, int splits) {
  public ShardMap shardMap() {
    return new ShardMap(shards - splits, splits);
  }

  /**
   * A node of the cluster.
   *
   * @param slow whether the cluster finds it much slower than the others, or still warming up
   */
  public record Member(String name, URI url, @Nullable String zone, boolean live, boolean slow) {}
}
