package dev.furrow.store.sharing;

import dev.furrow.core.LoadState;
import dev.furrow.store.ListedRun;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The runs in which two copies have the same loads, merged differently. */
record Regrouping(List<ListedRun> own, List<ListedRun> theirs) {
  /**
   * The smallest that has one run; null if a copy lists only some of those loads, or has purged
   * more.
   */
  static @Nullable Regrouping around(ListedRun run, List<ListedRun> own, List<ListedRun> theirs) {
    Set<Long> loadIds = new HashSet<>(run.contents().loadIds());
    if (loadIds.contains(LoadState.STREAMED)) {
      return null;
    }
    Regrouping group;
    int known;
    do {
      known = loadIds.size();
      group = new Regrouping(withAny(loadIds, own), withAny(loadIds, theirs));
      loadIds.addAll(loadsIn(group.own));
      loadIds.addAll(loadsIn(group.theirs));
    } while (loadIds.size() > known);
    return loadsIn(group.own).equals(loadsIn(group.theirs))
            && rowsIn(group.own) == rowsIn(group.theirs)
            && group.own.size() + group.theirs.size() > 2
        ? group
        : null;
  }

  private static List<ListedRun> withAny(Set<Long> loadIds, List<ListedRun> runs) {
    return runs.stream()
        .filter(run -> !Collections.disjoint(loadIds, run.contents().loadIds()))
        .toList();
  }

  private static long rowsIn(List<ListedRun> runs) {
    return runs.stream().mapToLong(run -> run.contents().rows()).sum();
  }

  private static Set<Long> loadsIn(List<ListedRun> runs) {
    return runs.stream()
        .flatMap(run -> run.contents().loadIds().stream())
        .collect(Collectors.toSet());
  }
}
