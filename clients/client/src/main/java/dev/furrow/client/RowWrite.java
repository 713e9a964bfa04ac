package dev.furrow.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.furrow.client.ClusterTime.Sample;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A write of rows, which can no longer take effect once its caller has the answer.
 *
 * <p>Attempts carry a deadline in the cluster's time, after which no copy stores them. If one goes
 * unanswered, the next goes to a node that has just shown itself to be working, and the write ends
 * only when that deadline has passed. All attempts have one id, so a shard stores only one.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every path ends in the result.
final class RowWrite {
  /** Long enough for a frozen node to be replaced, and no longer, since a failure waits it out. */
  private static final long ALLOWANCE = SECONDS.toNanos(2);

  private static final long ALLOWANCE_PER_BYTE = SECONDS.toNanos(2) >> 20;
  private static final long LEAST_USEFUL = MILLISECONDS.toNanos(250);
  private static final long POLL = MILLISECONDS.toNanos(50);
  private static final long LONGEST_PAUSE = MILLISECONDS.toNanos(500);

  /** One node's death can cost an unanswered attempt, and then one whose deadline it used up. */
  private static final int FREE_RETRIES = 2;

  /** A time of the cluster's, and about when it comes by this machine's steady clock. */
  private record Deadline(long time, long nanos) {}

  final CompletableFuture<Response> result = new CompletableFuture<>();

  private final Dispatcher dispatcher;
  private final ClusterTime time;
  private final Request request;
  private final long giveUpAt;
  private final String id = UUID.randomUUID().toString();

  /** The cluster's time before the first attempt. */
  private long begunAfter;

  private long allowance;
  private int deadlines;
  private int retries;
  private long pause = MILLISECONDS.toNanos(10);

  /** The last deadline of an attempt that went unanswered. */
  private @Nullable Deadline inDoubt;

  RowWrite(Dispatcher dispatcher, ClusterTime time, Request request, Duration timeout) {
    this.dispatcher = dispatcher;
    this.time = time;
    this.request = request;
    this.giveUpAt = System.nanoTime() + timeout.toNanos();
    this.allowance = ALLOWANCE + ALLOWANCE_PER_BYTE * request.body().bytes().length;
  }

  void start() {
    inTime(time.recent())
        .whenComplete(
            (now, failure) -> {
              if (failure == null) {
                begunAfter = now.time();
                attempt(nextDeadline(now), null);
              } else if (failure instanceof TimeoutException) {
                fail(noNodeInTime());
              } else {
                fail(FurrowException.of(failure));
              }
            });
  }

  private Deadline nextDeadline(Sample now) {
    // A cluster is at its slowest just after the failure that used up the first.
    allowance *= ++deadlines > 1 ? 2 : 1;
    long span = Math.min(allowance, left());
    return new Deadline(now.timeIn(span), System.nanoTime() + span);
  }

  private void attempt(Deadline deadline, @Nullable URI node) {
    Map<String, String> headers = new HashMap<>();
    headers.put(Call.DEADLINE, Times.format(deadline.time()));
    headers.put("furrow-write-id", id);
    if (inDoubt != null) {
      headers.put("furrow-retry-since", Times.format(begunAfter));
    }
    Call call = dispatcher.call(request, Duration.ofNanos(left()), headers, node);
    call.result.whenComplete(
        (response, failure) -> {
          if (call.leftInDoubt()) {
            inDoubt = deadline;
          }
          if (failure != null && call.leftInDoubt()) {
            pause = Math.min(2 * pause, LONGEST_PAUSE);
            retry(deadline, pause, FurrowException.of(failure));
          } else if (failure == null && response.status() == ErrorCode.EXPIRED.httpStatus()) {
            retry(null, 0, noNodeInTime());
          } else {
            end(() -> conclude(response, failure));
          }
        });
  }

  /** Keeps the deadline while it lasts, so that the wait for it does not grow. */
  private void retry(@Nullable Deadline last, long delay, FurrowException why) {
    timeFrom(Long.MIN_VALUE, System.nanoTime() + delay)
        .whenComplete(
            (now, failure) -> {
              if (failure != null || left() <= 0) {
                end(() -> fail(why));
              } else if (!mayRetry()) {
                retry(last, LONGEST_PAUSE, why);
              } else if (last != null && now.timeIn(LEAST_USEFUL) < last.time()) {
                attempt(last, now.node());
              } else {
                attempt(nextDeadline(now), now.node());
              }
            });
  }

  private boolean mayRetry() {
    boolean may = retries < FREE_RETRIES || dispatcher.budget.spend(RetryBudget.Purpose.OTHER);
    retries += may ? 1 : 0;
    return may;
  }

  /** If no node can say, the deadline has passed by this machine's steady clock at least. */
  private void end(Runnable outcome) {
    Deadline awaited = inDoubt;
    if (awaited == null) {
      outcome.run();
    } else {
      timeFrom(awaited.time(), awaited.nanos()).whenComplete((now, unsaid) -> outcome.run());
    }
  }

  /** Asks for the time, from the moment {@code nanos} on, until it is at least {@code earliest}. */
  private CompletableFuture<Sample> timeFrom(long earliest, long nanos) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, nanos - System.nanoTime(), NANOSECONDS)
        .thenCompose(due -> inTime(time.survey()))
        .handle(
            (now, failure) -> {
              if (failure == null && now.time() >= earliest) {
                return completedFuture(now);
              }
              boolean lasting = failure != null && !mayPass(FurrowException.of(failure).code());
              return lasting || left() <= 0 || dispatcher.isClosed()
                  ? CompletableFuture.<Sample>failedFuture(noNodeInTime())
                  : timeFrom(earliest, System.nanoTime() + POLL);
            })
        .thenCompose(next -> next);
  }

  /** A busy node lets a question for the time expire, since that has only seconds. */
  private static boolean mayPass(ErrorCode code) {
    return code.retryable() || code == ErrorCode.EXPIRED;
  }

  private void conclude(Response response, @Nullable Throwable failure) {
    if (failure != null) {
      fail(FurrowException.of(failure));
    } else if (inDoubt != null && !response.succeeded()) {
      fail(response.error());
    } else {
      if (response.succeeded() && retries > FREE_RETRIES) {
        dispatcher.budget.refund(retries - FREE_RETRIES);
      }
      result.complete(response);
    }
  }

  private void fail(FurrowException failure) {
    if (inDoubt != null && failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
      result.completeExceptionally(Call.outcomeUnknown(String.valueOf(failure.getMessage())));
    } else if (failure instanceof ClusterTime.Refusal refusal) {
      result.complete(refusal.response);
    } else {
      result.completeExceptionally(failure);
    }
  }

  private static FurrowException noNodeInTime() {
    return FurrowException.unavailable("no node took the write in time");
  }

  private long left() {
    return giveUpAt - System.nanoTime();
  }

  private <T> CompletableFuture<T> inTime(CompletableFuture<T> future) {
    return future.isDone() ? future : future.copy().orTimeout(left(), NANOSECONDS);
  }
}
