package dev.furrow.server.kafka;

import dev.furrow.catalog.tables.Coverage;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.server.node.NodeContext;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Works out where a stored view needs rows of nulls for a deletion to show. One at the deletion's
 * own time does nothing if the entity has a later row, or if a load or patch has that time.
 */
final class Deletions {
  private record Query(int tableId, String entity, long from) {}

  /**
   * @param loaded those of the times at which the row is a load's or a patch's
   */
  private record Found(List<Long> times, Set<Long> loaded) {}

  private final NodeContext node;
  private final ShardCall<Query, Found> rowsFrom;

  Deletions(NodeContext node) {
    this.node = node;
    rowsFrom =
        node.calls()
            .json(
                "rows-to-delete",
                ShardCalls.Pace.INTERACTIVE,
                Query.class,
                Found.class,
                (_, store, query) -> find(store, query));
  }

  /**
   * Waits for the shard, and throws if it does not answer.
   *
   * @param wholeEntity whether later rows are meant too
   */
  long[] datesOf(Table table, Row deletion, boolean wholeEntity, ShardFeed feed) {
    long time = deletion.eventTime();
    long asOf = Math.max(node.timeline().time(), feed.confirmedAt());
    Found found =
        Futures.await(
            rowsFrom.on(
                feed.shard(), asOf, new Query(table.id(), deletion.entityKey().toString(), time)));
    long[] later =
        LongStream.concat(
                found.times().stream().mapToLong(Long::longValue),
                feed.unconfirmedTimes(deletion.entityHash()))
            .filter(other -> other > time)
            .toArray();
    if (later.length > 0 && !wholeEntity) {
      return new long[] {time};
    }
    Coverage owned = Coverage.NONE;
    for (LoadState load : node.catalog().loadStates(table.id())) {
      if (load.ownsRange() && load.visibleAt(asOf) && load.range().to() > time) {
        owned = owned.plus(load.range());
      }
    }
    List<TimeRange> ranges = owned.ranges();
    // Each row is also nulled at its own time, for when its load is reverted.
    return LongStream.concat(LongStream.of(time), Arrays.stream(later))
        .flatMap(at -> LongStream.of(at, firstFree(at, ranges, found.loaded())))
        .distinct()
        .toArray();
  }

  /** The first time from {@code start} on at which a streamed row counts. */
  private static long firstFree(long start, List<TimeRange> owned, Set<Long> loaded) {
    long time = start;
    for (long before = time - 1; time != before; ) {
      before = time;
      for (TimeRange range : owned) {
        time = range.contains(time) ? range.to() : time;
      }
      time += loaded.contains(time) ? 1 : 0;
    }
    return time;
  }

  private Found find(ShardStore store, Query query) {
    Found found = new Found(new ArrayList<>(), new HashSet<>());
    store.history(
        query.tableId(),
        EntityKey.of(query.entity()),
        new TimeRange(query.from(), Times.NEVER),
        Sight.at(store.readableAt(), node.catalog()::loadStates),
        row -> {
          if (row.standing() == RowVersion.Standing.CURRENT) {
            if (row.values().stream().anyMatch(Objects::nonNull)) {
              found.times().add(row.eventTime());
            }
            if (row.loadId() != LoadState.STREAMED) {
              found.loaded().add(row.eventTime());
            }
          }
          return true;
        });
    return found;
  }
}
