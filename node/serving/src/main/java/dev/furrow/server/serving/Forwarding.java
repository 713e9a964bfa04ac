package dev.furrow.server.serving;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps count of the scores that go to other copies, and of whether those do any better. */
final class Forwarding {
  private static final int MANY = 32;
  private static final long STALE_COUNTS_FOR = Duration.ofSeconds(1).toNanos();

  private final AtomicInteger underWay = new AtomicInteger();
  private final Counter total;

  /** By shard, the {@code nanoTime} at which its other copies were stale too. */
  private final Map<Integer, Long> staleAt = new ConcurrentHashMap<>();

  Forwarding(MeterRegistry metrics) {
    total = metrics.counter("furrow.forwarded.scores");
  }

  /** Whether so many are on their way that a lagging copy here should take what it can. */
  boolean isBusy() {
    return underWay.get() >= MANY;
  }

  CompletableFuture<byte[]> counted(CompletableFuture<byte[]> answer) {
    underWay.incrementAndGet();
    total.increment();
    return answer.whenComplete((_, _) -> underWay.decrementAndGet());
  }

  /**
   * The answer from here, or from elsewhere if this copy is stale. While all are, as after a full
   * stop, few are passed on: the copies need their time for catching up.
   */
  CompletableFuture<byte[]> hereUnlessStale(
      int shard,
      Supplier<CompletableFuture<byte[]>> here,
      Supplier<CompletableFuture<byte[]>> elsewhere) {
    return Futures.attempt(here)
        .exceptionallyCompose(
            own ->
                isStaleCopy(own) && !areOthersStale(shard)
                    ? elsewhere.get().whenComplete((_, failure) -> note(shard, failure))
                    : Futures.refusal(FurrowException.of(own)));
  }

  private boolean areOthersStale(int shard) {
    return staleAt.get(shard) instanceof Long at && System.nanoTime() - at < STALE_COUNTS_FOR;
  }

  private void note(int shard, @Nullable Throwable failure) {
    if (failure == null) {
      staleAt.remove(shard);
    } else if (isStaleCopy(failure)) {
      staleAt.put(shard, System.nanoTime());
    }
  }

  private static boolean isStaleCopy(Throwable failure) {
    FurrowException refusal = FurrowException.of(failure);
    return refusal.code() == ErrorCode.STALE && refusal.anotherNodeMayDoBetter();
  }
}
