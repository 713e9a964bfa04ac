package dev.furrow.server.kafka.changes;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.FeedProof;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.FeedBreak;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.timeline.Timeline;
import org.jspecify.annotations.Nullable;

/** Keeps a mirror's proof and its breaks in the registry. Any thread may call it. */
final class ProofStore {
  private final Timeline timeline;
  private final int tableId;

  /** The last break, while the cluster's level has no gap for it. */
  private Command.@Nullable ReportFeedBreak held;

  ProofStore(Timeline timeline, int tableId) {
    this.timeline = timeline;
    this.tableId = tableId;
  }

  @Nullable FeedProof stored() {
    return timeline.catalog().findPartitions(tableId) instanceof Partitions topic
        ? topic.proof()
        : null;
  }

  /** Returns false if the cluster's level has no place for it. */
  synchronized boolean store(FeedProof proof) {
    if (!canStore()) {
      return false;
    }
    if (held != null) {
      submit(held);
      held = null;
    }
    submit(new Command.ReportFeedProof(tableId, proof));
    return true;
  }

  synchronized void record(FeedBreak found, long lostAfter) {
    var report = new Command.ReportFeedBreak(tableId, found, Math.max(0, lostAfter));
    if (canStore()) {
      submit(report);
    } else if (held == null || held.found().sentAt() < found.sentAt()) {
      held = report;
    }
  }

  /** Why the table must stay stale, for want of a gap that would say so. */
  synchronized @Nullable String objection(long resetAt) {
    return held == null || held.found().sentAt() < resetAt
        ? null
        : held.found().detail() + "; the table is stale until the connector takes a snapshot";
  }

  private boolean canStore() {
    return timeline.catalog().cluster().level().isAtLeast(Level.V0_7);
  }

  private void submit(Command command) {
    Futures.await(timeline.submit(Actor.CLUSTER, null, command)).result(Result.Done.class);
  }
}
