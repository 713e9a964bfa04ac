package dev.furrow.features.fold;

import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Condition;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.Types;
import dev.furrow.features.fold.CheckpointLayout.Reading;
import dev.furrow.store.Summary;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that one pass over an entity's events computes: measures, by window. */
public final class FoldPlan {

  static final FoldPlan EMPTY = new Builder().build();

  private static final int MAX_LAYOUTS = 64;

  private final Columns columns;
  private final Circuit circuit;
  private final Window[] windows;

  private final Steps[] steps;
  private final long[] emptyCells;
  private final int setCount;

  /** For the cell of each set of strings, their column. */
  private final Int2ObjectMap<Expr> textColumns = new Int2ObjectOpenHashMap<>();

  private final List<Partials.Need> partials;

  private final Map<CheckpointLayout, Reading[]> readings = new ConcurrentHashMap<>();

  /** Nearly always there is one layout, and this spares the map. Threads may race on it. */
  private Recent recent = new Recent(CheckpointLayout.EMPTY, new Reading[0]);

  /** Likewise for summaries, of which the old and the new are in use while a node replaces them. */
  private final SummaryLayout.@Nullable Use[] summaryUses = new SummaryLayout.Use[2];

  private record Recent(CheckpointLayout layout, Reading[] readings) {}

  private FoldPlan(Builder builder) {
    columns = builder.columns;
    circuit = builder.circuit.build();
    windows = builder.slots.keySet().toArray(Window[]::new);
    steps =
        builder.slots.values().stream()
            .map(group -> Steps.filtering(List.copyOf(group.values())))
            .toArray(Steps[]::new);
    emptyCells = new long[builder.cellCount];
    int sets = 0;
    List<Partials.Need> needs = new ArrayList<>();
    for (int window = 0; window < steps.length; window++) {
      for (Slot slot : steps[window].slots()) {
        if (slot.kind() == Measure.Kind.DISTINCT) {
          emptyCells[slot.cell()] = sets++;
          if (slot.measure().column().type().equals(FieldType.STRING)) {
            textColumns.put(slot.cell(), slot.measure().column());
          }
        } else if (slot.kind().accumulator instanceof Collector) {
          emptyCells[slot.cell()] = needs.size();
          needs.add(new Partials.Need(slot.measure(), window));
        } else {
          emptyCells[slot.cell()] = slot.kind().accumulator.empty();
        }
      }
    }
    setCount = sets;
    partials = List.copyOf(needs);
  }

  /** The column whose strings the set in a cell holds, or null if it holds numbers. */
  @Nullable Expr textsOf(int cell) {
    return textColumns.get(cell);
  }

  List<Partials.Need> partials() {
    return partials;
  }

  /** See {@link Footprint}. */
  public void addUsedTo(List<Object> used) {
    used.addAll(List.of(this, windows, steps, emptyCells, summaryUses));
    used.addAll(List.of(windows));
    columns.addUsedTo(used);
    circuit.addUsedTo(used);
    for (Steps ofWindow : steps) {
      ofWindow.addUsedTo(used);
    }
  }

  /** The earliest event time that a read at {@code time} needs. */
  public long start(long time) {
    long start = time;
    for (Window window : windows) {
      start = Math.min(start, window.start(time));
    }
    return start;
  }

  /** For each window, where a layout holds its measures. */
  Reading[] readingsOf(CheckpointLayout layout) {
    Recent known = recent;
    if (!known.layout().equals(layout)) {
      if (readings.size() > MAX_LAYOUTS) {
        readings.clear();
      }
      known = new Recent(layout, readings.computeIfAbsent(layout, this::findReadings));
      recent = known;
    }
    return known.readings();
  }

  /** Whether a summary has all of its measures. */
  public boolean canUse(Summary summary) {
    return useOf(summary).isComplete();
  }

  SummaryLayout.Use useOf(Summary summary) {
    SummaryLayout layout = SummaryLayout.of(summary);
    for (SummaryLayout.Use known : summaryUses) {
      if (known != null && known.layout().equals(layout)) {
        return known;
      }
    }
    SummaryLayout.Use use = layout.useFor(this);
    summaryUses[1] = summaryUses[0];
    summaryUses[0] = use;
    return use;
  }

  private Reading[] findReadings(CheckpointLayout layout) {
    return IntStream.range(0, windows.length)
        .mapToObj(window -> layout.readingOf(steps[window].slots(), windows[window].reach()))
        .toArray(Reading[]::new);
  }

  Columns columns() {
    return columns;
  }

  Circuit circuit() {
    return circuit;
  }

  Window[] windows() {
    return windows;
  }

  Steps steps(int window) {
    return steps[window];
  }

  boolean has(Measure.Kind kind) {
    return Stream.of(steps)
        .flatMap(one -> one.slots().stream())
        .anyMatch(slot -> slot.kind() == kind);
  }

  /** The cells of a fold over no rows. */
  long[] emptyCells() {
    return emptyCells;
  }

  int setCount() {
    return setCount;
  }

  /** Collects measures, and keeps one of each per window. */
  public static final class Builder {
    private final Columns columns = new Columns();
    private final CircuitBuilder circuit = new CircuitBuilder(columns);
    private final Map<Window, Map<Measure, Slot>> slots = new LinkedHashMap<>();
    private int cellCount;

    /** Adds a measure, and returns its first cell in the {@link Fold}. */
    public int add(Measure measure, Window window) {
      return slot(measure, window).cell();
    }

    Slot slot(Measure measure, Window window) {
      return slots
          .computeIfAbsent(window, _ -> new LinkedHashMap<>())
          .computeIfAbsent(measure, this::newSlot);
    }

    public FoldPlan build() {
      return new FoldPlan(this);
    }

    private Slot newSlot(Measure measure) {
      int cell = cellCount;
      cellCount += measure.kind().accumulator.cells();
      // A filter mostly ends by asking that the aggregated field is not null. That is the same for
      // a whole run of steps, and left to the circuit it would take a gate for each.
      Condition rows = measure.rows();
      int column =
          measure.kind().accumulator.readsValues() ? columns.use(measure.column()) : Slot.NO_COLUMN;
      if (rows instanceof Condition.All(List<Condition> parts)
          && parts.size() == 2
          && parts.getLast() instanceof Condition.Present(Expr field)
          && !field.equals(Measure.EVENT_TIME)
          && (column == Slot.NO_COLUMN || field.equals(measure.column()))) {
        rows = parts.getFirst();
        column = columns.use(field);
      }
      return new Slot(
          measure.kind(),
          circuit.filter(rows),
          column,
          cell,
          Types.orderMask(measure.column().type()),
          measure);
    }
  }
}
