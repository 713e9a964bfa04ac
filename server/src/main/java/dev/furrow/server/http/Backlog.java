package dev.furrow.server.http;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Refuses an event loop's work when it has more than it can do.
 *
 * <p>Waiting requests lie unseen in the sockets, but a loop reads all of those in one round, so a
 * round's length is how long the next one's have waited. As in CoDel, a burst or a pause is waited
 * out, and only a queue that stands is cut short.
 */
final class Backlog {
  static final Duration LONGEST_ROUND = Duration.ofMillis(50);
  static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A long round of fewer requests means a slow machine or slow requests, not too many. */
  static final int FEW_REQUESTS = 64;

  private final Executor afterRound;
  private final LongSupplier nanoClock;
  private long roundBegan;
  private int requests;
  private boolean standing;
  private long standingSince;

  /** Only the loop's own thread may use this. It runs {@code afterRound}'s tasks between rounds. */
  Backlog(Executor afterRound, LongSupplier nanoClock) {
    this.afterRound = afterRound;
    this.nanoClock = nanoClock;
  }

  /** Throws OVERLOADED if the request that arrived {@code now} should not be worked on. */
  void admit(long now) {
    if (requests++ == 0) {
      roundBegan = now;
      afterRound.execute(this::endRound);
    }
    if (standing && isOverlong(now) && now - standingSince > PATIENCE.toNanos()) {
      throw new FurrowException(
          ErrorCode.OVERLOADED, "this node gets more requests than it can answer; try another");
    }
  }

  private void endRound() {
    long now = nanoClock.getAsLong();
    if (!standing) {
      standingSince = now;
    }
    standing = isOverlong(now);
    requests = 0;
  }

  private boolean isOverlong(long now) {
    return requests > FEW_REQUESTS && now - roundBegan > LONGEST_ROUND.toNanos();
  }
}
