package dev.furrow.faults.check;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Op;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks the alias that has canaries, by the rules of docs/guides/promotion.md. It does not know
 * which keys a share has, only that each key has one threshold for each candidate.
 */
final class CanaryCheck {
  /** A candidate of 0 is none. */
  private record State(Holders holders, int candidate, double share) {
    int holder() {
      return holders.holder();
    }

    State moved(boolean rollback, int version) {
      return new State(holders.after(turn(rollback, version)), 0, 0);
    }

    static Fact.Move turn(boolean rollback, int version) {
      return new Fact.Move(Model.MOVING, rollback, false, 0, 0, version, 0, 0);
    }
  }

  private record Trial(int candidate, int entity) {}

  private static final State WITHDRAWN = new State(Holders.NONE, 0, 0);

  private final History history;
  private final Findings findings;
  private final List<Op<Fact.CanaryMove>> moves;
  private final NavigableMap<Long, State> states =
      new TreeMap<>(Map.of(0L, WITHDRAWN.moved(false, 1)));
  private final Set<Fact.CanaryMove> idleMoves = new HashSet<>();
  private final Map<Trial, Double> leastShareIn = new HashMap<>();
  private final Map<Trial, Double> mostShareOut = new HashMap<>();

  CanaryCheck(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    moves =
        history.succeeded(Fact.CanaryMove.class).stream()
            .sorted(Comparator.comparingLong(op -> op.fact().instant()))
            .toList();
  }

  /** The inference protocol does not find a model whose alias is withdrawn. */
  static boolean judges(Op<?> op) {
    return op.fact() instanceof Fact.CanaryCall
        && (op.error() == ErrorCode.NOT_FOUND
            || String.valueOf(op.message()).contains("withdrawn"));
  }

  void run() {
    for (Op<Fact.CanaryMove> op : moves) {
      State before = states.lastEntry().getValue();
      State after = after(before, op.fact());
      if (after == null || op.fact().instant() <= history.knownBefore(op.start())) {
        findings.add(Promise.P5_LINEARIZABLE_ALIAS, op, op.fact() + " can't follow " + before);
      }
      if (before.equals(after)) {
        idleMoves.add(op.fact());
      }
      states.put(op.fact().instant(), after == null ? before : after);
    }
    List<Op<Fact.CanaryCall>> answered = history.succeeded(Fact.CanaryCall.class);
    answered.forEach(op -> op.fact().rows().forEach(row -> check(op, row)));
    answered.forEach(this::resolvedOnce);
    history.all(Fact.CanaryCall.class).stream()
        .filter(CanaryCheck::judges)
        .forEach(this::wasWithdrawn);
  }

  /** The moves that {@link #run} found to change nothing. */
  Set<Fact.CanaryMove> idleMoves() {
    return idleMoves;
  }

  /** Null if the rules refuse the move, or give it another answer. */
  private static @Nullable State after(State state, Fact.CanaryMove move) {
    State ended = new State(state.holders(), 0, 0);
    boolean endsCanary = move.version() == state.holder() && move.previous() == state.candidate();
    boolean fromHolder = move.previous() == state.holder();
    if (move.action().equals("withdraw")) {
      return fromHolder && move.version() == 0 ? WITHDRAWN : null;
    }
    if (move.action().equals("rollback")) {
      if (state.candidate() != 0) {
        return endsCanary ? ended : null;
      }
      int target = state.holders().target(State.turn(true, 0));
      return fromHolder && target != 0 && move.version() == target
          ? state.moved(true, target)
          : null;
    }
    if (move.share() == 0) {
      return endsCanary && move.asked() == state.candidate() ? ended : null;
    }
    if (!fromHolder || move.version() != move.asked()) {
      return null;
    }
    if (move.share() == 1) {
      return move.asked() == state.holder() ? state : state.moved(false, move.asked());
    }
    boolean isFree =
        state.candidate() == 0 && state.holder() != 0 && state.holder() != move.asked();
    return isFree || state.candidate() == move.asked()
        ? new State(state.holders(), move.asked(), move.share())
        : null;
  }

  private State at(long instant) {
    return states.floorEntry(instant).getValue();
  }

  private void check(Op<Fact.CanaryCall> op, Fact.Pick row) {
    State state = at(row.instant());
    if (row.score() != row.version() || !allows(state, row)) {
      findings.add(
          Promise.P4_FRESH_UNMIXED_SCORES, op, row + " is not what its key gets from " + state);
    } else if (row.version() == state.candidate()) {
      leastShareIn.merge(new Trial(state.candidate(), row.entity()), state.share(), Math::min);
    } else {
      mostShareOut.merge(new Trial(state.candidate(), row.entity()), state.share(), Math::max);
    }
    if (!op.fact().replay()
        && row.instant() < history.knownBefore(op.start() - ScoreCheck.MOST_STALE)) {
      findings.add(Promise.P7_PROMPT_ROLLBACK, op, "a canary's alias was over 5 s old");
    }
  }

  private boolean allows(State state, Fact.Pick row) {
    Trial trial = new Trial(state.candidate(), row.entity());
    return row.version() == state.holder()
        ? state.share() < leastShareIn.getOrDefault(trial, 1.0)
        : row.version() == state.candidate()
            && state.share() > mostShareOut.getOrDefault(trial, 0.0);
  }

  private void resolvedOnce(Op<Fact.CanaryCall> op) {
    List<Fact.Pick> rows = op.fact().rows();
    if (rows.size() > 1
        && rows.stream()
            .map(row -> at(row.instant()))
            .noneMatch(state -> rows.stream().allMatch(row -> allows(state, row)))) {
      findings.add(
          Promise.P4_FRESH_UNMIXED_SCORES,
          op,
          "no one state of the alias gives all its rows their versions");
    }
  }

  private void wasWithdrawn(Op<Fact.CanaryCall> op) {
    long from =
        op.fact().replay()
            ? op.fact().rows().getFirst().instant()
            : Math.max(0, history.knownBefore(op.start() - ScoreCheck.MOST_STALE));
    boolean meanwhile =
        !op.fact().replay()
            && moves.stream()
                .anyMatch(
                    move ->
                        move.fact().version() == 0
                            && move.fact().instant() >= from
                            && move.start() <= op.end());
    if (at(from).holder() != 0 && !meanwhile) {
      findings.add(Promise.JUSTIFIED_REFUSALS, op, "the alias was not withdrawn: " + op.message());
    }
  }
}
