package dev.furrow.timeline.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProofsTest {
  @Test
  void aProofCoversOnlyItsOwnEntryAndLaterOnes() {
    Proofs proofs = new Proofs();
    proofs.add(100, 10);
    proofs.add(200, 20);

    assertThat(proofs.ageNanos(99, 25)).isEqualTo(Proofs.NONE);
    assertThat(proofs.ageNanos(199, 25)).isEqualTo(15);
    assertThat(proofs.ageNanos(200, 25)).isEqualTo(5);
  }

  @Test
  void everyProofWithinTheLimitOnLagIsKept() {
    Proofs proofs = new Proofs();
    long millisecond = 1_000_000;
    for (long entry = 0; entry <= 6_000; entry++) {
      proofs.add(entry, entry * millisecond);
    }

    assertThat(proofs.ageNanos(1_000, 6_000 * millisecond)).isEqualTo(5_000 * millisecond);
    assertThat(proofs.ageNanos(999, 6_000 * millisecond)).isEqualTo(Proofs.NONE);
  }
}
