package dev.furrow.server.purge;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Erasure;
import dev.furrow.core.HashRange;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.Disclosure;
import dev.furrow.server.decisions.ErasedDecisions;
import dev.furrow.server.decisions.ErasureOrder;
import dev.furrow.server.decisions.KeysInDecisions;
import dev.furrow.server.kafka.rejects.ErasedRejects;
import dev.furrow.server.loads.ErasedExamples;
import dev.furrow.store.Loads;
import dev.furrow.store.Removal;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one purge takes from one copy. They follow from the catalog as of the purge's
 * instant, so every copy loses the same, however late it purges.
 */
final class Removals implements Removal {
  private final Catalog catalog;
  private final Purge purge;
  private final ShardStore store;
  private final List<Erasure> unfinished;
  private final List<Erasure> inLogs;

  Removals(Catalog catalog, Purge purge, ShardStore store) {
    this.catalog = catalog;
    this.purge = purge;
    this.store = store;
    Purge last = catalog.purges().lastBy(store.purgeMark().ended());
    unfinished = unfinishedBy(last, purge.through(), catalog);
    inLogs = owesLogsALook(last, purge.instant(), catalog) ? catalog.allErasures() : unfinished;
  }

  /** Under release 0.4.0, an old disk may have put back the decisions of a key that was purged. */
  static boolean owesLogsALook(Purge last, long instant, Catalog catalog) {
    return catalog.cluster().follows(Level.V0_5, instant)
        && !catalog.cluster().follows(Level.V0_5, last.instant())
        && catalog.allErasures().stream().anyMatch(last::finishes);
  }

  /** The erasures up to a time that a purge leaves to later ones. */
  static List<Erasure> unfinishedBy(Purge purge, long through, Catalog catalog) {
    return catalog.allErasures().stream()
        .filter(one -> one.since() <= through && !purge.finishes(one))
        .toList();
  }

  /** Artifacts, baselines and the annex have no entity's rows. */
  @Override
  public @Nullable Rule of(int tableId) {
    return switch (tableId) {
      case TableSchema.DECISIONS_ID -> ofDecisions();
      case TableSchema.DISCLOSURES_ID ->
          ofLog(
              Disclosure.TABLE,
              hashesOfDisclosures(),
              (erased, row) -> erased.test(Disclosure.of(row)));
      case TableSchema.REJECTS_ID -> ErasedRejects.rule(store, catalog, purge);
      case TableSchema.REJECT_MARKS_ID -> this::ofRejectMarks;
      case TableSchema.REPLAYED_ID ->
          entity ->
              row ->
                  isErased(
                      Integer.parseInt(row.id().toString().split("/", 2)[0]),
                      entity,
                      row.eventTime(),
                      row.acceptedAt());
      case TableSchema.NULLED_KEYS_ID ->
          entity ->
              row ->
                  row.value(NulledKey.TABLE) instanceof Long table
                      && isErased(table.intValue(), entity, row.eventTime(), row.acceptedAt());
      case TableSchema.LOAD_EXAMPLES_ID -> ErasedExamples.rule(catalog, purge);
      default -> catalog.findTable(tableId) instanceof Table table ? ofTable(table) : null;
    };
  }

  @Override
  public boolean mayNameErased(int tableId) {
    return KeyFields.everIn(catalog, tableId).length > 0;
  }

  private Rule ofDecisions() {
    Rule own =
        ofLog(
            Decision.TABLE,
            inLogs.stream().map(Erasure::hashes).toList(),
            (erased, row) -> erased.test(Decision.of(row)));
    return unfinished.isEmpty() || !catalog.cluster().follows(Level.V0_6, purge.instant())
        ? own
        : new MendingOthers(
            own,
            new KeysInDecisions(catalog.erasures(), ErasureOrder.of(catalog), purge.through()));
  }

  /** Any entity's decision may name an erased key. */
  private record MendingOthers(Rule own, KeysInDecisions keys) implements Rule {
    @Override
    public @Nullable Predicate<Row> of(EntityKey entity) {
      return own.of(entity);
    }

    @Override
    public List<Integer> mendedFields() {
      return KeysInDecisions.FIELDS;
    }

    @Override
    public @Nullable String mend(String text, long eventTime) {
      return keys.hiddenIn(text, eventTime);
    }
  }

