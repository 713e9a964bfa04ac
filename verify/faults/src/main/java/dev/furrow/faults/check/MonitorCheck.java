package dev.furrow.faults.check;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import java.util.ArrayList;
import java.util.List;

/** Checks what monitors did to their aliases, by docs/guides/monitors.md. */
final class MonitorCheck {
  private MonitorCheck() {}

  static void run(History history, Findings findings) {
    List<Fact.MonitoredMoves> models = history.facts(Fact.MonitoredMoves.class);
    for (Fact.MonitoredMoves moves : models) {
      List<Integer> due = new ArrayList<>(List.of(1, Fact.MonitoredMoves.SOUND));
      moves.failing().forEach(version -> due.addAll(List.of(version, Fact.MonitoredMoves.SOUND)));
      if (!moves.holders().equals(due)) {
        findings.add(
            Promise.MONITORS, moves.model() + " was held by " + moves.holders() + ", not " + due);
      }
    }
    if (!models.isEmpty() && models.stream().allMatch(moves -> moves.failing().isEmpty())) {
      findings.add(Promise.COVERAGE, "no monitor met a failing version");
    }
  }
}
