package dev.furrow.files;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The rows to build a training set for: an entity and an {@code event_time} each, and any other
 * columns, which a {@link TrainingFile} carries over. It may be a folder.
 */
public final class LabelFile {
  private static final long MAX_BATCH_BYTES = 4 << 20;

  private final List<String> notes = new ArrayList<>();
  private final List<InputFile> files;
  private final TableSchema schema;
  private final List<String> keyFields;
  private final CsvOptions options;
  private List<String> groups = List.of();

  /**
   * @param keyFields those of the fields that hold the keys of other entity types
   * @param fields the other columns to read as typed values, such as inputs or the label
   */
  public LabelFile(
      Path path,
      String entityColumn,
      List<String> keyFields,
      List<Field> fields,
      TimeRules timeRules,
      CsvOptions options) {
    this(path, entityColumn, "event_time", keyFields, fields, timeRules, options);
  }

  /** The same with another time column, or {@link TableSchema#NO_TIME}. */
  public LabelFile(
      Path path,
      String entityColumn,
      String timeColumn,
      List<String> keyFields,
      List<Field> fields,
      TimeRules timeRules,
      CsvOptions options) {
    files = InputFile.list(List.of(path), notes::add);
    schema =
        new TableSchema(
            0, "labels", entityColumn, null, timeColumn, fields, timeRules, Duration.ZERO);
    this.keyFields = keyFields;
    this.options = options;
  }

  /** See {@link RowReader#withGroups}. */
  public void takeAsGroups(List<String> fields) {
    groups = fields;
  }

  /** What the user should hear of, such as files that were skipped. */
  public List<String> notes() {
    return notes;
  }

  public TableSchema schema() {
    return schema;
  }

  List<String> keyColumns() {
    return Stream.concat(Stream.of(schema.entityColumn()), keyFields.stream()).toList();
  }

  /** Reads every row, in order, in batches of about {@code maxBytes}; returns how many. */
  public long read(long maxBytes, Consumer<RowBatch> receiver) {
    RowBatcher batches = new RowBatcher(schema, maxBytes, receiver);
    long count = forEachRow(batches::add);
    batches.flush();
    return count;
  }

  /** Like {@link #read}, in batches of at most {@code maxRows}. */
  public long readRows(int maxRows, Consumer<RowBatch> receiver) {
    RowBatcher batches = new RowBatcher(schema, MAX_BATCH_BYTES, receiver);
    long[] seen = {0};
    forEachRow(
        row -> {
          batches.add(row);
          if (++seen[0] % maxRows == 0) {
            batches.flush();
          }
        });
    batches.flush();
    return seen[0];
  }

  /** Creates a table with every column of every row, in order. */
  void copyInto(Duck duck, String table) {
    // Read first, so that a bad row gets Furrow's message and not DuckDB's.
    if (schema.timeColumn().equals(TableSchema.NO_TIME)) {
      copyColumns(duck, table, forEachRow(_ -> {}));
      return;
    }
    TableWriter times =
        new TableWriter(duck, "times", List.of(new Field("furrow_time", FieldType.TIMESTAMP)));
    long count = forEachRow(row -> times.add(row.eventTime()));
    times.finish();
    copyColumns(duck, "parts", count);
    List<String> names = duck.columns("parts").stream().map(Duck.Column::name).toList();
    String time = Duck.identifier(names.get(ColumnNames.find(names, schema.timeColumn())));
    duck.execute(
        "CREATE TABLE %s AS SELECT parts.* REPLACE (times.furrow_time AS %s) FROM parts POSITIONAL JOIN times"
            .formatted(table, time));
    duck.execute("DROP TABLE parts");
  }

  private void copyColumns(Duck duck, String table, long count) {
    new LabelColumns(duck, schema, keyFields, options).copyInto(table, files);
    if (duck.count(table) != count) {
      throw ParquetPieces.labelsChanged();
    }
  }

  private long forEachRow(Consumer<Row> action) {
    long count = 0;
    // JSON may leave out its nulls, so there a column is absent only if no file at all names it.
    List<String> absent = new ArrayList<>(schema.fields().stream().map(Field::name).toList());
    for (InputFile file : files) {
      RowReader reader = RowReader.forLabels(schema, keyFields).withGroups(groups);
      try (RowFile rows = RowFile.open(file, reader, options)) {
        if (file.format() != Format.JSON_LINES) {
          requireNoneOf(rows.absentFields(), file);
        }
        Footer footer = new Footer(schema.entityColumn(), options.nulls());
        for (Row row; (row = rows.next()) != null; count++) {
          if (schema.timeColumn().equals(TableSchema.NO_TIME)) {
            footer.note(row.entityText(), rows);
          }
          action.accept(row);
        }
        footer.requireAbsent();
        absent.retainAll(rows.absentFields());
      }
    }
    if (count > 0) {
      requireNoneOf(absent, files.getFirst());
    }
    return count;
  }

  private static void requireNoneOf(List<String> absent, InputFile file) {
    if (!absent.isEmpty()) {
      throw file.refusal("there is no column " + String.join(" or ", absent));
    }
  }
}
