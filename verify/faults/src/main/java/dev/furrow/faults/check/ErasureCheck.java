package dev.furrow.faults.check;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.List;
import java.util.Objects;

/** Checks the reads of erased entities, by the rules of docs/guides/erasure.md. */
record ErasureCheck(
    List<Op<Fact.Erasure>> erasures, List<Fact.LeaverEvent> events, Findings findings) {
  static void run(History history, Findings findings) {
    ErasureCheck check =
        new ErasureCheck(
            history.succeeded(Fact.Erasure.class), history.facts(Fact.LeaverEvent.class), findings);
    history.all(Fact.LeaverRead.class).forEach(check::judge);
    history.all().stream()
        .filter(op -> op.error() == ErrorCode.GONE && !(op.fact() instanceof Fact.LeaverRead))
        .filter(op -> !(op.fact() instanceof Fact.FleetingRead))
        .forEach(op -> findings.add(Promise.ERASURE, op, "it is gone, but was never erased"));
  }

  private void judge(Op<Fact.LeaverRead> op) {
    Fact.LeaverRead read = op.fact();
    List<Op<Fact.Erasure>> own =
        erasures.stream().filter(one -> one.fact().entity() == read.entity()).toList();
    List<Op<Fact.Erasure>> later =
        own.stream().filter(one -> one.fact().instant() > read.asOf()).toList();
    if (op.error() == ErrorCode.GONE && later.stream().noneMatch(one -> one.start() <= op.end())) {
      findings.add(Promise.ERASURE, op, "it is gone, but was not erased since");
    }
    if (!op.succeeded()) {
      return;
    }
    if (later.stream().anyMatch(one -> one.end() < op.start() - ScoreCheck.MOST_STALE)) {
      findings.add(Promise.ERASURE, op, "it was answered over 5 s after its erasure");
    }
    long erasedAt =
        own.stream()
            .mapToLong(one -> one.fact().instant())
            .filter(instant -> instant <= read.asOf())
            .max()
            .orElse(0);
    long total =
        events.stream()
            .filter(event -> event.entity() == read.entity())
            .filter(event -> event.instant() <= read.asOf() && event.time() > erasedAt)
            .mapToLong(Fact.LeaverEvent::amount)
            .distinct()
            .sum();
    if (!Objects.equals(read.value(), total) || (erasedAt != 0 && !read.degraded())) {
      findings.add(
          Promise.ERASURE, op, read + " should be " + total + (erasedAt != 0 ? ", degraded" : ""));
    }
  }
}
