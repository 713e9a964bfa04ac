package dev.furrow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class HedgeTest {
  @Test
  void theAttemptThatLosesIsCancelledAndNoMoreAreMade() {
    CompletableFuture<String> slow = new CompletableFuture<>();
    List<String> asked = new CopyOnWriteArrayList<>();

    CompletableFuture<String> answer =
        Hedge.race(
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
        Hedge.race(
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
    assertThat(budget.spendOnRetry()).isTrue();
    while (budget.spendOnRetry()) {}

    int further = 0;
    for (int call = 0; call < 10_000; call++) {
      budget.earn();
      further += (budget.spendOnRace() ? 1 : 0) + (budget.spendOnRetry() ? 1 : 0);
    }
    assertThat(further).isEqualTo(1_000);
  }

  private static List<String> askedWithNoBudget(ErrorCode code) {
    List<String> asked = new CopyOnWriteArrayList<>();
    FurrowException refusal = new FurrowException(code, "no");
    CompletableFuture<String> answer =
        Hedge.race(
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
        Hedge.race(
            List.of("frozen", "behind"),
            Duration.ofMillis(1),
            _ -> true,
            () -> true,
            "frozen"::equals,
            () -> null,
            node -> node.equals("frozen") ? new CompletableFuture<>() : Futures.refusal(stale));

    assertThat(answer).failsWithin(Duration.ofMinutes(1)).withThrowableThat().withCause(stale);
  }
}
