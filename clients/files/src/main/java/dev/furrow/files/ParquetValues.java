package dev.furrow.files;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;

/**
 * Some rows of one column, copied to the heap so that any thread may read them at any time: whole
 * words, decimals of two words, or texts.
 */
final class ParquetValues {
  private final byte[] validity;
  private long[] words = {};
  private int[] offsets = {};
  private byte[] texts = {};
  private int scale;

  ParquetValues(FieldVector vector) {
    int rows = vector.getValueCount();
    validity = new byte[Math.ceilDiv(rows, Byte.SIZE)];
    vector.getValidityBuffer().getBytes(0, validity);
    if (vector instanceof VarCharVector) {
      offsets = new int[rows + 1];
      view(vector.getOffsetBuffer(), offsets.length * Integer.BYTES).asIntBuffer().get(offsets);
      texts = new byte[offsets[rows]];
      vector.getDataBuffer().getBytes(0, texts);
    } else {
      int width = ((BaseFixedWidthVector) vector).getTypeWidth();
      assert width == (vector instanceof DecimalVector ? 2 : 1) * Long.BYTES : vector.getField();
      scale = vector instanceof DecimalVector decimals ? decimals.getScale() : 0;
      words = new long[rows * width / Long.BYTES];
      view(vector.getDataBuffer(), rows * width).asLongBuffer().get(words);
    }
  }

  private static ByteBuffer view(ArrowBuf buffer, int length) {
    return buffer.nioBuffer(0, length).order(ByteOrder.nativeOrder());
  }

  long bytes() {
    return (long) Long.BYTES * words.length + (long) Integer.BYTES * offsets.length + texts.length;
  }

  boolean isPresent(int row) {
    return (validity[row >> 3] >> (row & 7) & 1) != 0;
  }

  long whole(int row) {
    return words[row];
  }

  double real(int row) {
    return Double.longBitsToDouble(words[row]);
  }

  BigDecimal decimal(int row) {
    long low = words[2 * row];
    long high = words[2 * row + 1];
    if (high == low >> 63) {
      return BigDecimal.valueOf(low, scale);
    }
    byte[] bigEndian = ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
    return new BigDecimal(new BigInteger(bigEndian), scale);
  }

  /** All the rows' texts, in valid UTF-8. */
  byte[] texts() {
    return texts;
  }

  int textStart(int row) {
    return offsets[row];
  }

  int textLength(int row) {
    return offsets[row + 1] - offsets[row];
  }
}
