package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.View;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureRef;
import dev.furrow.features.Plan;
import dev.furrow.features.PlanPart;
import dev.furrow.server.http.Disclosures;
import dev.furrow.server.http.Disclosures.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Logs each restricted value of a plan under the key that it belongs to, and under no other. */
public record PlanGrants(Disclosures log, Grant whole, Catalog catalog, Plan plan) {
  /** Completes once all are stored. Never blocks. */
  public CompletableFuture<Void> record(EntityKey subject, Others found) {
    if (whole.restrictions().isEmpty()) {
      return log.record(whole, subject);
    }
    if (!plan.hasParts()) {
      return log.record(whole.forKeysOf(subjectType()), subject);
    }
    List<CompletableFuture<Void>> stored = new ArrayList<>();
    forEach(
        Stream.of(subject),
        List.of(found),
        (grant, keys) -> keys.forEach(key -> stored.add(log.record(grant, key))));
    return CompletableFuture.allOf(stored.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns once all are stored. */
  public void recordAll(Stream<EntityKey> subjects, List<Others> found) {
    if (!whole.restrictions().isEmpty()) {
      forEach(subjects, found, log::recordAll);
    }
  }

  private void forEach(
      Stream<EntityKey> subjects, List<Others> found, BiConsumer<Grant, Stream<EntityKey>> action) {
    List<Feature> derived =
        catalog.pinned(plan.refs()).stream()
            .filter(feature -> feature.view().tableId() == View.NO_TABLE)
            .filter(feature -> !Restrictions.onOwn(catalog, feature.view().id()).isEmpty())
            .toList();
    List<Restrictions.Rule> onlyOfParts = new ArrayList<>();
    for (int index = 0; index < plan.parts().size(); index++) {
      int number = index;
      PlanPart part = plan.parts().get(number);
      String type = String.join("|", part.keyColumns());
      Restrictions own = onKey(type, part.refs(), derived);
      onlyOfParts.addAll(own.rules());
      action.accept(
          grantOf(type, own.rules()),
          found.stream().flatMap(one -> Stream.ofNullable(one.keys().get(number))));
    }
    if (plan.subject() instanceof String type && plan.hasParts()) {
      onlyOfParts.removeAll(onKey(type, plan.ownFeatures(catalog), derived).rules());
    }
    action.accept(
        grantOf(
            subjectType(),
            whole.restrictions().rules().stream()
                .filter(rule -> !onlyOfParts.contains(rule))
                .toList()),
        subjects);
  }

  /** Those of the features that are read for one key, and of its type's views that use them. */
  private Restrictions onKey(String type, List<FeatureRef> read, List<Feature> derived) {
    Set<FeatureRef> refs = Set.copyOf(read);
    return derived.stream()
        .filter(feature -> feature.view().entity().equals(type))
        .filter(
            feature ->
                catalog.pinned(List.of(feature.ref())).stream()
                    .anyMatch(used -> refs.contains(used.ref())))
        .map(feature -> Restrictions.onOwn(catalog, feature.view().id()))
        .reduce(Restrictions.on(catalog, read), Restrictions::and);
  }

  private String subjectType() {
    String named = plan.subject() != null ? plan.subject() : whole.keyType();
    return named != null
        ? named
        : Objects.requireNonNullElse(catalog.findEntityOf(plan.refs()), Grant.ANY_TYPE);
  }

  private Grant grantOf(String keyType, List<Restrictions.Rule> rules) {
    return new Grant(
        whole.recipient(), whole.way(), new Restrictions(rules), whole.asOf(), keyType);
  }
}
