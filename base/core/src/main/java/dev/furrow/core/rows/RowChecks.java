package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.function.IntConsumer;

/** Checks on whole batches, made before any of their rows is stored. */
public final class RowChecks {
  private RowChecks() {}

  /** Runs a check on each row, and names the first that fails. */
  public static void eachRow(RowBatch rows, IntConsumer check) {
    for (int row = 0; row < rows.size(); row++) {
      try {
        check.accept(row);
      } catch (FurrowException e) {
        throw inRow(row, e);
      }
    }
  }

  /** Refuses an event time that is more than the table's {@code max_future} after {@code now}. */
  public static void requireNotFuture(TableSchema schema, long eventTime, long now) {
    if (eventTime > now && eventTime - now > Times.of(schema.maxFuture())) {
      throw inField(
          schema.timeColumn(),
          "%s is more than max_future (%s) ahead of the cluster's time"
              .formatted(Times.format(eventTime), Durations.format(schema.maxFuture())));
    }
  }

  /**
   * Refuses an event from before its source's origin, where windows count on there being none. One
   * that an earlier release stored can still be retracted.
   */
  public static void requireFromOrigin(
      TableSchema schema, long origin, long eventTime, boolean isRetraction) {
    if (eventTime < origin && !isRetraction) {
      throw inField(
          schema.timeColumn(),
          "%s is before the source's origin, %s. If older events are real, define a new source with an earlier origin"
              .formatted(Times.format(eventTime), Times.format(origin)));
    }
  }

  /** Refuses an event time outside the range that its load owns. */
  public static void requireWithin(TableSchema schema, long eventTime, TimeRange range) {
    if (!range.contains(eventTime)) {
      throw inField(
          schema.timeColumn(),
          "%s is outside the load's range, %s, whose end is not included"
              .formatted(Times.format(eventTime), range));
    }
  }

  /** Refuses a decoded batch that holds anything a {@link RowReader} would not have made. */
  public static void requireValid(TableSchema schema, RowBatch rows) {
    List<FieldType> types = schema.types();
    if (rows.fieldCount() > types.size()
        || !types.subList(0, rows.fieldCount()).equals(rows.types())) {
      throw FurrowException.badInput(
          "the rows have the types %s, but %s has %s"
              .formatted(rows.types(), schema.name(), types));
    }
    eachRow(
        rows,
        row -> {
          requireKeys(schema, rows, row);
          long textBytes = 0;
          for (int field = 0; field < rows.fieldCount(); field++) {
            requireValue(schema.fields().get(field), rows, field, row);
            textBytes += rows.columns[field].textual ? rows.texts(field).length(row) : 0;
          }
          requireTextsFit(textBytes);
        });
  }

  static void requireTextsFit(long bytes) {
    if (bytes > RowReader.MAX_ROW_TEXT_BYTES) {
      throw FurrowException.badInput(
          "the row's texts take %d bytes together, and may take at most %d"
              .formatted(bytes, RowReader.MAX_ROW_TEXT_BYTES));
    }
  }

  public static FurrowException inField(String column, String cause) {
    return FurrowException.badInput("field '" + column + "': " + cause);
  }

  static FurrowException inRow(int index, FurrowException cause) {
    return new FurrowException(cause.code(), "row " + (index + 1) + ": " + cause.getMessage());
  }

  private static void requireKeys(TableSchema schema, RowBatch rows, int row) {
    if (!isKey(rows.entities, row, EntityKey.MAX_BYTES)) {
      throw inField(schema.entityColumn(), "is not a canonical entity key");
    }
    if (!isTime(rows.eventTime(row))) {
      throw inField(schema.timeColumn(), "is outside the years 1 to 9999");
    }
    if (rows.availableAt(row) != Times.NEVER && !isTime(rows.availableAt(row))) {
      throw inField(RowReader.AVAILABLE_AT, "is outside the years 1 to 9999");
    }
    if (!rows.isRetraction(row)) {
      requireMicroseconds(schema.timeColumn(), rows.eventTime(row));
    }
    requireMicroseconds(RowReader.AVAILABLE_AT, rows.availableAt(row));
    String idColumn = schema.idColumn();
    Provenance record = rows.provenance(row);
    if (rows.hasStamps()
        || (record != null && (idColumn == null || !record.equals(Provenance.POSTED)))) {
      throw FurrowException.badInput("only a topic's reader can say which record a row is from");
    }
    Texts ids = rows.ids.spelt();
    if (idColumn == null) {
      if (rows.hasTextId(row) || rows.numericId(row) != 0) {
        throw FurrowException.badInput("a stored view's rows have no id");
      }
    } else if (ids != null && rows.hasTextId(row)) {
      if (rows.numericId(row) != 0
          || !isKey(ids, row, RowBatch.MAX_ID_BYTES)
          || EventIds.isNumeric(ids.bytes(), ids.offset(row), ids.length(row))) {
        throw inField(idColumn, "is not a canonical event id");
      }
    }
  }

  private static void requireValue(Field field, RowBatch rows, int index, int row) {
    Column column = rows.columns[index];
    boolean valid;
    if (rows.isNull(index, row)) {
      valid = column.textual ? column.texts.length(row) == 0 : column.value(row) == 0;
    } else {
      valid =
          !rows.isRetraction(row)
              && switch (field.type().kind()) {
                case STRING ->
                    isText(
                        column.texts.values(), column.texts.valueOf(row), RowReader.MAX_TEXT_BYTES);
                case DOUBLE -> Double.isFinite(Double.longBitsToDouble(column.value(row)));
                case BOOLEAN -> column.value(row) >>> 1 == 0;
                case TIMESTAMP -> isTime(column.value(row));
                case LONG, DECIMAL -> true;
              };
    }
    if (!valid) {
      throw inField(field.name(), "is not a valid " + field.type());
    }
    if (field.type().kind() == FieldType.Kind.TIMESTAMP) {
      requireMicroseconds(field.name(), column.value(row));
    }
  }

  private static void requireMicroseconds(String column, long time) {
    if (TimeReader.isMistakenInAnyForm(time)) {
      throw inField(column, TimeReader.describeMistaken(time, "microseconds"));
    }
  }

  private static boolean isTime(long micros) {
    return TimeReader.FIRST <= micros && micros <= TimeReader.LAST;
  }

  private static boolean isKey(Texts texts, int row, int maxBytes) {
    int length = texts.length(row);
    return length > 0
        && isText(texts, row, maxBytes)
        && EntityKey.canonicalLength(texts.bytes(), texts.offset(row), length) == length;
  }

  private static boolean isText(Texts texts, int row, int maxBytes) {
    int offset = texts.offset(row);
    int length = texts.length(row);
    int seen = 0;
    for (int i = offset; i < offset + length; i++) {
      seen |= texts.bytes()[i];
    }
    try {
      if (seen < 0) {
        UTF_8.newDecoder().decode(ByteBuffer.wrap(texts.bytes(), offset, length));
      }
      return length <= maxBytes;
    } catch (CharacterCodingException e) {
      return false;
    }
  }
}
