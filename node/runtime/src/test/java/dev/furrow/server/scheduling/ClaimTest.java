package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClaimTest {
  private final Ticket ticket = Ticket.CLUSTER.afresh();
  private int restarts;
  private final Claim claim = ticket.claimFor(() -> restarts++);
  private final List<Runnable> afterDisk = new ArrayList<>();
  private int evaluations;
  private int answers;

  /** Two other loops find this one stalled, just before the given step of a score. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "2, 1", "3, 0", "4, 0"})
  void aRequestIsEvaluatedAndAnsweredOnceWhereverItsLoopStalls(int step, int expectedRestarts) {
    List<BooleanSupplier> steps =
        List.of(claim::endWait, this::read, this::collect, this::answer, () -> true);
    for (int i = 0; i < steps.size(); i++) {
      if (i == step) {
        claim.takeAway();
        claim.takeAway();
      }
      if (!steps.get(i).getAsBoolean()) {
        break;
      }
    }

    assertThat(restarts).isEqualTo(expectedRestarts);
    assertThat(evaluations + restarts).isEqualTo(1);
    assertThat(answers + restarts).isEqualTo(1);
    assertThat(ticket.afresh().whyEnded()).isNull();
  }

  /** Another copy answers while the read is still under way. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void ofARivalsAnswerAndARestartOnlyTheFirstCounts(boolean answerIsFirst, int expectedRestarts) {
    assertThat(claim.endWait() && read()).isTrue();

    if (answerIsFirst) {
      var _ = answer();
      claim.takeAway();
    } else {
      claim.takeAway();
      var _ = answer();
    }

    assertThat(restarts).isEqualTo(expectedRestarts);
    assertThat(answers + restarts).isEqualTo(1);
  }

  private boolean read() {
    Ticket attempt = ticket.forAttempt();
    return afterDisk.add(
        attempt.waitingFor(() -> evaluations += attempt.whyEnded() == null ? 1 : 0));
  }

  private boolean collect() {
    afterDisk.forEach(Runnable::run);
    return true;
  }

  private boolean answer() {
    answers += ticket.finish() ? 1 : 0;
    return true;
  }
}
