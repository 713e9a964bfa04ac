package dev.furrow.features.fold;

/** Some rows of a batch. */
final class Selection {
  final long[] words = new long[Batch.WORDS];

  /** A bit for each word that may have rows. The other words are zero. */
  int used;

  /** Adds the rows {@code [first, end)}. */
  void add(int first, int end) {
    if (first < end) {
      Bits.set(words, first, end);
      used |= (-1 << (first >> 6)) & ~(-1 << Bits.words(end));
    }
  }

  int size() {
    int size = 0;
    for (int rest = used; rest != 0; rest &= rest - 1) {
      size += Long.bitCount(words[Integer.numberOfTrailingZeros(rest)]);
    }
    return size;
  }

  boolean isEmpty() {
    return used == 0;
  }

  void clear() {
    for (; used != 0; used &= used - 1) {
      words[Integer.numberOfTrailingZeros(used)] = 0;
    }
  }

  void copy(Selection rows) {
    System.arraycopy(rows.words, 0, words, 0, Batch.WORDS);
    used = rows.used;
  }

  /** Becomes those of some rows that pass a step's filter. */
  void filter(Selection rows, Wires wires, PackedSlots steps, int step) {
    clear();
    for (int rest = rows.used; rest != 0; rest &= rest - 1) {
      int word = Integer.numberOfTrailingZeros(rest);
      words[word] = wires.passing(steps, step, rows, word);
      used |= words[word] == 0 ? 0 : 1 << word;
    }
  }

  /** Becomes those of some rows that are not null in a column. */
  void keepPresent(Selection rows, FoldColumn column) {
    for (int word = 0; word < words.length; word++) {
      words[word] = rows.words[word] & column.present(word);
    }
    used = rows.used;
  }

  /** The first row from the given one on, or -1. */
  int next(int row) {
    return first(row, (Integer.SIZE - Integer.numberOfLeadingZeros(used)) << 6);
  }

  /** The first row in {@code [start, end)}, or -1. */
  int first(int start, int end) {
    return Bits.first(words, start, end);
  }

  /** The last row in {@code [start, end)}, or -1. */
  int last(int start, int end) {
    return Bits.last(words, start, end);
  }
}
