package dev.furrow.features.fold;

import dev.furrow.features.expr.Expr;
import dev.furrow.store.NarrowColumns;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Numbers the columns that a plan reads or computes, so that no others are decoded. */
final class ColumnNumbers {
  private static final int LOWEST_SLOT = Measure.EVENT_TIME.slot();

  private final ObjectArrayList<Expr> columns = ObjectArrayList.wrap(new Expr[0]);
  private int[] bySlot = new int[0];
  private int[] fields = new int[0];
  private int[] byField = new int[0];

  /** Adds a column if it is new, after those that it is computed from, and returns its number. */
  int use(Expr column) {
    if (!columns.contains(column)) {
      if (column instanceof Expr.Variable variable) {
        int index = variable.slot() - LOWEST_SLOT;
        bySlot = Arrays.copyOf(bySlot, Math.max(bySlot.length, index + 1));
        bySlot[index] = columns.size();
      } else {
        column.variables().forEach(this::use);
      }
      fields = Arrays.copyOf(fields, columns.size() + 1);
      fields[columns.size()] =
          column instanceof Expr.Variable(int slot, _) && slot >= 0 ? slot : NarrowColumns.DROPPED;
      byField = IntStream.range(0, fields.length).toArray();
      IntArrays.radixSortIndirect(byField, fields, /* stable= */ true);
      columns.add(column instanceof Expr.Variable ? Footprint.shared(column) : column);
    }
    return columns.indexOf(column);
  }

  /** Has some room take its columns that store a field. */
  void assignTo(NarrowColumns narrow) {
    narrow.reset(fields, byField);
  }

  int ofSlot(int slot) {
    return bySlot[slot - LOWEST_SLOT];
  }

  /** See {@link Footprint}. */
  void addUsedTo(List<Object> used) {
    used.addAll(List.of(this, columns, columns.elements(), fields, byField));
  }

  int size() {
    return columns.size();
  }

  Expr get(int column) {
    return columns.get(column);
  }
}
