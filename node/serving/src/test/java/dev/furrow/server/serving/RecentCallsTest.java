package dev.furrow.server.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import org.junit.jupiter.api.Test;

class RecentCallsTest {
  @Test
  void aCallerOfManyWaysPushesOutOnlyItsOwn() {
    RecentCalls calls = new RecentCalls();
    calls.note(question("branch", "x"), 1);
    for (int i = 0; i < 1_000; i++) {
      calls.note(question("web", "field_" + i), 2 + i);
    }

    assertThat(calls.of("risk", "champion"))
        .extracting(RecentCalls.Call::time)
        .contains(1L, 1_001L)
        .doesNotContain(2L);
  }

  @Test
  void aRequestIsDroppedAfterADayAndTheFileMustThenBeWrittenAgain() {
    RecentCalls calls = new RecentCalls();
    calls.note(question("branch", "x"), 0);
    calls.note(question("web", "x"), Times.HOUR);
    long revision = calls.revision();

    calls.forgetOld(Times.DAY + Times.MINUTE);

    assertThat(calls.digest(_ -> true).calls())
        .extracting(RecentCalls.Heard::time)
        .containsExactly(Times.HOUR);
    assertThat(calls.revision()).isGreaterThan(revision);
  }

  @Test
  void theUsualWayHidesNeitherAnotherNorItsOwnNextSecond() {
    RecentCalls calls = new RecentCalls();
    RecentCalls.Usual usual = calls.new Usual();
    usual.noteAnswered(question("web", "x"), 1);
    usual.note(question("branch", "x"), 2);
    usual.note(question("web", "y"), 3);
    usual.note(question("web", "x"), 2 * Times.SECOND);

    assertThat(calls.digest(_ -> true).calls())
        .extracting(RecentCalls.Heard::time)
        .containsExactlyInAnyOrder(1L, 2L, 3L, 2 * Times.SECOND);
  }

  private static Question question(String caller, String input) {
    var inputs = Json.MAPPER.createObjectNode().put(input, "x".repeat(10_000));
    var request =
        new ScoreRequest(EntityKey.of(1), "champion", inputs, null, false, Times.NEVER, false);
    return new Question("risk", caller, request, null);
  }
}
