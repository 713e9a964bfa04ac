package dev.furrow.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.furrow.client.ClusterTime.Sample;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * A change to the registry, which can no longer take effect once its caller has the answer.
 *
 * <p>Attempts carry a deadline in the cluster's time, which is never after the call's own end. The
 * registry's verdict binds every attempt, since they share a key. Without one, the call ends only
 * when the deadline of each unanswered attempt has passed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every path ends in the result.
final class RegistryChange {
  private static final long ALLOWANCE = SECONDS.toNanos(15);
  private static final long ALLOWANCE_PER_BYTE = SECONDS.toNanos(2) >> 20;
  private static final long LONGEST_WAIT = SECONDS.toNanos(60);

  private final CompletableFuture<Response> result = new CompletableFuture<>();
  private final Dispatcher dispatcher;
  private final ClusterTime time;
  private final Request request;
  private final long giveUpAt;
  private long allowance;
  private boolean isInDoubt;

  /** When the last unanswered attempt expires, by this machine's steady clock. */
  private long settledAt = System.nanoTime();

  RegistryChange(Dispatcher dispatcher, ClusterTime time, Request request, Duration timeout) {
    this.dispatcher = dispatcher;
    this.time = time;
    this.request = request;
    giveUpAt = System.nanoTime() + timeout.toNanos();
    // A request with a time limit of its own, such as a gate's run, may need all of it.
    allowance =
        request.timeout() != null
            ? timeout.toNanos()
            : ALLOWANCE + ALLOWANCE_PER_BYTE * request.body().bytes().length;
  }

  CompletableFuture<Response> start() {
    attemptOnceTold(time.recent());
    return result;
  }

  private void attemptOnceTold(CompletableFuture<Sample> asked) {
    asked
        .copy()
        .orTimeout(left(), NANOSECONDS)
        .whenComplete(
            (now, failure) -> {
              if (failure == null && left() > 0) {
                attempt(now);
              } else if (failure == null || failure instanceof TimeoutException) {
                fail(FurrowException.unavailable("no node took the change in time"));
              } else {
                fail(FurrowException.of(failure));
              }
            });
  }

  private void attempt(Sample now) {
    long span = Math.min(allowance, left());
    long deadline = now.timeIn(span);
    long passesAt = System.nanoTime() + span;
    Call call =
        dispatcher.call(
            request, Duration.ofNanos(left()), Map.of(Call.DEADLINE, Times.format(deadline)), null);
    call.result.whenComplete(
        (response, failure) -> {
          if (call.leftInDoubt()) {
            isInDoubt = true;
            settledAt = passesAt;
          }
          if (failure != null) {
            fail(FurrowException.of(failure));
          } else if (response.status() == ErrorCode.EXPIRED.httpStatus()) {
            allowance = 2 * span;
            attemptOnceTold(time.refresh());
          } else {
            answer(response);
          }
        });
  }

  private void answer(Response response) {
    if (response.succeeded() || response.status() == ErrorCode.REFUSED.httpStatus()) {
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
    long wait = dispatcher.isClosed() ? 0 : Math.min(settledAt - System.nanoTime(), LONGEST_WAIT);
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
