package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.DURABLE_DECISIONS;
import static dev.furrow.faults.check.Promise.P4_FRESH_UNMIXED_SCORES;
import static dev.furrow.faults.check.Promise.P7_PROMPT_ROLLBACK;

import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feature;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Op;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks a score's model, manifest, arithmetic and age. {@link ValueCheck} checks its features. */
final class ScoreCheck {
  static final long MOST_STALE = 5 * Times.SECOND;

  private final History history;
  private final Findings findings;
  private final Deliveries deliveries;
  private final Map<Model, NavigableMap<Long, Op<Fact.Move>>> moves = new EnumMap<>(Model.class);

  ScoreCheck(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    deliveries = new Deliveries(history);
    for (Op<Fact.Move> op : history.succeeded(Fact.Move.class)) {
      movesByInstant(op.fact().model()).put(op.fact().instant(), op);
    }
  }

  private NavigableMap<Long, Op<Fact.Move>> movesByInstant(Model model) {
    return moves.computeIfAbsent(model, _ -> new TreeMap<>());
  }

  void run() {
    history.succeeded(Fact.SetRow.class).forEach(this::equalsItsScore);
    for (Op<Fact.Score> op : history.succeeded(Fact.Score.class)) {
      usesTheHolderAlone(op);
      if (op.fact().askedInstant() == 0) {
        isFresh(op);
      } else if (op.fact().askedInstant() != op.fact().instant()) {
        findings.add(P4_FRESH_UNMIXED_SCORES, op, "replays another instant than it was asked for");
      }
    }
  }

  private void equalsItsScore(Op<Fact.SetRow> op) {
    Fact.Score served = op.fact().served();
    if (op.fact().score() != served.score()) {
      findings.add(Promise.P2_STABLE_READS, op, "a score set gave another score than serving");
    }
    if (served.model().hasReasons() && !op.fact().reasons().equals(reasonsFor(served))) {
      findings.add(Promise.P2_STABLE_READS, op, "its reasons are not " + reasonsFor(served));
    }
  }

  private static List<ReasonCode> reasonsFor(Fact.Score served) {
    List<Feature> manifest = served.model().manifest(served.version());
    List<ReasonCode> reasons = new ArrayList<>();
    for (Fact.Value given : served.values()) {
      long weight = served.model().weight(served.version(), manifest.indexOf(given.feature()));
      if (given.value() instanceof Long value && weight * value > 0) {
        reasons.add(new ReasonCode(String.valueOf(given.feature()), (double) (weight * value)));
      }
    }
    reasons.sort(Comparator.comparingDouble(reason -> -reason.weight()));
    return reasons;
  }

  private void usesTheHolderAlone(Op<Fact.Score> op) {
    Fact.Score score = op.fact();
    var move = movesByInstant(score.model()).floorEntry(score.instant());
    int holder = !score.model().moves() ? 1 : move == null ? 0 : move.getValue().fact().version();
    if (score.version() != holder) {
      findings.add(
          P4_FRESH_UNMIXED_SCORES,
          op,
          "used version %d, but %d held the alias at its as_of".formatted(score.version(), holder));
    }
    if (score.inferred()) {
      return;
    }
    List<Feature> manifest = score.model().manifest(score.version());
    var given = score.values().stream().map(Fact.Value::feature).toList();
    if (given.size() != manifest.size() || !given.containsAll(manifest)) {
      findings.add(P4_FRESH_UNMIXED_SCORES, op, "has other features than its manifest");
      return;
    }
    addsUp(op, feature -> score.values().get(given.indexOf(feature)).value(), findings);
  }

  static void addsUp(
      Op<Fact.Score> op, Function<Feature, @Nullable Long> values, Findings findings) {
    Fact.Score score = op.fact();
    double right = score.model().score(score.version(), values);
    if (right != score.score()) {
      findings.add(P4_FRESH_UNMIXED_SCORES, op, "scored " + score.score() + ", not " + right);
    }
  }

  private void isFresh(Op<Fact.Score> op) {
    Fact.Score score = op.fact();
    long limit = op.start() - MOST_STALE;
    if (score.degraded() || score.lagMs() * Times.MILLISECOND > MOST_STALE) {
      findings.add(P4_FRESH_UNMIXED_SCORES, op, "accepts a lag that its manifest does not");
    }
    if (score.model().manifest(score.version()).contains(Feature.DAILY)
        && deliveries.isLateAt(score.instant())) {
      findings.add(P4_FRESH_UNMIXED_SCORES, op, "uses a batch view that is past its max_lag");
    }
    if (score.instant() < history.knownBefore(limit)) {
      findings.add(P4_FRESH_UNMIXED_SCORES, op, "a newer instant was committed over 5 s before");
      if (movesByInstant(score.model()).tailMap(score.instant(), false).values().stream()
          .anyMatch(move -> move.fact().rollback() && move.end() < limit)) {
        findings.add(P7_PROMPT_ROLLBACK, op, "ignores a rollback acknowledged over 5 s before");
      }
    }
  }

  void durableDecisionsAreLogged() {
    Set<Fact.StoredDecision> logged = new HashSet<>(history.facts(Fact.StoredDecision.class));
    for (Op<Fact.Score> op : history.succeeded(Fact.Score.class)) {
      Fact.Score s = op.fact();
      if (s.durable()
          && !logged.contains(
              new Fact.StoredDecision(s.decision(), s.version(), s.instant(), s.score()))) {
        findings.add(DURABLE_DECISIONS, op, "the log lacks or changed decision " + s.decision());
      }
    }
  }
}
