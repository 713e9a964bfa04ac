package dev.furrow.store.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TwinIds;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An event's id apart from any block, in the order of blocks: numbers, then texts. */
public final class RowId implements Comparable<RowId> {
  public static final RowId LEAST = new RowId(Long.MIN_VALUE, null);

  private final long number;
  private final byte @Nullable [] text;

  private RowId(long number, byte @Nullable [] text) {
    this.number = number;
    this.text = text;
  }

  public static RowId of(RowBatch rows, int row) {
    return rows.hasTextId(row)
        ? new RowId(0, rows.idText(row).getBytes(UTF_8))
        : new RowId(rows.numericId(row), null);
  }

  public static RowId of(Columns rows, int row) {
    return rows.hasNumericId(row)
        ? new RowId(rows.cell(Columns.ID, row), null)
        : new RowId(0, rows.spellId(row));
  }

  /** Of a {@code Long} or a {@code String}. */
  public static RowId of(Object id) {
    return id instanceof Long number
        ? new RowId(number, null)
        : new RowId(0, id.toString().getBytes(UTF_8));
  }

  /** See {@link TwinIds}. */
  public RowId twin(long key) {
    return of(TwinIds.of(asText(), key));
  }

  /** The reverse. */
  public RowId declared() {
    if (text == null) {
      return this;
    }
    String id = TwinIds.declared(asText());
    return id.matches("0|-?[1-9]\\d{0,18}") && new BigInteger(id).bitLength() < Long.SIZE
        ? of((Object) Long.parseLong(id))
        : of(id);
  }

  public Row giveTo(Row row) {
    return text == null ? row.id(number) : row.id(asText());
  }

  public String asText() {
    return text == null ? Long.toString(number) : new String(text, UTF_8);
  }

  /** Whether one of the rows in {@code [from, to)}, which share a time, has this id. */
  public boolean isAmong(Columns rows, int from, int to) {
    for (int low = from, high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = of(rows, middle).compareTo(this);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return false;
  }

  /** As {@link Columns#idHash}. */
  public long hash() {
    return text == null ? number : Columns.hashId(text, 0, text.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowId id && compareTo(id) == 0;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(number) + Arrays.hashCode(text);
  }

  @Override
  public int compareTo(RowId other) {
    int byText = Arrays.compareUnsigned(text, other.text);
    return byText != 0 ? byText : Long.compare(number, other.number);
  }
}
