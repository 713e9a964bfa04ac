package dev.furrow.catalog.models;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScoreSetFingerprintTest {
  /** Stored audit entries are found by it, so no release may change it. */
  @Test
  void itNeverChanges() {
    var set =
        new ScoreSet("risk", 3, 1_800_000_000_000_000L, 1_800_000_060_000_000L, "accounts@v1", 4);
    assertThat(set.fingerprint()).isEqualTo("[5f136cb4c58869cf5de0775bb242f92b]");
    assertThat(set.describe()).contains(set.fingerprint());
  }
}
