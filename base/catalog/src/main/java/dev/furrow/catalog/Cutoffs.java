package dev.furrow.catalog;

import dev.furrow.core.Cutoff;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Every table's cutoffs. None is dropped, since a copy on an old disk goes through all. */
record Cutoffs(Map<Integer, List<Cutoff>> byTable) {
  static final Cutoffs NONE = new Cutoffs(Map.of());

  List<Cutoff> of(int tableId) {
    return byTable.isEmpty() ? List.of() : byTable.getOrDefault(tableId, List.of());
  }

  Cutoffs with(int tableId, Cutoff next) {
    Map<Integer, List<Cutoff>> more = new TreeMap<>(byTable);
    more.put(tableId, Stream.concat(of(tableId).stream(), Stream.of(next)).toList());
    return new Cutoffs(more);
  }

  List<Change> asChanges() {
    List<Change> all = new ArrayList<>();
    byTable.forEach((id, list) -> list.forEach(one -> all.add(new Change.AddCutoff(id, one))));
    return all;
  }
}
