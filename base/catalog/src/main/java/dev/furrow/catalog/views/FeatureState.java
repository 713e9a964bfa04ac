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
 * @param days those of an aggregate's source when it was defined. Absent before release 0.5.0.
 */
public record FeatureState(
    @Micros long definedAt,
    @Micros long publishedAt,
    int lastField,
    List<FeatureRef> uses,
    @Nullable LocalDays days) {
  public FeatureState {
    uses = List.copyOf(uses);
  }

  public FeatureState published(long time) {
    return new FeatureState(definedAt, Math.min(publishedAt, time), lastField, uses, days);
  }
}
