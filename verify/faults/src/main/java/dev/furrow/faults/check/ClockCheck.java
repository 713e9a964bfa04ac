package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.CLUSTER_TIME;

import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;

/** Holds every instant that a client saw against the recorder's own clock. */
final class ClockCheck {
  /** Only a wrong majority may take the time further off than this, and only by slowing it. */
  static final long MOST_ERROR = 10 * Times.SECOND;

  private ClockCheck() {}

  static void run(History history, Findings findings) {
    long zero = history.began().wallClock();
    WrongMajorities wrongMajorities = WrongMajorities.of(history);
    for (Op<?> op : history.all()) {
      long ahead = op.fact().instant() - (zero + op.end());
      long behind = zero + op.start() - op.fact().instant();
      if (ahead > MOST_ERROR) {
        findings.add(CLUSTER_TIME, op, "its instant is " + ahead / Times.SECOND + " s ahead");
      } else if (behind > MOST_ERROR
          && op.succeeded()
          && op.fact() instanceof Fact.Write
          && !wrongMajorities.overlap(op)) {
        findings.add(CLUSTER_TIME, op, "its instant is " + behind / Times.SECOND + " s behind");
      }
    }
  }
}
