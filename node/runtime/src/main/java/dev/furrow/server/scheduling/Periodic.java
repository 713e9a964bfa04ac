package dev.furrow.server.scheduling;

import dev.furrow.core.Repeated;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Repeats a step on a virtual thread. A step that fails is simply tried again. One that was under
 * way at a crash is left out for as long as the {@link CrashGuard} says.
 */
public final class Periodic implements AutoCloseable {
  private final Semaphore wakes = new Semaphore(0);
  private volatile boolean closed;

  public Periodic(String name, Duration pause, Runnable step) {
    this(name, pause, Duration.ZERO, step);
  }

  /** Before each pause it also rests for as long as given, unless it is woken. */
  public Periodic(String name, Duration pause, Duration rest, Runnable step) {
    start(name, pause, rest, () -> CrashGuard.OF_PROCESS.runUnlessPaused(Job.named(name), step));
  }

  private Periodic() {}

  /** For a small step that keeps the node itself safe. */
  public static Periodic neverPaused(String name, Duration pause, Runnable step) {
    return guardingItself(name, pause, Duration.ZERO, step);
  }

  /** For a step that asks the {@link CrashGuard} itself, since only a part of it may wait. */
  public static Periodic guardingItself(String name, Duration pause, Duration rest, Runnable step) {
    Periodic periodic = new Periodic();
    periodic.start(name, pause, rest, step);
    return periodic;
  }

  private void start(String name, Duration pause, Duration rest, Runnable step) {
    Thread.ofVirtual().name(name).start(() -> repeat(name, pause, rest, step));
  }

  public void wake() {
    wakes.release();
  }

  private void repeat(String name, Duration pause, Duration rest, Runnable step) {
    while (!closed) {
      try {
        var _ = wakes.tryAcquire(rest.toNanos(), TimeUnit.NANOSECONDS);
        Thread.sleep(pause);
        wakes.drainPermits();
        Repeated.attempt(name, () -> runQuietOnceClosed(step));
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private void runQuietOnceClosed(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      if (!closed) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
