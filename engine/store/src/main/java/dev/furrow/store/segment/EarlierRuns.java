package dev.furrow.store.segment;

import dev.furrow.store.block.Part;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells which of the runs before a new one may have an earlier version of some of its rows. */
final class EarlierRuns {
  /** Reading this much in sequence costs about as much as one look-up. */
  private static final int FILTER_BYTES_PER_LOOK_UP = 16 << 10;

  private final List<? extends Part> runs;
  private final @Nullable IdentityFilter[] filters;

  /** By run, the look-ups until its filter will have been worth reading. */
  private final long[] untilFilter;

  private final boolean[] isCandidate;
  private final List<Part> candidates = new ArrayList<>();

  /** Takes them from the newest to the oldest. */
  EarlierRuns(List<? extends Part> runs) {
    this.runs = runs;
    filters = new IdentityFilter[runs.size()];
    isCandidate = new boolean[runs.size()];
    untilFilter =
        runs.stream().mapToLong(run -> 1 + run.rows() / FILTER_BYTES_PER_LOOK_UP).toArray();
  }

  /** None has a row after this time. */
  long horizon() {
    return runs.stream().mapToLong(Part::maxTime).max().orElse(Long.MIN_VALUE);
  }

  /** Whether any may have such a row. Those that may are among the next {@link #takeCandidates}. */
  boolean mayHave(long entityHash, long time) {
    boolean any = false;
    for (int i = 0; i < filters.length; i++) {
      if (runs.get(i).overlaps(time, time + 1) && passesFilter(i, entityHash, time)) {
        isCandidate[i] = true;
        any = true;
      }
    }
    return any;
  }

  private boolean passesFilter(int index, long entityHash, long time) {
    if (--untilFilter[index] == 0 && runs.get(index) instanceof Run run && !run.isArchived()) {
      filters[index] = run.files().getLast().readFilter();
    }
    IdentityFilter filter = filters[index];
    return filter == null || filter.mayHave(entityHash, time);
  }

  /** From the newest to the oldest. The list is valid until the next call. */
  List<Part> takeCandidates() {
    candidates.clear();
    for (int i = 0; i < isCandidate.length; i++) {
      if (isCandidate[i]) {
        candidates.add(runs.get(i));
      }
    }
    Arrays.fill(isCandidate, false);
    return candidates;
  }
}
