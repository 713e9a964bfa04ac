package dev.furrow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FurrowException;
import dev.furrow.server.scheduling.Ticket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OwnDiskTest {
  private long now = System.nanoTime() + Duration.ofDays(1).toNanos();
  private final OwnDisk disk = new OwnDisk(() -> now);

  private final class Request {
    final CompletableFuture<String> here = new CompletableFuture<>();
    final CompletableFuture<String> elsewhere = new CompletableFuture<>();
    final CompletableFuture<String> answer;
    Ticket attempt;

    Request() {
      now += Duration.ofMillis(1).toNanos();
      answer = disk.race(Ticket.CLUSTER, this::begin, () -> elsewhere);
    }

    private CompletableFuture<String> begin(Ticket ticket) {
      attempt = ticket;
      return here;
    }

    Request overdue() {
      var _ = attempt.rival().start();
      return this;
    }
  }

  @Test
  void anotherCopysAnswerEndsTheWorkHereAndItsRefusalDoesNot() {
    Request overtaken = new Request().overdue();
    Request alone = new Request().overdue();

    overtaken.elsewhere.complete("theirs");
    alone.elsewhere.completeExceptionally(FurrowException.unavailable("no"));
    alone.here.complete("ours");

    assertThat(overtaken.answer).isCompletedWithValue("theirs");
    assertThat(overtaken.attempt.whyEnded()).isNotNull();
    assertThat(alone.answer).isCompletedWithValue("ours");
  }

  @Test
  void slowReadsAmongQuickOnesOrOnEveryCopyAreNotHeldAgainstTheDisk() {
    for (int i = 0; i < 2_000; i++) {
      new Request().overdue().elsewhere.complete("theirs");
      new Request().attempt.rival().notNeeded();
      assertThat(disk.isShunned()).isFalse();
    }
    for (int i = 0; i < 2_000; i++) {
      Request request = new Request().overdue();
      request.here.complete("ours");
      request.elsewhere.complete("theirs");
      assertThat(disk.isShunned()).isFalse();
    }
  }

  @Test
  void aDiskThatKeepsLosingIsShunnedAtOnceAndTellsForHowLong() {
    lose(10);
    assertThat(disk.isShunned()).isTrue();
    assertThat(disk.shunnedFor()).isLessThan(Duration.ofMillis(10));

    lose(1_000);
    assertThat(disk.shunnedFor()).isGreaterThan(Duration.ofSeconds(1));

    now += Duration.ofSeconds(10).toNanos();
    assertThat(disk.isShunned()).isFalse();
    assertThat(disk.shunnedFor()).isZero();
  }

  @Test
  void theTimeForWhichADiskIsShunnedIsNotHeldAgainstIt() {
    lose(10);
    Duration losing = disk.shunnedFor();

    now += Duration.ofMillis(30).toNanos();

    assertThat(disk.isShunned()).isTrue();
    assertThat(disk.shunnedFor()).isEqualTo(losing);
  }

  private void lose(long races) {
    for (long i = 0; i < races; i++) {
      new Request().overdue().elsewhere.complete("theirs");
    }
  }
}
