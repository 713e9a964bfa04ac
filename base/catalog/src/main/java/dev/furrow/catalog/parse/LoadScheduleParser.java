package dev.furrow.catalog.parse;

import dev.furrow.catalog.tables.LoadSchedule;
import dev.furrow.core.Times;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads a batch source's {@code load_every} and {@code load_ends_at}. */
final class LoadScheduleParser {
  private LoadScheduleParser() {}

  static @Nullable LoadSchedule parse(Element source) {
    long endsAt = source.optional("load_ends_at").map(Element::time).orElse(Times.NEVER);
    if (endsAt == Times.NEVER && source.optional("load_every").isEmpty()) {
      return null;
    }
    Element given = source.required("load_every");
    if (given.text().equals(LoadSchedule.MONTH)) {
      return new LoadSchedule(null, endsAt, null);
    }
    Duration every = given.positiveDuration();
    if (endsAt == Times.NEVER && Times.DAY % Times.of(every) != 0) {
      throw given.error(
          "such loads don't end at each midnight, so give the end of any one as `load_ends_at`");
    }
    return new LoadSchedule(every, endsAt, null);
  }
}
