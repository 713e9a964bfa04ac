package dev.furrow.server.exports;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.catalog.tables.Coverage;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Field;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Watermarks;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.StoreReader;
import dev.furrow.store.engine.Reader;
import dev.furrow.timeline.Timeline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Finds out what an export lacks, from the catalog and from every shard. */
final class Shortfalls {
  private static final int KEYS_AT_ONCE = 1_024;

  private record Question(int tableId, long asOf, TimeRange range) {}

  private record OfShard(long watermark, long rejects, long erasedKeys) {
    OfShard plus(OfShard other) {
      return new OfShard(
          Math.min(watermark, other.watermark),
          rejects + other.rejects,
          erasedKeys + other.erasedKeys);
    }
  }

  private final Timeline timeline;
  private final ShardCall<Question, OfShard> shards;

  Shortfalls(Timeline timeline, ShardCalls calls) {
    this.timeline = timeline;
    shards =
        calls.json(
            "export-shortfall",
            ShardCalls.Pace.BACKGROUND,
            Question.class,
            OfShard.class,
            (_, store, question) -> answer(store, question));
  }

  /**
   * @param now a committed instant, by which all that has taken rows so far is known
   */
  Shortfall of(Export export, Actor actor, long now) {
    Catalog catalog = timeline.catalog();
    return export.tableIn(catalog) instanceof Table table
        ? ofTable(export, table, catalog, now)
        : ofDecisions(export, actor, catalog);
  }

  private static Shortfall ofDecisions(Export export, Actor actor, Catalog catalog) {
    List<String> withheld =
        catalog.models().stream()
            .filter(model -> !Restrictions.onInputs(catalog, model).admit(actor))
            .map(Model::name)
            .toList();
    return new Shortfall(
        List.of(),
        List.of(),
        Map.of(),
        withheld,
        null,
        null,
        null,
        List.of(),
        0L,
        0L,
        erasuresSince(export.asOf(), catalog, _ -> true),
        catalog.restores().problemAt(export.asOf()));
  }

  private Shortfall ofTable(Export export, Table table, Catalog catalog, long now) {
    long asOf = export.asOf();
    TimeRange range = export.rangeIn(catalog);
    TableHistory history = catalog.history(table.id());
    OfShard all =
        catalog.cluster().level().isAtLeast(Level.V0_7)
            ? shards.onAll(now, new Question(table.id(), asOf, range)).stream()
                .reduce(OfShard::plus)
                .orElseThrow()
            : null;
    long watermark = all == null ? Times.BEGINNING : history.watermark(all.watermark(), asOf);
    long lag =
        watermark == Times.BEGINNING
            ? Long.MAX_VALUE
            : catalog.cluster().clock().realLag(Math.max(0, asOf - watermark), asOf);
    long horizon = catalog.horizon(table.id());
    return new Shortfall(
        history.standings(asOf).stream()
            .filter(gap -> gap.touches(range.from(), range.to() - 1))
            .toList(),
        history.coverage(asOf).gaps(range),
        uncoveredFields(table, history, asOf, range),
        List.of(),
        horizon == Times.BEGINNING ? null : Times.format(horizon),
        watermark == Times.BEGINNING ? null : Times.format(watermark),
        watermark == Times.BEGINNING ? null : lag / Times.MILLISECOND,
        all == null ? null : late(table, asOf, range, watermark, Staleness.isTooStale(lag)),
        all == null ? null : all.rejects(),
        all == null ? null : all.erasedKeys(),
        erasuresSince(asOf, catalog, table.schema().keyColumns()::contains),
        catalog.restores().problemAt(asOf));
  }

  private static long erasuresSince(long asOf, Catalog catalog, Predicate<String> isOfType) {
    return catalog.allErasures().stream()
        .filter(erasure -> erasure.since() > asOf && isOfType.test(erasure.entityType()))
        .count();
  }

