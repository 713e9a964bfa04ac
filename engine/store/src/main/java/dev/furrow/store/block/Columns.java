package dev.furrow.store.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Uuids;
import dev.furrow.store.Block;
import dev.furrow.store.NarrowColumns;
import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;

/**
 * Rows seen as columns of longs: six of the store's own, then the table's fields. A cell is present
 * or absent, and an absent one holds 0. Text without a code is a negative reference into {@link
 * #textBytes}, where it follows its length.
 *
 * <p>An id is a number, a text, or the two halves of a {@linkplain Uuids UUID}. A UUID is the same
 * id as its text, which is how format 1 holds it.
 */
public abstract sealed class Columns permits Rows, PackedRows, PackedColumns {
  public static final int TIME = 0;
  public static final int ACCEPTED = 1;
  public static final int KIND = 2;
  public static final int ID = 3;
  public static final int AVAILABLE = 4;
  public static final int ID_LOW = 5;
  public static final int FIRST_FIELD = 6;

  // The bits of KIND.
  public static final int TEXT_ID = 1;
  public static final int RETRACTION = 2;
  public static final int UUID_ID = 4;

  /** A length is one byte, unless that is this, when four more follow. */
  private static final int LONG_TEXT = 0xFF;

  abstract int size();

  /** How many columns there are. The methods below take only those. */
  abstract int width();

  public abstract long cell(int column, int row);

  public abstract boolean isPresent(int column, int row);

  abstract boolean hasAbsent(int column);

  abstract long presentBits(int column, int word);

  public abstract void copy(int column, int from, int to, long[] target, int offset);

  /** See {@link Block#narrowValues}. */
  void copyNarrow(NarrowColumns target, Dictionaries codes, int from, int to, int offset) {
    for (int i : target.order()) {
      if (target.field(i) == NarrowColumns.DROPPED) {
        continue;
      }
      int column = FIRST_FIELD + target.field(i);
      int at = NarrowColumns.startOf(i) + offset;
      boolean exists = column < width();
      target.noteNulls(i, !exists || hasAbsent(column));
      if (!exists) {
        Arrays.fill(target.values(), at, at + to - from, 0);
      } else if (!copyNarrow(
          column,
          hasTexts() && codes.isString(column) ? 0 : -Block.NARROW,
          from,
          to,
          target.values(),
          at)) {
        target.drop(i);
      }
    }
  }

  /** Copies cells, unless one might be under {@code least} or reach {@link Block#NARROW}. */
  boolean copyNarrow(int column, int least, int from, int to, int[] target, int offset) {
    long outside = 0;
    for (int row = from; row < to; row++) {
      long cell = cell(column, row);
      outside |= (cell - least) | (Block.NARROW - 1 - cell);
      target[offset + row - from] = (int) cell;
    }
    return outside >= 0;
  }

  /** See {@link Block#row}. */
  void copyRow(int row, int[] fields, int[] places, long[] values, byte[] nulls) {
    for (int i = 0; i < fields.length; i++) {
      int column = FIRST_FIELD + fields[i];
      boolean exists = column < width();
      values[places[i]] = exists ? cell(column, row) : 0;
      nulls[places[i]] = (byte) (exists && isPresent(column, row) ? 0 : 1);
    }
  }

  public abstract boolean hasTexts();

  /** The array that holds a text. It stays intact while another text is looked up. */
  abstract byte[] textBytes(long reference);

  /** Where the length of the text that a cell refers to is. */
  abstract int textAt(long reference);

  public final int textLength(long reference) {
    long header = Buffer.longAt(textBytes(reference), textAt(reference));
    return (int) ((header & 0xFF) == LONG_TEXT ? header >>> 8 : header & 0xFF);
  }

  final int textStart(long reference) {
    return textAt(reference) + (textLength(reference) < LONG_TEXT ? 1 : 1 + Integer.BYTES);
  }

  /** Appends the length of a text that the caller appends next, and returns the reference. */
  public static long beginText(int length, Buffer target) {
    long reference = ~(long) target.size();
    if (length < LONG_TEXT) {
      target.fixed(length, 1);
    } else {
      target.fixed((long) length << 8 | LONG_TEXT, 1 + Integer.BYTES);
    }
    return reference;
  }

  public final String text(long reference) {
    return new String(textBytes(reference), textStart(reference), textLength(reference), UTF_8);
  }

  /** Appends a text with its length, and returns the reference to it. */
  final long copyText(long reference, Buffer target) {
    long copy = beginText(textLength(reference), target);
    target.append(textBytes(reference), textStart(reference), textLength(reference));
    return copy;
  }

  final int compareText(long reference, Columns other, long otherReference) {
    byte[] bytes = textBytes(reference);
    int from = textStart(reference);
    int to = from + textLength(reference);
    int otherFrom = other.textStart(otherReference);
    int otherTo = otherFrom + other.textLength(otherReference);
    return Arrays.compareUnsigned(
        bytes, from, to, other.textBytes(otherReference), otherFrom, otherTo);
  }

  public final boolean isRetraction(int row) {
    return (cell(KIND, row) & RETRACTION) != 0;
  }

  /** Whether the id is a number, and not a text or a UUID. */
  public final boolean hasNumericId(int row) {
    return idKind(row) == 0;
  }

  private int idKind(int row) {
    return (int) cell(KIND, row) & (TEXT_ID | UUID_ID);
  }

