package dev.furrow.files;

import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.FlatColumns;
import dev.furrow.core.rows.RollCall;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.UndeclaredNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one file, read in bounded memory and in order. Every refusal names the file, the line
 * or row, the field and the cause.
 */
public abstract sealed class RowFile implements AutoCloseable
    permits CsvRowFile, JsonRowFile, ParquetRowFile {
  final InputFile file;
  final RowReader reader;
  final Nulls nulls;
  final CsvOptions options;
  private final List<Map.Entry<Cell, String>> partition = new ArrayList<>();
  private @Nullable BitSet columns;
  private @Nullable List<String> undeclared;

  /** The columns that its folders give, and that the table does not declare. */
  final Set<String> unreadFolders = new LinkedHashSet<>();

  RowFile(InputFile file, RowReader reader, CsvOptions options) {
    this.file = file;
    this.reader = reader;
    this.options = options;
    nulls = options.nulls();
  }

  /** A folder gives only a column that the file lacks, and never fills the file's own nulls. */
  final void useFoldersWhereAbsent(FlatColumns names, Predicate<String> hasColumn) {
    unreadFolders.addAll(file.partition().keySet());
    for (Cell cell : reader.cells()) {
      unreadFolders.remove(file.partitionColumn(names.nameOf(cell.name())));
      if (file.partitionColumn(names.nameOf(cell.name())) instanceof String column
          && file.partition().get(column) instanceof String value
          && !hasColumn.test(cell.name())) {
        if (inFolder(cell, value) instanceof String text) {
          partition.add(Map.entry(cell, text));
        }
      }
    }
  }

  private @Nullable String inFolder(Cell cell, String value) {
    try {
      if ((cell.holdsKey() || isString(cell)) && nulls.isInDoubt(value)) {
        throw Nulls.doubt(value);
      }
      return isString(cell) ? CsvTexts.inFolder(value, options, nulls) : value;
    } catch (FurrowException e) {
      throw cell.refusal("in a folder's name, " + e.getMessage());
    }
  }

  final boolean isString(Cell cell) {
    int field = reader.schema().indexOf(cell.name());
    return field >= 0 && reader.schema().fields().get(field).type().equals(FieldType.STRING);
  }

  public static RowFile open(InputFile file, RowReader reader, CsvOptions options) {
    try {
      return switch (file.format()) {
        case CSV -> new CsvRowFile(file, reader, options);
        case JSON_LINES -> new JsonRowFile(file, reader, options);
        case PARQUET -> new ParquetRowFile(file, reader, options);
      };
    } catch (FurrowException e) {
      throw file.refusal(e.getMessage());
    } catch (FileSystemException e) {
      throw new UncheckedIOException(e);
    } catch (IOException | UncheckedIOException e) {
      throw file.refusal(unreadable(e));
    }
  }

  /** The next row, which is valid until the next call; null at the end. */
  public final @Nullable Row next() {
    try {
      return read();
    } catch (FurrowException e) {
      throw refusal(e.getMessage());
    } catch (UncheckedIOException e) {
      throw refusal(unreadable(e));
    }
  }

  /**
   * Takes some of the next rows, for any thread to read with a reader of its own, which must be
   * made like this file's. All of a part's rows name what the last one did.
   *
   * @return null at the end, and in a format that can't be divided
   */
  public @Nullable Function<RowReader, RowFile> takePart() {
    return null;
  }

  /** An error about the last row. */
  public final FurrowException refusal(String cause) {
    return FurrowException.badInput(file.path() + ", " + position() + ": " + cause);
  }

  /** How much of the file's size is behind, for progress. */
  public abstract long bytesRead();

  /** The columns so far that the table does not declare. */
  public abstract Collection<String> ignoredColumns();

  /**
   * The last row's names that are not read, with its folders'. Parquet's are those of the whole
   * file.
   */
  public Collection<String> undeclaredInRow() {
    if (undeclared == null) {
      undeclared =
          Stream.of(ignoredColumns(), undeclaredInFolders(), operationsWithin())
              .flatMap(Collection::stream)
              .toList();
    }
    return undeclared;
  }

  final List<String> undeclaredInFolders() {
    List<String> names = new ArrayList<>(unreadFolders);
    for (String name : unreadFolders) {
      if (file.partition().get(name) instanceof String value
          && UndeclaredNames.sayingDelete(name, value) instanceof String sign) {
        names.add(sign);
      }
    }
    return names;
  }

  /** What else may mark a deletion in the columns that are not read, besides their names. */
  List<String> operationsWithin() {
    return List.of();
  }

  /** The table's fields that the file has no column for; in JSON, that no row so far has named. */
  public abstract List<String> absentFields();

  /** The fields that the last row named, by position. Only in JSON does that change. */
  public BitSet named() {
    if (columns == null) {
      columns = RollCall.positions(reader.schema(), absentFields());
      columns.flip(0, reader.schema().fields().size());
    }
    return columns;
  }

  @Override
  public abstract void close();

  abstract @Nullable Row read();

  abstract String position();

  final void fillFromPartition() {
    for (int i = 0; i < partition.size(); i++) {
      nulls.fill(partition.get(i).getKey(), partition.get(i).getValue());
    }
  }

  static String unreadable(Exception failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return "the file is damaged or cut short (" + cause.getMessage() + ")";
  }
}
