package dev.furrow.files;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.FlatColumns;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.UndeclaredNames;
import dev.furrow.files.ParquetScan.Chunk;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows from Parquet, which DuckDB decodes a chunk at a time. */
final class ParquetRowFile extends RowFile {
  /** Enough to fill a batch in each of an upload's lanes. */
  private static final long PART_BYTES = 16 << 20;

  private static final List<String> FLAGS = List.of(RowReader.DELETED, RowReader.DELETED_UPSTREAM);

  private final Binding binding;
  private final List<String> operations = new ArrayList<>();
  private final ParquetColumn[] columns;
  private final Supplier<Chunk> chunks;
  private final Runnable closer;

  /** Where its rows end in the file. */
  private final long totalRows;

  private long rowsRead;
  private Chunk chunk = new Chunk(0, new ParquetValues[0]);
  private int rowInChunk;

  ParquetRowFile(InputFile file, RowReader reader, CsvOptions options) {
    super(file, reader, options);
    Duck duck = new Duck();
    try {
      ParquetSource source = new ParquetSource(duck, file);
      String relation = source.relation();
      List<Duck.Column> header = duck.columns(relation);
      binding =
          Binding.of(
              source.names(),
              _ -> true,
              (column, member) -> hasMember(duck, relation, header.get(column), member),
              file,
              reader);
      useFoldersWhereAbsent(binding.names(), binding::hasColumn);
      for (int column = 0; column < header.size(); column++) {
        if (binding.ignored().contains(source.names().get(column))) {
          noteOperations(source.names().get(column), header.get(column).type());
          noteWordsOfDeletion(
              duck, undeleted(relation, header), source.names().get(column), header.get(column));
        }
      }
      columns =
          binding.columns().stream()
              .map(
                  column ->
                      source.bind(column.index(), header.get(column.index()), column.cell(), nulls))
              .toArray(ParquetColumn[]::new);
      totalRows = duck.count(relation);
      String selected =
          Arrays.stream(columns).map(ParquetColumn::expression).collect(joining(", "));
      // Folder names may give every column, and then only the number of rows is needed.
      String query =
          "SELECT " + (selected.isEmpty() ? "1::BIGINT" : selected) + " FROM " + relation;
      ParquetScan scan = new ParquetScan(duck, query, totalRows);
      chunks = scan::next;
      closer =
          () -> {
            try (duck) {
              scan.close();
            }
          };
    } catch (SQLException e) {
      duck.close();
      throw duck.refusal(e);
    } catch (RuntimeException e) {
      duck.close();
      throw e;
    }
  }

  /** A part of another, from a row of its first chunk on. */
  private ParquetRowFile(
      ParquetRowFile whole, RowReader reader, List<Chunk> own, int first, long from, long to) {
    super(whole.file, reader, whole.options);
    binding = whole.binding;
    useFoldersWhereAbsent(binding.names(), binding::hasColumn);
    columns =
        Arrays.stream(whole.columns).map(one -> one.into(reader)).toArray(ParquetColumn[]::new);
    chunks = own.iterator()::next;
    closer = () -> {};
    chunk = chunks.get();
    rowInChunk = first;
    rowsRead = from;
    totalRows = to;
  }

  @Override
  public @Nullable Function<RowReader, RowFile> takePart() {
    if (rowsRead == totalRows) {
      return null;
    }
    List<Chunk> own = new ArrayList<>(List.of(chunk));
    int first = rowInChunk;
    long from = rowsRead;
    rowsRead += chunk.rows() - rowInChunk;
    try {
      for (long bytes = 0; bytes < PART_BYTES && rowsRead < totalRows; bytes += chunk.bytes()) {
        chunk = chunks.get();
        own.add(chunk);
        rowsRead += chunk.rows();
      }
    } catch (FurrowException e) {
      throw refusal(e.getMessage());
    }
    rowInChunk = chunk.rows();
    long to = rowsRead;
    return other -> new ParquetRowFile(this, other, own, first, from, to);
  }

  /** A list's items have operations of their own. */
  private void noteOperations(String column, String type) {
    UndeclaredNames.OPERATIONS.stream()
        .filter(
            name ->
                type.endsWith(")")
                    && Pattern.compile("[( ]\"?" + name + "\"? ").matcher(type).find())
        .forEach(name -> operations.add(column + "." + name));
  }

