package dev.furrow.catalog;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;

/**
 * The ids, versions and epochs that lost entries may have given out. Someone may still hold one, so
 * it must never name anything else.
 *
 * @param ofNewModels whether they include versions of models that the catalog had never heard of
 */
public record LostNumbers(int through, boolean ofNewModels) {
  private static final long PER_LOSS = 1_000_000;

  /** The seconds set two restores of one backup apart, since the later one has lost more. */
  static LostNumbers in(List<TimeRange> lost, boolean ofNewModels) {
    long through =
        lost.stream()
            .mapToLong(times -> PER_LOSS + (times.to() - times.from()) / Times.SECOND)
            .sum();
    return new LostNumbers(Math.toIntExact(through), ofNewModels);
  }
}
