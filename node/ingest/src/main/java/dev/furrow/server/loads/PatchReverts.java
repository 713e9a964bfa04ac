package dev.furrow.server.loads;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.store.Sight;
import dev.furrow.timeline.Timeline;

/**
 * A purge may have kept a patch's row of a view in place of older ones, which a revert would need.
 * The registry can tell that of a load by its range, but a patch has none, so the shards are asked.
 */
final class PatchReverts {
  record Question(int tableId, long loadId, @Micros long time) {}

  private final Timeline timeline;
  private final ShardCall<Question, Boolean> needsExpired;

  PatchReverts(Timeline timeline, ShardCalls calls) {
    this.timeline = timeline;
    needsExpired =
        calls.json(
            "revert-needs-expired",
            ShardCalls.Pace.BACKGROUND,
            Question.class,
            Boolean.class,
            (_, store, question) ->
                store.needsExpiredWithout(
                    question.tableId,
                    question.loadId,
                    Sight.at(question.time, timeline.catalog()::loadStates)));
  }

  /** Whether it is a view's patch that a purge for a retention has followed. */
  boolean isInDoubt(long id) {
    Catalog catalog = timeline.catalog();
    return catalog.cluster().level().isAtLeast(Level.V0_7)
        && catalog.findLoad(id) instanceof Load load
        && load.status() == Load.Status.PUBLISHED
        && !load.state().ownsRange()
        && catalog.table(load.tableId()).kind() != Table.Kind.SOURCE
        && catalog.cutoffs(load.tableId()).stream()
            .anyMatch(cutoff -> load.state().publishedAt() <= cutoff.instant());
  }

  void requireHarmless(Load patch) {
    long now = Futures.await(timeline.barrier());
    if (needsExpired.onAll(now, new Question(patch.tableId(), patch.id(), now)).contains(true)) {
      throw FurrowException.refused(
          "patch %d can't be reverted, since its view's retention has deleted rows beneath it (patch those entities with their right rows instead)"
              .formatted(patch.id()));
    }
  }
}
