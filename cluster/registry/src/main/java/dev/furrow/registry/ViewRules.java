package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.models.Canary;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.views.FeatureState;
import dev.furrow.catalog.views.View;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.ViewId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What happens to a view once it is defined: its backfill is published, it stops, it resumes. */
final class ViewRules {
  private ViewRules() {}

  static Result publishBackfill(Deliberation deliberation, Command.PublishBackfill command) {
    View view = deliberation.catalog.view(command.view());
    List<FeatureState> states = new ArrayList<>(view.states());
    states
        .subList(0, command.featureCount())
        .replaceAll(state -> state.published(deliberation.time));
    if (!states.equals(view.states())) {
      deliberation.change(new Change.PutView(view.withStates(states)));
      deliberation.audit("publish_backfill", view.id(), "", null);
    }
    return deliberation.done();
  }

  static Result stop(Deliberation deliberation, Command.StopView command) {
    View view = deliberation.catalog.view(command.view());
    requireOwner(deliberation.actor, view.definition().team(), view.id());
    if (!view.computing()) {
      return deliberation.done();
    }
    // Other views are computed from events at each read, so stopping them makes no answer wrong.
    List<String> dependents =
        view.definition() instanceof StoredView ? dependents(deliberation, view) : List.of();
    if (!command.force()) {
      Deliberation.failFor(
          ErrorCode.REFUSED,
          view.id() + " is fed from outside and can't be recomputed, so stopping it needs --force",
          dependents);
    }
    deliberation.change(new Change.PutView(view.stopped(deliberation.time)));
    deliberation.audit(
        "stop_view",
        view.id(),
        dependents.isEmpty() ? "" : "forced: " + String.join("; ", dependents),
        command.reason());
    return deliberation.done();
  }

  static Result resume(Deliberation deliberation, Command.ResumeView command) {
    View view = deliberation.catalog.view(command.view());
    requireOwner(deliberation.actor, view.definition().team(), view.id());
    if (deliberation.catalog.isRetired(view.id().toString())) {
      throw FurrowException.refused(view.id() + " is retired; apply `retired: false` to resume it");
    }
    resume(deliberation, view, "", command.reason());
    return deliberation.done();
  }

  static void resume(Deliberation deliberation, View view, String detail, @Nullable String reason) {
    if (!view.computing()) {
      deliberation.change(new Change.PutView(view.resumed(deliberation.time)));
      deliberation.audit("resume_view", view.id(), detail, reason);
    }
  }

  /** Those that the view did not have before this deliberation. */
  static List<FeatureRef> newFeatures(Deliberation deliberation, View view) {
    return view.definition().featureNames().stream()
        .map(name -> new FeatureRef(view.id(), name))
        .filter(ref -> deliberation.catalog.findFeature(ref) == null)
        .toList();
  }

  /** Both those who feed views and those who build models on them define views. */
  static void requireOwner(Actor actor, String team, ViewId view) {
    actor.require(actor.has(Role.MODEL_OWNER) ? Role.MODEL_OWNER : Role.WRITER, team, view);
  }

  private static List<String> dependents(Deliberation deliberation, View view) {
    Catalog catalog = deliberation.catalog;
    List<String> dependents = new ArrayList<>();
    for (Model model : catalog.models()) {
      Predicate<Integer> pins =
          version ->
              catalog.pinned(model.version(version).spec().refs()).stream()
                  .anyMatch(feature -> feature.ref().view().equals(view.id()));
      model
          .aliases()
          .forEach(
              (name, alias) -> {
                if (pins.test(alias.version())) {
                  dependents.add(
                      "%s version %d pins it and holds the alias %s"
                          .formatted(model.name(), alias.version(), name));
                }
                if (alias.canary() instanceof Canary canary && pins.test(canary.version())) {
                  dependents.add(
                      "%s version %d pins it and is the canary of %s"
                          .formatted(model.name(), canary.version(), name));
                }
                RollbackTargets.of(alias, deliberation).stream()
                    .filter(pins)
                    .forEach(
                        version ->
                            dependents.add(
                                "%s version %d pins it and is a rollback target of %s"
                                    .formatted(model.name(), version, name)));
              });
    }
    return dependents;
  }
}
