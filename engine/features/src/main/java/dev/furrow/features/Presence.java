package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.StoreReader;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Looks for any visible row of an entity, whatever its event time. */
record Presence(StoreReader reader, ShardStore store, EntityKey entity, Sight sight) {
  /** In any table of the plan's subject. A plan or a subject without tables misses nobody. */
  boolean inAnyTable(Plan plan, Catalog catalog) {
    int[] own =
        IntStream.concat(IntStream.of(plan.storedTableIds), IntStream.of(plan.sourceIds)).toArray();
    if (own.length == 0 && !plan.hasParts()) {
      return true;
    }
    List<Table> all =
        catalog.tables().stream()
            .filter(table -> table.schema().entityColumn().equals(plan.subject()))
            .toList();
    Stream<Table> others =
        all.stream().filter(table -> IntStream.of(own).noneMatch(id -> id == table.id()));
    return all.isEmpty()
        || inAny(Stream.concat(IntStream.of(own).mapToObj(catalog::table), others).toList());
  }

  /** A table whose answer is gone matters only if no other has the entity. */
  private boolean inAny(List<Table> tables) {
    FurrowException gone = null;
    for (Table table : tables) {
      try {
        if (in(table)) {
          return true;
        }
      } catch (FurrowException e) {
        if (e.code() != ErrorCode.GONE) {
          throw e;
        }
        gone = e;
      }
    }
    if (gone != null) {
      throw gone;
    }
    return false;
  }

  private boolean in(Table table) {
    return table.kind() == Table.Kind.SOURCE
        ? reader.hasEvent(store, table.id(), entity, sight)
        : reader.hasValue(store, table.id(), entity, sight);
  }
}
