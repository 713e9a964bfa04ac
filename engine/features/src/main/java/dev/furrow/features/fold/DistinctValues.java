package dev.furrow.features.fold;

import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.Types;
import dev.furrow.store.Dictionary;
import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A set of values. Its cell is the number of one of the fold's {@link ValueSet}s.
 *
 * <p>Its word is twice the bitmap of a set whose values are all tiny. Otherwise it is odd, and says
 * where in the tail the set is: the words of its bitmap, the distances between its other numbers,
 * and the texts that have no code, each list after its length.
 */
final class DistinctValues extends Accumulator {
  /** Beyond this, reading a saved set saves little over reading its rows. */
  private static final int MAX_SAVED_BYTES = 256 << 10;

  private static final int MAX_SAVED_TEXTS = 256;
  private static final long TOO_LARGE = 1;

  @Override
  void update(BatchFolder batch, PackedSlots steps, int run, Selection rows) {
    FoldColumn column = batch.column(steps, run);
    Passes passes = batch.fold().passes();
    boolean isDouble = steps.orderMask(run) != 0;
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      ValueSet set = batch.fold().set(steps.cell(step));
      if (set.isDropped()) {
        continue;
      }
      long small =
          column.isNarrow() && passes == null
              ? VectorKernels.smallValues(column, batch.passing(steps, step, rows))
              : -1;
      if (small >= 0) {
        set.small()[0] |= small;
        continue;
      }
      long[] values = batch.passingValues();
      for (int i = 0, count = batch.listPassing(steps, run, step, rows); i < count; i++) {
        long value = isDouble ? Types.withoutNegativeZero(values[i]) : values[i];
        if (passes == null) {
          set.add(value);
        } else {
          passes.add(set, column, value);
        }
      }
    }
  }

  static int count(Fold fold, int cell) {
    ValueSet set = fold.set(cell);
    boolean mayHaveTexts = set.hasLarge() && fold.uncoded().bytes() > 0;
    return set.size() - (mayHaveTexts ? set.countLarge(doubles(fold, cell)) : 0);
  }

  /**
   * Tells which of a set's values are texts that it also has as a code, which they got after some
   * of their rows were stored. A fold without blocks has only a saved set, and that has none.
   */
  private static LongPredicate doubles(Fold fold, int cell) {
    if (!(fold.plan().textsOf(cell) instanceof Expr.Variable field) || fold.sliceCount() == 0) {
      return _ -> false;
    }
    Dictionary dictionary = fold.sliceAt(0).block().dictionary(field.slot());
    return value ->
        value >= UncodedTexts.FIRST_CODE
            && fold.set(cell).contains(dictionary.codeOf(fold.uncoded().text((int) value)));
  }

  @Override
  void save(Fold fold, PackedSlots steps, int run, long[] words, Buffer tail) {
    for (int step = steps.first(run), end = steps.end(run);
        step < end;
        step += PackedSlots.STRIDE) {
      words[steps.right(step)] = word(fold, steps.cell(step), tail);
    }
  }

  private static long word(Fold fold, int cell, Buffer tail) {
    ValueSet set = fold.set(cell);
    if (set.isDropped()) {
      return TOO_LARGE;
    }
    int words = set.smallWordsUsed();
    if (words <= 1 && set.small()[0] >= 0 && !set.hasLarge()) {
      return set.small()[0] << 1;
    }
    long[] large = set.large();
    int numbers = large.length;
    if (fold.plan().textsOf(cell) != null) {
      large = Arrays.stream(large).filter(doubles(fold, cell).negate()).toArray();
      numbers = (int) Arrays.stream(large).filter(code -> code < UncodedTexts.FIRST_CODE).count();
    }
    if (large.length - numbers > MAX_SAVED_TEXTS) {
      return TOO_LARGE;
    }
    int start = tail.size();
    tail.varint(words);
    Arrays.stream(set.small(), 0, words).forEach(word -> tail.fixed(word, Long.BYTES));
    tail.varint(numbers);
    for (int i = 0; i < numbers; i++) {
      tail.varint(large[i] - (i == 0 ? 0 : large[i - 1]));
    }
    saveTexts(
        Arrays.stream(large, numbers, large.length)
            .mapToObj(code -> fold.uncoded().text((int) code))
            .sorted()
            .toList(),
        tail);
    int bytes = tail.size() - start;
    if (bytes > MAX_SAVED_BYTES || !fold.admitsSet(large.length, bytes)) {
      tail.truncate(start);
      return TOO_LARGE;
    }
    return (start + 1L) << 1 | 1;
  }

  private static void saveTexts(List<String> texts, Buffer tail) {
    tail.varint(texts.size());
    texts.forEach(text -> Page.saveText(text, tail));
  }

  @Override
  boolean isSaved(Fold fold, Pages pages, PackedSlots steps, int run) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      if (pages.word(steps, step) == TOO_LARGE && !fold.dropsLargeSets()) {
        return false;
      }
    }
    return true;
  }

  @Override
  void merge(Fold fold, Pages pages, PackedSlots steps, int run) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      long word = pages.word(steps, step);
      ValueSet set = fold.set(steps.cell(step));
      if ((word & 1) == 0) {
        set.small()[0] |= word >>> 1;
      } else if (word == TOO_LARGE) {
        set.drop();
      } else if (!set.isDropped()) {
        merge(pages.tail(steps, step, (word >>> 1) - 1), set, fold.uncoded());
      }
    }
  }

  /** A lost value is harmless if another row still has it. */
  @Override
  boolean mergeWithout(Fold lost, Fold fold, Pages pages, PackedSlots steps, int run) {
    for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
      ValueSet gone = lost.set(steps.cell(step));
      // Each fold has its own codes for the texts that no dictionary has.
      boolean mayHaveTexts = gone.hasLarge() && lost.uncoded().bytes() > 0;
      if (mayHaveTexts || !fold.set(steps.cell(step)).containsAll(gone)) {
        return false;
      }
    }
    merge(fold, pages, steps, run);
    return true;
  }

  private static void merge(Buffer.Cursor saved, ValueSet set, UncodedTexts uncoded) {
    set.addBitmap(saved, saved.count());
    long value = 0;
    for (int left = saved.count(); left > 0; left--) {
      value += saved.varint();
      set.add(value);
    }
    for (int left = saved.count(); left > 0; left--) {
      set.add(uncoded.code(Page.readText(saved)));
    }
  }
}
