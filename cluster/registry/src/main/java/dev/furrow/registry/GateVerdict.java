package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Holders;
import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.GateHistory;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a model version stands with its gate and the policies.
 *
 * @param objections why it does not pass, each with what to do; empty if it passes
 * @param passed the results that count in its favour
 */
public record GateVerdict(List<String> objections, List<GateResult> passed) {

  public static GateVerdict of(Catalog catalog, ModelVersion version, long time) {
    return of(catalog, version, time, Level.NEWEST);
  }

  static GateVerdict of(Catalog catalog, ModelVersion version, long time, Level level) {
    Model model = catalog.model(version.spec().name());
    List<String> objections = new ArrayList<>();
    List<GateResult> passed = new ArrayList<>();
    if (catalog.findGate(model.name()) == null) {
      objections.add(noGate(model));
    }
    for (Gate gate : catalog.gatesOf(model)) {
      GateVerdict part = of(catalog, gate, version, time, level);
      part.objections().forEach(objection -> objections.add(under(gate, objection)));
      passed.addAll(part.passed());
    }
    return new GateVerdict(List.copyOf(objections), List.copyOf(passed));
  }

  private static GateVerdict of(
      Catalog catalog, Gate gate, ModelVersion version, long time, Level level) {
    Model model = catalog.model(version.spec().name());
    List<String> objections = new ArrayList<>();
    List<GateResult> passed = new ArrayList<>();
    StandingFailures failures = new StandingFailures(model, gate, version.version(), level);
    for (Check check : gate.definition().checks()) {
      if (check instanceof Check.Forbidden forbidden) {
        objections.addAll(Forbiddance.objections(catalog, forbidden, version.spec(), level));
        continue;
      }
      GateResult result = model.result(version.version(), gate, check.name());
      String flaw = result == null ? "has no result" : flaw(result, check, gate, model, time);
      if (flaw != null) {
        objections.add(
            "check %s %s (%s)".formatted(check.name(), flaw, remedy(check, gate, version)));
      } else if (result != null
          && level.isAtLeast(Level.V0_5)
          && isAuthorsOwn(catalog, model, result, check)) {
        objections.add(
            "check %s was recorded by %s, whose holder registered this version or one just like it (%s)"
                .formatted(check.name(), result.author(), remedy(check, gate, version)));
      } else if (result != null
          && level != Level.V0_2
          && failures.against(result, check, time) instanceof GateResult failure) {
        objections.add(standing(failure));
      } else if (result != null) {
        passed.add(result);
      }
    }
    boolean hasChampion = model.alias(Alias.CHAMPION).lastHolder() != Alias.NONE;
    if (level.isAtLeast(Level.V0_3)
        && gate.policy() == null
        && gate.definition().checks().stream().noneMatch(check -> check.screens(hasChampion))) {
      objections.add(
          "the gate has no check whose result could stop a bad model (add a recorded check, or a limit such as `auc: {min: 0.7}`)");
    }
    return new GateVerdict(List.copyOf(objections), List.copyOf(passed));
  }

  /** Two names may prove to be one person's only after the result was recorded. */
  private static boolean isAuthorsOwn(
      Catalog catalog, Model model, GateResult result, Check check) {
    if (!(check instanceof Check.Recorded recorded)
        || (recorded.by() == null && mayApproveOwn(catalog, result))) {
      return false;
    }
    return new GateHistory(model)
        .twinsOf(result.version()).stream()
            .map(model::version)
            .filter(twin -> twin.registeredAt() < result.recordedAt())
            .map(ModelVersion::author)
            .anyMatch(
                author ->
                    !Identity.areSame(author, result.author())
                        && Holders.mayBeSame(catalog, author, result.author()));
  }

  /** No person's roles are kept, but from level 5 on one in doubt had to be an administrator. */
  private static boolean mayApproveOwn(Catalog catalog, GateResult result) {
    return catalog.findToken(result.author()) instanceof Token token
        ? token.actor().administrator()
        : catalog.cluster().follows(Level.V0_5, result.recordedAt());
  }

  private static String under(Gate gate, String finding) {
    return gate.policy() == null ? finding : "policy %s: %s".formatted(gate.policy(), finding);
  }

  static String title(String check, @Nullable String policy) {
    return policy == null ? check : check + " of policy " + policy;
  }

