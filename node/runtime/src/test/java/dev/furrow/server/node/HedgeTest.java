package dev.furrow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Patience;
import dev.furrow.net.EventLoops;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HedgeTest {
  @Test
  void theAttemptThatLosesIsCancelledAndNoMoreAreMade() {
    CompletableFuture<String> slow = new CompletableFuture<>();
    List<String> asked = new CopyOnWriteArrayList<>();

    CompletableFuture<String> answer =
        race(
            List.of("slow", "quick", "spare"),
            Duration.ofMillis(1),
            _ -> true,
            () -> true,
            _ -> false,
            () -> null,
            node -> {
              asked.add(node);
              return node.equals("slow") ? slow : CompletableFuture.completedFuture(node);
            });

    assertThat(answer.join()).isEqualTo("quick");
    assertThat(slow).failsWithin(Duration.ofMinutes(1));
    assertThat(slow).isCancelled();
    assertThat(asked).containsExactly("slow", "quick");
  }

  @Test
  void aCallThatNobodyWantsAnyMoreIsCancelledWhereItRuns() {
    CompletableFuture<String> elsewhere = new CompletableFuture<>();
    FurrowException gone = FurrowException.unavailable("the caller hung up");

    CompletableFuture<String> answer =
        race(
            List.of("far"),
            Duration.ofMillis(1),
            _ -> false,
            () -> true,
            _ -> false,
            () -> gone,
            _ -> elsewhere);

    assertThat(answer).failsWithin(Duration.ofMinutes(1)).withThrowableThat().withCause(gone);
    assertThat(elsewhere).failsWithin(Duration.ofMinutes(1));
    assertThat(elsewhere).isCancelled();
  }

  @Test
  void aRefusalForBeingBusyOrBehindIsRetriedOnlyWithinTheBudget() {
    assertThat(askedWithNoBudget(ErrorCode.OVERLOADED)).containsExactly("first");
    assertThat(askedWithNoBudget(ErrorCode.STALE)).containsExactly("first");
    assertThat(askedWithNoBudget(ErrorCode.UNAVAILABLE)).containsExactly("first", "second");
  }

  @Test
  void racesLeaveSomeOfTheBudgetToRetriesAndAllTogetherAddATenth() {
    HedgeBudget budget = new HedgeBudget();
    while (budget.spendOnRace()) {}
    assertThat(budget.leftForRaces()).isZero();
    assertThat(budget.spendOnRetry()).isTrue();
    while (budget.spendOnRetry()) {}

    int further = 0;
    for (int call = 0; call < 10_000; call++) {
      budget.earn();
      further += (budget.spendOnRace() ? 1 : 0) + (budget.spendOnRetry() ? 1 : 0);
    }
    assertThat(further).isEqualTo(1_000);
  }

  @Test
  void racesAddATwentiethOrAFifthIfAllAreAnsweredPromptly() {
    assertThat(racesOf10000Calls(false)).isEqualTo(500);
    assertThat(racesOf10000Calls(true)).isBetween(1_990, 2_000);
  }

  private static int racesOf10000Calls(boolean arePrompt) {
    HedgeBudget budget = new HedgeBudget();
    while (budget.spendOnRace()) {}
    int races = 0;
    for (int call = 0; call < 10_000; call++) {
      budget.earn();
      if (budget.spendOnRace()) {
        races++;
        if (arePrompt) {
          budget.refund(true);
        }
      }
    }
    return races;
  }

  private static List<String> askedWithNoBudget(ErrorCode code) {
    List<String> asked = new CopyOnWriteArrayList<>();
    FurrowException refusal = new FurrowException(code, "no");
    CompletableFuture<String> answer =
        race(
            List.of("first", "second"),
            Duration.ofMinutes(1),
            _ -> false,
            () -> false,
            _ -> false,
            () -> null,
            node -> {
              asked.add(node);
              return Futures.refusal(refusal);
            });
    assertThat(answer).failsWithin(Duration.ZERO).withThrowableThat().withCause(refusal);
    return asked;
  }

  @Test
  void aSilentNodeDoesNotHoldUpTheOthersRefusal() {
    FurrowException stale = new FurrowException(ErrorCode.STALE, "behind");

    CompletableFuture<String> answer =
        race(
            List.of("frozen", "behind"),
            Duration.ofMillis(1),
            _ -> true,
            () -> true,
            "frozen"::equals,
            () -> null,
            node -> node.equals("frozen") ? new CompletableFuture<>() : Futures.refusal(stale));

    assertThat(answer).failsWithin(Duration.ofMinutes(1)).withThrowableThat().withCause(stale);
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The loop only begins the calls.
  void aLoopRacesAnOverdueCallLongBeforeItsUsualLook() throws Exception {
    try (EventLoops loops = new EventLoops("test", 1)) {
      CompletableFuture<String> atWork =
          loops.group().submit(() -> callOf("at work", Duration.ofHours(1))).get();
      CompletableFuture<String> stalled =
          loops.group().submit(() -> callOf("stalled", Duration.ofHours(1))).get();

      assertThat(stalled).succeedsWithin(Duration.ofMinutes(1)).isEqualTo("spare");
      assertThat(atWork).isNotDone();
    }
  }

  @Test
  void aQuietLoopRacesEachCallWhenItIsDue() throws Exception {
    try (EventLoops loops = new EventLoops("test", 1)) {
      List<CompletableFuture<String>> calls =
          loops
              .group()
              .submit(
                  () ->
                      Stream.of(3_600_000, 30, 5)
                          .map(millis -> callOf("at work", Duration.ofMillis(millis)))
                          .toList())
              .get();

      assertThat(calls.get(1)).succeedsWithin(Duration.ofMinutes(1));
      assertThat(calls.get(2)).isDone();
      assertThat(calls.get(0)).isNotDone();
    }
  }

  /** To a node that never answers, and then to one that does. */
  private static CompletableFuture<String> callOf(String first, Duration patience) {
    return race(
        List.of(first, "spare"),
        patience,
        _ -> true,
        () -> true,
        _ -> false,
        () -> null,
        node ->
            node.equals(first)
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(node));
  }

  /** Only a node named "stalled" is raced early. */
  private static CompletableFuture<String> race(
      List<String> nodes,
      Duration patience,
      Predicate<String> worthRacing,
      BooleanSupplier worthRetrying,
      Predicate<String> silent,
      Supplier<FurrowException> whyEnded,
      Function<String, CompletableFuture<String>> ask) {
    return Hedge.race(
        nodes,
        patience,
        new Hedge.Caller<>() {
          @Override
          public CompletableFuture<String> ask(String node) {
            return ask.apply(node);
          }

          @Override
          public boolean isWorthRacing(String node, long waited) {
            return worthRacing.test(node);
          }

          @Override
          public long nextLook(long waited) {
            return nodes.getFirst().equals("stalled") ? Patience.LEAST.toNanos() : Long.MAX_VALUE;
          }

          @Override
          public boolean isWorthRetrying() {
            return worthRetrying.getAsBoolean();
          }

          @Override
          public boolean isSilent(String node) {
            return silent.test(node);
          }

          @Override
          public FurrowException whyEnded() {
            return whyEnded.get();
          }
        });
  }
}
