package dev.furrow.server.gates;

import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.Durations;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.gates.ShadowReplay.Trial;
import dev.furrow.server.scheduling.Ticket;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The data of one gate run as one check sees it, and which of it that check drew on. */
final class Evidence implements LiveEvidence {

  /** Shared by a run's checks. Each part is gathered when the first of them asks for it. */
  static final class Gathered {
    private final Contest contest;
    private final @Nullable Holdout holdout;
    private final HoldoutScorer scorer;
    private final ShadowReplay shadow;
    private final Ticket ticket;
    private final Map<Integer, HoldoutScorer.Scored> onHoldout = new HashMap<>();
    private final Map<Integer, List<Trial>> trials = new HashMap<>();
    private @Nullable List<Decision> requests;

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

    private List<Decision> requests() {
      if (requests == null) {
        int atLeast =
            contest.gate().definition().check("shadow") instanceof Check.Shadow check
                ? check.minRequests()
                : 0;
        requests =
            shadow.recentRequests(
                contest.model(), contest.liveCallers(), atLeast, contest.snapshot());
      }
      return requests;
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
      requireSize(run.holdout, new BitSet(), new BitSet());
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
    BitSet leftOut = knownOnly ? scored.unknown() : new BitSet();
    return HoldoutScorer.rowsBut(scored.gone(), leftOut, holdout());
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
    if (!scored.unknown().isEmpty() || !scored.gone().isEmpty()) {
      requireSize(rows, scored.unknown(), scored.gone());
    }
    return scored;
  }

  private void requireSize(Holdout rows, BitSet unknown, BitSet gone) {
    new HoldoutSize(rows, unknown, gone).require(contest.gate().definition().holdout(), check);
  }

  @Override
  public List<Trial> trials(ModelVersion version, int atLeast) {
    List<Decision> recent = run.requests();
    if (recent.size() < atLeast) {
      List<String> named = contest.gate().definition().callers();
      throw new Unmeasurable(
          "it needs %d scoring requests from the last %s, and the log has %d; batches and replays don't count, nor do %s; refused requests do, so send some even if there is no champion yet"
              .formatted(
                  atLeast,
                  Durations.format(ShadowReplay.RECENT),
                  recent.size(),
                  named.isEmpty()
                      ? "JWTs or tokens with the role model_owner, unless the gate's `callers` names them"
                      : "tokens other than " + String.join(", ", named)));
    }
    callers =
        recent.stream()
            .map(request -> Identity.lastingPart(request.caller()))
            .collect(Collectors.toMap(caller -> caller, _ -> 1, Integer::sum, TreeMap::new));
    return run.trials.computeIfAbsent(
        version.version(),
        _ ->
            Unmeasurable.ifRefused(
                () -> run.shadow.replay(version, recent, contest.snapshot(), run.ticket)));
  }

  @Override
  public Observations live() {
    List<Trial> all = trials(contest.candidate(), LEAST_REQUESTS);
    return Observations.ofLive(contest.candidate().spec(), run.requests(), all, knownOnly);
  }
}
