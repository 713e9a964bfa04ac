package dev.furrow.server.gates;

import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.Durations;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.scheduling.Ticket;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The data of one gate run as one check sees it, and which of it that check drew on. */
final class Evidence implements LiveEvidence {
  /** How far back traffic counts as live. */
  private static final Duration RECENT = Duration.ofDays(7);

  /** Shared by a run's checks. Each part is gathered when the first of them asks for it. */
  static final class Gathered {
    private final Contest contest;
    private final @Nullable Holdout holdout;
    private final HoldoutScorer scorer;
    private final ShadowReplay shadow;
    private final Ticket ticket;
    private final Map<Integer, HoldoutScorer.Scored> onHoldout = new HashMap<>();
    private @Nullable LiveTraffic traffic;

    Gathered(
        Contest contest,
        @Nullable Holdout holdout,
        HoldoutScorer scorer,
        ShadowReplay shadow,
        Ticket ticket) {
      this.ticket = ticket;
      this.contest = contest;
      this.holdout = holdout;
      this.scorer = scorer;
      this.shadow = shadow;
    }

    /** Refused requests count, or a model's first version could never be tried. */
    private LiveTraffic traffic() {
      if (traffic == null) {
        long first = contest.catalog().model(contest.model()).versions().getFirst().registeredAt();
        TimeRange times =
            new TimeRange(
                Math.max(contest.snapshot() - Times.of(RECENT), first), contest.snapshot() + 1);
        traffic =
            new LiveTraffic(shadow, contest, contest.checks(), ticket)
                .gather(null, times, _ -> false);
      }
      return traffic;
    }
  }

  private final Gathered run;
  private final Contest contest;
  private final Check check;
  private final boolean knownOnly;
  private boolean metUnknown;
  private @Nullable Holdout usedHoldout;
  private Map<String, Integer> callers = Map.of();

  /** Of every key that the new version would score. */
  Evidence(Gathered run, Check check) {
    this(
        run,
        check,
        run.contest.candidate().spec().unknownEntity() == ModelSpec.UnknownEntity.REFUSE);
  }

  private Evidence(Gathered run, Check check, boolean knownOnly) {
    this.knownOnly = knownOnly;
    this.run = run;
    this.contest = run.contest;
    this.check = check;
  }

  /** The same without keys that no table knows; null unless the check met some in the holdout. */
  @Nullable Evidence ofKnownKeys() {
    return metUnknown && !knownOnly ? new Evidence(run, check, true) : null;
  }

  @Nullable String holdoutDigest() {
    return usedHoldout == null ? null : usedHoldout.digest();
  }

  /** How many of the live requests came from each token. */
  Map<String, Integer> callers() {
    return callers;
  }

  @Override
  public Contest contest() {
    return contest;
  }

  Holdout holdout() {
    if (usedHoldout == null) {
      if (run.holdout == null) {
        throw new Unmeasurable("the run had no holdout; give one with --holdout");
      }
      requireSize(new HoldoutSize(run.holdout, new BitSet(), new BitSet(), new BitSet()));
      usedHoldout = run.holdout;
    }
    return usedHoldout;
  }

  /** What the new version made of the {@link #rows}. */
  @Override
  public Observations onHoldout() {
    HoldoutScorer.Scored scored = scored(contest.candidate());
    return knownOnly ? scored.knownRows() : scored.keptRows();
  }

  /** Another version's scores of the same rows, whichever of their keys its own tables know. */
  double[] scoresOf(ModelVersion other) {
    return Observations.pick(scored(other).scores().anyScores(), rows());
  }

  /** The holdout's rows that count. */
  int[] rows() {
    HoldoutScorer.Scored scored = scored(contest.candidate());
    BitSet unknown = knownOnly ? scored.unknown() : new BitSet();
    return HoldoutScorer.rowsBut(scored.leftOut(), unknown, holdout());
  }

  int goneRows() {
    return scored(contest.candidate()).gone().cardinality();
  }

  double[] labels() {
    return Observations.pick(holdout().labels(), rows());
  }

  private HoldoutScorer.Scored scored(ModelVersion version) {
    Holdout rows = holdout();
    HoldoutScorer.Scored scored =
        run.onHoldout.computeIfAbsent(
            version.version(),
            _ -> run.scorer.score(version, rows, contest.snapshot(), run.ticket));
    metUnknown |= !scored.unknown().isEmpty();
    if (!scored.unknown().isEmpty() || !scored.leftOut().isEmpty()) {
      requireSize(new HoldoutSize(rows, scored.unknown(), scored.gone(), scored.refused()));
    }
    return scored;
  }

  private void requireSize(HoldoutSize size) {
    size.require(contest.gate().definition().holdout(), check);
  }

  @Override
  public LiveTraffic traffic(int atLeast) {
    LiveTraffic recent = run.traffic();
    if (recent.requests() < atLeast) {
      List<String> named = contest.gate().definition().callers();
      throw new Unmeasurable(
          "it needs %d scoring requests from the last %s, and the log has %d; batches and replays don't count, nor do %s; refused requests do, so send some even if there is no champion yet"
              .formatted(
                  atLeast,
                  Durations.format(RECENT),
                  recent.requests(),
                  named.isEmpty()
                      ? "JWTs or tokens with the role model_owner, unless the gate's `callers` names them"
                      : "tokens other than " + String.join(", ", named)));
    }
    callers = recent.callers();
    return recent;
  }

  @Override
  public Observations live() {
    return Observations.ofLive(contest.candidate().spec(), traffic(LEAST_REQUESTS), knownOnly);
  }
}
