package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.AVAILABILITY;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.ArrayList;
import java.util.List;

/**
 * What clients felt while one node was dead or frozen, and until it was back.
 *
 * @param writePausesMs for each such fault, the slowest write to all entities; rising
 * @param scores how many fresh scores went through the Java client meanwhile
 */
public record Availability(List<Long> writePausesMs, long scores, long refusedScores) {
  private static final long LONGEST_WRITE_PAUSE = 3 * Times.SECOND;
  private static final long AFTER_A_FLOOD = 2 * Times.SECOND;
  private static final Fact REFUSED_SCORE = new Fact.Call("score");

  static Availability measure(History history, Findings findings) {
    List<Op<Fact.Write>> probes =
        history.all(Fact.Write.class).stream().filter(op -> op.fact().probe()).toList();
    List<Op<?>> allScores = history.all().stream().filter(Availability::isClientScore).toList();
    List<Long> pauses = new ArrayList<>();
    long scores = 0;
    long refused = 0;
    for (Op<Fact.Fault> fault : history.all(Fact.Fault.class)) {
      if (!fault.fact().oneNode()) {
        continue;
      }
      pauses.add(pauseDuring(fault, probes, findings));
      for (Op<?> score : allScores) {
        if (score.overlaps(fault)) {
          scores++;
          if (!score.succeeded()) {
            refused++;
            findings.add(
                AVAILABILITY, score, "refused during " + fault.fact() + ": " + score.message());
          }
        }
      }
    }
    for (Op<Fact.Flood> flood : history.all(Fact.Flood.class)) {
      pauseDuring(flood, probes, findings);
      judgeRefusals(flood, history, allScores, findings);
    }
    return new Availability(pauses.stream().sorted().toList(), scores, refused);
  }

  /** In milliseconds. */
  private static long pauseDuring(Op<?> fault, List<Op<Fact.Write>> probes, Findings findings) {
    long pause = longestPause(probes, fault);
    long millis = pause / Times.MILLISECOND;
    if (pause > LONGEST_WRITE_PAUSE) {
      findings.add(AVAILABILITY, fault, fault.fact() + " paused writes for " + millis + " ms");
    }
    return millis;
  }

  /** A flood's fault goes on for some calm seconds, in which no other strikes. */
  private static void judgeRefusals(
      Op<Fact.Flood> flood, History history, List<Op<?>> scores, Findings findings) {
    for (Op<Fact.Fault> fault : history.all(Fact.Fault.class)) {
      for (Op<?> score : scores) {
        if (!fault.overlaps(flood) || !fault.overlaps(score) || score.succeeded()) {
          continue;
        }
        if (score.error() == ErrorCode.STALE) {
          findings.add(AVAILABILITY, score, "a flood starved the stream: " + score.message());
        } else if (score.start() > flood.end() + AFTER_A_FLOOD) {
          findings.add(AVAILABILITY, score, "refused after a flood: " + score.message());
        }
      }
    }
  }

  private static boolean isClientScore(Op<?> op) {
    return op.node() == null
        && (op.fact().equals(REFUSED_SCORE)
            || (op.fact() instanceof Fact.Score s && s.askedInstant() == 0 && !s.durable()));
  }

  /** Probes follow one another, so a pause lasts from the first failed one to the next success. */
  private static long longestPause(List<Op<Fact.Write>> probes, Op<?> fault) {
    long longest = 0;
    long waitingSince = Long.MAX_VALUE;
    for (Op<Fact.Write> probe : probes) {
      waitingSince = Math.min(waitingSince, probe.start());
      if (probe.overlaps(fault)) {
        longest = Math.max(longest, probe.end() - Math.max(waitingSince, fault.start()));
      }
      if (probe.succeeded()) {
        waitingSince = Long.MAX_VALUE;
      }
    }
    return longest;
  }
}
