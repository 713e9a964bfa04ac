package dev.furrow.server.gates;

import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.core.FieldType;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.features.Plan;
import dev.furrow.scorers.Scorer;
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.training.Recipe;
import dev.furrow.server.training.Training;
import dev.furrow.server.training.TrainingRows;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Scores a holdout from the rows that a training set of it would have. */
public final class HoldoutScorer {
  /** How long a thread scores before others get a turn, and the run may be given up. */
  private static final long SLICE_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * @param scores of every row, with NaN for one that is left out or that the model failed on
   * @param keptRows the rows that are not left out
   * @param knownRows the same without the unknown
   * @param unknown the rows whose keys no table knows
   * @param gone the rows that an erasure or a retention took
   * @param refused the other rows that serving would have refused, for a lag or for their values
   */
  record Scored(
      Observations scores,
      Observations keptRows,
      Observations knownRows,
      BitSet unknown,
      BitSet gone,
      BitSet refused) {
    /** The rows that no check measures. */
    BitSet leftOut() {
      return union(gone, refused);
    }
  }

  private final Timeline timeline;
  private final Workers workers;
  private final Models models;
  private final Training training;

  public HoldoutScorer(Timeline timeline, Workers workers, Models models, Training training) {
    this.timeline = timeline;
    this.workers = workers;
    this.models = models;
    this.training = training;
  }

  Scored score(ModelVersion version, Holdout holdout, long snapshot, Ticket ticket) {
    Recipe recipe =
        Recipe.ofModel(timeline.catalog(), version.spec().name(), version.version(), snapshot);
    double[] scores = new double[holdout.size()];
    Sample ofAll = new Sample();
    Sample ofKnown = new Sample();
    int degraded = 0;
    BitSet unknown = new BitSet();
    BitSet gone = new BitSet();
    BitSet refused = new BitSet();
    for (int from = 0; from < holdout.size(); from += training.maxRows(recipe)) {
      ticket.check();
      LoadedModel model = Unmeasurable.ifRefused(() -> Futures.await(models.get(version)));
      int to = Math.min(holdout.size(), from + training.maxRows(recipe));
      RowBatch labels = holdout.piece(model.plan().labelFields(), from, to);
      TrainingRows rows = Unmeasurable.ifRefused(() -> training.evaluateForCheck(recipe, labels));
      System.arraycopy(scores(version, rows, ticket), 0, scores, from, rows.size());
      for (int row = 0; row < rows.size(); row++) {
        if (!isMeasured(rows, row)) {
          (rows.isStale(row) ? refused : gone).set(from + row);
          continue;
        }
        degraded += rows.isDegraded(row) ? 1 : 0;
        unknown.set(from + row, rows.isUnknown(row));
        double[] numbers = Arrays.copyOf(numbers(model.plan(), rows, row), model.plan().size() + 1);
        numbers[numbers.length - 1] = (double) labels.entityHash(row);
        ofAll.offer(numbers);
        if (!rows.isUnknown(row)) {
          ofKnown.offer(numbers);
        }
      }
    }

    String origin =
        "%s at the snapshot %s%s%s%s%s"
            .formatted(
                holdout,
                Times.format(snapshot),
                gone.isEmpty() ? "" : ", without " + gone.cardinality() + " that are gone",
                refused.isEmpty()
                    ? ""
                    : ", without " + refused.cardinality() + " that serving would have refused",
                degraded == 0 ? "" : ", " + degraded + " across a gap or a reject",
                unknown.isEmpty()
                    ? ""
                    : ", " + unknown.cardinality() + " of keys that no table knows");
    BitSet leftOut = union(gone, refused);
    boolean external = version.spec().model() instanceof Predictor.External;
    return new Scored(
        new Observations(external ? null : scores, List.of(), origin),
        new Observations(
            external ? null : Observations.pick(scores, rowsBut(leftOut, new BitSet(), holdout)),
            ofAll.rows(),
            origin),
        new Observations(
            external ? null : Observations.pick(scores, rowsBut(leftOut, unknown, holdout)),
            ofKnown.rows(),
            origin + (unknown.isEmpty() ? "" : " left out")),
        unknown,
        gone,
        refused);
  }

  private static boolean isMeasured(TrainingRows rows, int row) {
    return !rows.isGone(row) && !rows.isStale(row);
  }

  private static BitSet union(BitSet some, BitSet others) {
    BitSet both = (BitSet) some.clone();
    both.or(others);
    return both;
  }

  static int[] rowsBut(BitSet leftOut, BitSet unknown, Holdout holdout) {
    return IntStream.range(0, holdout.size())
        .filter(row -> !leftOut.get(row) && !unknown.get(row))
        .toArray();
  }

  private double[] scores(ModelVersion version, TrainingRows rows, Ticket ticket) {
    double[] scores = new double[rows.size()];
    for (int done = 0; done < scores.length; ) {
      int from = done;
      // Asked for each time, which keeps it loaded.
      LoadedModel model = Futures.await(models.get(version));
      done =
          Futures.await(
              workers.background().run(ticket, () -> scoreSlice(model, rows, from, scores)));
    }
    return scores;
  }

  /** Returns the first row that is left. */
  private static int scoreSlice(LoadedModel model, TrainingRows rows, int from, double[] scores) {
    if (!(model.scorer() instanceof Scorer scorer)) {
      return scores.length;
    }
    long began = System.nanoTime();
    int row = from;
    do {
      scores[row] =
          isMeasured(rows, row) ? scorer.scoreOrNaN(numbers(model.plan(), rows, row)) : Double.NaN;
    } while (++row < scores.length && System.nanoTime() - began < SLICE_NANOS);
    return row;
  }

  private static double[] numbers(Plan plan, TrainingRows rows, int row) {
    double[] numbers = new double[plan.size()];
    Arrays.setAll(
        numbers,
        column ->
            Observations.number(rows, row, column, plan.type(column).equals(FieldType.STRING)));
    return numbers;
  }
}
