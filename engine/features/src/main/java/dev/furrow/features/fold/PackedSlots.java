package dev.furrow.features.fold;

import dev.furrow.features.fold.Measure.Kind;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Slots, packed for the inner loops. A node's plans don't all stay in the processor's cache, and
 * one array comes back into it far faster than an object per slot.
 *
 * <p>Slots of one kind and column form a run, which one loop takes without a branch on what each
 * is. A run is its kind, column and end, and then its steps. A step is two operands and a cell.
 * Both are known by their place in the array.
 */
@SuppressWarnings("EnumOrdinal")
final class PackedSlots {
  static final int STRIDE = 3;

  private static final Kind[] KINDS = Kind.values();
  private static final Accumulator[] ACCUMULATORS =
      Arrays.stream(Kind.values()).map(kind -> kind.accumulator).toArray(Accumulator[]::new);
  private static final Comparator<Slot> BY_RUN =
      Comparator.comparing(Slot::kind)
          .thenComparingInt(Slot::column)
          .thenComparingLong(Slot::orderMask);

  private final List<Slot> slots;
  private final int[] packed;

  PackedSlots(List<Slot> unsorted, ToIntFunction<Slot> left, ToIntFunction<Slot> right) {
    slots = unsorted.stream().sorted(BY_RUN).toList();
    List<Integer> ints = new ArrayList<>();
    int run = 0;
    for (int i = 0; i < slots.size(); i++) {
      Slot slot = slots.get(i);
      if (i == 0 || BY_RUN.compare(slots.get(i - 1), slot) != 0) {
        run = ints.size();
        int isDouble = slot.orderMask() == 0 ? 0 : 1;
        ints.addAll(List.of(slot.kind().ordinal() << 1 | isDouble, slot.column(), 0));
      }
      ints.addAll(List.of(left.applyAsInt(slot), right.applyAsInt(slot), slot.cell()));
      ints.set(run + 2, ints.size());
    }
    packed = ints.stream().mapToInt(Integer::intValue).toArray();
  }

  /** One after another. Each starts at the sum of the ends before it. */
  PackedSlots(List<PackedSlots> parts) {
    slots = parts.stream().flatMap(part -> part.slots.stream()).toList();
    packed = parts.stream().flatMapToInt(part -> Arrays.stream(part.packed)).toArray();
    int start = 0;
    for (PackedSlots part : parts) {
      for (int run = 0; run < part.end(); run = part.end(run)) {
        packed[start + run + 2] += start;
      }
      start += part.end();
    }
  }

  /** Steps whose operands are the two wires of their filters. */
  static PackedSlots filtering(List<Slot> slots) {
    return new PackedSlots(slots, slot -> slot.filter().wire(), slot -> slot.filter().otherWire());
  }

  /** Steps whose operands are 0 and a word's place, for a page with the slots in this order. */
  static PackedSlots readingInOrder(List<Slot> slots) {
    Int2IntMap places = new Int2IntOpenHashMap();
    slots.forEach(slot -> places.put(slot.cell(), places.size()));
    return new PackedSlots(slots, _ -> 0, slot -> places.get(slot.cell()));
  }

  /** The end of the last run. The first starts at 0. */
  int end() {
    return packed.length;
  }

  Kind kind(int run) {
    return KINDS[packed[run] >> 1];
  }

  Accumulator accumulator(int run) {
    return ACCUMULATORS[packed[run] >> 1];
  }

  long orderMask(int run) {
    return (packed[run] & 1) * Long.MAX_VALUE;
  }

  int column(int run) {
    return packed[run + 1];
  }

  int first(int run) {
    return run + STRIDE;
  }

  /** The place after a run's last step, where the next run starts. */
  int end(int run) {
    return packed[run + 2];
  }

  int left(int step) {
    return packed[step];
  }

  int right(int step) {
    return packed[step + 1];
  }

  int cell(int step) {
    return packed[step + 2];
  }

  /** See {@link Footprint}. */
  void addUsedTo(List<Object> used) {
    used.addAll(List.of(this, packed));
  }

  List<Slot> slots() {
    return slots;
  }
}
