package dev.furrow.features.fold;

import dev.furrow.features.fold.Measure.Kind;
import dev.furrow.store.NarrowColumns;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A plan's counts, sums and extremes as one table for the {@link VectorKernels}. It spans all
 * windows and columns, since setting out on a loop costs as much as two of its steps. A count goes
 * with a sum or an extreme of the same rows, if there is one.
 */
final class NarrowSteps {
  // The ints of a step.
  static final int LEFT_WIRE = 0;
  static final int RIGHT_WIRE = 1;
  static final int SCOPE = 2;
  static final int VALUES = 3;
  static final int COUNT_CELL = 4;
  static final int CELL = 5;
  static final int STRIDE = 6;

  /** The rows of a window that are not null in a column, or in {@link Slot#NO_COLUMN}. */
  private record Scope(int window, int column) {}

  private record Rows(Scope scope, Circuit.Filter filter) {}

  private final int[] table;

  /** The window and then the column of each. */
  private final int[] scopes;

  // Where the steps of each kind end.
  private final int sumsEnd;
  private final int squaresEnd;
  private final int greatestEnd;
  private final int leastEnd;

  /**
   * @param slots of each window
   * @param spareCell takes the counts that nothing needs
   */
  NarrowSteps(List<List<Slot>> slots, int spareCell) {
    Builder steps = new Builder(slots, spareCell);
    sumsEnd = steps.add(Kind.SUM);
    squaresEnd = steps.add(Kind.SQUARES);
    greatestEnd = steps.add(Kind.MAX);
    leastEnd = steps.add(Kind.MIN);
    var _ = steps.add(Kind.COUNT);
    table = steps.table.toIntArray();
    scopes = steps.scopes.toIntArray();
  }

  /** Whether it has the measures of a run, which it takes while their column is narrow. */
  static boolean has(PackedSlots steps, int run) {
    return has(steps.kind(run), steps.orderMask(run));
  }

  static boolean has(Slot slot) {
    return has(slot.kind(), slot.orderMask());
  }

  private static boolean has(Kind kind, long orderMask) {
    return switch (kind) {
      case COUNT, SUM, SQUARES -> true;
      case MIN, MAX -> orderMask == 0;
      default -> false;
    };
  }

  boolean hasAnyOf(int window) {
    for (int scope = 0; scope < scopeCount(); scope++) {
      if (windowOf(scope) == window) {
        return true;
      }
    }
    return false;
  }

  int scopeCount() {
    return scopes.length / 2;
  }

  int windowOf(int scope) {
    return scopes[2 * scope];
  }

  int columnOf(int scope) {
    return scopes[2 * scope + 1];
  }

  /**
   * @param rows those of each scope, and none if its column is not narrow
   */
  void fold(int[] values, Wires wires, Selection[] rows, long[] cells) {
    VectorKernels.addSums(table, 0, sumsEnd, values, wires, rows, cells);
    VectorKernels.addSquares(table, sumsEnd, squaresEnd, values, wires, rows, cells);
    VectorKernels.raiseExtremes(
        table, squaresEnd, greatestEnd, leastEnd, values, wires, rows, cells);
    count(wires, rows, cells);
  }

  private void count(Wires wires, Selection[] scopeRows, long[] cells) {
    for (int step = leastEnd; step < table.length; step += STRIDE) {
      Selection rows = scopeRows[table[step + SCOPE]];
      int count = 0;
      for (int rest = rows.used; rest != 0; rest &= rest - 1) {
        count += Long.bitCount(passing(table, step, wires, rows, rest));
      }
      cells[table[step + CELL]] += count;
    }
  }

  /** The rows that pass a step's filter, in the first of some words. */
  static long passing(int[] table, int step, Wires wires, Selection rows, int words) {
    int word = Integer.numberOfTrailingZeros(words);
    return wires.both(table[step + LEFT_WIRE], table[step + RIGHT_WIRE], word) & rows.words[word];
  }

  /** See {@link Footprint}. */
  void addUsedTo(List<Object> used) {
    used.addAll(List.of(this, table, scopes));
  }

  private static final class Builder {
    final IntArrayList table = new IntArrayList();
    final IntArrayList scopes = new IntArrayList();
    private final List<List<Slot>> slots;
    private final int spareCell;
    private final Map<Scope, Integer> scopeNumbers = new HashMap<>();
    private final Map<Rows, Slot> counts = new HashMap<>();
    private final Set<Integer> takenCells = new HashSet<>();

    Builder(List<List<Slot>> slots, int spareCell) {
      this.slots = slots;
      this.spareCell = spareCell;
      for (int window = 0; window < slots.size(); window++) {
        for (Slot slot : slots.get(window)) {
          if (slot.kind() == Kind.COUNT) {
            counts.put(rowsOf(slot, window), slot);
          }
        }
      }
    }

    private static Rows rowsOf(Slot slot, int window) {
      return new Rows(new Scope(window, slot.column()), slot.filter());
    }

    /** Adds the steps of a kind that no earlier one has taken along, and returns their end. */
    int add(Kind kind) {
      for (int window = 0; window < slots.size(); window++) {
        for (Slot slot : slots.get(window)) {
          if (slot.kind() == kind && has(slot) && takenCells.add(slot.cell())) {
            add(slot, rowsOf(slot, window));
          }
        }
      }
      return table.size();
    }

    private void add(Slot slot, Rows rows) {
      boolean takesCount =
          slot.kind() != Kind.COUNT
              && counts.get(rows) instanceof Slot count
              && takenCells.add(count.cell());
      int[] step = new int[STRIDE];
      step[LEFT_WIRE] = slot.filter().wire();
      step[RIGHT_WIRE] = slot.filter().otherWire();
      step[SCOPE] = scopeNumbers.computeIfAbsent(rows.scope(), this::addScope);
      step[VALUES] = NarrowColumns.startOf(slot.column());
      step[COUNT_CELL] = takesCount ? Objects.requireNonNull(counts.get(rows)).cell() : spareCell;
      step[CELL] = slot.cell();
      table.addElements(table.size(), step);
    }

    private int addScope(Scope scope) {
      scopes.add(scope.window());
      scopes.add(scope.column());
      return scopes.size() / 2 - 1;
    }
  }
}
