package dev.furrow.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "apply",
    description = {
      "Create or change sources, views and gates.",
      "Applying the same text again changes nothing, and what a file leaves out is left alone."
    },
    footer = {"  furrow apply definitions/ --dry-run", "  furrow apply sources.yaml spend.yaml"})
final class ApplyCommand extends Subcommand implements Callable<Integer> {
  private static final int WOULD_CHANGE = 3;

  @Parameters(arity = "1..*", paramLabel = "PATH", description = "YAML or JSON files, or folders.")
  List<Path> paths;

  @Option(names = "--dry-run", description = "Show the plan and change nothing.")
  boolean dryRun;

  @Option(
      names = "--exit-code",
      description = "With --dry-run, exit with 3 if something would change.")
  boolean exitCode;

  @Option(names = "--no-wait", description = "Do not wait for new features to be backfilled.")
  boolean noWait;

  @Option(names = "--reason", description = WHY)
  @Nullable String reason;

  static List<ObjectNode> files(List<Path> paths) {
    return paths.stream()
        .flatMap(path -> TextFiles.definitionsIn(path).stream())
        .distinct()
        .map(file -> object("name", file.toString(), "text", TextFiles.read(file)))
        .toList();
  }

  @Override
  public Integer call() {
    if (exitCode && !dryRun) {
      throw new ParameterException(spec.commandLine(), "--exit-code needs --dry-run");
    }
    JsonNode answer =
        client()
            .post("/v1/apply", object("files", files(paths), "dry_run", dryRun, "reason", reason));
    if (!dryRun && !noWait) {
      Backfills.await(client(), output(), answer);
    }
    JsonNode changes = answer.path("changes");
    String plan = changes.isEmpty() ? "Nothing to change." : Layout.of(changes);
    if (answer.has("forbidden")) {
      plan += "\nThis token could not apply it: " + Layout.of(answer.path("forbidden"));
    }
    output().result(answer, dryRun ? plan + "\nThis was a dry run." : plan);
    return exitCode && !changes.isEmpty() ? WOULD_CHANGE : 0;
  }
}
