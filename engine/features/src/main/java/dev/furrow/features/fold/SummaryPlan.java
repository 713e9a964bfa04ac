package dev.furrow.features.fold;

import dev.furrow.core.TimeRange;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The measures that a table's summaries should hold, ready to be computed. */
public final class SummaryPlan {
  /**
   * An entity with fewer is seldom scored, so writing its records would cost more than it saves.
   */
  private static final int LEAST_ROWS = 128;

  /** With fewer, a record would be large beside them. */
  private static final int LEAST_ROWS_PER_MEASURE = 2;

  private final FoldPlan plan;
  private final List<PackedSlots> pages = new ArrayList<>();
  private final List<Slot> picks = new ArrayList<>();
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
      List<Slot> slots = plan.slots(window);
      CheckpointLayout.Builder pageByPage = new CheckpointLayout.Builder();
      for (int first = 0; first < slots.size(); first += Page.MAX_WORDS) {
        List<Slot> page = slots.subList(first, Math.min(slots.size(), first + Page.MAX_WORDS));
        pages.add(PackedSlots.readingInOrder(page));
        pageByPage.addPage(
            plan.windows()[window].reach(), page.stream().map(Slot::measure).toList());
      }
      layouts.add(pageByPage.build());
      slots.stream().filter(slot -> slot.kind().accumulator.mayNameRows()).forEach(picks::add);
    }
    layout = SummaryLayout.encode(plan.windows(), layouts);
  }

  /** The earliest event time that a read at {@code time} needs. */
  public long start(long time) {
    return plan.start(time);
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
        (long) LEAST_ROWS_PER_MEASURE * pages.stream().mapToInt(page -> page.slots().size()).sum());
  }

  FoldPlan foldPlan() {
    return plan;
  }

  List<PackedSlots> pages() {
    return pages;
  }

  /** The measures that may name rows, which the record must then keep. */
  List<Slot> picks() {
    return picks;
  }
}
