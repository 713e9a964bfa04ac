package dev.furrow.files;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.Times;
import dev.furrow.core.rows.Cell;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.duckdb.DuckDBReadableVector;

/**
 * How one column of a Parquet file reaches its cell.
 *
 * @param expression what to select, so that few kinds of vector need reading
 */
record ParquetColumn(String expression, Cell cell, Transfer transfer) {
  private static final long INFINITE = Long.MAX_VALUE;
  private static final Pattern EXACT = Pattern.compile("[A-Z]*INT(EGER)?|DECIMAL\\(.*\\)");

  /** Hands one value, which is not null, to a cell. */
  interface Transfer {
    void move(DuckDBReadableVector from, long row, Cell to);
  }

  static ParquetColumn of(Duck.Column column, boolean isHalf, Cell cell, CsvOptions options) {
    String name = values(column, options);
    String type = column.type();
    if (type.endsWith("]") || type.startsWith("STRUCT") || type.startsWith("MAP")) {
      throw cell.refusal("holds lists or structures, not single values");
    }
    if (type.startsWith("DECIMAL")) {
      return new ParquetColumn(name, cell, (from, row, to) -> to.number(from.getBigDecimal(row)));
    }
    return switch (type) {
      case "TINYINT", "SMALLINT", "INTEGER", "BIGINT", "UTINYINT", "USMALLINT", "UINTEGER" ->
          new ParquetColumn(
              name + "::BIGINT", cell, (from, row, to) -> to.number(from.getLong(row)));
      case "FLOAT" ->
          new ParquetColumn(
              withoutNaN(name),
              cell,
              (from, row, to) -> {
                float value = (float) from.getDouble(row);
                if (isHalf) {
                  to.float16(value);
                } else {
                  to.float32(value);
                }
              });
      case "DOUBLE" ->
          new ParquetColumn(
              withoutNaN(name), cell, (from, row, to) -> to.number(from.getDouble(row)));
      case "BOOLEAN" ->
          new ParquetColumn(name, cell, (from, row, to) -> to.bool(from.getBoolean(row)));
      case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS" -> ofTimes(column, cell, Cell::instant);
      case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" ->
          ofTimes(
              column,
              cell,
              (to, time) -> to.localTime(LocalDateTime.ofInstant(time, ZoneOffset.UTC)));
      case "DATE" ->
          ofTimes(column, cell, (to, time) -> to.date(LocalDate.ofInstant(time, ZoneOffset.UTC)));
      default ->
          new ParquetColumn(
              type.equals("BLOB") ? "decode(" + name + ")" : name + "::VARCHAR",
              cell,
              (from, row, to) -> options.fill(to, from.getString(row)));
    };
  }

  /** Selects a column, with nulls for the texts and numbers that stand for them. */
  static String values(Duck.Column column, CsvOptions options) {
    String name = Duck.identifier(column.name());
    String type = column.type();
    Stream<String> numbers =
        options.nullNumbers().stream().map(number -> Duck.literal(number.toPlainString()));
    if (type.equals("VARCHAR")) {
      return without(name, name, options.nullTexts().stream().map(Duck::literal));
    }
    if (type.equals("FLOAT") || type.equals("DOUBLE")) {
      return without(
          name, name, numbers.map(number -> "TRY_CAST(%s AS %s)".formatted(number, type)));
    }
    // By their digits, since a cast would round.
    String digits =
        "regexp_replace(%s::VARCHAR, '(\\.\\d*[1-9])0+$|\\.0+$', '\\1')".formatted(name);
    return EXACT.matcher(type).matches() ? without(name, digits, numbers) : name;
  }

  private static String without(String name, String compared, Stream<String> unwanted) {
    String list = unwanted.collect(joining(", "));
    return list.isEmpty()
        ? name
        : "(CASE WHEN %s IN (%s) THEN NULL ELSE %s END)".formatted(compared, list, name);
  }

  /** Spark and Arrow keep NumPy's NaN for a missing number. */
  private static String withoutNaN(String column) {
    return "CASE WHEN NOT isnan(%1$s) THEN %1$s::DOUBLE END".formatted(column);
  }

  /** Left to itself, DuckDB would round nanoseconds, and give null for an infinite time. */
  private static ParquetColumn ofTimes(
      Duck.Column column, Cell cell, BiConsumer<Cell, Instant> put) {
    boolean nanos = column.type().endsWith("_NS");
    String expression =
        "CASE WHEN %1$s IS NOT NULL THEN coalesce(epoch_%3$s(%1$s), %2$d) END"
            .formatted(Duck.identifier(column.name()), INFINITE, nanos ? "ns" : "us");
    return new ParquetColumn(
        expression,
        cell,
        (from, row, to) -> {
          long time = from.getLong(row);
          if (time == INFINITE) {
            throw to.refusal("is an infinite time; write a null or a date in its place");
          }
          put.accept(to, Times.instant(nanos ? Math.floorDiv(time, 1000) : time));
        });
  }
}
