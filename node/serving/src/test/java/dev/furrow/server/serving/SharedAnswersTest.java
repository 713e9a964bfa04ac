package dev.furrow.server.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.FurrowException;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.serving.PartReader.Answer;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SharedAnswersTest {
  private static final Answer ANSWER = new Answer(new byte[1_000], Feeds.Lag.NONE, 0);

  private final Accounts accounts = new Accounts(new SimpleMeterRegistry());
  private final List<CompletableFuture<Answer>> work = new ArrayList<>();
  private final List<Consumer<TimelineUpdate>> listeners = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;

  @SuppressWarnings("unchecked")
  private final Timeline timeline =
      (Timeline)
          Proxy.newProxyInstance(
              Timeline.class.getClassLoader(),
              new Class<?>[] {Timeline.class},
              (_, method, arguments) ->
                  method.getName().equals("subscribe")
                      ? listeners.add((Consumer<TimelineUpdate>) arguments[0])
                      : catalog);

  private final SharedAnswers answers = new SharedAnswers(timeline, 2_000);

  private void tick(long time) {
    listeners.forEach(one -> one.accept(new TimelineUpdate(time, catalog, List.of(), Map.of())));
  }

  private CompletableFuture<Answer> ask(long instant, String key, String team) {
    return answers.get(
        instant,
        key,
        accounts.ofTeam(team),
        () -> {
          work.add(new CompletableFuture<>());
          return work.getLast();
        },
        Runnable::run);
  }

  /** Whether it took no work. */
  private boolean isShared(long instant, String key) {
    boolean isDone = ask(instant, key, "cards").isDone();
    work.forEach(one -> one.complete(ANSWER));
    return isDone;
  }

  @Test
  void anAnswerServesOnlyItsOwnKeyAndInstant() {
    tick(1);
    tick(2);

    assertThat(List.of(isShared(1, "a"), isShared(2, "a"), isShared(1, "b"))).containsOnly(false);
    assertThat(List.of(isShared(1, "a"), isShared(2, "a"), isShared(1, "b"))).containsOnly(true);
  }

  @Test
  void aChangeOfTheCatalogEndsTheSharingEvenBeforeItsTickIsHeard() {
    tick(1);
    isShared(1, "erased");

    catalog = catalog.with(List.of(new Change.RemoveNode("n9")));
    assertThat(isShared(1, "erased")).isFalse();
    tick(2);
    assertThat(isShared(1, "erased")).isFalse();
  }

  @Test
  void aTeamWaitsForItsOwnWorkButNotForAnothers() {
    tick(1);
    var first = ask(1, "a", "cards");
    var second = ask(1, "a", "cards");
    var stranger = ask(1, "a", "loans");

    assertThat(work).hasSize(2);
    work.getFirst().complete(ANSWER);
    assertThat(List.of(first, second, ask(1, "a", "loans"))).allMatch(CompletableFuture::isDone);
    assertThat(stranger).isNotDone();
  }

  @Test
  void oneCallersFailureIsNotAnothers() {
    tick(1);
    var first = ask(1, "a", "cards");
    var second = ask(1, "a", "cards");

    work.getFirst().completeExceptionally(FurrowException.unavailable("the call was given up"));
    work.getLast().complete(ANSWER);

    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompletedWithValue(ANSWER);
  }

  @Test
  void thoseWhoWaitedForWorkThatProvedTooHeavyDoNotTryItAgain() {
    tick(1);
    var _ = ask(1, "a", "cards");
    var second = ask(1, "a", "cards");

    work.getFirst().completeExceptionally(HeavyScores.refusal());

    assertThat(second).isCompletedExceptionally();
    assertThat(work).hasSize(1);
  }

  @Test
  void memoryIsBoundedForEachTickAndOldTicksAreDropped() {
    tick(1);
    List.of("a", "b", "c").forEach(key -> isShared(1, key));
    assertThat(List.of(isShared(1, "a"), isShared(1, "c"))).containsExactly(true, false);

    List.of(2, 3, 4).forEach(this::tick);
    assertThat(isShared(1, "a")).isFalse();
  }
}
