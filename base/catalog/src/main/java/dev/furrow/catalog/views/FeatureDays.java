package dev.furrow.catalog.views;

import dev.furrow.core.Ago;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that decides, with the {@link Calendars}, whose days a feature counts.
 *
 * @param defined see {@link FeatureState#days}
 */
public record FeatureDays(int tableId, long definedAt, @Nullable LocalDays defined) {
  public static final FeatureDays UTC = new FeatureDays(View.NO_TABLE, Times.BEGINNING, null);

  /** Null if it has no zone at that acceptance time. */
  public @Nullable LocalDays at(Calendars calendars, long asOf) {
    LocalDays days = defined != null ? defined : adopted(calendars, asOf);
    return days == null ? null : calendars.rulesOf(days, Math.max(asOf, definedAt));
  }

  /** The event time that lies a span earlier, for a read at an acceptance time. */
  public long minus(long time, Ago span, Calendars calendars, long asOf) {
    return span.before(time, Objects.requireNonNullElse(at(calendars, asOf), LocalDays.UTC));
  }

  private @Nullable LocalDays adopted(Calendars calendars, long asOf) {
    for (Calendars.Adoption one : calendars.adoptions()) {
      if (one.tableId() == tableId && definedAt < one.since() && one.since() <= asOf) {
        return one.days();
      }
    }
    return null;
  }
}
