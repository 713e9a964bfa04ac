package dev.furrow.features.fold;

import dev.furrow.features.expr.Expr;
import dev.furrow.store.Dictionary;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/** {@link DistinctValues} or {@link Frequencies}, as how many rows have each value. */
final class LiveValues extends LiveMeasure {
  static final int ENTRY_BYTES = 32;

  private final Measure measure;

  /** By order key, or by code in the dictionary. */
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();

  private final TextCounts uncoded = new TextCounts();
  private @Nullable Dictionary dictionary;

  /** No text with a code below this is among the uncoded. */
  private int knownCodes;

  LiveValues(Measure measure) {
    this.measure = measure;
  }

  /** Changes a count, of which a map has none that is 0, and returns the new one. */
  static int count(Long2IntOpenHashMap counts, long key, int change) {
    int count = counts.addTo(key, change) + change;
    if (count == 0) {
      counts.remove(key);
    }
    return count;
  }

  @Override
  void take(BatchFolder batch, PackedSlots steps, int run, int step, Selection rows, int sign) {
    FoldColumn column = batch.column(steps, run);
    if (column.isString() && measure.column() instanceof Expr.Variable) {
      knownCodes = dictionary == null ? column.dictionary().size() : knownCodes;
      // Each time, since an empty one stands in until a row has the field.
      dictionary = column.dictionary();
    }
    long[] keys = batch.passingValues();
    for (int i = 0, count = batch.listKeys(steps, run, step, rows); i < count; i++) {
      if (column.isString() && keys[i] >= UncodedTexts.FIRST_CODE) {
        countText(column.text((int) keys[i]), sign);
      } else {
        count(numbers, keys[i], sign);
      }
    }
  }

  private void countText(String text, int change) {
    int code = dictionary == null ? -1 : dictionary.codeOf(text);
    if (code >= 0) {
      count(numbers, code, change);
    } else {
      uncoded.add(text, change);
    }
  }

  /** A text may have got its code after some of its rows were counted. */
  @Override
  boolean repair(Rereader rows) {
    if (dictionary instanceof Dictionary codes) {
      int size = codes.size();
      // The last code may have been counted in the size before it could be found.
      for (int code = Math.max(0, knownCodes - 1); code < size && uncoded.size() > 0; code++) {
        int count = uncoded.countOf(codes.text(code));
        count(numbers, code, count);
        uncoded.add(codes.text(code), -count);
      }
      knownCodes = size;
    }
    return true;
  }

  @Override
  void writeTo(Fold fold, int cell) {
    int size = numbers.size() + uncoded.size();
    if (measure.kind() == Measure.Kind.DISTINCT) {
      fold.setDistinctCount(cell, size);
      return;
    }
    fold.partials().effort().addValues(size);
    Frequencies frequencies = fold.partials().frequencies(cell);
    numbers
        .long2IntEntrySet()
        .fastForEach(one -> frequencies.add(one.getLongKey(), one.getIntValue()));
    uncoded.forEach(frequencies::add);
  }

  @Override
  long bytes() {
    return (long) ENTRY_BYTES * numbers.size() + uncoded.bytes();
  }
}
