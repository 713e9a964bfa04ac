package dev.furrow.store.block;

import dev.furrow.store.Block;
import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a block's body, which is read in place. A body starts with a varint: twice the
 * number of columns, plus one if it has texts.
 *
 * <p>One row is then a nibble for each column from the kind on, with the length of its value; the
 * values; and the texts. Its time and acceptance time are in the block's header.
 *
 * <p>Several rows are a <b>front</b>, which is all that a fold needs, and a <b>back</b>, which is
 * not looked at until one of its cells is. The front is the times and the fields; then, if there
 * are texts, the bytes of the fields' texts and of all texts as varints, and the fields' texts. The
 * back is the ids' texts, and the store's other columns in order.
 *
 * <p>A column is a descriptor byte; a base, mostly its least value, in 0 to 8 bytes; a bitmap if
 * only some cells are present; and, unless all cells are equal, a bit width and each cell's
 * distance from the base. {@linkplain Acceptances Coded acceptance times} are instead a marker
 * byte; the centre, the greatest usual code and the number of outliers as varints; and columns of
 * codes and of outliers.
 *
 * <p>A body of format 1 is the number of columns in two bytes, each column, and the texts. It lacks
 * {@link #ID_LOW}, since its UUIDs are text.
 */
public final class PackedColumns extends Columns {
  static final int HAS_TEXTS = 1;

  /** The nibble of a single row's absent cell. */
  static final int NO_CELL = 0x0F;

  // A column's descriptor.
  static final int BASE_LENGTH = 0x0F;
  static final int VARIES = 0x10;
  static final int SOME_ABSENT = 0x20;
  static final int ALL_ABSENT = 0x40;

  // The marker of coded acceptance times.
  static final int CODED = 0x80;
  static final int TRAILS_TIME = 1;

  /** Wider cells could straddle nine bytes, so they take all 64 bits. */
  static final int MAX_PACKED_BITS = 56;

  private static final int MAX_NARROW_BITS = 25;

  private byte[] bytes = {};

  /**
   * Two words for each column, and then for the outliers: the least value, and the shape. From the
   * lowest bit, a shape is the bit width and the descriptor, a byte each, and in the high half
   * where the cells are.
   */
  private long[] columns = {};

  private int size;
  private int width;
  private int textsAt;
  private boolean hasTexts;
  private int frontEnd;

  /** Where the back's columns are, until they have been parsed; then 0. */
  private int backAt;

  /** Puts the back after the front, if it is not there yet. */
  private @Nullable Runnable backFetcher;

  private long maxAccepted;
  private int acceptedMarker;
  private long centre;
  private long greatestCode;

  static int nibbleBytes(int width) {
    return (width - KIND + 1) >>> 1;
  }

  public void parse(byte[] body, int offset, BlockHeader header) {
    Buffer.Cursor in = new Buffer.Cursor().at(body, offset);
    int head = in.count();
    begin(body, head >>> 1, header);
    hasTexts = (head & HAS_TEXTS) != 0;
    if (size == 1) {
      parseOnlyRow(in.position(), header);
      return;
    }
    int at = parseColumn(TIME, size, in.position());
    columns[2 * TIME] += header.minTime;
    for (int column = FIRST_FIELD; column < width; column++) {
      at = parseColumn(column, size, at);
    }
    in.at(body, at);
    int fieldTextBytes = hasTexts ? in.count() : 0;
    int textBytes = hasTexts ? in.count() : 0;
    textsAt = in.position();
    frontEnd = textsAt + fieldTextBytes;
    backAt = textsAt + textBytes;
  }

  /** Parses a body of which only the front is there, with room for the back after it. */
  void parseFront(byte[] body, BlockHeader header, Runnable fetcher) {
    parse(body, 0, header);
    backFetcher = fetcher;
  }

  void parseFormat1(byte[] body, int offset, int length, BlockHeader header) {
    begin(body, ((int) Buffer.longAt(body, offset) & 0xFFFF) + 1, header);
    int at = offset + Short.BYTES;
    for (int column = 0; column < width; column++) {
      at = column == ID_LOW ? at : parseColumn(column, size, at);
    }
    setConstant(ID_LOW, 0, 0);
    textsAt = at;
    hasTexts = at < offset + length;
    columns[2 * TIME] += header.minTime;
    columns[2 * ACCEPTED] += header.maxAccepted;
  }

  private void begin(byte[] body, int columnCount, BlockHeader header) {
    bytes = body;
    size = header.rows;
    width = columnCount;
    maxAccepted = header.maxAccepted;
    acceptedMarker = 0;
    backAt = 0;
    backFetcher = null;
    if (columns.length < 2 * (width + 1)) {
      columns = new long[2 * (width + 1)];
    }
  }

  private void parseOnlyRow(int nibbles, BlockHeader header) {
    byte[] body = bytes;
    setConstant(TIME, header.minTime, 0);
    setConstant(ACCEPTED, header.maxAccepted, 0);
    int at = nibbles + nibbleBytes(width);
    for (int column = KIND; column < width; column++) {
      int nibble = OnlyRow.nibbleOf(column, body, nibbles);
      int length = OnlyRow.lengthOf(nibble);
      setConstant(column, valueAt(at, length), OnlyRow.absenceOf(nibble) * ALL_ABSENT);
      at += length;
    }
    textsAt = at;
  }

  private void setConstant(int column, long value, int descriptor) {
    columns[2 * column] = value;
    columns[2 * column + 1] = (long) descriptor << Byte.SIZE;
  }

  private long valueAt(int at, int length) {
    return OnlyRow.valueAt(bytes, at, length);
  }

  /** What it keeps besides the body. */
  long heldBytes() {
    return (long) Long.BYTES * columns.length;
  }

  /** Where the front of a body of several rows ends. */
  public int frontEnd() {
    return frontEnd;
  }

  /** Call it before the first look at a column. */
  private void open(int column) {
    if (column < FIRST_FIELD && column != TIME && backAt != 0) {
      parseBack();
    }
  }

  private void parseBack() {
    if (backFetcher != null) {
      backFetcher.run();
    }
    int at = backAt;
    if ((bytes[at] & CODED) != 0) {
      at = parseCodedAcceptances(at);
    } else {
      at = parseColumn(ACCEPTED, size, at);
      columns[2 * ACCEPTED] += maxAccepted;
    }
    for (int column = KIND; column < FIRST_FIELD; column++) {
      at = parseColumn(column, size, at);
    }
    backAt = 0;
  }

  private int parseCodedAcceptances(int at) {
    acceptedMarker = bytes[at];
    Buffer.Cursor in = new Buffer.Cursor().at(bytes, at + 1);
    centre = Buffer.unzigzag(in.varint()) + (trailsTime() ? 0 : maxAccepted);
    greatestCode = in.varint();
    int outliers = in.count();
    return parseColumn(width, outliers, parseColumn(ACCEPTED, size, in.position()));
  }

  private boolean trailsTime() {
    return (acceptedMarker & TRAILS_TIME) != 0;
  }

  private boolean isCoded(int column) {
    return column == ACCEPTED && acceptedMarker != 0;
  }

  private long decodeAccepted(long code, int row) {
    long distance = code > greatestCode ? packedCell(width, (int) (code - greatestCode - 1)) : code;
    return centre + distance + (trailsTime() ? packedCell(TIME, row) : 0);
  }

  private int parseColumn(int column, int cells, int start) {
    int descriptor = bytes[start] & 0xFF;
    int baseLength = descriptor & BASE_LENGTH;
    columns[2 * column] = valueAt(start + 1, baseLength);
    int at = start + 1 + baseLength + ((descriptor & SOME_ABSENT) != 0 ? bitmapBytes() : 0);
    int bits = (descriptor & VARIES) != 0 ? bytes[at++] : 0;
    columns[2 * column + 1] = (long) at << Integer.SIZE | descriptor << Byte.SIZE | bits;
    return at + ((cells * bits + 7) >>> 3);
  }

  private long base(int column) {
    return columns[2 * column];
  }

  private int bitWidth(int column) {
    return (int) columns[2 * column + 1] & 0xFF;
  }

  private boolean is(int column, int flags) {
    return (columns[2 * column + 1] & flags << Byte.SIZE) != 0;
  }

  private int cellsAt(int column) {
    return (int) (columns[2 * column + 1] >>> Integer.SIZE);
  }

  /** Where the bitmap of a column with some cells absent is. */
  private int presenceAt(int column) {
    return cellsAt(column) - (is(column, VARIES) ? 1 : 0) - bitmapBytes();
  }

  private int bitmapBytes() {
    return (size + 7) >>> 3;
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
  public long cell(int column, int row) {
    open(column);
    long cell = packedCell(column, row);
    return isCoded(column) ? decodeAccepted(cell, row) : cell;
  }

  private long packedCell(int column, int row) {
    return packedCell(bytes, base(column), columns[2 * column + 1], row);
  }

  private static long packedCell(byte[] body, long base, long shape, int row) {
    int bits = (int) shape & 0xFF;
    int bit = row * bits;
    long word = Buffer.longAt(body, (int) (shape >>> Integer.SIZE) + (bit >>> 3));
    return base + ((word >>> (bit & 7)) & Buffer.lowBits(bits));
  }

  @Override
  public void copy(int column, int from, int to, long[] target, int offset) {
    open(column);
    copyPacked(column, from, to, target, offset);
    for (int row = from; isCoded(column) && row < to; row++) {
      target[offset + row - from] = decodeAccepted(target[offset + row - from], row);
    }
  }

  private void copyPacked(int column, int from, int to, long[] target, int offset) {
    int bits = bitWidth(column);
    long base = base(column);
    if (bits == 0) {
      Arrays.fill(target, offset, offset + to - from, base);
      return;
    }
    if (bits == Long.SIZE) {
      copyWords(bytes, cellsAt(column) + Long.BYTES * from, base, target, offset, to - from);
    } else {
      unpack(bytes, cellsAt(column), from * bits, bits, base, target, offset, to - from);
    }
  }

  private static void copyWords(
      byte[] body, int at, long base, long[] target, int offset, int count) {
    for (int i = 0; i < count; i++) {
      target[offset + i] = base + Buffer.longAt(body, at + Long.BYTES * i);
    }
  }

  /** Each loop counts one variable up to a fixed end, so that the compiler unrolls it. */
  private static void unpack(
      byte[] body,
      int start,
      int skipped,
      int bits,
      long base,
      long[] target,
      int offset,
      int count) {
    long mask = Buffer.lowBits(bits);
    int inFours = 4 * bits <= MAX_PACKED_BITS ? count & -4 : 0;
    for (int i = 0; i < inFours; i += 4) {
      int bit = skipped + i * bits;
      long cells = Buffer.longAt(body, start + (bit >>> 3)) >>> (bit & 7);
      target[offset + i] = base + (cells & mask);
      cells >>>= bits;
      target[offset + i + 1] = base + (cells & mask);
      cells >>>= bits;
      target[offset + i + 2] = base + (cells & mask);
      cells >>>= bits;
      target[offset + i + 3] = base + (cells & mask);
    }
    for (int i = inFours; i < count; i++) {
      int bit = skipped + i * bits;
      target[offset + i] = base + ((Buffer.longAt(body, start + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  /** Copies the only row's cells, and its words of presence bits, to every {@code step}th place. */
  void spreadOnlyRow(long[] target, int offset, int presence, int step) {
    long[] parsed = columns;
    long present = 0;
    for (int column = 0; column < width; column++) {
      target[offset + column * step] = parsed[2 * column];
      present = (column & 63) == 0 ? 0 : present;
      present |= (((~parsed[2 * column + 1] >>> Byte.SIZE) & ALL_ABSENT) / ALL_ABSENT) << column;
      target[presence + (column >>> 6) * step] = present;
    }
  }

  @Override
  boolean copyNarrow(int column, int least, int from, int to, int[] target, int offset) {
    int bits = bitWidth(column);
    long base = base(column);
    if (bits > MAX_NARROW_BITS || base < least || base > Block.NARROW - (1L << bits)) {
      return false;
    }
    if (!Vectors.ENABLED) {
      return super.copyNarrow(column, least, from, to, target, offset);
    }
    VectorUnpacker.unpack(bytes, cellsAt(column), bits, (int) base, from, to, target, offset);
    return true;
  }

  @Override
  public boolean isPresent(int column, int row) {
    open(column);
    return is(column, SOME_ABSENT)
        ? (bytes[presenceAt(column) + (row >>> 3)] & (1 << (row & 7))) != 0
        : !is(column, ALL_ABSENT);
  }

  @Override
  boolean hasAbsent(int column) {
    open(column);
    return is(column, SOME_ABSENT | ALL_ABSENT);
  }

  /** Whether some of a column's cells are present, and some not. */
  boolean hasBitmap(int column) {
    open(column);
    return is(column, SOME_ABSENT);
  }

  @Override
  long presentBits(int column, int word) {
    open(column);
    long existing = is(column, ALL_ABSENT) ? 0 : rowBits(size, word);
    return existing != 0 && is(column, SOME_ABSENT)
        ? existing & Buffer.longAt(bytes, presenceAt(column) + Long.BYTES * word)
        : existing;
  }

  @Override
  void copyRow(int row, int[] fields, int[] places, long[] values, byte[] nulls) {
    if (fields[fields.length - 1] >= width - FIRST_FIELD) {
      super.copyRow(row, fields, places, values, nulls);
      return;
    }
    long[] parsed = columns;
    byte[] body = bytes;
    long shapes = 0;
    for (int i = 0; i < fields.length; i++) {
      int at = 2 * (FIRST_FIELD + fields[i]);
      int place = places[i];
      long shape = parsed[at + 1];
      shapes |= shape;
      values[place] = packedCell(body, parsed[at], shape, row);
      nulls[place] = 0;
    }
    for (int i = 0;
        (shapes & (SOME_ABSENT | ALL_ABSENT) << Byte.SIZE) != 0 && i < fields.length;
        i++) {
      nulls[places[i]] = (byte) (isPresent(FIRST_FIELD + fields[i], row) ? 0 : 1);
    }
  }

  @Override
  public boolean hasTexts() {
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
