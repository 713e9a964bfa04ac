package dev.furrow.cli;

import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.files.InputFile;
import dev.furrow.files.Place;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "loads",
    description = "List, resume and revert loads, or feed one from many machines.",
    footer = {
      "  furrow loads revert 17",
      "  id=$(furrow loads begin account_events --from $FROM --to $TO)",
      "  furrow loads stage $id part-7.parquet      # on each machine",
      "  furrow loads publish $id --rows $TOTAL"
    })
final class LoadsCommand extends Subcommand implements Runnable {
  @Override
  public void run() {
    list(null);
  }

  @Command(name = "list", description = "List loads, imports and patches.")
  void list(
      @Parameters(arity = "0..1", paramLabel = "TARGET", description = "Only this target's.")
          @Nullable String target) {
    output().result(client().get(query("/v1/loads", "target", target)));
  }

  @Command(name = "show", description = "Show a load's author, files and comparison.")
  void show(@Parameters(paramLabel = "ID") long id) {
    JsonNode load = client().get(Staging.path(id));
    String facts = Layout.without(load, "report");
    output()
        .result(
            load,
            load.has("report") ? facts + "\n\n" + LoadReports.describe(load.get("report")) : facts);
  }

  @Command(name = "begin", description = "Begin a load for several writers, and print its id.")
  void begin(
      @Parameters(paramLabel = "TARGET", description = TableCommand.TARGET) String target,
      @Option(names = "--kind", defaultValue = "load", paramLabel = "load|import|patch")
          LoadState.Kind kind,
      @Option(names = "--from", paramLabel = "TIME") @Nullable Instant from,
      @Option(names = "--to", paramLabel = "TIME") @Nullable Instant to,
      @Option(
              names = "--available-after",
              paramLabel = "D",
              description = ImportCommand.AVAILABLE_AFTER)
          @Nullable Duration availableAfter,
      @Option(names = "--reason", paramLabel = "TEXT", description = WHY) @Nullable String reason) {
    var request =
        new LoadRequest(target, kind, micros(from), micros(to), availableAfter, List.of(), reason);
    long id = Staging.begin(session(), request).id();
    output().result(object("id", id), Long.toString(id));
  }

  @Command(name = "stage", description = "Add files to a load. Staging a row twice is harmless.")
  void stage(
      @Parameters(index = "0", paramLabel = "ID") long id,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE", description = RowInput.FILES)
          List<Place> paths,
      @Mixin RowOptions options) {
    List<InputFile> files = session().filesIn(paths);
    Staging load = Staging.join(session(), id);
    // Others share the load, so half of a bad file must not get into it.
    load.check(files, options);
    long rows = load.stage(files, options);
    output().result(object("id", id, "rows", rows), "Staged " + Layout.count(rows, "row") + ".");
  }

  @Command(name = "publish", description = "Make everything that was staged visible at once.")
  void publish(
      @Parameters(paramLabel = "ID") long id,
      @Mixin PublishOptions publishing,
      @Option(
              names = "--keep-last-duplicate",
              description = "Of different rows with one identity, keep whichever was staged last.")
          boolean keepLastDuplicate,
      @Option(
              names = "--rows",
              paramLabel = "N",
              description =
                  "How many rows the writers staged in all. Needed unless the loader said so.")
          @Nullable Long rows) {
    Load.Options settings = publishing.settings(keepLastDuplicate);
    Staging.join(session(), id).publish(rows == null ? settings : settings.withRows(rows));
  }

  @Command(name = "resume", description = "Send an interrupted load's files again, and publish it.")
  void resume(
      @Parameters(index = "0", paramLabel = "ID") long id,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE", description = RowInput.FILES)
          List<Place> paths,
      @Mixin PublishOptions publishing,
      @Mixin RowOptions options) {
    Staging.join(session(), id).resume(session().filesIn(paths), options, publishing);
  }

  @Command(name = "abandon", description = "Give up a load that is not published.")
  void abandon(@Parameters(paramLabel = "ID") long id) {
    output()
        .result(
            client().post(Staging.path(id) + "/abandon", object()), "Abandoned load " + id + ".");
  }

  @Command(name = "revert", description = "Undo a load from now on. Earlier reads still see it.")
  void revert(
      @Parameters(paramLabel = "ID") long id,
      @Option(names = "--reason", paramLabel = "TEXT", description = WHY) @Nullable String reason) {
    JsonNode answer = client().post(Staging.path(id) + "/revert", object("reason", reason));
    output().result(answer, "Reverted load " + id + ".");
    answer.path("warnings").forEach(warning -> output().note("Warning: " + warning.asString()));
  }

  private static @Nullable Long micros(@Nullable Instant time) {
    return time == null ? null : Times.of(time);
  }
}
