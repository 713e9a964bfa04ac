package dev.furrow.faults.check;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.List;
import java.util.Objects;

/** Checks a source's horizon and the reads around it, by docs/guides/erasure.md. */
record RetentionCheck(
    History history,
    List<Op<Fact.Horizon>> horizons,
    List<Fact.FleetingEvent> events,
    Findings findings) {
  static void run(History history, Findings findings) {
    var check =
        new RetentionCheck(
            history,
            history.succeeded(Fact.Horizon.class),
            history.facts(Fact.FleetingEvent.class),
            findings);
    check.horizons.forEach(check::judgeHorizon);
    history.all(Fact.FleetingRead.class).forEach(check::judgeRead);
  }

  private void judgeHorizon(Op<Fact.Horizon> op) {
    if (op.fact().time() < leastHorizon(op)) {
      findings.add(Promise.RETENTION, op, "the horizon went back");
    }
    if (op.fact().time() > allowedHorizon(op)) {
      findings.add(Promise.RETENTION, op, "the horizon is within the period");
    }
  }

  private void judgeRead(Op<Fact.FleetingRead> op) {
    Fact.FleetingRead read = op.fact();
    long from = read.time() - Fact.FleetingRead.WINDOW + 1;
    if (op.error() == ErrorCode.GONE && from >= greatestHorizon(op)) {
      findings.add(Promise.RETENTION, op, "it is gone, but its rows are retained");
    }
    if (!op.succeeded()) {
      return;
    }
    if (from < leastHorizon(op)) {
      findings.add(Promise.RETENTION, op, "it was answered over 5 s after its rows had ended");
    }
    long total =
        events.stream()
            .filter(event -> event.instant() <= read.asOf())
            .filter(event -> from <= event.time() && event.time() <= read.time())
            .mapToLong(Fact.FleetingEvent::amount)
            .sum();
    if (!Objects.equals(read.value(), total)) {
      findings.add(Promise.RETENTION, op, read + " should be " + total);
    }
  }

  /** What every node must have known of during a call. */
  private long leastHorizon(Op<?> call) {
    return horizons.stream()
        .filter(seen -> seen.end() < call.start() - ScoreCheck.MOST_STALE)
        .mapToLong(seen -> seen.fact().time())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  private long greatestHorizon(Op<?> call) {
    return horizons.stream()
        .filter(seen -> seen.start() > call.end() + ScoreCheck.MOST_STALE)
        .mapToLong(seen -> seen.fact().time())
        .reduce(allowedHorizon(call), Math::min);
  }

  private long allowedHorizon(Op<?> call) {
    return history.began().wallClock() + call.end() + ClockCheck.MOST_ERROR - Fact.Horizon.PERIOD;
  }
}
