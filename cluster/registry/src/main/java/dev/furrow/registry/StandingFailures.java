package dev.furrow.registry;

import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.GateDefinition;
import dev.furrow.catalog.gates.GateHistory;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which failures, found by other teams than a model's, stand against one of its versions. */
final class StandingFailures {
  private final Model model;
  private final Gate gate;
  private final Set<Integer> twins;
  private final Level level;

  StandingFailures(Model model, Gate gate, int version, Level level) {
    this.gate = gate;
    this.model = model;
    this.twins = new GateHistory(model).twinsOf(version);
    this.level = level;
  }

  /** The newest that this pass does not answer, whichever version failed. */
  @Nullable GateResult against(GateResult pass, Check check, long time) {
    return newest(
        check,
        failure -> twins.contains(failure.version()) || bindsOthers(failure, pass, check, time));
  }

  /** The newest of the version itself or a twin. */
  @Nullable GateResult ofThisModel(Check check) {
    return newest(check, failure -> twins.contains(failure.version()));
  }

  /** Whether a result is the word of someone other than whoever then owned the model. */
  static boolean isIndependent(Model model, GateResult result, Level level) {
    ModelVersion judged = model.version(result.version());
    boolean ofItsTeam = result.team().equals(judged.spec().team());
    boolean byItsAuthor = Identity.areSame(result.author(), judged.author());
    if (!level.isAtLeast(Level.V0_3)) {
      return !ofItsTeam && !byItsAuthor;
    }
    // An author of another team is an administrator who acts for the owner.
    return !result.team().equals(ownerAt(model, result.recordedAt()))
        && (ofItsTeam || !byItsAuthor);
  }

  private static String ownerAt(Model model, long time) {
    return model.versions().reversed().stream()
        .filter(version -> version.registeredAt() <= time)
        .findFirst()
        .orElseThrow()
        .spec()
        .team();
  }

  private @Nullable GateResult newest(Check check, Predicate<GateResult> concerns) {
    List<GateResult> results =
        model.results().reversed().stream()
            .filter(result -> result.isOf(gate, check.name()))
            .toList();
    List<GateResult> passes =
        results.stream()
            .filter(result -> result.passed() && twins.contains(result.version()))
            .toList();
    return results.stream()
        .filter(result -> !result.passed() && isIndependent(model, result, level))
        .filter(failure -> !drewOnNothing(failure, check) && concerns.test(failure))
        .filter(failure -> passes.stream().noneMatch(pass -> answers(pass, failure)))
        .findFirst()
        .orElse(null);
  }

  private static boolean drewOnNothing(GateResult failure, Check check) {
    return !(check instanceof Check.Recorded) && failure.limits() != null && !namesItsRows(failure);
  }

  /**
   * A measured failure binds other versions too for a while, or a nudged weight would escape it.
   */
  private boolean bindsOthers(GateResult failure, GateResult pass, Check check, long time) {
    // An owner may shorten the gate's validity, and must not shorten this with it.
    long bindsUntil =
        Math.max(
            failure.expiresAt(), failure.recordedAt() + Times.of(GateDefinition.DEFAULT_VALIDITY));
    return !(check instanceof Check.Recorded) && time < bindsUntil && !spares(failure, pass);
  }

  /** Another model's earlier pass holds if it was on the same evidence, or is serving already. */
  private boolean spares(GateResult failure, GateResult pass) {
    return pass.recordedAt() < failure.recordedAt()
        && (isAsGoodEvidence(pass, failure)
            || model.alias(Alias.CHAMPION).version() == pass.version());
  }

  private static boolean answers(GateResult pass, GateResult failure) {
    return pass.recordedAt() > failure.recordedAt() && isAsGoodEvidence(pass, failure);
  }

  private static boolean isAsGoodEvidence(GateResult pass, GateResult failure) {
    boolean sameRows =
        namesItsRows(failure)
            && (failure.holdout() == null || failure.holdout().equals(pass.holdout()))
            && (failure.callers().isEmpty()
                || failure.callers().keySet().containsAll(pass.callers().keySet()));
    return sameRows || pass.team().equals(failure.team());
  }

  private static boolean namesItsRows(GateResult result) {
    return result.holdout() != null || !result.callers().isEmpty();
  }
}
