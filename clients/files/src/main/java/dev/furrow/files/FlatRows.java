package dev.furrow.files;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Turns a training set's columns into rows of bytes, and back. A row is its label and its length; a
 * word for each column, which for a text is its place in the row and its length; a bitmap of its
 * nulls; and its texts.
 */
final class FlatRows {
  /** So many rows are turned at a time, within the processor's cache. */
  private static final int TILE_ROWS = 32;

  private FlatRows() {}

  /** Where each row will start, and then where the last will end. */
  static int[] startsOf(VectorSchemaRoot batch) {
    int[] starts = new int[batch.getRowCount() + 1];
    Arrays.fill(starts, 1, starts.length, textsAt(batch));
    for (FieldVector vector : batch.getFieldVectors()) {
      for (int row = 0; vector instanceof VarCharVector texts && row < batch.getRowCount(); row++) {
        starts[row + 1] += texts.getValueLength(row);
      }
    }
    Arrays.parallelPrefix(starts, Math::addExact);
    return starts;
  }

  static void write(VectorSchemaRoot batch, int[] labels, int[] starts, ByteBuffer out) {
    List<FieldVector> vectors = batch.getFieldVectors();
    int nullsAt = wordAt(vectors.size());
    int[] textEnds = new int[labels.length];
    Arrays.fill(textEnds, textsAt(batch));
    byte[] noNulls = new byte[textsAt(batch) - nullsAt];
    forEachTile(
        batch,
        (numbers, word, from, to) -> {
          for (int row = from; row < to; row++) {
            out.putLong(starts[row] + word, numbers.get(row));
          }
        });
    for (int row = 0; row < labels.length; row++) {
      out.putLong(starts[row], pair(labels[row], starts[row + 1] - starts[row]))
          .put(starts[row] + nullsAt, noNulls);
    }
    for (int column = 0; column < vectors.size(); column++) {
      FieldVector vector = vectors.get(column);
      int rows = holdsWords(vector) && vector.getNullCount() == 0 ? 0 : labels.length;
      ByteBuffer validity = vector.getValidityBuffer().nioBuffer(0, Math.ceilDiv(rows, Byte.SIZE));
      for (int row = 0; row < rows; row++) {
        int start = starts[row];
        if (((validity.get(row >> 3) >> (row & 7)) & 1) == 0) {
          int at = start + nullsAt + Long.BYTES * (column / Long.SIZE);
          out.putLong(at, out.getLong(at) | 1L << column).putLong(start + wordAt(column), 0);
        } else if (vector instanceof BitVector flags) {
          out.putLong(start + wordAt(column), flags.get(row));
        } else if (vector instanceof VarCharVector texts) {
          byte[] text = texts.get(row);
          out.putLong(start + wordAt(column), pair(textEnds[row], text.length))
              .put(start + textEnds[row], text);
          textEnds[row] += text.length;
        }
      }
    }
  }

  /** Fills a root with the rows of so many labels from one on, which a buffer has in any order. */
  static void read(ByteBuffer in, int firstLabel, int count, VectorSchemaRoot batch) {
    int[] starts = new int[count];
    for (int at = 0; at < in.limit(); at += (int) in.getLong(at)) {
      starts[firstOf(in.getLong(at)) - firstLabel] = at;
    }
    List<FieldVector> vectors = batch.getFieldVectors();
    for (int column = 0; column < vectors.size(); column++) {
      begin(vectors.get(column), in, starts, wordAt(column));
    }
    batch.setRowCount(count);
    forEachTile(
        batch,
        (numbers, word, from, to) -> {
          for (int row = from; row < to; row++) {
            numbers.put(row, in.getLong(starts[row] + word));
          }
        });
    for (int row = 0; row < count; row++) {
      for (int first = 0; first < vectors.size(); first += Long.SIZE) {
        long nulls = in.getLong(starts[row] + wordAt(vectors.size() + first / Long.SIZE));
        for (; nulls != 0; nulls &= nulls - 1) {
          vectors.get(first + Long.numberOfTrailingZeros(nulls)).setNull(row);
        }
      }
    }
  }

  /** Gives a vector its rows, none null, but leaves out the values of one that holds words. */
  private static void begin(FieldVector vector, ByteBuffer in, int[] starts, int word) {
    vector.setInitialCapacity(starts.length);
    vector.allocateNew();
    vector.getValidityBuffer().setOne(0L, Math.ceilDiv(starts.length, Byte.SIZE));
    for (int row = 0, rows = holdsWords(vector) ? 0 : starts.length; row < rows; row++) {
      long value = in.getLong(starts[row] + word);
      if (vector instanceof VarCharVector texts) {
        byte[] text = new byte[(int) value];
        in.get(starts[row] + firstOf(value), text);
        texts.setSafe(row, text);
      } else {
        ((BitVector) vector).set(row, (int) value);
      }
    }
  }

  private interface TileCopy {
    void copy(LongBuffer numbers, int word, int from, int to);
  }

  private static void forEachTile(VectorSchemaRoot batch, TileCopy action) {
    int rows = batch.getRowCount();
    @Nullable LongBuffer[] columns = new LongBuffer[batch.getFieldVectors().size()];
    for (int column = 0; column < columns.length; column++) {
      FieldVector vector = batch.getVector(column);
      if (holdsWords(vector)) {
        columns[column] =
            vector
                .getDataBuffer()
                .nioBuffer(0, rows * Long.BYTES)
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
      }
    }
    for (int from = 0; from < rows; from += TILE_ROWS) {
      for (int column = 0; column < columns.length; column++) {
        if (columns[column] instanceof LongBuffer numbers) {
          action.copy(numbers, wordAt(column), from, Math.min(rows, from + TILE_ROWS));
        }
      }
    }
  }

  private static boolean holdsWords(FieldVector vector) {
    return vector instanceof BaseFixedWidthVector fixed && fixed.getTypeWidth() == Long.BYTES;
  }

  private static int wordAt(int column) {
    return Long.BYTES * (1 + column);
  }

  private static int textsAt(VectorSchemaRoot batch) {
    int columns = batch.getFieldVectors().size();
    return wordAt(columns + Math.ceilDiv(columns, Long.SIZE));
  }

  private static long pair(int first, int second) {
    return (long) first << Integer.SIZE | second;
  }

  private static int firstOf(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }
}
