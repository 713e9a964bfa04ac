package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.Names;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.gates.GateHistory;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.Canary;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.ViewId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Promotions, rollbacks and withdrawals. {@link Alias} has the states and invariants. */
final class AliasRules {
  private static final int MAX_FAILURES_SHOWN = 20;

  private AliasRules() {}

  static Result promote(Deliberation deliberation, Command.Promote command) {
    Model model = ModelRules.owned(deliberation, command.model());
    ModelVersion version = model.version(command.version());
    Alias alias = model.alias(Names.require(command.alias()));
    MoveConditions.require(deliberation, alias, command.from());
    int holder = alias.version();
    Canary canary = CanaryRules.askedBy(command);
    if (canary != null
        && (canary.share() == 0 || alias.wouldLower(canary.version(), canary.share()))) {
      return CanaryRules.lower(deliberation, alias, command, canary);
    }
    GateVerdict verdict =
        GateVerdict.of(deliberation.catalog, version, deliberation.time, deliberation.level());

    List<String> objections = new ArrayList<>(unexpectedHolder(command.expect(), holder));
    objections.addAll(verdict.objections());
    objections.addAll(
        Restrictions.on(deliberation.catalog, version.spec().refs()).objectionsTo(model.team()));
    FeatureHealth health = new FeatureHealth(deliberation.catalog, deliberation.time);
    List<String> unfit = new ArrayList<>(health.objections(version.spec(), command.watermarks()));
    unfit.addAll(unloadedArtifact(version, command.artifact()));
    objections.addAll(unfit);
    Rehearsal rehearsal = holder == version.version() ? null : command.rehearsal();
    List<String> refusals =
        new ArrayList<>(
            EntityTypeChange.refusals(
                deliberation.catalog,
                model,
                command.alias(),
                version.version(),
                deliberation.level()));
    if (canary != null) {
      objections.addAll(CanaryRules.objections(alias, canary));
      if (!refusals.isEmpty()) {
        objections.add("a canary must take the same keys as the holder");
      }
    }
    if (rehearsal != null) {
      refusals.addAll(rehearsal.refusals());
    }
    // A rehearsal meets those troubles too, and must not offer a way past them.
    if (unfit.isEmpty()) {
      objections.addAll(unaccepted(refusals, command));
    }
    Deliberation.failFor(
        ErrorCode.REFUSED,
        "%s version %d was not promoted".formatted(model.name(), version.version()),
        objections);

    if (holder != version.version() && (canary == null || !canary.equals(alias.canary()))) {
      List<AliasMove.Approval> approvals =
          verdict.passed().stream().map(AliasMove.Approval::of).toList();
      move(
          deliberation,
          new AliasMove(
              model.name(),
              command.alias(),
              canary == null ? AliasMove.Kind.PROMOTE : AliasMove.Kind.CANARY,
              canary == null ? version.version() : holder,
              holder,
              deliberation.time,
              deliberation.actor.name(),
              command.reason(),
              !refusals.isEmpty(),
              approvals,
              canary),
          refusals.isEmpty() ? "" : ", accepting refusals: " + String.join("; ", refusals));
    }
    List<String> warnings = new ArrayList<>(refusals);
    if (rehearsal != null) {
      warnings.addAll(rehearsal.warnings());
    }
    if (canary == null
        && alias.canary() instanceof Canary other
        && other.version() != version.version()) {
      warnings.add(
          "this %s the canary, %s"
              .formatted(holder == version.version() ? "leaves" : "ends", other.describe()));
    }
    warnings.addAll(health.degradations(version.spec().refs()));
    if (deliberation.since(Level.V0_2_LATE)) {
      warnings.addAll(earlierFailures(model, version, deliberation.time));
    }
    if (deliberation.since(Level.V0_3)) {
      warnings.addAll(verdict.ownersWord(model));
    }
    return new Result.Moved(
        version.version(),
        holder == Alias.NONE ? null : holder,
        deliberation.time,
        List.of(),
        warnings,
        canary == null ? null : canary.share());
  }

