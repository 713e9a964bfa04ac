package dev.furrow.scorers.onnx;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TreeModelTest {
  private static final int MODELS = Integer.getInteger("furrow.ensembles", 400);
  private static final int ROWS = 500;

  @Test
  void randomEnsemblesScoreAsInTheRuntimeOrAreLeftToIt() {
    long taken =
        IntStream.range(0, MODELS)
            .filter(
                seed -> {
                  RandomEnsemble trees = new RandomEnsemble(new Random(seed));
                  return isTakenAndAgrees(
                      "seed " + seed, trees.file(), trees.signature(), trees::row);
                })
            .count();
    assertThat(taken).isBetween(MODELS * 3L / 4, MODELS - 1L);
  }

  @ParameterizedTest
  @CsvSource({
    "xgboost, probabilities, 0, true",
    "xgboost, probabilities, 1, true",
    "xgboost, label, 0, false",
    "lightgbm, probabilities, 1, true",
    "lightgbm, label, 0, false",
    "lightgbm-in-doubles, probabilities, 1, true",
    "forest, output_probability, 0, true",
    "forest, output_probability, 1, true",
    "categorical, probabilities, 1, false",
    "logistic, output_probability, 1, false"
  })
  void soDoRealExports(String name, String output, int index, boolean taken) throws IOException {
    Random random = new Random(index);
    Supplier<double[]> rows =
        () -> random.doubles(3, -3, 4).map(value -> value > 3 ? Double.NaN : value).toArray();
    try (InputStream in = getClass().getResourceAsStream("/onnx/" + name + ".onnx")) {
      var signature = new OnnxSession.Signature(3, output, index);
      assertThat(isTakenAndAgrees(name, ByteString.readFrom(in), signature, rows)).isEqualTo(taken);
    }
  }

  private static boolean isTakenAndAgrees(
      String name, ByteString file, OnnxSession.Signature signature, Supplier<double[]> rows) {
    Proto model = new Proto(file);
    assertThat(PlainGraphs.isPlain(model)).as(name).isTrue();
    Graph graph = new Graph(model.all(OnnxScreen.GRAPH).findFirst().orElseThrow());
    TreeModel inJava = TreeModel.of(graph, signature);
    if (inJava == null) {
      return false;
    }
    try (OnnxSession runtime = OnnxSession.open(signature, file.toByteArray())) {
      for (int count = 0; count < ROWS; count++) {
        double[] row = rows.get();
        assertThat(Double.doubleToLongBits(inJava.score(row)))
            .as("%s, %s, row %d", name, inJava.link(), count)
            .isEqualTo(Double.doubleToLongBits(runtime.score(row)));
      }
    }
    return true;
  }
}
