package dev.furrow.timeline.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round's choices of where copies go. In order of importance: off nodes that are leaving,
 * across zones, off disks that stop a shard, and evenly over nodes.
 */
final class Copies {
  /** More at once would only share the same disk and network. */
  private static final int MAX_INCOMING = 2;

  private final Catalog catalog;
  private final Roster roster;
  private final Duration replaceAfter;
  private final Predicate<String> keepsItsCopies;
  private final Tally load = new Tally();
  private final Tally incoming = new Tally();
  private final Map<Integer, List<String>> plannedMembers = new HashMap<>();

  /** Nodes that can take a copy now, emptiest first. */
  private final TreeSet<String> takers =
      new TreeSet<>(comparingInt(load::of).thenComparing(Comparator.naturalOrder()));

  Copies(Catalog catalog, Roster roster, Duration replaceAfter, Predicate<String> keepsItsCopies) {
    this.keepsItsCopies = keepsItsCopies;
    this.catalog = catalog;
    this.roster = roster;
    this.replaceAfter = replaceAfter;
    catalog.placements().forEach(placement -> placement.members().forEach(load::add));
    for (ShardPlacement placement : catalog.placements()) {
      if (hasSource(placement)) {
        placement.learners().forEach(learner -> plan(placement, learner));
      }
    }
    catalog.nodes().forEach(node -> offer(node.name()));
  }

  /**
   * The members of a shard that has none yet, among all nodes, whether or not they are up. Ties are
   * drawn by lot, so that the shards of a node that dies fall on many nodes and not on two.
   */
  List<String> firstMembers(int shard, String primary) {
    List<String> nodes = new ArrayList<>(catalog.nodes().stream().map(NodeRecord::name).toList());
    Collections.shuffle(nodes, new SplittableRandom(shard));
    nodes.remove(primary);
    // Primaries are dealt evenly by themselves, so only the other copies count as load here.
    List<String> members = new ArrayList<>(List.of(primary));
    while (members.size() < catalog.cluster().copies() && !nodes.isEmpty()) {
      String next =
          Collections.min(
              nodes,
              comparingInt((String node) -> sharing(node, members)).thenComparingInt(load::of));
      nodes.remove(next);
      members.add(next);
      takers.remove(next);
      load.add(next);
      offer(next);
    }
    return members;
  }

  /** A node whose joining would improve the shard's placement. It then counts as on its way. */
  @Nullable String recruit(ShardPlacement placement, Predicate<String> mayTry) {
    List<String> members = placement.members();
    boolean wanting =
        members.size() < catalog.cluster().copies()
            || needsRescue(placement)
            || members.stream().anyMatch(m -> isLeaving(m) || sharing(m, members) > 0);
    // Don't shuffle the copies of a shard that is one short for the moment.
    if ((!wanting && !members.stream().allMatch(roster::isLive)) || !hasSource(placement)) {
      return null;
    }
    List<String> staying = members.stream().filter(member -> !isLeaving(member)).toList();
    int heaviest = members.stream().mapToInt(load::of).max().orElse(0);
    String chosen = null;
    int fewestShared = Integer.MAX_VALUE;
    for (String node : takers) {
      if (fewestShared == 0 || (!wanting && load.of(node) + 1 >= heaviest)) {
        break;
      }
      int shared = sharing(node, staying);
      if (shared < fewestShared
          && !placement.hosts(node)
          && mayTry.test(node)
          && improves(placement, node)) {
        chosen = node;
        fewestShared = shared;
      }
    }
    if (chosen != null) {
      plan(placement, chosen);
    }
    return chosen;
  }

  /** A node for a shard that takes no writes until it has one. That goes before any other move. */
  @Nullable String recruitAtOnce(ShardPlacement placement) {
    List<String> live =
        placement.hosts().stream()
            .filter(node -> roster.isLive(node) && !isAilingLearner(node, placement))
            .toList();
    String chosen =
        candidates(placement)
            .filter(roster::isSettled)
            .min(
                comparingInt((String node) -> sharing(node, live))
                    .thenComparing(node -> isAiling(node))
                    .thenComparingInt(incoming::of)
                    .thenComparingInt(load::of))
            .orElse(null);
    if (chosen != null) {
      plan(placement, chosen);
    }
    return chosen;
  }

  private boolean isAilingLearner(String node, ShardPlacement placement) {
    return placement.learners().contains(node) && isAiling(node, placement);
  }

  /** A node may have room for the copies that it has, and none for this one. */
  boolean isAiling(String node, ShardPlacement placement) {
    return isAiling(node) || roster.isFailing(node, placement.shard());
  }

  /**
   * Whether it has no healthy copy, by its own fault. A learner is unhealthy while it copies, and a
   * primary if the others fail.
   */
  private boolean isAiling(String node) {
    return roster.hasNoHealthyCopy(node)
        && catalog.placements().stream()
            .anyMatch(
                p ->
                    roster.isFailing(node, p.shard())
                        || (p.members().contains(node) && !node.equals(p.primary())));
  }

  /** The nodes that could take a copy of the shard, however busy or lately heard of. */
  Stream<String> candidates(ShardPlacement placement) {
    return catalog.nodes().stream()
        .map(NodeRecord::name)
        .filter(node -> !roster.isDead(node) && !isLeaving(node) && !placement.hosts(node));
  }

