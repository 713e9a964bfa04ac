package dev.furrow.core.rows;

import dev.furrow.core.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Provenance}s of a batch's rows. They are read where they lie in a log entry, so that a
 * plain event needs no object.
 */
public final class ProvenanceColumn {
  private static final int ROW_BYTES = Provenance.CELLS * Long.BYTES;

  /** The rows that have one. */
  private final BitSet rows;

  /** Each of their cells, by row. */
  private final PackedNumbers[] cells;

  private ProvenanceColumn(BitSet rows, PackedNumbers[] cells) {
    this.rows = rows;
    this.cells = cells;
  }

  static ProvenanceColumn of(int size, IntFunction<@Nullable Provenance> ofRow) {
    Builder builder = new Builder(size);
    for (int row = 0; row < size; row++) {
      Provenance record = ofRow.apply(row);
      if (record != null) {
        builder.set(row, record);
      }
    }
    return builder.build();
  }

  @Nullable Provenance get(int row) {
    return rows.get(row) ? at(row) : null;
  }

  private Provenance at(int row) {
    return Provenance.of(cell -> cells[cell].get(row));
  }

  /** For a row that has one. */
  public int partition(int row) {
    return (int) cells[Provenance.PARTITION_CELL].get(row);
  }

  /** For a row that has one. */
  public long writtenAt(int row) {
    return cells[Provenance.WRITTEN_AT_CELL].get(row);
  }

  /**
   * The rows whose provenance passes a test. It is tried only on the first of some that differ in
   * nothing but their numbers, so it must not look at those.
   */
  public BitSet rowsWith(Predicate<Provenance> trait) {
    PackedNumbers traits = cells[Provenance.TRAITS_CELL];
    BitSet found = new BitSet(rows.length());
    for (int from = rows.nextSetBit(0); from >= 0; ) {
      int to = traits.endOfEqual(from, rows.nextClearBit(from));
      if (trait.test(at(from))) {
        found.set(from, to);
      }
      from = rows.nextSetBit(to);
    }
    return found;
  }

  /** Those of some rows only. */
  public ProvenanceColumn of(BitSet some) {
    BitSet both = (BitSet) rows.clone();
    both.and(some);
    return new ProvenanceColumn(both, cells);
  }

  /** Says which rows have one, and then lists each of their cells. */
  void writeTo(Bytes.Writer out) {
    out.sized(rows.toByteArray());
    int count = rows.cardinality();
    long[] values = new long[count];
    for (PackedNumbers column : cells) {
      for (int i = 0, from = rows.nextSetBit(0); from >= 0; ) {
        int to = rows.nextClearBit(from);
        column.copy(from, to, values, i);
        i += to - from;
        from = rows.nextSetBit(to);
      }
      PackedNumbers.write(values, count, out);
    }
  }

  static ProvenanceColumn read(int size, Bytes.Reader in) {
    BitSet rows = RowCodec.readBits(size, in);
    int count = rows.cardinality();
    PackedNumbers[] cells = new PackedNumbers[Provenance.CELLS];
    for (int cell = 0; cell < cells.length; cell++) {
      cells[cell] = PackedNumbers.read(count, in);
    }
    ProvenanceColumn listed = new ProvenanceColumn(rows, cells);
    if (count == rows.length()) {
      listed.rowsWith(any -> false); // It refuses unknown traits.
      return listed;
    }
    Builder spread = new Builder(size);
    for (int i = 0, row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      spread.set(row, listed.at(i++));
    }
    return spread.build();
  }

  /** Takes rows in order, and keeps each one's cells together. */
  static final class Builder {
    private static final int MOST_ROWS_AT_FIRST = 2048;

    private final BitSet rows = new BitSet();
    private byte[] bytes;

    // The latest rows, which are not in the set yet.
    private int from;
    private int to;

    Builder(int capacity) {
      bytes = new byte[Math.min(capacity, MOST_ROWS_AT_FIRST) * ROW_BYTES];
    }

    void set(int row, Provenance record) {
      int at = claim(row);
      record.writeCells(bytes, at);
    }

    void set(int row, ProvenanceColumn other, int otherRow) {
      if (other.rows.get(otherRow)) {
        int at = claim(row);
        for (int cell = 0; cell < Provenance.CELLS; cell++) {
          Words.set(bytes, at + cell * Long.BYTES, other.cells[cell].get(otherRow));
        }
      }
    }

    private int claim(int row) {
      if (row != to) {
        rows.set(from, to);
        from = row;
      }
      to = row + 1;
      if (to * ROW_BYTES > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * to * ROW_BYTES);
      }
      return row * ROW_BYTES;
    }

    boolean isEmpty() {
      return to == 0;
    }

    ProvenanceColumn build() {
      rows.set(from, to);
      PackedNumbers[] cells = new PackedNumbers[Provenance.CELLS];
      Arrays.setAll(cells, cell -> new PackedNumbers(bytes, cell * Long.BYTES, ROW_BYTES, -1, 0));
      return new ProvenanceColumn(rows, cells);
    }
  }
}
