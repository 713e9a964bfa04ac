package dev.furrow.server.gates;

import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.Predictor;
import java.util.List;
import java.util.stream.IntStream;

/** Recent requests, put to the new version: errors, broken scores, latency and shift. */
final class ShadowCheck {
  private static final double NANOS_PER_MILLI = 1e6;

  private ShadowCheck() {}

  static void judge(Check.Shadow check, LiveEvidence evidence, Report report) {
    Contest contest = evidence.contest();
    LiveTraffic traffic = evidence.traffic(check.minRequests());
    if (traffic.gone() > 0) {
      report.metric("gone", traffic.gone());
      report.note(
          "%d requests were left out, since what they read is gone".formatted(traffic.gone()));
    }
    RefusalCounts leftOut = traffic.leftOut();
    if (leftOut.total() > 0) {
      report.metric("left_out", leftOut.total());
      report.note(
          "%d requests were left out, since they say nothing of this version (most often, %s)"
              .formatted(leftOut.total(), leftOut.commonest()));
    }
    int all = traffic.counted();
    if (all < Math.max(1, check.minRequests())) {
      throw new Unmeasurable(
          "it needs %d requests, and %d are left".formatted(check.minRequests(), all));
    }
    List<RequestTrial> answered =
        traffic.answers().stream().map(LiveTraffic.Answer::trial).toList();
    int errors = traffic.errors().total();
    report.metric("requests", all);
    report.metric("error_rate", (double) errors / all);
    report.atMost("the error rate", (double) errors / all, "max_error_rate", check.maxErrorRate());
    report.note(
        "%d of %d recent requests failed%s"
            .formatted(
                errors,
                all,
                errors == 0 ? "" : ", most often because " + traffic.errors().commonest()));
    if (answered.isEmpty()) {
      throw new Unmeasurable("no request was answered");
    }

    long[] nanos = answered.stream().mapToLong(RequestTrial::nanos).sorted().toArray();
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
    } else if (check.maxShift() != null && contest.champion() != null) {
      compare(check, contest, traffic, report);
    } else if (check.maxShift() != null) {
      report.note("there is no champion to compare with");
    }
  }

  private static void compare(
      Check.Shadow check, Contest contest, LiveTraffic traffic, Report report) {
    if (traffic.rivalTrouble() instanceof String trouble) {
      throw new Unmeasurable(trouble);
    }
    List<LiveTraffic.Answer> both =
        traffic.answers().stream()
            .filter(
                one -> Double.isFinite(one.trial().score()) && Double.isFinite(one.rivalScore()))
            .toList();
    if (both.isEmpty()) {
      throw new Unmeasurable("no request got a score from both it and the champion");
    }
    if (both.size() < check.minRequests()) {
      throw new Unmeasurable(
          "it needs %d requests that both it and the champion score, and has %d"
              .formatted(check.minRequests(), both.size()));
    }
    double[] after = both.stream().mapToDouble(one -> one.trial().score()).toArray();
    double[] before = both.stream().mapToDouble(LiveTraffic.Answer::rivalScore).toArray();
    double shift =
        IntStream.range(0, both.size())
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
