package dev.furrow.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Erasure;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PurgesTest {
  private static final Erasure ERASURE = new Erasure("borrower", 1, 1, 5, 0);
  private static final Purges BEGUN = Purges.NONE.begin(at(10));

  @Test
  void noStepIsSkipped() {
    assertThat(BEGUN.finish(10).done().finishes(ERASURE)).isFalse();
    assertThat(BEGUN.leaveNodes(10, 11).finish(10).done().finishes(ERASURE)).isTrue();
  }

  @Test
  void aLateCoordinatorChangesNothing() {
    Purges later = BEGUN.begin(at(20));
    assertThat(later.begin(at(15)).leaveNodes(10, 21).finish(10)).isEqualTo(later);
    Purges done = later.leaveNodes(20, 21).finish(20);
    assertThat(done.leaveNodes(20, 30).finish(10).finish(20)).isEqualTo(done);
  }

  @Test
  void aRestoreRepeatsWhatWasNotDone() {
    Purges left = BEGUN.leaveNodes(10, 11);
    assertThat(left.restored()).isEqualTo(BEGUN);
    assertThat(left.finish(10).restored()).isEqualTo(left.finish(10));
  }

  private static Purge at(long instant) {
    return new Purge(instant, instant, List.of(), Map.of(), Times.NEVER);
  }
}
