package dev.furrow.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.furrow.client.ClusterTime.Sample;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A change to the registry, which can no longer take effect once its caller has the answer.
 *
 * <p>Attempts carry a deadline in the cluster's time, which is never after the call's own end. The
 * registry's verdict binds every attempt, since they share a key. Without one, the call ends only
 * when the deadline of each unanswered attempt has passed.
 *
 * <p>Deadlines are near even for long work, such as a gate's run. Its node keeps what it found and
 * answers that the attempt has expired, and the next attempt confirms the change there.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every path ends in the result.
final class RegistryChange {
  private static final long ALLOWANCE = SECONDS.toNanos(15);
  private static final long ALLOWANCE_PER_BYTE = SECONDS.toNanos(2) >> 20;

  final CompletableFuture<Response> result = new CompletableFuture<>();
  private final Dispatcher dispatcher;
  private final ClusterTime time;
  private final Request request;
  private final long giveUpAt;
  private long allowance;
  private boolean isInDoubt;
  private boolean hasRunOut;
  private volatile boolean isAbandoned;
  private volatile @Nullable Call latest;

  /** When the last unanswered attempt expires, by this machine's steady clock. */
  private long settledAt = System.nanoTime();

  RegistryChange(Dispatcher dispatcher, ClusterTime time, Request request, Duration timeout) {
    this.dispatcher = dispatcher;
    this.time = time;
    this.request = request;
    giveUpAt = System.nanoTime() + timeout.toNanos();
    allowance = ALLOWANCE + ALLOWANCE_PER_BYTE * request.body().bytes().length;
  }

  void start() {
    attemptOnceTold(time.recent(), null);
  }

  void abandon() {
    isAbandoned = true;
    Call call = latest;
    if (call != null && !dispatcher.isClosed()) {
      call.cancelSoon();
    }
  }

  private void attemptOnceTold(CompletableFuture<Sample> asked, @Nullable URI node) {
    asked
        .copy()
        .orTimeout(left(), NANOSECONDS)
        .whenComplete(
            (now, failure) -> {
              if (failure == null && left() > 0) {
                attempt(now, node);
              } else if (failure == null || failure instanceof TimeoutException) {
                fail(FurrowException.unavailable("no node took the change in time"));
              } else {
                fail(FurrowException.of(failure));
              }
            });
  }

  private void attempt(Sample now, @Nullable URI node) {
    if (isAbandoned || result.isDone()) {
      fail(FurrowException.unavailable("interrupted"));
      return;
    }
    long span = Math.min(allowance, left());
    long deadline = now.timeIn(span);
    long began = System.nanoTime();
    Map<String, String> times =
        Map.of(
            "furrow-sent-at",
            Times.format(time.sentAt(now)),
            Call.DEADLINE,
            Times.format(deadline));
    Call call = dispatcher.call(request, Duration.ofNanos(left()), times, node);
    latest = call;
    if (isAbandoned) {
      abandon();
    }
    call.result.whenComplete(
        (response, failure) -> {
          if (call.leftInDoubt()) {
            isInDoubt = true;
            settledAt = began + span;
          }
          if (failure != null) {
            fail(FurrowException.of(failure));
          } else if (response.status() == ErrorCode.EXPIRED.httpStatus()) {
            allowFor(System.nanoTime() - began, span);
            attemptOnceTold(time.refresh(), response.node());
          } else {
            answer(response);
          }
        });
  }

  /** An attempt that runs out again was no mere confirmation, as when a balancer chose its node. */
  private void allowFor(long took, long span) {
    if (took > span / 2) {
      allowance = hasRunOut ? 2 * Math.max(took, span) : allowance;
      hasRunOut = true;
    }
  }

  private void answer(Response response) {
    if (response.succeeded()) {
      try {
        time.noteChange(response);
      } finally {
        result.complete(response);
      }
    } else if (response.status() == ErrorCode.REFUSED.httpStatus()) {
      result.complete(response);
    } else if (isInDoubt && response.error().code().retryable()) {
      fail(response.error());
    } else {
      onceSettled(() -> result.complete(response));
    }
  }

  private void fail(FurrowException failure) {
    if (isInDoubt) {
      FurrowException unknown =
          failure.code() == ErrorCode.OUTCOME_UNKNOWN
              ? failure
              : Call.outcomeUnknown(failure.getMessage());
      onceSettled(() -> result.completeExceptionally(unknown));
    } else if (failure instanceof ClusterTime.Refusal refusal) {
      result.complete(refusal.response);
    } else {
      result.completeExceptionally(failure);
    }
  }

  private void onceSettled(Runnable outcome) {
    long wait = settledAt - System.nanoTime();
    if (wait <= 0) {
      outcome.run();
    } else {
      CompletableFuture.delayedExecutor(wait, NANOSECONDS).execute(outcome);
    }
  }

  private long left() {
    return giveUpAt - System.nanoTime();
  }
}
