package dev.furrow.server.monitors;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.monitors.MonitorAttempt;
import dev.furrow.catalog.monitors.MonitorDefinition;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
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
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.serving.Refusals;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the monitors that are due, a few at a time, on the registry's leader. It only gathers
 * evidence: the registry decides what follows.
 */
public final class Monitors implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Monitors.class);

  /**
   * A run holds a page of the log and a few samples, so all together keep to a fixed part of the
   * heap.
   */
  private static final int AT_ONCE = Math.clamp(Runtime.getRuntime().maxMemory() >> 27, 2, 4);

  private static final int MOST_WAITING = 4_096;

  private final Timeline timeline;
  private final ShadowReplay shadow;
  private final Baselines baselines;
  private final Models models;
  private final Rehearsals rehearsals;
  private final Accounts accounts;
  private final ObjIntConsumer<Model> fetchFirst;
  private final FairPool threads =
      FairPool.patient(AT_ONCE, MOST_WAITING, Background.BULK.threads("monitor"));
  private final MonitorTurns turns = new MonitorTurns(AT_ONCE);

  /** The runs that failed here. The registry may have been out of reach, and not know of them. */
  private final Map<String, MonitorAttempt> failures = new ConcurrentHashMap<>();

  private final Periodic schedule;

  public Monitors(
      Timeline timeline,
      ShadowReplay shadow,
      Baselines baselines,
      Models models,
      Rehearsals rehearsals,
      Accounts accounts,
      ObjIntConsumer<Model> fetchFirst) {
    this.accounts = accounts;
    this.fetchFirst = fetchFirst;
    this.timeline = timeline;
    this.shadow = shadow;
    this.baselines = baselines;
    this.models = models;
    this.rehearsals = rehearsals;
    schedule = new Periodic("monitors", Duration.ofMillis(500), this::runWhatIsDue);
  }

  private void runWhatIsDue() {
    if (!timeline.isLeader()) {
      return;
    }
    // Read first, since a run leaves it only once the catalog shows how it ended.
    Set<String> underWay = turns.running();
    long now = timeline.time();
    Catalog catalog = timeline.catalog();
    failures.keySet().removeIf(name -> catalog.findMonitor(name) == null);
    for (Monitor monitor :
        catalog.monitors().stream().sorted(Comparator.comparingLong(Monitor::dueAt)).toList()) {
      MonitorDefinition definition = monitor.definition();
      if (underWay.contains(definition.name())) {
        continue;
      }
      if (lastAttempt(monitor) instanceof MonitorAttempt last
          && last.unended() > 0
          && !last.equals(last.lost())) {
        note(monitor, last.lost());
      } else if (isDue(monitor, catalog, now)) {
        start(definition.name(), definition.team());
      }
    }
  }

  private void start(String name, String team) {
    Ticket ticket = Ticket.forChange(accounts.ofTeam(team));
    Ticket measuring = ticket.forAttempt();
    if (turns.begin(name, team, System.nanoTime(), measuring::cancel)) {
      var _ =
          threads
              .run(ticket, () -> ticket.call(() -> attempt(name, measuring)))
              .whenComplete(
                  (hasResults, failure) ->
                      turns.end(name, System.nanoTime(), failure == null && hasResults));
    }
  }

  private @Nullable MonitorAttempt lastAttempt(Monitor monitor) {
    MonitorAttempt stored = monitor.attempt();
    return failures.get(monitor.definition().name()) instanceof MonitorAttempt own
            && own.at() >= (stored == null ? monitor.touchedAt() : stored.at())
        ? own
        : stored;
  }

  private boolean isDue(Monitor monitor, Catalog catalog, long time) {
    return monitor.dueAt() < time
        && !monitor.versions(catalog).isEmpty()
        && !(lastAttempt(monitor) instanceof MonitorAttempt last && time < last.nextAt());
  }

  private void note(Monitor monitor, MonitorAttempt attempt) {
    Command note = Command.RecordMonitorRun.of(monitor, attempt);
    Futures.await(timeline.submit(Actor.CLUSTER, null, note)).result(Result.Done.class);
  }

  /** Says whether it gave results. Only its measuring is ever cut short, and no rollback. */
  private boolean attempt(String name, Ticket measuring) {
    long snapshot = Futures.await(timeline.barrier());
    Catalog catalog = timeline.catalog();
    Monitor monitor = catalog.findMonitor(name);
    if (monitor == null || !isDue(monitor, catalog, snapshot) || !timeline.isLeader()) {
      return false;
    }
    try {
      note(monitor, MonitorAttempt.begunAfter(lastAttempt(monitor), snapshot));
      record(monitor, catalog, measuring.call(() -> measure(monitor, catalog, snapshot)));
      return true;
    } catch (RuntimeException e) {
      if (measuring.whyEnded() != null) {
        note(monitor, new MonitorAttempt(timeline.time(), 0, null));
        return false;
      }
      LOG.warn("The monitor {} could not run, and will be tried again: {}", name, e.toString());
      MonitorAttempt failed =
          MonitorAttempt.failed(timeline.time(), Refusals.withoutValues(FurrowException.of(e)));
      failures.put(name, failed);
      note(monitor, failed);
      return false;
    }
  }

  private List<MonitorResult> measure(Monitor monitor, Catalog catalog, long snapshot) {
    MonitorDefinition definition = monitor.definition();
    List<MonitorResult> results = new ArrayList<>();
    for (int version : monitor.versions(catalog)) {
      results.addAll(
          new MonitorRun(definition, version, catalog, snapshot, shadow, baselines).results());
    }
    return results;
  }

  private void record(Monitor monitor, Catalog catalog, List<MonitorResult> results) {
    MonitorDefinition definition = monitor.definition();
    Model model = catalog.model(definition.model());
    ArtifactCheck artifact = ArtifactCheck.NOT_ASKED;
    Rehearsal rehearsal = null;
    if (definition.onFail() == MonitorDefinition.OnFail.ROLLBACK
        && results.stream().anyMatch(MonitorResult::failed)) {
      RollbackReadiness rollback =
          RollbackReadiness.of(catalog, model, definition.alias(), timeline.time());
      if (rollback.canary() == null && rollback.target() instanceof Integer target) {
        artifact = models.loadEverywhere(model.version(target));
        rehearsal = rehearse(model, target, rollback);
      }
    }
    int moves = model.alias(definition.alias()).moves().size();
    Command run =
        new Command.RecordMonitorRun(
            definition.name(), monitor.touchedAt(), moves, results, artifact, rehearsal, null);
    Futures.await(timeline.submit(Actor.CLUSTER, null, run)).result(Result.Done.class);
  }

  /** The failure is recorded even if the target's history has yet to be fetched. */
  private Rehearsal rehearse(Model model, int target, RollbackReadiness rollback) {
    try {
      fetchFirst.accept(model, target);
    } catch (FurrowException lacking) {
      return new Rehearsal(
          rollback.version(), target, List.of(), List.of(lacking.getMessage()), List.of());
    }
    return rehearsals.rehearse(rollback);
  }

  @Override
  public void close() {
    schedule.close();
    threads.close();
  }
}
