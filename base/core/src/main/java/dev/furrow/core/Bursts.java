package dev.furrow.core;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Has the threads that read, send, log and apply a {@link StreamBeat beat}'s rows give up their
 * cores between short steps.
 *
 * <p>Linux often wakes a thread on a busy core, and then lets the other run on for milliseconds,
 * whatever their priorities. These threads never sleep for it, so they lose no time on a core of
 * their own. See journal/bursts.md.
 */
public final class Bursts {
  /** About the longest that an event loop waits for one of them. */
  static final long STEP_NANOS = Duration.ofNanos(250_000).toNanos();

  /** Events are waiting, so a thread that has given away this much of a beat keeps its core. */
  static final long MOST_GIVEN_NANOS = Duration.ofMillis(12).toNanos();

  /** On a crowded machine one yield can outlast a beat, so it keeps it in proportion. */
  private static final int KEPT_FOR_EACH_GIVEN = 5;

  /** The process may have been frozen in the yield. */
  private static final long LONGEST_KEPT_NANOS = Duration.ofSeconds(10).toNanos();

  @SuppressWarnings("ThreadPriorityCheck") // Only the time of requests depends on the yield.
  private static final ThreadLocal<Bursts> OF_THREAD =
      ThreadLocal.withInitial(() -> new Bursts(System::nanoTime, Thread::yield));

  private static volatile long wantedUntil = System.nanoTime();

  private final LongSupplier clock;
  private final Runnable yielding;
  private long yieldsAt;
  private long beatEndsAt;
  private long givenNanos;

  Bursts(LongSupplier clock, Runnable yielding) {
    this.clock = clock;
    this.yielding = yielding;
    yieldsAt = beatEndsAt = clock.getAsLong();
  }

  /** The governor renews this while the node has requests, and no stream is behind. */
  public static void giveWayUntil(long nanoTime) {
    wantedUntil = nanoTime;
  }

  /**
   * Call it at least once a step, and never on a loop that serves or with a lock that one needs.
   */
  public static void giveWay() {
    OF_THREAD.get().yieldIfDue(wantedUntil);
  }

  void yieldIfDue(long until) {
    long now = clock.getAsLong();
    if (now - yieldsAt < 0 || now - until >= 0) {
      return;
    }
    if (now - beatEndsAt >= 0) {
      beatEndsAt = now + StreamBeat.PERIOD_NANOS;
      givenNanos = 0;
    }
    yielding.run();
    long backAt = clock.getAsLong();
    givenNanos += backAt - now;
    long kept = Math.min(KEPT_FOR_EACH_GIVEN * givenNanos, LONGEST_KEPT_NANOS);
    yieldsAt = backAt + (givenNanos < MOST_GIVEN_NANOS ? STEP_NANOS : kept);
  }
}
