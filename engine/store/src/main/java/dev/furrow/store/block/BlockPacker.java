package dev.furrow.store.block;

import dev.furrow.store.bytes.Buffer;

/** Writes the bodies that {@link PackedColumns} reads. */
public final class BlockPacker {
  /** A descriptor, a base, a bit width, and a last byte that is only partly filled. */
  private static final int MOST_COLUMN_OVERHEAD = 4 + Long.BYTES;

  private final ColumnSurvey survey = new ColumnSurvey();
  private final Buffer texts = new Buffer();
  private final Acceptances acceptances = new Acceptances();

  /** The rows being packed, if their references to texts had to change. */
  private long[] rewritten = {};

  /** For each 64 columns, those that are present in every row, and those that are in any. */
  private long[] everywhere = {};

  private long[] somewhere = {};

  private long[] onlyRow = {};

  // The block being packed.
  private long[] cells = {};
  private int first;
  private int step;
  private int count;
  private int width;
  private int fieldTextBytes;

  /** Appends the body of the rows that start at {@code from} and that {@code header} describes. */
  public void pack(Rows rows, int from, BlockHeader header, Buffer out) {
    width = rows.width();
    cells = rows.cells();
    first = from;
    step = rows.start(1);
    count = header.rows;
    texts.truncate(0);
    if (rows.hasTexts()) {
      gatherTexts(rows, from);
    }
    out.varint(2L * width + (texts.size() > 0 ? PackedColumns.HAS_TEXTS : 0));
    if (header.rows == 1) {
      packOnlyRow(out);
    } else {
      findPresence();
      packFront(header, out);
      packBack(header, out);
    }
  }

  /** Where a column of the block is among the cells. */
  private int start(int column) {
    return first + column * step;
  }

  private void gatherTexts(Rows rows, int from) {
    int stride = Rows.strideOf(width);
    if (rewritten.length < count * stride) {
      rewritten = new long[2 * count * stride];
    }
    for (int column = 0; column < stride; column++) {
      rows.copy(column, from, from + count, rewritten, column * count);
    }
    cells = rewritten;
    first = 0;
    step = count;
    for (int column = Columns.FIRST_FIELD; column < width; column++) {
      if (rows.dictionaries().isString(column)) {
        gatherTexts(rows, column, from);
      }
    }
    fieldTextBytes = texts.size();
    gatherTexts(rows, Columns.ID, from);
  }

  private void gatherTexts(Rows rows, int column, int from) {
    for (int i = 0; i < count; i++) {
      if (rows.isText(column, from + i)) {
        cells[start(column) + i] = rows.copyText(rows.cell(column, from + i), texts);
      }
    }
  }

  private void packOnlyRow(Buffer out) {
    int stride = Rows.strideOf(width);
    onlyRow = onlyRow.length < stride ? new long[stride] : onlyRow;
    for (int column = Columns.KIND; column < stride; column++) {
      onlyRow[column] = cells[start(column)];
    }
    OnlyRow.pack(onlyRow, width, out);
    if (texts.size() > 0) {
      out.append(texts.bytes(), 0, texts.size());
    }
  }

  private void findPresence() {
    int words = Rows.strideOf(width) - width;
    if (everywhere.length < words) {
      everywhere = new long[words];
      somewhere = new long[words];
    }
    for (int word = 0; word < words; word++) {
      int start = start(width + word);
      everywhere[word] = survey.ofBits(cells, start, start + count).everywhere;
      somewhere[word] = survey.somewhere;
    }
  }

  private void packFront(BlockHeader header, Buffer out) {
    int at = reserve(width, header.rows, out);
    at = packColumn(Columns.TIME, header.minTime, out.bytes(), at);
    for (int column = Columns.FIRST_FIELD; column < width; column++) {
      at = packColumn(column, 0, out.bytes(), at);
    }
    out.truncate(at);
    if (texts.size() > 0) {
      out.varint(fieldTextBytes);
      out.varint(texts.size());
      out.append(texts.bytes(), 0, texts.size());
    }
  }

  private void packBack(BlockHeader header, Buffer out) {
    boolean isCoded = acceptances.code(cells, start(Columns.TIME), start(Columns.ACCEPTED), count);
    if (isCoded) {
      out.fixed(PackedColumns.CODED | (acceptances.trailsTime ? PackedColumns.TRAILS_TIME : 0), 1);
      out.varint(
          Buffer.zigzag(acceptances.centre - (acceptances.trailsTime ? 0 : header.maxAccepted)));
      out.varint(acceptances.greatest);
      out.varint(acceptances.outlierCount);
    }
    int at = reserve(Columns.FIRST_FIELD, header.rows, out);
    byte[] bytes = out.bytes();
    if (isCoded) {
      at = packValues(acceptances.codes, header.rows, bytes, at);
      at = packValues(acceptances.outliers, acceptances.outlierCount, bytes, at);
    } else {
      at = packColumn(Columns.ACCEPTED, header.maxAccepted, bytes, at);
    }
    for (int column = Columns.KIND; column < Columns.FIRST_FIELD; column++) {
      at = packColumn(column, 0, bytes, at);
    }
    out.truncate(at);
  }

