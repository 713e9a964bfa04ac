package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.catalog.access.Actor;
import dev.furrow.core.Level;
import java.util.List;
import java.util.function.Consumer;

/**
 * What is done to a catalog when a level begins: once, in the entry that begins it, be that an
 * upgrade or the restore of an older backup. A cluster that is created at the level skips it.
 */
final class Migrations {
  /**
   * @param migrate sees the catalog as the steps before it left it, with the level begun
   */
  private record Step(Level level, Consumer<Decision> migrate) {}

  private static final List<Step> STEPS =
      List.of(
          // One line each, in the order in which they run.
          new Step(Level.V0_4, FieldRules::migrate),
          new Step(Level.V0_4, GapRules::openForOldRejects));

  private Migrations() {}

  /** The changes with which this release's first entry begins, if the last was another's. */
  static List<Change> opening(Catalog catalog, long time, Level level) {
    if (!catalog.created() || !level.isAtLeast(Level.OLDEST_RUN)) {
      return List.of();
    }
    Decision decision = new Decision(catalog, time, Actor.CLUSTER, level);
    raise(decision, level);
    return decision.changes();
  }

  /** Brings the cluster up to a level, with what the decision has changed so far. */
  static void raise(Decision decision, Level target) {
    ClusterRecord cluster = decision.soFar().cluster();
    Level former = cluster.level();
    if (former.isAtLeast(target)) {
      return;
    }
    decision.change(new Change.PutCluster(cluster.raisedTo(target, decision.time)));
    for (Step step : STEPS) {
      if (target.isAtLeast(step.level()) && !former.isAtLeast(step.level())) {
        Decision own = new Decision(decision.soFar(), decision.time, decision.actor, target);
        step.migrate().accept(own);
        own.changes().forEach(decision::change);
      }
    }
  }
}
