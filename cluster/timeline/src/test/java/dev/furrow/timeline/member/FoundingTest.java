package dev.furrow.timeline.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.timeline.recovery.Standing;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.wire.DiskReport;
import dev.furrow.timeline.wire.Seat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FoundingTest {
  private static final Voter A = new Voter("a", 1);
  private static final Voter B = new Voter("b", 2);
  private static final Voter C = new Voter("c", 3);

  private static DiskReport blank(Voter voter) {
    return new DiskReport(
        voter.disk(), null, false, Standing.NOTHING, null, null, null, null, false);
  }

  private static Seat seatFor(Voter self, Map<String, DiskReport> reports) {
    return Founding.seatFor(self, List.of("a", "b", "c"), reports, () -> 42);
  }

  @Test
  void onlyTheFirstFounderFoundsAndOnlyWhenAllAreBlank() {
    var all = Map.of("a", blank(A), "b", blank(B), "c", blank(C));
    assertThat(seatFor(A, all).firstVoters()).containsExactlyInAnyOrder(A, B, C);
    assertThat(seatFor(B, all)).isNull();
    assertThat(seatFor(A, Map.of("a", blank(A), "b", blank(B)))).isNull();

    var remembers =
        new DiskReport(C.disk(), null, true, Standing.NOTHING, null, null, null, null, false);
    assertThat(seatFor(A, Map.of("a", blank(A), "b", blank(B), "c", remembers))).isNull();
  }

  @Test
  void aSeatIsForTheDiskThatWasCounted() {
    Seat seat = new Seat(42, List.of(A, B, C));
    var founded =
        new DiskReport(A.disk(), seat, true, Standing.NOTHING, null, null, null, null, false);
    Voter wiped = new Voter("b", 9);

    assertThat(seatFor(B, Map.of("a", founded, "b", blank(B)))).isEqualTo(seat);
    assertThat(seatFor(wiped, Map.of("a", founded, "b", blank(wiped), "c", blank(C)))).isNull();
  }
}
