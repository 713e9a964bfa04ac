package dev.furrow.server.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HeavyScoresTest {
  private final HeavyScores scores = new HeavyScores();
  @AutoClose private final FairPool thread = FairPool.patient(1, 8, Thread::new);

  @Test
  void anEndlessScoreIsRefusedAndThenNotTriedButOneThatOnlyWaitedIs() {
    long beganAt = soon();
    CompletableFuture<Integer> endless =
        scores.run(
            "giant",
            beganAt,
            thread,
            Ticket.CLUSTER,
            check -> {
              while (true) {
                check.run();
              }
            });
    CompletableFuture<Integer> behind =
        scores.run("other", beganAt, thread, Ticket.CLUSTER, _ -> 1);

    assertThatThrownBy(endless::join).hasMessageContaining("use approx_distinct");
    assertThatThrownBy(behind::join).hasMessageContaining("try again");
    assertThat(scores.run("other", soon(), thread, Ticket.CLUSTER, _ -> "done").join())
        .isEqualTo("done");
    assertThat(scores.isRefused(() -> "giant")).isTrue();
    assertThat(scores.isRefused(() -> "other")).isFalse();
  }

  @Test
  void aScoreThatMetAPauseIsLateButItsEntityIsNotBlamed() {
    Semaphore pause = new Semaphore(0);
    CompletableFuture<Integer> paused =
        scores.run(
            "dealer",
            System.nanoTime(),
            thread,
            Ticket.CLUSTER,
            check -> {
              pause.acquireUninterruptibly();
              check.run();
              return 1;
            });

    FurrowException late = FurrowException.of(catchThrowable(paused::join));
    pause.release();

    assertThat(late.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(scores.run("dealer", soon(), thread, Ticket.CLUSTER, _ -> 2).join()).isEqualTo(2);
  }

  /** So that a thread that is slow to start still has a fair turn. */
  private static long soon() {
    return System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
  }
}
