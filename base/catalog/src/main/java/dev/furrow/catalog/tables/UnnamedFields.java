package dev.furrow.catalog.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.Field;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The fields of a table that no row has had yet, by position. A streamed row has those that it
 * names. A load must have every column, so its rows have only those that they give a value.
 *
 * @param awaitsRows whether the table has had no row to go by, so that none of them is suspect
 * @param staged by pending load, those of them that it has
 * @param suspected by optional field, the acceptance times at which it was probably misspelt: no
 *     row had named it, and some had names that the table does not declare
 * @param leftOut by pending load, the optional fields that it leaves out, and so may not erase
 */
public record UnnamedFields(
    int tableId,
    List<Integer> fields,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsRows,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Long, List<Integer>> staged,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, TimeRange> suspected,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Long, List<Integer>> leftOut) {
  public UnnamedFields {
    fields = List.copyOf(fields);
    suspected =
        Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(suspected, Map.of())));
    staged =
        Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(staged, Map.of())));
    leftOut =
        Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(leftOut, Map.of())));
  }

  public static UnnamedFields none(int tableId) {
    return new UnnamedFields(tableId, List.of(), false, Map.of(), Map.of(), Map.of());
  }

  public static UnnamedFields beforeAnyRow(int tableId, List<Integer> fields) {
    return new UnnamedFields(tableId, fields, !fields.isEmpty(), Map.of(), Map.of(), Map.of());
  }

  /** Whether any row of this load, or of none, would be news. */
  public boolean awaitsRowsOf(long loadId) {
    return awaitsRows && !staged.containsKey(loadId);
  }

  /** Those that would be news, if rows of this load, or of none, had {@code named}. */
  public List<Integer> among(BitSet named, long loadId) {
    Set<Integer> known = Set.copyOf(staged.getOrDefault(loadId, List.of()));
    return fields.stream().filter(field -> named.get(field) && !known.contains(field)).toList();
  }

  public UnnamedFields plus(List<Integer> added) {
    return new UnnamedFields(tableId, union(fields, added), awaitsRows, staged, suspected, leftOut);
  }

  /** After rows that have these. */
  public UnnamedFields minus(Collection<Integer> named, long time) {
    Set<Integer> gone = Set.copyOf(named);
    Map<Integer, TimeRange> ended = new TreeMap<>(suspected);
    ended.replaceAll(
        (field, times) ->
            gone.contains(field) ? new TimeRange(times.from(), Math.min(times.to(), time)) : times);
    return new UnnamedFields(
        tableId,
        fields.stream().filter(field -> !gone.contains(field)).toList(),
        false,
        staged,
        ended,
        leftOut);
  }

  /** Those that rows with undeclared names would bring under suspicion. */
  public List<Integer> unsuspected(Table table) {
    if (fields.isEmpty()) {
      return fields;
    }
    Set<String> declared = new HashSet<>(table.optionalFields());
    table.presumedOptional().forEach(declared::remove);
    List<Field> all = table.schema().fields();
    return fields.stream()
        .filter(field -> field < all.size() && declared.contains(all.get(field).name()))
        .filter(field -> !suspected.containsKey(field))
        .toList();
  }

  public UnnamedFields suspecting(Table table, long time) {
    Map<Integer, TimeRange> next = new TreeMap<>(suspected);
    unsuspected(table).forEach(field -> next.put(field, new TimeRange(time, Times.NEVER)));
    return new UnnamedFields(tableId, fields, awaitsRows, staged, next, leftOut);
  }

  public UnnamedFields stagedBy(long loadId, List<Integer> named) {
    Map<Long, List<Integer>> next = new TreeMap<>(staged);
    next.merge(loadId, named, UnnamedFields::union);
    return new UnnamedFields(tableId, fields, awaitsRows, next, suspected, leftOut);
  }

  public UnnamedFields keepingLoads(LongPredicate isPending) {
    Map<Long, List<Integer>> next = new TreeMap<>(staged);
    next.keySet().removeIf(id -> !isPending.test(id));
    Map<Long, List<Integer>> lacked = new TreeMap<>(leftOut);
    lacked.keySet().removeIf(id -> !isPending.test(id));
    return new UnnamedFields(tableId, fields, awaitsRows, next, suspected, lacked);
  }

  public List<Integer> leftOutBy(long loadId) {
    return leftOut.getOrDefault(loadId, List.of());
  }

  public UnnamedFields withLeftOut(long loadId, List<Integer> lacked) {
    Map<Long, List<Integer>> next = new TreeMap<>(leftOut);
    next.merge(loadId, lacked, UnnamedFields::union);
    return new UnnamedFields(tableId, fields, awaitsRows, staged, suspected, next);
  }

  private static List<Integer> union(List<Integer> some, List<Integer> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
  }
}
