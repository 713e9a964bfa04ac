package dev.furrow.faults;

import static dev.furrow.faults.MadeUp.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import java.util.List;
import org.junit.jupiter.api.Test;

class MirrorCheckTest {
  /** Row 1 gets another amount and time, and later moves from entity 7 to entity 8. */
  private final MadeUp history =
      new MadeUp()
          .at(1, new Fact.MirrorChange(7, 1, 10L))
          .at(2, new Fact.MirrorChange(7, 1, 200L))
          .at(20, new Fact.MirrorChange(7, 1, null))
          .at(20, new Fact.MirrorChange(8, 1, 3000L));

  private String afterReading(int moment, int entity, long sum, boolean degraded) {
    return history
        .at(moment, new Fact.MirrorRead(entity, true, seconds(moment), List.of(sum), sum, degraded))
        .objections(Promise.CHANGE_FEEDS);
  }

  @Test
  void aRedatedRowCountsOnce() {
    assertThat(afterReading(3, 7, 200, false)).isEmpty();
    assertThat(afterReading(4, 7, 210, true)).contains("fits no record");
  }

  @Test
  void aMovedRowLeavesItsEntityWithinFiveSecondsOrIsMarked() {
    assertThat(afterReading(24, 7, 200, false)).isEmpty();
    assertThat(afterReading(24, 8, 3000, false)).isEmpty();
    assertThat(afterReading(26, 7, 200, true)).isEmpty();
    assertThat(afterReading(27, 7, 200, false)).contains("fits no record");
  }

  @Test
  void aRepeatedRecordRevivesNoRow() {
    assertThat(afterReading(21, 7, 0, false)).isEmpty();
    assertThat(afterReading(22, 7, 200, true)).contains("fits no record");
  }

  @Test
  void aViewsAnswerNeverChanges() {
    assertThat(afterReading(9, 7, 200, false)).isEmpty();
    history.at(30, new Fact.MirrorRead(7, false, seconds(9), List.of(200L), null, false));
    assertThat(history.objections(Promise.CHANGE_FEEDS)).contains("had the newest amount 200");
  }
}
