package dev.furrow.server.node;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks nodes in turn, moving on when one fails or is slow, and takes the first answer. The attempts
 * that are still under way are then cancelled.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome ends up in `result`.
final class Hedge<R> {
  /** One call's way to the nodes, and what it knows of them. */
  interface Caller<R> {
    CompletableFuture<R> ask(String node);

    /** In how many nanoseconds a race may be due, now that the latest node has had so many. */
    long nextLook(long waited);

    /** Asked of the latest node at each look, if another is left. */
    boolean isWorthRacing(String node, long waited);

    /** Asked when a node has refused for being busy or behind, if another is left. */
    boolean isWorthRetrying();

    /** Nobody waits for silent nodes alone. */
    boolean isSilent(String node);

    /** Once it gives a reason, that is the answer. */
    @Nullable FurrowException whyEnded();
  }

  private final List<String> nodes;
  private final long lookEvery;
  private final Caller<R> caller;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final AtomicInteger asked = new AtomicInteger();
  private final AtomicInteger failed = new AtomicInteger();
  private final AtomicReference<FurrowException> mostTelling = new AtomicReference<>();

  /** In the order of the nodes. */
  private final AtomicReferenceArray<@Nullable CompletableFuture<R>> attempts;

  private volatile long askedAt;
  private volatile long dueAt;

  private Hedge(List<String> nodes, Duration lookEvery, Caller<R> caller) {
    this.nodes = nodes;
    this.lookEvery = lookEvery.toNanos();
    this.caller = caller;
    attempts = new AtomicReferenceArray<>(nodes.size());
  }

  /**
   * @param lookEvery the longest time between two {@linkplain #look looks}
   */
  static <R> CompletableFuture<R> race(List<String> nodes, Duration lookEvery, Caller<R> caller) {
    Hedge<R> hedge = new Hedge<>(nodes, lookEvery, caller);
    long now = System.nanoTime();
    hedge.askNext(now);
    if (!hedge.result.isDone()) {
      hedge.planLook(now);
      CallWatch.watch(hedge, lookEvery, now);
    }
    return hedge.result;
  }

  CompletableFuture<R> result() {
    return result;
  }

  /** The {@code nanoTime} of the next look. */
  long dueAt() {
    return dueAt;
  }

  /** Asks another node or gives up, if it is time to. One thread at a time calls it. */
  void look(long now) {
    if (now - dueAt < 0) {
      return;
    }
    if (caller.whyEnded() instanceof FurrowException ended) {
      fail(ended);
      return;
    }
    int count = asked.get();
    if (count < nodes.size() && caller.isWorthRacing(nodes.get(count - 1), now - askedAt)) {
      askNext(now);
    }
    planLook(now);
    giveUpIfOnlySilentOnesAreLeft();
  }

  private void planLook(long now) {
    boolean hasAnother = asked.get() < nodes.size();
    dueAt = now + (hasAnother ? Math.min(lookEvery, caller.nextLook(now - askedAt)) : lookEvery);
  }

  private void askNext(long now) {
    int index = asked.getAndIncrement();
    if (index >= nodes.size() || result.isDone()) {
      return;
    }
    askedAt = now;
    CompletableFuture<R> attempt = Futures.attempt(() -> caller.ask(nodes.get(index)));
    attempts.set(index, attempt);
    attempt.whenComplete(
        (answer, failure) -> {
          if (failure == null) {
            result.complete(answer);
            cancelAttempts();
          } else if (!result.isDone()) {
            onFailure(FurrowException.of(failure));
          }
        });
    if (result.isDone()) {
      cancelAttempts();
    }
  }

  private void cancelAttempts() {
    for (int index = 0; index < attempts.length(); index++) {
      if (attempts.get(index) instanceof CompletableFuture<R> attempt) {
        attempt.cancel(false);
      }
    }
  }

  private void onFailure(FurrowException failure) {
    if (!failure.anotherNodeMayDoBetter()) {
      fail(failure);
      return;
    }
    mostTelling.accumulateAndGet(failure, Hedge::moreTelling);
    int failures = failed.incrementAndGet();
    if (asked.get() < nodes.size() && (!maySpread(failure) || caller.isWorthRetrying())) {
      askNext(System.nanoTime());
    } else if (failures >= Math.min(asked.get(), nodes.size())) {
      giveUp();
    }
  }

  /** A node that is down or lacks the shard did no work, so another's is no more than was due. */
  private static boolean maySpread(FurrowException failure) {
    return failure.code() == ErrorCode.OVERLOADED || failure.code() == ErrorCode.STALE;
  }

  private void giveUpIfOnlySilentOnesAreLeft() {
    int failures = failed.get();
    long unheard =
        IntStream.range(0, nodes.size())
            .filter(
                index ->
                    attempts.get(index) instanceof CompletableFuture<R> attempt
                        && !attempt.isDone()
                        && caller.isSilent(nodes.get(index)))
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
    cancelAttempts();
  }
}
