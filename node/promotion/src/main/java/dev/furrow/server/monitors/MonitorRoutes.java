package dev.furrow.server.monitors;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.monitors.Monitor;
import dev.furrow.catalog.monitors.MonitorDefinition;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.core.Times;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Shows how the monitors stand, to callers and as metrics. */
public final class MonitorRoutes implements RouteGroup {
  private record Standing(
      @JsonUnwrapped MonitorDefinition definition,
      Monitor.Status status,
      boolean rolledBack,
      @Nullable String trouble,
      List<MonitorResult> results) {}

  private final Timeline timeline;
  private final MeterRegistry metrics;
  private final List<Gauge> gauges = new ArrayList<>();
  private List<MonitorDefinition> gauged = List.of();
  private Catalog seen = Catalog.EMPTY;

  public MonitorRoutes(Timeline timeline, MeterRegistry metrics) {
    this.timeline = timeline;
    this.metrics = metrics;
    timeline.subscribe(update -> follow(update.catalog()));
  }

  @Override
  public void addTo(Routes routes) {
    routes.get("/v1/monitors", Access.ANY_TOKEN, this::list).takes("model");
  }

  private Object list(Request request) {
    Catalog catalog = timeline.catalog();
    String model = request.query("model");
    return Map.of(
        "monitors",
        catalog.monitors().stream()
            .filter(monitor -> model == null || monitor.definition().model().equals(model))
            .map(
                one ->
                    new Standing(
                        one.definition(),
                        one.status(catalog),
                        one.hasRolledBack(catalog),
                        one.trouble(),
                        one.results()))
            .toList());
  }

  private void follow(Catalog catalog) {
    if (catalog.equals(seen)) {
      return;
    }
    seen = catalog;
    List<MonitorDefinition> defined = catalog.monitors().stream().map(Monitor::definition).toList();
    if (!defined.equals(gauged)) {
      gauged = defined;
      gauges.forEach(metrics::remove);
      gauges.clear();
      defined.forEach(this::addGauges);
    }
  }

  private void addGauges(MonitorDefinition of) {
    add(
        "failing",
        of,
        (monitor, catalog) -> monitor.status(catalog) == Monitor.Status.FAILING ? 1 : 0);
    add(
        "unmeasured",
        of,
        (monitor, catalog) -> monitor.status(catalog) == Monitor.Status.UNMEASURED ? 1 : 0);
    add("rolled.back", of, (monitor, catalog) -> monitor.hasRolledBack(catalog) ? 1 : 0);
    add(
        "overdue.seconds",
        of,
        (monitor, catalog) ->
            monitor.versions(catalog).isEmpty()
                ? 0
                : Math.max(0, timeline.time() - monitor.dueAt()) / Times.SECOND);
  }

  private void add(String name, MonitorDefinition of, ToLongBiFunction<Monitor, Catalog> value) {
    Supplier<Number> now =
        () -> {
          Catalog catalog = timeline.catalog();
          return catalog.findMonitor(of.name()) instanceof Monitor monitor
              ? value.applyAsLong(monitor, catalog)
              : 0;
        };
    gauges.add(
        Gauge.builder("furrow.monitor." + name, now)
            .tags("monitor", of.name(), "model", of.model(), "team", of.team())
            .register(metrics));
  }
}
