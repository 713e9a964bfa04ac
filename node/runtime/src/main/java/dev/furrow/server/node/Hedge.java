package dev.furrow.server.node;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks nodes in turn, moving on when one fails or is slow, and takes the first answer. The attempts
 * that are still under way are then cancelled.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome ends up in `result`.
final class Hedge<R> {
  private final List<String> nodes;
  private final BooleanSupplier worthRetrying;
  private final Function<String, CompletableFuture<R>> ask;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final AtomicInteger asked = new AtomicInteger();
  private final AtomicInteger failed = new AtomicInteger();
  private final AtomicReference<FurrowException> mostTelling = new AtomicReference<>();
  private final Map<String, CompletableFuture<R>> attempts = new ConcurrentHashMap<>();

  private Hedge(
      List<String> nodes,
      BooleanSupplier worthRetrying,
      Function<String, CompletableFuture<R>> ask) {
    this.nodes = nodes;
    this.worthRetrying = worthRetrying;
    this.ask = ask;
  }

  /**
   * @param worthRacing asked of the latest node each time that {@code patience} runs out, if
   *     another is left
   * @param worthRetrying asked when a node has refused for being busy or behind, if another is left
   * @param silent asked then of each node that has yet to answer; nobody waits for those alone
   * @param whyEnded asked then too; once it gives a reason, that is the answer
   */
  static <R> CompletableFuture<R> race(
      List<String> nodes,
      Duration patience,
      Predicate<String> worthRacing,
      BooleanSupplier worthRetrying,
      Predicate<String> silent,
      Supplier<@Nullable FurrowException> whyEnded,
      Function<String, CompletableFuture<R>> ask) {
    Hedge<R> hedge = new Hedge<>(nodes, worthRetrying, ask);
    hedge.askNext();
    if (!hedge.result.isDone()) {
      Runnable check =
          () -> {
            if (whyEnded.get() instanceof FurrowException ended) {
              hedge.fail(ended);
              return;
            }
            int asked = hedge.asked.get();
            if (asked < nodes.size() && worthRacing.test(nodes.get(asked - 1))) {
              hedge.askNext();
            }
            hedge.giveUpIfOnlyLeft(silent);
          };
      long nanos = patience.toNanos();
      // An event loop's own timer wakes no other thread.
      ScheduledExecutorService timers =
          Objects.requireNonNullElse(
              ThreadExecutorMap.currentExecutor(), ForkJoinPool.commonPool());
      Future<?> timer = timers.scheduleWithFixedDelay(check, nanos, nanos, TimeUnit.NANOSECONDS);
      hedge.result.whenComplete(
          (_, _) -> {
            timer.cancel(false);
            hedge.cancelAttempts();
          });
    }
    return hedge.result;
  }

  private void askNext() {
    int index = asked.getAndIncrement();
    if (index >= nodes.size() || result.isDone()) {
      return;
    }
    CompletableFuture<R> attempt = Futures.attempt(() -> ask.apply(nodes.get(index)));
    attempts.put(nodes.get(index), attempt);
    attempt.whenComplete(
        (answer, failure) -> {
          if (failure == null) {
            result.complete(answer);
          } else if (!result.isDone()) {
            onFailure(FurrowException.of(failure));
          }
        });
    if (result.isDone()) {
      cancelAttempts();
    }
  }

  private void cancelAttempts() {
    attempts.values().forEach(attempt -> attempt.cancel(false));
  }

  private void onFailure(FurrowException failure) {
    if (!failure.anotherNodeMayDoBetter()) {
      fail(failure);
      return;
    }
    mostTelling.accumulateAndGet(failure, Hedge::moreTelling);
    int failures = failed.incrementAndGet();
    if (asked.get() < nodes.size() && (!maySpread(failure) || worthRetrying.getAsBoolean())) {
      askNext();
    } else if (failures >= Math.min(asked.get(), nodes.size())) {
      giveUp();
    }
  }

  /** A node that is down or lacks the shard did no work, so another's is no more than was due. */
  private static boolean maySpread(FurrowException failure) {
    return failure.code() == ErrorCode.OVERLOADED || failure.code() == ErrorCode.STALE;
  }

  private void giveUpIfOnlyLeft(Predicate<String> silent) {
    int failures = failed.get();
    long unheard =
        attempts.entrySet().stream()
            .filter(attempt -> !attempt.getValue().isDone() && silent.test(attempt.getKey()))
            .count();
    if (failures + unheard == nodes.size()) {
      giveUp();
    }
  }

  private static FurrowException moreTelling(
      @Nullable FurrowException earlier, FurrowException later) {
    return earlier != null && earlier.code() == ErrorCode.STALE ? earlier : later;
  }

  private void giveUp() {
    FurrowException failure = mostTelling.get();
    if (failure == null) {
      fail(FurrowException.unavailable("no copy of the shard answers this node; try another"));
    } else if (failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
      // These calls only read, so there is no outcome to wonder about.
      fail(FurrowException.unavailable(failure.getMessage()));
    } else {
      fail(failure);
    }
  }

  private void fail(FurrowException failure) {
    Futures.refuse(result, failure);
  }
}