  /** Nobody can check a holdout's labels, so it matters whose word a pass is. */
  List<String> ownersWord(Model model) {

    List<GateResult> own =
        passed.stream()
            .filter(
                result ->
                    result.limits() != null
                        && !StandingFailures.isIndependent(model, result, Level.NEWEST))
            .toList();
    if (own.isEmpty()
        || (own.size() < passed.size()
            && own.stream().allMatch(result -> result.holdout() == null))) {
      return List.of();
    }
    return List.of(
        "only its own team vouches for %s (set the gate's `run_by` to have another team measure it)"
            .formatted(
                String.join(
                    ", ",
                    own.stream().map(result -> title(result.check(), result.policy())).toList())));
  }

  /** What was found wrong with a version, unlike results that are only missing or old. */
  static List<String> findingsAgainst(Catalog catalog, ModelVersion version, Level level) {
    return catalog.gatesOf(catalog.model(version.spec().name())).stream()
        .flatMap(
            gate ->
                findingsAgainst(catalog, gate, version, level).stream()
                    .map(finding -> under(gate, finding)))
        .toList();
  }

  private static List<String> findingsAgainst(
      Catalog catalog, Gate gate, ModelVersion version, Level level) {
    Model model = catalog.model(version.spec().name());
    List<String> findings = new ArrayList<>();
    StandingFailures failures = new StandingFailures(model, gate, version.version(), level);
    for (Check check : gate.definition().checks()) {
      if (check instanceof Check.Forbidden forbidden) {
        Forbiddance.breaches(catalog, forbidden, version.spec(), Level.NEWEST)
            .forEach(
                breach -> findings.add("in version %d, %s".formatted(version.version(), breach)));
      } else if (model.result(version.version(), gate, check.name()) instanceof GateResult result
          && !result.passed()) {
        findings.add(describe(result));
      } else if (level.isAtLeast(Level.V0_3)
          && failures.ofThisModel(check) instanceof GateResult failure) {
        findings.add(describe(failure));
      }
    }
    return findings;
  }

  static String noGate(Model model) {
    return "model %s has no gate (declare one under `gates:` and run `furrow apply`)"
        .formatted(model.name());
  }

  private static @Nullable String flaw(
      GateResult result, Check check, Gate gate, Model model, long time) {
    if (result.gateVersion() != gate.version()) {
      return "has a result for version %d of the gate, which is now at version %d"
          .formatted(result.gateVersion(), gate.version());
    }
    if (!result.passed()) {
      return "failed, as recorded by %s%s%s"
          .formatted(
              result.author(), result.evidence().isEmpty() ? "" : ": ", result.quotedEvidence());
    }
    if (result.expiresAt() <= time) {
      return "has a result that expired at " + Times.format(result.expiresAt());
    }
    String runBy = gate.definition().runBy();
    if (check instanceof Check.Measured && runBy != null && !runBy.equals(result.team())) {
      return "was run by team %s, and only the runs of team %s count"
          .formatted(result.team(), runBy);
    }
    String pinned = gate.definition().holdout().digest();
    if (pinned != null && result.holdout() != null && !pinned.equals(result.holdout())) {
      return "was measured on the holdout %s, and the gate pins %s"
          .formatted(result.holdout(), pinned);
    }
    int champion = model.alias(Alias.CHAMPION).lastHolder();
    if (check.comparesWithChampion()
        && champion != result.champion()
        && champion != result.version()) {
      return "was compared with %s, and the champion is now version %d"
          .formatted(
              result.champion() == Alias.NONE
                  ? "no champion"
                  : "an earlier champion, version " + result.champion(),
              champion);
    }
    return null;
  }

  private static String standing(GateResult failure) {
    return "check %s has a failure by another team that still stands: %s (it takes a pass by team %s%s)"
        .formatted(
            failure.check(),
            describe(failure),
            failure.team(),
            failure.holdout() == null
                ? ""
                : ", or on the holdout %s%s"
                    .formatted(
                        failure.holdout(),
                        failure.callers().isEmpty() ? "" : " with no other callers"));
  }

  static String describe(GateResult failure) {
    return "version %d failed %s at %s, as recorded by %s of team %s%s%s"
        .formatted(
            failure.version(),
            failure.check(),
            Times.format(failure.recordedAt()),
            failure.author(),
            failure.team(),
            failure.evidence().isEmpty() ? "" : ": ",
            failure.quotedEvidence());
  }

  private static String remedy(Check check, Gate gate, ModelVersion version) {
    String target = version.spec().name() + " " + version.version();
    if (check instanceof Check.Recorded(var name, var by)) {
      return "once it passes, %s runs `furrow gate record %s %s --pass`"
          .formatted(by == null ? "an approver" : "an approver of team " + by, target, name);
    }
    String runBy = gate.definition().runBy();
    return "a passing `furrow gate run %s`%s is needed"
        .formatted(target, runBy == null ? "" : " by team " + runBy);
  }
}
