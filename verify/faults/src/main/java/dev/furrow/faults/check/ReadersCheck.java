package dev.furrow.faults.check;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds what an outsider got against the {@code readers} of that time, by docs/guides/access.md.
 */
final class ReadersCheck {
  private ReadersCheck() {}

  static boolean isDenial(Op<?> op) {
    return op.fact() instanceof Fact.Peek && op.error() == ErrorCode.FORBIDDEN;
  }

  static void run(History history, Findings findings) {
    List<Op<Fact.Readers>> changes = history.succeeded(Fact.Readers.class);
    Set<Boolean> tried = new HashSet<>();
    for (Op<Fact.Peek> op : history.all(Fact.Peek.class)) {
      Set<Boolean> rules = rulesDuring(op, changes);
      if (rules.size() == 1 && (op.succeeded() || isDenial(op))) {
        tried.addAll(rules);
        if (!rules.contains(op.succeeded())) {
          findings.add(
              Promise.READERS,
              op,
              op.fact().path() + (op.succeeded() ? " answered an outsider" : " refused a reader"));
        }
      }
    }
    if (!changes.isEmpty() && tried.size() < 2) {
      findings.add(Promise.COVERAGE, "a team was not judged both among the readers and outside");
    }
  }

  /** Whether the table was open, by each rule that a node may have gone by. */
  private static Set<Boolean> rulesDuring(Op<?> call, List<Op<Fact.Readers>> changes) {
    Set<Boolean> rules = new HashSet<>();
    for (Op<Fact.Readers> change : changes) {
      if (change.end() < call.start() - ScoreCheck.MOST_STALE) {
        rules.clear();
      }
      if (change.start() <= call.end()) {
        rules.add(change.fact().open());
      }
    }
    return rules;
  }
}
