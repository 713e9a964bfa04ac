package dev.furrow.faults.nemesis;

import dev.furrow.faults.workload.Pace;
import dev.furrow.local.Daemon;
import java.time.Duration;

/** Starves a process, by freezing it for most of each tenth of a second. */
final class Throttle {
  private static final Duration PERIOD = Duration.ofMillis(100);

  private Throttle() {}

  /** Sending the two signals takes a few milliseconds, so the share is not exact. */
  static void run(Daemon process, int percentRunning, Duration length) {
    Duration running = PERIOD.multipliedBy(percentRunning).dividedBy(100);
    for (long end = System.nanoTime() + length.toNanos(); System.nanoTime() < end; ) {
      process.pause();
      Pace.sleep(PERIOD.minus(running));
      process.resume();
      Pace.sleep(running);
    }
  }
}
