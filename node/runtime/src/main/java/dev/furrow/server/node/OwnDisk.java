package dev.furrow.server.node;

import dev.furrow.core.Futures;
import dev.furrow.core.Outliers;
import dev.furrow.server.scheduling.Rival;
import dev.furrow.server.scheduling.Ticket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Races this node's slow reads against other copies, and judges its disk by who wins. A disk is
 * never blamed for being as slow as the others, so overload does not send requests around.
 *
 * <ul>
 *   <li>Well: requests are answered here, and raced once a read is overdue.
 *   <li>Shunned, after losing races in a row: they go straight to other copies, for a time that
 *       grows with each relapse.
 * </ul>
 *
 * <p>Its heartbeats tell how long that has gone on, and the registry's leader may find it slow.
 */
final class OwnDisk {
  private static final int FORGIVEN_LOSSES = 3;

  private final LongSupplier nanoTime;
  private final Outliers.Node standing = new Outliers().newNode();
  private final AtomicInteger lossesInARow = new AtomicInteger();
  private volatile long losingSince;
  private volatile long lostAt;

  OwnDisk(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    losingSince = lostAt = nanoTime.getAsLong();
  }

  boolean isShunned() {
    return standing.isEjected(nanoTime.getAsLong());
  }

  /**
   * How long it has lost every race, if it is shunned for that. The time since the last loss does
   * not count, since a disk that is shunned has no chance to win.
   */
  Duration shunnedFor() {
    return isShunned() ? Duration.ofNanos(Math.max(0, lostAt - losingSince)) : Duration.ZERO;
  }

  /** The outcome of {@code here}, unless it waits long for the disk and another copy answers. */
  <T> CompletableFuture<T> race(
      Ticket ticket,
      Function<Ticket, CompletableFuture<T>> here,
      Supplier<CompletableFuture<T>> elsewhere) {
    Race<T> race = new Race<>(ticket, elsewhere);
    CompletableFuture<T> own = here.apply(race.attempt);
    if (own.isDone()) {
      return own;
    }
    var _ = own.whenComplete(race::endHere);
    return race.result;
  }

  private void noteLoss(long beganAt) {
    long now = nanoTime.getAsLong();
    int losses = lossesInARow.incrementAndGet();
    lostAt = now;
    if (losses == 1) {
      losingSince = now;
    } else if (losses > FORGIVEN_LOSSES) {
      standing.attempted(beganAt, now, true);
    }
  }

  private final class Race<T> implements Rival {
    final CompletableFuture<T> result = new CompletableFuture<>();
    final Ticket attempt;
    private final Ticket whole;
    private final Supplier<CompletableFuture<T>> elsewhere;
    private @Nullable CompletableFuture<Boolean> wasFirst;

    Race(Ticket whole, Supplier<CompletableFuture<T>> elsewhere) {
      this.whole = whole;
      this.elsewhere = elsewhere;
      attempt = whole.forAttemptAgainst(this);
    }

    void endHere(T answer, @Nullable Throwable failure) {
      if (failure == null) {
        result.complete(answer);
      } else {
        result.completeExceptionally(failure);
      }
    }

    @Override
    public void notNeeded() {
      // A store for each read would take the cache line from the other loops.
      if (lossesInARow.get() != 0) {
        lossesInARow.set(0);
      }
    }

    @Override
    public synchronized CompletableFuture<Boolean> start() {
      if (wasFirst == null) {
        long beganAt = nanoTime.getAsLong();
        wasFirst =
            Futures.attempt(() -> whole.call(elsewhere))
                .handle((answer, failure) -> failure == null && overtakes(answer, beganAt));
      }
      return wasFirst;
    }

    private boolean overtakes(T answer, long beganAt) {
      boolean isFirst = result.complete(answer);
      if (isFirst) {
        attempt.cancel();
        noteLoss(beganAt);
      }
      return isFirst;
    }
  }
}
