package dev.furrow.core;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one way to repeat work. An executor's own schedule ends in silence at the first failure, so
 * {@code scripts/lint} bans it elsewhere.
 */
public final class Repeated {
  private static final Logger LOG = LoggerFactory.getLogger(Repeated.class);

  private Repeated() {}

  /** Runs the step after each pause, until the result is cancelled or the executor shuts down. */
  public static Future<?> on(
      ScheduledExecutorService executor, String name, Duration pause, Runnable step) {
    long nanos = pause.toNanos();
    return executor.scheduleWithFixedDelay(
        () -> attempt(name, step), nanos, nanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Runs the step once. An exception is logged, unless it only says to try again. An error goes to
   * the thread's handler, which halts a node.
   */
  public static void attempt(String name, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      if (!FurrowException.of(e).code().retryable()) {
        LOG.warn("The job {} failed, and will run again", name, e);
      }
    } catch (Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
