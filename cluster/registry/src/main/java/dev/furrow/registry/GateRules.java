package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Holders;
import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.GateDefinition;
import dev.furrow.catalog.gates.GateHistory;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.gates.Policy;
import dev.furrow.catalog.gates.PolicyDefinition;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Who may change a gate, and who may record which of its results. */
final class GateRules {
  private static final int MAX_EVIDENCE = 16_000;

  private GateRules() {}

  /** Replaces a model's gate, and says what changed; null if nothing did. */
  static @Nullable String define(
      Deliberation deliberation, GateDefinition declared, Forbiddance names) {
    Gate before = deliberation.catalog.findGate(declared.model());
    String subject = "the gate of " + declared.model();
    if (before == null) {
      Model model = deliberation.catalog.findModel(declared.model());
      deliberation.actor.require(
          Role.MODEL_OWNER, model == null ? declared.team() : model.team(), subject);
      deliberation.change(new Change.PutGate(new Gate(declared, 1, deliberation.time, null)));
      return "created with the checks " + names(declared.checks());
    }
    GateDefinition old = before.definition();
    if (old.equals(declared)) {
      return null;
    }
    deliberation.actor.require(Role.MODEL_OWNER, old.team(), subject);
    if (old.ofTeam(declared.team()).equals(declared)) {
      deliberation.change(
          new Change.PutGate(new Gate(declared, before.version(), deliberation.time, null)));
      return "team changed to " + declared.team();
    }
    List<String> weakenings = weakenings(deliberation, old, declared, names);
    if (!deliberation.actor.administrator()) {
      Deliberation.failFor(
          ErrorCode.FORBIDDEN, "only an administrator can weaken " + subject, weakenings);
    }
    int version = before.version() + 1;
    deliberation.change(new Change.PutGate(new Gate(declared, version, deliberation.time, null)));
    return "version %d of team %s with the checks %s, which voids earlier results%s"
        .formatted(
            version,
            declared.team(),
            names(declared.checks()),
            weakenings.isEmpty() ? "" : "; weakened: " + String.join(", ", weakenings));
  }

  /** The same for a policy. */
  static @Nullable String define(Deliberation deliberation, PolicyDefinition declared) {
    Policy before = deliberation.catalog.findPolicy(declared.name());
    if (before != null && before.definition().equals(declared)) {
      return null;
    }
    deliberation.actor.require(Role.ADMINISTRATOR);
    Policy policy =
        new Policy(declared, before == null ? 1 : before.version() + 1, deliberation.time);
    deliberation.change(new Change.PutPolicy(policy));
    if (!policy.inForce()) {
      return "retired";
    }
    return before == null
        ? "created with the checks " + names(declared.checks())
        : "version %d with the checks %s, which voids earlier results"
            .formatted(policy.version(), names(declared.checks()));
  }

  private static List<String> weakenings(
      Deliberation deliberation, GateDefinition old, GateDefinition declared, Forbiddance names) {
    List<String> weakenings = new ArrayList<>();
    for (Check check : old.checks()) {
      Check next = declared.check(check.name());
      if (check instanceof Check.Forbidden forbidden && deliberation.since(Level.V0_2_LATE)) {
        // Correcting a name that forbade nothing weakens nothing.
        check = new Check.Forbidden(forbidden.features().stream().filter(names::isKnown).toList());
      }
      if (next == null || !next.atLeastAsStrictAs(check)) {
        weakenings.add(check.name() + (next == null ? " is dropped" : " is loosened"));
      } else if (deliberation.since(Level.V0_3)
          && !next.equals(check)
          && isKeptForItsOwner(deliberation.catalog, old, next)) {
        weakenings.add("other teams can no longer record " + check.name());
      }
    }
    if (declared.resultsValidFor().compareTo(old.resultsValidFor()) > 0) {
      weakenings.add("results stay valid for longer");
    }
    if (!declared.holdout().atLeastAsStrictAs(old.holdout())) {
      weakenings.add("other holdouts are accepted");
    }
    if (old.runBy() != null && !old.runBy().equals(declared.runBy())) {
      weakenings.add("other teams' runs count");
    }
    if (!old.callers().equals(declared.callers())) {
      weakenings.add("other callers' requests are live traffic");
    }
    return weakenings;
  }

