package dev.furrow.store.block;

import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;

/**
 * How a row in memory is packed into a few bytes. It starts with a mark of {@link #MARK_BITS}. Each
 * cell then has a fixed number of bits, and holds its distance from its column's base. The words of
 * presence bits follow the columns, as if they were more of them. Cells of 64 bits come last, each
 * at a whole byte. Spill files hold rows in this form.
 */
public final class RowLayout {
  public static final int NUMBER_BITS = 8;
  private static final int MARK_BITS = 2;
  static final int LAST_NUMBER = (1 << NUMBER_BITS) - 1;

  /** After so many layouts, each widening is a bit more generous, so that the numbers last. */
  private static final int LAYOUTS_PER_SPARE_BIT = 48;

  private final int number;
  private final long[] bases;
  private final long[] masks;

  /** The place of each cell's lowest bit in the row. */
  private final int[] places;

  private final int rowBytes;

  private RowLayout(int number, long[] bases, long[] masks) {
    this.number = number;
    this.bases = bases;
    this.masks = masks;
    places = new int[masks.length];
    int place = MARK_BITS;
    for (int column = 0; column < masks.length; column++) {
      places[column] = place;
      place += masks[column] == -1 ? 0 : Long.bitCount(masks[column]);
    }
    place = Math.ceilDiv(place, Byte.SIZE) * Byte.SIZE;
    for (int column = 0; column < masks.length; column++) {
      if (masks[column] == -1) {
        places[column] = place;
        place += Long.SIZE;
      }
    }
    rowBytes = place / Byte.SIZE;
  }

  /** A layout with room for each column's values between two bounds. */
  public static RowLayout first(long[] least, long[] greatest) {
    long[] masks = new long[least.length];
    Arrays.setAll(masks, column -> maskOf(BlockPacker.bitLength(greatest[column] - least[column])));
    return new RowLayout(0, least, masks);
  }

  /** Reads what {@link #write} wrote, for {@link #unpackColumns}. */
  public static RowLayout read(Buffer.Cursor in, int columns) {
    long[] bases = new long[columns];
    long[] masks = new long[columns];
    for (int column = 0; column < columns; column++) {
      bases[column] = Buffer.unzigzag(in.varint());
      masks[column] = maskOf(in.count());
    }
    return new RowLayout(0, bases, masks);
  }

  /** Writes each column's base and bits. */
  public void write(Buffer out) {
    for (int column = 0; column < masks.length; column++) {
      out.varint(Buffer.zigzag(bases[column]));
      out.varint(Long.bitCount(masks[column]));
    }
  }

  private static long maskOf(int bits) {
    return bits > PackedColumns.MAX_PACKED_BITS ? -1 : Buffer.lowBits(bits);
  }

  /**
   * The next layout, with more room wherever some rows did not fit. The last has room for anything.
   *
   * @param cells a column at a time
   */
  public RowLayout widenedFor(long[] cells, int rows) {
    long[] newBases = bases.clone();
    long[] newMasks = masks.clone();
    for (int column = 0; column < masks.length; column++) {
      long least = bases[column];
      long greatest = least + masks[column];
      long distances = 0;
      for (int cell = column * rows; cell < (column + 1) * rows; cell++) {
        least = Math.min(least, cells[cell]);
        greatest = Math.max(greatest, cells[cell]);
        distances |= cells[cell] - bases[column];
      }
      if (number + 1 == LAST_NUMBER) {
        newMasks[column] = -1;
      } else if ((distances & ~masks[column]) != 0) {
        int bits =
            Math.max(BlockPacker.bitLength(greatest - least), Long.bitCount(masks[column]) + 1);
        newMasks[column] = maskOf(bits + number / LAYOUTS_PER_SPARE_BIT);
        long centred = least - ((newMasks[column] - (greatest - least)) >>> 1);
        // A column that has had no negative value seldom gets one.
        newBases[column] = least < 0 ? centred : Math.max(0, centred);
      }
    }
    return new RowLayout(number + 1, newBases, newMasks);
  }

  /**
   * Packs rows end to end, and returns whether they fitted.
   *
   * @param cells a column at a time
   */
  public boolean pack(long[] cells, byte[] marks, int rows, Buffer target) {
    target.truncate(0);
    target.claim(rows * rowBytes);
    byte[] bytes = target.bytes();
    Arrays.fill(bytes, 0, target.size(), (byte) 0);
    for (int row = 0; row < rows; row++) {
      bytes[row * rowBytes] = marks[row];
    }
    long overflow = 0;
    for (int column = 0; column < masks.length; column++) {
      overflow |=
          masks[column] == 0
              ? differences(cells, rows, column)
              : packColumn(cells, rows, column, bytes) & ~masks[column];
    }
    return overflow == 0;
  }

