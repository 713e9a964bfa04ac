package dev.furrow.features.fold;

import dev.furrow.core.Bytes;
import dev.furrow.core.FieldType;
import dev.furrow.features.exact.Limbs;
import dev.furrow.store.Block;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Writes measures of a finished fold as a page, which a {@link CheckpointMerger} adds to another.
 *
 * <p>A page is little-endian. Each measure has a fixed place, in order:
 *
 * <ul>
 *   <li>a count takes 32 bits, and a minimum or maximum 64;
 *   <li>an integer sum takes 32 bits for each limb, and 64 for the top one;
 *   <li>a first or last takes the event time and a 32-bit {@linkplain Fold#place place};
 *   <li>the others take the 32-bit offset of a part further on. A sum of doubles has its first limb
 *       and number of limbs, then those limbs. A set has an 8-bit count and that many words of its
 *       bitmap, then a 32-bit count and that many longs; for strings, these are places of rows that
 *       hold them.
 * </ul>
 */
final class PageWriter {
  private final Fold fold;
  private final Bytes.Writer tail = new Bytes.Writer();

  PageWriter(Fold fold) {
    this.fold = fold;
  }

  /**
   * @param blocks those that were folded, if a set may hold strings without a code
   */
  byte[] write(List<Slot> slots, List<Block> blocks) {
    int fixedSize = 0;
    for (Slot slot : slots) {
      fixedSize += CheckpointLayout.width(slot.kind());
    }
    ByteBuffer fixed = ByteBuffer.allocate(fixedSize).order(ByteOrder.LITTLE_ENDIAN);
    tail.clear();
    slots.forEach(slot -> write(slot, blocks, fixed));
    if (tail.size() == 0) {
      return fixed.array();
    }
    return ByteBuffer.allocate(fixedSize + tail.size())
        .put(fixed.array())
        .put(tail.toArray())
        .array();
  }

  private void write(Slot slot, List<Block> blocks, ByteBuffer fixed) {
    long[] cells = fold.cells();
    int cell = slot.cell();
    switch (slot.kind()) {
      case COUNT -> fixed.putInt((int) cells[cell]);
      case MIN, MAX -> fixed.putLong(cells[cell]);
      case FIRST, LAST -> fixed.putLong(cells[cell]).putInt((int) cells[cell + 1]);
      case SUM, SQUARES -> {
        int top = cell + slot.kind().cells - 1;
        Limbs.carry(cells, cell, top);
        for (int limb = cell; limb < top; limb++) {
          fixed.putInt((int) cells[limb]);
        }
        fixed.putLong(cells[top]);
      }
      case DOUBLE_SUM, DOUBLE_SQUARES -> {
        fixed.putInt(fixed.capacity() + tail.size());
        int end = Limbs.significantLength(cells, cell, slot.kind().cells);
        int first = Limbs.lowZeros(cells, cell, end);
        tail.int8(first).int8(end - first);
        Arrays.stream(cells, cell + first, cell + end).forEach(tail::int64);
      }
      case DISTINCT -> {
        fixed.putInt(fixed.capacity() + tail.size());
        writeSet(fold.set(cell), slot.measure(), blocks);
      }
      case ACCEPTED -> throw new IllegalStateException("no layout has acceptance times");
    }
  }

  private void writeSet(ValueSet set, Measure measure, List<Block> blocks) {
    int words = Limbs.significantLength(set.small(), 0, ValueSet.SMALL_WORDS);
    tail.int8(words);
    for (int word = 0; word < words; word++) {
      tail.int64(set.small()[word]);
    }
    long[] large = set.large();
    if (large.length > 0 && measure.column().type().equals(FieldType.STRING)) {
      large = placesHolding(large, blocks, measure.column().slot());
    }
    tail.int32(large.length);
    for (long value : large) {
      tail.int64(value);
    }
  }

  /** Codes of the fold's own mean nothing to a later one, so name the first row with each. */
  private long[] placesHolding(long[] sortedCodes, List<Block> blocks, int field) {
    long[] places = new long[sortedCodes.length];
    for (int index = blocks.size() - 1; index >= 0; index--) {
      Block block = blocks.get(index);
      for (int row = block.rows() - 1; row >= 0; row--) {
        if (block.value(field, row) < 0) {
          int found = Arrays.binarySearch(sortedCodes, fold.uncoded().code(block.text(field, row)));
          if (found >= 0) {
            places[found] = Fold.place(index, row);
          }
        }
      }
    }
    Arrays.sort(places);
    return places;
  }
}
