package dev.furrow.faults;

import static dev.furrow.faults.MadeUp.seconds;
import static dev.furrow.faults.check.Promise.GAPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.TimeRange;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Fact.StreamedVersion;
import dev.furrow.faults.history.Feature;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Of three records, the second is lost at 10 s, and loaded at 30 s. */
class GapCheckTest {
  private static final Row FIRST = new Row(0, seconds(1), 1, 1L);
  private static final Row LOST = new Row(0, seconds(10), 2, 10L);
  private static final Row THIRD = new Row(0, seconds(12), 3, 100L);

  private final MadeUp history =
      new MadeUp()
          .at(1, new Fact.Emit(FIRST, false))
          .at(10, new Fact.Emit(LOST, false))
          .at(12, new Fact.Emit(THIRD, false))
          .during(10, 30, new Fact.Loss(Fact.Loss.Cause.RETENTION))
          .at(30, load(LOST, THIRD))
          .at(50, new Fact.StoredRows(Table.LOSSY, 0, List.of(stored(FIRST), stored(THIRD))))
          .at(50, new Fact.StoredGaps(List.of("run_lossy")));

  @Test
  void answersThatAdmitTheGapPass() {
    history
        .at(11, score(11, 1L, false))
        .at(20, score(0, null, false))
        .at(20, read(20, null))
        .at(21, new Fact.GapAccepted())
        .at(22, score(22, 101L, true))
        .at(31, score(31, 111L, false));
    assertThat(history.objections(GAPS)).isEmpty();
  }

  @Test
  void aScoreMayNotPassAsWholeWithoutARecordThatIsDue() {
    assertThat(history.at(20, score(11, 1L, false)).objections(GAPS)).contains("which was due");
  }

  @Test
  void aReadMayNotPassAsWholeOnceALaterRecordWasRead() {
    assertThat(history.at(13, read(13, 101L)).objections(GAPS)).contains("but lacks " + LOST);
  }

  @Test
  void aDegradedAnswerNeedsAnAcceptanceAndTheRightSum() {
    assertThat(history.at(22, score(22, 111L, true)).objections(GAPS))
        .contains("nobody accepted", "add up to 101");
  }

  @Test
  void theTimesJustPastAGapAreMarkedUnasked() {
    history
        .at(50, log(gap("open_gap", 12, 12), gap("resize_gap", 18, 15)))
        .at(39, closed(39))
        .at(17, markedEmptyWindow(17))
        .at(20, markedEmptyWindow(20))
        .at(31, score(31, 111L, true))
        .at(38, score(38, 111L, true))
        .at(39, score(39, 111L, false));
    assertThat(history.objections(GAPS)).isEmpty();
  }

  @Test
  void noOtherMarkGoesUnaskedThoughItsAnswerLacksNoRow() {
    history
        .during(30, 4000, new Fact.Loss(Fact.Loss.Cause.RETENTION))
        .at(4000, log(gap("open_gap", 12, 15)));
    Fact beforeTheGap = new Fact.Tally(Feature.LOSSY_RECENT, false, 1, seconds(11), 0L, true);
    Fact acrossTheGap = new Fact.Tally(Feature.LOSSY_TOTAL, true, 1, seconds(22), 0L, true);
    for (Fact lie :
        List.of(beforeTheGap, markedEmptyWindow(17), acrossTheGap, markedEmptyWindow(3620))) {
      assertThat(history.at((int) (lie.instant() / seconds(1)), lie).objections(GAPS))
          .contains(lie + ": does without rows, though nobody accepted");
    }
  }

  @Test
  void theMarkPastAGapIsRequiredUntilTheClose() {
    history.at(50, log(gap("open_gap", 12, 15))).at(39, closed(39));
    assertThat(history.at(31, score(31, 111L, false)).objections(GAPS)).contains("past its gap");
  }

  @Test
  void aLoadMustEndTheRefusalsBeforeTheClose() {
    history.at(50, log(gap("open_gap", 12, 15))).at(39, closed(39));
    assertThat(history.at(36, score(0, null, false)).objections(GAPS)).contains("made up for");
  }

  @Test
  void anEndThatTheLogOverstatesExcusesNoMark() {
    history.at(50, log(gap("open_gap", 12, 16))).at(39, closed(39));
    assertThat(history.at(25, markedEmptyWindow(25)).objections(GAPS)).contains("nobody accepted");
  }

  @Test
  void aClosedGapThatALaterLossOpensMarksAgain() {
    history
        .at(32, closed(32))
        .during(40, 49, new Fact.Loss(Fact.Loss.Cause.RETENTION))
        .at(50, log(gap("open_gap", 12, 15), gap("close_gap", 32, 15), gap("resize_gap", 41, 41)))
        .at(48, markedEmptyWindow(48));
    assertThat(history.objections(GAPS)).isEmpty();
  }

  @Test
  void aCloseThatOnlyTheLogKnowsEndsTheMarkPastAGap() {
    history.at(50, log(gap("open_gap", 12, 15), gap("close_gap", 32, 15)));
    assertThat(history.at(33, score(33, 111L, true)).objections(GAPS)).contains("nobody accepted");
  }

  private static Fact closed(int instant) {
    return new Fact.GapClosed(1, seconds(15), seconds(30), seconds(instant));
  }

