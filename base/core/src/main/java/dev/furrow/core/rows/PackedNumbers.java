package dev.furrow.core.rows;

import dev.furrow.core.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An encoded column of numbers: distances from the least, in as many whole bytes as the greatest
 * needs. It is read where it lies, eight bytes at a time.
 */
@SuppressWarnings({"ArrayRecordComponent", "ByteBufferBackingArray"}) // A view; never compared.
record PackedNumbers(byte[] bytes, int start, int width, long mask, long least) {
  static void write(long[] values, int size, Bytes.Writer out) {
    long least = size == 0 ? 0 : values[0];
    long greatest = least;
    for (int row = 0; row < size; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    int width = (Long.SIZE - Long.numberOfLeadingZeros(greatest - least) + 7) / 8;
    out.int8(width).varint((least << 1) ^ (least >> 63));
    ByteBuffer buffer = out.reserve(size * width + Long.BYTES);
    byte[] bytes = buffer.array();
    int start = buffer.position();
    // Each write's unused high bytes are overwritten by the next.
    for (int row = 0; width > 0 && row < size; row++) {
      Words.set(bytes, start + row * width, values[row] - least);
    }
    buffer.position(start + size * width);
  }

  static PackedNumbers read(int size, Bytes.Reader in) {
    int width = in.int8();
    long zigzag = in.varint();
    if (width > Long.BYTES) {
      throw RowCodec.damaged("numbers of " + width + " bytes");
    }
    ByteBuffer buffer = in.require((long) size * width);
    byte[] bytes = buffer.array();
    int start = buffer.arrayOffset() + buffer.position();
    int length = size * width;
    buffer.position(buffer.position() + length);
    if (bytes.length - start - length < Long.BYTES) {
      bytes = Arrays.copyOfRange(bytes, start, start + length + Long.BYTES);
      start = 0;
    }
    long mask = width == Long.BYTES ? -1 : (1L << (8 * width)) - 1;
    return new PackedNumbers(bytes, start, width, mask, (zigzag >>> 1) ^ -(zigzag & 1));
  }

  long get(int row) {
    return least + (Words.get(bytes, start + row * width) & mask);
  }

  void copy(int from, int to, long[] target, int offset) {
    for (int row = from, at = start + from * width; row < to; row++, at += width) {
      target[offset + row - from] = least + (Words.get(bytes, at) & mask);
    }
  }

  /** The first row in {@code (from, to)} that differs from that one, or else {@code to}. */
  int endOfEqual(int from, int to) {
    int row = width == 0 ? to : from + 1;
    while (row < to && get(row) == get(from)) {
      row++;
    }
    return row;
  }

  long[] toArray(int size) {
    long[] values = new long[size];
    if (width > 0 || least != 0) {
      copy(0, size, values, 0);
    }
    return values;
  }
}
