package dev.furrow.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import org.junit.jupiter.api.Test;

class ReadersCheckTest {
  private static final Fact PEEK = new Fact.Peek("/v1/read");

  private final MadeUp history =
      new MadeUp()
          .at(0, new Fact.Readers(false))
          .at(10, new Fact.Readers(true))
          .at(20, new Fact.Readers(false));

  @Test
  void aDroppedTeamReadsForFiveSecondsAtMost() {
    assertThat(history.at(11, PEEK).at(25, PEEK).objections(Promise.READERS)).isEmpty();
    assertThat(history.at(26, PEEK).objections(Promise.READERS)).contains("answered an outsider");
  }

  @Test
  void noTeamReadsBeforeItIsNamed() {
    assertThat(history.at(9, PEEK).objections(Promise.READERS)).contains("answered an outsider");
  }

  @Test
  void aNamedTeamIsRefusedForFiveSecondsAtMost() {
    assertThat(history.failing(15, ErrorCode.FORBIDDEN, PEEK).objections(Promise.READERS))
        .isEmpty();
    assertThat(history.objections(Promise.HONEST_ERRORS)).isEmpty();
    assertThat(history.failing(16, ErrorCode.FORBIDDEN, PEEK).objections(Promise.READERS))
        .contains("refused a reader");
  }

  @Test
  void bothRulesMustHaveBeenTried() {
    assertThat(history.at(16, PEEK).objections(Promise.COVERAGE)).contains("readers");
    assertThat(history.failing(26, ErrorCode.FORBIDDEN, PEEK).objections(Promise.COVERAGE))
        .doesNotContain("readers");
  }
}