  /** An id that is not a number, in UTF-8. */
  public final byte[] spellId(int row) {
    long id = cell(ID, row);
    return idKind(row) == UUID_ID ? Uuids.spell(id, cell(ID_LOW, row)) : spell(id);
  }

  private byte[] spell(long reference) {
    int start = textStart(reference);
    return Arrays.copyOfRange(textBytes(reference), start, start + textLength(reference));
  }

  /** Equal for equal ids, however each is held. It is not well mixed. */
  public final long idHash(int row) {
    long id = cell(ID, row);
    if (idKind(row) != TEXT_ID) {
      return hashHalves(id, cell(ID_LOW, row));
    }
    return hashId(textBytes(id), textStart(id), textLength(id));
  }

  static long hashId(byte[] text, int at, int length) {
    return Uuids.isCanonical(text, at, length)
        ? hashHalves(Uuids.high(text, at), Uuids.low(text, at))
        : EntityKey.hash(text, at, length);
  }

  private static long hashHalves(long high, long low) {
    return high + low * 0x9E3779B97F4A7C15L;
  }

  /** Puts the {@link #idHash} of each of the rows {@code [from, to)} at the row's own place. */
  public final void copyIdHashes(int from, int to, long[] target) {
    copy(KIND, from, to, target, from);
    long kinds = 0;
    for (int row = from; row < to; row++) {
      kinds |= target[row];
    }
    if ((kinds & (TEXT_ID | UUID_ID)) == 0) {
      copy(ID, from, to, target, from);
      return;
    }
    for (int row = from; row < to; row++) {
      target[row] = idHash(row);
    }
  }

  /** Numbers come first, and then texts in the order of their bytes. */
  final int compareIds(int row, Columns other, int otherRow) {
    int kind = idKind(row);
    int otherKind = other.idKind(otherRow);
    if (kind != otherKind) {
      return kind == 0 || otherKind == 0
          ? Integer.compare(kind, otherKind)
          : Arrays.compareUnsigned(spellId(row), other.spellId(otherRow));
    }
    long id = cell(ID, row);
    long otherId = other.cell(ID, otherRow);
    if (kind != UUID_ID) {
      return kind == TEXT_ID ? compareText(id, other, otherId) : Long.compare(id, otherId);
    }
    return id != otherId
        ? Long.compareUnsigned(id, otherId)
        : Long.compareUnsigned(cell(ID_LOW, row), other.cell(ID_LOW, otherRow));
  }

  /** Whether two rows say the same, whatever their widths and however each holds its texts. */
  public final boolean hasSameValues(int row, Columns other, int otherRow, Dictionaries codes) {
    if (other.width() > width()) {
      return other.hasSameValues(otherRow, this, row, codes);
    }
    boolean same = isRetraction(row) == other.isRetraction(otherRow);
    for (int column = FIRST_FIELD; same && column < width(); column++) {
      boolean isPresent = column < other.width() && other.isPresent(column, otherRow);
      same =
          isPresent == isPresent(column, row)
              && (!isPresent || hasSameCell(column, row, other, otherRow, codes));
    }
    return same;
  }

  final boolean hasSameCell(int column, int row, Columns other, int otherRow, Dictionaries codes) {
    long cell = cell(column, row);
    long otherCell = other.cell(column, otherRow);
    if ((cell | otherCell) >= 0 || !codes.isString(column)) {
      return cell == otherCell;
    }
    if ((cell & otherCell) < 0) {
      return compareText(cell, other, otherCell) == 0;
    }
    return cell < 0
        ? text(cell).equals(codes.of(column).text((int) otherCell))
        : other.text(otherCell).equals(codes.of(column).text((int) cell));
  }

  public final int compareIdentities(int row, Columns other, int otherRow) {
    int byTime = Long.compare(cell(TIME, row), other.cell(TIME, otherRow));
    return byTime != 0 ? byTime : compareIds(row, other, otherRow);
  }

  /** The first row after one that has the time of the row before it; or one from {@code to} on. */
  public int nextTie(int after, int to) {
    int row = after + 1;
    while (row < to && cell(TIME, row) != cell(TIME, row - 1)) {
      row++;
    }
    return row;
  }

  /** How many of these sorted rows have an identity before another's, or if wanted the same. */
  public final int countBefore(Columns other, int otherRow, boolean orSame) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareIdentities(middle, other, otherRow) < (orSame ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The first row in {@code [from, to)} whose time is at least {@code time}, or {@code to}. */
  public int firstRowFrom(long time, int from, int to) {
    int before = from - 1;
    for (int step = Integer.highestOneBit(to - from); step > 0; step >>= 1) {
      before += step & (int) less(cell(TIME, Math.min(before + step, to - 1)), time);
    }
    return Math.min(before + 1, to);
  }

  /** -1 if {@code a < b}, else 0, without the branch that data would make unpredictable. */
  public static long less(long a, long b) {
    long difference = a - b;
    return (difference ^ ((a ^ b) & (difference ^ a))) >> 63;
  }

  /** The bits of a word of a row bitmap that stand for existing rows. */
  public static long rowBits(int rows, int word) {
    int left = rows - Long.SIZE * word;
    return left >= Long.SIZE ? -1L : left <= 0 ? 0 : (1L << left) - 1;
  }
}
