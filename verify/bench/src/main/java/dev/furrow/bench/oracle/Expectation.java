package dev.furrow.bench.oracle;

import static java.util.Objects.requireNonNull;

import dev.furrow.bench.workload.Event;
import dev.furrow.bench.workload.Feature;
import dev.furrow.bench.workload.Model;
import dev.furrow.client.Score;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** What a model must answer at one instant, given the events added so far. */
final class Expectation {
  /** The score may be summed in any order. Each value is compared by itself, far more tightly. */
  private static final double SCORE_TOLERANCE = 1e-12;

  private final Model model;
  private final Forests forests;
  private final List<Tally> tallies = new ArrayList<>();

  /** Each takes the value that was served, which stands if it is a good enough estimate. */
  private final List<Function<JsonNode, @Nullable Number>> values = new ArrayList<>();

  Expectation(
      Model model,
      Forests forests,
      long instant,
      Function<Feature.Stored, @Nullable Number> stored) {
    this.model = model;
    this.forests = forests;
    for (Feature feature : model.features()) {
      switch (feature) {
        case Feature.Stored column -> {
          Number value = stored.apply(column);
          values.add(_ -> value);
        }
        case Feature.Aggregate aggregate -> {
          Tally tally = new Tally(aggregate, instant);
          tallies.add(tally);
          values.add(tally::allowing);
        }
      }
    }
  }

  void add(Event event) {
    for (Tally tally : tallies) {
      tally.add(event);
    }
  }

  /** Becomes like another of the same model and instant, having had no events itself. */
  void copy(Expectation other) {
    for (int i = 0; i < tallies.size(); i++) {
      tallies.get(i).copy(other.tallies.get(i));
    }
  }

  /** The values as trees take them. */
  float[] row() {
    return row(MissingNode.getInstance());
  }

  private @Nullable Number expected(int index, JsonNode served) {
    return values.get(index).apply(served.path(model.features().get(index).ref()));
  }

  private float[] row(JsonNode served) {
    float[] row = new float[values.size()];
    for (int i = 0; i < row.length; i++) {
      row[i] =
          expected(i, served) instanceof Number value ? (float) value.doubleValue() : Float.NaN;
    }
    return row;
  }

  /** A cheap first look, since the other values may have to sort a busy merchant's events. */
  boolean hasCountsAndSumsOf(Score answer) {
    JsonNode features = requireNonNull(answer.features());
    return tallies.stream().allMatch(tally -> tally.isRightIfCountOrSum(features));
  }

  /** Every way in which an answer with features differs from this; empty if it is right. */
  List<String> differences(Score answer) {
    JsonNode features = answer.features();
    if (features == null || features.size() != values.size()) {
      return List.of("it does not have the manifest's " + values.size() + " features");
    }
    List<String> differences = new ArrayList<>();
    double score = model.hasTrees() ? forests.of(model).score(row(features)) : Model.BIAS;
    double magnitude = Model.BIAS;
    for (int i = 0; i < values.size(); i++) {
      String ref = model.features().get(i).ref();
      Number expected = expected(i, features);
      // A square root's last bit depends on where the variance was rounded.
      int ulps = model.features().get(i) instanceof Feature.Aggregate ? 1 : 0;
      if (!Values.match(expected, features.path(ref), ulps)) {
        differences.add(ref + " is " + features.path(ref) + ", not " + expected);
      }
      if (expected != null && !model.weights().isEmpty()) {
        double term = model.weights().get(i) * expected.doubleValue();
        score += term;
        magnitude += Math.abs(term);
      }
    }
    Double actual = answer.score();
    if (!model.isExternal()
        && !(actual != null && Math.abs(actual - score) <= SCORE_TOLERANCE * magnitude)) {
      differences.add("the score is " + actual + ", not " + score);
    }
    return differences;
  }
}
