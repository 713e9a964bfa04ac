package dev.furrow.server.kafka;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.registry.Command;
import dev.furrow.server.node.NodeContext;
import java.time.Duration;

/** Tells the registry of a reader that can't reach its brokers, so that another node may try. */
final class Reach {
  /** A broker counts as reached for 6 s after its last answer, and Kafka replaces one after 9. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeContext node;
  private final int tableId;
  private long patientSince = System.nanoTime();
  private long reportedAt = patientSince - REPEAT_NANOS;

  Reach(NodeContext node, int tableId) {
    this.node = node;
    this.tableId = tableId;
  }

  /** Call this after every round, and every failure to start one. It never waits. */
  void note(boolean reaches) {
    long now = System.nanoTime();
    Partitions topic = node.catalog().findPartitions(tableId);
    boolean isOverdue = !reaches && now - patientSince > PATIENCE_NANOS;
    if (reaches || isOverdue) {
      patientSince = now;
    }
    String self = node.self().name();
    if (topic != null
        && (isOverdue || (reaches && topic.cutOffAt().containsKey(self)))
        && now - reportedAt >= REPEAT_NANOS) {
      reportedAt = now;
      Command report = new Command.ReportReach(tableId, self, reaches);
      var _ = node.timeline().submit(Actor.CLUSTER, null, report);
    }
  }
}
