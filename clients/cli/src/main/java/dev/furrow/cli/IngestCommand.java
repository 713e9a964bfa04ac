package dev.furrow.cli;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Receipt;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.files.InputFile;
import dev.furrow.files.Place;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "ingest",
    description = {
      "Stream rows from files into a source or a stored view.",
      "Every row is checked before any is sent. Sending a row twice counts it once."
    },
    footer = {
      "  furrow ingest account_events today.jsonl",
      "  furrow ingest bureau@v1 scores.csv --time-format dd.MM.yyyy --time-zone UTC"
    })
final class IngestCommand extends Subcommand implements Runnable {
  @Parameters(index = "0", paramLabel = "TARGET", description = TableCommand.TARGET)
  String target;

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE", description = RowInput.FILES)
  List<Place> paths;

  @Option(names = "--dry-run", description = "Only check the rows.")
  boolean dryRun;

  @Mixin RowOptions options;

  @Override
  public void run() {
    List<InputFile> files = session().filesIn(paths);
    TableCommand.Columns table = TableCommand.columns(client(), target);
    TableSchema schema = options.applyTo(table.schema(), client());
    Consumer<Row> timeCheck = table.timeCheck(client());
    BiConsumer<Row, RowReader> check =
        (row, reader) -> {
          timeCheck.accept(row);
          if (reader.isUpdate() && Boolean.FALSE.equals(table.fixedEntity())) {
            throw FurrowException.badInput(RowReader.MAY_MOVE);
          }
        };
    RowInput input =
        new RowInput(
            files, () -> new RowReader(schema), table.omissible(), options, check, output());
    long rows = input.check();
    input.noteColumns();
    if (dryRun) {
      output().result(object("rows", rows), "Checked " + Layout.count(rows, "row") + ".");
      return;
    }
    Receipt receipt = send(input);
    String acceptedAt = Times.format(receipt.acceptedAt());
    String summary =
        "Stored %s, accepted by %s.".formatted(Layout.count(receipt.rows(), "row"), acceptedAt);
    if (receipt.hiddenRows() > 0) {
      summary +=
          "%nNo read will see %s: %s."
              .formatted(Layout.count(receipt.hiddenRows(), "row"), receipt.warning());
    }
    output()
        .result(
            object(
                "accepted_at",
                acceptedAt,
                "rows",
                receipt.rows(),
                "hidden_rows",
                receipt.hiddenRows()),
            summary);
  }

  private Receipt send(RowInput input) {
    FurrowClient client = client();
    WritesUnderWay writes = WritesUnderWay.of(client);
    try {
      return input.send(body -> writes.start(() -> client.writeAsync(target, body)));
    } catch (FurrowException e) {
      throw e.code().retryable()
          ? Advice.add(e, "Some rows may be stored. Run the command again; none counts twice.")
          : e.code() == ErrorCode.BAD_INPUT
              ? Advice.add(
                  e,
                  "Other rows may be stored. Mend the files and run the command again; none counts twice.")
              : e;
    }
  }
}
