package dev.furrow.server.promotion;

import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.scorers.Scorer;
import dev.furrow.server.models.ReasonFinder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Checks that a model scores here as it did for its author. */
final class Verification {
  private static final String PREDICTION = "prediction";
  private static final int MAX_ROWS = 10_000;
  private static final int EXAMPLES = 3;
  private static final int PROBES = 4;

  /** ONNX graphs mostly compute in 32-bit floats. */
  private static final double DEFAULT_TOLERANCE = 1e-5;

  private Verification() {}

  /** Makes the checks that need no rows, and compares the scores of any that were sent. */
  static void check(
      ModelSpec spec,
      @Nullable Scorer scorer,
      @Nullable JsonNode sent,
      @Nullable Double tolerance) {
    JsonNode rows = sent == null || sent.isNull() ? null : sent;
    if (rows != null) {
      requirePredictions(spec, scorer, rows, tolerance);
    }
    if (scorer != null) {
      double[] scored = scoredRow(spec, scorer, rows);
      requireRepeatable(scorer, spec.features().size());
      requireNullsVouchedFor(spec, scorer, scored, rows);
      requireScoredBaselines(spec, scorer, scored);
    }
  }

  /** Throws REFUSED if a baseline, such as a null, is one that the model can't score. */
  private static void requireScoredBaselines(ModelSpec spec, Scorer scorer, double[] row) {
    double score = scorer.scoreOrNaN(row);
    if (Double.isFinite(score) && ReasonFinder.of(spec, scorer) instanceof ReasonFinder reasons) {
      reasons.find(row, score, 0);
    }
  }

  /** Throws BAD_INPUT if the model is not known to score any row. */
  private static double[] scoredRow(ModelSpec spec, Scorer scorer, @Nullable JsonNode verified) {
    if (scorer.failureOnZeros().isEmpty()) {
      return new double[spec.features().size()];
    }
    for (int index = 0; verified != null && index < verified.size(); index++) {
      if (!Double.isNaN(cell(verified.get(index), index + 1, PREDICTION))) {
        return featuresOf(spec, verified.get(index), index + 1);
      }
    }
    throw FurrowException.badInput(
        "ONNX Runtime can't run the model on a row of zeros; if no entity has that row, show with --verify that it scores others: "
            + scorer.failureOnZeros());
  }

  private static double[] featuresOf(ModelSpec spec, JsonNode row, int number) {
    return spec.features().stream()
        .mapToDouble(input -> cell(row, number, input.label()))
        .toArray();
  }

  /** Throws BAD_INPUT if the model gives one row different scores, whatever makes it do so. */
  private static void requireRepeatable(Scorer scorer, int width) {
    RandomGenerator random = new SplittableRandom(width);
    for (int probe = 0; probe < PROBES; probe++) {
      double[] row = random.doubles(width, 0, Math.pow(10, probe)).toArray();
      double first = scorer.scoreOrNaN(row);
      double second = scorer.scoreOrNaN(row);
      if (Double.compare(first, second) != 0) {
        throw FurrowException.badInput(
            "the model scored one row %s and then %s, so no replay could repeat its answers"
                .formatted(first, second));
      }
    }
  }

  /**
   * Tries a null in a model whose exporter is known to get them wrong. Throws REFUSED if it gives a
   * score that no verified row vouches for.
   */
  private static void requireNullsVouchedFor(
      ModelSpec spec, Scorer scorer, double[] scored, @Nullable JsonNode verified) {
    for (int column = 0; scorer.guessesAtNulls() && column < spec.features().size(); column++) {
      String name = spec.features().get(column).label();
      double[] row = scored.clone();
      row[column] = Double.NaN;
      if (Double.isFinite(scorer.scoreOrNaN(row))
          && (verified == null
              || verified.valueStream().noneMatch(one -> one.path(name).isNull()))) {
        throw FurrowException.refused(
            "%s was not registered: skl2onnx drops what a tree does with a null, so a null in %s would get another score than in Python. Register it with Furrow's Python client, put a SimpleImputer first, or verify it with nulls in every feature"
                .formatted(spec.name(), name));
      }
    }
  }

  /**
   * Throws REFUSED if a score differs from the row's prediction by more than the tolerance, which
   * is relative to the greatest of 1, the prediction and the mean of all predictions. An amount
   * near zero may be a sum of large terms, and has their rounding.
   *
   * @param rows each has the prediction, and a number or a null under each feature's name. A null
   *     prediction means that the model must give no score.
   */
  private static void requirePredictions(
      ModelSpec spec, @Nullable Scorer scorer, JsonNode rows, @Nullable Double tolerance) {
    double allowed = Objects.requireNonNullElse(tolerance, DEFAULT_TOLERANCE);
    if (scorer == null) {
      throw FurrowException.badInput("an external model gives no scores to verify");
    }
    if (!rows.isArray() || rows.isEmpty() || rows.size() > MAX_ROWS) {
      throw FurrowException.badInput("verify takes from 1 to " + MAX_ROWS + " rows");
    }
    if (!(allowed >= 0 && allowed < 1)) {
      throw FurrowException.badInput("tolerance must be at least 0 and under 1");
    }
    double usual = Math.max(1, meanPrediction(rows));
    List<String> differences = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      JsonNode row = rows.get(index);
      int number = index + 1;
      double[] features = featuresOf(spec, row, number);
      double predicted = cell(row, number, PREDICTION);
      double score = scorer.scoreOrNaN(features);
      boolean agrees =
          Double.isNaN(predicted)
              ? !Double.isFinite(score)
              : Math.abs(score - predicted) <= allowed * Math.max(usual, Math.abs(predicted));
      if (!agrees) {
        differences.add(
            "row %d%s scores %s, and its prediction is %s"
                .formatted(
                    number,
                    Arrays.stream(features).anyMatch(Double::isNaN) ? ", which has a null," : "",
                    score,
                    predicted));
      }
    }
    if (!differences.isEmpty()) {
      List<String> examples = differences.subList(0, Math.min(EXAMPLES, differences.size()));
      throw new FurrowException(
          ErrorCode.REFUSED,
          "%s was not registered, since %d of %d scores differ from their predictions (check the order of the manifest, `output` and `index`, and what stands for a null): %s"
              .formatted(spec.name(), differences.size(), rows.size(), String.join("; ", examples)),
          examples);
    }
  }

  private static double meanPrediction(JsonNode rows) {
    return IntStream.range(0, rows.size())
        .mapToDouble(index -> Math.abs(cell(rows.get(index), index + 1, PREDICTION)))
        .filter(Double::isFinite)
        .average()
        .orElse(0);
  }

  private static double cell(JsonNode row, int number, String column) {
    JsonNode cell = row.path(column);
    if (cell.isNumber()) {
      return cell.numberValue().doubleValue();
    }
    if (cell.isBoolean()) {
      return cell.booleanValue() ? 1 : 0;
    }
    if (cell.isNull()) {
      return Double.NaN;
    }
    throw FurrowException.badInput(
        "verify, row %d: %s"
            .formatted(
                number,
                cell.isMissingNode()
                    ? "there is no column " + column
                    : column + " is not a number"));
  }
}
