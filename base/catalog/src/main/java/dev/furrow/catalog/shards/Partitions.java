package dev.furrow.catalog.shards;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a table's Kafka topic and the nodes that consume them.
 *
 * @param count how many partitions the topic has
 * @param owners node by partition; a partition with no owner yet is absent
 * @param trials node by partition, where a node reads beside the owner to prove that it keeps up
 * @param proven the process of each owner, and of each node that has passed its trial
 * @param misKeyedAt when a record was found outside its entity's partition, which voids {@code
 *     keyed_by_entity} until it is declared anew
 * @param cutOffAt when each reader that can't reach the brokers last said so
 * @param topicId of the topic that has this count; absent in older records
 * @param proof of a mirror, from level 7 on
 * @param key the same
 */
public record Partitions(
    int tableId,
    int count,
    Map<Integer, String> owners,
    Map<Integer, String> trials,
    Map<String, Long> proven,
    Demand demand,
    @Micros long misKeyedAt,
    UsualFields usual,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> cutOffAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String topicId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FeedProof proof,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FeedKey key) {
  public Partitions {
    owners = Collections.unmodifiableMap(new TreeMap<>(owners));
    // Older records have none of these.
    trials = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(trials, Map.of())));
    proven = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(proven, Map.of())));
    demand = requireNonNullElse(demand, Demand.UNLIMITED);
    usual = requireNonNullElse(usual, UsualFields.UNKNOWN);
    cutOffAt = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(cutOffAt, Map.of())));
  }

  public static Partitions unowned(int tableId, int count, Level level) {
    return new Partitions(
        tableId,
        count,
        Map.of(),
        Map.of(),
        Map.of(),
        Demand.first(level),
        Times.NEVER,
        UsualFields.UNKNOWN,
        Map.of(),
        null,
        null,
        null);
  }

  public Partitions withCount(int count, @Nullable String topicId) {
    return new Partitions(
        tableId,
        count,
        owners,
        trials,
        proven,
        demand,
        misKeyedAt,
        usual,
        cutOffAt,
        topicId,
        proof,
        key);
  }

  public Partitions withReaders(
      Map<Integer, String> owners, Map<Integer, String> trials, Map<String, Long> proven) {
    Demand next = owners.equals(this.owners) ? demand : demand.withoutLoads();
    return new Partitions(
        tableId,
        count,
        owners,
        trials,
        proven,
        next,
        misKeyedAt,
        usual,
        cutOffAt,
        topicId,
        proof,
        key);
  }

  /** Takes in how much of a core, in percent, an owner spends on reading. */
  public Partitions withLoad(String node, int load, Level level) {
    Demand next = demand.with(node, load, Set.copyOf(owners.values()), level);
    return new Partitions(
        tableId,
        count,
        owners,
        trials,
        proven,
        next,
        misKeyedAt,
        usual,
        cutOffAt,
        topicId,
        proof,
        key);
  }

  public Partitions withMisKeyedAt(long time) {
    return new Partitions(
        tableId, count, owners, trials, proven, demand, time, usual, cutOffAt, topicId, proof, key);
  }

  public Partitions withUsual(UsualFields usual) {
    return new Partitions(
        tableId,
        count,
        owners,
        trials,
        proven,
        demand,
        misKeyedAt,
        usual,
        cutOffAt,
        topicId,
        proof,
        key);
  }

  public Partitions withProof(FeedProof next) {
    return new Partitions(
        tableId,
        count,
        owners,
        trials,
        proven,
        demand,
        misKeyedAt,
        usual,
        cutOffAt,
        topicId,
        next,
        key);
  }

  public Partitions withKey(FeedKey next) {
    return new Partitions(
        tableId,
        count,
        owners,
        trials,
        proven,
        demand,
        misKeyedAt,
        usual,
        cutOffAt,
        topicId,
        proof,
        next);
  }

  /** Takes in whether a reader reaches the brokers. */
  public Partitions withReach(String node, boolean reaches, long time) {
    Map<String, Long> next = new TreeMap<>(cutOffAt);
    next.compute(node, (_, _) -> reaches ? null : time);
    return new Partitions(
        tableId,
        count,
        owners,
        trials,
        proven,
        demand,
        misKeyedAt,
        usual,
        next,
        topicId,
        proof,
        key);
  }

  /** Forgets the nodes that fail the test, and any partition that the topic does not have. */
  public Partitions keeping(Predicate<String> node) {
    Map<String, Long> kept = new TreeMap<>(proven);
    kept.keySet().removeIf(node.negate());
    return withReaders(keeping(owners, node), keeping(trials, node), kept);
  }

  /** Changes nothing unless the node is on trial. */
  public Partitions withTrialPassedBy(String node, long processId) {
    if (!trials.containsValue(node)) {
      return this;
    }
    Map<String, Long> more = new TreeMap<>(proven);
    more.put(node, processId);
    return withReaders(owners, keeping(trials, other -> !other.equals(node)), more);
  }

  public List<Integer> ownedBy(String node) {
    return partitionsOf(node, owners);
  }

  public List<Integer> triedBy(String node) {
    return partitionsOf(node, trials);
  }

  private List<Integer> partitionsOf(String node, Map<Integer, String> readers) {
    return readers.entrySet().stream()
        .filter(reader -> reader.getKey() < count && reader.getValue().equals(node))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<Integer, String> keeping(Map<Integer, String> readers, Predicate<String> node) {
    Map<Integer, String> kept = new TreeMap<>(readers).subMap(0, count);
    kept.values().removeIf(node.negate());
    return kept;
  }
}
