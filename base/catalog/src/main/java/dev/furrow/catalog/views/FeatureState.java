package dev.furrow.catalog.views;

import dev.furrow.core.FeatureRef;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Micros;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the registry knows of a feature beyond its definition.
 *
 * @param publishedAt when its backfill was published; {@code definedAt} if it needs none
 * @param lastField the highest index among the fields that it reads, which decides its coverage
 * @param uses the features that a derived feature's expression names
 * @param days those of its table when it was defined. An aggregate has them from release 0.5.0 on,
 *     and a stored feature from 0.6.0.
 * @param partZones if it takes parts of a time, the zones that its tables had when it was defined.
 *     Absent before release 0.6.0, and if they had none: such parts are UTC's.
 */
public record FeatureState(
    @Micros long definedAt,
    @Micros long publishedAt,
    int lastField,
    List<FeatureRef> uses,
    @Nullable LocalDays days,
    @Nullable List<LocalDays> partZones) {
  public FeatureState {
    uses = List.copyOf(uses);
  }

  public FeatureState published(long time) {
    return new FeatureState(
        definedAt, Math.min(publishedAt, time), lastField, uses, days, partZones);
  }

  public FeatureState withDays(LocalDays zone) {
    return new FeatureState(definedAt, publishedAt, lastField, uses, zone, partZones);
  }

  /** Its {@link #partZones}, by the rules that hold at an acceptance time. */
  public List<LocalDays> partZonesAt(Calendars calendars, long asOf) {
    return partZones == null
        ? List.of()
        : partZones.stream()
            .map(zone -> calendars.rulesOf(zone, Math.max(asOf, definedAt)))
            .toList();
  }
}