  private static List<String> unaccepted(List<String> refusals, Command.Promote command) {
    if (command.acceptRefusals()) {
      return command.reason() == null || command.reason().isBlank()
          ? List.of("accepting refusals takes a reason (give --reason)")
          : List.of();
    }
    return refusals.stream()
        .map(
            refusal ->
                refusal
                    + " (the holder answers them: change the callers or the model first, or, if"
                    + " they change together, pass --accept-refusals with a --reason)")
        .toList();
  }

  private static List<String> earlierFailures(Model model, ModelVersion version, long time) {
    List<GateResult> failures = new GateHistory(model).failuresBefore(version.version(), time);
    List<String> shown = new ArrayList<>();
    failures.stream().limit(MAX_FAILURES_SHOWN).map(GateVerdict::describe).forEach(shown::add);
    if (failures.size() > shown.size()) {
      shown.add(
          "`furrow gate show %s %d` has %d more failures"
              .formatted(model.name(), version.version(), failures.size() - shown.size()));
    }
    return shown;
  }

  static Result rollback(Deliberation deliberation, Command.Rollback command) {
    Model model = ModelRules.owned(deliberation, command.model());
    Alias alias = model.alias(Names.require(command.alias()));
    MoveConditions.require(deliberation, alias, command.from());
    String summary = "alias %s of %s was not rolled back".formatted(command.alias(), model.name());
    if (alias.canary() instanceof Canary canary) {
      return CanaryRules.rollback(deliberation, alias, canary, command, summary);
    }
    Deliberation.failFor(
        ErrorCode.REFUSED, summary, unexpectedHolder(command.expect(), alias.version()));
    List<Integer> steps = RollbackTargets.of(alias, deliberation);
    if (command.to() != null) {
      Deliberation.failFor(ErrorCode.REFUSED, summary, unfitTarget(alias, command.to()));
    } else if (steps.isEmpty()) {
      Deliberation.failFor(
          ErrorCode.REFUSED,
          summary,
          List.of(
              "there is no earlier version to return to (promote a good one instead, or `furrow withdraw` the alias)"));
    }
    int target = command.to() == null ? steps.getFirst() : command.to();

    RollbackReadiness readiness =
        RollbackReadiness.of(
            deliberation.catalog,
            model,
            command.alias(),
            target,
            deliberation.time,
            deliberation.level(),
            RollbackReadiness.Force.of(command, deliberation.actor));
    List<String> risks = new ArrayList<>(readiness.missingFeeds());
    risks.addAll(readiness.refusals());
    // A preview has no check yet: it is how the server learns which artifact to have loaded.
    if (command.artifact() != null) {
      risks.addAll(unloadedArtifact(model.version(target), command.artifact()));
    }
    List<String> warnings = new ArrayList<>(readiness.warnings());
    if (command.rehearsal() instanceof Rehearsal rehearsal) {
      if (rehearsal.holder() == alias.version() && rehearsal.target() == target) {
        risks.addAll(rehearsal.refusals());
        warnings.addAll(rehearsal.warnings());
      } else {
        warnings.add(
            "the alias had just moved, so version %d was not tried first".formatted(target));
      }
    }
    if (!command.force()) {
      Deliberation.failFor(
          ErrorCode.REFUSED,
          summary + ", since version " + target + " would refuse requests (--force overrides this)",
          risks);
    }

    move(
        deliberation,
        new AliasMove(
            model.name(),
            command.alias(),
            AliasMove.Kind.ROLLBACK,
            target,
            alias.version(),
            deliberation.time,
            deliberation.actor.name(),
            command.reason(),
            !risks.isEmpty(),
            List.of(),
            null),
        risks.isEmpty() ? "" : ", forced");
    for (ViewId view : readiness.resumes()) {
      ViewRules.resume(
          deliberation,
          deliberation.catalog.view(view),
          "by the rollback of " + model.name(),
          command.reason());
    }
    warnings.addAll(0, risks);
    return new Result.Moved(
        target, alias.version(), deliberation.time, readiness.resumes(), warnings, null);
  }

