package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Receipt;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.RollCall;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.files.InputFile;
import dev.furrow.files.RowFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** The files that a command was given, read as rows of one table. */
final class RowInput {
  static final String FILES =
      "Parquet, CSV or JSON Lines files, or folders of them, also at s3://.";

  private static final int ROWS_PER_REDRAW = 1 << 14;
  private static final int ROWS_BEFORE_PARTS = 1 << 12;

  /** Each holds some tens of megabytes. */
  private static final int PARTS_AT_ONCE = Math.min(6, Runtime.getRuntime().availableProcessors());

  private record Batch(RowBatch rows, int lane) {}

  private final List<InputFile> files;
  private final Supplier<RowReader> readers;
  private final RowReader reader;
  private final RowOptions options;
  private final BiConsumer<Row, RowReader> check;
  private final Output output;
  private final Set<String> ignoredColumns = new LinkedHashSet<>();
  private final BitSet nullColumns;
  private final BitSet named = new BitSet();
  private final RollCall call;

  /**
   * @param check refuses what the cluster would, while the row's line is still known. Several
   *     threads call it.
   */
  RowInput(
      List<InputFile> files,
      Supplier<RowReader> readers,
      Omissible omissible,
      RowOptions options,
      BiConsumer<Row, RowReader> check,
      Output output) {
    this.files = files;
    this.readers = readers;
    reader = readers.get();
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
    return read("Checking", (_, _) -> {});
  }

  /** Reads every row and sends it; returns once all are durable. */
  Receipt send(Function<Body, CompletableFuture<Receipt>> write) {
    Upload upload = new Upload(this::encoding, write);
    read("Sending", upload::send);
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

  /**
   * @param receiver gets each lane's batches in order, on this thread
   */
  private long read(String activity, ObjIntConsumer<RowBatch> receiver) {
    LaneBatches lanes = new LaneBatches(reader.schema(), /* willBeFull= */ false, receiver);
    long count = 0;
    long bytesBefore = 0;
    try (Progress bar =
        output.progress(activity, files.stream().mapToLong(InputFile::size).sum())) {
      for (InputFile file : files) {
        try (RowFile rows = RowFile.open(file, reader, options.csv())) {
          long before = bytesBefore;
          Runnable redraw = () -> bar.update(before + rows.bytesRead());
          long called = 0;
          for (Row row; (row = rows.next()) != null; ) {
            check(row, rows);
            lanes.add(row);
            if (++count % ROWS_PER_REDRAW == 0) {
              redraw.run();
            }
            // By now its columns have passed the roll call, and it is too large to share batches.
            if (!reader.isDeletion() && ++called == ROWS_BEFORE_PARTS) {
              count += readInParts(rows, lanes, receiver, redraw);
            }
          }
          ignoredColumns.addAll(rows.ignoredColumns());
        }
        bytesBefore += file.size();
        bar.update(bytesBefore);
      }
    }
    lanes.flush();
    return count;
  }

  /** Reads the rest of a file on several threads, if it can be divided. Returns the rows. */
  private long readInParts(
      RowFile rows, LaneBatches earlier, ObjIntConsumer<RowBatch> receiver, Runnable redraw) {
    Deque<CompletableFuture<List<Batch>>> begun = new ArrayDeque<>();
    long count = 0;
    while (true) {
      while (begun.size() < PARTS_AT_ONCE
          && rows.takePart() instanceof Function<RowReader, RowFile> part) {
        begun.add(
            CompletableFuture.supplyAsync(
                () -> readPart(part), task -> Thread.ofPlatform().daemon().start(task)));
      }
      if (begun.isEmpty()) {
        return count;
      }
      earlier.flush();
      for (Batch batch : Futures.await(begun.remove())) {
        receiver.accept(batch.rows(), batch.lane());
        count += batch.rows().size();
      }
      redraw.run();
    }
  }

  private List<Batch> readPart(Function<RowReader, RowFile> part) {
    List<Batch> batches = new ArrayList<>();
    RowReader own = readers.get();
    LaneBatches lanes =
        new LaneBatches(
            own.schema(),
            /* willBeFull= */ true,
            (batch, lane) -> batches.add(new Batch(batch, lane)));
    try (RowFile rows = part.apply(own)) {
      for (Row row; (row = rows.next()) != null; ) {
        try {
          check.accept(row, own);
        } catch (FurrowException e) {
          throw rows.refusal(e.getMessage());
        }
        lanes.add(row);
      }
    }
    lanes.flush();
    return batches;
  }

  private void check(Row row, RowFile from) {
    try {
      check.accept(row, reader);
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
