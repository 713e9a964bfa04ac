package dev.furrow.features.fold;

import dev.furrow.catalog.views.Window;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.features.fold.SummaryPlan.OfWindow;
import dev.furrow.store.Block;
import dev.furrow.store.StoreReader;
import dev.furrow.store.SummaryWriter;
import dev.furrow.store.bytes.Buffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes an entity's records in the summaries of a {@link SummaryPlan}. It belongs to one thread.
 */
public final class Summariser {
  /** An entity with longer edges than this reads less from its runs, with their checkpoints. */
  private static final int MAX_KEPT_ROWS = 16 << 10;

  private final SummaryPlan plan;
  private final List<TimeRange> serves;
  private final SummaryWriter writer;
  private final Fold fold = new Fold();
  private final KeptRows kept = new KeptRows(fold);
  private final LargeSets largeSets = new LargeSets();
  private final Page page = new Page();
  private final Buffer notes = new Buffer();
  private final long[] starts;

  /** By their end. All windows of whole months have the same as a rule. */
  private final Map<Long, PastMonths> months = new HashMap<>();

  private final Set<Long> foldedMonths = new HashSet<>();

  public Summariser(SummaryPlan plan, List<TimeRange> serves, SummaryWriter writer) {
    this.plan = plan;
    this.serves = serves;
    this.writer = writer;
    starts = serves.stream().mapToLong(times -> plan.start(times.from())).toArray();
    fold.saveFor(kept::rankOf, largeSets);
  }

  /**
   * Takes the slices that a reader has found. The last summary's windows start latest, so it is
   * folded first, and each one before it only adds an edge.
   */
  public void write(StoreReader reader, int slices, Checkpoint.Source checkpoints) {
    Window[] windows = plan.foldPlan().windows();
    fold.begin(plan.foldPlan(), i -> pagesStart(windows[i], serves.getLast()));
    foldedMonths.clear();
    for (int i = slices - 1; i >= 0; i--) {
      fold.add(reader.slice(i));
    }
    try {
      fold.finishAtOnce(checkpoints);
      for (int summary = serves.size() - 1; summary >= 0; summary--) {
        TimeRange times = serves.get(summary);
        fold.extend(i -> pagesStart(windows[i], times));
        foldMonths(times, checkpoints);
        if (!choose(times, starts[summary])) {
          return;
        }
        kept.writeTo(writer);
        writeNotes(times);
        writer.write(summary, notes.bytes(), notes.size());
      }
    } catch (FoldAllowance.Exceeded _) {
      // The entity goes without the other records.
    } finally {
      fold.release();
      months.values().forEach(past -> past.results().release());
    }
  }

  private static long pagesStart(Window window, TimeRange times) {
    return endsEarly(window, times) ? Times.NEVER : SummaryLayout.edgeEnd(window, times);
  }

  private static boolean endsEarly(Window window, TimeRange times) {
    return SummaryLayout.pagesEnd(window, times) != Times.NEVER;
  }

  private void foldMonths(TimeRange times, Checkpoint.Source checkpoints) {
    for (Window window : plan.foldPlan().windows()) {
      long end = SummaryLayout.pagesEnd(window, times);
      if (end != Times.NEVER && foldedMonths.add(end)) {
        months
            .computeIfAbsent(end, _ -> new PastMonths(kept::rankOf, largeSets))
            .fold(fold, times, end, checkpoints);
      }
    }
  }

  /** Null for a window that the record's own fold has. */
  private @Nullable PastMonths monthsOf(Window window, TimeRange times) {
    return months.isEmpty() ? null : months.get(SummaryLayout.pagesEnd(window, times));
  }

  /** Chooses the rows to keep, and returns whether they are few enough. */
  private boolean choose(TimeRange times, long start) {
    kept.clear();
    for (Window window : plan.foldPlan().windows()) {
      if (!endsEarly(window, times)) {
        kept.addBetween(window.start(times.from()), SummaryLayout.edgeEnd(window, times));
      }
    }
    for (OfWindow<Slot> pick : plan.picks()) {
      Accumulator picker = pick.part().kind().accumulator;
      if (monthsOf(pick.window(), times) instanceof PastMonths past) {
        picker.forEachNamedRow(
            past.results(), pick.part().cell(), place -> kept.add(past.originOf(place)));
      } else {
        picker.forEachNamedRow(fold, pick.part().cell(), kept::add);
      }
    }
    // Any one row shows that the entity is known. Every copy has the same newest one.
    long newest = lastOf(0);
    for (int slice = 1; slice < fold.sliceCount(); slice++) {
      long last = lastOf(slice);
      int byTime = Long.compare(timeOf(last), timeOf(newest));
      newest = (byTime != 0 ? byTime : fold.orderOfTied(last, newest)) > 0 ? last : newest;
    }
    if (timeOf(newest) >= start) {
      kept.add(newest);
    }
    return kept.size() <= MAX_KEPT_ROWS;
  }

  private long lastOf(int slice) {
    return Fold.place(slice, fold.sliceAt(Fold.place(slice, 0)).to() - 1);
  }

  private long timeOf(long place) {
    Block block = fold.sliceAt(place).block();
    // Most blocks are never read, since a checkpoint stands for them.
    return Fold.rowAt(place) == block.rows() - 1 ? block.maxTime() : block.time(Fold.rowAt(place));
  }

  private void writeNotes(TimeRange times) {
    notes.truncate(0);
    largeSets.beginRecord();
    notes.claim(Integer.BYTES * plan.pages().size());
    for (int number = 0; number < plan.pages().size(); number++) {
      notes.overwrite(Integer.BYTES * number, notes.size(), Integer.BYTES);
      OfWindow<PackedSlots> next = plan.pages().get(number);
      Fold results =
          monthsOf(next.window(), times) instanceof PastMonths past ? past.results() : fold;
      page.write(results, next.part(), notes);
    }
  }
}
