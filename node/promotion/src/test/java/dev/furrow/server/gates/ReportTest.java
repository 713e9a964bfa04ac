package dev.furrow.server.gates;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportTest {
  @Test
  void aValueNeverLooksLikeTheLimitThatItMisses() {
    Report report = new Report("auc");
    report.atLeast("auc", 0.843561, "min", 0.8436);
    report.atMost("psi", 0.30000000001, "max", 0.3);
    report.atMost("drop", 0.123456, "max_drop", 0.01);

    assertThat(report.finding(null, Map.of()).evidence())
        .isEqualTo(
            "auc is 0.84356, under the min of 0.8436; psi is 0.30000000001, over the max of 0.3;"
                + " drop is 0.1235, over the max_drop of 0.01");
  }

  @Test
  void aValueAtItsLimitPassesHoweverItWasRounded() {
    Report report = new Report("adverse_impact");
    report.atLeast("the ratio", 0.6 / 0.75, "min_ratio", 0.8);
    report.atMost("psi", 0.1 + 0.2, "max", 0.3);
    assertThat(report.finding(null, Map.of()).passed()).isTrue();

    report.atLeast("the ratio", (99_999 / 125_000.0) / 1.0, "min_ratio", 0.8);
    assertThat(report.finding(null, Map.of()).passed()).isFalse();
  }
}
