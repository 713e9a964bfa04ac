package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A column of UTF-8 texts, end to end in one array. A row without a text has an empty one. */
public final class Texts {
  private static final int SHORT = 2 * Long.BYTES;
  private static final byte[] NO_TEXT = {};

  private byte[] bytes;
  private int[] starts;
  private int size;

  Texts(int capacity) {
    this(new byte[10 * capacity + SHORT], new int[capacity + 1], 0);
  }

  /** {@code starts} has one more entry than there are texts. */
  Texts(byte[] bytes, int[] starts, int size) {
    this.bytes = bytes;
    this.starts = starts;
    this.size = size;
  }

  /** The array that holds every text, not copied. */
  public byte[] bytes() {
    return bytes;
  }

  public int offset(int row) {
    return starts[row];
  }

  public int length(int row) {
    return starts[row + 1] - starts[row];
  }

  public byte[] copy(int row) {
    return Arrays.copyOfRange(bytes, starts[row], starts[row + 1]);
  }

  public String string(int row) {
    return new String(bytes, offset(row), length(row), UTF_8);
  }

  int totalLength() {
    return starts[size] - starts[0];
  }

  public int size() {
    return size;
  }

  /** An empty one, with room for texts as long as these. */
  Texts successor(int capacity) {
    long length = (long) totalLength() * capacity / Math.max(1, size) + SHORT;
    return new Texts(new byte[Math.toIntExact(length)], new int[capacity + 1], 0);
  }

  void add(byte[] source, int offset, int length) {
    int end = starts[size];
    if (end + length + SHORT > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end + length + SHORT, 2 * bytes.length));
    }
    if (size + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    if (length <= SHORT && offset + SHORT <= source.length) {
      // Quicker than a copy of the exact length. The next text overwrites the excess.
      Words.set(bytes, end, Words.get(source, offset));
      Words.set(bytes, end + Long.BYTES, Words.get(source, offset + Long.BYTES));
    } else if (length > 0) {
      System.arraycopy(source, offset, bytes, end, length);
    }
    starts[++size] = end + length;
  }

  void writeTo(Bytes.Writer out) {
    out.varint(totalLength());
    if (totalLength() > 0) {
      long[] lengths = new long[size];
      for (int row = 0; row < size; row++) {
        lengths[row] = length(row);
      }
      PackedNumbers.write(lengths, size, out);
      out.raw(bytes, offset(0), totalLength());
    }
  }

  /** The texts stay where they are, in the input. */
  @SuppressWarnings("ByteBufferBackingArray")
  static Texts read(int size, Bytes.Reader in) {
    int total = in.count();
    int[] starts = new int[size + 1];
    if (total == 0) {
      return new Texts(NO_TEXT, starts, size);
    }
    PackedNumbers lengths = PackedNumbers.read(size, in);
    ByteBuffer input = in.require(total);
    int end = input.arrayOffset() + input.position();
    int limit = end + total;
    starts[0] = end;
    for (int row = 0; row < size; row++) {
      long length = lengths.get(row);
      if (length < 0 || length > limit - end) {
        throw RowCodec.damaged("a text that runs past its column");
      }
      end += (int) length;
      starts[row + 1] = end;
    }
    input.position(input.position() + total);
    return new Texts(input.array(), starts, size);
  }
}
