package dev.furrow.catalog;

import dev.furrow.catalog.tables.Load;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's loads, by id.
 *
 * @param pending those that are neither published nor abandoned
 */
record LoadList(ChunkedList<Load> all, List<Load> pending) {
  static final LoadList EMPTY = new LoadList(ChunkedList.empty(), List.of());

  @Nullable Load find(long id) {
    int low = 0;
    int high = all.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Load load = all.get(middle);
      if (load.id() == id) {
        return load;
      } else if (load.id() < id) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }

  LoadList with(List<Load> changed) {
    if (changed.isEmpty()) {
      return this;
    }
    ChunkedList<Load> next = all;
    for (Load load : changed) {
      next = next.put(load, Load.BY_ID);
    }
    LoadList after = new LoadList(next, List.of());
    return new LoadList(
        next,
        Stream.concat(pending.stream(), changed.stream().filter(Load::pending))
            .map(Load::id)
            .distinct()
            .sorted()
            .flatMap(id -> Stream.ofNullable(after.find(id)))
            .filter(Load::pending)
            .toList());
  }
}
