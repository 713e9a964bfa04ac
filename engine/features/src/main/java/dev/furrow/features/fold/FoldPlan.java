package dev.furrow.features.fold;

import dev.furrow.catalog.views.Window;
import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Condition;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.Types;
import dev.furrow.features.fold.CheckpointLayout.Reading;
import dev.furrow.store.Summary;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Everything that one pass over an entity's events computes: measures, by window. */
public final class FoldPlan {

  static final FoldPlan EMPTY = new Builder().build();

  private static final int MAX_LAYOUTS = 64;

  private final ColumnNumbers columns;
  private final Circuit circuit;
  private final Window[] windows;

  private final List<List<Slot>> slots;
  private final WindowSteps steps;
  private final int[] measuredFields;
  private final int[] otherFields;

  // The same again in two parts, of which a batch of narrow columns needs nothing else.
  private final NarrowSteps narrowSteps;
  private final WindowSteps otherSteps;

  private final int cellCount;

  /** The few cells that are not 0 over no rows, each followed by its value. */
  private final long[] presetCells;

  private final int setCount;
  private final boolean hasGroups;

  /** For the cell of each set of strings, their column. */
  private final Int2ObjectMap<Expr> textColumns = new Int2ObjectOpenHashMap<>();

  private final List<Partials.Need> partials;

  private final Map<CheckpointLayout, Reading[]> readings = new ConcurrentHashMap<>();

  /** Nearly always there is one layout, and this spares the map. Threads may race on it. */
  private Recent recent = new Recent(CheckpointLayout.EMPTY, new Reading[0]);

  // Likewise for summaries, of which the old and the new are in use while a node replaces them.
  private SummaryLayout.@Nullable Use newerUse;
  private SummaryLayout.@Nullable Use olderUse;

  private record Recent(CheckpointLayout layout, Reading[] readings) {}

  private FoldPlan(Builder builder) {
    columns = builder.columns;
    circuit = builder.circuit.build();
    windows = builder.slots.keySet().stream().map(Footprint::shared).toArray(Window[]::new);
    slots =
        builder.slots.values().stream()
            .map(group -> PackedSlots.filtering(List.copyOf(group.values())).slots())
            .toList();
    steps = WindowSteps.of(slots);
    measuredFields = builder.measuredFields.stream().toArray();
    otherFields =
        builder.fields.stream().filter(field -> !builder.measuredFields.get(field)).toArray();
    cellCount = builder.cellCount;
    long[] emptyCells = new long[cellCount];
    int sets = 0;
    List<Partials.Need> needs = new ArrayList<>();
    for (int window = 0; window < windows.length; window++) {
      for (Slot slot : slots.get(window)) {
        if (slot.kind() == Measure.Kind.DISTINCT) {
          emptyCells[slot.cell()] = sets++;
          if (slot.measure().column().type().equals(FieldType.STRING)) {
            textColumns.put(slot.cell(), slot.measure().column());
          }
        } else if (slot.kind().accumulator instanceof PartialMeasure) {
          emptyCells[slot.cell()] = needs.size();
          needs.add(new Partials.Need(slot.measure(), window));
        } else {
          emptyCells[slot.cell()] = slot.kind().accumulator.empty();
        }
      }
    }
    presetCells =
        IntStream.range(0, cellCount)
            .filter(cell -> emptyCells[cell] != 0)
            .boxed()
            .flatMapToLong(cell -> LongStream.of(cell, emptyCells[cell]))
            .toArray();
    setCount = sets;
    partials = List.copyOf(needs);
    hasGroups = needs.stream().anyMatch(need -> need.measure().kind() == Measure.Kind.LATEST);
    narrowSteps = new NarrowSteps(slots, cellCount);
    otherSteps =
        WindowSteps.of(
            slots.stream()
                .map(all -> all.stream().filter(slot -> !NarrowSteps.has(slot)).toList())
                .toList());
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
    used.addAll(List.of(this, windows, presetCells));
    narrowSteps.addUsedTo(used);
    columns.addUsedTo(used);
    circuit.addUsedTo(used);
    otherSteps.addUsedTo(used);
    if (newerUse instanceof SummaryLayout.Use use) {
      used.addAll(List.of(use, use.pages()));
      use.steps().addUsedTo(used);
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

  /** Whether a summary has all of its measures and fields. */
  public boolean canUse(Summary summary) {
    return useOf(summary).isComplete();
  }

  /** Whether it already knows where a summary has its measures. */
  public boolean hasMet(Summary summary) {
    return knownUseOf(summary) != null;
  }

  SummaryLayout.Use useOf(Summary summary) {
    SummaryLayout.Use use = knownUseOf(summary);
    if (use == null) {
      use = SummaryLayout.of(summary).useFor(this);
      olderUse = newerUse;
      newerUse = use;
    }
    return use;
  }

  private SummaryLayout.@Nullable Use knownUseOf(Summary summary) {
    SummaryLayout layout = SummaryLayout.of(summary);
    if (newerUse instanceof SummaryLayout.Use use && use.layout().equals(layout)) {
      return use;
    }
    return olderUse instanceof SummaryLayout.Use use && use.layout().equals(layout) ? use : null;
  }

  private Reading[] findReadings(CheckpointLayout layout) {
    return IntStream.range(0, windows.length)
        .mapToObj(window -> layout.readingOf(slots.get(window), windows[window].reach()))
        .toArray(Reading[]::new);
  }

  /** Those of the source that its measures read, in ascending order. */
  int[] measuredFields() {
    return measuredFields;
  }

  /** Those that are only read from the rows which its measures choose. */
  int[] otherFields() {
    return otherFields;
  }

  ColumnNumbers columns() {
    return columns;
  }

  Circuit circuit() {
    return circuit;
  }

  /** Whether it has a {@code latest_per}. */
  public boolean hasGroups() {
    return hasGroups;
  }

  public int windowCount() {
    return windows().length;
  }

  Window[] windows() {
    return windows;
  }

  WindowSteps steps() {
    return steps;
  }

  NarrowSteps narrowSteps() {
    return narrowSteps;
  }

  WindowSteps otherSteps() {
    return otherSteps;
  }

  List<Slot> slots(int window) {
    return slots.get(window);
  }

  boolean has(Measure.Kind kind) {
    return steps.steps().slots().stream().anyMatch(slot -> slot.kind() == kind);
  }

  int cellCount() {
    return cellCount;
  }

  /** Makes some cells those of a fold over no rows. */
  void clear(long[] cells) {
    Arrays.fill(cells, 0, cellCount, 0);
    for (int i = 0; i < presetCells.length; i += 2) {
      cells[(int) presetCells[i]] = presetCells[i + 1];
    }
  }

  int setCount() {
    return setCount;
  }

  /** Collects measures, and keeps one of each per window. */
  public static final class Builder {
    private final ColumnNumbers columns = new ColumnNumbers();
    private final CircuitBuilder circuit = new CircuitBuilder(columns);
    private final Map<Window, Map<Measure, Slot>> slots = new LinkedHashMap<>();
    private final BitSet measuredFields = new BitSet();
    private final BitSet fields = new BitSet();
    private int cellCount;

    /** Names fields that are read in finishing an aggregate. */
    public void addFields(IntStream read) {
      read.forEach(fields::set);
    }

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
      measure.fields().forEach(measuredFields::set);
      int cell = cellCount;
      cellCount += measure.kind().accumulator.cells();
      if (measure.kind().accumulator instanceof Moment) {
        var _ = columns.use(Measure.EVENT_TIME);
      }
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
