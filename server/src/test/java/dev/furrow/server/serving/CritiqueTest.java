package dev.furrow.server.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.registry.Rehearsal;
import java.util.List;
import org.junit.jupiter.api.Test;

class CritiqueTest {
  @Test
  void aHolderThatIsStaleExcusesNoMissingInput() {
    assertThat(rehearsal(ErrorCode.STALE, ErrorCode.BAD_INPUT).refusals()).hasSize(1);
  }

  @Test
  void whatBothRefuseAlikeIsOnlyAWarning() {
    for (ErrorCode code : List.of(ErrorCode.STALE, ErrorCode.BAD_INPUT)) {
      assertThat(rehearsal(code, code).refusals()).isEmpty();
      assertThat(rehearsal(code, code).warnings()).hasSize(1);
    }
  }

  private static Rehearsal rehearsal(ErrorCode holder, ErrorCode target) {
    Critique critique = new Critique(new Stage.Cast("risk", "champion", 1, 2, false));
    Stage.Take take =
        new Stage.Take(
            null,
            new Stage.Way("web", 0),
            1,
            true,
            new Stage.Refusal(holder, "no"),
            new Stage.Refusal(target, "no"));
    critique.weigh(List.of(take), 1);
    return critique.rehearsal();
  }
}
