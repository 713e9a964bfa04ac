package dev.furrow.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The cluster's time, in which deadlines are set. This machine's wall clock may be wrong. */
final class ClusterTime {
  private static final Request ASK = Request.get("/v1/time");
  private static final long REFRESH_AFTER = SECONDS.toNanos(2);
  private static final long USABLE_FOR = SECONDS.toNanos(10);

  private static final long HANDICAP_MILLIS = 100;

  /** A node holds the question through an election, which may take this long. */
  private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(3);

  /** Two nodes may fail at once. */
  private static final int ASKED_AT_ONCE = 3;

  /**
   * A time that was committed by the moment {@code nanos}.
   *
   * @param slowdown how many times slower than real time it was passing
   * @param node the one that told it, and so was in touch with the registry
   */
  record Sample(long time, long nanos, int slowdown, URI node) {
    long timeIn(long realNanos) {
      return time + (age() + realNanos) / 1_000 / slowdown;
    }

    /**
     * A slow answer is old when it comes, and a deadline that was counted from it could have passed
     * already. An earlier sample shows when, since the question, that time really came.
     */
    Sample datedBy(@Nullable Sample earlier, long askedAt) {
      if (earlier == null || earlier.slowdown != slowdown) {
        return this;
      }
      long overdue = nanos - earlier.nanos - MICROSECONDS.toNanos(time - earlier.time) * slowdown;
      return new Sample(
          time, nanos - Math.max(0, Math.min(overdue, nanos - askedAt)), slowdown, node);
    }

    long age() {
      return System.nanoTime() - nanos;
    }
  }

  /** A node would not tell the time. It would refuse a write in the same words. */
  static final class Refusal extends FurrowException {
    private static final long serialVersionUID = 1;

    final transient Response response;

    Refusal(Response response, FurrowException error) {
      super(error.code(), String.valueOf(error.getMessage()));
      this.response = response;
    }
  }

  private record Answer(@Micros long time, @Nullable Integer slowdown) {}

  private record Change(@Micros long acceptedAt) {}

  private final Dispatcher dispatcher;
  private final AtomicLong lastChange = new AtomicLong();
  private volatile @Nullable Sample newest;
  private @Nullable CompletableFuture<Sample> refresh;
  private @Nullable CompletableFuture<Sample> survey;

  ClusterTime(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  void noteChange(Response answer) {
    long acceptedAt = answer.as(Change.class).acceptedAt();
    if (acceptedAt != Times.NEVER) {
      lastChange.accumulateAndGet(acceptedAt, Math::max);
    }
  }

  /** An older time would make a change give way to this client's own last one. */
  long sentAt(Sample now) {
    return Math.max(now.time(), lastChange.get());
  }

  /** A client that writes steadily never waits for this. */
  CompletableFuture<Sample> recent() {
    Sample known = newest;
    if (known == null || known.age() > USABLE_FOR) {
      return refresh();
    }
    if (known.age() > REFRESH_AFTER) {
      CompletableFuture<?> unused = refresh();
    }
    return CompletableFuture.completedFuture(known);
  }

  /**
   * Asks several nodes at once, and takes the first answer. One that is frozen or cut off would
   * otherwise keep the question for seconds.
   */
  synchronized CompletableFuture<Sample> survey() {
    if (survey == null || survey.isDone()) {
      survey =
          firstToSucceed(
              dispatcher.route(ASK).stream()
                  .sorted(Comparator.comparing(Endpoint::avoided))
                  .limit(ASKED_AT_ONCE)
                  .map(this::askInTurn)
                  .toList());
    }
    return survey;
  }

  /** A write's retry goes to whoever answers first, so a node that just failed one starts late. */
  private CompletableFuture<Sample> askInTurn(Endpoint node) {
    Request question = ASK.onlyTo(node.url).withTimeout(SURVEY_TIMEOUT);
    return node.lapsedLately()
        ? new CompletableFuture<Request>()
            .completeOnTimeout(question, HANDICAP_MILLIS, MILLISECONDS)
            .thenCompose(this::ask)
        : ask(question);
  }

  private static <T> CompletableFuture<T> firstToSucceed(List<CompletableFuture<T>> all) {
    CompletableFuture<T> first = new CompletableFuture<>();
    CompletableFuture<?>[] passedOn =
        all.stream().map(one -> one.thenAccept(first::complete)).toArray(CompletableFuture[]::new);
    CompletableFuture<?> unused =
        CompletableFuture.allOf(passedOn)
            .exceptionally(
                failure -> {
                  first.completeExceptionally(failure);
                  return null;
                });
    return first;
  }

  synchronized CompletableFuture<Sample> refresh() {
    if (refresh == null || refresh.isDone()) {
      refresh = ask(ASK);
    }
    return refresh;
  }

  private CompletableFuture<Sample> ask(Request request) {
    long askedAt = System.nanoTime();
    return dispatcher
        .send(request)
        .thenApply(
            response -> {
              if (!response.succeeded()) {
                throw new Refusal(response, response.error());
              }
              Answer answer = response.as(Answer.class);
              int slowdown = Objects.requireNonNullElse(answer.slowdown(), 1);
              Sample sample =
                  new Sample(answer.time(), System.nanoTime(), slowdown, response.node())
                      .datedBy(newest, askedAt);
              newest = sample;
              return sample;
            });
  }
}