  /** Zero if a column that takes no bits is still constant. */
  private long differences(long[] cells, int rows, int column) {
    long base = bases[column];
    long different = 0;
    for (int cell = column * rows, end = cell + rows; cell < end; cell++) {
      different |= cells[cell] ^ base;
    }
    return different;
  }

  private long packColumn(long[] cells, int rows, int column, byte[] target) {
    long base = bases[column];
    int shift = places[column] & 7;
    int at = places[column] >>> 3;
    long distances = 0;
    for (int cell = column * rows, end = cell + rows; cell < end; cell++, at += rowBytes) {
      long distance = cells[cell] - base;
      distances |= distance;
      Buffer.setLong(target, at, Buffer.longAt(target, at) | distance << shift);
    }
    return distances;
  }

  /** Undoes {@link #pack}. */
  public void unpackColumns(byte[] bytes, int offset, int rows, long[] cells, byte[] marks) {
    for (int row = 0; row < rows; row++) {
      marks[row] = (byte) markOf(bytes, offset + row * rowBytes);
    }
    for (int column = 0; column < masks.length; column++) {
      unpackColumn(bytes, offset, rows, column, cells);
    }
  }

  public void unpackColumn(byte[] bytes, int offset, int rows, int column, long[] cells) {
    long base = bases[column];
    long mask = masks[column];
    int shift = places[column] & 7;
    int at = offset + (places[column] >>> 3);
    for (int cell = column * rows, end = cell + rows; cell < end; cell++, at += rowBytes) {
      cells[cell] = base + ((Buffer.longAt(bytes, at) >>> shift) & mask);
    }
  }

  /** Replaces one column of packed rows, and returns whether it fitted. If not, they are spoilt. */
  public boolean repackColumn(long[] cells, int rows, int column, byte[] target) {
    long others = ~(masks[column] << (places[column] & 7));
    for (int row = 0, at = places[column] >>> 3; row < rows; row++, at += rowBytes) {
      Buffer.setLong(target, at, Buffer.longAt(target, at) & others);
    }
    return (packColumn(cells, rows, column, target) & ~masks[column]) == 0;
  }

  public boolean mayBeNegative(int column) {
    return (bases[column] | masks[column] | (bases[column] + masks[column])) < 0;
  }

  /** Whether they differ at most in their numbers. */
  public boolean isLike(RowLayout other) {
    return Arrays.equals(bases, other.bases) && Arrays.equals(masks, other.masks);
  }

  public RowLayout numbered(int newNumber) {
    return new RowLayout(newNumber, bases, masks);
  }

  static int markOf(byte[] bytes, int row) {
    return bytes[row] & ((1 << MARK_BITS) - 1);
  }

  /** Where a column is in each row. */
  record Cell(int at, int shift, long mask, long base) {
    long of(byte[] bytes, int row) {
      return base + ((Buffer.longAt(bytes, row + at) >>> shift) & mask);
    }
  }

  Cell cell(int column) {
    return new Cell(places[column] >>> 3, places[column] & 7, masks[column], bases[column]);
  }

  public long cell(byte[] bytes, int row, int column) {
    return cell(column).of(bytes, row);
  }

  /** Where in a row a column's lowest bit is. */
  public int placeOf(int column) {
    return places[column];
  }

  public int bitsOf(int column) {
    return Long.bitCount(masks[column]);
  }

  /** The cell that a word has in its lowest bits. */
  public long valueOf(int column, long word) {
    return bases[column] + (word & masks[column]);
  }

  /** Unpacks one row, to every {@code step}th place. */
  void unpack(byte[] bytes, int row, long[] cells, int start, int step) {
    for (int column = 0; column < places.length; column++) {
      cells[start + column * step] = cell(bytes, row, column);
    }
  }

  /** Unpacks the row at the start of some bytes. */
  void unpack(byte[] bytes, long[] cells) {
    for (int column = 0; column < places.length; column++) {
      int place = places[column];
      cells[column] = valueOf(column, Buffer.longAt(bytes, place >>> 3) >>> (place & 7));
    }
  }

  /** Copies a column of some {@linkplain PackedRows entries} that have this layout. */
  void copy(byte[] bytes, int[] entries, int from, int to, int column, long[] target, int offset) {
    Cell cell = cell(column);
    for (int i = from; i < to; i++) {
      target[offset + i - from] = cell.of(bytes, entries[i] >>> NUMBER_BITS);
    }
  }

  /** Whether every value that a column has room for is in {@code [least, end)}. */
  boolean isWithin(int column, int least, int end) {
    return masks[column] >= 0 && bases[column] >= least && bases[column] < end - masks[column];
  }

  boolean isConstant(int column) {
    return masks[column] == 0;
  }

  public int number() {
    return number;
  }

  public int rowBytes() {
    return rowBytes;
  }

  /** What the layout itself takes. */
  public long bytes() {
    return (2L * Long.BYTES + Integer.BYTES) * places.length;
  }
}
