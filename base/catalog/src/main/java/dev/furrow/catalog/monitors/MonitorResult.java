package dev.furrow.catalog.monitors;

import dev.furrow.catalog.legacy.QuotedValues;
import dev.furrow.core.Micros;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one check found for one version.
 *
 * @param passed null if it could not be measured
 * @param holdout the digest of the rows that it compared with
 * @param action for a failure under {@code on_fail: rollback}, what was done, or why nothing was
 */
public record MonitorResult(
    String check,
    int version,
    @Nullable Boolean passed,
    int requests,
    Map<String, Double> metrics,
    String evidence,
    @Nullable String holdout,
    @Micros long measuredAt,
    @Nullable String action) {
  private static final int KEPT_CHARS = 300;

  public MonitorResult {
    metrics = Collections.unmodifiableMap(new TreeMap<>(metrics));
    evidence = QuotedValues.cutFrom(evidence);
    action = QuotedValues.cutFromAny(action);
  }

  public boolean failed() {
    return passed != null && !passed;
  }

  public MonitorResult with(String done) {
    return new MonitorResult(
        check, version, passed, requests, metrics, evidence, holdout, measuredAt, done);
  }

  MonitorResult abridged() {
    return new MonitorResult(
        check,
        version,
        passed,
        requests,
        metrics,
        failed() ? start(evidence) : "",
        holdout,
        measuredAt,
        action == null ? null : start(action));
  }

  private static String start(String text) {
    return text.substring(0, Math.min(text.length(), KEPT_CHARS));
  }
}