  /** Whether this very node can take a copy now. It then counts as on its way. */
  boolean enlist(ShardPlacement placement, String node) {
    boolean can = takers.contains(node) && !placement.hosts(node);
    if (can) {
      plan(placement, node);
    }
    return can;
  }

  /** A learner with nobody to learn from would use up a node's incoming copies for good. */
  private boolean hasSource(ShardPlacement placement) {
    Epoch epoch = placement.currentEpoch();
    return epoch != null
        && placement.hosts().stream()
            .map(node -> roster.report(node, placement.shard()))
            .anyMatch(report -> report != null && report.heldThrough() >= epoch.start());
  }

  private boolean improves(ShardPlacement placement, String newcomer) {
    String out = displacedBy(placement, newcomer);
    if (out == null || placement.members().stream().anyMatch(this::isLeaving)) {
      return !isDetour(placement, newcomer);
    }
    List<String> rest = without(placement.members(), out);
    int spread = sharing(out, rest) - sharing(newcomer, rest);
    boolean evens = load.of(newcomer) + 1 < load.of(out) && !keepsItsCopies.test(out);
    boolean rescues = needsRescue(placement) && isStuck(out, placement) && !isAiling(newcomer);
    return spread > 0 || (spread == 0 && (evens || rescues));
  }

  /** Whether full or failing disks leave the shard no majority. It may take several moves. */
  boolean needsRescue(ShardPlacement placement) {
    return placement.members().stream().filter(node -> !isStuck(node, placement)).count()
        < placement.majority();
  }

  private boolean isStuck(String node, ShardPlacement placement) {
    return isFull(node) || roster.keepsFailing(node, placement.shard());
  }

  private boolean isFull(String node) {
    return catalog.findNode(node) instanceof NodeRecord known && known.disk() == DiskRoom.FULL;
  }

  /** Whether the shard has a place to fill, and this node is in the wrong zone for it. */
  boolean isDetour(ShardPlacement placement, String newcomer) {
    String out = displacedBy(placement, newcomer);
    return out == null
        ? crowds(newcomer, placement.members())
        : !isLeaving(out) && placement.members().stream().anyMatch(this::isLeaving);
  }

  /**
   * Whether another node would spread these members over zones better. One that is busy or briefly
   * away is worth the wait: a zone with a majority acknowledges writes that no other zone has.
   */
  private boolean crowds(String newcomer, List<String> members) {
    int shared = sharing(newcomer, members);
    return shared > 0
        && catalog.nodes().stream()
            .map(NodeRecord::name)
            .filter(node -> !isLeaving(node) && !members.contains(node))
            .anyMatch(node -> sharing(node, members) < shared);
  }

  /** The member that makes room for a newcomer, or null if the shard is short of copies. */
  private @Nullable String displacedBy(ShardPlacement placement, String newcomer) {
    if (placement.members().size() < catalog.cluster().copies()) {
      return null;
    }
    List<String> all = new ArrayList<>(placement.members());
    all.add(newcomer);
    boolean rescue = needsRescue(placement);
    List<String> replaceable =
        placement.members().stream()
            .filter(
                node -> isLeaving(node) && !crowds(newcomer, without(placement.members(), node)))
            .toList();
    return placement.members().stream()
        .max(
            comparing((String node) -> replaceable.contains(node))
                .thenComparing(node -> replaceable.contains(node) && !roster.isLive(node))
                .thenComparingInt(node -> sharing(node, all))
                .thenComparing(node -> rescue && isStuck(node, placement))
                .thenComparing(node -> !keepsItsCopies.test(node))
                .thenComparingInt(load::of))
        .orElseThrow();
  }

  private static List<String> without(List<String> nodes, String out) {
    return nodes.stream().filter(node -> !node.equals(out)).toList();
  }

  /** The members once the shard's learner has become one. */
  List<String> membersAfterMove(ShardPlacement placement) {
    return plannedMembers.getOrDefault(placement.shard(), placement.members());
  }

  private void plan(ShardPlacement placement, String learner) {
    String out = displacedBy(placement, learner);
    List<String> members = new ArrayList<>(placement.members());
    members.add(learner);
    takers.remove(learner);
    load.add(learner);
    incoming.add(learner);
    offer(learner);
    if (out != null) {
      members.remove(out);
      takers.remove(out);
      load.remove(out);
      offer(out);
    }
    plannedMembers.put(placement.shard(), members);
  }

  private void offer(String node) {
    if (roster.isSettled(node)
        && !isLeaving(node)
        && !isFull(node)
        && !roster.isBroken(node)
        && incoming.of(node) < MAX_INCOMING) {
      takers.add(node);
    }
  }

  /** How many of the others are in the node's zone. */
  int sharing(String node, List<String> others) {
    return Zones.sharing(catalog, node, others);
  }

  /** Removed, draining, or silent for so long that its copies count as lost. */
  boolean isLeaving(String node) {
    NodeRecord known = catalog.findNode(node);
    return known == null || known.draining() || roster.silence(node).compareTo(replaceAfter) > 0;
  }
}
