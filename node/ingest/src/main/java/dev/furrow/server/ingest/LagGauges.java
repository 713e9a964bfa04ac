package dev.furrow.server.ingest;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.Watermarks;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/** Exports each streamed table's worst lag among this node's shards, and its hidden rows there. */
public final class LagGauges {
  private final Timeline timeline;
  private final Shards shards;
  private final MeterRegistry metrics;
  private int nextTableId = TableSchema.FIRST_USER_ID;

  public LagGauges(Timeline timeline, Shards shards, MeterRegistry metrics) {
    this.timeline = timeline;
    this.shards = shards;
    this.metrics = metrics;
    timeline.subscribe(update -> addNewTables(update.catalog()));
  }

  private void addNewTables(Catalog catalog) {
    for (; nextTableId < catalog.nextTableId(); nextTableId++) {
      int id = nextTableId;
      if (catalog.table(id).stream() != null) {
        Gauge.builder("furrow.stream.lag.seconds", () -> lagSeconds(id))
            .tag("table", catalog.table(id).name())
            .register(metrics);
        Gauge.builder("furrow.stream.hidden.rows", () -> hiddenRows(id))
            .tag("table", catalog.table(id).name())
            .register(metrics);
      }
    }
  }

  private long hiddenRows(int tableId) {
    return timeline.shardMap().ids().stream()
        .map(shards::local)
        .mapToLong(
            store ->
                store == null ? 0 : HiddenRows.inShard(timeline.catalog().history(tableId), store))
        .sum();
  }

  /** A copy that stands still has the same lag at its own instant, so that instant's age counts. */
  private double lagSeconds(int tableId) {
    if (timeline.catalog().isRetired(timeline.catalog().table(tableId).name())) {
      return 0;
    }
    double worst = 0;
    for (int shard : timeline.shardMap().ids()) {
      ShardStore store = shards.local(shard);
      // A source may since have been declared a batch source.
      if (store != null && timeline.catalog().table(tableId).stream() != null) {
        long time = store.readableAt();
        TableHistory history = timeline.catalog().history(tableId);
        long lag = history.lag(Watermarks.of(timeline.catalog(), tableId, store, time), time);
        double age = Math.max(0, (double) timeline.now() - time);
        worst = Math.max(worst, age + timeline.catalog().cluster().clock().realLag(lag, time));
      }
    }
    return worst / Times.SECOND;
  }
}
