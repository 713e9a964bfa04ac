package dev.furrow.server.ingest;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.LoadState;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.ShardCalls.Pace;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a row that leaves out an {@linkplain Omissible#presumed optional} field, if the row that
 * it replaces has a value there. Its writer may well think that the value stays.
 */
public final class Blankings {
  /** Keeps each call short, since scoring may be waiting for its thread. */
  private static final int ROWS_PER_ROUND = 2048;

  /**
   * @param omitted for each row, the fields that it left out
   * @param batch null for posted rows
   */
  private record Query(
      int table,
      boolean hasIds,
      byte[] rows,
      List<List<Integer>> omitted,
      LoadState.@Nullable Kind batch) {}

  /** The first row that would lose values, and in which fields; no fields if none would. */
  private record Loss(String row, List<Integer> fields) {}

  private final Timeline timeline;
  private final ShardCall<Query, Loss> amongFew;
  private final ShardCall<Query, Loss> amongMany;

  public Blankings(Timeline timeline, ShardCalls calls) {
    this.timeline = timeline;
    amongFew = register(calls, "blankings", Pace.INTERACTIVE);
    amongMany = register(calls, "many-blankings", Pace.BACKGROUND);
  }

  private ShardCall<Query, Loss> register(ShardCalls calls, String name, Pace pace) {
    return calls.json(name, pace, Query.class, Loss.class, (_, store, query) -> find(store, query));
  }

  /** Asks no shard unless such a field was left out. */
  void refuse(TableSchema table, RowBodies.Rows body) {
    refuse(table, body, null);
  }

  /** The same for a batch's rows. */
  public void refuse(TableSchema table, RowBodies.Rows body, LoadState.@Nullable Kind batch) {
    BitSet lacking = new BitSet();
    body.leftOut(batch).forEach(field -> lacking.or(body.omitted().get(field)));
    ShardCall<Query, Loss> call = lacking.cardinality() < ROWS_PER_ROUND ? amongFew : amongMany;
    while (!lacking.isEmpty()) {
      List<Integer> round = lacking.stream().limit(ROWS_PER_ROUND).boxed().toList();
      round.forEach(lacking::clear);
      for (Loss loss : Rerouting.call(timeline, map -> ask(call, map, table, body, round, batch))) {
        if (!loss.fields().isEmpty()) {
          throw batch == null ? refusal(table, loss) : refusalInBatch(table, loss);
        }
      }
    }
  }

  private List<Loss> ask(
      ShardCall<Query, Loss> call,
      ShardMap map,
      TableSchema table,
      RowBodies.Rows body,
      List<Integer> round,
      LoadState.@Nullable Kind batch) {
    List<CompletableFuture<Loss>> answers = new ArrayList<>();
    round.stream()
        .collect(Collectors.groupingBy(row -> map.shardOf(body.batch().entityHash(row))))
        .forEach(
            (shard, rows) ->
                answers.add(call.on(shard, timeline.time(), query(table, body, rows, batch))));
    return Futures.awaitAll(answers);
  }

  private static Query query(
      TableSchema table, RowBodies.Rows body, List<Integer> rows, LoadState.@Nullable Kind kind) {
    RowBatch.Builder batch = new RowBatch.Builder(body.batch().types());
    rows.forEach(row -> batch.add(body.batch(), row));
    return new Query(
        table.id(),
        table.hasIds(),
        batch.build().encode(),
        rows.stream().map(body::omittedBy).toList(),
        kind);
  }

  private static FurrowException refusal(TableSchema table, Loss loss) {
    List<String> names = loss.fields().stream().map(i -> table.fields().get(i).name()).toList();
    return FurrowException.refused(
        "the row for %s does not name '%s', so it would erase what is stored. Send every field, if only as null (for a file, --null-column %s), or add `optional: [%s]` to the definition of %s"
            .formatted(
                loss.row(),
                String.join("' or '", names),
                String.join(",", names),
                // A definition's list replaces the upgrade's, so it must have all of that.
                String.join(", ", Objects.requireNonNullElse(table.optional(), names)),
                table.name()));
  }

  private static FurrowException refusalInBatch(TableSchema table, Loss loss) {
    List<String> names = loss.fields().stream().map(i -> table.fields().get(i).name()).toList();
    return FurrowException.refused(
        "the row for %s does not name '%s', so it would erase what is stored: rows are replaced whole. Send the values that are to stay, or null for those that are to go (for a file, --null-column %s)"
            .formatted(loss.row(), String.join("' or '", names), String.join(",", names)));
  }

  private static boolean isReplaced(RowVersion stored, long time, LoadState.@Nullable Kind batch) {
    return switch (batch) {
      // A streamed row never replaces a batch's, though a view's hides any earlier one.
      case null -> stored.loadId() == LoadState.STREAMED || stored.eventTime() < time;
      case PATCH -> true;
      case LOAD, IMPORT -> stored.eventTime() == time;
    };
  }

  private Loss find(ShardStore store, Query query) {
    RowBatch rows = RowBatch.decode(query.rows());
    Sight now = Sight.at(store.readableAt(), timeline.catalog()::loadStates);
    for (int row = 0; row < rows.size(); row++) {
      long time = rows.eventTime(row);
      RowVersion stored =
          query.hasIds()
              ? currentVersion(store, query.table(), rows, row, now)
              : store.latest(query.table(), rows.entity(row), time, now);
      if (stored != null && isReplaced(stored, time, query.batch())) {
        List<Integer> lost =
            query.omitted().get(row).stream().filter(field -> stored.value(field) != null).toList();
        if (!lost.isEmpty()) {
          return new Loss("entity " + rows.entity(row) + " at " + Times.format(time), lost);
        }
      }
    }
    return new Loss("", List.of());
  }

  private static @Nullable RowVersion currentVersion(
      ShardStore store, int table, RowBatch rows, int row, Sight now) {
    long time = rows.eventTime(row);
    Object id = rows.hasTextId(row) ? rows.idText(row) : (Object) rows.numericId(row);
    List<RowVersion> found = new ArrayList<>();
    store.history(
        table,
        rows.entity(row),
        new TimeRange(time, time + 1),
        now,
        stored -> {
          if (stored.id().equals(id)
              && stored.standing() == RowVersion.Standing.CURRENT
              && !stored.retraction()) {
            found.add(stored);
          }
          return found.isEmpty();
        });
    return found.isEmpty() ? null : found.getFirst();
  }
}
