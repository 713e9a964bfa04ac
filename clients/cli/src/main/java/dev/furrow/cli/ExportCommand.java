package dev.furrow.cli;

import dev.furrow.core.Json;
import dev.furrow.files.ExportFolder;
import dev.furrow.files.Place;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "export",
    description = "Write the rows that stood at one instant as Parquet, for SQL.",
    footer = {
      "  furrow export payments --out s3://lake/payments --versions",
      "  furrow export decisions --out decided --from 2027-01-01T00:00:00Z --to 2027-02-01T00:00:00Z"
    })
final class ExportCommand extends Subcommand implements Runnable {
  /** What a node says of an export's pages, and not of its rows. */
  private static final List<String> FOR_PAGES = List.of("fields", "columns", "cursors");

  private static final Duration TO_TIDY_UP = Duration.ofMinutes(1);

  @Parameters(
      paramLabel = "TARGET",
      description = "A source, a stored view such as bureau@v1, or decisions.")
  String target;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "A new or empty one.")
  Place out;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "The acceptance time. Default: now.")
  @Nullable Instant asOf;

  @Option(names = "--from", paramLabel = "TIME", description = "The first event time.")
  @Nullable Instant from;

  @Option(names = "--to", paramLabel = "TIME", description = "The event time before which it ends.")
  @Nullable Instant to;

  @Option(
      names = "--versions",
      description = "Give every version up to then, with when it was replaced.")
  boolean versions;

  @Override
  public void run() {
    ObjectNode order =
        object("target", target, "as_of", asOf, "from", from, "to", to, "versions", versions);
    JsonNode outline = outline(order);
    order.set("as_of", outline.get("as_of"));
    ExportParts parts = new ExportParts(client(), order, outline);

    CompletableFuture<@Nullable Void> tidied = new CompletableFuture<>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(parts, tidied)));
    ObjectNode summary = order.deepCopy();
    try (ExportFolder folder = new ExportFolder(session().buckets(), out)) {
      folder.claim();
      try (Progress progress = output().progress("Export", outline.get("cursors").size())) {
        summary.put("rows", parts.writeTo(folder, progress));
      }
      // Asked anew, since an erasure or a retention may have taken rows while the pages were read.
      ObjectNode lacks = ((ObjectNode) outline(order)).remove(FOR_PAGES);
      lacks.set("withheld", withheldIn(outline, lacks));
      folder.finish(Json.bytes(summary.setAll(lacks)));
    } finally {
      tidied.complete(null);
    }
    output().result(summary);
  }

  private JsonNode outline(ObjectNode order) {
    return client().send(ExportParts.request("/v1/exports", order)).orThrow().json();
  }

  private static JsonNode withheldIn(JsonNode first, JsonNode last) {
    return Json.MAPPER.valueToTree(
        Stream.of(first, last)
            .flatMap(one -> one.get("withheld").valueStream())
            .distinct()
            .toList());
  }

  /** After a signal, the process lasts until the command's own thread has deleted the parts. */
  private static void stop(ExportParts parts, CompletableFuture<@Nullable Void> tidied) {
    parts.stop();
    tidied.completeOnTimeout(null, TO_TIDY_UP.toSeconds(), TimeUnit.SECONDS).join();
  }
}
