package dev.furrow.files;

import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the spaces that lay a CSV file out from those of a key or a text. A database pads a CHAR
 * column, and every other format keeps that, so dropping them would make the key another.
 */
final class Padding {
  private static final int BEFORE = 1;
  private static final int AFTER = 2;

  private final CsvRecords records;
  private final @Nullable Spaces choice;
  private final int[] typedColumns;
  private final int sidesInHeader;
  private final int[] afterNames;

  /**
   * @param records just below their header
   * @param typedColumns those of times, numbers and booleans, where spaces can only be layout
   */
  Padding(CsvRecords records, int width, @Nullable Spaces choice, int[] typedColumns) {
    this.records = records;
    this.choice = choice;
    this.typedColumns = typedColumns;
    sidesInHeader = sidesIn(IntStream.range(0, width).toArray());
    afterNames = IntStream.range(0, width).map(this::spacesAfter).toArray();
  }

  /** The last record's value with its spaces, if it has some and they are to be kept. */
  @Nullable String kept(int column) {
    return choice == Spaces.KEEP ? records.padded(column) : null;
  }

  /** Refuses spaces on a side of a value where neither the header nor a typed value has any. */
  void requireSettled(int column) {
    if (choice == null && records.padded(column) instanceof String value) {
      int layout = sidesInHeader | sidesIn(typedColumns);
      if (value.isBlank() ? layout == 0 : (sidesOf(value) & ~layout) != 0) {
        throw doubt(value);
      }
    }
  }

  /**
   * Spaces that fill a key's column up look just like a CHAR column's, whatever the header has. As
   * many as follow its name are only part of a separator.
   */
  void requireSettledKey(int column) {
    if (choice == null
        && records.padded(column) instanceof String value
        && !value.isBlank()
        && spacesAfter(column) > 0
        && spacesAfter(column) != afterNames[column]) {
      throw doubt(value);
    }
  }

  private int spacesAfter(int column) {
    return records.padded(column) instanceof String value
        ? value.length() - value.stripTrailing().length()
        : 0;
  }

  private static FurrowException doubt(String value) {
    return Cell.bad(
        value,
        "has spaces that may be part of it, as in a CHAR column; add --spaces keep if other files and requests have them too, or else --spaces drop");
  }

  private int sidesIn(int[] columns) {
    int sides = 0;
    for (int column : columns) {
      sides |= records.padded(column) instanceof String value ? sidesOf(value) : 0;
    }
    return sides;
  }

  private static int sidesOf(String value) {
    return (Character.isWhitespace(value.charAt(0)) ? BEFORE : 0)
        | (Character.isWhitespace(value.charAt(value.length() - 1)) ? AFTER : 0);
  }
}
