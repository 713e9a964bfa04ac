package dev.furrow.catalog.tables;

import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the loads of a batch source reach.
 *
 * @param servedEnd the end of the newest one that serving had, or {@link Times#BEGINNING}
 * @param simulated what the later imports add in a training set
 * @param inOrder whether those arrive by event time, so that a window ends where the first row is
 *     still to come. In snapshots from before release 0.5.0 each arrives by itself, and by the
 *     event time that is read.
 */
record LoadedSoFar(long servedEnd, List<Imported> simulated, boolean inOrder) {
  /** Event times whose rows come from one import. */
  record Imported(TimeRange range, @Nullable Duration delay, @Nullable LoadSchedule schedule) {
    /** Each of the loads that it stands for arrives so long after its end. */
    long arrivedBy(long asOf) {
      long due = asOf - (delay == null ? 0 : Times.of(delay));
      return schedule == null ? due : schedule.startOfLoadWith(due);
    }

    boolean isKnownAt(long asOf) {
      return delay != null && (schedule != null || arrivedBy(asOf) >= range.to());
    }
  }

  static LoadedSoFar of(Extent.Batches batches, boolean inOrder) {
    Coverage served = Extent.Batches.rangesOf(batches.served());
    List<Imported> simulated = new ArrayList<>();
    Coverage taken = served;
    for (Load load : batches.simulated().reversed()) {
      TimeRange range = load.state().range();
      for (TimeRange own : inOrder ? taken.gaps(range) : List.of(range)) {
        simulated.add(new Imported(own, load.state().availableAfter(), load.schedule()));
      }
      taken = taken.plus(range);
    }
    simulated.sort(Comparator.comparingLong(part -> part.range().from()));
    return new LoadedSoFar(served.end(), List.copyOf(simulated), inOrder);
  }

  /** The end that a read of an event time meets at an acceptance time. */
  long endFor(long time, long asOf) {
    return endAt(inOrder ? asOf : time);
  }

  /** A simulated import has arrived only as far as its rows were available. */
  long endAt(long asOf) {
    long end = servedEnd;
    for (int i = 0; i < simulated.size(); i++) {
      TimeRange range = simulated.get(i).range();
      long arrived = simulated.get(i).arrivedBy(asOf);
      if (arrived > range.from()) {
        end = Math.max(end, Math.min(arrived, range.to()));
      }
      if (inOrder && end < range.to()) {
        break;
      }
    }
    return end;
  }

  /** An import has the rows at a simulated load's end, which serving got only with the next. */
  long lastSimulated(long asOf) {
    long end = endAt(asOf);
    return inOrder && end > servedEnd ? end - 1 : Times.NEVER;
  }

  /**
   * Whether a window has imported times that had not arrived. An import of an earlier release does
   * not say how far they had.
   */
  boolean mayCutShort(Needed window, long asOf) {
    for (int i = 0; inOrder && i < simulated.size(); i++) {
      Imported part = simulated.get(i);
      long first = Math.max(window.first(), part.range().from());
      if (part.isKnownAt(asOf) || part.range().to() <= servedEnd) {
        first = Math.max(first, part.arrivedBy(asOf) + 1);
      }
      if (first <= window.last() && first < part.range().to()) {
        return true;
      }
    }
    return false;
  }
}
