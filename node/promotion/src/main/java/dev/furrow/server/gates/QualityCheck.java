package dev.furrow.server.gates;

import dev.furrow.catalog.gates.Chart;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.ModelVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Quality on the holdout, absolute and against the champion. */
final class QualityCheck {
  private static final int CURVE_POINTS = 40;

  private QualityCheck() {}

  static void judge(Check.Quality check, Evidence evidence, Report report) {
    Contest contest = evidence.contest();
    Observations seen = evidence.onHoldout();
    LabelledScores ours = new LabelledScores(seen.finiteScores(), evidence.labels());
    double value = ours.measure(check.metric());
    report.metric(check.name(), value);
    report.metric("rows", ours.scores().length);
    if (evidence.goneRows() > 0) {
      report.metric("gone", evidence.goneRows());
    }
    report.atLeast(check.name(), value, "min", check.min());
    report.atMost(check.name(), value, "max", check.max());
    report.note("%s %s on %s".formatted(check.name(), Report.show(value), seen.origin()));

    List<Chart.Series> curves = new ArrayList<>(List.of(curve(check, contest.candidate(), ours)));
    if (check.maxDrop() != null && contest.champion() instanceof ModelVersion champion) {
      try {
        curves.add(
            curve(check, champion, compare(check, ours, evidence.scoresOf(champion), report)));
      } catch (Unmeasurable e) {
        throw new Unmeasurable(
            "for the champion, version %d, %s".formatted(champion.version(), e.getMessage()));
      }
    } else if (check.maxDrop() != null) {
      report.note("there is no champion to compare with");
    }
    report.chart(
        check.metric().higherIsBetter()
            ? Chart.lines("ROC curve", "false positive rate", "true positive rate", curves)
            : Chart.lines("Calibration", "mean score", "mean label", curves));
  }

  /** On the rows that the champion can score, so that its faults don't block its replacement. */
  private static LabelledScores compare(
      Check.Quality check, LabelledScores ours, double[] scores, Report report) {
    IntPredicate scored = row -> Double.isFinite(scores[row]);
    LabelledScores theirs = new LabelledScores(scores, ours.labels()).where(scored);
    if (theirs.scores().length == 0) {
      throw new Unmeasurable("no score is finite");
    }
    double bar = theirs.measure(check.metric());
    double value = ours.where(scored).measure(check.metric());
    double drop = check.metric().higherIsBetter() ? bar - value : value - bar;
    report.metric("champion", bar);
    report.metric("drop", drop);
    report.atMost(
        "the drop from the champion's " + Report.show(bar), drop, "max_drop", check.maxDrop());
    report.note(
        "the champion has %s on %d of them".formatted(Report.show(bar), theirs.scores().length));
    return theirs;
  }

  private static Chart.Series curve(
      Check.Quality check, ModelVersion version, LabelledScores rows) {
    String name = "v" + version.version();
    return check.metric().higherIsBetter() ? roc(name, rows.roc()) : calibration(name, rows);
  }

  private static Chart.Series roc(String name, LabelledScores.Roc roc) {
    long last = roc.trueRates().length - 1L;
    int[] points =
        IntStream.rangeClosed(0, CURVE_POINTS)
            .map(step -> (int) (last * step / CURVE_POINTS))
            .distinct()
            .toArray();
    return Chart.Series.line(
        name,
        Arrays.stream(points).mapToDouble(i -> roc.falseRates()[i]).toArray(),
        Arrays.stream(points).mapToDouble(i -> roc.trueRates()[i]).toArray());
  }

  private static Chart.Series calibration(String name, LabelledScores rows) {
    Bins deciles = Bins.ofDeciles(rows.scores());
    int[] bins = Arrays.stream(rows.scores()).mapToInt(deciles::binOf).toArray();
    List<LabelledScores> parts =
        Arrays.stream(bins)
            .distinct()
            .sorted()
            .mapToObj(bin -> rows.where(row -> bins[row] == bin))
            .toList();
    return Chart.Series.line(
        name,
        parts.stream().mapToDouble(part -> mean(part.scores())).toArray(),
        parts.stream().mapToDouble(part -> mean(part.labels())).toArray());
  }

  private static double mean(double[] values) {
    return Arrays.stream(values).map(value -> value / values.length).sum();
  }
}
