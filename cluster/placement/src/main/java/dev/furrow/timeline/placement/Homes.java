package dev.furrow.timeline.placement;

import static java.util.Comparator.comparingInt;

import dev.furrow.catalog.shards.ShardPlacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One round's choice of a group for each shard: evenly, and where the fewest copies must move. A
 * move towards a home only strengthens that choice, so the next round makes it again.
 */
final class Homes {
  private static final class Home {
    final List<String> nodes;
    final boolean isWhole;
    int room;

    Home(List<String> nodes, boolean isWhole) {
      this.nodes = nodes;
      this.isWhole = isWhole;
    }
  }

  private record Claim(int shard, Home home, int held) {
    int lacking() {
      return home.nodes.size() - held;
    }
  }

  private final List<Home> homes;
  private final Map<Integer, List<String>> byShard = new HashMap<>();

  /** So many whole groups may take a shard beyond their room. */
  private int remainder;

  Homes(Groups groups, List<ShardPlacement> placements) {
    homes = groups.all().stream().map(nodes -> new Home(nodes, groups.isWhole(nodes))).toList();
    divide(placements.size(), groups);
    claims(placements).forEach(claim -> settle(claim.shard(), claim.home()));
    // Neighbours stay together, so that a Kafka partition's range of hashes lies in few groups.
    int next = 0;
    for (ShardPlacement placement : placements) {
      while (next < homes.size() && !settle(placement.shard(), homes.get(next))) {
        next++;
      }
    }
  }

  /** The nodes that should keep the shard. Any further copies may be anywhere. */
  List<String> of(int shard) {
    return byShard.getOrDefault(shard, List.of());
  }

  private void divide(int shards, Groups groups) {
    List<Home> whole = homes.stream().filter(home -> home.isWhole).toList();
    int left = shards;
    for (Home home : homes) {
      if (!home.isWhole) {
        home.room = (int) Math.min(left, Math.round(shards * groups.share(home.nodes)));
        left -= home.room;
      }
    }
    for (Home home : whole) {
      home.room = left / whole.size();
      remainder = left % whole.size();
    }
  }

  /** The strongest first. */
  private List<Claim> claims(List<ShardPlacement> placements) {
    Map<String, Home> byNode = new HashMap<>();
    homes.forEach(home -> home.nodes.forEach(node -> byNode.put(node, home)));
    List<Claim> claims = new ArrayList<>();
    for (ShardPlacement placement : placements) {
      List<String> keepers =
          Stream.concat(placement.members().stream(), placement.learners().stream()).toList();
      for (String node : keepers) {
        if (byNode.get(node) instanceof Home home) {
          int held = (int) home.nodes.stream().filter(keepers::contains).count();
          claims.add(new Claim(placement.shard(), home, held));
        }
      }
    }
    claims.sort(comparingInt(Claim::lacking).thenComparingInt(claim -> -claim.held()));
    return claims;
  }

  /** Returns whether the shard has a home now, be it this one or another. */
  private boolean settle(int shard, Home home) {
    if (byShard.containsKey(shard)) {
      return true;
    }
    if (home.room == 0 && home.isWhole && remainder > 0) {
      remainder--;
    } else if (home.room <= 0) {
      return false;
    }
    home.room--;
    byShard.put(shard, home.nodes);
    return true;
  }
}
