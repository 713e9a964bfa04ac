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
  private record Step(Level level, Consumer<Deliberation> migrate) {}

  private static final List<Step> STEPS =
      List.of(
          // One line each, in the order in which they run.
          new Step(Level.V0_4, FieldRules::migrate),
          new Step(Level.V0_4, GapRules::openForOldRejects),
          new Step(Level.V0_5, CalendarRules::adoptZones),
          new Step(Level.V0_6, MisreadRows::mark),
          new Step(Level.V0_6, KeyFieldRules::migrate),
          new Step(Level.V0_6, CalendarRules::giveStoredFeaturesZones),
          new Step(Level.V0_6, FlattenedRules::markExisting),
          new Step(Level.V0_7, KeyFieldRules::migrate));

  private Migrations() {}

  /** The changes with which this release's first entry begins, if the last was another's. */
  static List<Change> opening(Catalog catalog, long time, Level level) {
    // The commands in older logs are decided again, and raised nothing when they were made.
    if (!catalog.created() || !level.isAtLeast(Level.V0_4)) {
      return List.of();
    }
    Deliberation deliberation = new Deliberation(catalog, time, Actor.CLUSTER, level);
    raise(deliberation, level);
    return deliberation.changes();
  }

  /** Brings the cluster up to a level, with what the deliberation has changed so far. */
  static void raise(Deliberation deliberation, Level target) {
    ClusterRecord cluster = deliberation.soFar().cluster();
    Level former = cluster.level();
    if (former.isAtLeast(target)) {
      return;
    }
    deliberation.change(new Change.PutCluster(cluster.raisedTo(target, deliberation.time)));
    for (Step step : STEPS) {
      if (target.isAtLeast(step.level()) && !former.isAtLeast(step.level())) {
        Deliberation own =
            new Deliberation(deliberation.soFar(), deliberation.time, deliberation.actor, target);
        step.migrate().accept(own);
        own.changes().forEach(deliberation::change);
      }
    }
  }
}
