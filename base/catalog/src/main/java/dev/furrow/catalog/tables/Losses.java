package dev.furrow.catalog.tables;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;
import java.util.function.Function;

/**
 * What a table's gaps leave missing at one acceptance time, once its loads are laid over them.
 *
 * @param refused the event times that no answer may depend on
 * @param all those, and the ones that are accepted, which make an answer degraded
 * @param lasting those of all whose rows may still give a view's values at later times
 */
public record Losses(Coverage refused, Coverage all, Coverage lasting) {
  public static final Losses NONE = new Losses(Coverage.NONE, Coverage.NONE, Coverage.NONE);

  /**
   * @param filled the event times in which loads make up for a gap
   * @param span of the loads, outside which there is no hole between them
   * @param asOf rows that were streamed by then count
   * @param knownAt what had been found or accepted by then counts
   */
  static Losses of(
      List<Gap> gaps, Function<Gap, Coverage> filled, TimeRange span, long asOf, long knownAt) {
    Coverage refused = Coverage.NONE;
    Coverage all = Coverage.NONE;
    Coverage lasting = Coverage.NONE;
    for (Gap gap : gaps) {
      Gap.Version version = gap.at(knownAt);
      if (version != null && version.lostAfter() < asOf && asOf < gap.closedAt()) {
        TimeRange range = gap.mayLack(asOf, knownAt);
        if (gap.cause() == Gap.Cause.UNLOADED) {
          range =
              new TimeRange(Math.max(range.from(), span.from()), Math.min(range.to(), span.to()));
        }
        Coverage missing = filled.apply(gap).lacking(range);
        all = all.plus(missing);
        lasting = gap.key().startsWith(Gap.THINNED) ? lasting : lasting.plus(missing);
        TimeRange ahead = new TimeRange(version.range().to(), Times.NEVER);
        refused = refused.plus(missing.minus(version.accepted()).minus(ahead));
      }
    }
    return all.isEmpty() ? NONE : new Losses(refused, all, lasting);
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }
}
