package dev.furrow.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class AvailabilityTest {
  private static final Fact SCORE = new Fact.Call("score");
  private static final Fact PROBE = new Fact.Write(Table.EVENTS, List.of(), true, 0);

  private final MadeUp flooded =
      new MadeUp()
          .during(10, 15, new Fact.Flood())
          .during(10, 20, new Fact.Fault("OVERLOAD", "n1", false));
  private final MadeUp slowed = new MadeUp().during(10, 20, new Fact.Fault("SLOW_NODE", "", true));

  @Test
  void scoresMayBeRefusedInAFloodAndForTwoSecondsAfterIt() {
    flooded.failing(12, ErrorCode.OVERLOADED, SCORE).failing(17, ErrorCode.OVERLOADED, SCORE);
    assertThat(flooded.objections(Promise.AVAILABILITY)).doesNotContain("refused");

    flooded.failing(18, ErrorCode.OVERLOADED, SCORE);
    assertThat(flooded.objections(Promise.AVAILABILITY)).contains("refused after a flood");
  }

  @Test
  void aFloodExcusesNoStaleScore() {
    flooded.failing(12, ErrorCode.STALE, SCORE);
    assertThat(flooded.objections(Promise.AVAILABILITY)).contains("a flood starved the stream");
  }

  @Test
  void writesGoOnInAFlood() {
    assertThat(flooded.during(10, 13, PROBE).objections(Promise.AVAILABILITY))
        .doesNotContain("paused");
    assertThat(flooded.during(13, 17, PROBE).objections(Promise.AVAILABILITY))
        .contains("paused writes for 4000 ms");
  }

  @Test
  void aSlowNodeCostsNoScoreAndNoLongPause() {
    slowed.failing(12, ErrorCode.STALE, SCORE).during(13, 17, PROBE);
    assertThat(slowed.objections(Promise.AVAILABILITY))
        .contains("refused during", "paused writes for 4000 ms");
  }
}
