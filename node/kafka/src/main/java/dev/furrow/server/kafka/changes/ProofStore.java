package dev.furrow.server.kafka.changes;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.shards.FeedProof;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.FeedBreak;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.timeline.Timeline;
import org.jspecify.annotations.Nullable;

/** Keeps a mirror's proof and its breaks in the registry. Any thread may call it. */
public final class ProofStore {
  private final Timeline timeline;
  private final int tableId;

  /** The last break, while the cluster's level has no gap for it. */
  private Command.@Nullable ReportFeedBreak held;

  public ProofStore(Timeline timeline, int tableId) {
    this.timeline = timeline;
    this.tableId = tableId;
  }

  @Nullable FeedProof stored() {
    return timeline.catalog().findPartitions(tableId) instanceof Partitions topic
        ? topic.proof()
        : null;
  }

  /** See {@link Connector#sweptAt}. An assignment's may be out of date. */
  long sweptAt() {
    return requireNonNull(timeline.catalog().table(tableId).connector()).sweptAt();
  }

  boolean isOpen(FeedBreak.Kind kind) {
    return timeline.catalog().history(tableId).gaps().stream()
        .anyMatch(gap -> !gap.closed() && gap.key().startsWith(kind.prefix()));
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

  /**
   * Call it before a snapshot ends a row. If no change was missed it should end none, and no record
   * tells a snapshot with a filter from a whole one.
   */
  public void noteEndedRow(ChangeStamp reset) {
    if (stored() instanceof FeedProof proof
        && proof.wasWholeBefore()
        && !reset.isLogged()
        && proof.snapshotAt() == reset.sentAt()
        && timeline.catalog().history(tableId).gaps().stream().allMatch(Gap::closed)) {
      String detail =
          "the snapshot of %s lacks rows whose deletion was never sent; if it had a filter, take one without"
              .formatted(Times.format(reset.sentAt()));
      record(new FeedBreak(FeedBreak.Kind.SNAPSHOT, reset.endsAt(), detail), reset.sentAt());
    }
  }

  /** In Oracle and SQL Server all rests on the owner's query, which nobody else has run. */
  public void doubtUntriedQuery() {
    TableHistory history = timeline.catalog().history(tableId);
    String key = Gap.UNTRACED + Gap.Cause.UNTRIED.code();
    if (canStore() && history.findGap(key) == null) {
      TimeRange all = new TimeRange(LostTimes.firstOf(history.table()), Times.NEVER);
      String detail = "see docs/reference/change-feeds.md#other-databases-heartbeats";
      submit(new Command.OpenGap(tableId, key, Gap.Cause.UNTRIED, all, Times.NEVER, detail));
    }
  }

  /** Why the table must stay stale, for want of a gap that would say so. */
  synchronized @Nullable String objection(long resetAt) {
    return held == null || held.found().sentAt() < resetAt
        ? null
        : held.found().detail() + "; the table is stale until the connector takes a snapshot";
  }

  boolean canStore() {
    return timeline.catalog().cluster().level().isAtLeast(Level.V0_7);
  }

  private void submit(Command command) {
    Futures.await(timeline.submit(Actor.CLUSTER, null, command)).result(Result.Done.class);
  }
}
