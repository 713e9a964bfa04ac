package dev.furrow.faults;

import static dev.furrow.faults.MadeUp.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RetentionCheckTest {
  private final MadeUp history =
      new MadeUp()
          .at(10, new Fact.FleetingEvent(seconds(10), 100, seconds(10)))
          .at(12, new Fact.FleetingEvent(seconds(12), 1, seconds(12)))
          .at(39, new Fact.Horizon(seconds(7)))
          .at(41, new Fact.Horizon(seconds(11)));

  private static Fact read(@Nullable Long value) {
    return new Fact.FleetingRead(seconds(12), seconds(12), value);
  }

  @Test
  void anEndedRowIsReadForFiveSecondsAtMost() {
    assertThat(history.at(46, read(101L)).objections(Promise.RETENTION)).isEmpty();
    assertThat(history.at(47, read(101L)).objections(Promise.RETENTION)).contains("over 5 s");
  }

  @Test
  void aSumNeverJustLosesARow() {
    assertThat(history.at(42, read(1L)).objections(Promise.RETENTION)).contains("should be 101");
  }

  @Test
  void nothingRetainedIsGone() {
    assertThat(history.failing(40, ErrorCode.GONE, read(null)).objections(Promise.RETENTION))
        .isEmpty();
    assertThat(history.objections(Promise.ERASURE)).isEmpty();
    assertThat(history.failing(33, ErrorCode.GONE, read(null)).objections(Promise.RETENTION))
        .contains("are retained");
  }

  @Test
  void theHorizonNeitherGoesBackNorLeaps() {
    history.at(50, new Fact.Horizon(seconds(10))).at(60, new Fact.Horizon(seconds(41)));
    assertThat(history.objections(Promise.RETENTION)).contains("went back", "within the period");
  }
}
