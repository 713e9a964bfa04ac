package dev.furrow.server.purge;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FieldType;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.store.FieldSearch;
import dev.furrow.store.FieldSearch.Tally;
import dev.furrow.timeline.Timeline;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds erased keys in fields that nobody has declared. Only a field's owner knows whether such a
 * value is a key, so the erasure waits for them. Each answer maps what is awaited to the instants
 * of the erasures that wait.
 */
final class UndeclaredKeys {
  /** A number counts only if as many random numbers of its length would match it less often. */
  private static final double MOST_CHANCE = 0.01;

  private final Timeline timeline;
  private final ShardCall<FieldSearch, Tally[]> tallies;

  UndeclaredKeys(Timeline timeline, ShardCalls calls) {
    this.timeline = timeline;
    tallies =
        calls.json(
            "erased-keys-in-undeclared-fields",
            ShardCalls.Pace.BACKGROUND,
            FieldSearch.class,
            Tally[].class,
            (_, store, search) -> store.search(search).toArray(Tally[]::new));
  }

  /** It reads every table that has such a field, unless all erasures up to then are finished. */
  Map<String, Set<Long>> search(long through) {
    Catalog catalog = timeline.currentCatalog();
    Map<String, Set<Long>> found = new TreeMap<>();
    if (!catalog.cluster().level().isAtLeast(Level.V0_7)
        || Removals.unfinishedBy(catalog.purges().lastToLeaveNodes(), through, catalog).isEmpty()) {
      return found;
    }
    long now = Futures.await(timeline.barrier());
    for (Table table : catalog.tables()) {
      List<Integer> fields = KeyFields.undeclared(catalog, table);
      if (!fields.isEmpty()) {
        var search =
            new FieldSearch(
                table.id(),
                ofType(FieldType.STRING, table, fields),
                ofType(FieldType.LONG, table, fields),
                through);
        telling(tallies.onAll(now, search).stream().flatMap(Stream::of).toList())
            .forEach((field, erasures) -> found.put(awaited(table, field), erasures));
      }
    }
    return found;
  }

  /** What the last purge found in the fields that are still undeclared. It reads no table. */
  Map<String, Set<Long>> recall() {
    Catalog catalog = timeline.currentCatalog();
    Set<String> open = new HashSet<>();
    for (Table table : catalog.tables()) {
      KeyFields.undeclared(catalog, table).forEach(field -> open.add(awaited(table, field)));
    }
    Map<String, Set<Long>> found = new TreeMap<>();
    catalog.purges().latest().holds().stream()
        .filter(hold -> open.contains(hold.waitingFor()))
        .forEach(hold -> found.put(hold.waitingFor(), hold.erasures()));
    return found;
  }

  /** By field, the erasures whose match is unlikely to be chance, given all shards' tallies. */
  static Map<Integer, Set<Long>> telling(List<Tally> all) {
    Map<List<Integer>, Long> values =
        all.stream()
            .collect(
                Collectors.groupingBy(
                    one -> List.of(one.field(), one.digits()),
                    Collectors.summingLong(Tally::values)));
    Map<Integer, Set<Long>> byField = new TreeMap<>();
    for (Tally one : all) {
      double possible = 9 * Math.pow(10, one.digits() - 1);
      long seen = values.getOrDefault(List.of(one.field(), one.digits()), 0L);
      if (!one.erasures().isEmpty()
          && (one.digits() == FieldSearch.TEXT || seen < MOST_CHANCE * possible)) {
        byField.computeIfAbsent(one.field(), _ -> new HashSet<>()).addAll(one.erasures());
      }
    }
    return byField;
  }

  private static List<Integer> ofType(FieldType type, Table table, List<Integer> fields) {
    return fields.stream()
        .filter(field -> table.schema().fields().get(field).type().equals(type))
        .toList();
  }

  private static String awaited(Table table, int field) {
    return "`key_of` on the field %s of %s, which has the key (name its entity type, or write `none` if it holds no keys)"
        .formatted(table.schema().fields().get(field).name(), table.name());
  }
}
