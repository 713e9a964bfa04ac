package dev.furrow.bench;

import dev.furrow.bench.TroubleOptions.Turn;
import dev.furrow.client.Score;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import java.util.ArrayList;
import java.util.List;

/** Plays a run's troubles in turn, and keeps the figures of each apart. */
final class Troubles {
  private record Act(Turn turn, Trouble trouble, TimeRange range, TimeRange span, Phases phases) {}

  private final Options options;
  private final OwnWrites writes;
  private final List<Act> acts = new ArrayList<>();
  private volatile double capacity = Double.NaN;

  /**
   * @param troubles one for each of the options' turns
   */
  Troubles(Options options, List<Trouble> troubles, OwnWrites writes, TimeRange measured) {
    this.options = options;
    this.writes = writes;
    List<Turn> turns = options.trouble.turns();
    List<TimeRange> ranges = options.trouble.ranges(measured.from());
    TimeRange calm = new TimeRange(measured.from(), ranges.getFirst().from());
    for (int i = 0; i < turns.size(); i++) {
      TimeRange range = ranges.get(i);
      long end = i + 1 < turns.size() ? ranges.get(i + 1).from() : measured.to();
      TimeRange span = new TimeRange(i == 0 ? measured.from() : range.from(), end);
      acts.add(new Act(turns.get(i), troubles.get(i), range, span, new Phases(calm, range, span)));
    }
  }

  /** How many times the usual rate the requests have at that time. */
  double surgeAt(long time) {
    return demandAt(time).rate(options.rate, capacity) / options.rate;
  }

  /** No request is sent at that time while so many are unanswered. */
  int mostUnansweredAt(long time) {
    return demandAt(time) instanceof Demand.Saturating
        ? Demand.Saturating.CALLERS_PER_CORE * options.nodes * options.nodeCores
        : Integer.MAX_VALUE;
  }

  private Demand demandAt(long time) {
    for (Act act : acts) {
      if (act.range.contains(time)) {
        return act.turn.demand();
      }
    }
    return Demand.USUAL;
  }

  void answered(long due, Score score) {
    acts.forEach(act -> act.phases.answered(due, score));
  }

  void missed(long due, FurrowException cause) {
    acts.forEach(act -> act.phases.missed(due, cause));
  }

  /**
   * The part that only one driver plays.
   *
   * @param afterRestart waits for nodes that were started again
   */
  void cause(Progress progress, Runnable afterRestart) {
    Tasks.forEach(
        acts.size(), acts.size(), turn -> cause(acts.get((int) turn), progress, afterRestart));
  }

  private void cause(Act act, Progress progress, Runnable afterRestart) {
    Clock.sleepUntil(act.range.from());
    progress.say(act.turn.name() + " begins");
    if (act.turn.strikesNodes()) {
      act.trouble.cause(act.range.to());
      afterRestart.run();
    } else {
      Runnable own =
          act.turn.demand() instanceof Demand.Saturating
              ? () -> measureCapacity(act)
              : () -> act.trouble.cause(act.range.to());
      new Tasks().add(() -> writes.run(act.range.to())).add(own).run();
    }
    progress.say(act.turn.name() + " has ended");
  }

  /** The mean would be too low, since a backfill takes seconds to give way. */
  private void measureCapacity(Act act) {
    Clock.sleepUntil(act.range.to());
    capacity = Math.max(1, act.phases.answersInTheBestSecond());
  }

  List<String> faults() {
    return acts.stream().flatMap(act -> act.trouble.faults().stream()).toList();
  }

  void report(Report report, Slowest slowest, Progress progress) {
    writes.report(report);
    report.put("capacity_per_s", capacity);
    for (Act act : acts) {
      Report own = report;
      if (acts.size() > 1) {
        own = report.part(act.turn.name());
        own.put("worst_10s_p99_ms", slowest.worstP99Millis(act.span));
      }
      act.phases.describe(progress);
      act.phases.report(own);
      act.trouble.report(own);
    }
  }
}
