package dev.furrow.server.purge;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Erasure;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An erasure marks all that {@code max_future} allows until its shards have said how far their rows
 * went. If they did not answer its own call in time, the registry's leader asks them later.
 */
public final class LateBounds implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LateBounds.class);

  /** The erasure's own call has tried by then. */
  private static final long LEFT_TO_THE_CALL = 4 * Times.SECOND;

  record Question(List<Integer> tableIds, @Micros long erasedAt) {}

  private final Timeline timeline;
  private final ShardCall<Question, Long> newestEvent;
  private final Periodic schedule;
  private long askedThrough;

  public LateBounds(Timeline timeline, ShardCalls calls) {
    this.timeline = timeline;
    newestEvent =
        calls.json(
            "newest-dated-ahead",
            ShardCalls.Pace.BACKGROUND,
            Question.class,
            Long.class,
            (_, store, question) ->
                question.tableIds.stream()
                    .mapToLong(id -> store.newestDatedAhead(id, question.erasedAt))
                    .reduce(question.erasedAt, Math::max));
    schedule = new Periodic("erasure-bounds", Duration.ofSeconds(1), this::stepIfLeader);
  }

  private void stepIfLeader() {
    Catalog catalog = timeline.catalog();
    if (!timeline.isLeader()
        || catalog.erasures().newestAt() <= askedThrough
        || !catalog.cluster().level().isAtLeast(Level.V0_7)) {
      return;
    }
    long now = timeline.time();
    // After a purge or a restore, the shards no longer know what they had.
    long after =
        catalog.restores().all().stream()
            .mapToLong(restore -> restore.restoredAt())
            .reduce(Math.max(askedThrough, catalog.purges().latest().instant()), Math::max);
    try {
      for (Erasure one : catalog.allErasures()) {
        if (one.at() > after && one.at() <= now - LEFT_TO_THE_CALL) {
          if (one.bound() == null && one.delay() == 0 && one.through(Times.NEVER) > now) {
            bound(one, catalog);
          }
          askedThrough = one.at();
        }
      }
      askedThrough = Math.max(askedThrough, after);
    } catch (FurrowException e) {
      LOG.debug("An erasure's marks stay wide until its shards answer", e);
    }
  }

  private void bound(Erasure erasure, Catalog catalog) {
    List<Integer> ids =
        catalog.tables().stream()
            .filter(table -> table.schema().keyColumns().contains(erasure.entityType()))
            .map(Table::id)
            .toList();
    long newest =
        newestEvent.onAll(erasure.at(), new Question(ids, erasure.at())).stream()
            .reduce(erasure.at(), Math::max);
    Futures.await(
        timeline.submit(Actor.CLUSTER, null, new Command.BoundErasure(erasure.at(), newest)));
  }

  @Override
  public void close() {
    schedule.close();
  }
}
