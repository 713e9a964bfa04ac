package dev.furrow.scorers.loading;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Numbers;
import dev.furrow.scorers.Scorer;
import dev.furrow.scorers.onnx.Trials;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScorerTest {
  private static final Predictor XGBOOST = new Predictor.Onnx("xgboost.onnx", "probabilities", 1);

  private static final List<FieldType> THREE =
      List.of(FieldType.DOUBLE, FieldType.LONG, FieldType.BOOLEAN);

  private record Given(double[] numbers) implements Numbers {
    @Override
    public double number(int index) {
      return numbers[index];
    }
  }

  @Test
  void weighsValuesAndWhatStandsInForNull() {
    List<Double> weights = List.of(2.0, 0.5, -3.0);
    Scorer linear = load(new Predictor.Linear(0.25, weights, -1), THREE);
    assertThat(linear.score(values())).isEqualTo(1.75);
    assertThat(linear.score(new double[] {2.5, Double.NaN, 1})).isEqualTo(1.75);
    assertThat(linear.shares(values())).containsExactly(5.0, -0.5, -3.0);
    assertThat(load(new Predictor.Logistic(0.25, weights, -1), THREE).score(values()))
        .isEqualTo(0.8519528019683106);
  }

  @ParameterizedTest
  @CsvSource({
    "xgboost, probabilities, 1, 1e-6",
    "lightgbm, probabilities, 1, 1e-6",
    "logistic, output_probability, 1, 1e-6",
    "linear, , , 1e-12"
  })
  void onnxScoresEqualPythonsOnAnyThread(String name, String output, Integer index, double error) {
    List<String> lines = new String(resource(name + ".csv"), UTF_8).lines().toList();
    try (Scorer scorer = load(new Predictor.Onnx(name + ".onnx", output, index), THREE)) {
      IntStream.range(0, 50 * lines.size())
          .parallel()
          .mapToObj(i -> lines.get(i % lines.size()).replace("nan", "NaN").split(","))
          .map(cells -> Arrays.stream(cells).mapToDouble(Double::parseDouble).toArray())
          .forEach(row -> assertThat(scorer.score(row)).isCloseTo(row[3], within(error)));
    }
  }

  @Test
  void onnxTakesNullAsNaNUntilClosed() {
    Scorer scorer = load(XGBOOST, THREE);
    assertThat(scorer.score(values())).isEqualTo(scorer.score(new double[] {2.5, Double.NaN, 1}));
    scorer.close();
    Scorer inRuntime = load(new Predictor.Onnx("linear.onnx", null, null), THREE);
    inRuntime.close();
    assertThatThrownBy(() -> inRuntime.score(values())).hasMessageContaining("unloaded");
  }

  @Test
  void refusesModelsThatDoNotFit() {
    assertRefused(new Predictor.Linear(0, List.of(1.0), 0), THREE, "1 weights for 3 features");
    assertRefused(
        new Predictor.Linear(0, List.of(1.0), 0), List.of(FieldType.STRING), "is a string");
    assertRefused(XGBOOST, List.of(FieldType.DOUBLE), "takes 3 values, but its manifest has 1");
    assertRefused(new Predictor.Onnx("xgboost.onnx", null, 1), THREE, "[label, probabilities]");
    assertRefused(new Predictor.Onnx("xgboost.onnx", "probabilities", null), THREE, "holds 2");
    assertRefused(new Predictor.Onnx("xgboost.onnx", "probabilities", 2), THREE, "holds 2");
    assertRefused(new Predictor.Onnx("xgboost.csv", null, null), THREE, "can't run the model");
  }

  private static void assertRefused(Predictor model, List<FieldType> manifest, String message) {
    assertThatThrownBy(() -> load(model, manifest))
        .isInstanceOf(FurrowException.class)
        .hasMessageContaining(message);
  }

  private static Numbers values() {
    return new Given(new double[] {2.5, Double.NaN, 1});
  }

  private static Scorer load(Predictor model, List<FieldType> manifest) {
    return Scorers.load(
        model, featuresOf(manifest), manifest::get, ScorerTest::resource, Trials.OF_NEW_MODELS);
  }

  private static List<FeatureRef> featuresOf(List<FieldType> manifest) {
    return Collections.nCopies(manifest.size(), FeatureRef.parse("v@v1:a"));
  }

  private static byte[] resource(String name) {
    try (InputStream in = ScorerTest.class.getResourceAsStream("/onnx/" + name)) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void refusesAGraphThatReadsFilesOrMayNeverEnd() {
    ByteString outside = field(13, text(1, "location").concat(text(2, "weights.bin")));
    ByteString constant = text(4, "Constant").concat(field(5, field(5, outside)));
    ByteString branch = text(4, "If").concat(field(5, field(6, field(1, constant))));
    Map.of(
            field(5, outside), "other files",
            field(1, branch), "other files",
            field(1, text(4, "RandomUniformLike")), "replay",
            field(1, text(4, "Loop")), "Loop")
        .forEach(
            (graph, why) ->
                assertThatThrownBy(
                        () ->
                            Scorers.load(
                                XGBOOST,
                                featuresOf(THREE),
                                THREE::get,
                                _ -> field(7, graph).toByteArray(),
                                Trials.OF_NEW_MODELS))
                    .hasMessageContaining(why));
  }

  private static ByteString field(int number, ByteString content) {
    UnknownFieldSet.Field value =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(content).build();
    return UnknownFieldSet.newBuilder().addField(number, value).build().toByteString();
  }

  private static ByteString text(int number, String text) {
    return field(number, ByteString.copyFromUtf8(text));
  }
}
