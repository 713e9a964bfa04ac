package dev.furrow.faults;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.Times;
import dev.furrow.faults.check.Checker;
import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A history that is written by hand. Its clocks start at 0, and moments are in seconds. */
final class MadeUp {
  private final List<Op<?>> ops = new ArrayList<>();

  MadeUp() {
    at(0, new Fact.Began(History.FORMAT, "run", 1, 0, true, true)).at(0, new Fact.Audited());
  }

  static long seconds(int count) {
    return count * Times.SECOND;
  }

  MadeUp at(int moment, Fact fact) {
    return during(moment, moment, fact);
  }

  MadeUp during(int start, int end, Fact fact) {
    return with(new Op<>(seconds(start), seconds(end), null, null, null, fact));
  }

  MadeUp failing(int moment, ErrorCode error, Fact fact) {
    return with(new Op<>(seconds(moment), seconds(moment), null, error, "", fact));
  }

  MadeUp with(Op<?> op) {
    ops.add(op);
    return this;
  }

  /** What the checker holds against this history under one promise. */
  String objections(Promise promise) {
    return Checker.check(new History(ops)).examples().stream()
        .filter(line -> line.startsWith(promise.name()))
        .collect(Collectors.joining("\n"));
  }
}