  private String undeleted(String relation, List<Duck.Column> header) {
    return binding.columns().stream()
        .filter(column -> FLAGS.contains(column.cell().name()))
        .map(column -> Duck.identifier(header.get(column.index()).name()))
        .map(" AND TRY_CAST(%s AS BOOLEAN) IS NOT TRUE"::formatted)
        .collect(joining("", "(SELECT * FROM " + relation + " WHERE true", ")"));
  }

  /** It reads the column once more, unless the table's {@code ignore} lists it. */
  private void noteWordsOfDeletion(Duck duck, String relation, String name, Duck.Column column) {
    if (reader.cell(RowReader.DELETED) == null || reader.schema().ignoredNames().contains(name)) {
      return;
    }
    try {
      String tests =
          sayingDelete(duck, relation, Duck.identifier(column.name()), column.type())
              .collect(joining(" OR "));
      if (!tests.isEmpty()
          && duck.count("(SELECT 1 FROM %s WHERE %s LIMIT 1)".formatted(relation, tests)) > 0) {
        operations.add(UndeclaredNames.withWordOfDeletion(name));
      }
    } catch (FurrowException e) {
      throw FurrowException.badInput(
          "the column %s may mark deletions, and can't be read: %s. If it does not, list it under `ignore` in the definition"
              .formatted(name, e.getMessage()));
    }
  }

  /** A condition for each text in a value, however deep it lies, unless in a list. */
  private static Stream<String> sayingDelete(
      Duck duck, String relation, String value, String type) {
    String test = "regexp_matches(%s, %s)";
    String pattern = Duck.literal(UndeclaredNames.TEXT_OF_DELETION);
    if (type.startsWith("STRUCT") && type.endsWith(")")) {
      return duck.columns("(SELECT unnest(%s) FROM %s)".formatted(value, relation)).stream()
          .flatMap(
              member ->
                  sayingDelete(
                      duck,
                      relation,
                      "struct_extract(%s, %s)".formatted(value, Duck.literal(member.name())),
                      member.type()));
    }
    if (type.startsWith("MAP") && type.endsWith(", VARCHAR)")) {
      return Stream.of(
          "list_bool_or([%s FOR item IN map_values(%s)])"
              .formatted(test.formatted("item", pattern), value));
    }
    return switch (type) {
      case "VARCHAR", "JSON" -> Stream.of(test.formatted(value + "::VARCHAR", pattern));
      case "BLOB" -> Stream.of(test.formatted("try(decode(" + value + "))", pattern));
      default -> Stream.empty();
    };
  }

  @Override
  List<String> operationsWithin() {
    return operations;
  }

  /** A struct's type names its members. Those of a map or a text show only in the values. */
  private static boolean hasMember(Duck duck, String relation, Duck.Column column, String member) {
    String rowsWithIt =
        "%s WHERE regexp_matches(%s::VARCHAR, %s)"
            .formatted(
                relation,
                Duck.identifier(column.name()),
                Duck.literal(FlatColumns.printedMember(member)));
    return Pattern.compile("\\b" + member + "\\b").matcher(column.type()).find()
        || duck.count(rowsWithIt) > 0;
  }

  @Override
  @Nullable Row read() {
    if (rowsRead == totalRows) {
      return null;
    }
    rowsRead++;
    if (rowInChunk == chunk.rows()) {
      chunk = chunks.get();
      rowInChunk = 0;
    }
    int row = rowInChunk++;
    reader.begin();
    fillFromPartition();
    ParquetValues[] values = chunk.columns();
    for (int i = 0; i < columns.length; i++) {
      if (values[i].isPresent(row)) {
        columns[i].transfer().move(values[i], row, columns[i].cell());
      }
    }
    return reader.finish();
  }

  @Override
  String position() {
    return "row " + rowsRead;
  }

  @Override
  public long bytesRead() {
    return (long) ((double) rowsRead / Math.max(1, totalRows) * file.size());
  }

  @Override
  public List<String> ignoredColumns() {
    return binding.ignored();
  }

  @Override
  public List<String> absentFields() {
    return binding.absent();
  }

  @Override
  public void close() {
    closer.run();
  }
}