  /** Where rows from before a field was added have a null that says nothing. */
  private static Map<String, List<TimeRange>> uncoveredFields(
      Table table, TableHistory history, long asOf, TimeRange range) {
    Map<String, List<TimeRange>> lacking = new LinkedHashMap<>();
    Coverage uncovered = history.coverage(asOf).lacking(range);
    List<Field> fields = table.schema().fields();
    for (int field = 0; field < fields.size(); field++) {
      Coverage own = history.coverage(asOf, field).lacking(range).minus(uncovered);
      if (!own.isEmpty()) {
        lacking.put(
            String.join(".", table.schema().stepsTo(fields.get(field).name())), own.ranges());
      }
    }
    return lacking;
  }

  /** A range without an end lacks nothing while its stream is current. */
  private static List<TimeRange> late(
      Table table, long asOf, TimeRange range, long watermark, boolean isStale) {
    if (table.stream() == null || (!isStale && range.to() == Times.NEVER)) {
      return List.of();
    }
    // A database's unread changes may be of any time.
    long from =
        isStale && table.isMirrorAt(asOf) ? range.from() : Math.max(range.from(), watermark);
    return from < range.to() ? List.of(new TimeRange(from, range.to())) : List.of();
  }

  private OfShard answer(ShardStore store, Question question) {
    Catalog catalog = timeline.catalog();
    Table table = catalog.table(question.tableId());
    return new OfShard(
        Watermarks.of(catalog, table.id(), store.keptWatermarks(), question.asOf()),
        rejects(store, catalog, question),
        KeyFields.everIn(catalog, table.id()).length == 0
            ? 0
            : erasedKeys(store, catalog, question));
  }

  /** Those that stood at the instant, and that nothing had made up for. */
  private static long rejects(ShardStore store, Catalog catalog, Question question) {
    StoreReader reader = Reader.waiting();
    if (!reader.keepsRejectMarks(store)) {
      return 0;
    }
    Sight sight = Sight.at(question.asOf(), catalog::loadStates);
    Extent extent = catalog.history(question.tableId()).at(question.asOf());
    TimeRange reach = new TimeRange(question.range().from(), Times.NEVER);
    AtomicLong count = new AtomicLong();
    Predicate<RejectMark> counting =
        mark -> {
          if (mayBeLacked(mark, store, extent, question) && !reader.isMadeUp(store, mark, sight)) {
            count.incrementAndGet();
          }
          return false;
        };
    long leastHash = 0;
    do {
      List<EntityKey> keys =
          store.keys(TableSchema.REJECT_MARKS_ID, reach, sight, leastHash, KEYS_AT_ONCE);
      keys.forEach(key -> reader.anyRejectMark(store, key, reach.from(), sight, counting));
      leastHash = keys.size() < KEYS_AT_ONCE ? 0 : keys.getLast().hash() + 1;
    } while (leastHash != 0);
    return count.get();
  }

  private static boolean mayBeLacked(
      RejectMark mark, ShardStore store, Extent extent, Question question) {
    long first = Math.max(mark.earliest(), question.range().from());
    long last = Math.min(mark.latest(), question.range().to() - 1);
    long erasedAt = store.erased(question.tableId()).erasedAt(mark.entity(), question.asOf());
    return mark.tableId() == question.tableId()
        && first <= last
        && (mark.isDeletion() || !extent.hidden().covers(first, last))
        && !extent.hasReplacedFeedOf(mark.acceptedAt())
        && !ErasedRows.covers(erasedAt, mark.latest(), mark.acceptedAt());
  }

  /** How often an erased key that the instant saw in another entity's row has been taken since. */
  private static long erasedKeys(ShardStore store, Catalog catalog, Question question) {
    AtomicLong count = new AtomicLong();
    store.scan(
        TableSchema.NULLED_KEYS_ID,
        question.range(),
        Sight.at(store.readableAt(), catalog::loadStates),
        note -> {
          if (note.value(NulledKey.TABLE) instanceof Long table
              && table == question.tableId()
              && note.acceptedAt() > question.asOf()
              && note.value(NulledKey.ERASED_BY) instanceof Long erasedBy
              && erasedBy != Times.BEGINNING
              && note.value(NulledKey.SEEN_FROM) instanceof Long seenFrom
              && seenFrom <= question.asOf()) {
            count.incrementAndGet();
          }
          return true;
        });
    return count.get();
  }
}
