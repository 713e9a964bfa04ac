package dev.furrow.features.fold;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A fold's {@link Partial}s: those of its present plan, and idle ones for the next. */
public final class Partials {
  /** A measure of a plan that has a partial, and the number of its window. */
  record Need(Measure measure, int window) {}

  private static final long COUNTING_BYTES = 2 * FoldAllowance.USUAL;
  private static final long KEPT_BYTES = FoldAllowance.USUAL / 4;

  private final Fold fold;
  private final Effort effort;
  private final boolean areOnlySaved;
  private final List<Partial> inUse = new ArrayList<>();
  private final Map<Measure.Kind, Deque<Partial>> idle = new EnumMap<>(Measure.Kind.class);
  private List<Need> needs = List.of();
  private long idleBytes;
  private long groups;
  private boolean stopsAtManyGroups;
  private FoldAllowance allowance = new FoldAllowance(COUNTING_BYTES);
  private @Nullable Fold second;

  Partials(Fold fold, Effort effort, boolean areOnlySaved) {
    this.fold = fold;
    this.effort = effort;
    this.areOnlySaved = areOnlySaved;
  }

  public Frequencies frequencies(int cell) {
    return (Frequencies) at(cell);
  }

  public DistinctSketch distinctSketch(int cell) {
    return (DistinctSketch) at(cell);
  }

  public Histogram histogram(int cell) {
    return (Histogram) at(cell);
  }

  public Choice choice(int cell) {
    return (Choice) at(cell);
  }

  NewestRows newestRows(int cell) {
    return (NewestRows) at(cell);
  }

  Partial at(int cell) {
    return inUse.get((int) fold.cells()[cell]);
  }

  void begin(List<Need> next) {
    while (!inUse.isEmpty()) {
      Partial partial = inUse.removeLast();
      idleOf(needs.get(inUse.size())).push(partial);
      idleBytes += partial.bytes();
    }
    needs = next;
    groups = 0;
    stopsAtManyGroups = false;
    for (int i = 0; i < next.size(); i++) {
      Need need = next.get(i);
      Partial partial = idleOf(need).poll();
      if (partial == null) {
        partial = ((PartialMeasure) need.measure().kind().accumulator).newPartial(fold);
      } else {
        idleBytes -= partial.bytes();
      }
      partial.begin(need.measure(), need.window());
      inUse.add(partial);
    }
  }

  private Deque<Partial> idleOf(Need need) {
    return idle.computeIfAbsent(need.measure().kind(), _ -> new ArrayDeque<>());
  }

  /** Lets go of them all if they are large, once the results have been read. */
  void release() {
    long bytes = idleBytes;
    for (int i = 0; i < inUse.size(); i++) {
      bytes += inUse.get(i).bytes();
    }
    if (bytes > KEPT_BYTES) {
      inUse.clear();
      idle.clear();
      idleBytes = 0;
      allowance = new FoldAllowance(COUNTING_BYTES);
    }
    if (second != null) {
      second.release();
    }
  }

  /** Returns whether all of them can give their results without going over the rows again. */
  boolean settle() {
    for (int i = 0; i < inUse.size(); i++) {
      if (!inUse.get(i).settle()) {
        return false;
      }
    }
    return true;
  }

  /** If so, one is dropped as soon as it is too large for a page. */
  boolean areOnlySaved() {
    return areOnlySaved;
  }

  /** Has the fold that has just begun stop at a {@code latest_per} that no checkpoint can hold. */
  public void stopAtManyGroups() {
    stopsAtManyGroups = true;
  }

  boolean stopsAtManyGroups() {
    return stopsAtManyGroups;
  }

  /** Adds to the groups that all its {@link LatestPerValue}s hold, and returns their number. */
  long addGroups(long more) {
    groups += more;
    return groups;
  }

  /** For those that grow with their rows. */
  FoldAllowance allowance() {
    return allowance;
  }

  Effort effort() {
    return effort;
  }

  /** For going over some of the fold's rows again, while its results stand. */
  Fold secondFold() {
    if (second == null) {
      second = new Fold(effort);
    }
    return second;
  }
}
