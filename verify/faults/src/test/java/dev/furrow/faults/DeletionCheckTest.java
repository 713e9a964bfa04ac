package dev.furrow.faults;

import static dev.furrow.faults.MadeUp.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DeletionCheckTest {
  private final MadeUp history =
      new MadeUp()
          .at(1, new Fact.AccountChange(7, 1L))
          .at(2, new Fact.AccountChange(7, 2L))
          .at(10, new Fact.AccountChange(7, null))
          .at(30, new Fact.AccountChange(7, 3L));

  private String afterReading(int moment, @Nullable Long amount, boolean degraded) {
    return history
        .at(moment, new Fact.AccountRead(7, true, seconds(moment), amount, degraded))
        .objections(Promise.VIEW_DELETIONS);
  }

  @Test
  void aDeletedValueIsPlainForFiveSecondsAtMost() {
    assertThat(afterReading(15, 2L, false)).isEmpty();
    assertThat(afterReading(16, 2L, true)).isEmpty();
    assertThat(afterReading(17, 2L, false)).contains("fits no record");
  }

  @Test
  void noOlderValueComesBack() {
    assertThat(afterReading(11, null, false)).isEmpty();
    assertThat(afterReading(12, 1L, true)).contains("fits no record");
  }

  @Test
  void anEntityIsNotDeletedBeforeItsRecordIsSent() {
    assertThat(afterReading(9, null, false)).contains("fits no record");
  }

  @Test
  void aLaterRecordBringsItBackForGood() {
    assertThat(afterReading(31, 3L, false)).isEmpty();
    assertThat(afterReading(32, null, false)).contains("fits no record");
  }

  @Test
  void aDeletionLeavesEarlierInstantsAlone() {
    assertThat(afterReading(9, 2L, false)).isEmpty();
    history.at(20, new Fact.AccountRead(7, false, seconds(9), null, false));
    assertThat(history.objections(Promise.VIEW_DELETIONS)).contains("was once 2");
  }
}
