package dev.furrow.scorers.onnx;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class IsolatedModelTest {
  /** It fills and adds up a million floats. */
  private static final double[] ROW = {999, 999};

  @Test
  void slowRowsAreCountedOnce() throws IOException {
    try (IsolatedModel model = growing(Duration.ZERO)) {
      // The system counts a process's time in steps of 10 ms.
      long counted = 0;
      for (int row = 0; row < 10_000 && counted == 0; row++) {
        model.score(ROW);
        counted = model.takeSlowNanos();
      }

      assertThat(counted).isPositive();
      assertThat(model.takeSlowNanos()).isZero();
      assertThat(model.id()).isPresent();
    }
  }

  @Test
  void otherRowsAreNot() throws IOException {
    try (IsolatedModel model = growing(Duration.ofHours(1))) {
      for (int row = 0; row < 100; row++) {
        model.score(ROW);
      }

      assertThat(model.takeSlowNanos()).isZero();
    }
  }

  private static IsolatedModel growing(Duration slowRow) throws IOException {
    try (InputStream in = IsolatedModelTest.class.getResourceAsStream("/onnx/growing.onnx")) {
      return new IsolatedModel(
          new OnnxSession.Signature(2, null, null), in.readAllBytes(), slowRow);
    }
  }
}
