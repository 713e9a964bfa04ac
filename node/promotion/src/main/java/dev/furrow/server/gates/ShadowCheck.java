package dev.furrow.server.gates;

import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.server.gates.ShadowReplay.Trial;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Recent requests, put to the new version: errors, broken scores, latency and shift. */
final class ShadowCheck {
  private static final double NANOS_PER_MILLI = 1e6;

  private ShadowCheck() {}

  static void judge(Check.Shadow check, LiveEvidence evidence, Report report) {
    Contest contest = evidence.contest();
    List<Trial> tried = evidence.trials(contest.candidate(), check.minRequests());
    List<Trial> all = tried.stream().filter(trial -> !trial.wasSkipped()).toList();
    if (all.size() < tried.size()) {
      report.metric("gone", tried.size() - all.size());
      report.note(
          "%d requests were left out, since what they read is gone"
              .formatted(tried.size() - all.size()));
      if (all.size() < Math.max(1, check.minRequests())) {
        throw new Unmeasurable(
            "it needs %d requests, and %d are left".formatted(check.minRequests(), all.size()));
      }
    }
    List<Trial> answered = all.stream().filter(trial -> trial.error() == null).toList();
    int errors = all.size() - answered.size();
    report.metric("requests", all.size());
    report.metric("error_rate", (double) errors / all.size());
    report.atMost(
        "the error rate", (double) errors / all.size(), "max_error_rate", check.maxErrorRate());
    report.note(
        "%d of %d recent requests failed%s"
            .formatted(
                errors,
                all.size(),
                errors == 0 ? "" : ", most often because " + Trial.commonestError(all)));
    if (answered.isEmpty()) {
      throw new Unmeasurable("no request was answered");
    }

    long[] nanos = answered.stream().mapToLong(Trial::nanos).sorted().toArray();
    double p99 = nanos[Math.ceilDiv(99 * nanos.length, 100) - 1] / NANOS_PER_MILLI;
    report.metric("p99_ms", p99);
    report.atMost(
        "the p99 in ms",
        p99,
        "max_p99",
        check.maxP99() == null ? null : check.maxP99().toNanos() / NANOS_PER_MILLI);
    report.note("features and score took %s ms at p99".formatted(Report.show(p99)));

    long broken = answered.stream().filter(trial -> !Double.isFinite(trial.score())).count();
    if (broken > 0 && !(contest.candidate().spec().model() instanceof Predictor.External)) {
      report.metric("non_finite", (double) broken);
      report.fail("%d of %d scores are NaN or infinite".formatted(broken, answered.size()));
    } else if (check.maxShift() != null && contest.champion() instanceof ModelVersion champion) {
      compare(check, contest, tried, evidence.trials(champion, check.minRequests()), report);
    } else if (check.maxShift() != null) {
      report.note("there is no champion to compare with");
    }
  }

  private static void compare(
      Check.Shadow check, Contest contest, List<Trial> ours, List<Trial> theirs, Report report) {
    int[] both =
        IntStream.range(0, ours.size())
            .filter(
                i -> Double.isFinite(ours.get(i).score()) && Double.isFinite(theirs.get(i).score()))
            .toArray();
    if (both.length == 0) {
      throw new Unmeasurable("no request got a score from both it and the champion");
    }
    double[] after = Arrays.stream(both).mapToDouble(i -> ours.get(i).score()).toArray();
    double[] before = Arrays.stream(both).mapToDouble(i -> theirs.get(i).score()).toArray();
    double shift =
        IntStream.range(0, both.length)
            .mapToDouble(i -> after[i] - before[i])
            .average()
            .orElseThrow();
    report.metric("shift", shift);
    report.atMost(
        "the shift of the mean score from the champion's",
        Math.abs(shift),
        "max_shift",
        check.maxShift());
    report.note("the mean score moves by " + Report.show(shift));
    report.chart(
        new Bins(before)
            .chart(
                "Score",
                "v" + contest.championVersion(),
                before,
                "v" + contest.candidate().version(),
                after));
  }
}
