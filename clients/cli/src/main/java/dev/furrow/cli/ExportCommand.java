package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.Field;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.files.Place;
import dev.furrow.files.TrainingFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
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
  private static final int MOST_AT_ONCE = 8;

  /** A page has about four megabytes. */
  private static final int PAGES_PER_FILE = 256;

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

  private final List<Place> written = new CopyOnWriteArrayList<>();
  private final AtomicLong rows = new AtomicLong();
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  @Override
  public void run() {
    ObjectNode order =
        object("target", target, "as_of", asOf, "from", from, "to", to, "versions", versions);
    JsonNode outline = client().post("/v1/exports", order);
    order.set("as_of", outline.get("as_of"));
    ObjectNode summary = order.deepCopy();
    order.set("fields", outline.get("fields"));
    List<Field> columns =
        outline
            .get("columns")
            .valueStream()
            .map(one -> Json.MAPPER.treeToValue(one, Field.class))
            .toList();
    List<String> cursors = outline.get("cursors").valueStream().map(JsonNode::asString).toList();
    session().buckets().requireEmpty(out);

    AtomicInteger done = new AtomicInteger();
    try (Progress progress = output().progress("Export", cursors.size());
        ExecutorService threads = Executors.newFixedThreadPool(MOST_AT_ONCE)) {
      for (int i = 0; i < cursors.size(); i++) {
        Shard shard = new Shard(i, order, cursors.get(i));
        threads.execute(
            () -> {
              attempt(() -> shard.write(columns));
              synchronized (progress) {
                progress.update(done.incrementAndGet());
              }
            });
      }
    }
    summary.put("rows", rows.get());
    List.of("gaps", "uncovered", "withheld").forEach(name -> summary.set(name, outline.get(name)));
    attempt(() -> session().buckets().write(out.resolve("_SUCCESS"), file -> save(summary, file)));
    if (failure.get() instanceof RuntimeException first) {
      written.forEach(part -> discard(part, first));
      throw first;
    }
    output().result(summary);
  }

  /** Nothing is begun after a failure. */
  private void attempt(Runnable step) {
    try {
      if (failure.get() == null) {
        step.run();
      }
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }

  private void discard(Place part, RuntimeException cause) {
    try {
      session().buckets().delete(part);
    } catch (RuntimeException e) {
      cause.addSuppressed(e);
    }
  }

  private static Path save(JsonNode summary, Path file) {
    try {
      return Files.write(file, Json.bytes(summary));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One cursor's pages. The next is on its way while one is written. */
  private final class Shard {
    private final int number;
    private final ObjectNode order;
    private @Nullable String cursor;
    private @Nullable CompletableFuture<Response> coming;
    private int pages;

    Shard(int number, ObjectNode order, String cursor) {
      this.number = number;
      this.order = order;
      this.cursor = cursor;
    }

    void write(List<Field> columns) {
      askAhead();
      for (int file = 0; coming != null; file++) {
        Place part = out.resolve("part-%05d-%05d.parquet".formatted(number, file));
        pages = 0;
        rows.addAndGet(
            session()
                .buckets()
                .write(
                    part,
                    path -> {
                      try (TrainingFile parquet = TrainingFile.of(path, columns)) {
                        return parquet.write(this::nextPage, _ -> {});
                      }
                    }));
        written.add(part);
      }
    }

    private byte @Nullable [] nextPage() {
      if (failure.get() instanceof RuntimeException elsewhere) {
        throw elsewhere;
      }
      if (coming == null || pages++ == PAGES_PER_FILE) {
        return null;
      }
      Response page = Futures.await(coming).orThrow();
      cursor = page.header("Furrow-Next");
      askAhead();
      return page.body();
    }

    private void askAhead() {
      coming =
          cursor == null
              ? null
              : client()
                  .sendAsync(
                      Request.post(
                              "/v1/exports/rows", Body.json(order.deepCopy().put("cursor", cursor)))
                          .withTimeout(Pieces.PATIENCE));
    }
  }
}
