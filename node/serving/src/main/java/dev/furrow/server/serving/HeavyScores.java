package dev.furrow.server.serving;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.furrow.core.FurrowException;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a live score that counts very many values exactly be answered or refused within a second. One
 * whose own CPU time proves it too slow is refused untried for a while.
 */
final class HeavyScores {
  private static final Duration LIMIT = Duration.ofMillis(750);

  /** A late score that has run for less has met a pause or a crowd. */
  private static final Duration SLOW_BY_ITSELF = Duration.ofMillis(500);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Duration STAYS_REFUSED = Duration.ofMinutes(1);

  /** Above the clients' default. A caller that says it waits longer gets its answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Cache<Object, Boolean> tooSlow =
      Caffeine.newBuilder()
          .maximumSize(1_000)
          .expireAfterWrite(STAYS_REFUSED)
          .scheduler(Scheduler.systemScheduler())
          .build();

  static boolean isPatient(Ticket ticket, long nanoTime) {
    return ticket.statedTimeoutAt(nanoTime) > PATIENCE.toNanos();
  }

  boolean isRefused(Supplier<Object> subject) {
    return tooSlow.estimatedSize() > 0 && tooSlow.getIfPresent(subject.get()) != null;
  }

  static FurrowException refusal() {
    return FurrowException.refused(
        "this entity has too many different values for an exact count_distinct, mode, percentile or latest_per"
            + " in a live score; use approx_distinct or approx_percentile, "
            + "or give a Furrow-Timeout of over 5 s");
  }

  /**
   * @param beganAt the {@code nanoTime} when the score left its event loop
   * @param work gets a check to run all through it
   */
  <T> CompletableFuture<T> run(
      Object subject, long beganAt, FairPool threads, Ticket ticket, Function<Runnable, T> work) {
    Turn turn = new Turn(subject, beganAt + LIMIT.toNanos(), ticket);
    CompletableFuture<T> result = threads.run(ticket, () -> turn.take(work)).copy();
    // Its turn may not have come by then.
    CompletableFuture.delayedExecutor(turn.deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
        .execute(() -> result.completeExceptionally(turn.isTooSlow() ? refusal() : tooLate()));
    return result;
  }

  /** To try another copy too would pass the second. */
  private static FurrowException tooLate() {
    return FurrowException.unavailable(
            "this node was too busy to count this entity's many different values in 750 ms;"
                + " try again, or give a Furrow-Timeout of over 5 s")
        .onEveryNode();
  }

  /** One score's time on a thread. Once begun, it goes on until it ends or proves too slow. */
  private final class Turn {
    private final Object subject;
    private final long deadline;
    private final Ticket ticket;
    private long ranBefore;
    private volatile @Nullable Thread thread;

    Turn(Object subject, long deadline, Ticket ticket) {
      this.subject = subject;
      this.deadline = deadline;
      this.ticket = ticket;
    }

    <T> T take(Function<Runnable, T> work) {
      check();
      if (isLate()) {
        throw tooLate();
      }
      ranBefore = THREADS.getCurrentThreadCpuTime();
      thread = Thread.currentThread();
      try {
        return work.apply(this::check);
      } finally {
        thread = null;
      }
    }

    boolean isTooSlow() {
      if (isLate()
          && thread instanceof Thread running
          && THREADS.getThreadCpuTime(running.threadId()) - ranBefore >= SLOW_BY_ITSELF.toNanos()) {
        tooSlow.put(subject, true);
      }
      return isRefused(() -> subject);
    }

    private boolean isLate() {
      return System.nanoTime() - deadline >= 0;
    }

    private void check() {
      if (isTooSlow()) {
        throw refusal();
      }
      ticket.check();
    }
  }
}
