package dev.furrow.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Field;
import dev.furrow.core.ScoreColumns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.arrow.c.ArrowArrayStream;
import org.apache.arrow.c.Data;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Writes a label file's columns and then some more, which pass through and are never stored. */
public final class TrainingFile implements AutoCloseable {
  private final Output output;
  private final List<Field> added;
  private final boolean hasReasons;
  private final List<Duck.Column> columns = new ArrayList<>();
  private final Map<String, String> notes = new TreeMap<>();
  private final boolean hasLabels;
  private @Nullable Duck duck;
  private long memory = Runtime.getRuntime().maxMemory() / 2;

  public TrainingFile(LabelFile labels, Path target, List<Field> added) {
    this(labels, target, added, false);
  }

  /**
   * A score set.
   *
   * @param keys null if they are among the added columns
   * @param hasReasons whether a column of them follows those
   */
  public static TrainingFile ofScores(
      @Nullable LabelFile keys, Path target, List<Field> added, boolean hasReasons) {
    return new TrainingFile(keys, target, added, hasReasons);
  }

  /** A file of just these columns. */
  public static TrainingFile of(Path target, List<Field> columns) {
    return new TrainingFile(null, target, columns, false);
  }

  private TrainingFile(
      @Nullable LabelFile labels, Path target, List<Field> added, boolean hasReasons) {
    this.added = added;
    this.hasReasons = hasReasons;
    hasLabels = labels != null;
    output = new Output(target);
    try {
      if (labels != null) {
        labels.copyInto(duck(), "labels");
        columns.addAll(duck().columns("labels"));
        labels.keyColumns().forEach(this::requireExactKeys);
      }
      added.forEach(
          field -> columns.add(new Duck.Column(field.name(), TableWriter.sqlType(field.type()))));
      if (hasReasons) {
        columns.add(new Duck.Column(ScoreColumns.REASONS, Output.REASONS));
      }
      Output.requireDistinct(columns.stream().map(Duck.Column::name));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** It takes a second to start, and an export needs none. */
  private Duck duck() {
    if (duck == null) {
      duck = new Duck();
    }
    return duck;
  }

  /** Leaves memory for so many files in all, which are written at once. */
  public TrainingFile oneOf(int files) {
    memory /= files;
    return this;
  }

  /** Puts a text into the file's metadata, if that is Parquet without reasons. */
  public void note(String key, String text) {
    notes.put(key, text);
  }

  /** With an apostrophe before it, a key such as a phone number would be another. */
  private void requireExactKeys(String entityColumn) {
    List<String> names = columns.stream().map(Duck.Column::name).toList();
    Duck.Column key = columns.get(ColumnNames.find(names, entityColumn));
    if (output.isCsv() && key.type().equals("VARCHAR")) {
      duck()
          .forEachRow(
              "SELECT DISTINCT left(%s, 1) FROM labels".formatted(Duck.identifier(key.name())),
              row ->
                  row.values()
                      .forEach(
                          first -> Output.requireNoFormula(key.name(), String.valueOf(first))));
    }
  }

  public long labelCount() {
    return duck().count("labels");
  }

  /**
   * Writes the file, replacing any of that name, and returns how many rows it has.
   *
   * @param pieces gives a row for each label, in order, in Arrow IPC streams of one batch each: at
   *     least one, then null
   * @param observer sees each piece
   */
  public long write(Supplier<byte @Nullable []> pieces, Consumer<ArrowPiece> observer) {
    Supplier<byte @Nullable []> observed =
        () -> {
          byte[] next = pieces.get();
          if (next != null) {
            observer.accept(new ArrowPiece(next));
          }
          return next;
        };
    return output.isParquet() && !hasReasons ? encode(observed) : copy(observed);
  }

  private long encode(Supplier<byte @Nullable []> pieces) {
    ParquetPieces parquet =
        new ParquetPieces(
            added, () -> pieces.get() instanceof byte[] next ? new ArrowPiece(next) : null, memory);
    if (!hasLabels) {
      return output.write(draft -> parquet.write(draft, notes));
    }
    // Only DuckDB knows all the types that a label's columns may have.
    Path labels = duck().scratchFile("labels.parquet");
    duck()
        .execute(
            "COPY labels TO %s (FORMAT parquet, ROW_GROUP_SIZE %d, DICTIONARY_SIZE_LIMIT 1024)"
                .formatted(Duck.literal(labels), parquet.groupRows()));
    return output.write(draft -> parquet.writeBeside(labels, draft, notes));
  }

  private long copy(Supplier<byte @Nullable []> pieces) {
    try (BufferAllocator buffers = new RootAllocator();
        ArrowPieces arriving = new ArrowPieces(buffers, pieces, this::requireExact);
        ArrowArrayStream stream = ArrowArrayStream.allocateNew(buffers)) {
      Data.exportArrayStream(buffers, arriving, stream);
      duck().register("arriving", stream);
      return output.write(
          duck(),
          columns,
          hasLabels ? "labels POSITIONAL JOIN arriving" : "arriving",
          () -> checked(arriving.finish()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A feature must read back as serving saw it. */
  private void requireExact(VectorSchemaRoot batch) {
    for (FieldVector vector : batch.getFieldVectors()) {
      if (output.isCsv() && vector instanceof VarCharVector texts) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          if (!texts.isNull(row)) {
            Output.requireNoFormula(texts.getName(), new String(texts.get(row), UTF_8));
          }
        }
      }
    }
  }

  private long checked(long rows) {
    if (hasLabels && rows != labelCount()) {
      throw ParquetPieces.labelsChanged();
    }
    return rows;
  }

  @Override
  public void close() {
    if (duck != null) {
      duck.close();
    }
  }
}
