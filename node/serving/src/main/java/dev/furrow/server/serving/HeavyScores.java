package dev.furrow.server.serving;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.furrow.core.FurrowException;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Has a live score that counts very many values exactly be answered or refused within a second. One
 * that has had its turn and proved too slow is refused untried for a while.
 */
final class HeavyScores {
  private static final Duration LIMIT = Duration.ofMillis(750);
  private static final Duration FAIR_TURN = LIMIT.dividedBy(3);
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
    long deadline = beganAt + LIMIT.toNanos();
    CompletableFuture<T> result =
        threads.run(ticket, () -> work.apply(startTurn(subject, deadline, ticket))).copy();
    // Its turn may not have come by then.
    CompletableFuture.delayedExecutor(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
        .execute(() -> result.completeExceptionally(refusal()));
    return result;
  }

  private Runnable startTurn(Object subject, long deadline, Ticket ticket) {
    boolean isFair = deadline - System.nanoTime() >= FAIR_TURN.toNanos();
    Runnable check =
        () -> {
          boolean isLate = System.nanoTime() - deadline >= 0;
          if (isLate && isFair) {
            tooSlow.put(subject, true);
          }
          if (isLate || isRefused(() -> subject)) {
            throw refusal();
          }
          ticket.check();
        };
    check.run();
    return check;
  }
}
