package dev.furrow.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Reusable bytes for the inner loops. There is always slack past the end, so that any number, or a
 * vector of them, can be read or written with one access.
 */
final class Buffer {
  static final int SLACK = 64;

  private static final long VARINT_DIGITS = 0x7F7F7F7F7F7F7F7FL;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[2 * SLACK];
  private int size;

  static long longAt(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static void setLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  /** A mask of 0 to 64 bits, made without a branch. */
  static long lowBits(int bits) {
    return ((1L << bits) - 1) | -(long) (bits >>> 6);
  }

  /** Folds the sign into the lowest bit, so that small negative numbers stay short. */
  static long zigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  static long unzigzag(long folded) {
    return (folded >>> 1) ^ -(folded & 1);
  }

  static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  byte[] bytes() {
    return bytes;
  }

  int size() {
    return size;
  }

  void truncate(int newSize) {
    size = newSize;
  }

  /** Makes room for the caller to fill, and returns where it starts. May replace the array. */
  int claim(int length) {
    int start = size;
    if (length > bytes.length - SLACK - start) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(start + SLACK, length), 2 * start));
    }
    size = start + length;
    return start;
  }

  /** Appends the lowest {@code length} bytes of a value. */
  void fixed(long value, int length) {
    int at = claim(length);
    setLong(bytes, at, value);
  }

  /** It has no branch on the length of any but the longest, which could not be predicted. */
  void varint(long value) {
    long rest = value;
    if (rest >>> 56 != 0) {
      fixed(Long.expand(rest, VARINT_DIGITS) | ~VARINT_DIGITS, Long.BYTES);
      rest >>>= 56;
    }
    int continued = (Long.SIZE - 1 - Long.numberOfLeadingZeros(rest | 1)) / 7;
    long marks = ~VARINT_DIGITS & ((1L << (8 * continued)) - 1);
    fixed(Long.expand(rest, VARINT_DIGITS) | marks, continued + 1);
  }

  void append(byte[] source, int offset, int length) {
    int at = claim(length);
    System.arraycopy(source, offset, bytes, at, length);
  }

  /** A copy that keeps the slack. */
  byte[] toPaddedArray() {
    return Arrays.copyOf(bytes, size + SLACK);
  }

  /** Reads what a buffer wrote. It trusts its input, whose checksum has been verified. */
  static final class Cursor {
    private byte[] bytes = {};
    private int position;

    Cursor at(byte[] source, int offset) {
      bytes = source;
      position = offset;
      return this;
    }

    byte[] bytes() {
      return bytes;
    }

    int position() {
      return position;
    }

    /** Returns the position before the skip. */
    int skip(int length) {
      position += length;
      return position - length;
    }

    long int64() {
      return longAt(bytes, skip(Long.BYTES));
    }

    int int32() {
      return (int) longAt(bytes, skip(Integer.BYTES));
    }

    long varint() {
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

    int count() {
      return (int) varint();
    }
  }
}
