package dev.furrow.features.fold;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** How many rows have each text. It keeps no object for one, as {@link PackedTexts} explains. */
final class TextCounts {
  /** Fewer texts that no row has any more are not worth packing the others again. */
  private static final int FEW_UNUSED = 64;

  private static final int ENTRY_BYTES = 72;

  private final FoldAllowance memory = new FoldAllowance(Long.MAX_VALUE);
  private PackedTexts texts = new PackedTexts(memory);

  /** By the texts' numbers. */
  private int[] counts = {};

  private int size;
  private long textBytes;

  void add(String text, int change) {
    if (change == 0) {
      return;
    }
    int number = texts.numberOf(text);
    if (number >= counts.length) {
      counts = Arrays.copyOf(counts, 2 * number);
    }
    int before = counts[number];
    counts[number] += change;
    int more = (counts[number] == 0 ? 0 : 1) - (before == 0 ? 0 : 1);
    size += more;
    textBytes += (long) more * texts.bytesOf(number);
    if (texts.count() - size > FEW_UNUSED + size / 2) {
      dropUnused();
    }
  }

  int countOf(String text) {
    int number = texts.find(text);
    return number == 0 ? 0 : counts[number];
  }

  /** Of the texts whose count is not 0. */
  void forEach(ObjIntConsumer<String> action) {
    for (int number = 1; number <= texts.count(); number++) {
      if (counts[number] != 0) {
        action.accept(texts.text(number), counts[number]);
      }
    }
  }

  int size() {
    return size;
  }

  /** About the most that its texts take as the arrays grow. Unlike those, it grows evenly. */
  long bytes() {
    return (long) ENTRY_BYTES * size + 2 * textBytes;
  }

  long allocatedBytes() {
    return memory.held() + (long) Integer.BYTES * counts.length;
  }

  private void dropUnused() {
    PackedTexts kept = new PackedTexts(memory);
    int[] keptCounts = new int[size + 1];
    forEach((text, count) -> keptCounts[kept.numberOf(text)] = count);
    texts.clear();
    texts = kept;
    counts = keptCounts;
  }
}
