package dev.furrow.server.serving;

import dev.furrow.core.Times;
import dev.furrow.timeline.Timeline;
import java.time.Duration;

/** Callers need a while to come back to a node that has no {@link RecentCalls} on its disk. */
final class FirstMinute {
  private static final Duration LENGTH = Duration.ofMinutes(1);
  private static final Duration CURRENT = Duration.ofSeconds(5);

  private final boolean remembers;
  private volatile long beganNanos;
  private volatile long beganAt = Times.NEVER;

  /** It begins once the node is current, and so can answer callers. */
  FirstMinute(Timeline timeline, boolean remembers) {
    this.remembers = remembers;
    timeline.subscribe(
        _ -> {
          long time = timeline.time();
          if (beganAt == Times.NEVER && timeline.proofAgeNanos(time) < CURRENT.toNanos()) {
            beganNanos = System.nanoTime();
            beganAt = time;
          }
        });
  }

  /** Callers from before this time may not have been heard yet. */
  long forgottenBefore() {
    long at = beganAt;
    boolean isOver = at != Times.NEVER && System.nanoTime() - beganNanos > LENGTH.toNanos();
    return remembers || isOver ? Times.BEGINNING : at;
  }
}
