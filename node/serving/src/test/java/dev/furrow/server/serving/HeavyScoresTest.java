package dev.furrow.server.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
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
                LockSupport.parkNanos(1_000_000);
              }
            });
    CompletableFuture<Integer> behind =
        scores.run("other", beganAt, thread, Ticket.CLUSTER, _ -> 1);

    assertThatThrownBy(endless::join).hasMessageContaining("use approx_distinct");
    assertThatThrownBy(behind::join).hasMessageContaining("use approx_distinct");
    assertThat(scores.run("other", soon(), thread, Ticket.CLUSTER, _ -> "done").join())
        .isEqualTo("done");
    assertThat(scores.isRefused(() -> "giant")).isTrue();
    assertThat(scores.isRefused(() -> "other")).isFalse();
  }

  /** So that a thread that is slow to start still has a fair turn. */
  private static long soon() {
    return System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
  }
}