  /** A model's subject may have no table. */
  private List<HashRange> hashesOfDisclosures() {
    List<HashRange> ofTables = hashesIn(catalog.tables(), inLogs);
    return ofTables.contains(HashRange.ALL)
            || !catalog.cluster().follows(Level.V0_5, purge.instant())
        ? ofTables
        : places(inLogs, _ -> true);
  }

  private Rule ofTable(Table table) {
    ErasedRows erased = catalog.erased(table.id());
    Map<Long, LoadState> loads =
        catalog.loadStates(table.id()).stream()
            .collect(Collectors.toMap(LoadState::id, load -> load));
    return new Within(
        hashesIn(List.of(table), unfinished),
        entity -> {
          long erasedAt = erased.erasedAt(entity, purge.through());
          long stagedErasedAt = erased.stagedErasedAt(entity, purge.through());
          return erasedAt == Times.BEGINNING
              ? null
              : row -> goes(row, loads.get(row.loadId()), erasedAt, stagedErasedAt);
        });
  }

  /** A load that is pending keeps its rows, since they are counted before it is published. */
  private boolean goes(Row row, @Nullable LoadState load, long erasedAt, long stagedErasedAt) {
    if (load == null) {
      return ErasedRows.covers(erasedAt, row.eventTime(), row.acceptedAt());
    }
    return load.abandoned()
        || (load.publishedAt() <= purge.instant()
            && (row.acceptedAt() <= stagedErasedAt
                || ErasedRows.covers(erasedAt, row.eventTime(), load.publishedAt())));
  }

  private Rule ofLog(
      TableSchema log, List<HashRange> hashes, BiPredicate<ErasedDecisions, RowVersion> goes) {
    Set<List<String>> keyTypes = new HashSet<>();
    catalog.tables().forEach(table -> keyTypes.add(table.schema().keyColumns()));
    catalog.allErasures().forEach(one -> keyTypes.add(List.of(one.entityType())));
    List<ErasedRows> ways = keyTypes.stream().map(catalog.erasures()::of).toList();
    return new Within(
        hashes,
        entity -> {
          if (ways.stream()
              .allMatch(way -> way.erasedAt(entity, purge.through()) == Times.BEGINNING)) {
            return null;
          }
          ErasedDecisions erased = new ErasedDecisions(catalog, purge);
          return row -> goes.test(erased, row.copy(entity, log.fields().size()));
        });
  }

  /** A mark's retraction names no table, so it goes unless its mark stays. */
  private Predicate<Row> ofRejectMarks(EntityKey entity) {
    Set<Object> kept = new HashSet<>();
    store.history(
        TableSchema.REJECT_MARKS_ID,
        entity,
        TimeRange.ALL,
        Sight.at(purge.instant(), Loads.NONE),
        mark -> {
          if (mark.value(RejectMark.TABLE) instanceof Long table
              && !isErased(table.intValue(), entity, mark.eventTime(), mark.acceptedAt())) {
            kept.add(mark.id());
          }
          return true;
        });
    return row -> !kept.contains(row.id());
  }

  private boolean isErased(int tableId, EntityKey entity, long eventTime, long acceptedAt) {
    return ErasedRows.covers(
        catalog.erased(tableId).erasedAt(entity, purge.through()), eventTime, acceptedAt);
  }

  /** A part of a composite key says nothing of the whole's hash. */
  private static List<HashRange> hashesIn(Collection<Table> tables, List<Erasure> erasures) {
    Set<String> types = new HashSet<>();
    for (Table table : tables) {
      List<String> parts = table.schema().keyColumns();
      if (parts.size() > 1 && !places(erasures, parts::contains).isEmpty()) {
        return List.of(HashRange.ALL);
      }
      types.addAll(parts);
    }
    return places(erasures, types::contains);
  }

  private static List<HashRange> places(List<Erasure> erasures, Predicate<String> types) {
    return erasures.stream()
        .filter(one -> types.test(one.entityType()))
        .map(Erasure::hashes)
        .toList();
  }

  private record Within(List<HashRange> hashes, Rule rule) implements Rule {
    @Override
    public @Nullable Predicate<Row> of(EntityKey entity) {
      return rule.of(entity);
    }
  }
}