  @Test
  void aCloseEndsTheMarkPastAGapThoughTheLogLacksIt() {
    history.at(50, log(gap("open_gap", 12, 15))).at(32, closed(32));
    assertThat(history.at(33, score(33, 111L, true)).objections(GAPS)).contains("nobody accepted");
  }

  private static Fact markedEmptyWindow(int instant) {
    return new Fact.Tally(Feature.LOSSY_RECENT, false, 0, seconds(instant), 0L, true);
  }

  private static Fact log(Fact.AuditEntry... entries) {
    return new Fact.AuditLog(List.of(entries).reversed(), true);
  }

  private static Fact.AuditEntry gap(String action, int instant, int to) {
    String detail = "gap 1 (retention) from " + new TimeRange(seconds(5), seconds(to)) + ": lost";
    return new Fact.AuditEntry(seconds(instant), action, "run_lossy", detail);
  }

  @Test
  void aLoadMustCloseTheGap() {
    assertThat(history.at(36, score(0, null, false)).objections(GAPS)).contains("made up for");
  }

  @Test
  void nothingMayBeRefusedBeforeALoss() {
    assertThat(history.at(5, read(5, null)).objections(GAPS)).contains("made up for");
  }

  @Test
  void aRejectMarksItsOwnEntityAndStopsNothing() {
    history
        .during(40, 49, new Fact.Loss(Fact.Loss.Cause.REJECTS))
        .at(41, new Fact.Emit(new Row(0, seconds(41), 4, 1L), true))
        .at(42, score(42, 111L, true));
    assertThat(history.objections(GAPS)).isEmpty();
    for (Fact wrong :
        List.of(
            score(0, null, false),
            new Fact.Tally(Feature.LOSSY_TOTAL, true, 1, seconds(43), 0L, true))) {
      assertThat(history.at(43, wrong).objections(GAPS)).contains(wrong + ": is not whole");
    }
  }

  @Test
  void loneBadRecordsMayStopNothing() {
    history
        .with(new Op<>(0, 0, null, ErrorCode.REFUSED, "a gap", new Fact.Call("feed score")))
        .at(50, new Fact.StoredGaps(List.of("run_ledger")));
    assertThat(history.objections(GAPS)).contains("run_ledger got a gap", "was refused");
  }

  @Test
  void trainingRowsAndMovesThatAdmitTheGapPass() {
    history
        .at(21, new Fact.GapAccepted())
        .at(40, new Fact.TallyRow(read(5, 1L), 1L, false))
        .at(40, new Fact.TallyRow(read(20, null), null, false))
        .at(40, new Fact.TallyRow(read(20, null), 101L, true))
        .with(refusedMove(20, false))
        .at(20, new Fact.GapMove(true, true, seconds(20), false))
        .at(31, new Fact.GapMove(false, false, seconds(31), true));
    assertThat(history.objections(GAPS)).isEmpty();
  }

  @Test
  void aTrainingRowMustAgreeWithServing() {
    history
        .at(40, new Fact.TallyRow(read(20, null), 101L, false))
        .at(40, new Fact.TallyRow(read(20, null), 101L, true))
        .at(40, new Fact.TallyRow(score(22, 101L, true), 111L, true))
        .at(40, new Fact.TallyRow(read(5, 1L), null, false));
    assertThat(history.objections(GAPS))
        .contains(
            "though serving did not", "nobody accepted", "add up to 101", "serving had a value");
  }

  @Test
  void aWindowIsWholeInTrainingOnlyIfNoLostRecordIsInIt() {
    assertThat(history.at(40, wholeRowOfRefusedWindow(15, 100)).objections(GAPS)).isEmpty();
    assertThat(history.at(40, wholeRowOfRefusedWindow(13, 100)).objections(GAPS))
        .contains("though serving did not");
  }

  private static Fact wholeRowOfRefusedWindow(int instant, long value) {
    var served = new Fact.Tally(Feature.LOSSY_RECENT, false, 0, seconds(instant), null, false);
    return new Fact.TallyRow(served, value, false);
  }

  @Test
  void onlyForceMovesAnAliasAcrossAnOpenGap() {
    history
        .at(20, new Fact.GapMove(false, false, seconds(20), false))
        .with(refusedMove(20, true))
        .with(refusedMove(36, false));
    assertThat(history.objections(GAPS))
        .contains("went unforced", "in spite of its force", "refused for a gap");
  }

  private static Op<?> refusedMove(int moment, boolean forced) {
    Fact move = new Fact.GapMove(true, forced, 0, false);
    return new Op<>(
        seconds(moment), seconds(moment), null, ErrorCode.REFUSED, "run_lossy has a gap (1)", move);
  }

  private static Fact load(Row... rows) {
    return new Fact.Batch(
        1, Table.LOSSY, false, seconds(5), seconds(15), List.of(rows), 0, seconds(30), null);
  }

  private static StreamedVersion stored(Row row) {
    return new StreamedVersion(row, row.time() + 1);
  }

  private static Fact.Tally score(int instant, @Nullable Long value, boolean degraded) {
    return new Fact.Tally(Feature.LOSSY_TOTAL, true, 0, seconds(instant), value, degraded);
  }

  private static Fact.Tally read(int instant, @Nullable Long value) {
    return new Fact.Tally(Feature.LOSSY_TOTAL, false, 0, seconds(instant), value, false);
  }
}
