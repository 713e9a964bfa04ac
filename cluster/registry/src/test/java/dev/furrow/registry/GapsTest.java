package dev.furrow.registry;

import static dev.furrow.registry.Harness.daysAgo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GapsTest {
  private static final int EVENTS = TableSchema.FIRST_USER_ID;

  private final Harness harness = Harness.lending();

  @Test
  void aLoadHidesAGapOnlyWhileItIsPublishedAndNoEarlierInstantChanges() {
    long before = harness.now();
    long opened = open("lost", daysAgo(5), daysAgo(3));
    long load = harness.load("events", LoadState.Kind.LOAD, daysAgo(6), daysAgo(4));
    long loaded = harness.now();
    harness.run(new Command.RevertLoad(load, null));

    assertThat(missing(before)).isEmpty();
    assertThat(missing(opened)).containsExactly(days(5, 3));
    assertThat(missing(loaded)).containsExactly(days(4, 3));
    assertThat(missing(harness.now())).containsExactly(days(5, 3));
    assertThat(Catalog.decode(harness.catalog().encode()).gaps())
        .isEqualTo(harness.catalog().gaps());
  }

  @Test
  void aLateRepeatOfTheOpeningDoesNotTakeTheEndAway() {
    long endless = open("rejects", daysAgo(5), Times.NEVER);
    harness.internal(new Command.EndGap(EVENTS, "rejects", daysAgo(3), "over"));
    open("rejects", daysAgo(5), Times.NEVER);

    assertThat(harness.catalog().gaps()).hasSize(1);
    assertThat(history().coverage(endless).end()).isEqualTo(daysAgo(5));
    assertThat(missing(harness.now())).containsExactly(days(5, 3));
  }

  @Test
  void aGapIsClosedOnlyIfItHasEndedAndHasNotGrown() {
    open("rejects", daysAgo(5), Times.NEVER);
    harness.refused(new Command.CloseGap(1, new TimeRange(daysAgo(5), Times.NEVER), "replayed"));
    harness.internal(new Command.EndGap(EVENTS, "rejects", daysAgo(3), "over"));
    harness.refused(new Command.CloseGap(1, days(5, 4), "replayed"));
    long before = harness.now();
    harness.run(new Command.CloseGap(1, days(5, 3), "replayed"));

    assertThat(missing(harness.now())).isEmpty();
    assertThat(history().simulated(before, harness.now()).coverage(0).gaps())
        .as("the rows had not come yet")
        .containsExactly(days(5, 3));
  }

  @ParameterizedTest
  @CsvSource({"RETENTION, 1", "RETENTION, 2", "REJECTS, 1"})
  void aGapThatIsClosedUnderALoadComesBackWithItsRevert(Gap.Cause cause, int closes) {
    harness.internal(new Command.OpenGap(EVENTS, "lost", cause, days(5, 3), daysAgo(5), "lost"));
    long load = harness.load("events", LoadState.Kind.LOAD, daysAgo(5), daysAgo(3));
    for (int i = 0; i < closes; i++) {
      harness.run(new Command.CloseGap(1, days(5, 3), "none was dated ahead"));
    }
    assertThat(history().losses(harness.now()).isEmpty()).isTrue();

    harness.run(new Command.RevertLoad(load, null));
    assertThat(missing(harness.now())).containsExactly(days(5, 3));

    harness.run(new Command.CloseGap(1, days(5, 3), "sent again"));
    assertThat(history().losses(harness.now()).isEmpty()).isTrue();
  }

  @Test
  void theTablesTeamAcceptsAGapAsItIsAndNotWhatItGrowsBy() {
    open("lost", daysAgo(5), daysAgo(3));
    Command accept = new Command.AcceptGap(1, "gone for good");
    harness.refused(ErrorCode.FORBIDDEN, harness.token("other", "cards", Role.WRITER), accept);
    Actor owner = harness.token("owner", "platform", Role.WRITER);
    harness.refused(ErrorCode.BAD_INPUT, owner, new Command.AcceptGap(1, " "));
    harness.run(owner, accept);
    long accepted = harness.now();
    assertThat(harness.catalog().audit().getLast().action()).isEqualTo("accept_gap");
    long grown = open("lost", daysAgo(7), daysAgo(3));
    harness.run(owner, new Command.ReopenGap(1, "a mistake"));

    assertThat(missing(accepted)).isEmpty();
    assertThat(history().losses(accepted).all().ranges())
        .containsExactly(new TimeRange(daysAgo(5), daysAgo(3) + Times.HOUR));
    assertThat(missing(grown)).containsExactly(days(7, 5));
    assertThat(missing(harness.now())).containsExactly(days(7, 3));
  }

  @Test
  void aLossFromBeforeTheStreamClaimedAnythingIsNoGap() {
    open("old", daysAgo(400), daysAgo(300));

    assertThat(harness.catalog().gaps()).isEmpty();
  }

  private long open(String key, long from, long to) {
    TimeRange range = new TimeRange(from, to);
    harness.internal(
        new Command.OpenGap(EVENTS, key, Gap.Cause.REJECTS, range, range.from(), "partition 0"));
    return harness.now();
  }

  private TableHistory history() {
    return harness.catalog().history(EVENTS);
  }

  private List<TimeRange> missing(long asOf) {
    return history().coverage(asOf).gaps();
  }

  private static TimeRange days(int from, int to) {
    return new TimeRange(daysAgo(from), daysAgo(to));
  }
}
