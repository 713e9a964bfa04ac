package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.FeatureDays;
import dev.furrow.core.Ago;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LocalDays;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sorts the features that a plan does not read for its subject into {@link PlanPart}s. */
final class PartsBuilder {
  /** Each is a call to a shard, for every request. */
  private static final int MAX_PARTS = 64;

  /** Its days are those of the definition, so that every node and edition has the same parts. */
  private record Role(
      List<String> keyColumns, PlanPart.@Nullable Link link, Ago ago, LocalDays days) {}

  private record Draft(int number, List<FeatureRef> refs, List<Integer> places) {}

  private final Catalog catalog;
  private final Map<Role, Draft> drafts = new LinkedHashMap<>();

  PartsBuilder(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Has a feature of one key gathered to a place, and says where among the parts it is. */
  PlanPart.Link add(FeatureRef ref, PlanPart.@Nullable Link link, int place) {
    FeatureDays days = daysOf(ref, ref.ago());
    Role role =
        new Role(
            catalog.keyTypes(List.of(ref.plain())),
            link,
            ref.ago(),
            Objects.requireNonNullElse(days.defined(), LocalDays.UTC));
    Draft draft =
        drafts.computeIfAbsent(
            role, _ -> new Draft(drafts.size(), new ArrayList<>(), new ArrayList<>()));
    if (drafts.size() > MAX_PARTS) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE,
          "one read takes at most %d combinations of entity type, `via` and `ago`"
              .formatted(MAX_PARTS));
    }
    draft.refs().add(ref.plain());
    draft.places().add(place);
    return new PlanPart.Link(ref, draft.number(), draft.refs().size() - 1);
  }

  /** Each comes after the part that has its link. */
  List<PlanPart> build(PlanCompiler.Detail detail) {
    return drafts.entrySet().stream()
        .map(one -> build(one.getKey(), one.getValue(), detail))
        .toList();
  }

  private PlanPart build(Role role, Draft draft, PlanCompiler.Detail detail) {
    Map<FeatureDays, Integer> calendars = new LinkedHashMap<>();
    List<Integer> calendarOf = new ArrayList<>();
    for (FeatureRef ref : draft.refs()) {
      calendarOf.add(calendars.computeIfAbsent(daysOf(ref, role.ago()), _ -> calendars.size()));
    }
    String spec = PlanPart.specOf(detail, draft.refs());
    return new PlanPart(
        role.keyColumns(),
        role.link(),
        role.ago(),
        List.copyOf(calendars.keySet()),
        List.copyOf(calendarOf),
        List.copyOf(draft.refs()),
        draft.places().stream().mapToInt(i -> i).toArray(),
        spec,
        PlanPart.digestOf(spec));
  }

  private FeatureDays daysOf(FeatureRef ref, Ago ago) {
    Feature feature = catalog.feature(ref);
    return feature.goesByZone(ago) ? feature.days() : FeatureDays.UTC;
  }
}
