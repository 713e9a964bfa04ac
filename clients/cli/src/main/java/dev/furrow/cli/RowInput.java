package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Receipt;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.RollCall;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.files.InputFile;
import dev.furrow.files.RowFile;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The files that a command was given, read as rows of one table. */
final class RowInput {
  static final String FILES =
      "Parquet, CSV or JSON Lines files, or folders of them, also at s3://.";

  private static final int ROWS_PER_REDRAW = 1 << 14;

  private final List<InputFile> files;
  private final RowReader reader;
  private final RowOptions options;
  private final Consumer<Row> check;
  private final Output output;
  private final Set<String> ignoredColumns = new LinkedHashSet<>();
  private final BitSet nullColumns;
  private final BitSet named = new BitSet();
  private final RollCall call;

  /**
   * @param check refuses what the cluster would, while the row's line is still known
   */
  RowInput(
      List<InputFile> files,
      RowReader reader,
      Omissible omissible,
      RowOptions options,
      Consumer<Row> check,
      Output output) {
    this.files = files;
    this.reader = reader;
    this.options = options;
    this.check = check;
    this.output = output;
    nullColumns = RollCall.positions(reader.schema(), options.nullColumns);
    call =
        new RollCall(
            reader.schema(),
            omissible,
            names -> "; for these files alone, pass --null-column " + String.join(",", names));
    for (String field : options.nullColumns) {
      if (reader.schema().indexOf(field) < 0) {
        throw FurrowException.badInput(
            "--null-column: " + reader.schema().name() + " has no field " + field);
      }
    }
  }

  /** Reads every row and sends none. */
  long check() {
    return read("Checking", _ -> {});
  }

  /** Reads every row and sends it; returns once all are durable. */
  Receipt send(Function<Body, CompletableFuture<Receipt>> write) {
    Upload upload = new Upload(reader.schema(), this::encoding, write);
    read("Sending", upload::add);
    return upload.finish();
  }

  /** Tells of columns that may be misspelled. */
  void noteColumns() {
    String table = reader.schema().name();
    ignoredColumns.removeAll(reader.schema().ignoredNames());
    if (!ignoredColumns.isEmpty()) {
      output.note(
          "Ignored, since %s does not declare them: %s"
              .formatted(table, String.join(", ", ignoredColumns)));
    }
    List<String> absentFields =
        call.absent().stream()
            .mapToObj(field -> reader.schema().fields().get(field).name())
            .toList();
    if (!absentFields.isEmpty()) {
      output.note("Null, since there is no such column: " + String.join(", ", absentFields));
    }
  }

  /** Says of a batch's nulls what the files so far have shown. */
  private Supplier<Body> encoding(RowBatch batch) {
    List<Integer> absent = call.absent().stream().boxed().toList();
    List<Integer> sparse = call.sparse().stream().boxed().toList();
    return () -> Body.rows(batch, absent, sparse);
  }

  private long read(String activity, Consumer<Row> action) {
    long count = 0;
    long bytesBefore = 0;
    try (Progress bar =
        output.progress(activity, files.stream().mapToLong(InputFile::size).sum())) {
      for (InputFile file : files) {
        try (RowFile rows = RowFile.open(file, reader, options.csv())) {
          for (Row row; (row = rows.next()) != null; ) {
            check(row, rows);
            action.accept(row);
            if (++count % ROWS_PER_REDRAW == 0) {
              bar.update(bytesBefore + rows.bytesRead());
            }
          }
          ignoredColumns.addAll(rows.ignoredColumns());
        }
        bytesBefore += file.size();
        bar.update(bytesBefore);
      }
    }
    return count;
  }

  private void check(Row row, RowFile from) {
    try {
      check.accept(row);
      if (!reader.isDeletion()) {
        named.clear();
        named.or(nullColumns);
        named.or(from.named());
        call.check(named, from.undeclaredInRow());
      }
    } catch (FurrowException e) {
      throw from.refusal(e.getMessage());
    }
  }
}
