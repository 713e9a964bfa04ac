package dev.furrow.files;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.Times;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.RowReader;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one column of a Parquet file reaches its cell.
 *
 * @param expression what to select, so that few kinds of vector need reading
 */
record ParquetColumn(String expression, Cell cell, Transfer transfer) {
  private static final long INFINITE = Long.MAX_VALUE;
  private static final Pattern EXACT =
      Pattern.compile("[A-Z]*INT(?:EGER)?|DECIMAL\\(\\d+, ?(\\d+)\\)");

  /** Hands one value, which is not null, to a cell. */
  interface Transfer {
    void move(ParquetValues from, int row, Cell to);
  }

  /**
   * @param note null unless an Arrow program wrote the file
   */
  static ParquetColumn of(Duck.Column column, @Nullable ArrowNote note, Cell cell, Nulls nulls) {
    String name = values(column, nulls);
    String type = column.type();
    if (type.endsWith("]") || type.startsWith("STRUCT") || type.startsWith("MAP")) {
      throw cell.refusal("holds lists or structures, not single values");
    }
    if (type.startsWith("DECIMAL")) {
      return new ParquetColumn(name, cell, (from, row, to) -> to.number(from.decimal(row)));
    }
    return switch (type) {
      case "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "UTINYINT", "USMALLINT", "UINTEGER" ->
          new ParquetColumn(name + "::BIGINT", cell, (from, row, to) -> to.number(from.whole(row)));
      case "FLOAT" ->
          new ParquetColumn(
              withoutNaN(name),
              cell,
              (from, row, to) -> {
                float value = (float) from.real(row);
                if (note == ArrowNote.HALF_FLOAT) {
                  to.float16(value);
                } else {
                  to.float32(value);
                }
              });
      case "DOUBLE" ->
          new ParquetColumn(withoutNaN(name), cell, (from, row, to) -> to.number(from.real(row)));
      case "BOOLEAN" ->
          new ParquetColumn(
              name + "::BIGINT", cell, (from, row, to) -> to.bool(from.whole(row) != 0));
      case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS" ->
          ofTimes(name, type, note, cell, Cell::instant);
      case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" ->
          ofTimes(
              name,
              type,
              note,
              cell,
              (to, time) -> to.localTime(LocalDateTime.ofInstant(time, ZoneOffset.UTC)));
      case "DATE" ->
          ofTimes(
              name,
              type,
              note,
              cell,
              (to, time) -> to.date(LocalDate.ofInstant(time, ZoneOffset.UTC)));
      default ->
          new ParquetColumn(
              type.equals("BLOB") ? "decode(" + name + ")" : name + "::VARCHAR",
              cell,
              (from, row, to) ->
                  nulls.fill(to, from.texts(), from.textStart(row), from.textLength(row)));
    };
  }

  /** The same for another reader of the table. */
  ParquetColumn into(RowReader reader) {
    return new ParquetColumn(
        expression, Objects.requireNonNull(reader.cell(cell.name())), transfer);
  }

  /** Selects a column, with nulls for the texts, numbers and times that stand for them. */
  static String values(Duck.Column column, Nulls nulls) {
    String name = Duck.identifier(column.name());
    String type = column.type();
    boolean isTime = type.equals("DATE") || type.startsWith("TIMESTAMP");
    Stream<String> spellings =
        type.equals("VARCHAR") || isTime
            ? nulls.texts().stream()
            : nulls.numbers().stream()
                .filter(number -> fits(number, type))
                .map(BigDecimal::toPlainString);
    // As a date, a time of day would be cut off, and match what it does not stand for.
    String compared = type.equals("DATE") ? "TIMESTAMP" : type;
    String list =
        spellings
            .map(text -> "TRY_CAST(%s AS %s)".formatted(Duck.literal(text), compared))
            .collect(joining(", "));
    return list.isEmpty()
        ? name
        : "(CASE WHEN %1$s IN (%2$s) THEN NULL ELSE %1$s END)".formatted(name, list);
  }

  /** A cast would round -999.5 to -1000, which does not stand for null. */
  private static boolean fits(BigDecimal number, String type) {
    Matcher exact = EXACT.matcher(type);
    return exact.matches()
        ? number.scale() <= Integer.parseInt(Objects.requireNonNullElse(exact.group(1), "0"))
        : type.equals("FLOAT") || type.equals("DOUBLE");
  }

  /** Spark and Arrow keep NumPy's NaN for a missing number. */
  private static String withoutNaN(String column) {
    return "CASE WHEN NOT isnan(%1$s) THEN %1$s::DOUBLE END".formatted(column);
  }

  /** Left to itself, DuckDB would round nanoseconds, and give null for an infinite time. */
  private static ParquetColumn ofTimes(
      String values,
      String type,
      @Nullable ArrowNote note,
      Cell cell,
      BiConsumer<Cell, Instant> put) {
    boolean nanos = type.endsWith("_NS");
    // Arrow has no infinite time. What DuckDB takes for those are the first and last of pandas.
    String endless =
        nanos && note != null
            ? "CASE WHEN %s::VARCHAR = 'infinity' THEN %d ELSE -%2$d END"
                .formatted(values, INFINITE - 1)
            : Long.toString(INFINITE);
    String expression =
        "CASE WHEN %1$s IS NOT NULL THEN coalesce(epoch_%3$s(%1$s), %2$s) END"
            .formatted(values, endless, nanos ? "ns" : "us");
    return new ParquetColumn(
        expression,
        cell,
        (from, row, to) -> {
          long time = from.whole(row);
          if (time == INFINITE) {
            throw to.refusal(
                "is an infinite time; write a null or a date in its place, or add --null infinity or --null=-infinity");
          }
          put.accept(to, Times.instant(nanos ? Math.floorDiv(time, 1000) : time));
        });
  }
}
