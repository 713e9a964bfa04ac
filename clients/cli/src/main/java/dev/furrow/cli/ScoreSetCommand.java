package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.ScoreColumns;
import dev.furrow.core.TrainingColumns;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import dev.furrow.files.ArrowPiece;
import dev.furrow.files.LabelFile;
import dev.furrow.files.Place;
import dev.furrow.files.TrainingFile;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "score-set",
    description = "Score many keys with one version, promoted or not, at one instant.",
    footer = {
      "  furrow score-set keys.csv --model credit_risk --version 3 --out scores.parquet",
      "  furrow score-set --all accounts@v1 --model credit_risk --reasons 4 --out scores.parquet"
    })
final class ScoreSetCommand extends Subcommand implements Runnable {
  /** The bar's length for a table, whose number of keys is not known beforehand. */
  private static final long STEPS = 10_000;

  private record Outline(
      String asOf,
      String eventTime,
      int version,
      String entityColumn,
      List<String> entities,
      List<Field> inputs,
      List<Field> columns,
      int maxRows) {}

  private record Page(List<byte[]> pieces, @Nullable String next, double progress) {}

  @Parameters(
      arity = "0..1",
      paramLabel = "KEYS",
      description = "A file or folder with a column for each of the model's keys and inputs.")
  @Nullable Place keys;

  @Option(
      names = "--all",
      paramLabel = "TABLE",
      description = "Or take every key that this source or view@vN has.")
  @Nullable String all;

  @Option(names = "--model", required = true, description = "The model's name.")
  String model;

  @Option(names = "--version", description = "Default: the champion at --as-of.")
  @Nullable Integer version;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "Ends in .parquet, .csv or .jsonl.")
  Place out;

  @Option(names = "--event-time", paramLabel = "TIME", description = "Default: --as-of.")
  @Nullable Instant eventTime;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "As it was known then. Default: now.")
  @Nullable Instant asOf;

  @Option(names = "--reasons", paramLabel = "N", description = "Add up to N adverse reasons.")
  int reasons;

  @Mixin FileOptions files;

  @Override
  public void run() {
    if ((keys == null) == (all == null)) {
      throw FurrowException.badInput("give either a file of keys, or --all TABLE");
    }
    ObjectNode order =
        object(
            "model",
            model,
            "version",
            version,
            "event_time",
            eventTime,
            "as_of",
            asOf,
            "all",
            all,
            "reasons",
            reasons);
    Outline outline = client().post("/v1/score-sets", order, Outline.class);
    ObjectNode summary =
        object(
            "as_of",
            outline.asOf(),
            "event_time",
            outline.eventTime(),
            "version",
            outline.version());
    order.setAll(summary);
    LabelFile keyFile =
        keys == null
            ? null
            : new LabelFile(
                session().buckets().fetch(keys),
                outline.entityColumn(),
                TableSchema.NO_TIME,
                outline.entities(),
                outline.inputs(),
                files.timeRules(TimeRules.STRICT, client()),
                files.csv());
    if (keyFile != null) {
      keyFile.notes().forEach(output()::note);
    }
    Pieces pieces =
        new Pieces(
            client(), "/v1/score-sets/rows", rows -> order.deepCopy().put("encoded_keys", rows));
    var _ =
        session()
            .buckets()
            .write(
                out,
                file -> {
                  try (TrainingFile result =
                          TrainingFile.ofScores(keyFile, file, outline.columns(), reasons > 0);
                      Progress progress =
                          output()
                              .progress(
                                  "Score set", keyFile == null ? STEPS : result.labelCount())) {
                    pieces.askFor(
                        keyFile == null
                            ? ask -> listKeys(order, ask, progress)
                            : ask ->
                                keyFile.readRows(
                                    outline.maxRows(), rows -> ask.accept(rows.encode())));
                    summary.put("rows", 0);
                    return result.write(
                        pieces::next,
                        batch -> {
                          long done = count(batch, summary);
                          if (keyFile != null) {
                            progress.update(done);
                          }
                        });
                  }
                });
    output().result(summary);
  }

  private void listKeys(ObjectNode order, Consumer<byte[]> ask, Progress progress) {
    String cursor = null;
    do {
      Request request =
          Request.post("/v1/score-sets/keys", Body.json(order.deepCopy().put("cursor", cursor)));
      Page page = client().send(request.withTimeout(Pieces.PATIENCE)).orThrow().as(Page.class);
      page.pieces().forEach(ask);
      progress.update((long) (page.progress() * STEPS));
      cursor = page.next();
    } while (cursor != null);
  }

  /**
   * Adds a batch to the summary, which names only the marks that some row has. Returns its rows.
   */
  private static synchronized long count(ArrowPiece batch, ObjectNode summary) {
    int rows = batch.rows();
    ObjLongConsumer<String> add =
        (name, more) -> {
          if (more > 0) {
            summary.put(name, summary.path(name).asLong(0) + more);
          }
        };
    add.accept("rows", rows);
    add.accept("refused_rows", batch.nulls(ScoreColumns.SCORE));
    for (String mark :
        List.of(TrainingColumns.STALE, TrainingColumns.DEGRADED, ScoreColumns.UNKNOWN_ENTITY)) {
      add.accept(mark.substring(1) + "_rows", batch.countTrue(mark));
    }
    return summary.path("rows").asLong();
  }
}
