package dev.furrow.server.gates;

import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.core.FieldType;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.features.Plan;
import dev.furrow.features.Scorer;
import dev.furrow.server.models.LoadedModel;
import dev.furrow.server.models.Models;
import dev.furrow.server.node.NodeContext;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.training.Recipe;
import dev.furrow.server.training.Training;
import dev.furrow.server.training.TrainingRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Scores a holdout from the rows that a training set of it would have. */
public final class HoldoutScorer {
  /** How long a thread scores before others get a turn, and the run may be given up. */
  private static final long SLICE_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * @param everyRow with a score for each row of the holdout, NaN where the model failed, and a
   *     sample of the known
   * @param unknown the rows whose keys no table knows
   */
  record Scored(Observations everyRow, BitSet unknown) {
    /** The rows that count. Those of unknown keys all look alike, and would dilute any measure. */
    int[] known(int rows) {
      return IntStream.range(0, rows).filter(row -> !unknown.get(row)).toArray();
    }
  }

  private final NodeContext node;
  private final Models models;
  private final Training training;

  public HoldoutScorer(NodeContext node, Models models, Training training) {
    this.node = node;
    this.models = models;
    this.training = training;
  }

  Scored score(ModelVersion version, Holdout holdout, long snapshot, Ticket ticket) {
    Recipe recipe =
        Recipe.ofModel(node.catalog(), version.spec().name(), version.version(), snapshot);
    double[] scores = new double[holdout.size()];
    List<double[]> sample = new ArrayList<>();
    int known = 0;
    int stride = 1;
    int stale = 0;
    int degraded = 0;
    BitSet unknown = new BitSet();
    for (int from = 0; from < holdout.size(); from += Training.maxRows(recipe)) {
      ticket.check();
      LoadedModel model = Unmeasurable.ifRefused(() -> Futures.await(models.get(version)));
      int to = Math.min(holdout.size(), from + Training.maxRows(recipe));
      RowBatch labels = holdout.piece(model.plan().inputs(), from, to);
      TrainingRows rows =
          Unmeasurable.ifRefused(() -> training.evaluateFindingUnknown(recipe, labels));
      System.arraycopy(scores(version, rows, ticket), 0, scores, from, rows.size());
      for (int row = 0; row < rows.size(); row++) {
        stale += rows.isStale(row) ? 1 : 0;
        degraded += rows.isDegraded(row) ? 1 : 0;
        unknown.set(from + row, rows.isUnknown(row));
        if (!rows.isUnknown(row) && known++ % stride == 0) {
          sample.add(numbers(model.plan(), rows, row));
        }
        if (sample.size() > Observations.SAMPLE_ROWS) {
          sample = everyOther(sample);
          stride *= 2;
        }
      }
    }

    Observations seen =
        new Observations(
            version.spec().model() instanceof Predictor.External ? null : scores,
            sample,
            "%s at the snapshot %s%s%s%s"
                .formatted(
                    holdout,
                    Times.format(snapshot),
                    stale == 0 ? "" : ", " + stale + " of them stale",
                    degraded == 0 ? "" : ", " + degraded + " across a gap",
                    unknown.isEmpty()
                        ? ""
                        : ", " + unknown.cardinality() + " of keys that no table knows left out"));
    return new Scored(seen, unknown);
  }

  private static List<double[]> everyOther(List<double[]> rows) {
    return new ArrayList<>(
        IntStream.range(0, (rows.size() + 1) / 2).mapToObj(i -> rows.get(2 * i)).toList());
  }

  private double[] scores(ModelVersion version, TrainingRows rows, Ticket ticket) {
    double[] scores = new double[rows.size()];
    for (int done = 0; done < scores.length; ) {
      int from = done;
      // Asked for each time, which keeps it loaded.
      LoadedModel model = Futures.await(models.get(version));
      done =
          Futures.await(
              node.workers().background().run(ticket, () -> scoreSlice(model, rows, from, scores)));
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
      scores[row] = scorer.scoreOrNaN(numbers(model.plan(), rows, row));
    } while (++row < scores.length && System.nanoTime() - began < SLICE_NANOS);
    return row;
  }

  private static double[] numbers(Plan plan, TrainingRows rows, int row) {
    double[] numbers = new double[plan.size()];
    Arrays.setAll(
        numbers,
        column ->
            plan.type(column).equals(FieldType.STRING) && rows.isPresent(row, column)
                ? Observations.code(rows.utf8(row, column))
                : rows.number(row, column));
    return numbers;
  }
}
