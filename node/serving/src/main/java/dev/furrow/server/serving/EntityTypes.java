package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Cutoff;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.engine.Reader;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Borrower 25 and merchant 25 have one key, and no answer may mix what is known of them. */
public final class EntityTypes {
  private EntityTypes() {}

  public static SortedSet<String> all(Catalog catalog) {
    return catalog.tables().stream()
        .flatMap(table -> Stream.concat(Stream.of(of(table)), table.schema().keyColumns().stream()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  static String of(Table table) {
    return table.schema().entityColumn();
  }

  /** The types of the tables that had a row of the key by then, at any event time. */
  public static Set<String> holding(ShardStore store, Catalog catalog, EntityKey key, long asOf) {
    Set<String> types = new TreeSet<>();
    Sight sight = Sight.at(asOf, catalog::loadStates);
    ObjLongConsumer<Table> look =
        (table, from) -> {
          if (!types.contains(of(table))) {
            store.history(
                table.id(),
                key,
                new TimeRange(Math.max(from, cutOffBefore(catalog, table)), Times.NEVER),
                sight,
                _ -> {
                  types.add(of(table));
                  return false;
                });
          }
        };
    // What is on the node's disk mostly settles it.
    catalog.tables().forEach(table -> look.accept(table, store.archived().localFrom(table.id())));
    catalog.tables().stream()
        .filter(table -> store.archived().localFrom(table.id()) != Times.BEGINNING)
        .forEach(table -> look.accept(table, Times.BEGINNING));
    for (Table table : catalog.tables()) {
      if (cutOffBefore(catalog, table) != Times.BEGINNING
          && !types.contains(of(table))
          && mayKnow(Reader.waiting(), store, table, key, sight)) {
        types.add(of(table));
      }
    }
    return types;
  }

  /** Those of some keys of a type that none of its tables had by then. Without tables, none. */
  public static List<EntityKey> unknown(
      ShardStore store, Catalog catalog, String type, List<EntityKey> keys, long asOf) {
    List<Table> tables = catalog.tables().stream().filter(table -> of(table).equals(type)).toList();
    Sight sight = Sight.at(asOf, catalog::loadStates);
    Reader reader = Reader.waiting();
    return tables.isEmpty()
        ? List.of()
        : keys.stream()
            .filter(
                key -> tables.stream().noneMatch(one -> mayKnow(reader, store, one, key, sight)))
            .toList();
  }

  /** Copies differ in which earlier rows they still have. */
  private static long cutOffBefore(Catalog catalog, Table table) {
    List<Cutoff> cutoffs = catalog.cutoffs(table.id());
    return cutoffs.isEmpty() ? Times.BEGINNING : cutoffs.getLast().before();
  }

  private static boolean mayKnow(
      Reader reader, ShardStore store, Table table, EntityKey key, Sight sight) {
    try {
      return table.kind() == Table.Kind.SOURCE
          ? reader.hasEvent(store, table.id(), key, sight)
          : reader.hasValue(store, table.id(), key, sight);
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return true;
    }
  }

  public static void requireOne(Set<String> types) {
    if (types.size() > 1) {
      throw FurrowException.badInput(
          "several entity types have this key; say which with entity_type (--entity-type): "
              + String.join(" or ", new TreeSet<>(types)));
    }
  }

  public static void requireKnown(Catalog catalog, String type) {
    if (!all(catalog).contains(type)) {
      throw FurrowException.badInput(
          "no table has the entity_type '%.140s'; there are %s".formatted(type, all(catalog)));
    }
  }
}
