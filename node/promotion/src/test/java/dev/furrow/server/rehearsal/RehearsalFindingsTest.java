package dev.furrow.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.Times;
import dev.furrow.registry.Rehearsal;
import java.util.List;
import org.junit.jupiter.api.Test;

class RehearsalFindingsTest {
  @Test
  void aHolderThatIsStaleExcusesNoMissingInput() {
    assertThat(rehearsal(ErrorCode.STALE, ErrorCode.BAD_INPUT).refusals()).hasSize(1);
  }

  @Test
  void norAnyOtherFaultOfAPromotedVersionButItsLag() {
    RehearsalFindings faulty = critique(ErrorCode.STALE, ErrorCode.REFUSED);
    assertThat(faulty.ofPromotion().refusals()).hasSize(1);
    assertThat(faulty.rehearsal().refusals()).as("of a rollback").isEmpty();
    assertThat(faulty.rehearsal().warnings()).hasSize(1);
    assertThat(critique(ErrorCode.STALE, ErrorCode.STALE).ofPromotion().refusals()).isEmpty();
  }

  @Test
  void norDoesAHolderThatRefusesForAGap() {
    RehearsalRun.Refusal gap =
        new RehearsalRun.Refusal(ErrorCode.REFUSED, "payments has a gap", true);
    RehearsalRun.Refusal fault =
        new RehearsalRun.Refusal(ErrorCode.REFUSED, "the score is Infinity");
    RehearsalRun.Take take =
        new RehearsalRun.Take(null, new RehearsalRun.Way("web", 0), 1, true, gap, fault);

    assertThat(weigh(1, take).ofPromotion().refusals()).as("the target's own fault").hasSize(1);
    assertThat(weigh(1, take).rehearsal().refusals()).as("of a rollback").isEmpty();
    RehearsalRun.Take alike =
        new RehearsalRun.Take(null, new RehearsalRun.Way("web", 0), 1, true, gap, gap);
    assertThat(weigh(1, alike).ofPromotion().refusals()).isEmpty();
  }

  @Test
  void whatBothRefuseAlikeIsOnlyAWarning() {
    for (ErrorCode code : List.of(ErrorCode.STALE, ErrorCode.BAD_INPUT)) {
      assertThat(rehearsal(code, code).refusals()).isEmpty();
      assertThat(rehearsal(code, code).warnings()).hasSize(1);
    }
  }

  @Test
  void anOldRequestCountsOnlyUntilAnyNodeHasANewerAnsweredOne() {
    RehearsalRun.Way way = new RehearsalRun.Way("web", 0);
    RehearsalRun.Refusal no = new RehearsalRun.Refusal(ErrorCode.BAD_INPUT, "no");
    long now = 2 * Times.MINUTE;
    RehearsalRun.Take old = new RehearsalRun.Take(null, way, 1, true, null, no);

    assertThat(
            weigh(now, old, new RehearsalRun.Take(null, way, now, true, no, no))
                .rehearsal()
                .refusals())
        .hasSize(1);
    assertThat(
            weigh(now, old, new RehearsalRun.Take(null, way, now, true, null, null))
                .rehearsal()
                .refusals())
        .isEmpty();
  }

  @Test
  void aFaultyRequestAmongACallersSoundOnesRaisesNoAlarm() {
    RehearsalRun.Refusal no = new RehearsalRun.Refusal(ErrorCode.BAD_INPUT, "no");
    var faulty = new RehearsalRun.Take(null, new RehearsalRun.Way("web", 1), 2, true, no, no);
    var sound = new RehearsalRun.Take(null, new RehearsalRun.Way("web", 0), 1, true, null, null);
    var others = new RehearsalRun.Take(null, new RehearsalRun.Way("app", 0), 1, true, null, null);

    assertThat(weigh(2, faulty, sound).rehearsal().holderRefusals()).isEmpty();
    assertThat(weigh(2, faulty, sound).rehearsal().warnings()).isEmpty();
    assertThat(weigh(2, faulty, others).rehearsal().holderRefusals()).hasSize(1);
  }

  private static RehearsalFindings weigh(long now, RehearsalRun.Take... takes) {
    RehearsalFindings findings =
        new RehearsalFindings(new RehearsalRun.Cast("risk", "champion", 1, 2, false));
    findings.weigh(List.of(takes), now);
    return findings;
  }

  private static Rehearsal rehearsal(ErrorCode holder, ErrorCode target) {
    return critique(holder, target).rehearsal();
  }

  private static RehearsalFindings critique(ErrorCode holder, ErrorCode target) {
    RehearsalRun.Take take =
        new RehearsalRun.Take(
            null,
            new RehearsalRun.Way("web", 0),
            1,
            true,
            new RehearsalRun.Refusal(holder, "no"),
            new RehearsalRun.Refusal(target, "no"));
    return weigh(1, take);
  }
}
