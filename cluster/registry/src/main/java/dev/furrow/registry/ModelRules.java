package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.LostNumbers;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.definitions.Annotation;
import dev.furrow.catalog.models.LagOverride;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.models.ScoreSet;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Durations;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.List;

/** Registering a model's versions, and overriding its limit on lag. */
final class ModelRules {
  private static final Duration LONGEST_OVERRIDE = Duration.ofDays(7);

  private ModelRules() {}

  static Result register(Deliberation deliberation, ModelSpec given) {
    ModelSpec spec = given.withoutDescription();
    Model model = deliberation.catalog.findModel(spec.name());
    deliberation.actor.require(
        Role.MODEL_OWNER, model == null ? spec.team() : model.team(), "model " + spec.name());
    Deliberation.failFor(
        ErrorCode.BAD_INPUT,
        "model " + spec.name() + " was not registered",
        manifestProblems(deliberation, spec));
    ReaderRules.requireRight(
        deliberation,
        Restrictions.on(deliberation.catalog, spec.refs()),
        spec.team(),
        "model " + spec.name() + " was not registered");
    String subject = Annotation.ofModel(spec.name());
    if (given.description() instanceof String text
        && !text.equals(deliberation.catalog.description(subject))) {
      deliberation.change(
          new Change.PutAnnotation(new Annotation(subject, spec.team(), text, false)));
      if (model != null
          && model.latest().spec().equals(spec)
          && model.latest().digest().equals(spec.digest())) {
        deliberation.audit("describe_model", spec.name(), "description changed", null);
        return new Result.Registered(spec.name(), model.latest().version(), spec.digest());
      }
    }
    Deliberation.failFor(
        ErrorCode.REFUSED,
        "model " + spec.name() + " was not registered",
        Retirement.objections(deliberation.catalog, spec.refs()));
    int number = nextNumber(deliberation.catalog, spec.name());
    ModelVersion version =
        new ModelVersion(spec, number, spec.digest(), deliberation.actor.name(), deliberation.time);
    deliberation.change(new Change.AddModelVersion(version));
    deliberation.audit(
        "register_model",
        spec.name(),
        "version %d for team %s, digest %s".formatted(number, spec.team(), version.digest()),
        null);
    return new Result.Registered(spec.name(), number, version.digest());
  }

  /** A review or a promotion names only a number, so that of a lost version is never used again. */
  private static int nextNumber(Catalog catalog, String name) {
    Model model = catalog.findModel(name);
    int last = model == null ? 0 : model.latest().version();
    return mayHaveLostVersions(catalog, name)
        ? Math.toIntExact(catalog.cluster().numberAfter(last))
        : last + 1;
  }

  private static boolean mayHaveLostVersions(Catalog catalog, String name) {
    if (!(catalog.cluster().lostNumbers() instanceof LostNumbers lost)) {
      return false;
    }
    long lostUntil = catalog.cluster().lost().getLast().to();
    return lost.ofNewModels()
        || (catalog.findModel(name) instanceof Model model
            ? model.latest().registeredAt() < lostUntil
            : lost.gated().contains(name));
  }

  private static List<String> manifestProblems(Deliberation deliberation, ModelSpec spec) {
    Catalog catalog = deliberation.catalog;
    List<String> unknown =
        spec.refs().stream()
            .flatMap(FeatureRef::named)
            .distinct()
            .filter(ref -> catalog.findFeature(ref) == null)
            .map(ref -> "there is no feature " + ref + " (apply its view first)")
            .toList();
    if (!unknown.isEmpty()) {
      return unknown;
    }
    if (!deliberation.since(Level.V0_4)
        && View.areOfSeveralTypes(spec.refs().stream().map(ref -> catalog.feature(ref).view()))) {
      return List.of("a manifest's features describe one entity type");
    }
    if (!deliberation.since(Level.V0_6)
        && spec.refs().stream().anyMatch(ref -> ref.ago().hasMonths())) {
      return List.of(CalendarRules.NO_MONTHS_YET);
    }
    String subject = spec.subject();
    return subject == null
            || catalog.tables().stream()
                .anyMatch(table -> table.schema().keyColumns().contains(subject))
        ? List.of()
        : List.of(
            "the subject %s is no table's entity type; these features take the keys of %s"
                .formatted(subject, catalog.keyTypes(spec.refs())));
  }

  static Result override(Deliberation deliberation, Command.OverrideLag command) {
    Model model = owned(deliberation, command.model());
    if (command.reason().isBlank()) {
      throw FurrowException.badInput("an override needs a reason, for the audit log");
    }
    if (command.length().compareTo(LONGEST_OVERRIDE) > 0) {
      throw FurrowException.badInput(
          "an override lasts at most %s; to accept lag for good, set tolerate_lag in the manifest"
              .formatted(Durations.format(LONGEST_OVERRIDE)));
    }
    long until = deliberation.time + Times.of(command.length());
    deliberation.change(
        new Change.AddOverride(
            new LagOverride(
                model.name(),
                command.tolerateLag(),
                deliberation.time,
                until,
                deliberation.actor.name(),
                command.reason())));
    deliberation.audit(
        "override",
        model.name(),
        "tolerates %s of lag until %s"
            .formatted(Durations.format(command.tolerateLag()), Times.format(until)),
        command.reason());
    return new Result.Overridden(deliberation.time, until);
  }

  static Result begin(Deliberation deliberation, ScoreSet asked) {
    ScoreSet set = asked.pinned(deliberation.catalog, deliberation.actor, deliberation.time);
    deliberation.audit(ScoreSet.AUDITED_AS, set.model(), set.describe(), null);
    return deliberation.done();
  }

  /** The model, if the actor may change it. */
  static Model owned(Deliberation deliberation, String name) {
    Model model = deliberation.catalog.model(name);
    deliberation.actor.require(Role.MODEL_OWNER, model.team(), "model " + name);
    return model;
  }
}
