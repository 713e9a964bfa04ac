package dev.furrow.server.loads;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.GapStanding;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Locale;

/** Exports how many gaps of each table are within the reach of a feature today. */
public final class GapGauges {
  private final Timeline timeline;
  private final MeterRegistry metrics;
  private int nextTableId = TableSchema.FIRST_USER_ID;

  public GapGauges(Timeline timeline, MeterRegistry metrics) {
    this.timeline = timeline;
    this.metrics = metrics;
    timeline.subscribe(update -> addNewTables(update.catalog()));
  }

  private void addNewTables(Catalog catalog) {
    for (; nextTableId < catalog.nextTableId(); nextTableId++) {
      int id = nextTableId;
      for (var status : List.of(GapStanding.Status.OPEN, GapStanding.Status.ACCEPTED)) {
        Gauge.builder("furrow.gaps", () -> count(id, status))
            .tags(
                "table", catalog.table(id).name(), "status", status.name().toLowerCase(Locale.ROOT))
            .register(metrics);
      }
    }
  }

  private long count(int tableId, GapStanding.Status status) {
    long time = timeline.time();
    Catalog catalog = timeline.catalog();
    return catalog.history(tableId).standings(time).stream()
        .filter(gap -> gap.status() == status && !catalog.isRetired(gap.target()))
        .filter(gap -> gap.touches(reach(catalog, tableId, time), Times.NEVER))
        .count();
  }

  private static long reach(Catalog catalog, int tableId, long time) {
    Extent extent = catalog.history(tableId).at(time);
    return catalog.views().stream()
        .filter(view -> view.tableId() == tableId)
        .flatMap(
            view ->
                view.definition().featureNames().stream()
                    .map(name -> new FeatureRef(view.id(), name)))
        .mapToLong(ref -> catalog.feature(ref).needs(extent, time, time).first())
        .min()
        .orElse(time);
  }
}
