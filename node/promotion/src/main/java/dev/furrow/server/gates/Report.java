package dev.furrow.server.gates;

import dev.furrow.catalog.gates.Chart;
import dev.furrow.registry.Command.RecordGateRun.Finding;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gathers what one check finds. Failures lead its evidence, since a refusal quotes the start. */
final class Report {
  private static final int MAX_FAILURES_SHOWN = 10;
  private static final int MAX_EVIDENCE = 4_000;
  private static final int SHOWN_DIGITS = 4;
  private static final int DOUBLE_DIGITS = 17;

  /** Above the error of a measure's arithmetic, and below what one row of a holdout can change. */
  private static final double ROUNDING = 1e-12;

  private final String check;
  private final List<String> failures = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final Map<String, Double> metrics = new HashMap<>();
  private final List<Chart> charts = new ArrayList<>();

  Report(String check) {
    this.check = check;
  }

  static String show(double value) {
    return show(value, SHOWN_DIGITS);
  }

  private static String show(double value, int digits) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value)
            .round(new MathContext(digits))
            .stripTrailingZeros()
            .toPlainString()
        : Double.toString(value);
  }

  void fail(String why) {
    failures.add(why);
  }

  void note(String fact) {
    notes.add(fact);
  }

  /** Fails if the value is over the limit, or is not a number. No limit means no check. */
  void atMost(String what, double value, String limitName, @Nullable Double limit) {
    if (limit != null && !(value <= limit + roundingAt(limit))) {
      failBeyond(what, value, "over the " + limitName, limit);
    }
  }

  void atLeast(String what, double value, String limitName, @Nullable Double limit) {
    if (limit != null && !(value >= limit - roundingAt(limit))) {
      failBeyond(what, value, "under the " + limitName, limit);
    }
  }

  /** A measure that is exactly at its limit, such as 60% over 75%, can be computed just past it. */
  private static double roundingAt(double limit) {
    return ROUNDING * Math.max(1, Math.abs(limit));
  }

  /** With as many digits as it takes to tell the two apart. */
  private void failBeyond(String what, double value, String side, double limit) {
    int digits = SHOWN_DIGITS;
    while (digits < DOUBLE_DIGITS && show(value, digits).equals(show(limit, digits))) {
      digits++;
    }
    fail("%s is %s, %s of %s".formatted(what, show(value, digits), side, show(limit, digits)));
  }

  void metric(String name, double value) {
    if (Double.isFinite(value)) {
      metrics.put(name, value);
    }
  }

  void chart(Chart chart) {
    charts.add(chart);
  }

  Finding finding(@Nullable String holdout, Map<String, Integer> callers) {
    List<String> parts =
        new ArrayList<>(failures.subList(0, Math.min(failures.size(), MAX_FAILURES_SHOWN)));
    if (failures.size() > MAX_FAILURES_SHOWN) {
      parts.add("and " + (failures.size() - MAX_FAILURES_SHOWN) + " more");
    }
    parts.addAll(notes);
    if (!callers.isEmpty()) {
      parts.add(
          callers.entrySet().stream()
              .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
              .map(caller -> "%s (%d)".formatted(caller.getKey(), caller.getValue()))
              .collect(Collectors.joining(", ", "the live requests came from ", "")));
    }
    String evidence = String.join("; ", parts);
    return new Finding(
        check,
        failures.isEmpty(),
        evidence.substring(0, Math.min(evidence.length(), MAX_EVIDENCE)),
        metrics,
        charts,
        holdout,
        callers);
  }
}
