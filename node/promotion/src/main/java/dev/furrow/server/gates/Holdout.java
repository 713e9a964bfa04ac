package dev.furrow.server.gates;

import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.HoldoutRule;
import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.Plan;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The labelled rows that come with a gate run. */
final class Holdout {
  static final int MAX_ROWS = 250_000;
  private static final String LABEL = "label";

  private final TableSchema schema;
  private final RowBatch rows;
  private final String digest;
  private final String description;

  /**
   * @param digested the fields of one gate, whose pinned digest must not depend on another's
   */
  Holdout(TableSchema schema, RowBatch rows, List<Field> digested) {
    if (rows.size() > MAX_ROWS) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE, "a holdout may have " + MAX_ROWS + " rows; take a sample");
    }
    if (rows.size() == 0 || rows.fieldCount() != schema.fields().size()) {
      throw FurrowException.badInput(
          "the holdout must have rows, with the fields " + schema.fields());
    }
    this.schema = schema;
    this.rows = rows;
    int label = schema.indexOf(LABEL);
    RowChecks.eachRow(
        rows,
        row -> {
          if (label >= 0 && rows.isNull(label, row) && !rows.isRetraction(row)) {
            throw RowChecks.inField(LABEL, "every row of a holdout needs one");
          }
        });
    digest = digestOf(schema, rows, digested);
    LongSummaryStatistics times =
        IntStream.range(0, rows.size()).mapToLong(rows::eventTime).summaryStatistics();
    description =
        "%d holdout rows (%d entities, from %s to %s, digest %s)"
            .formatted(
                rows.size(),
                entities(_ -> true),
                Times.format(times.getMin()),
                Times.format(times.getMax()),
                digest);
  }

  /** Of the values alone, since gates pin it: neither a file's format nor a release changes it. */
  private static String digestOf(TableSchema schema, RowBatch rows, List<Field> digested) {
    List<String> names = digested.stream().map(Field::name).sorted().toList();
    int[] fields = names.stream().mapToInt(schema::indexOf).toArray();
    Bytes.Writer out = new Bytes.Writer();
    names.forEach(out::string);
    for (int row = 0; row < rows.size(); row++) {
      out.sized(rows.entity(row).bytes()).int64(rows.eventTime(row));
      for (int field : fields) {
        if (rows.isNull(field, row)) {
          out.int8(0);
        } else if (schema.fields().get(field).type().equals(FieldType.STRING)) {
          out.int8(1).string(String.valueOf(rows.boxed(field, row)));
        } else {
          out.int8(1).int64(rows.value(field, row));
        }
      }
    }
    return Sha256.hex(out.toArray()).substring(0, HoldoutRule.DIGEST_LENGTH);
  }

  /** The columns that these checks read: the models' inputs and keys, the label, and the groups. */
  static TableSchema schema(String entityColumn, List<Plan> plans, List<Check> checks) {
    List<Field> inputs = plans.stream().flatMap(plan -> plan.inputs().stream()).toList();
    Map<String, Field> fields = new LinkedHashMap<>();
    inputs.forEach(input -> fields.putIfAbsent(input.name(), input));
    boolean regression =
        checks.stream()
            .anyMatch(
                check ->
                    check instanceof Check.Quality quality
                        && quality.metric() == Check.Metric.RMSE);
    for (Check check : checks) {
      if (check instanceof Check.Quality) {
        if (inputs.stream().anyMatch(input -> input.name().equals(LABEL))) {
          throw FurrowException.refused(
              "the model has an input named label, which a holdout could not tell from the outcome");
        }
        fields.put(LABEL, new Field(LABEL, regression ? FieldType.DOUBLE : FieldType.BOOLEAN));
      }
    }
    for (Check check : checks) {
      if (check instanceof Check.AdverseImpact impact) {
        fields.putIfAbsent(impact.column(), new Field(impact.column(), FieldType.STRING));
      }
    }
    // One column may be read twice: as a key, and as an input of another type.
    Stream<Field> keys =
        plans.stream().flatMap(plan -> plan.labelFields().stream().skip(plan.inputs().size()));
    return TableSchema.view(
        0,
        "holdout",
        entityColumn,
        Stream.concat(fields.values().stream(), keys).distinct().toList());
  }

  int size() {
    return rows.size();
  }

  String digest() {
    return digest;
  }

  /** How many different entities these rows have. */
  int entities(IntPredicate row) {
    return (int)
        IntStream.range(0, rows.size()).filter(row).mapToObj(rows::entity).distinct().count();
  }

  double[] labels() {
    int field = schema.indexOf(LABEL);
    boolean real = schema.fields().get(field).type().equals(FieldType.DOUBLE);
    return IntStream.range(0, size())
        .mapToLong(row -> rows.value(field, row))
        .mapToDouble(bits -> real ? Double.longBitsToDouble(bits) : (double) bits)
        .toArray();
  }

  /** Null if the row leaves the column empty. */
  @Nullable String text(String column, int row) {
    String text = Objects.toString(rows.boxed(schema.indexOf(column), row), "");
    return text.isBlank() ? null : text;
  }

  /** The rows from {@code from} up to {@code to}, with these fields only, in this order. */
  RowBatch piece(List<Field> inputs, int from, int to) {
    int[] fields = inputs.stream().mapToInt(schema.fields()::indexOf).toArray();
    if (Arrays.stream(fields).anyMatch(field -> field < 0)) {
      throw new Unmeasurable("it takes an input as another type than the new version does");
    }
    RowBatch.Builder piece =
        new RowBatch.Builder(inputs.stream().map(Field::type).toList(), to - from);
    Row copy = new Row(fields.length);
    for (int row = from; row < to; row++) {
      copy.clear().entity(rows.entity(row)).time(rows.eventTime(row));
      for (int i = 0; i < fields.length; i++) {
        if (rows.boxed(fields[i], row) instanceof String text
            && inputs.get(i).type().equals(FieldType.STRING)) {
          copy.setString(i, text);
        } else if (!rows.isNull(fields[i], row)) {
          copy.set(i, rows.value(fields[i], row));
        }
      }
      piece.add(rows.isRetraction(row) ? copy.retract() : copy);
    }
    return piece.build();
  }

  @Override
  public String toString() {
    return description;
  }
}
