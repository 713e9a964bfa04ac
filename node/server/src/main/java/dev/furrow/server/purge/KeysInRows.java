package dev.furrow.server.purge;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Erasure;
import dev.furrow.core.Futures;
import dev.furrow.core.HashRange;
import dev.furrow.core.KeyField;
import dev.furrow.core.ShardMap;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.store.KeySearch;
import dev.furrow.timeline.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds erased keys in other entities' rows, and stores the {@link NulledKey}s that take them. */
public final class KeysInRows {
  private static final int NOTES_PER_WRITE = 10_000;

  private final Timeline timeline;
  private final Shards shards;
  private final ShardCall<KeySearch, KeySearch.Page> pages;

  public KeysInRows(Timeline timeline, Shards shards, ShardCalls calls) {
    this.timeline = timeline;
    this.shards = shards;
    pages =
        calls.json(
            "erased-keys-in-rows",
            ShardCalls.Pace.BACKGROUND,
            KeySearch.class,
            KeySearch.Page.class,
            (shard, store, search) -> store.search(search, timeline.shardMap().rangeOf(shard)));
  }

  /** By table, the fields that may have the key of an unpurged erasure up to an instant. */
  Map<Integer, List<KeyField>> toSearch(long through) {
    Catalog catalog = timeline.currentCatalog();
    Set<String> types =
        Removals.unfinishedBy(catalog.purges().lastToLeaveNodes(), through, catalog).stream()
            .map(Erasure::entityType)
            .collect(Collectors.toSet());
    Map<Integer, List<KeyField>> byTable = new HashMap<>();
    for (Table table : catalog.tables()) {
      byTable.put(
          table.id(),
          KeyFields.of(catalog, table.id()).stream()
              .filter(field -> types.contains(field.entityType()))
              .filter(
                  field ->
                      field.index() != KeyField.ID
                          || !Obstacles.awaitsLoad(catalog, table.id(), through))
              .toList());
    }
    byTable.values().removeIf(List::isEmpty);
    return byTable;
  }

  /** Every node must know of those erasures, so that rows which come later lose the keys. */
  void note(Map<Integer, List<KeyField>> byTable, long through) {
    byTable.forEach(
        (tableId, fields) -> {
          var search =
              new KeySearch(tableId, fields, through, Futures.await(timeline.barrier()), 0);
          ShardMap map = timeline.shardMap();
          Futures.awaitAll(
              map.ids().stream()
                  .map(
                      shard ->
                          CompletableFuture.runAsync(
                              () -> note(search, shard, map.rangeOf(shard)),
                              Thread::startVirtualThread))
                  .toList());
        });
  }

  private void note(KeySearch search, int shard, HashRange hashes) {
    for (Long next = hashes.first(); next != null && hashes.contains(next); ) {
      KeySearch.Page page = Futures.await(pages.onHash(next, search.storedBy(), search.from(next)));
      List<KeySearch.Find> finds = page.finds();
      for (int from = 0; from < finds.size(); from += NOTES_PER_WRITE) {
        RowBatch.Builder rows = RowBatch.builder(NulledKey.SCHEMA);
        finds
            .subList(from, Math.min(finds.size(), from + NOTES_PER_WRITE))
            .forEach(find -> rows.add(find.note().toRow(find.entity())));
        Futures.await(
            shards.write(
                shard, ShardWrite.streamed(NulledKey.SCHEMA.id(), rows.build(), List.of())));
      }
      next = page.next();
    }
  }
}