  private static boolean isKeptForItsOwner(Catalog catalog, GateDefinition gate, Check check) {
    return check instanceof Check.Recorded recorded
        && (gate.team().equals(recorded.by())
            || (catalog.findModel(gate.model()) instanceof Model model
                && model.team().equals(recorded.by())));
  }

  /** One word counts for the model's gate and for each policy that takes it from this actor. */
  static Result record(Deliberation deliberation, Command.RecordResult command) {
    deliberation.actor.require(Role.APPROVER);
    Model model = deliberation.catalog.model(command.model());
    ModelVersion version = model.version(command.version());
    List<Gate> gates = gatesOf(deliberation.catalog, model);
    var finding =
        new Command.RecordGateRun.Finding(
            command.check(),
            command.passed(),
            command.evidence(),
            Map.of(),
            List.of(),
            null,
            Map.of());
    int champion = model.alias(Alias.CHAMPION).lastHolder();
    List<GateResult> results = new ArrayList<>();
    List<FurrowException> refusals = new ArrayList<>();
    for (Gate gate : gates) {
      if (gate.definition().check(command.check()) instanceof Check check) {
        if (refusalToRecord(deliberation, model, version, check)
            instanceof FurrowException refusal) {
          refusals.add(refusal);
        } else {
          results.addAll(save(deliberation, gate, version, champion, List.of(finding)));
        }
      }
    }
    if (results.isEmpty()) {
      throw refusals.isEmpty() ? noSuchCheck(gates, command.check()) : refusals.getFirst();
    }
    return new Result.Recorded(deliberation.time, results);
  }

  private static boolean isActor(Deliberation deliberation, String name) {
    return deliberation.since(Level.V0_5)
        ? Holders.mayBeSame(deliberation.catalog, name, deliberation.actor.name())
        : Identity.areSame(name, deliberation.actor.name());
  }

  private static @Nullable FurrowException refusalToRecord(
      Deliberation deliberation, Model model, ModelVersion version, Check named) {
    Actor actor = deliberation.actor;
    if (!(named instanceof Check.Recorded check)) {
      return FurrowException.refused(
          "the cluster runs the check %s itself, so it can't be recorded by hand; use `furrow gate run %s %d`"
              .formatted(named.name(), model.name(), version.version()));
    }
    if (check.by() != null && !check.by().equals(actor.team())) {
      return actor.forbidden(
          "is of team %s, and only team %s records %s"
              .formatted(actor.team(), check.by(), check.name()));
    }
    // An administrator could drop a plain check from the gate anyway; a named team's is a review.
    if (check.by() == null && actor.administrator()) {
      return null;
    }
    boolean author =
        deliberation.since(Level.V0_2_LATE)
            ? new GateHistory(model)
                .hasAuthor(version.version(), name -> isActor(deliberation, name))
            : actor.name().equals(version.author());
    if (author) {
      return actor.forbidden(
          "registered this version or one just like it, and %s must come from someone other than its author"
              .formatted(check.name()));
    }
    return deliberation.since(Level.V0_5) ? doubtOfAuthor(deliberation, model, version) : null;
  }

  private static @Nullable FurrowException doubtOfAuthor(
      Deliberation deliberation, Model model, ModelVersion version) {
    Actor actor = deliberation.actor;
    for (int twin : new TreeSet<>(new GateHistory(model).twinsOf(version.version()))) {
      if (Holders.findUntied(deliberation.catalog, model.version(twin).author(), actor.name())
          instanceof String token) {
        return actor.forbidden(
            "may be this version's author, since the token %s has no holder; an administrator must first run `furrow tokens set-holder %<s WHO`"
                .formatted(token));
      }
    }
    return null;
  }

