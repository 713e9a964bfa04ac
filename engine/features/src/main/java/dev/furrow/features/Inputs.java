package dev.furrow.features;

import dev.furrow.core.Entities;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.FloatType;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.JsonNode;

/**
 * A request's inputs: one row whose first fields are a plan's {@link Plan#inputs()}, in that order.
 *
 * @param gathered the values of the plan's parts, which an evaluator is likewise given
 */
public record Inputs(RowBatch rows, int row, Gathered gathered) {
  /** Every input is null. */
  public static final Inputs NONE = new Inputs(RowBatch.EMPTY, 0);

  /** Names that no input can have, for the two columns that every row needs. */
  private static final String ENTITY = " entity";

  private static final String TIME = " time";

  public Inputs(RowBatch rows, int row) {
    this(rows, row, Gathered.NONE);
  }

  public Inputs with(Gathered values) {
    return values.parts().isEmpty() ? this : new Inputs(rows, row, values);
  }

  /**
   * Reads a JSON object by the rules for an event's fields. Each of the plan's inputs must be
   * given, if only as null. Others are ignored, since a caller can't know which version holds an
   * alias.
   *
   * @param isReplay whether to take an exact input that a double has rounded on its way, as earlier
   *     releases did
   */
  public static Inputs parse(Plan plan, @Nullable JsonNode json, boolean isReplay) {
    return parse(plan, json, null, isReplay);
  }

  /**
   * The same, from a caller that says which it held as short floats, since JSON hides that.
   *
   * @param floatTypes see {@link FloatType#ofInputs}
   */
  public static Inputs parse(
      Plan plan,
      @Nullable JsonNode json,
      @Nullable Map<String, FloatType> floatTypes,
      boolean isReplay) {
    if (json != null && !json.isObject() && !json.isNull() && !json.isMissingNode()) {
      throw FurrowException.badInput("inputs must be an object");
    }
    if (plan.inputs().isEmpty()) {
      return NONE;
    }
    RowReader reader = plan.inputReaders.take();
    try {
      return parse(plan, reader, json, floatTypes, isReplay);
    } finally {
      plan.inputReaders.giveBack(reader);
    }
  }

  private static Inputs parse(
      Plan plan,
      RowReader reader,
      @Nullable JsonNode json,
      @Nullable Map<String, FloatType> floatTypes,
      boolean isReplay) {
    reader.begin();
    cell(reader, ENTITY).number(0);
    cell(reader, TIME).instant(Instant.EPOCH);
    for (Field input : plan.inputs()) {
      JsonNode value = json == null ? null : json.get(input.name());
      if (value == null) {
        throw FurrowException.badInput(
            "inputs lacks '" + input.name() + "', a " + input.type() + "; null is allowed");
      }
      if (value.isString() && value.stringValue().equals(Entities.ERASED)) {
        throw Entities.erased(input.name());
      }
      Cell cell = cell(reader, input.name());
      if (!isReplay
          && floatTypes != null
          && floatTypes.get(input.name()) instanceof FloatType type) {
        cell.requireIntact(value.decimalValue().floatValue(), type);
      }
      if (!isReplay && value.isBigDecimal()) {
        // An event's rule goes by the spelling. The value is then given as a replay gives it.
        JsonRows.fill(cell, value.traverse(ObjectReadContext.empty()));
      }
      fill(cell, value);
    }
    return new Inputs(
        new RowBatch.Builder(reader.schema().types(), 1).add(reader.finish()).build(), 0);
  }

  /** Copies the inputs to their places among the values. */
  void copyTo(Values values, List<Field> fields, int[] indexes) {
    if (rows.isRetraction(row)) {
      throw FurrowException.gone("an input is a key that has been erased");
    }
    for (int field = 0; field < indexes.length; field++) {
      FieldType type = fields.get(field).type();
      if (field >= rows.fieldCount() || rows.isNull(field, row)) {
        values.setNull(indexes[field], Status.MISSING);
      } else if (!rows.types().get(field).equals(type)) {
        throw new IllegalArgumentException("input " + field + " must be a " + type);
      } else if (type.equals(FieldType.STRING)) {
        String text = (String) rows.boxed(field, row);
        if (Entities.ERASED.equals(text)) {
          throw Entities.erased(fields.get(field).name());
        }
        values.setText(indexes[field], text);
      } else {
        values.set(indexes[field], rows.value(field, row));
      }
    }
  }

  private static Cell cell(RowReader reader, String name) {
    return Objects.requireNonNull(reader.cell(name));
  }

  private static void fill(Cell cell, JsonNode value) {
    switch (value.getNodeType()) {
      case NULL -> {}
      case STRING -> cell.text(value.stringValue());
      case NUMBER -> cell.number(value.decimalValue());
      case BOOLEAN -> cell.bool(value.booleanValue());
      default -> throw cell.refusal("an input is one value, not an array or an object");
    }
  }

  /** A plan's idle readers. One takes longer to build than to use, and serves one thread. */
  static final class Readers {
    private final Queue<RowReader> idle = new ConcurrentLinkedQueue<>();
    private final List<Field> fields;

    Readers(List<Field> fields) {
      this.fields = fields;
    }

    private RowReader take() {
      RowReader reader = idle.poll();
      return reader != null
          ? reader
          : new RowReader(
              new TableSchema(
                  0,
                  "inputs",
                  ENTITY,
                  null,
                  TIME,
                  fields,
                  TimeRules.STRICT,
                  TableSchema.DEFAULT_MAX_FUTURE));
    }

    private void giveBack(RowReader reader) {
      idle.add(reader);
    }
  }
}
