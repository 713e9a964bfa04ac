package dev.furrow.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.bench.oracle.FraudOracle.Scored;
import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Harrow;
import dev.furrow.bench.workload.LiveStream;
import dev.furrow.bench.workload.Party;
import dev.furrow.bench.workload.Run;
import dev.furrow.bench.workload.Shape;
import dev.furrow.bench.workload.Swipe;
import dev.furrow.client.Score;
import dev.furrow.core.Times;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FraudOracleTest {
  private static final long START = Times.parse("2027-01-05T11:50:00Z");
  private static final Dataset DATA =
      new Dataset(Shape.FRAUD, 1, 100, 0, 4, START, new Harrow(2, false, 0));
  private static final List<Swipe> SWIPES =
      IntStream.range(0, 100)
          .mapToObj(borrower -> new Swipe(borrower * Swipe.CARDS_PER_BORROWER, 0, borrower))
          .toList();

  /** After a run of two hours, in which a device pays about four times. */
  private static FraudOracle after(int drivers) {
    List<Run> runs =
        IntStream.range(0, drivers)
            .mapToObj(driver -> new LiveStream(START, 1, 7_200, driver, drivers))
            .map(stream -> new Run(stream, List.of(), true))
            .toList();
    return new FraudOracle(DATA, runs, SWIPES);
  }

  @Test
  void expectsTheSameHoweverManyDriversSentThePayments() {
    FraudOracle ofOne = after(1);
    FraudOracle ofFour = after(4);
    long halfway = START + Times.HOUR;
    for (Swipe swipe : SWIPES) {
      assertThat(ofFour.before(halfway, swipe, Party.DEVICE, halfway).row())
          .isEqualTo(ofOne.before(halfway, swipe, Party.DEVICE, halfway).row());
    }
  }

  @Test
  void allowsAPaymentFromAfterTheReceiptOnlyWithinTheSkewAndTheInstant() {
    FraudOracle oracle = after(4);
    Swipe swipe = SWIPES.getFirst();
    long end = START + 2 * Times.HOUR;
    long paidAt =
        oracle.inFlight(scored(swipe, end, end), Party.MERCHANT, 0).toList().getLast().time();
    Scored early = scored(swipe, paidAt, paidAt - 50);

    assertThat(oracle.inFlight(early, Party.MERCHANT, 50)).anyMatch(one -> one.time() == paidAt);
    assertThat(oracle.inFlight(early, Party.MERCHANT, 49)).noneMatch(one -> one.time() == paidAt);
    assertThat(oracle.inFlight(scored(swipe, paidAt - 1, paidAt), Party.MERCHANT, Times.HOUR))
        .noneMatch(one -> one.time() == paidAt);
  }

  /** Its lag is the whole run's length. */
  private static Scored scored(Swipe swipe, long asOf, long receivedAt) {
    Score score = new Score("m", 1, 0.0, asOf, 7_200_000, false, "id", null, false, null);
    return new Scored(swipe, score, receivedAt);
  }

  @Test
  void theSkewIsTheMostThatTimedWritesLeavePossible() {
    ClockLead behind = ClockLead.ofWrite(950, 1_000, 960);
    ClockLead level = ClockLead.ofWrite(1_995, 2_000, 2_003);

    assertThat(behind.skewOf(List.of(level))).isEqualTo(53);
    assertThat(behind.spanning(new ClockLead(-60, -45)).skewOf(List.of(level))).isEqualTo(63);
    assertThat(level.skewOf(List.of(behind))).isZero();
    assertThat(level.skewOf(List.of())).isZero();
  }
}
