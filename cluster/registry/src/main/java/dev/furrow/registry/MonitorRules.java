package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.Canary;
import dev.furrow.catalog.monitors.Baseline;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.monitors.MonitorAttempt;
import dev.furrow.catalog.monitors.MonitorDefinition;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.core.FurrowException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Who may define a monitor, and when one moves an alias. Invariants:
 *
 * <ul>
 *   <li>A run and its rollback are one entry, which counts only if neither the monitor nor the
 *       alias has changed since the run began. So a run that two leaders make, or one sends twice,
 *       counts once.
 *   <li>Between two promotions, all of an alias's monitors together move it at most once.
 *   <li>Only the version that failed is taken away, never one that a rollback brought back, and
 *       never by force.
 * </ul>
 */
final class MonitorRules {
  private MonitorRules() {}

  static void define(ApplyPlan plan, MonitorDefinition declared) {
    Deliberation deliberation = plan.deliberation;
    String subject = "monitor " + declared.name();
    Monitor before = deliberation.catalog.findMonitor(declared.name());
    boolean retired = declared.checks().isEmpty();
    if (before == null ? retired : before.definition().equals(declared)) {
      return;
    }
    deliberation.actor.require(
        Role.MODEL_OWNER, (before == null ? declared : before.definition()).team(), subject);
    if (retired) {
      deliberation.change(new Change.RemoveMonitor(declared.name()));
      plan.record(subject, List.of("retired"));
      return;
    }
    if (declared.onFail() == MonitorDefinition.OnFail.ROLLBACK) {
      // It acts with its team's rights, which nobody else may lend it.
      deliberation.actor.require(Role.MODEL_OWNER, declared.team(), subject);
      if (deliberation.catalog.findModel(declared.model()) != null) {
        ModelRules.owned(deliberation, declared.model());
      }
    }
    List<MonitorResult> results =
        before == null || !before.definition().model().equals(declared.model())
            ? List.of()
            : before.results();
    deliberation.change(
        new Change.PutMonitor(
            new Monitor(
                declared, deliberation.time, deliberation.actor.administrator(), results, null)));
    plan.record(
        subject,
        List.of(
            "%s with the checks %s, and on_fail %s"
                .formatted(
                    before == null ? "created" : "changed,",
                    declared.checks().stream().map(Check::name).collect(Collectors.joining(", ")),
                    declared.onFail().name().toLowerCase(Locale.ROOT))));
  }

  static Result keep(Deliberation deliberation, Baseline baseline) {
    deliberation.change(new Change.PutBaseline(baseline));
    return deliberation.done();
  }

  static Result record(Deliberation deliberation, Command.RecordMonitorRun run) {
    Monitor monitor = deliberation.catalog.findMonitor(run.name());
    if (monitor == null || monitor.touchedAt() != run.touchedAt()) {
      return deliberation.done();
    }
    if (run.attempt() instanceof MonitorAttempt attempt) {
      deliberation.change(new Change.PutMonitorAttempt(run.name(), attempt));
      return deliberation.done();
    }
    MonitorDefinition definition = monitor.definition();
    Alias alias = deliberation.catalog.model(definition.model()).alias(definition.alias());
    if (alias.moves().size() != run.moves()) {
      if (monitor.attempt() != null) {
        // It has ended, so the next need not wait.
        deliberation.change(new Change.PutMonitorAttempt(run.name(), null));
      }
      return deliberation.done();
    }
    Map<Integer, String> actions = new HashMap<>();
    List<MonitorResult> results = new ArrayList<>();
    for (MonitorResult result : run.results()) {
      results.add(
          result.failed() && definition.onFail() == MonitorDefinition.OnFail.ROLLBACK
              ? result.with(
                  actions.computeIfAbsent(
                      result.version(), _ -> act(deliberation, monitor, alias, result, run)))
              : result);
    }
    deliberation.change(new Change.AddMonitorRun(run.name(), results));
    // Results age out, so the start of each spell of failures is audited.
    if (monitor.status(deliberation.catalog) != Monitor.Status.FAILING) {
      results.stream()
          .filter(MonitorResult::failed)
          .findFirst()
          .ifPresent(
              failure ->
                  deliberation.audit(
                      "monitor_failed", definition.model(), describe(monitor, failure), null));
    }
    return deliberation.done();
  }

  /** Rolls back if it may, and says what came of that. */
  private static String act(
      Deliberation deliberation,
      Monitor monitor,
      Alias alias,
      MonitorResult failure,
      Command.RecordMonitorRun run) {
    if (objection(alias, failure.version()) instanceof String why) {
      return "no rollback: " + why;
    }
    MonitorDefinition definition = monitor.definition();
    Deliberation own =
        new Deliberation(
            deliberation.catalog, deliberation.time, monitor.actor(), deliberation.level());
    var rollback =
        new Command.Rollback(
            definition.model(),
            definition.alias(),
            null,
            null,
            describe(monitor, failure),
            false,
            run.artifact(),
            run.rehearsal());
    try {
      int target = AliasRules.rollback(own, rollback).as(Result.Moved.class).version();
      own.changes().forEach(deliberation::change);
      return alias.canary() != null ? "ended the canary" : "rolled back to version " + target;
    } catch (FurrowException refusal) {
      return "no rollback: %.1000s".formatted(refusal.getMessage());
    }
  }

  private static @Nullable String objection(Alias alias, int failing) {
    if (alias.canary() instanceof Canary canary) {
      return canary.version() == failing ? null : "it would only end the canary";
    }
    if (alias.moves().reversed().stream()
        .takeWhile(move -> move.kind() != AliasMove.Kind.PROMOTE)
        .anyMatch(Monitor::made)) {
      return "a monitor has moved the alias once already since its last full promotion";
    }
    return alias.turns().getLast().kind() == AliasMove.Kind.ROLLBACK
        ? "a rollback brought this version back"
        : null;
  }

  private static String describe(Monitor monitor, MonitorResult failure) {
    return "version %d failed %s of monitor %s: %.300s"
        .formatted(
            failure.version(), failure.check(), monitor.definition().name(), failure.evidence());
  }
}
