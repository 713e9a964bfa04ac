package dev.furrow.faults;

import static dev.furrow.faults.MadeUp.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Op;
import org.junit.jupiter.api.Test;

class ErasureCheckTest {
  /** An event, an erasure, the event again, and a new one. */
  private static MadeUp history() {
    return new MadeUp()
        .at(1, new Fact.LeaverEvent(7, 5, 100, 10))
        .at(2, new Fact.Erasure(7, 20))
        .at(3, new Fact.LeaverEvent(7, 5, 100, 30))
        .at(4, new Fact.LeaverEvent(7, 35, 1, 40));
  }

  private static String ofAnswer(int moment, long asOf, long value, boolean degraded) {
    return history()
        .at(moment, new Fact.LeaverRead(7, asOf, value, degraded))
        .objections(Promise.ERASURE);
  }

  private static String ofGone(Fact asked) {
    return history()
        .with(new Op<>(seconds(9), seconds(9), null, ErrorCode.GONE, "", asked))
        .objections(Promise.ERASURE);
  }

  @Test
  void thePastKeepsItsValueForFiveSecondsAtMost() {
    assertThat(ofAnswer(6, 10, 100, false)).isEmpty();
    assertThat(ofAnswer(6, 10, 0, true)).contains("should be 100");
    assertThat(ofAnswer(8, 10, 100, false)).contains("over 5 s");
  }

  @Test
  void aLaterValueIsDegradedAndHasOnlyNewEvents() {
    assertThat(ofAnswer(9, 40, 1, true)).isEmpty();
    assertThat(ofAnswer(9, 40, 1, false)).contains("should be 1, degraded");
    assertThat(ofAnswer(9, 40, 101, true)).contains("should be 1");
  }

  @Test
  void nothingElseIsGone() {
    assertThat(ofGone(new Fact.LeaverRead(7, 10, null, false))).isEmpty();
    assertThat(ofGone(new Fact.LeaverRead(7, 20, null, false))).contains("not erased");
    assertThat(ofGone(new Fact.LeaverRead(8, 10, null, false))).contains("not erased");
    assertThat(ofGone(new Fact.Call("read"))).contains("never erased");
  }
}
