package dev.furrow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.server.scheduling.Accounts;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.junit.jupiter.api.Test;

class LatencyHistogramsTest {
  @Test
  void theBucketsThatAlertsNameCountEveryAnswerUpToTheirBound() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    Accounts accounts = new Accounts(registry);
    registry.getPrometheusRegistry().register(new LatencyHistograms(accounts));

    for (long millis : new long[] {1, 15, 16, 6_000}) {
      accounts.ofTeam("cards").record(true, millis * 1_000_000);
    }
    accounts.ofTeam("cards").record(false, 1);
    accounts.ofModel("fraud").record(true, 1);

    assertThat(registry.scrape().lines())
        .contains(
            "furrow_team_answers_seconds_bucket{team=\"cards\",le=\"0.001\"} 1",
            "furrow_team_answers_seconds_bucket{team=\"cards\",le=\"0.015\"} 2",
            "furrow_team_answers_seconds_bucket{team=\"cards\",le=\"5.0\"} 3",
            "furrow_team_answers_seconds_bucket{team=\"cards\",le=\"+Inf\"} 4",
            "furrow_team_answers_seconds_sum{team=\"cards\"} 6.032",
            "furrow_team_refusals_seconds_count{team=\"cards\"} 1",
            "furrow_model_answers_seconds_count{model=\"fraud\"} 1");
  }
}
