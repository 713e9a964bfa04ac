package dev.furrow.files;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts the columns of a label folder's files together, with no value changed. */
final class LabelColumns {
  /** Types that DuckDB would mix only by rounding, or by assuming a zone. */
  private static final Set<String> APART = Set.of("HUGEINT", "TIMESTAMP WITH TIME ZONE");

  private final Duck duck;
  private final TableSchema schema;
  private final List<String> keyFields;
  private final CsvOptions options;
  private final Nulls nulls;

  /** The first spelling of each declared column. */
  private final Map<String, String> spellings = new HashMap<>();

  LabelColumns(Duck duck, TableSchema schema, List<String> keyFields, CsvOptions options) {
    this.keyFields = keyFields;
    this.duck = duck;
    this.schema = schema;
    this.options = options;
    nulls = options.nulls();
  }

  /** Creates a table of all rows, in order. Its time column is left null. */
  void copyInto(String table, List<InputFile> files) {
    Map<InputFile, UntypedColumns> untyped = new HashMap<>();
    Map<String, ValueKind> kinds = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (InputFile file : files) {
      if (file.format() != Format.PARQUET) {
        UntypedColumns columns = untyped(file);
        untyped.put(file, columns);
        Map<String, String> names = namesIn(List.copyOf(columns.kinds().keySet()));
        columns.kinds().forEach((name, kind) -> kinds.merge(at(names, name), kind, ValueKind::and));
      }
    }
    SequencedMap<InputFile, String> parts = new LinkedHashMap<>();
    for (InputFile file : files) {
      String relation;
      if (untyped.get(file) instanceof UntypedColumns columns) {
        Map<String, String> names = namesIn(List.copyOf(columns.kinds().keySet()));
        relation =
            columns.copyInto(duck, "part" + parts.size(), name -> at(kinds, at(names, name)));
      } else {
        relation = parquet(file);
      }
      parts.put(file, select(file, relation));
    }
    duck.execute(
        "CREATE TABLE %s AS %s"
            .formatted(table, String.join(" UNION ALL BY NAME ", parts.values())));
    if (parts.size() > 1) {
      Map<String, String> types = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      duck.columns(table).forEach(column -> types.put(column.name(), column.type()));
      parts.forEach((file, part) -> requireUnchanged(file, "(" + part + ")", types));
    }
  }

  private UntypedColumns untyped(InputFile file) {
    RowReader reader = RowReader.forLabels(schema, keyFields);
    return file.format() == Format.CSV
        ? new CsvColumns(file, reader, options)
        : new JsonColumns(file, options, Binding.required(file, reader));
  }

  private String parquet(InputFile file) {
    try {
      return new ParquetSource(duck, file).wholeRelation();
    } catch (FurrowException e) {
      throw file.refusal(e.getMessage());
    }
  }

  /** The name that each of a file's columns has in the table. */
  private Map<String, String> namesIn(List<String> header) {
    Map<String, String> names = new HashMap<>();
    header.forEach(name -> names.put(name, name));
    Stream.concat(
            Stream.of(schema.entityColumn(), schema.timeColumn()),
            schema.fields().stream().map(Field::name))
        .forEach(
            declared -> {
              int index = ColumnNames.find(header, declared);
              if (index >= 0) {
                String given = header.get(index);
                names.put(given, spellings.computeIfAbsent(declared, _ -> given));
              }
            });
    return names;
  }

  private String select(InputFile file, String relation) {
    SequencedMap<String, String> values = new LinkedHashMap<>();
    duck.columns(relation)
        .forEach(
            column ->
                values.put(
                    column.name(),
                    file.format() == Format.PARQUET
                        ? ParquetColumn.values(column, nulls)
                        : Duck.identifier(column.name())));
    List<String> own = List.copyOf(values.keySet());
    file.partition()
        .forEach(
            (name, value) -> {
              if (!ColumnNames.has(own, name)) {
                values.put(name, textOrNull(value));
              }
            });
    List<String> header = List.copyOf(values.keySet());
    if (!schema.timeColumn().equals(TableSchema.NO_TIME)) {
      values.put(header.get(ColumnNames.find(header, schema.timeColumn())), "NULL::BIGINT");
    }
    Map<String, String> names = namesIn(header);
    return header.stream()
        .map(name -> values.get(name) + " AS " + Duck.identifier(at(names, name)))
        .collect(joining(", ", "SELECT ", " FROM " + relation));
  }

  /** Where files give a column different types, the common one must hold each value. */
  private void requireUnchanged(InputFile file, String part, Map<String, String> types) {
    for (Duck.Column column : duck.columns(part)) {
      String common = at(types, column.name());
      if (common.equals(column.type())) {
        continue;
      }
      String changed =
          APART.contains(common)
              ? "%1$s IS NOT NULL"
              : "TRY_CAST(TRY_CAST(%1$s AS %2$s) AS %3$s) IS DISTINCT FROM %1$s";
      String rows =
          part
              + " WHERE "
              + changed.formatted(Duck.identifier(column.name()), common, column.type());
      if (duck.count(rows) > 0) {
        throw file.refusal(
            "the column %s is %s here, and would change as the %s that other files need; give it one type in all of them"
                .formatted(column.name(), column.type(), common));
      }
    }
  }

  private String textOrNull(@Nullable String value) {
    return value == null || nulls.hasText(value) ? "NULL::VARCHAR" : Duck.literal(value);
  }

  private static <V> V at(Map<String, V> map, String key) {
    return Objects.requireNonNull(map.get(key));
  }
}
