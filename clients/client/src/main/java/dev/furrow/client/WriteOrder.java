package dev.furrow.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes one target's writes take effect in the order of the calls. They travel side by side, to any
 * node, so a write waits for the last earlier one of each of its rows.
 *
 * <p>The oldest write may always go, so rows are read only while writes overlap.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every path ends in a write's result.
final class WriteOrder {
  static final int MAX_WRITES = 8_192;

  private static final long[] NO_KEYS = {};

  private final RowKeys rowKeys;
  private final Duration timeout;
  private final Set<Write> underWay = new LinkedHashSet<>();
  private final Set<Write> unread = new LinkedHashSet<>();
  private final Map<Long, Write> lastOfKey = new HashMap<>();

  /** Its rows could not be read, so it may hold any. */
  private @Nullable Write lastUnreadable;

  private boolean isReading;

  private static final class Write {
    final @Nullable Body rows;
    final Supplier<CompletableFuture<Receipt>> send;
    final CompletableFuture<Receipt> result = new CompletableFuture<>();
    final List<Write> followers = new ArrayList<>();
    final long calledAt = System.nanoTime();
    long[] keys = NO_KEYS;
    int awaited;
    boolean started;

    Write(@Nullable Body rows, Supplier<CompletableFuture<Receipt>> send) {
      this.rows = rows;
      this.send = send;
    }
  }

  WriteOrder(RowKeys rowKeys, Duration timeout) {
    this.timeout = timeout;
    this.rowKeys = rowKeys;
  }

  /** Sends rows in their turn, and has later writes wait for them. Cancelling changes neither. */
  CompletableFuture<Receipt> add(Body rows, Supplier<CompletableFuture<Receipt>> send) {
    return add(new Write(rows, send));
  }

  /** Completes once the writes that are now under way have ended. */
  CompletableFuture<?> allEnded() {
    return add(new Write(null, () -> completedFuture(null)));
  }

  private CompletableFuture<Receipt> add(Write write) {
    synchronized (this) {
      if (write.rows != null && underWay.size() >= MAX_WRITES) {
        return CompletableFuture.failedFuture(
            new FurrowException(
                ErrorCode.OVERLOADED, "this client has too many writes to the target under way"));
      }
      underWay.add(write);
      if (write.rows != null) {
        unread.add(write);
      }
      if (underWay.size() > 1) {
        readSoon();
        return write.result;
      }
      write.started = true;
    }
    send(write, write.send);
    return write.result;
  }

  /** Async, since reading rows would hold up the caller or the client's own threads. */
  private void readSoon() {
    if (!isReading && !unread.isEmpty() && underWay.size() > 1) {
      isReading = true;
      Write next = unread.iterator().next();
      CompletableFuture.supplyAsync(() -> next.rows)
          .thenCompose(rowKeys::of)
          .whenCompleteAsync((keys, unreadable) -> place(next, keys));
    }
  }

  private synchronized void place(Write write, long @Nullable [] keys) {
    isReading = false;
    if (unread.remove(write)) {
      if (keys == null) {
        lastUnreadable = write;
      } else {
        link(write, keys);
      }
    }
    readSoon();
  }

  private void link(Write write, long[] keys) {
    write.keys = keys;
    Set<Write> earlier = new HashSet<>();
    earlier.add(lastUnreadable);
    for (long key : keys) {
      earlier.add(lastOfKey.put(key, write));
    }
    earlier.remove(null);
    earlier.remove(write);
    earlier.forEach(other -> other.followers.add(write));
    write.awaited = earlier.size();
    if (write.awaited == 0) {
      start(write, false);
    }
  }

  /** Async, since each of a long line that fails at once would otherwise deepen the stack. */
  private void start(Write write, boolean inOutage) {
    if (!write.started) {
      write.started = true;
      // Each of a line would otherwise add a whole timeout to the wait of the rest.
      boolean isHopeless =
          inOutage && write.rows != null && System.nanoTime() - write.calledAt > timeout.toNanos();
      CompletableFuture.runAsync(() -> send(write, isHopeless ? WriteOrder::giveUp : write.send));
    }
  }

  private static CompletableFuture<Receipt> giveUp() {
    return CompletableFuture.failedFuture(
        FurrowException.unavailable("the time ran out behind an earlier write, which failed"));
  }

  private void send(Write write, Supplier<CompletableFuture<Receipt>> how) {
    CompletableFuture.supplyAsync(how, Runnable::run) // Even an Error must end the write.
        .thenCompose(receipt -> receipt)
        .whenComplete(
            (receipt, failure) -> {
              end(write, failure != null && FurrowException.of(failure).code().retryable());
              if (failure == null) {
                write.result.complete(receipt);
              } else {
                write.result.completeExceptionally(
                    failure instanceof CompletionException ? failure.getCause() : failure);
              }
            });
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void end(Write write, boolean inOutage) {
    underWay.remove(write);
    unread.remove(write);
    for (long key : write.keys) {
      lastOfKey.remove(key, write);
    }
    if (lastUnreadable == write) {
      lastUnreadable = null;
    }
    for (Write follower : write.followers) {
      if (--follower.awaited == 0) {
        start(follower, inOutage);
      }
    }
    if (!underWay.isEmpty()) {
      start(underWay.iterator().next(), inOutage);
    }
  }
}
