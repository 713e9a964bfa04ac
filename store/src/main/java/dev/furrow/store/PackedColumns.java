package dev.furrow.store;

import java.util.Arrays;

/**
 * A reusable view of a block's body, which is read in place.
 *
 * <p>A body is the number of columns in two bytes, then each column, then the texts. A column is a
 * descriptor byte; its least value in 0 to 8 bytes; a bitmap if only some cells are present; and,
 * unless all cells are equal, a bit width and each cell's distance from the least.
 */
final class PackedColumns extends Columns {
  static final int BASE_LENGTH = 0x0F;
  static final int VARIES = 0x10;
  static final int SOME_ABSENT = 0x20;
  static final int ALL_ABSENT = 0x40;

  /** Wider cells could straddle nine bytes, so they take all 64 bits. */
  static final int MAX_PACKED_BITS = 56;

  private static final int MAX_NARROW_BITS = 25;
  private static final int EVERY_ROW = -1;
  private static final int NO_ROW = -2;

  private byte[] bytes = {};
  private long[] bases = {};
  private int[] bitWidths = {};
  private int[] cellsAt = {};
  private int[] presenceAt = {};
  private int size;
  private int width;
  private int textsAt;
  private boolean hasTexts;

  void parse(byte[] body, int offset, int length, BlockHeader header) {
    bytes = body;
    size = header.rows;
    width = (int) Buffer.longAt(body, offset) & 0xFFFF;
    if (bases.length < width) {
      bases = new long[width];
      bitWidths = new int[width];
      cellsAt = new int[width];
      presenceAt = new int[width];
    }
    int at = offset + Short.BYTES;
    for (int column = 0; column < width; column++) {
      at = parseColumn(column, at);
    }
    textsAt = at;
    hasTexts = at < offset + length;
    bases[TIME] += header.minTime;
    bases[ACCEPTED] += header.maxAccepted;
  }

  private int parseColumn(int column, int start) {
    int descriptor = bytes[start];
    int baseLength = descriptor & BASE_LENGTH;
    bases[column] =
        Buffer.unzigzag(Buffer.longAt(bytes, start + 1) & Buffer.lowBits(8 * baseLength));
    int at = start + 1 + baseLength;
    presenceAt[column] = (descriptor & ALL_ABSENT) != 0 ? NO_ROW : EVERY_ROW;
    if ((descriptor & SOME_ABSENT) != 0) {
      presenceAt[column] = at;
      at += (size + 7) >>> 3;
    }
    int bits = (descriptor & VARIES) != 0 ? bytes[at++] : 0;
    bitWidths[column] = bits;
    cellsAt[column] = at;
    return at + ((size * bits + 7) >>> 3);
  }

  @Override
  int size() {
    return size;
  }

  @Override
  int width() {
    return width;
  }

  @Override
  long cell(int column, int row) {
    int bits = bitWidths[column];
    int bit = row * bits;
    long word = Buffer.longAt(bytes, cellsAt[column] + (bit >>> 3));
    return bases[column] + ((word >>> (bit & 7)) & Buffer.lowBits(bits));
  }

  @Override
  void copy(int column, int from, int to, long[] target, int offset) {
    int bits = bitWidths[column];
    long base = bases[column];
    if (bits == 0) {
      Arrays.fill(target, offset, offset + to - from, base);
      return;
    }
    byte[] body = bytes;
    int start = cellsAt[column];
    long mask = Buffer.lowBits(bits);
    int end = offset + to - from;
    int i = offset;
    int bit = from * bits;
    for (; 4 * bits <= MAX_PACKED_BITS && i + 3 < end; i += 4, bit += 4 * bits) {
      long four = Buffer.longAt(body, start + (bit >>> 3)) >>> (bit & 7);
      target[i] = base + (four & mask);
      target[i + 1] = base + ((four >>> bits) & mask);
      target[i + 2] = base + ((four >>> (2 * bits)) & mask);
      target[i + 3] = base + ((four >>> (3 * bits)) & mask);
    }
    for (; i < end; i++, bit += bits) {
      target[i] = base + ((Buffer.longAt(body, start + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  /** Copies a whole column to every {@code stride}th place. */
  void spread(int column, long[] target, int offset, int stride) {
    byte[] body = bytes;
    int bits = bitWidths[column];
    long base = bases[column];
    long mask = Buffer.lowBits(bits);
    int start = cellsAt[column];
    for (int at = offset, end = offset + size * stride, bit = 0; at < end; at += stride) {
      target[at] = base + ((Buffer.longAt(body, start + (bit >>> 3)) >>> (bit & 7)) & mask);
      bit += bits;
    }
  }

  @Override
  boolean copyNarrow(int column, int least, int from, int to, int[] target, int offset) {
    int bits = bitWidths[column];
    long base = bases[column];
    if (bits > MAX_NARROW_BITS || base < least || base > Block.NARROW - (1L << bits)) {
      return false;
    }
    if (!Vectors.ENABLED) {
      return super.copyNarrow(column, least, from, to, target, offset);
    }
    VectorUnpacker.unpack(bytes, cellsAt[column], bits, (int) base, from, to, target, offset);
    return true;
  }

  @Override
  boolean isPresent(int column, int row) {
    int at = presenceAt[column];
    return at < 0 ? at == EVERY_ROW : (bytes[at + (row >>> 3)] & (1 << (row & 7))) != 0;
  }

  @Override
  boolean hasAbsent(int column) {
    return presenceAt[column] != EVERY_ROW;
  }

  /** Whether some of a column's cells are present, and some not. */
  boolean hasBitmap(int column) {
    return presenceAt[column] >= 0;
  }

  @Override
  long presentBits(int column, int word) {
    int at = presenceAt[column];
    long existing = rowBits(size, word);
    if (at == NO_ROW || existing == 0) {
      return 0;
    }
    return at == EVERY_ROW ? existing : existing & Buffer.longAt(bytes, at + Long.BYTES * word);
  }

  @Override
  boolean hasTexts() {
    return hasTexts;
  }

  @Override
  byte[] textBytes(long reference) {
    return bytes;
  }

  @Override
  int textAt(long reference) {
    return textsAt + (int) ~reference;
  }
}
