package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Futures;
import dev.furrow.replication.Shards;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.ShardStore;
import dev.furrow.store.bytes.ExtentCache;
import dev.furrow.store.engine.CacheFiller;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the node's cache for the models that hold an alias: when the node starts or gets a copy,
 * and after each load and summary.
 */
public final class CacheWarming implements AutoCloseable {
  private final Timeline timeline;
  private final Shards shards;
  private final ExecutorService thread = Background.BULK.pool("cache", 1);
  private final @Nullable Periodic watch;
  private List<?> models = List.of();
  private List<Table> tables = List.of();

  public CacheWarming(Timeline timeline, Shards shards, Evaluators evaluators) {
    this.timeline = timeline;
    this.shards = shards;
    watch = evaluators.cache() instanceof ExtentCache cache ? watch(cache) : null;
  }

  private Periodic watch(ExtentCache cache) {
    CacheFiller filler = new CacheFiller(cache.small());
    return new Periodic(
        "cache",
        Duration.ofSeconds(1),
        () -> {
          if (cache.isNeeded()) {
            Futures.await(CompletableFuture.runAsync(() -> fill(filler), thread));
          }
        });
  }

  private void fill(CacheFiller filler) {
    List<ShardStore> stores =
        shards.status().stream()
            .flatMap(copy -> Stream.ofNullable(shards.local(copy.shard())))
            .toList();
    long asOf = stores.stream().mapToLong(ShardStore::readableAt).max().orElse(0);
    Catalog catalog = timeline.catalog(); // After the time, so that it is at least as new.
    if (!models.equals(catalog.models())) {
      tables = servedTables(catalog);
      models = catalog.models();
    }
    filler.holdIndexes(stores, idsOf(/* sources= */ true), catalog::loadStates, asOf);
    filler.fillRows(stores, idsOf(/* sources= */ false), catalog::loadStates, asOf);
  }

  private static List<Table> servedTables(Catalog catalog) {
    return catalog.models().stream()
        .flatMap(
            model ->
                model.aliases().values().stream()
                    .flatMap(alias -> alias.inService())
                    .map(version -> model.version(version).spec().refs()))
        .flatMap(refs -> catalog.tablesBehind(refs).stream().map(Table::id))
        .distinct()
        .map(catalog::table)
        .toList();
  }

  private int[] idsOf(boolean sources) {
    return tables.stream()
        .filter(table -> (table.kind() == Table.Kind.SOURCE) == sources)
        .mapToInt(Table::id)
        .toArray();
  }

  @Override
  public void close() {
    if (watch != null) {
      watch.close();
    }
    thread.shutdown();
  }
}