  private static int reserve(int columns, int rows, Buffer out) {
    return out.claim(columns * (MOST_COLUMN_OVERHEAD + rows * (Long.BYTES + 1)));
  }

  /** Like the methods below, it returns where its bytes end. */
  private int packColumn(int column, long origin, byte[] bytes, int offset) {
    if ((somewhere[column >>> 6] & (1L << column)) == 0) {
      return putBase(0, PackedColumns.ALL_ABSENT, bytes, offset);
    }
    int start = start(column);
    int bits = survey.ofRange(cells, start, start + count).bitWidth();
    boolean isComplete = (everywhere[column >>> 6] & (1L << column)) != 0;
    int flags =
        (isComplete ? 0 : PackedColumns.SOME_ABSENT) | (bits == 0 ? 0 : PackedColumns.VARIES);
    // Cells that take all 64 bits gain nothing from a base, which would take eight bytes itself.
    boolean isWide = bits > PackedColumns.MAX_PACKED_BITS;
    long base = isWide ? origin : survey.least;
    int at = putBase(base - origin, flags, bytes, offset);
    if (!isComplete) {
      at = packBitmap(column, bytes, at);
    }
    return packDistances(cells, start, start + count, base, bits, bytes, at);
  }

  private int packValues(long[] values, int count, byte[] bytes, int offset) {
    int bits = count == 0 ? 0 : survey.ofRange(values, 0, count).bitWidth();
    long min = count == 0 ? 0 : survey.least;
    int at = putBase(min, bits == 0 ? 0 : PackedColumns.VARIES, bytes, offset);
    return packDistances(values, 0, count, min, bits, bytes, at);
  }

  /** Writes a column's descriptor and base. */
  private static int putBase(long base, int flags, byte[] bytes, int at) {
    long folded = Buffer.zigzag(base);
    int length = byteLength(folded);
    bytes[at] = (byte) (length | flags);
    Buffer.setLong(bytes, at + 1, folded);
    return at + 1 + length;
  }

  private int packBitmap(int column, byte[] bytes, int offset) {
    int at = offset;
    for (int cell = start(width + (column >>> 6)), end = cell + count; cell < end; ) {
      long word = 0;
      int bit = 0;
      for (; bit < Long.SIZE && cell < end; bit++, cell++) {
        word |= ((cells[cell] >>> column) & 1) << bit;
      }
      Buffer.setLong(bytes, at, word);
      at += (bit + 7) >>> 3;
    }
    return at;
  }

  /** Writes a bit width, and then the distance of each value from a base. */
  private static int packDistances(
      long[] values, int from, int to, long base, int bits, byte[] bytes, int offset) {
    if (bits == 0) {
      return offset;
    }
    int at = offset + 1;
    if (bits > PackedColumns.MAX_PACKED_BITS) {
      bytes[offset] = Long.SIZE;
      for (int cell = from; cell < to; cell++, at += Long.BYTES) {
        Buffer.setLong(bytes, at, values[cell] - base);
      }
      return at;
    }
    bytes[offset] = (byte) bits;
    int cell = from;
    // Eight cells end on a byte, so no group waits for the one before.
    for (; bits <= Short.SIZE && cell + Byte.SIZE <= to; cell += Byte.SIZE, at += bits) {
      long low = four(values, cell, base, bits);
      long high = four(values, cell + 4, base, bits);
      Buffer.setLong(bytes, at, low | high << (2 * bits) << (2 * bits));
      Buffer.setLong(bytes, at + Long.BYTES, high >>> (Long.SIZE - 4 * bits));
    }
    long pending = 0;
    int pendingBits = 0;
    for (; cell < to; cell++) {
      pending |= (values[cell] - base) << pendingBits;
      pendingBits += bits;
      Buffer.setLong(bytes, at, pending);
      at += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    return at + ((pendingBits + 7) >>> 3);
  }

  private static long four(long[] values, int cell, long base, int bits) {
    long firstPair = (values[cell] - base) | (values[cell + 1] - base) << bits;
    long secondPair = (values[cell + 2] - base) | (values[cell + 3] - base) << bits;
    return firstPair | secondPair << (2 * bits);
  }

  static int bitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  static int byteLength(long value) {
    return (bitLength(value) + 7) >>> 3;
  }
}
