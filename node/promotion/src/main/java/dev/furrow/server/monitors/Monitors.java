package dev.furrow.server.monitors;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.monitors.MonitorDefinition;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.registry.ArtifactCheck;
import dev.furrow.registry.Command;
import dev.furrow.registry.Rehearsal;
import dev.furrow.registry.Result;
import dev.furrow.registry.RollbackReadiness;
import dev.furrow.server.gates.Baselines;
import dev.furrow.server.gates.MonitorRun;
import dev.furrow.server.gates.ShadowReplay;
import dev.furrow.server.models.Models;
import dev.furrow.server.rehearsal.Rehearsals;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the monitors that are due, one at a time, on the registry's leader. It only gathers
 * evidence: the registry decides what follows.
 */
public final class Monitors implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Monitors.class);
  private static final long RETRY_AFTER = 10 * Times.SECOND;

  private final Timeline timeline;
  private final ShadowReplay shadow;
  private final Baselines baselines;
  private final Models models;
  private final Rehearsals rehearsals;
  private final Map<String, Long> failedAt = new HashMap<>();
  private final Periodic schedule;

  public Monitors(
      Timeline timeline,
      ShadowReplay shadow,
      Baselines baselines,
      Models models,
      Rehearsals rehearsals) {
    this.timeline = timeline;
    this.shadow = shadow;
    this.baselines = baselines;
    this.models = models;
    this.rehearsals = rehearsals;
    schedule = new Periodic("monitors", Duration.ofMillis(500), this::runWhatIsDue);
  }

  /** One of each team's, so that a team with many delays only its own. */
  private void runWhatIsDue() {
    long now = timeline.time();
    failedAt.values().removeIf(time -> now > time + RETRY_AFTER);
    Map<String, String> nextOfTeam = new LinkedHashMap<>();
    Catalog catalog = timeline.catalog();
    catalog.monitors().stream()
        .filter(monitor -> isDue(monitor, catalog, now))
        .sorted(Comparator.comparingLong(Monitor::dueAt))
        .map(Monitor::definition)
        .filter(monitor -> !failedAt.containsKey(monitor.name()))
        .forEachOrdered(monitor -> nextOfTeam.putIfAbsent(monitor.team(), monitor.name()));
    for (String name : nextOfTeam.values()) {
      try {
        if (timeline.isLeader()) {
          run(name);
        }
      } catch (RuntimeException e) {
        failedAt.put(name, timeline.time());
        LOG.warn("The monitor {} could not run, and will be tried again: {}", name, e.toString());
      }
    }
  }

  private static boolean isDue(Monitor monitor, Catalog catalog, long time) {
    return monitor.dueAt() < time && !monitor.versions(catalog).isEmpty();
  }

  private void run(String name) {
    long snapshot = Futures.await(timeline.barrier());
    Catalog catalog = timeline.catalog();
    Monitor monitor = catalog.findMonitor(name);
    if (monitor == null || !isDue(monitor, catalog, snapshot)) {
      return;
    }
    MonitorDefinition definition = monitor.definition();
    List<MonitorResult> results = new ArrayList<>();
    for (int version : monitor.versions(catalog)) {
      results.addAll(
          new MonitorRun(definition, version, catalog, snapshot, shadow, baselines).results());
    }
    Model model = catalog.model(definition.model());
    ArtifactCheck artifact = ArtifactCheck.NOT_ASKED;
    Rehearsal rehearsal = null;
    if (definition.onFail() == MonitorDefinition.OnFail.ROLLBACK
        && results.stream().anyMatch(MonitorResult::failed)) {
      RollbackReadiness rollback =
          RollbackReadiness.of(catalog, model, definition.alias(), timeline.time());
      if (rollback.canary() == null && rollback.target() instanceof Integer target) {
        artifact = models.loadEverywhere(model.version(target));
        rehearsal = rehearsals.rehearse(rollback);
      }
    }
    int moves = model.alias(definition.alias()).moves().size();
    Command run =
        new Command.RecordMonitorRun(
            name, monitor.touchedAt(), moves, results, artifact, rehearsal);
    Futures.await(timeline.submit(Actor.CLUSTER, null, run)).result(Result.Done.class);
  }

  @Override
  public void close() {
    schedule.close();
  }
}
