package dev.furrow.features.fold;

import dev.furrow.catalog.views.Window;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The measures that a table's summaries should hold, ready to be computed. */
public final class SummaryPlan {
  /**
   * An entity with fewer is seldom scored, so writing its records would cost more than it saves.
   */
  private static final int LEAST_ROWS = 128;

  /** With fewer, a record would be large beside them. */
  private static final int LEAST_ROWS_PER_MEASURE = 2;

  record OfWindow<T>(Window window, T part) {}

  private final FoldPlan plan;
  private final List<OfWindow<PackedSlots>> pages = new ArrayList<>();
  private final List<OfWindow<Slot>> picks = new ArrayList<>();
  private final int[] fields;
  private final byte[] layout;

  /**
   * Takes every measure of a plan.
   *
   * @param fields those that its filters and aggregates name
   */
  public SummaryPlan(FoldPlan plan, int[] fields) {
    this.plan = plan;
    this.fields = fields.clone();
    List<CheckpointLayout> layouts = new ArrayList<>();
    for (int window = 0; window < plan.windows().length; window++) {
      Window own = plan.windows()[window];
      List<Slot> slots = plan.slots(window);
      CheckpointLayout.Builder pageByPage = new CheckpointLayout.Builder();
      for (int first = 0; first < slots.size(); first += Page.MAX_WORDS) {
        List<Slot> page = slots.subList(first, Math.min(slots.size(), first + Page.MAX_WORDS));
        pages.add(new OfWindow<>(own, PackedSlots.readingInOrder(page)));
        pageByPage.addPage(own.reach(), page.stream().map(Slot::measure).toList());
      }
      layouts.add(pageByPage.build());
      slots.stream()
          .filter(slot -> slot.kind().accumulator.mayNameRows())
          .forEach(slot -> picks.add(new OfWindow<>(own, slot)));
    }
    layout = SummaryLayout.encode(plan.windows(), layouts);
  }

  /** The earliest event time that a read at {@code time} needs. */
  public long start(long time) {
    return Stream.of(plan.windows())
        .mapToLong(window -> start(window, time))
        .reduce(time, Math::min);
  }

  public static long start(Window window, long time) {
    return window.start(window.end(time, Times.NEVER));
  }

  public SummaryWriter.Order order(long asOf, List<TimeRange> serves, @Nullable Summary base) {
    return new SummaryWriter.Order(
        asOf,
        start(serves.getFirst().from()),
        serves,
        fields,
        layout,
        base,
        base == null ? 0 : base.foreseenLoad());
  }

  /** How many rows an entity needs to be worth a record. */
  public long leastRows() {
    return Math.max(
        LEAST_ROWS,
        (long) LEAST_ROWS_PER_MEASURE
            * pages.stream().mapToInt(page -> page.part.slots().size()).sum());
  }

  FoldPlan foldPlan() {
    return plan;
  }

  List<OfWindow<PackedSlots>> pages() {
    return pages;
  }

  /** The measures that may name rows, which the record must then keep. */
  List<OfWindow<Slot>> picks() {
    return picks;
  }
}
