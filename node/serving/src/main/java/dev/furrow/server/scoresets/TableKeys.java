package dev.furrow.server.scoresets;

import dev.furrow.catalog.models.ScoreSet;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.CompositeKey;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.Plan;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.Sight;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists a table's keys. Each page takes some of every shard, so that scoring it keeps all busy. */
final class TableKeys {
  private static final int KEYS_PER_PAGE =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 14, 1 << 12, 1 << 17);

  /**
   * @param pieces each is the {@code encoded_keys} of one call for rows
   * @param next null after the last page
   * @param progress the share of the keys that have been listed
   */
  record Page(List<byte[]> pieces, @Nullable String next, double progress) {}

  private record Order(int tableId, long eventTime, long asOf, long leastHash, int limit) {}

  private final Timeline timeline;
  private final FairPool threads;
  private final ShardCall<Order, EntityKey[]> inShard;

  TableKeys(Timeline timeline, ShardCalls calls, Workers workers) {
    this.timeline = timeline;
    threads = workers.background();
    inShard =
        calls.json(
            "keys",
            ShardCalls.Pace.BACKGROUND,
            Order.class,
            EntityKey[].class,
            (_, store, order) ->
                store
                    .keys(
                        order.tableId(),
                        new TimeRange(Times.BEGINNING, order.eventTime() + 1),
                        Sight.at(order.asOf(), timeline.catalog()::loadStates),
                        order.leastHash(),
                        order.limit())
                    .toArray(EntityKey[]::new));
  }

  /** Throws BAD_INPUT unless a key of the table is all that a request needs. */
  static void requireEnough(Table table, Plan plan, String subject) {
    Set<String> needed = new LinkedHashSet<>(List.of(subject));
    plan.labelFields().forEach(field -> needed.add(field.name()));
    List<String> given = table.schema().keyColumns();
    if (!plan.inputs().isEmpty() || !needed.equals(Set.copyOf(given))) {
      throw FurrowException.badInput(
          "the model takes %s, and a key of %s is %s; score a file with those columns instead"
              .formatted(needed, table.name(), given));
    }
  }

  Page page(
      ScoreSet set, TableSchema keys, int rowsPerPiece, @Nullable String cursor, Ticket ticket) {
    Table table = set.tableIn(timeline.catalog());
    List<Long> starts =
        cursor == null
            ? IntStream.range(0, timeline.shardCount()).mapToObj(this::firstHash).toList()
            : decode(cursor);
    int limit = Math.ceilDiv(KEYS_PER_PAGE, timeline.shardCount());
    List<EntityKey[]> found =
        Futures.awaitAll(
            starts.stream()
                .map(
                    hash ->
                        inShard.on(
                            shardOf(hash),
                            set.asOf(),
                            new Order(table.id(), set.eventTime(), set.asOf(), hash, limit)))
                .toList());
    List<Long> next =
        found.stream()
            .filter(some -> some.length >= limit)
            .map(some -> some[some.length - 1].hash() + 1)
            .filter(hash -> hash != firstHash(shardOf(hash)))
            .toList();
    double left =
        next.stream()
            .mapToDouble(
                hash ->
                    (shardOf(hash) + 1.0) / timeline.shardCount()
                        - (double) (hash >>> 11) * 0x1p-53)
            .sum();
    List<byte[]> pieces =
        Futures.await(
            threads.run(
                ticket,
                () -> pieces(inTurns(found), table.schema().keyColumns(), keys, rowsPerPiece)));
    return new Page(pieces, next.isEmpty() ? null : encode(next), 1 - left);
  }

  private static List<EntityKey> inTurns(List<EntityKey[]> byShard) {
    int longest = byShard.stream().mapToInt(some -> some.length).max().orElse(0);
    return IntStream.range(0, longest)
        .boxed()
        .flatMap(
            turn -> byShard.stream().filter(some -> turn < some.length).map(some -> some[turn]))
        .toList();
  }

  private static List<byte[]> pieces(
      List<EntityKey> all, List<String> keyColumns, TableSchema schema, int rowsPerPiece) {
    List<byte[]> pieces = new ArrayList<>();
    Row row = new Row(schema.fields().size());
    for (int from = 0; from < all.size(); from += rowsPerPiece) {
      RowBatch.Builder piece = RowBatch.builder(schema);
      for (EntityKey key : all.subList(from, Math.min(all.size(), from + rowsPerPiece))) {
        List<EntityKey> parts = CompositeKey.partsOf(key, keyColumns.size());
        row.clear().time(0).entity(parts.get(keyColumns.indexOf(schema.entityColumn())));
        for (int field = 0; field < schema.fields().size(); field++) {
          row.setString(
              field, parts.get(keyColumns.indexOf(schema.fields().get(field).name())).text());
        }
        piece.add(row);
      }
      pieces.add(piece.build().encode());
    }
    return pieces;
  }

  private int shardOf(long hash) {
    return EntityKey.shardOf(hash, timeline.shardCount());
  }

  private long firstHash(int shard) {
    return Math.ceilDiv((long) shard << 32, timeline.shardCount()) << 32;
  }

  /** A cursor is the number of shards, and the next hash of each that is not finished. */
  private String encode(List<Long> hashes) {
    return hashes.stream()
        .map(Long::toHexString)
        .collect(Collectors.joining(".", cursorPrefix(), ""));
  }

  private List<Long> decode(String cursor) {
    try {
      if (cursor.startsWith(cursorPrefix())) {
        return Stream.of(
                cursor.substring(cursorPrefix().length()).split("\\.", timeline.shardCount()))
            .map(hash -> Long.parseUnsignedLong(hash, 16))
            .toList();
      }
    } catch (NumberFormatException _) {
      // Refused below.
    }
    throw FurrowException.badInput("cursor must be the `next` of the page before");
  }

  private String cursorPrefix() {
    return timeline.shardCount() + ":";
  }
}
