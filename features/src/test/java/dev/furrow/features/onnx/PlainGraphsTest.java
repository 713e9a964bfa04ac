package dev.furrow.features.onnx;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainGraphsTest {
  @ParameterizedTest
  @ValueSource(strings = {"xgboost", "lightgbm", "logistic", "linear", "forest", "network"})
  void theUsualExportsRunInTheNode(String name) throws IOException {
    assertThat(PlainGraphs.isPlain(graph(name))).isTrue();
  }

  @Test
  @KnownBug(failsWith = "LightGBM with a categorical feature")
  void soDoTreesThatSplitOnCategories() throws IOException {
    assertThat(PlainGraphs.isPlain(graph("categorical")))
        .as("LightGBM with a categorical feature runs in the node")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dividing", "growing", "huge", "circling"})
  void aGraphThatARowCanSteerDoesNot(String name) throws IOException {
    assertThat(PlainGraphs.isPlain(graph(name))).isFalse();
  }

  private static Proto graph(String name) throws IOException {
    try (InputStream in = PlainGraphsTest.class.getResourceAsStream("/onnx/" + name + ".onnx")) {
      return new Proto(ByteString.readFrom(in));
    }
  }
}
