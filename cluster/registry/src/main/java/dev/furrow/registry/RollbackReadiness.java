package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Canary;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Level;
import dev.furrow.core.ViewId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rollback of one alias would meet.
 *
 * @param canary if there is one, a rollback only ends it, and the holder is the target
 * @param target absent if there is nothing to roll back to
 * @param targets every version that a rollback may name
 * @param ready whether the rollback would go through without force
 * @param resumes the stopped views that it would resume
 * @param missingFeeds why it would turn answers into refusals
 * @param refusals what else would: another entity type, and what a {@link Rehearsal} found
 * @param warnings whatever else is worth knowing, such as accepted gaps, and needs no force
 * @param holderRefusals why the present holder or its canary refuses requests
 * @param refusing which of those two versions do
 */
public record RollbackReadiness(
    String model,
    String alias,
    int version,
    @Nullable Canary canary,
    @Nullable Integer target,
    List<Integer> targets,
    boolean ready,
    List<ViewId> resumes,
    List<String> missingFeeds,
    List<String> refusals,
    List<String> warnings,
    List<String> holderRefusals,
    List<Integer> refusing) {
  /** Who forces a rollback. */
  enum Force {
    NONE,
    OWNERS,
    ADMINISTRATORS;

    static Force of(Command.Rollback command, Actor actor) {
      if (!command.force()) {
        return NONE;
      }
      return actor.administrator() ? ADMINISTRATORS : OWNERS;
    }
  }

  /** As far as the catalog can tell. */
  private RollbackReadiness(
      Model model,
      String alias,
      @Nullable Integer target,
      List<ViewId> resumes,
      List<String> missingFeeds,
      List<String> refusals,
      List<String> warnings) {
    this(
        model.name(),
        alias,
        model.alias(alias).version(),
        model.alias(alias).canary(),
        target,
        model.alias(alias).canary() == null
            ? AliasRules.fitTargets(model.alias(alias))
            : List.of(model.alias(alias).version()),
        target != null && missingFeeds.isEmpty() && refusals.isEmpty(),
        resumes,
        missingFeeds,
        refusals,
        warnings,
        List.of(),
        List.of());
  }

  /** The version to try beside the holder. A canary's refusals are the alias's already. */
  public int toRehearse() {
    return canary != null ? canary.version() : Objects.requireNonNullElse(target, Alias.NONE);
  }

  public RollbackReadiness after(Rehearsal rehearsal) {
    List<Integer> refusing = new ArrayList<>();
    if (!rehearsal.holderRefusals().isEmpty()) {
      refusing.add(rehearsal.holder());
    }
    if (canary != null) {
      if (!rehearsal.refusals().isEmpty()) {
        refusing.add(rehearsal.target());
      }
      List<String> ofBoth =
          Stream.concat(rehearsal.holderRefusals().stream(), rehearsal.refusals().stream())
              .toList();
      return new RollbackReadiness(
          model,
          alias,
          version,
          canary,
          target,
          targets,
          ready,
          resumes,
          missingFeeds,
          refusals,
          warnings,
          ofBoth,
          refusing);
    }
    return new RollbackReadiness(
        model,
        alias,
        version,
        null,
        target,
        targets,
        ready && rehearsal.refusals().isEmpty(),
        resumes,
        missingFeeds,
        Stream.concat(refusals.stream(), rehearsal.refusals().stream()).toList(),
        Stream.concat(warnings.stream(), rehearsal.warnings().stream()).toList(),
        rehearsal.holderRefusals(),
        refusing);
  }

  /** For the plain rollback of every alias of every model. */
  public static List<RollbackReadiness> ofAll(Catalog catalog, long time) {
    return catalog.models().stream()
        .flatMap(
            model ->
                model.aliases().keySet().stream().map(alias -> of(catalog, model, alias, time)))
        .toList();
  }

  /** For a plain rollback: one to the previous holder. */
  public static RollbackReadiness of(Catalog catalog, Model model, String alias, long time) {
    if (model.alias(alias).canary() != null) {
      return new RollbackReadiness(
          model, alias, model.alias(alias).version(), List.of(), List.of(), List.of(), List.of());
    }
    List<Integer> targets = model.alias(alias).rollbackTargets();
    if (targets.isEmpty()) {
      return new RollbackReadiness(model, alias, null, List.of(), List.of(), List.of(), List.of());
    }
    return of(catalog, model, alias, targets.getFirst(), time);
  }

  public static RollbackReadiness of(
      Catalog catalog, Model model, String alias, int target, long time) {
    return of(catalog, model, alias, target, time, Level.NEWEST, Force.NONE);
  }

  static RollbackReadiness of(
      Catalog catalog, Model model, String alias, int target, long time, Level level, Force force) {
    int holder = model.alias(alias).version();
    List<Feature> pinned = catalog.pinned(model.version(target).spec().refs());
    FeatureHealth health = new FeatureHealth(catalog, time);
    Set<String> missing = missingFeeds(health, pinned);
    // What the holder lacks too is refused already, so the rollback makes it no worse.
    missing.removeAll(missingFeeds(health, catalog.pinned(model.version(holder).spec().refs())));
    List<String> warnings =
        new ArrayList<>(health.degradations(model.version(target).spec().refs()));
    pinned.stream().map(health::holeAhead).filter(Objects::nonNull).forEach(warnings::add);
    List<ViewId> resumes = new ArrayList<>();
    List<String> refusals = EntityTypeChange.refusals(catalog, model, alias, target, level);
    // With either obstacle, the rollback will be forced or not happen.
    boolean forced = force != Force.NONE || !missing.isEmpty() || !refusals.isEmpty();
    for (View view : stoppedViews(pinned)) {
      // Once resumed it is fresh for everyone, so that takes the word of one who knows it is fed.
      boolean ownView = view.definition().team().equals(model.team());
      if (view.definition() instanceof StoredView
          && level.isAtLeast(Level.V0_3)
          && !(ownView ? forced : force == Force.ADMINISTRATORS)) {
        warnings.add(
            "%s stays stopped until team %s resumes it (or %s forces the rollback)"
                .formatted(
                    view.id(), view.definition().team(), ownView ? "it" : "an administrator"));
      } else {
        resumes.add(view.id());
      }
    }

    if (level != Level.V0_2) {
      warnings.addAll(GateVerdict.findingsAgainst(catalog, model.version(target), level));
    }
    // A rehearsal meets such a key only by chance.
    if (refusesUnknown(model, target) && !refusesUnknown(model, holder)) {
      warnings.add(
          "version %d refuses keys that no table knows, which the holder scores".formatted(target));
    }
    return new RollbackReadiness(
        model,
        alias,
        target,
        List.copyOf(resumes),
        List.copyOf(missing),
        refusals,
        List.copyOf(warnings));
  }

  private static Collection<View> stoppedViews(List<Feature> pinned) {
    Map<ViewId, View> stopped = new LinkedHashMap<>();
    pinned.stream()
        .map(Feature::view)
        .filter(view -> !view.computing())
        .forEach(view -> stopped.put(view.id(), view));
    return stopped.values();
  }

  private static boolean refusesUnknown(Model model, int version) {
    return model.version(version).spec().unknownEntity() == ModelSpec.UnknownEntity.REFUSE;
  }

  private static Set<String> missingFeeds(FeatureHealth health, List<Feature> pinned) {
    Set<String> missing = new LinkedHashSet<>();
    for (Feature feature : pinned) {
      View view = feature.view();
      Stream.ofNullable(health.unavailable(feature)).forEach(missing::add);
      if (view.tableId() != View.NO_TABLE) {
        // An aggregated view is computed from its source even while it is stopped.
        String stopped = view.definition() instanceof StoredView ? health.stopped(view) : null;
        Stream.of(stopped, health.overdue(view.tableId()))
            .filter(Objects::nonNull)
            .forEach(
                problem -> missing.add("the feed of " + view.id() + " is missing: " + problem));
      }
    }
    return missing;
  }

  /** Every version that a rollback of the alias may name. */
  public static List<Integer> targetsOf(Alias alias) {
    return AliasRules.fitTargets(alias);
  }
}
