package dev.furrow.store.pacing;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One thread's work for a beat of the streams, which gives up its core between short steps.
 *
 * <p>Linux often wakes a thread on a busy core, and then lets the other run on for milliseconds,
 * whatever their priorities. Unlike {@link Background} work, a burst never sleeps, so it loses no
 * time on a core of its own. See journal/bursts.md.
 */
public final class Burst {
  /** About the longest that an event loop, or the kernel's work for the network, waits for one. */
  static final long STEP_NANOS = Duration.ofNanos(250_000).toNanos();

  /** Events are waiting, so a burst that has given away this much keeps its core. */
  static final long MOST_GIVEN_NANOS = Duration.ofMillis(12).toNanos();

  private static final ScopedValue<Burst> OF_THREAD = ScopedValue.newInstance();

  private final LongSupplier clock;
  private final Runnable yielding;
  private long yieldsAt;
  private long givenNanos;

  Burst(LongSupplier clock, Runnable yielding) {
    this.clock = clock;
    this.yielding = yielding;
    // It may have taken the core from another as it woke.
    yieldsAt = clock.getAsLong();
  }

  /** Runs work that is not behind. On a node without requests, it never gives way. */
  @SuppressWarnings("ThreadPriorityCheck") // Only the time of requests depends on the yield.
  public static <T> T call(Supplier<T> work) {
    return Background.isBesideRequests(System.nanoTime())
        ? new Burst(System::nanoTime, Thread::yield).perform(work)
        : work.get();
  }

  /** As {@link #call}, for work without a result. */
  public static void run(Runnable work) {
    var _ =
        call(
            () -> {
              work.run();
              return true;
            });
  }

  <T> T perform(Supplier<T> work) {
    return ScopedValue.where(OF_THREAD, this).call(work::get);
  }

  /**
   * Call it several times in each step, and never with a lock that requests need. Outside a burst
   * it does nothing.
   */
  public static void giveWay() {
    if (OF_THREAD.isBound()) {
      OF_THREAD.get().yieldIfDue();
    }
  }

  private void yieldIfDue() {
    long now = clock.getAsLong();
    if (now - yieldsAt >= 0 && givenNanos < MOST_GIVEN_NANOS) {
      yielding.run();
      long backAt = clock.getAsLong();
      givenNanos += backAt - now;
      yieldsAt = backAt + STEP_NANOS;
    }
  }
}
