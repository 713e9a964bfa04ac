package dev.furrow.store.block;

import static dev.furrow.store.block.RowLayout.NUMBER_BITS;

import dev.furrow.store.bytes.Buffer;

/**
 * The same eight bytes of each of some {@link PackedRows}, side by side. They mostly hold several
 * narrow columns, each of which then takes only a few vectors.
 */
final class RowWords {
  private static final int NONE = Integer.MIN_VALUE / Long.SIZE;
  private static final int SLACK = 16;

  /** The low half of each row's word, and after those the high halves. */
  private int[] halves = {};

  /** Where the word is in each row. */
  private int at = NONE;

  /** Call it before it is given other rows. */
  void clear() {
    at = NONE;
  }

  /** Copies a narrow column of the rows {@code [from, to)}, which have one layout. */
  void copy(
      RowLayout.Cell cell,
      byte[] bytes,
      int[] entries,
      int from,
      int to,
      int[] target,
      int offset) {
    int count = to - from;
    int shift = Byte.SIZE * (cell.at() - at) + cell.shift();
    if (shift < 0 || shift + Long.bitCount(cell.mask()) > Long.SIZE) {
      at = cell.at();
      shift = cell.shift();
      fill(bytes, entries, from, count);
    }
    int low = (shift >>> 5) & 1;
    VectorUnpacker.extract(
        halves,
        low * count,
        count,
        shift & 31,
        (int) cell.mask(),
        (int) cell.base(),
        target,
        offset);
  }

  private void fill(byte[] bytes, int[] entries, int from, int count) {
    if (halves.length < 2 * count + SLACK) {
      halves = new int[4 * count + SLACK];
    }
    int[] target = halves;
    for (int row = 0; row < count; row++) {
      long word = Buffer.longAt(bytes, (entries[from + row] >>> NUMBER_BITS) + at);
      target[row] = (int) word;
      target[count + row] = (int) (word >>> Integer.SIZE);
    }
  }
}
