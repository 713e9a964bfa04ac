package dev.furrow.server.admin;

import dev.furrow.server.http.HttpServer;
import dev.furrow.server.http.Routes;
import dev.furrow.server.scheduling.Account;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.server.scheduling.Latencies;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.DoubleStream;

/** Shows Prometheus how long answers took, by route, by team and by model. */
final class LatencyHistograms implements MultiCollector, HttpServer.Observer {
  private static final double[] BOUNDS_SECONDS =
      DoubleStream.concat(
              Latencies.BOUNDS_MILLIS.stream().mapToDouble(millis -> millis / 1e3),
              DoubleStream.of(Double.POSITIVE_INFINITY))
          .toArray();

  private record Series(Routes.Route route, int status) {
    Labels labels() {
      return Labels.of("route", route.pattern(), "status", Integer.toString(status));
    }
  }

  private final Accounts accounts;

  /** The methods of one pattern share their entries. */
  private final Map<Labels, Latencies> byLabels = new ConcurrentHashMap<>();

  private final Map<Series, Latencies> bySeries = new ConcurrentHashMap<>();

  LatencyHistograms(Accounts accounts) {
    this.accounts = accounts;
  }

  @Override
  public void answered(Routes.Route route, int status, long nanos) {
    Series series = new Series(route, status);
    Latencies known = bySeries.get(series);
    if (known == null) {
      known = byLabels.computeIfAbsent(series.labels(), _ -> new Latencies());
      bySeries.put(series, known);
    }
    known.record(nanos);
  }

  @Override
  public MetricSnapshots collect() {
    HistogramSnapshot.Builder routes = HistogramSnapshot.builder();
    byLabels.forEach((labels, latencies) -> routes.dataPoint(pointOf(labels, latencies)));
    return MetricSnapshots.of(
        routes.name("furrow_http_requests_seconds").build(),
        answersOf("team", accounts.teams()),
        answersOf("model", accounts.models()));
  }

  private static HistogramSnapshot answersOf(String kind, Collection<Account> accounts) {
    HistogramSnapshot.Builder all = HistogramSnapshot.builder();
    for (Account account : accounts) {
      all.dataPoint(pointOf(Labels.of(kind, account.name()), account.answers()));
    }
    return all.name("furrow_" + kind + "_answers_seconds").build();
  }

  private static HistogramDataPointSnapshot pointOf(Labels labels, Latencies latencies) {
    return HistogramDataPointSnapshot.builder()
        .labels(labels)
        .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, latencies.counts()))
        .sum(latencies.totalSeconds())
        .build();
  }
}