  static Result record(Deliberation deliberation, Command.RecordGateRun run) {
    Model model =
        deliberation.actor.has(Role.APPROVER)
            ? deliberation.catalog.model(run.model())
            : ModelRules.owned(deliberation, run.model());
    Gate own = gatesOf(deliberation.catalog, model).getFirst();
    List<Gate> gates = GateRunners.gatesFor(deliberation.catalog, model, deliberation.actor);
    ModelVersion version = model.version(run.version());
    if (own.version() != run.gateVersion()) {
      throw changedMeanwhile("the gate");
    }
    List<GateResult> results =
        new ArrayList<>(saveMeasured(deliberation, own, version, run.champion(), run.findings()));
    for (Command.RecordGateRun.OfPolicy part : run.policies()) {
      Gate gate =
          gates.stream()
              .filter(one -> part.name().equals(one.policy()) && part.version() == one.version())
              .findAny()
              .orElseThrow(() -> changedMeanwhile("policy " + part.name()));
      results.addAll(saveMeasured(deliberation, gate, version, run.champion(), part.findings()));
    }
    return new Result.Recorded(deliberation.time, results);
  }

  private static FurrowException changedMeanwhile(String subject) {
    return FurrowException.refused(subject + " changed while its checks ran; run them again");
  }

  private static List<GateResult> saveMeasured(
      Deliberation deliberation,
      Gate gate,
      ModelVersion version,
      int champion,
      List<Command.RecordGateRun.Finding> findings) {
    for (Command.RecordGateRun.Finding finding : findings) {
      if (checkOf(gate, finding.check()) instanceof Check.Recorded) {
        throw FurrowException.refused(finding.check() + " is recorded by a person, not measured");
      }
    }
    return save(deliberation, gate, version, champion, findings);
  }

  private static List<GateResult> save(
      Deliberation deliberation,
      Gate gate,
      ModelVersion version,
      int champion,
      List<Command.RecordGateRun.Finding> findings) {
    String model = version.spec().name();
    long expiresAt = deliberation.time + Times.of(gate.definition().resultsValidFor());
    List<GateResult> results = new ArrayList<>();
    for (Command.RecordGateRun.Finding finding : findings) {
      Deliberation.requireAtMost(MAX_EVIDENCE, finding.evidence(), "evidence");
      Check check = checkOf(gate, finding.check());
      GateResult result =
          new GateResult(
              model,
              version.version(),
              version.digest(),
              finding.check(),
              gate.policy(),
              gate.version(),
              champion,
              finding.passed(),
              deliberation.actor.name(),
              deliberation.actor.team(),
              finding.evidence(),
              finding.metrics(),
              finding.charts(),
              check instanceof Check.Measured && deliberation.since(Level.V0_2_LATE) ? check : null,
              finding.holdout(),
              finding.callers(),
              deliberation.time,
              expiresAt,
              /* annex= */ null);
      results.add(result);
      deliberation.change(new Change.AddGateResult(result));
      deliberation.audit(
          "record_gate_result",
          model,
          "version %d %s %s"
              .formatted(
                  version.version(),
                  finding.passed() ? "passed" : "failed",
                  GateVerdict.title(finding.check(), gate.policy())),
          null);
    }
    return results;
  }

  private static List<Gate> gatesOf(Catalog catalog, Model model) {
    if (catalog.findGate(model.name()) == null) {
      throw FurrowException.refused(GateVerdict.noGate(model));
    }
    return catalog.gatesOf(model);
  }

  private static Check checkOf(Gate gate, String name) {
    Check check = gate.definition().check(name);
    if (check == null) {
      throw noSuchCheck(List.of(gate), name);
    }
    return check;
  }

  private static FurrowException noSuchCheck(List<Gate> gates, String name) {
    List<Check> checks =
        gates.stream().flatMap(gate -> gate.definition().checks().stream()).toList();
    return FurrowException.notFound(
        "the gate of %s has no check '%.140s'; it has %s"
            .formatted(gates.getFirst().definition().model(), name, names(checks)));
  }

  private static String names(List<Check> checks) {
    return checks.stream().map(Check::name).distinct().collect(Collectors.joining(", "));
  }
}
