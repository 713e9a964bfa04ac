package dev.furrow.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.ScoreColumns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  private final Duck duck;
  private final List<Duck.Column> columns = new ArrayList<>();
  private final boolean hasLabels;

  public TrainingFile(LabelFile labels, Path target, List<Field> added) {
    this(labels, target, added.stream().map(TrainingFile::column));
  }

  /**
   * A score set.
   *
   * @param keys null if they are among the added columns
   * @param hasReasons whether a column of them follows those
   */
  public static TrainingFile ofScores(
      @Nullable LabelFile keys, Path target, List<Field> added, boolean hasReasons) {
    Duck.Column reasons = new Duck.Column(ScoreColumns.REASONS, Output.REASONS);
    return new TrainingFile(
        keys,
        target,
        Stream.concat(
            added.stream().map(TrainingFile::column),
            hasReasons ? Stream.of(reasons) : Stream.empty()));
  }

  /** A file of just these columns. */
  public static TrainingFile of(Path target, List<Field> columns) {
    return new TrainingFile(null, target, columns.stream().map(TrainingFile::column));
  }

  private static Duck.Column column(Field field) {
    return new Duck.Column(field.name(), TableWriter.sqlType(field.type()));
  }

  private TrainingFile(@Nullable LabelFile labels, Path target, Stream<Duck.Column> added) {
    hasLabels = labels != null;
    output = new Output(target);
    duck = new Duck();
    try {
      if (labels != null) {
        labels.copyInto(duck, "labels");
        columns.addAll(duck.columns("labels"));
        labels.keyColumns().forEach(this::requireExactKeys);
      }
      added.forEach(columns::add);
      Output.requireDistinct(columns.stream().map(Duck.Column::name));
    } catch (RuntimeException e) {
      duck.close();
      throw e;
    }
  }

  /** With an apostrophe before it, a key such as a phone number would be another. */
  private void requireExactKeys(String entityColumn) {
    List<String> names = columns.stream().map(Duck.Column::name).toList();
    Duck.Column key = columns.get(ColumnNames.find(names, entityColumn));
    if (output.isCsv() && key.type().equals("VARCHAR")) {
      duck.forEachRow(
          "SELECT DISTINCT left(%s, 1) FROM labels".formatted(Duck.identifier(key.name())),
          row ->
              row.values()
                  .forEach(first -> Output.requireNoFormula(key.name(), String.valueOf(first))));
    }
  }

  public long labelCount() {
    return duck.count("labels");
  }

  /**
   * Writes the file, replacing any of that name, and returns how many rows it has.
   *
   * @param pieces gives a row for each label, in order, in Arrow IPC streams of one batch each: at
   *     least one, then null
   * @param observer sees each batch
   */
  public long write(Supplier<byte @Nullable []> pieces, Consumer<VectorSchemaRoot> observer) {
    try (BufferAllocator memory = new RootAllocator();
        ArrowPieces arriving =
            new ArrowPieces(memory, pieces, observer.andThen(this::requireExact));
        ArrowArrayStream stream = ArrowArrayStream.allocateNew(memory)) {
      Data.exportArrayStream(memory, arriving, stream);
      duck.register("arriving", stream);
      return output.write(
          duck,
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
      throw FurrowException.badInput("the labels changed while they were read; try again");
    }
    return rows;
  }

  @Override
  public void close() {
    duck.close();
  }
}
