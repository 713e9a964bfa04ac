package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Looks for any visible row of an entity, whatever its event time, in any of some sights. */
record Presence(StoreReader reader, ShardStore store, EntityKey entity, List<Sight> sights) {
  /** In any table of the plan's subject. A plan or a subject without tables misses nobody. */
  boolean inAnyTable(Plan plan, Catalog catalog) {
    // A table whose answer is gone matters only if no other has the entity.
    List<FurrowException> gone = new ArrayList<>();
    int[][] own = {plan.storedTableIds, plan.sourceIds};
    for (int[] ids : own) {
      for (int id : ids) {
        if (in(catalog.table(id), gone)) {
          return true;
        }
      }
    }
    if (own[0].length + own[1].length == 0 && !plan.hasParts()) {
      return true;
    }
    List<Table> all =
        catalog.tables().stream()
            .filter(table -> table.schema().entityColumn().equals(plan.subject()))
            .toList();
    Predicate<Table> isOther =
        table -> Stream.of(own).flatMapToInt(IntStream::of).noneMatch(id -> id == table.id());
    if (all.isEmpty() || all.stream().filter(isOther).anyMatch(table -> in(table, gone))) {
      return true;
    }
    if (!gone.isEmpty()) {
      throw gone.getLast();
    }
    return false;
  }

  private boolean in(Table table, List<FurrowException> gone) {
    for (Sight sight : sights) {
      try {
        if (in(table, sight)) {
          return true;
        }
      } catch (FurrowException e) {
        e.rethrowUnless(ErrorCode.GONE);
        gone.add(e);
      }
    }
    return false;
  }

  private boolean in(Table table, Sight sight) {
    return table.kind() == Table.Kind.SOURCE
        ? reader.hasEvent(store, table.id(), entity, sight)
        : reader.hasValue(store, table.id(), entity, sight);
  }
}
