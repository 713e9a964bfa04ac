package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.AUDIT_LOG;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Op;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the audit log, as it is in the end, against the changes and against earlier glances. */
final class AuditLogCheck {
  private static final Set<String> ALWAYS_RECORDED =
      Set.of("rollback", "override", "publish_load", "revert_load");

  private record Change(long time, String action, String subject) {}

  private final History history;
  private final Findings findings;
  private final Set<Fact.CanaryMove> idleCanaryMoves;
  private final String run;
  private final Map<Long, String> targetsByLoad = new HashMap<>();

  AuditLogCheck(History history, Findings findings, Set<Fact.CanaryMove> idleCanaryMoves) {
    this.idleCanaryMoves = idleCanaryMoves;
    this.history = history;
    this.findings = findings;
    run = history.began().run();
    history
        .facts(Fact.Batch.class)
        .forEach(batch -> targetsByLoad.put(batch.id(), batch.table().targetIn(run)));
  }

  void run() {
    for (Fact.AuditLog log : history.facts(Fact.AuditLog.class)) {
      if (log.whole()) {
        hasEachChangeOnce(log);
        hasWhatItShowed(new HashSet<>(log.entries()));
      }
    }
  }

  private void hasEachChangeOnce(Fact.AuditLog log) {
    Map<Change, Integer> unexplained = new HashMap<>();
    log.entries()
        .forEach(
            e -> unexplained.merge(new Change(e.time(), e.action(), e.subject()), 1, Integer::sum));
    for (Op<?> op : history.all()) {
      Change change = op.succeeded() ? changeBy(op.fact()) : null;
      if (change != null) {
        Integer times = unexplained.remove(change);
        boolean idle = mayBeIdle(op.fact());
        if (times == null ? !idle : times != 1) {
          findings.add(
              AUDIT_LOG, op, change + " is logged " + (times == null ? 0 : times) + " times");
        }
      }
    }
    unexplained.keySet().stream()
        .filter(this::wouldBeInTheHistory)
        .forEach(change -> findings.add(AUDIT_LOG, "no caller was told of " + change));
  }

  private boolean mayBeIdle(Fact fact) {
    return (fact instanceof Fact.Move move && move.version() == move.previous())
        || (fact instanceof Fact.CanaryMove canary && idleCanaryMoves.contains(canary));
  }

  private @Nullable Change changeBy(Fact fact) {
    return switch (fact) {
      case Fact.Move move ->
          new Change(
              move.instant(), move.rollback() ? "rollback" : "promote", move.model().nameIn(run));
      case Fact.GapMove move ->
          new Change(
              move.instant(), move.rollback() ? "rollback" : "promote", Fact.GapMove.modelIn(run));
      case Fact.CanaryMove move ->
          new Change(
              move.instant(),
              move.asked() != 0 && move.share() == 0 ? "rollback" : move.action(),
              Fact.CanaryMove.modelIn(run));
      case Fact.GateResult result ->
          new Change(result.instant(), "record_gate_result", Model.MOVING.nameIn(run));
      case Fact.Tolerance override ->
          new Change(override.instant(), "override", override.feed().modelIn(run, false));
      case Fact.Batch batch when batch.instant() != 0 ->
          new Change(batch.instant(), "publish_load", batch.table().targetIn(run));
      case Fact.Revert revert ->
          new Change(revert.instant(), "revert_load", targetsByLoad.getOrDefault(revert.id(), ""));
      default -> null;
    };
  }

  /** The set-up's gate results and lasting promotions are not, nor are monitors' rollbacks. */
  private boolean wouldBeInTheHistory(Change change) {
    return change.action().equals("promote")
        ? Stream.of(Model.values())
            .anyMatch(m -> m.moves() && m.nameIn(run).equals(change.subject()))
        : ALWAYS_RECORDED.contains(change.action())
            && change.subject().startsWith(run + "_")
            && !Fact.MonitoredMoves.modelsIn(run).contains(change.subject());
  }

  private void hasWhatItShowed(Set<Fact.AuditEntry> kept) {
    for (Op<Fact.AuditLog> glance : history.succeeded(Fact.AuditLog.class)) {
      glance.fact().entries().stream()
          .filter(entry -> !kept.contains(entry))
          .forEach(entry -> findings.add(AUDIT_LOG, glance, entry + " was edited or dropped"));
    }
  }
}
