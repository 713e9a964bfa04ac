package dev.furrow.server.scheduling;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An event loop's claim to a request. While the request waits there, for its turn or the disk,
 * another loop may take it away and start it over.
 *
 * <p>Invariant: it is either finished or taken away, and never both.
 */
final class Claim {
  private static final int FINISHED = -1;
  private static final int TAKEN_AWAY = -2;

  /** One of the two, or else the number of its waits. The first is for its turn. */
  private final AtomicInteger state = new AtomicInteger(1);

  /** Only whoever ends the claim touches it. */
  private @Nullable Runnable restart;

  Claim(Runnable restart) {
    this.restart = restart;
  }

  void beginWait() {
    state.updateAndGet(waits -> waits < 0 ? waits : waits + 1);
  }

  /** Returns false if it was taken away meanwhile. */
  boolean endWait() {
    return state.updateAndGet(waits -> waits < 0 ? waits : waits - 1) != TAKEN_AWAY;
  }

  /** Starts the request over on this thread, if it waits. */
  void takeAway() {
    if (state.getAndUpdate(waits -> waits > 0 ? TAKEN_AWAY : waits) > 0) {
      Runnable step = requireNonNull(restart);
      restart = null;
      step.run();
    }
  }

  /** Returns false if it was taken away, so that this outcome must be dropped. */
  boolean finish() {
    boolean isKept = state.updateAndGet(now -> now == TAKEN_AWAY ? now : FINISHED) == FINISHED;
    if (isKept) {
      restart = null; // Its loop remembers it for a while, and must not keep the answer alive.
    }
    return isKept;
  }

  boolean wasTakenAway() {
    return state.get() == TAKEN_AWAY;
  }
}
