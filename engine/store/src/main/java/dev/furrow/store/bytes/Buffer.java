package dev.furrow.store.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Reusable bytes for the inner loops. There is always slack past the end, so that any number, or a
 * vector of them, can be read or written with one access.
 */
public final class Buffer {
  public static final int SLACK = 64;

  private static final long VARINT_DIGITS = 0x7F7F7F7F7F7F7F7FL;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long[] LOW_BYTES =
      IntStream.range(0, 16).mapToLong(count -> lowBits(Byte.SIZE * Math.min(count, 8))).toArray();

  private byte[] bytes = new byte[2 * SLACK];
  private int size;

  public static long longAt(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  /** The first 0 to 8 bytes of the word at an offset. */
  public static long lowBytesAt(byte[] bytes, int offset, int count) {
    return longAt(bytes, offset) & LOW_BYTES[count & 0xF];
  }

  /** Up to eight bytes as a word, padded with zeros. */
  public static long paddedLongAt(byte[] bytes, int offset, int remaining) {
    if (offset + Long.BYTES <= bytes.length) {
      return longAt(bytes, offset) & lowBits(8 * Math.min(remaining, Long.BYTES));
    }
    long word = 0;
    for (int i = remaining - 1; i >= 0; i--) {
      word = word << 8 | (bytes[offset + i] & 0xFF);
    }
    return word;
  }

  public static void setLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  /** A mask of 0 to 64 bits, made without a branch. */
  public static long lowBits(int bits) {
    return ((1L << bits) - 1) | -(long) (bits >>> 6);
  }

  /** Folds the sign into the lowest bit, so that small negative numbers stay short. */
  public static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long unzigzag(long folded) {
    return (folded >>> 1) ^ -(folded & 1);
  }

  public static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  public byte[] bytes() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  /** Makes room for the caller to fill, and returns where it starts. May replace the array. */
  public int claim(int length) {
    int start = size;
    if (length > bytes.length - SLACK - start) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(start + SLACK, length), 2 * start));
    }
    size = start + length;
    return start;
  }

  /** Appends the lowest {@code length} bytes of a value. */
  public void fixed(long value, int length) {
    int at = claim(length);
    setLong(bytes, at, value);
  }

  /** Replaces bytes that were claimed before with the lowest {@code length} of a value. */
  public void overwrite(int at, long value, int length) {
    long mask = lowBits(Byte.SIZE * length);
    setLong(bytes, at, (longAt(bytes, at) & ~mask) | (value & mask));
  }

  /** It has no branch on the length of any but the longest, which could not be predicted. */
  public void varint(long value) {
    long rest = value;
    if (rest >>> 56 != 0) {
      fixed(Long.expand(rest, VARINT_DIGITS) | ~VARINT_DIGITS, Long.BYTES);
      rest >>>= 56;
    }
    int continued = (Long.SIZE - 1 - Long.numberOfLeadingZeros(rest | 1)) / 7;
    long marks = ~VARINT_DIGITS & ((1L << (8 * continued)) - 1);
    fixed(Long.expand(rest, VARINT_DIGITS) | marks, continued + 1);
  }

  public void append(byte[] source, int offset, int length) {
    int at = claim(length);
    System.arraycopy(source, offset, bytes, at, length);
  }

  /** A copy that keeps the slack. */
  public byte[] toPaddedArray() {
    return Arrays.copyOf(bytes, size + SLACK);
  }

  /** Reads what a buffer wrote. It trusts its input, whose checksum has been verified. */
  public static final class Cursor {
    private byte[] bytes = {};
    private int position;

    public Cursor at(byte[] source, int offset) {
      bytes = source;
      position = offset;
      return this;
    }

    public byte[] bytes() {
      return bytes;
    }

    public int position() {
      return position;
    }

    /** Returns the position before the skip. */
    public int skip(int length) {
      position += length;
      return position - length;
    }

    public long int64() {
      return longAt(bytes, skip(Long.BYTES));
    }

    public int int32() {
      return (int) longAt(bytes, skip(Integer.BYTES));
    }

    public long varint() {
      long word = longAt(bytes, position);
      long lastBytes = ~word & ~VARINT_DIGITS;
      if (lastBytes == 0) {
        position += Long.BYTES;
        long ninth = bytes[position++];
        long top = ninth < 0 ? (long) bytes[position++] << 63 : 0;
        return Long.compress(word, VARINT_DIGITS) | (ninth & 0x7F) << 56 | top;
      }
      position += (Long.numberOfTrailingZeros(lastBytes) + 1) >>> 3;
      return Long.compress(word & (lastBytes ^ (lastBytes - 1)), VARINT_DIGITS);
    }

    public int count() {
      return (int) varint();
    }
  }
}
