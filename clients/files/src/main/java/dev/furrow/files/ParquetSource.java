package dev.furrow.files;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.rows.Cell;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** A Parquet file as its writer meant it, which the columns' Parquet types don't always say. */
final class ParquetSource {
  /** DuckDB reads a decimal with more as a double. */
  private static final int MOST_DIGITS = 38;

  private static final String COLUMNS =
      """
      SELECT name, coalesce(num_children, 0) AS children, coalesce(precision, 0) AS digits,
        type = 'INT96' AS int96, converted_type ^@ 'TIMESTAMP' AND logical_type IS NULL AS converted
      FROM parquet_schema(%s)""";

  /** As a type in Spark's schema, however deep it lies. */
  private static final Pattern INTERVAL =
      Pattern.compile("\"interval (year|month|day|hour|minute|second)( to \\w+)?\"");

  /**
   * A column by its own name. DuckDB renames one that differs from another only in case.
   *
   * @param digits of its widest decimal, however deep that lies
   * @param isConverted whether it is a time with a converted type and no logical one
   */
  private record Stored(String name, int digits, boolean isInt96, boolean isConverted) {
    Stored holding(Stored inner) {
      return new Stored(name, Math.max(digits, inner.digits), isInt96, isConverted);
    }
  }

  private final List<Stored> stored = new ArrayList<>();
  private final Duck duck;
  private final String file;

  private final Map<String, ArrowNote> arrowNotes = new HashMap<>();

  /** The columns that Spark notes as intervals, and saves as bare counts. */
  private final Set<String> sparkIntervals = new HashSet<>();

  ParquetSource(Duck duck, InputFile file) {
    this.duck = duck;
    this.file = duck.source(file.path());
    notes("ARROW:schema").forEach(schema -> arrowNotes.putAll(ArrowNote.read(schema)));
    notes("org.apache.spark.sql.parquet.row.metadata").forEach(this::readSparkSchema);
    readColumns();
    PageChecksums.verify(file.path());
  }

  private List<String> notes(String key) {
    return texts(
        "SELECT decode(value) FROM parquet_kv_metadata(%s) WHERE key = " + Duck.literal(key));
  }

  /** The footer lists a tree of columns depth first, from its root. */
  private void readColumns() {
    List<String> cells = texts(COLUMNS);
    int nested = 0;
    for (int at = 5; at < cells.size(); at += 5) {
      Stored column =
          new Stored(
              cells.get(at),
              Integer.parseInt(cells.get(at + 2)),
              Boolean.parseBoolean(cells.get(at + 3)),
              Boolean.parseBoolean(cells.get(at + 4)));
      if (nested == 0) {
        stored.add(column);
      } else {
        stored.add(stored.removeLast().holding(column));
        nested--;
      }
      nested += Integer.parseInt(cells.get(at + 1));
    }
  }

  /** The names of the columns of {@link #relation}, as the file has them. */
  List<String> names() {
    return stored.stream().map(Stored::name).toList();
  }

  /** The rows, for a FROM clause. */
  String relation() {
    String read = "read_parquet(" + file + ", hive_partitioning = false)";
    String zoned =
        replacing(
            read,
            unmarkedInstants(read).stream()
                .map(name -> "%1$s::TIMESTAMPTZ AS %1$s".formatted(Duck.identifier(name)))
                .toList());
    return replacing(zoned, rebasedTimes(zoned));
  }

  private static String replacing(String relation, List<String> columns) {
    return columns.isEmpty()
        ? relation
        : columns.stream()
            .collect(joining(", ", "(SELECT * REPLACE (", ") FROM " + relation + ")"));
  }

