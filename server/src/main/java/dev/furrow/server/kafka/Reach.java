package dev.furrow.server.kafka;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.registry.Command;
import dev.furrow.server.node.Currency;
import dev.furrow.server.node.NodeContext;
import java.time.Duration;
import java.util.List;

/**
 * Tells the registry of a reader that can't reach its brokers, or get its writes to the shards, so
 * that another node may try. It outlives a reader, and only one uses it at a time.
 */
final class Reach {
  /** A broker counts as reached for 6 s after its last answer, and Kafka replaces one after 9. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A trial writes nothing, so a node whose writes were slow rests, longer each time. */
  private static final long FIRST_REST_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long LONGEST_REST_NANOS = Duration.ofMinutes(16).toNanos();

  private final NodeContext node;
  private final int tableId;
  private long patientSince = System.nanoTime();
  private long reportedAt = patientSince - REPEAT_NANOS;
  private long restsUntil = patientSince;
  private long restNanos;

  Reach(NodeContext node, int tableId) {
    this.node = node;
    this.tableId = tableId;
  }

  /** Call this as a reader starts. */
  void begin() {
    patientSince = System.nanoTime();
  }

  boolean isResting() {
    return restsUntil - System.nanoTime() > 0;
  }

  /** Call this after every round, and every failure to start one. It never waits. */
  void note(boolean reachesBrokers, boolean reachesShards) {
    long now = System.nanoTime();
    Partitions topic = node.catalog().findPartitions(tableId);
    boolean reaches = reachesBrokers && reachesShards;
    boolean isOverdue = !reaches && now - patientSince > PATIENCE_NANOS;
    if (reaches || isOverdue) {
      patientSince = now;
    }
    if (topic == null || (!isOverdue && topic.cutOffAt().isEmpty())) {
      return;
    }
    String self = node.self().name();
    List<String> others =
        topic.owners().values().stream().filter(owner -> !owner.equals(self)).toList();
    if (!others.isEmpty() && topic.cutOffAt().keySet().containsAll(others)) {
      // The other readers fare no better, so the fault is not this node's.
      restsUntil = now;
    } else if (isOverdue && reachesBrokers && !isResting() && Currency.isCurrent(node.timeline())) {
      boolean isAgain = now - restsUntil < LONGEST_REST_NANOS;
      restNanos = Math.clamp(isAgain ? 2 * restNanos : 0, FIRST_REST_NANOS, LONGEST_REST_NANOS);
      restsUntil = now + restNanos;
    }
    if ((isOverdue || (reaches && !isResting() && topic.cutOffAt().containsKey(self)))
        && now - reportedAt >= REPEAT_NANOS) {
      reportedAt = now;
      Command report = new Command.ReportReach(tableId, self, reaches);
      var _ = node.timeline().submit(Actor.CLUSTER, null, report);
    }
  }
}
