package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Durations;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A hop rounds in UTC, and a batch source's windows end at its own midnight. Where that lies on
 * either side of UTC's in the course of a year, a week has six or eight days across the change.
 */
final class DailyHops {
  private DailyHops() {}

  /** Throws if an apply brings such a hop and such a source together. */
  static void check(Deliberation deliberation, Catalog after) {
    if (!deliberation.since(Level.V0_5)) {
      return;
    }
    List<String> problems = new ArrayList<>();
    for (View view : after.views()) {
      if (view.definition() instanceof AggregatedView aggregated
          && !after.isRetired(view.id().toString())
          && changesDay(after.table(view.tableId()), deliberation.time)) {
        Table source = after.table(view.tableId());
        boolean didBefore =
            deliberation.catalog.findTable(source.id()) instanceof Table before
                && changesDay(before, deliberation.time);
        for (Aggregate feature : aggregated.features()) {
          FeatureRef ref = new FeatureRef(view.id(), feature.name());
          if (feature.hop() instanceof Duration hop
              && feature.window() instanceof Duration window
              && Times.of(hop) % Times.DAY == 0
              && !(didBefore && deliberation.catalog.findFeature(ref) != null)) {
            problems.add(
                "%s would gain or lose a day when the clocks of %s change, since its hop rounds in UTC; for rows dated at midnight write `window: %s` and no hop, and for others just leave the hop out"
                    .formatted(
                        ref,
                        source.schema().timeRules().zone(),
                        Durations.format(window.plusHours(12))));
          }
        }
      }
    }
    Deliberation.failFor(ErrorCode.BAD_INPUT, "nothing was applied", problems);
  }

  private static boolean changesDay(Table source, long now) {
    return source.isBatchSource()
        && source.schema().timeRules().zone() instanceof String zone
        && LongStream.rangeClosed(-26, 26)
                .mapToObj(
                    weeks -> Instant.ofEpochSecond((now + weeks * 7 * Times.DAY) / Times.SECOND))
                .map(time -> ZoneId.of(zone).getRules().getOffset(time).getTotalSeconds() > 0)
                .distinct()
                .count()
            > 1;
  }
}