  /** The columns that Spark would read by its {@link HybridCalendar}, as the footer tells. */
  private List<String> rebasedTimes(String relation) {
    List<String> version = notes("org.apache.spark.version");
    if (version.isEmpty()) {
      return List.of();
    }
    boolean areDatesOld =
        version.getFirst().matches("[12]\\..*")
            || !notes("org.apache.spark.legacyDateTime").isEmpty();
    boolean isInt96Old =
        version.getFirst().matches("([12]|3\\.0)\\..*")
            || !notes("org.apache.spark.legacyINT96").isEmpty();
    List<Duck.Column> columns = areDatesOld || isInt96Old ? duck.columns(relation) : List.of();
    List<String> rebased = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      String name = Duck.identifier(columns.get(index).name());
      String type = columns.get(index).type();
      if (areDatesOld && type.equals("DATE")) {
        rebased.add(HybridCalendar.dates(name) + " AS " + name);
      } else if ((stored.get(index).isInt96() ? isInt96Old : areDatesOld)
          && type.equals("TIMESTAMP WITH TIME ZONE")) {
        rebased.add(HybridCalendar.instants(name, sparkZone()) + " AS " + name);
      }
    }
    return rebased;
  }

  /** Before 3.2, Spark did not note it. */
  private ZoneId sparkZone() {
    String name = notes("org.apache.spark.timeZone").stream().findFirst().orElse("UTC");
    try {
      return ZoneId.of(name, ZoneId.SHORT_IDS);
    } catch (DateTimeException _) {
      throw FurrowException.badInput(
          "the file's footer says that Spark wrote it in the unknown zone '%.100s'"
              .formatted(name));
    }
  }

  ParquetColumn bind(int index, Duck.Column column, Cell cell, Nulls nulls) {
    requirePlain(stored.get(index));
    return ParquetColumn.of(column, arrowNotes.get(stored.get(index).name()), cell, nulls);
  }

  /** As {@link #relation}, for a caller that keeps every column. */
  String wholeRelation() {
    Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Stored column : stored) {
      requirePlain(column);
      if (!seen.add(column.name())) {
        throw FurrowException.badInput(
            "two columns are named %s, but for their case; rename one".formatted(column.name()));
      }
    }
    return relation();
  }

  /** Refuses a column that would be rounded, or counts units that Parquet has no name for. */
  private void requirePlain(Stored described) {
    String column = described.name();
    if (described.digits() > MOST_DIGITS) {
      throw FurrowException.badInput(
          "the column %s holds decimals of over %d digits, such as BIGNUMERIC; cast it to a narrower decimal, or to text"
              .formatted(column, MOST_DIGITS));
    }
    if (sparkIntervals.contains(column)) {
      throw FurrowException.badInput(
          "the column %s holds Spark intervals, which are saved without their unit; cast it to a number"
              .formatted(column));
    }
    if (arrowNotes.get(column) == ArrowNote.PERIOD) {
      throw FurrowException.badInput(
          "the column %s holds pandas Periods, which are saved as counts; convert it with .dt.start_time or .astype(str)"
              .formatted(column));
    }
    if (arrowNotes.get(column) == ArrowNote.DURATION) {
      throw FurrowException.badInput(
          "the column %s holds durations, which are saved without their unit; convert it to a number, as with .dt.days"
              .formatted(column));
    }
  }

  /**
   * INT96 has no mark for its zone. Spark and Hive write UTC. Impala writes local times, as Arrow
   * does for a column without a zone. A time with only a converted type is UTC, by the format.
   */
  private List<String> unmarkedInstants(String read) {
    boolean fromImpala =
        !texts("SELECT created_by FROM parquet_file_metadata(%s) WHERE created_by ^@ 'impala'")
            .isEmpty();
    List<Duck.Column> columns = duck.columns(read);
    List<String> instants = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Stored column = stored.get(index);
      String type = columns.get(index).type();
      if ((column.isConverted() || (column.isInt96() && !fromImpala))
          && type.startsWith("TIMESTAMP")
          && !type.endsWith("]")
          && arrowNotes.get(column.name()) != ArrowNote.LOCAL_TIME) {
        instants.add(columns.get(index).name());
      }
    }
    return instants;
  }

  private void readSparkSchema(String json) {
    try {
      for (JsonNode field : Json.MAPPER.readTree(json).path("fields")) {
        if (INTERVAL.matcher(field.path("type").toString()).find()) {
          sparkIntervals.add(field.path("name").asString());
        }
      }
    } catch (JacksonException e) {
      throw FurrowException.badInput("the Spark schema in the file's footer can't be read: " + e);
    }
  }

  /** The cells of a query about the footer, row after row. */
  private List<String> texts(String query) {
    List<String> texts = new ArrayList<>();
    duck.forEachRow(
        query.formatted(file),
        row -> row.values().forEach(text -> texts.add(String.valueOf(text))));
    return texts;
  }
}
