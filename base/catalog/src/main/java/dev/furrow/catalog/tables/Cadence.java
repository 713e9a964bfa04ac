package dev.furrow.catalog.tables;

import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How often a batch table is loaded. One that states no max lag is judged by this.
 *
 * @param interval by how many microseconds a load usually moves the view's end
 * @param established whether enough loads have shown that, or else it is a guess
 */
public record Cadence(long interval, boolean established) {
  static final Cadence NONE = new Cadence(Times.NEVER, false);
  public static final Cadence NIGHTLY = new Cadence(Times.DAY, false);

  private static final int RECENT_STEPS = 7;
  private static final int STEPS_TO_ESTABLISH = 2;

  /** A first load may hold years of history, and yet be followed by one a night. */
  private static final long LONGEST_FIRST_GUESS = 7 * Times.DAY;

  /** Imports bring history, so they say nothing of the job that keeps the view current. */
  static Cadence of(Extent.Batches batches) {
    List<Long> steps = new ArrayList<>();
    long end = Times.BEGINNING;
    long movedAt = Times.BEGINNING;
    for (Load load : batches.served()) {
      long to = load.state().range().to();
      if (load.state().kind() == LoadState.Kind.LOAD && to > end) {
        long publishedAt = load.state().publishedAt();
        if (end != Times.BEGINNING && !isBackfill(to - end, publishedAt - movedAt)) {
          steps.add(to - end);
        }
        end = to;
        movedAt = publishedAt;
      }
    }
    if (steps.isEmpty()) {
      return guess(batches);
    }
    List<Long> recent = steps.reversed().stream().limit(RECENT_STEPS).sorted().toList();
    boolean established = recent.size() >= STEPS_TO_ESTABLISH;
    long median = recent.get((recent.size() - 1) / 2);
    return new Cadence(Math.max(median, established ? Times.HOUR : Times.DAY), established);
  }

  /** History that is loaded month by month in one sitting is no sign of a monthly job. */
  private static boolean isBackfill(long step, long waited) {
    return step > LONGEST_FIRST_GUESS && waited < step / 2;
  }

  private static Cadence guess(Extent.Batches batches) {
    return Stream.concat(batches.served().stream(), batches.simulated().stream())
        .filter(load -> load.state().ownsRange())
        .map(load -> load.state().range())
        .reduce((newest, next) -> next.to() > newest.to() ? next : newest)
        .map(Cadence::guess)
        .orElse(NONE);
  }

  private static Cadence guess(TimeRange newest) {
    long length = newest.to() - Math.max(newest.from(), newest.to() - LONGEST_FIRST_GUESS);
    return new Cadence(Math.max(length, Times.DAY), false);
  }

  /** Whether a view whose newest load ended this long ago has missed a load. */
  public boolean isLate(long age) {
    return age / 2 > interval;
  }
}
