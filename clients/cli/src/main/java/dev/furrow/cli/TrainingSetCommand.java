package dev.furrow.cli;

import static dev.furrow.core.ScoreColumns.UNKNOWN_ENTITY;
import static dev.furrow.core.TrainingColumns.DEGRADED;
import static dev.furrow.core.TrainingColumns.GONE;
import static dev.furrow.core.TrainingColumns.SIMULATED;
import static dev.furrow.core.TrainingColumns.STALE;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.rows.TimeRules;
import dev.furrow.files.ArrowPiece;
import dev.furrow.files.LabelFile;
import dev.furrow.files.Place;
import dev.furrow.files.TrainingFile;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "training-set",
    description =
        "Add to each label the features that serving saw, or would have seen, at its time.",
    footer = {
      "  furrow training-set labels.csv --model credit_risk --version 3 --out train.parquet",
      "  furrow training-set labels.csv --features spent=spend@v1:total_30d,bureau@v1:score --out train.csv"
    })
final class TrainingSetCommand extends Subcommand implements Runnable {

  private record Outline(
      String snapshot,
      String entityColumn,
      List<String> entities,
      List<Field> inputs,
      List<Field> columns,
      int maxRows,
      boolean marksUnknown) {}

  @Parameters(
      paramLabel = "LABELS",
      description = "A file or folder with the entity column and event_time.")
  Place labels;

  @Option(names = "--model", description = "Take the features from this model's manifest.")
  @Nullable String model;

  @Option(names = "--version", description = "The model's version.")
  @Nullable Integer version;

  @Option(
      names = "--features",
      split = ",",
      paramLabel = "[NAME=]REF",
      description = "Or name the features.")
  @Nullable List<String> features;

  @Option(
      names = "--definitions",
      paramLabel = "PATH",
      description = "Views to try, as if they were applied. Nothing is stored.")
  @Nullable List<Path> definitions;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "Ends in .parquet, .csv or .jsonl.")
  Place out;

  @Option(
      names = "--snapshot",
      paramLabel = "TIME",
      description = "Rebuild the set that printed this snapshot.")
  @Nullable Instant snapshot;

  @Mixin FileOptions files;

  @Override
  public void run() {
    ObjectNode order =
        object("model", model, "version", version, "features", features, "snapshot", snapshot);
    if (definitions != null) {
      order.putArray("definitions").addAll(ApplyCommand.files(definitions));
    }
    Outline outline = client().post("/v1/training-sets", order, Outline.class);
    order.put("snapshot", outline.snapshot());
    LabelFile labelFile =
        new LabelFile(
            session().buckets().fetch(labels),
            outline.entityColumn(),
            outline.entities(),
            outline.inputs(),
            files.timeRules(TimeRules.STRICT, client()),
            files.csv());
    List<Field> added = new ArrayList<>(outline.columns());
    added.addAll(
        List.of(
            new Field(SIMULATED, FieldType.LONG),
            new Field(STALE, FieldType.BOOLEAN),
            new Field(DEGRADED, FieldType.BOOLEAN),
            new Field(GONE, FieldType.BOOLEAN)));
    if (outline.marksUnknown()) {
      added.add(new Field(UNKNOWN_ENTITY, FieldType.BOOLEAN));
    }
    labelFile.notes().forEach(output()::note);

    Totals totals = new Totals();
    long written =
        session()
            .buckets()
            .write(
                out,
                file -> {
                  try (TrainingFile result = new TrainingFile(labelFile, file, added);
                      Progress progress = output().progress("Training set", result.labelCount())) {
                    Pieces pieces =
                        new Pieces(
                            client(),
                            "/v1/training-sets/rows",
                            rows -> order.deepCopy().put("encoded_labels", rows));
                    pieces.askFor(
                        ask ->
                            labelFile.readRows(
                                outline.maxRows(), rows -> ask.accept(rows.encode())));
                    result.note("snapshot", outline.snapshot());
                    return result.write(
                        pieces::next,
                        piece -> progress.update(totals.add(piece, outline.marksUnknown())));
                  }
                });
    output()
        .result(
            object(
                "snapshot",
                outline.snapshot(),
                "rows",
                written,
                "simulated_values",
                totals.simulated,
                "stale_rows",
                totals.stale,
                "degraded_rows",
                totals.degraded,
                "gone_rows",
                totals.gone,
                "unknown_entity_rows",
                outline.marksUnknown() ? totals.unknown : null));
    if (totals.unknown > 0) {
      output()
          .note(
              "Warning: no table has the key of %s, whose features rest on no data; see the column %s. Check for leading zeros, spaces and case."
                  .formatted(Layout.count(totals.unknown, "label"), UNKNOWN_ENTITY));
    }
  }

  private static final class Totals {
    long rows;
    long simulated;
    long stale;
    long degraded;
    long gone;
    long unknown;

    /** Returns the rows so far. */
    synchronized long add(ArrowPiece piece, boolean marksUnknown) {
      simulated += piece.sum(SIMULATED);
      stale += piece.countTrue(STALE);
      degraded += piece.countTrue(DEGRADED);
      gone += piece.countTrue(GONE);
      unknown += marksUnknown ? piece.countTrue(UNKNOWN_ENTITY) : 0;
      rows += piece.rows();
      return rows;
    }
  }
}
