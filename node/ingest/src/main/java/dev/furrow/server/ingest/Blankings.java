package dev.furrow.server.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.RollCall;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a row that leaves out an optional field, if the row that it replaces has a value there.
 * Its writer may well think that the value stays.
 */
public final class Blankings {
  /** Keeps each call short, since scoring may be waiting for its thread. */
  private static final int ROWS_PER_ROUND = 2048;

  /**
   * @param omitted for each row, the fields that it left out
   * @param batch null for posted rows
   * @param declared the fields that a view's posted row may lack although an earlier row has them
   */
  private record Query(
      int table,
      boolean hasIds,
      byte[] rows,
      List<List<Integer>> omitted,
      LoadState.@Nullable Kind batch,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> declared) {
    Query {
      declared = Objects.requireNonNullElse(declared, List.of());
    }
  }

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

  /** What posted rows are read by. Below level 7, only presumed fields are watched. */
  public static Omissible ofPosts(Catalog catalog, Table table) {
    Omissible omissible = catalog.omissible(table);
    return watchesAll(catalog) ? omissible.erasingNothing() : omissible;
  }

  private static boolean watchesAll(Catalog catalog) {
    return catalog.cluster().level().isAtLeast(Level.V0_7);
  }

  /** Asks no shard unless such a field was left out. */
  void refuse(Table table, RowBodies.Rows body) {
    if (body.leftOut(null).isEmpty()) {
      return;
    }
    TableSchema schema = table.schema();
    BitSet declared = new BitSet();
    if (watchesAll(timeline.catalog())) {
      refuseWithin(schema, body);
      declared.or(RollCall.positions(schema, table.optionalFields()));
      declared.andNot(RollCall.positions(schema, timeline.catalog().omissible(table).presumed()));
    }
    refuse(schema, body, null, declared.stream().boxed().toList());
  }

  /** A call may hold both a row and its correction. */
  private static void refuseWithin(TableSchema table, RowBodies.Rows body) {
    record Identity(EntityKey entity, long time, @Nullable Object id) {}
    RowBatch rows = body.batch();
    Map<Identity, Integer> lastRows = HashMap.newHashMap(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      var own =
          new Identity(
              rows.entity(row), rows.eventTime(row), table.hasIds() ? idOf(rows, row) : null);
      if (lastRows.put(own, row) instanceof Integer earlier && !rows.isRetraction(earlier)) {
        List<Integer> lost =
            body.omittedBy(row).stream()
                .filter(field -> field < rows.fieldCount() && !rows.isNull(field, earlier))
                .toList();
        if (!lost.isEmpty()) {
          throw refusalOfCorrection(table, lossIn(rows, row, lost));
        }
      }
    }
  }

  /** The same for a batch's rows. */
  public void refuse(TableSchema table, RowBodies.Rows body, LoadState.Kind batch) {
    refuse(table, body, batch, List.of());
  }

  private void refuse(
      TableSchema table,
      RowBodies.Rows body,
      LoadState.@Nullable Kind batch,
      List<Integer> declared) {
    BitSet lacking = new BitSet();
    body.leftOut(batch).forEach(field -> lacking.or(body.omitted().get(field)));
    ShardCall<Query, Loss> call = lacking.cardinality() < ROWS_PER_ROUND ? amongFew : amongMany;
    while (!lacking.isEmpty()) {
      List<Integer> round = lacking.stream().limit(ROWS_PER_ROUND).boxed().toList();
      round.forEach(lacking::clear);
      Function<List<Integer>, Query> about = rows -> query(table, body, rows, batch, declared);
      for (Loss loss :
          Rerouting.call(timeline, map -> ask(call, map, body.batch(), round, about))) {
        if (!loss.fields().isEmpty()) {
          // Calling a field optional now lets only a view's later row leave it out.
          boolean definitionHelps = !table.hasIds() || !watchesAll(timeline.catalog());
          throw batch == null && definitionHelps && Collections.disjoint(loss.fields(), declared)
              ? refusal(table, loss)
              : refusalOfCorrection(table, loss);
        }
      }
    }
  }

  private List<Loss> ask(
      ShardCall<Query, Loss> call,
      ShardMap map,
      RowBatch all,
      List<Integer> round,
      Function<List<Integer>, Query> about) {
    List<CompletableFuture<Loss>> answers = new ArrayList<>();
    round.stream()
        .collect(Collectors.groupingBy(row -> map.shardOf(all.entityHash(row))))
        .forEach((shard, rows) -> answers.add(call.on(shard, timeline.time(), about.apply(rows))));
    return Futures.awaitAll(answers);
  }

  private static Query query(
      TableSchema table,
      RowBodies.Rows body,
      List<Integer> rows,
      LoadState.@Nullable Kind kind,
      List<Integer> declared) {
    RowBatch.Builder batch = new RowBatch.Builder(body.batch().types());
    rows.forEach(row -> batch.add(body.batch(), row));
    return new Query(
        table.id(),
        table.hasIds(),
        batch.build().encode(),
        rows.stream().map(body::omittedBy).toList(),
        kind,
        declared);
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

  private static FurrowException refusalOfCorrection(TableSchema table, Loss loss) {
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
          query.hasIds() || query.declared().containsAll(query.omitted().get(row))
              ? currentVersion(store, query, rows, row, now)
              : store.latest(query.table(), rows.entity(row), time, now);
      if (stored != null && isReplaced(stored, time, query.batch())) {
        List<Integer> lost =
            query.omitted().get(row).stream()
                .filter(field -> stored.value(field) != null)
                .filter(field -> stored.eventTime() == time || !query.declared().contains(field))
                .toList();
        if (!lost.isEmpty()) {
          return lossIn(rows, row, lost);
        }
      }
    }
    return new Loss("", List.of());
  }

  private static Loss lossIn(RowBatch rows, int row, List<Integer> fields) {
    return new Loss(
        "entity " + rows.entity(row) + " at " + Times.format(rows.eventTime(row)), fields);
  }

  private static Object idOf(RowBatch rows, int row) {
    return rows.hasTextId(row) ? rows.idText(row) : (Object) rows.numericId(row);
  }

  private static @Nullable RowVersion currentVersion(
      ShardStore store, Query query, RowBatch rows, int row, Sight now) {
    long time = rows.eventTime(row);
    List<RowVersion> found = new ArrayList<>();
    store.history(
        query.table(),
        rows.entity(row),
        new TimeRange(time, time + 1),
        now,
        stored -> {
          if ((!query.hasIds() || stored.id().equals(idOf(rows, row)))
              && stored.standing() == RowVersion.Standing.CURRENT
              && !stored.retraction()) {
            found.add(stored);
          }
          return found.isEmpty();
        });
    return found.isEmpty() ? null : found.getFirst();
  }
}