  static Result withdraw(Deliberation deliberation, Command.Withdraw command) {
    Model model = ModelRules.owned(deliberation, command.model());
    Alias alias = model.alias(Names.require(command.alias()));
    MoveConditions.require(deliberation, alias, command.from());
    if (alias.moves().isEmpty()) {
      throw FurrowException.notFound(
          "no version of %s has held the alias %s".formatted(model.name(), command.alias()));
    }
    int holder = alias.version();
    Deliberation.failFor(
        ErrorCode.REFUSED,
        "alias %s of %s was not withdrawn".formatted(command.alias(), model.name()),
        unexpectedHolder(command.expect(), holder));
    if (holder == Alias.NONE) {
      return new Result.Moved(Alias.NONE, null, deliberation.time, List.of(), List.of(), null);
    }
    move(
        deliberation,
        after(
            deliberation,
            alias,
            AliasMove.Kind.WITHDRAW,
            Alias.NONE,
            holder,
            command.reason(),
            null),
        "");
    List<String> warnings =
        fitTargets(alias).isEmpty()
            ? List.of()
            : List.of(
                "its earlier holders too can then return only through the gate, and not by a rollback");
    return new Result.Moved(Alias.NONE, holder, deliberation.time, List.of(), warnings, null);
  }

  /** The next move of an alias, which needed neither the gate nor force. */
  static AliasMove after(
      Deliberation deliberation,
      Alias alias,
      AliasMove.Kind kind,
      int version,
      int previous,
      @Nullable String reason,
      @Nullable Canary canary) {
    AliasMove last = alias.moves().getLast();
    return new AliasMove(
        last.model(),
        last.alias(),
        kind,
        version,
        previous,
        deliberation.time,
        deliberation.actor.name(),
        reason,
        false,
        List.of(),
        canary);
  }

  /** The versions that serve an alias, or that a rollback may name. */
  static Stream<Integer> inUse(Model model) {
    return model.aliases().values().stream()
        .flatMap(alias -> Stream.concat(alias.serving().stream(), fitTargets(alias).stream()))
        .distinct();
  }

  static List<Integer> fitTargets(Alias alias) {
    return alias.turns().reversed().stream()
        .map(AliasMove::version)
        .distinct()
        .filter(version -> unfitTarget(alias, version).isEmpty())
        .toList();
  }

  private static List<String> unfitTarget(Alias alias, int target) {
    if (alias.turns().stream().noneMatch(move -> move.version() == target)) {
      boolean heldOnce = alias.holders().anyMatch(held -> held == target);
      return List.of(
          "version %d has %s (promote it through the gate instead)"
              .formatted(
                  target,
                  heldOnce ? "not held the alias since it was withdrawn" : "never held the alias"));
    }
    if (target == alias.version()) {
      return List.of("version %d holds the alias already".formatted(target));
    }
    AliasMove departure =
        alias.turns().stream().filter(move -> move.previous() == target).toList().getLast();
    return departure.kind() == AliasMove.Kind.ROLLBACK
        ? List.of(
            "version %d was rolled back from (promote it through the gate instead)"
                .formatted(target))
        : List.of();
  }

  static List<String> unexpectedHolder(@Nullable Integer expected, int holder) {
    if (expected == null || expected == holder) {
      return List.of();
    }
    return List.of(
        "the alias is held by %s, and %s was expected (see `furrow model history`)"
            .formatted(describe(holder), describe(expected)));
  }

  private static List<String> unloadedArtifact(
      ModelVersion version, @Nullable ArtifactCheck check) {
    String digest = version.spec().artifact();
    if (digest == null) {
      return List.of();
    }
    if (check == null || !check.digest().equals(digest)) {
      return List.of("the nodes were not asked to load its artifact (try again)");
    }
    return check.missingOn().isEmpty()
        ? List.of()
        : List.of(
            "its artifact is not loaded on %s (see their logs, and try again)"
                .formatted(String.join(", ", check.missingOn())));
  }

  static void move(Deliberation deliberation, AliasMove move, String remark) {
    deliberation.change(new Change.AddAliasMove(move));
    deliberation.audit(
        switch (move.kind()) {
          case PROMOTE, CANARY -> "promote";
          case ROLLBACK, END_CANARY -> "rollback";
          case WITHDRAW -> "withdraw";
        },
        move.model(),
        "%s from %s to %s%s"
            .formatted(
                move.alias(),
                describe(move.previous()),
                move.canary() instanceof Canary canary
                    ? canary.describe()
                    : describe(move.version()),
                remark),
        move.reason());
  }

  private static String describe(int version) {
    return version == Alias.NONE ? "no version" : "version " + version;
  }
}
