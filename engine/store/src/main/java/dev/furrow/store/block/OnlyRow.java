package dev.furrow.store.block;

import static dev.furrow.store.block.Columns.FIRST_FIELD;
import static dev.furrow.store.block.Columns.KIND;
import static dev.furrow.store.block.PackedColumns.NO_CELL;

import dev.furrow.store.bytes.Buffer;

/**
 * Writes and reads the body of a block with one row, as a stored view's mostly is. See {@link
 * PackedColumns}.
 */
final class OnlyRow {
  /** A word has so many, wherever in its first byte they start. */
  private static final int NIBBLES_AT_ONCE = 15;

  private static final int NIBBLES_IN_WORD = 16;
  private static final long EACH_NIBBLE = 0x1111_1111_1111_1111L;

  private OnlyRow() {}

  /** Appends a row's nibbles and values. Its words of presence bits follow its cells. */
  static void pack(long[] row, int width, Buffer out) {
    int nibbleBytes = PackedColumns.nibbleBytes(width);
    int nibbles = out.claim(nibbleBytes + width * Long.BYTES);
    byte[] bytes = out.bytes();
    int at = nibbles + nibbleBytes;
    for (int first = KIND; first < width; first += NIBBLES_IN_WORD) {
      int count = Math.min(NIBBLES_IN_WORD, width - first);
      long lengths = 0;
      for (int i = 0; i < count; i++) {
        long folded = Buffer.zigzag(row[first + i]);
        int length = BlockPacker.byteLength(folded);
        lengths |= (long) length << (4 * i);
        Buffer.setLong(bytes, at, folded);
        at += length;
      }
      // The second word matters only where these columns straddle two.
      long present =
          row[width + (first >>> 6)] >>> first | row[width + ((first + count - 1) >>> 6)] << -first;
      long absent = Long.expand(~present & Buffer.lowBits(count), EACH_NIBBLE) * NO_CELL;
      out.overwrite(nibbles + ((first - KIND) >>> 1), lengths | absent, (count + 1) >>> 1);
    }
    out.truncate(at);
  }

  /** As {@link dev.furrow.store.Block#row}, straight from the bytes. */
  static void copy(
      byte[] body, int offset, int[] fields, int[] places, long[] values, byte[] nulls) {
    Buffer.Cursor in = new Buffer.Cursor().at(body, offset);
    int width = in.count() >>> 1;
    int nibbles = in.position();
    int i = 0;
    while (i < fields.length && FIRST_FIELD + fields[i] < width) {
      // A manifest mostly takes fields that follow each other.
      int column = FIRST_FIELD + fields[i];
      int end = Math.min(width, column + NIBBLES_AT_ONCE);
      int at = skipTo(column, body, nibbles, width);
      long next = Buffer.longAt(body, nibbles + ((column - KIND) >>> 1)) >>> (4 * (column & 1));
      do {
        int nibble = (int) next & NO_CELL;
        int length = lengthOf(nibble);
        int place = places[i++];
        values[place] = valueAt(body, at, length);
        nulls[place] = (byte) absenceOf(nibble);
        at += length;
        next >>>= 4;
      } while (++column < end && i < fields.length && FIRST_FIELD + fields[i] == column);
    }
    for (; i < fields.length; i++) {
      values[places[i]] = 0;
      nulls[places[i]] = 1;
    }
  }

  /** Where a column's value starts. */
  private static int skipTo(int column, byte[] body, int nibbles, int width) {
    int at = nibbles + PackedColumns.nibbleBytes(width);
    for (int first = KIND; first < column; first += 16) {
      long sixteen = Buffer.longAt(body, nibbles + ((first - KIND) >>> 1));
      at += sumOfLengths(sixteen & Buffer.lowBits(4 * Math.min(16, column - first)));
    }
    return at;
  }

  /** No length is over 8, so only an absent cell's nibble has both of its upper bits. */
  private static int sumOfLengths(long nibbles) {
    long absent = ((nibbles >>> 3) & (nibbles >>> 2) & EACH_NIBBLE) * NO_CELL;
    long lengths = nibbles & ~absent;
    long pairs = (lengths & 0x0F0F_0F0F_0F0F_0F0FL) + ((lengths >>> 4) & 0x0F0F_0F0F_0F0F_0F0FL);
    return (int) ((pairs * 0x0101_0101_0101_0101L) >>> 56);
  }

  static int nibbleOf(int column, byte[] body, int nibbles) {
    return (body[nibbles + ((column - KIND) >>> 1)] >> (4 * (column & 1))) & NO_CELL;
  }

  /** 1 for an absent cell, else 0. */
  static int absenceOf(int nibble) {
    return (nibble + 1) >>> 4;
  }

  static int lengthOf(int nibble) {
    return nibble & (absenceOf(nibble) - 1);
  }

  static long valueAt(byte[] body, int at, int length) {
    return Buffer.unzigzag(Buffer.lowBytesAt(body, at, length));
  }
}
