package dev.furrow.core.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes eight bytes of an array at once, lowest first. */
final class Words {
  static final long EACH_BYTE = 0x0101010101010101L;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  static long get(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  static void set(byte[] bytes, int at, long word) {
    WORDS.set(bytes, at, word);
  }

  /** Where a byte is next, or else the array's length. */
  static int indexOf(byte[] bytes, int from, byte wanted) {
    int at = from;
    for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
      long others = get(bytes, at) ^ (EACH_BYTE * (wanted & 0xFF));
      if (((others - EACH_BYTE) & ~others & (EACH_BYTE << 7)) != 0) {
        break;
      }
    }
    while (at < bytes.length && bytes[at] != wanted) {
      at++;
    }
    return at;
  }

  /** Selects from none to all eight of a word's first bytes, without a branch. */
  static long mask(int bytes) {
    return ((1L << (Byte.SIZE * bytes)) - 1) | -(long) (bytes >>> 3);
  }

  /** Up to eight bytes, padded with zeros. They may end the array. */
  static long first(byte[] bytes, int at, int count) {
    if (at + Long.BYTES <= bytes.length) {
      return get(bytes, at) & mask(count);
    }
    long word = 0;
    for (int i = count - 1; i >= 0; i--) {
      word = word << Byte.SIZE | (bytes[at + i] & 0xFF);
    }
    return word;
  }
}
