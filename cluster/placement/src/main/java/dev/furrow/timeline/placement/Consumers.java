package dev.furrow.timeline.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.HashRange;
import dev.furrow.core.Level;
import dev.furrow.core.ShardMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One round's assignment of Kafka partitions: each topic evenly over as many nodes as it needs, and
 * moving as few as it can. A partition that is a range of hashes goes to a copy of its shards.
 *
 * <p>A node that is new to a topic takes seconds to connect and to compile its code, and scores
 * would be refused meanwhile. So a partition goes only to a proven node: one that reads the topic
 * already, or has passed a trial beside the owner. The exception is a partition that nobody reads,
 * when there is no such node. A reader that can't reach the brokers is no longer proven, unless
 * none can. A slow node gets none. One that holds up its streams is emptied like one that is
 * drained, since it makes every shard stale.
 */
final class Consumers {
  /** A reader tells every shard of each of its partitions at once, and so many take 2 MB. */
  private static final int MARKS_PER_READER = 40_000;

  private final Catalog catalog;
  private final Roster roster;
  private final Predicate<String> keepsUp;
  private final Set<String> willing;

  /** Those of the willing that may be given more than they must. */
  private final Set<String> rested;

  private final NameCounts total = new NameCounts();

  /**
   * Starts a round.
   *
   * @param keepsUp whether a node has no catching up to do, which would slow its reading
   */
  Consumers(Catalog catalog, Roster roster, Predicate<String> keepsUp) {
    this.keepsUp = keepsUp;
    this.catalog = catalog;
    this.roster = roster;
    List<NodeRecord> live = catalog.nodes().stream().filter(n -> roster.isLive(n.name())).toList();
    boolean allDraining = live.stream().allMatch(NodeRecord::draining);
    List<String> staying =
        live.stream().filter(n -> allDraining || !n.draining()).map(NodeRecord::name).toList();
    boolean allSlow = staying.stream().allMatch(roster::isSlow);
    willing =
        staying.stream()
            .filter(node -> allSlow || !roster.isSlow(node))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    rested =
        willing.stream()
            .filter(roster::isSettled)
            .filter(keepsUp)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    catalog.partitions().forEach(topic -> topic.owners().values().forEach(total::add));
  }

  /** The topic with its readers from now on. */
  Partitions assign(Partitions topic) {
    return willing.isEmpty() ? topic : new Plan(topic).make();
  }

  /** A database's transaction may span all partitions, and each shard gets it in one write. */
  private boolean needsOneReader(Partitions topic) {
    return catalog.findTable(topic.tableId()) instanceof Table table
        && table.isMirror()
        && catalog.cluster().level().isAtLeast(Level.V0_7);
  }

  private boolean isGone(String node) {
    return catalog.findNode(node) == null || roster.isDead(node);
  }

  private boolean isLeaving(String node) {
    return isGone(node)
        || ((catalog.node(node).draining() || roster.holdsUpStreams(node))
            && !willing.contains(node));
  }

  private final class Plan {
    private final Partitions topic;
    private final int mostReaders;
    private final Map<Integer, String> owners;
    private final Map<Integer, String> trials = new TreeMap<>();
    private final Set<String> proven = new HashSet<>();

    /** The nodes that will read the topic once the trials are over. */
    private final Set<String> readers = new TreeSet<>();

    /** Counts a partition that is on trial as if it had moved. */
    private final NameCounts ofTopic = new NameCounts();

    private final Comparator<String> provenFirst = comparing(node -> !proven.contains(node));

    /** Nodes that can't reach the brokers come last, and take turns at trials. */
    private final Comparator<String> byLoad =
        Comparator.comparingLong(this::cutOffAt)
            .thenComparingInt(ofTopic::of)
            .thenComparing(provenFirst)
            .thenComparingInt(total::of);

    Plan(Partitions topic) {
      this.topic = topic;
      long marks = (long) topic.count() * catalog.placements().size();
      mostReaders =
          needsOneReader(topic)
              ? 1
              : (int) Math.max(topic.demand().readers(), Math.ceilDiv(marks, MARKS_PER_READER));
      owners = new TreeMap<>(topic.owners());
      owners.values().forEach(ofTopic::add);
      proven.addAll(owners.values());
      proven.addAll(topic.proven().keySet());
      proven.removeIf(Consumers.this::isLeaving);
      if (proven.stream().allMatch(this::hasRestarted)) {
        proven.retainAll(owners.values()); // None is warmer than the owners.
      } else {
        proven.removeIf(this::hasRestarted);
      }
      if (!proven.stream().allMatch(this::isCutOff)) {
        proven.removeIf(this::isCutOff);
      }
      owners.values().stream().filter(proven::contains).forEach(readers::add);
    }

    private boolean isCutOff(String node) {
      return topic.cutOffAt().containsKey(node);
    }

    private long cutOffAt(String node) {
      return topic.cutOffAt().getOrDefault(node, Long.MIN_VALUE);
    }

