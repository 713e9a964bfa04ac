package dev.furrow.core.rows;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A string field of a batch. A null row has an empty text.
 *
 * <p>While it has few and short texts it is <em>coded</em>: it holds each once, and a byte for each
 * row. A shard's copies then look only those few up in their dictionaries.
 */
public final class TextColumn {
  public static final int MOST_CODES = 64;

  private static final int LONGEST_CODED = 64;
  private static final int SLOT_BITS = 7;
  private static final int USUAL_CODES = 16;
  private static final int PRINT_WORDS = 3;
  private static final long[] NO_PRINTS = {};

  private Texts values;
  private byte @Nullable [] codes;
  private int size;

  /** Open addressing, while it is coded and being built. A slot is a code plus one, or 0. */
  private byte @Nullable [] slots;

  /** Meanwhile for each code: its text's first and last eight bytes, and its length. */
  private long[] prints = NO_PRINTS;

  private TextColumn(Texts values, byte @Nullable [] codes, int size) {
    this.values = values;
    this.codes = codes;
    this.size = size;
  }

  static TextColumn empty(int capacity) {
    var column = new TextColumn(new Texts(Math.min(capacity, USUAL_CODES)), new byte[capacity], 0);
    column.slots = new byte[1 << SLOT_BITS];
    return column;
  }

  /** An empty one for more rows of the same field. */
  TextColumn successor(int capacity) {
    return isCoded() ? empty(capacity) : new TextColumn(values.successor(capacity), null, 0);
  }

  public boolean isCoded() {
    return codes != null;
  }

  /** Each text once if it is coded, and otherwise each row's. */
  public Texts values() {
    return values;
  }

  /** Which of the {@link #values} a row has. */
  public int valueOf(int row) {
    return codes == null ? row : codes[row];
  }

  public byte[] bytes() {
    return values.bytes();
  }

  public int offset(int row) {
    return values.offset(valueOf(row));
  }

  public int length(int row) {
    return values.length(valueOf(row));
  }

  public String string(int row) {
    return values.string(valueOf(row));
  }

  void add(byte[] source, int offset, int length) {
    if (codes != null) {
      int code = length > LONGEST_CODED ? -1 : codeOf(source, offset, length);
      if (code >= 0) {
        if (size == codes.length) {
          codes = Arrays.copyOf(codes, 2 * size);
        }
        codes[size++] = (byte) code;
        return;
      }
      values = spelt(codes.length);
      codes = null;
      slots = null;
    }
    values.add(source, offset, length);
    size++;
  }

  /** The text's code, which may be new; or a negative number if none is left. */
  private int codeOf(byte[] source, int offset, int length) {
    byte[] index = requireNonNull(slots);
    // A short text's first and last eight bytes are all of it, but for its length.
    int width = Math.min(length, Long.BYTES);
    long head = Words.first(source, offset, width);
    long tail = Words.first(source, offset + length - width, width);
    long mixed = head * 0xC2B2AE3D27D4EB4FL + tail;
    int slot = (int) (((mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L) >>> -SLOT_BITS);
    long[] known = prints;
    for (int found; (found = index[slot]) != 0; slot = (slot + 1) & (index.length - 1)) {
      int at = PRINT_WORDS * (found - 1);
      if (((known[at] ^ head) | (known[at + 1] ^ tail) | (known[at + 2] ^ length)) == 0
          && (length <= 2 * Long.BYTES || isValue(found - 1, source, offset, length))) {
        return found - 1;
      }
    }
    return values.size() == MOST_CODES ? -1 : addValue(slot, head, tail, source, offset, length);
  }

  private boolean isValue(int code, byte[] source, int offset, int length) {
    int at = values.offset(code);
    return Arrays.equals(values.bytes(), at, at + length, source, offset, offset + length);
  }

  private int addValue(int slot, long head, long tail, byte[] source, int offset, int length) {
    int at = PRINT_WORDS * values.size();
    if (at == prints.length) {
      prints = Arrays.copyOf(prints, Math.max(2 * at, PRINT_WORDS * USUAL_CODES / 2));
    }
    prints[at] = head;
    prints[at + 1] = tail;
    prints[at + 2] = length;
    values.add(source, offset, length);
    requireNonNull(slots)[slot] = (byte) values.size();
    return values.size() - 1;
  }

  /** Each row's text. */
  private Texts spelt(int capacity) {
    Texts all = new Texts(capacity);
    for (int row = 0; row < size; row++) {
      all.add(bytes(), offset(row), length(row));
    }
    return all;
  }

  int likelySize(boolean isCompact) {
    return isCompact || !isCoded()
        ? values.totalLength() + values.size() + size
        : size * (1 + values.totalLength() / Math.max(1, values.size()));
  }

  /** The compact form starts with the number of codes, or 0, and ends with each row's. */
  void writeTo(Bytes.Writer out, boolean isCompact) {
    // Codes are given out in order, so rows that all differ need none.
    boolean hasRepeats = values.size() < size;
    if (isCompact) {
      out.int8(hasRepeats ? values.size() : 0);
    }
    (hasRepeats && !isCompact ? spelt(size) : values).writeTo(out);
    if (isCompact && hasRepeats && codes != null) {
      out.raw(codes, 0, size);
    }
  }

  static TextColumn read(int size, Bytes.Reader in, boolean isCompact) {
    int count = isCompact ? in.int8() : 0;
    if (count == 0) {
      return new TextColumn(Texts.read(size, in), null, size);
    }
    Texts values = Texts.read(count, in);
    byte[] codes = in.raw(size);
    int signs = Math.min(MOST_CODES, size - 1) - count;
    for (byte code : codes) {
      signs |= code | (count - 1 - code);
    }
    if (signs < 0) {
      throw RowCodec.damaged("a code without a text");
    }
    return new TextColumn(values, codes, size);
  }
}
