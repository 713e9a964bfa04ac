package dev.furrow.faults.check;

import dev.furrow.faults.history.Fact;
import java.util.ArrayList;
import java.util.List;

/**
 * The alias after some moves, by the rules of docs/promotion.md.
 *
 * @param held the versions that held it and were not rolled back from since, the holder last
 * @param steps the same without those that a rollback to a named version jumped over
 */
record Holders(List<Integer> held, List<Integer> steps) {
  static final Holders NONE = new Holders(List.of(), List.of());

  int holder() {
    return held.isEmpty() ? 0 : held.getLast();
  }

  Holders after(Fact.Move move) {
    int version = move.version();
    List<Integer> newHeld = new ArrayList<>(held);
    List<Integer> newSteps = new ArrayList<>(steps);
    if (move.rollback()) {
      newHeld.removeAll(List.of(holder()));
      newSteps.removeAll(List.of(holder()));
      if (newSteps.contains(version)) {
        newSteps.subList(newSteps.indexOf(version), newSteps.size()).clear();
      }
    }
    for (List<Integer> versions : List.of(newHeld, newSteps)) {
      versions.removeAll(List.of(version));
      versions.add(version);
    }
    return new Holders(newHeld, newSteps);
  }

  /** Where a rollback must go; 0 stands for a refusal. */
  int target(Fact.Move rollback) {
    int asked = rollback.asked();
    if (asked == 0) {
      return steps.size() < 2 ? 0 : steps.get(steps.size() - 2);
    }
    return asked != holder() && held.contains(asked) ? asked : 0;
  }
}