    Partitions make() {
      if (catalog.findTable(topic.tableId()) instanceof Table table && catalog.isRanged(table)) {
        followShards();
      } else {
        spread();
      }
      // A lone reader needs somebody who can take over at once.
      if ((proven.size() == 1 || proven.stream().anyMatch(this::isCutOff)) && trials.isEmpty()) {
        rested.stream()
            .filter(node -> !proven.contains(node) && !owners.containsValue(node))
            .min(byLoad)
            .ifPresent(node -> trials.put(0, node));
      }
      return topic.withReaders(owners, trials, processes());
    }

    private void spread() {
      while (readers.size() > mostReaders && willing.containsAll(readers)) {
        readers.remove(Collections.max(readers, comparingInt(total::of)));
      }
      Set<String> staying = new HashSet<>(readers);
      for (int partition = 0; partition < topic.count(); partition++) {
        if (!staying.contains(owners.get(partition))) {
          give(partition, ablest());
        }
      }
      // Trials come last, so that a move never answers a load that only a trial would leave.
      balance(staying, proven::contains);
      balance(staying, node -> !proven.contains(node));
    }

    /** Has each range of hashes read where most of it is stored. */
    private void followShards() {
      ShardMap ranges = ShardMap.of(topic.count());
      for (int partition = 0; partition < topic.count(); partition++) {
        HashRange range = ranges.rangeOf(partition);
        long middle = range.first() + ((range.last() - range.first()) >>> 1);
        ShardPlacement home = catalog.placement(catalog.shardMap().shardOf(middle));
        String owner = owners.get(partition);
        if (owner == null || !proven.contains(owner)) {
          give(
              partition,
              home.members().stream()
                  .filter(
                      node -> willing.contains(node) && (proven.isEmpty() || proven.contains(node)))
                  .min(comparing((String node) -> !sparesAHop(node, home)).thenComparing(byLoad))
                  .orElseGet(this::ablest));
        } else if (nearerThan(owner, home) instanceof String node) {
          give(partition, node);
        }
      }
    }

    private @Nullable String nearerThan(String owner, ShardPlacement home) {
      boolean isAway = !home.members().contains(owner);
      return home.members().stream()
          .filter(rested::contains)
          .filter(
              node ->
                  isAway
                      || sparesAHop(node, home)
                      || (!followsPrimaries() && ofTopic.of(node) + 1 < ofTopic.of(owner)))
          .min(comparing((String node) -> !sparesAHop(node, home)).thenComparing(byLoad))
          .orElse(null);
    }

    private boolean sparesAHop(String node, ShardPlacement home) {
      return followsPrimaries() && node.equals(home.primary());
    }

    /** Fewer partitions span several primaries each, and could all fall on one node. */
    private boolean followsPrimaries() {
      return topic.count() >= catalog.shardMap().count();
    }

    private void balance(Set<String> givers, Predicate<String> takers) {
      // Most rounds move nothing, and then each owner is compared with the others only once.
      Set<String> lightEnough = new HashSet<>();
      for (int partition = 0; partition < topic.count(); partition++) {
        String owner = owners.get(partition);
        if (owner == null || !givers.contains(owner) || lightEnough.contains(owner)) {
          continue;
        }
        if (lighterThan(owner, takers) instanceof String node) {
          give(partition, node);
          lightEnough.clear();
        } else {
          lightEnough.add(owner);
        }
      }
    }

    /** A restart can be quicker than a death is noticed, or fall between two leaders. */
    private boolean hasRestarted(String node) {
      long now = roster.processId(node);
      return now != 0 && now != topic.proven().getOrDefault(node, now);
    }

    private Map<String, Long> processes() {
      Map<String, Long> processes = new TreeMap<>(topic.proven());
      processes.keySet().removeIf(node -> !proven.contains(node) && !owners.containsValue(node));
      proven.stream()
          .filter(roster::isLive)
          .forEach(node -> processes.put(node, roster.processId(node)));
      return processes;
    }

    /** Or has the node try it first. */
    private void give(int partition, String node) {
      String owner = owners.get(partition);
      if (node.equals(owner)) {
        return;
      }
      boolean moves = owner == null || isGone(owner) || proven.contains(node);
      (moves ? owners : trials).put(partition, node);
      readers.add(node);
      ofTopic.add(node);
      total.add(node);
      if (owner != null) {
        ofTopic.remove(owner);
        total.remove(owner);
      }
    }

    private boolean mayRead(String node) {
      return readers.contains(node) || readers.size() < mostReaders;
    }

    private String ablest() {
      return willing.stream()
          .min(
              provenFirst
                  .thenComparing(node -> !mayRead(node))
                  .thenComparing(node -> !keepsUp.test(node))
                  .thenComparing(byLoad))
          .orElseThrow();
    }

    private @Nullable String lighterThan(String owner, Predicate<String> takers) {
      int load = ofTopic.of(owner);
      return rested.stream()
          .filter(takers)
          .filter(node -> ofTopic.of(node) + 1 < load && mayRead(node))
          .min(byLoad)
          .orElse(null);
    }
  }
}
