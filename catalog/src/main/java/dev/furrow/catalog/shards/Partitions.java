package dev.furrow.catalog.shards;

import static java.util.Objects.requireNonNullElse;

import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The partitions of a table's Kafka topic and the nodes that consume them.
 *
 * @param count how many partitions the topic has
 * @param owners node by partition; a partition with no owner yet is absent
 * @param trials node by partition, where a node reads beside the owner to prove that it keeps up
 * @param spares the nodes that have proved it and own no partition
 * @param misKeyedAt when a record was found outside its entity's partition, which voids {@code
 *     keyed_by_entity} until the table's Kafka settings change
 */
public record Partitions(
    int tableId,
    int count,
    Map<Integer, String> owners,
    Map<Integer, String> trials,
    Set<String> spares,
    @Micros long misKeyedAt) {
  public Partitions {
    owners = Collections.unmodifiableMap(new TreeMap<>(owners));
    // Older records have neither.
    trials = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(trials, Map.of())));
    spares = Collections.unmodifiableSet(new TreeSet<>(requireNonNullElse(spares, Set.of())));
  }

  public static Partitions unowned(int tableId, int count) {
    return new Partitions(tableId, count, Map.of(), Map.of(), Set.of(), Times.NEVER);
  }

  public Partitions withCount(int count) {
    return new Partitions(tableId, count, owners, trials, spares, misKeyedAt);
  }

  public Partitions withReaders(
      Map<Integer, String> owners, Map<Integer, String> trials, Set<String> spares) {
    return new Partitions(tableId, count, owners, trials, spares, misKeyedAt);
  }

  public Partitions withMisKeyedAt(long time) {
    return new Partitions(tableId, count, owners, trials, spares, time);
  }

  /** Forgets the nodes that fail the test, and any partition that the topic does not have. */
  public Partitions keeping(Predicate<String> node) {
    Set<String> kept = new TreeSet<>(spares);
    kept.removeIf(node.negate());
    return withReaders(keeping(owners, node), keeping(trials, node), kept);
  }

  /** Makes a spare of a node that is on trial. */
  public Partitions withTrialPassedBy(String node) {
    if (!trials.containsValue(node)) {
      return this;
    }
    Set<String> more = new TreeSet<>(spares);
    more.add(node);
    return withReaders(owners, keeping(trials, other -> !other.equals(node)), more);
  }

  public List<Integer> ownedBy(String node) {
    return List.copyOf(keeping(owners, node::equals).keySet());
  }

  public List<Integer> triedBy(String node) {
    return List.copyOf(keeping(trials, node::equals).keySet());
  }

  private Map<Integer, String> keeping(Map<Integer, String> readers, Predicate<String> node) {
    Map<Integer, String> kept = new TreeMap<>(readers).subMap(0, count);
    kept.values().removeIf(node.negate());
    return kept;
  }
}
