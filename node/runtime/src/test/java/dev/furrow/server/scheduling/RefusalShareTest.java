package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusalShareTest {
  private final RefusalShare share = new RefusalShare();

  private void answer(int count) {
    IntStream.range(0, count).forEach(_ -> share.answered());
  }

  private void refuse(int count) {
    IntStream.range(0, count).forEach(_ -> share.refused());
  }

  @Test
  void aStrictModelsRefusalsAmongOthersAnswersAreNeverMost() {
    for (int i = 0; i < 1_000; i++) {
      answer(90);
      refuse(10);
      assertThat(share.isMost()).isFalse();
    }
  }

  @Test
  void aNodeThatHasAnsweredNothingRefusesMost() {
    refuse(1);
    assertThat(share.isMost()).isTrue();
  }

  @Test
  void aLongPastIsSoonForgotten() {
    answer(100_000);
    refuse(RefusalShare.MEMORY);
    assertThat(share.isMost()).isTrue();
    refuse(100_000);
    answer(RefusalShare.MEMORY);
    assertThat(share.isMost()).isFalse();
  }
}
