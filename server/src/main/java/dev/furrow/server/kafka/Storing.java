package dev.furrow.server.kafka;

import dev.furrow.catalog.tables.Table;
import dev.furrow.server.node.NodeContext;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The destination of a partition's owner: the shards, and the quarantine. */
final class Storing implements Destination {
  private final Table table;
  private final TopicWatch watch;
  private final FeedOpener opener;
  private final Quarantine quarantine;
  private final Counter rowsRead;

  Storing(
      NodeContext node, Table table, TopicWatch watch, FeedOpener opener, Quarantine quarantine) {
    this.table = table;
    this.watch = watch;
    this.opener = opener;
    this.quarantine = quarantine;
    rowsRead = node.metrics().counter("furrow.ingest.rows", "table", table.name(), "via", "kafka");
  }

  @Override
  public ShardFeed open(int shard) {
    return opener.open(shard, table.schema(), watch);
  }

  @Override
  public CompletableFuture<?> quarantine(List<Reject> rejects) {
    return quarantine.store(table, rejects);
  }

  @Override
  public void count(int rows) {
    rowsRead.increment(rows);
  }
}
