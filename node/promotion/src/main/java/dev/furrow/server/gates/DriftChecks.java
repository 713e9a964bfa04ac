package dev.furrow.server.gates;

import dev.furrow.catalog.gates.Chart;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.core.FieldType;
import dev.furrow.features.Plan;
import dev.furrow.server.gates.TextDrift.Texts;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** How live traffic differs from the holdout, which stands for the training rows. */
final class DriftChecks {
  /** The features that a result keeps figures for, worst first. */
  private static final int FEATURES_KEPT = 10;

  private static final int HISTOGRAMS_KEPT = 3;

  private DriftChecks() {}

  static void judge(Check.Drift check, LiveEvidence evidence, Report report) {
    Contest contest = evidence.contest();
    Observations trained = evidence.onHoldout();
    Observations live = evidence.live();
    if (check.maxScorePsi() != null) {
      Bins bins = new Bins(trained.finiteScores());
      double psi = bins.psi(trained.finiteScores(), live.finiteScores());
      report.metric("score_psi", psi);
      report.atMost("the PSI of the score", psi, "max_score_psi", check.maxScorePsi());
      report.note("the score has a PSI of " + Report.show(psi));
      report.chart(
          bins.chart("Score", "holdout", trained.finiteScores(), "live", live.finiteScores()));
    }
    List<String> names = names(contest);
    double[] psi = new double[names.size()];
    Map<Integer, TextDrift> texts = texts(contest, trained, live);
    for (int i = 0; i < psi.length; i++) {
      double[] before = trained.feature(i);
      psi[i] =
          texts.get(i) instanceof TextDrift text
              ? text.psi()
              : new Bins(before).psi(before, live.feature(i));
    }
    List<Integer> worst = worstFirst(psi);
    worst.forEach(
        i -> report.atMost("the PSI of " + names.get(i), psi[i], "max_psi", check.maxPsi()));
    report.metric("max_psi", psi[worst.getFirst()]);
    report.note(
        "the highest PSI of a feature is %s (%s), between %s and %s"
            .formatted(
                Report.show(psi[worst.getFirst()]),
                names.get(worst.getFirst()),
                live.origin(),
                trained.origin()));
    double[] rises = risesInNewTexts(texts, names.size());
    int newest = worstFirst(rises).getFirst();
    if (rises[newest] > 0) {
      report.note(
          "the rise in new texts of %s is %s, which only the check new_texts judges"
              .formatted(names.get(newest), Report.show(rises[newest])));
    }
    report.chart(byFeature("Drift by feature", "PSI", names, worst, Map.of("PSI", psi)));
    worst.stream()
        .filter(i -> !texts.containsKey(i))
        .limit(HISTOGRAMS_KEPT)
        .forEach(
            i ->
                report.chart(
                    new Bins(trained.feature(i))
                        .chart(
                            names.get(i), "holdout", trained.feature(i), "live", live.feature(i))));
  }

  static void judge(Check.NewTexts check, LiveEvidence evidence, Report report) {
    List<String> names = names(evidence.contest());
    Observations trained = evidence.onHoldout();
    Observations live = evidence.live();
    Map<Integer, TextDrift> texts = texts(evidence.contest(), trained, live);
    if (texts.isEmpty()) {
      report.note("the version has no text feature");
      return;
    }
    double[] rises = risesInNewTexts(texts, names.size());
    List<Integer> worst = worstFirst(rises).stream().filter(texts::containsKey).toList();
    worst.forEach(
        i ->
            report.atMost(
                "the rise in new texts of " + names.get(i),
                rises[i],
                "max_increase",
                check.maxIncrease()));
    report.metric("max_increase", rises[worst.getFirst()]);
    report.note(
        "the highest rise is %s (%s), between %s and %s"
            .formatted(
                Report.show(rises[worst.getFirst()]),
                names.get(worst.getFirst()),
                live.origin(),
                trained.origin()));
    report.chart(
        byFeature("New texts by feature", "share of rows", names, worst, Map.of("rise", rises)));
  }

  /** The text features, by their places among all. */
  private static Map<Integer, TextDrift> texts(
      Contest contest, Observations trained, Observations live) {
    Plan plan = Plan.compile(contest.catalog(), contest.candidate().spec());
    Map<Integer, TextDrift> texts = new TreeMap<>();
    int features = names(contest).size();
    for (int i = 0; i < features; i++) {
      if (plan.type(i).equals(FieldType.STRING)) {
        texts.put(
            i,
            new TextDrift(
                new Texts(trained.feature(i), trained.entities()),
                new Texts(live.feature(i), live.entities())));
      }
    }
    return texts;
  }

  private static double[] risesInNewTexts(Map<Integer, TextDrift> texts, int features) {
    double[] rises = new double[features];
    texts.forEach((i, text) -> rises[i] = text.riseInNewTexts());
    return rises;
  }

  static void judge(Check.NullRate check, LiveEvidence evidence, Report report) {
    List<String> names = names(evidence.contest());
    Observations live = evidence.live();
    double[] rates = nullRates(live, names.size());
    Map<String, double[]> series = new TreeMap<>(Map.of("live", rates));
    List<Integer> worst = worstFirst(rates);
    worst.forEach(
        i -> report.atMost("the null rate of " + names.get(i), rates[i], "max", check.max()));
    report.metric("max_null_rate", rates[worst.getFirst()]);
    report.note(
        "the highest null rate is %s (%s) in %s"
            .formatted(
                Report.show(rates[worst.getFirst()]), names.get(worst.getFirst()), live.origin()));
    if (check.maxIncrease() != null) {
      Observations trained = evidence.onHoldout();
      double[] before = nullRates(trained, names.size());
      double[] rises =
          IntStream.range(0, rates.length).mapToDouble(i -> rates[i] - before[i]).toArray();
      worst = worstFirst(rises);
      worst.forEach(
          i ->
              report.atMost(
                  "the rise in nulls of " + names.get(i) + " from the holdout to live traffic",
                  rises[i],
                  "max_increase",
                  check.maxIncrease()));
      report.metric("max_increase", rises[worst.getFirst()]);
      report.note(
          "the highest rise is %s over %s"
              .formatted(Report.show(rises[worst.getFirst()]), trained.origin()));
      series.put("holdout", before);
    }
    report.chart(byFeature("Nulls by feature", "share of rows", names, worst, series));
  }

  private static double[] nullRates(Observations seen, int features) {
    return IntStream.range(0, features)
        .mapToDouble(
            i ->
                (double) Arrays.stream(seen.feature(i)).filter(Double::isNaN).count()
                    / seen.sample().size())
        .toArray();
  }

  private static List<String> names(Contest contest) {
    return contest.candidate().spec().features().stream().map(ModelSpec.Input::label).toList();
  }

  private static List<Integer> worstFirst(double[] values) {
    return IntStream.range(0, values.length)
        .boxed()
        .sorted(Comparator.comparingDouble(i -> -values[i]))
        .toList();
  }

  private static Chart byFeature(
      String title,
      String unit,
      List<String> names,
      List<Integer> worst,
      Map<String, double[]> series) {
    List<Integer> kept = worst.subList(0, Math.min(worst.size(), FEATURES_KEPT));
    return Chart.bars(
        title,
        "feature",
        unit,
        kept.stream().map(names::get).toList(),
        series.entrySet().stream()
            .map(
                entry ->
                    Chart.Series.bars(
                        entry.getKey(),
                        kept.stream().mapToDouble(i -> entry.getValue()[i]).toArray()))
            .toList());
  }
}
