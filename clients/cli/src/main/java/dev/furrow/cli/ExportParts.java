package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.FanOut;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.files.ArrowPiece;
import dev.furrow.files.ExportFolder;
import dev.furrow.files.TrainingFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Follows an export's cursors, a few at a time, and writes their pages as Parquet files. */
final class ExportParts {
  private static final long HEAP_PER_CURSOR = 128 << 20;
  private static final int MOST_AT_ONCE = 8;

  /** A page has about four megabytes. */
  private static final int PAGES_PER_FILE = 256;

  private final FurrowClient client;
  private final ObjectNode order;
  private final List<Field> columns;
  private final List<String> cursors;
  private final int atOnce;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  ExportParts(FurrowClient client, ObjectNode order, JsonNode outline) {
    this.client = client;
    this.order = order.deepCopy().set("fields", outline.get("fields"));
    columns =
        outline
            .get("columns")
            .valueStream()
            .map(one -> Json.MAPPER.treeToValue(one, Field.class))
            .toList();
    cursors = outline.get("cursors").valueStream().map(JsonNode::asString).toList();
    long fitting = Runtime.getRuntime().maxMemory() / HEAP_PER_CURSOR;
    atOnce = Math.clamp(fitting, 1, Math.min(MOST_AT_ONCE, cursors.size()));
  }

  /** Without an idempotency key, so that no failure is taken for a change in doubt. */
  static Request request(String path, ObjectNode body) {
    return new Request("POST", path, Body.json(body), null, null, null, null, Pieces.PATIENCE);
  }

  /** Returns the rows once every cursor has reached its end. If it throws, none is at work. */
  long writeTo(ExportFolder folder, Progress progress) {
    AtomicInteger done = new AtomicInteger();
    List<Long> counts =
        FanOut.map(
            "export",
            atOnce,
            IntStream.range(0, cursors.size()).mapToObj(Shard::new).toList(),
            shard -> {
              long rows = shard.writeTo(folder);
              synchronized (progress) {
                progress.update(failure.get() == null ? done.incrementAndGet() : done.get());
              }
              return rows;
            });
    requireNoFailure();
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /** From any thread. */
  void stop() {
    failure.compareAndSet(null, FurrowException.unavailable("the export was stopped"));
  }

  private void requireNoFailure() {
    if (failure.get() instanceof Throwable first) {
      throw first instanceof RuntimeException known ? known : FurrowException.of(first);
    }
  }

  /** Empty after the last page. Only a node's word ends a cursor, and never a missing header. */
  private static String cursorAfter(Response page) {
    if (new ArrowPiece(page.body()).note("furrow.next") instanceof String next) {
      return next;
    }
    // A node of 0.6.0 says it in a header alone, whose absence counts only if its others arrive.
    if (page.header("Furrow-Request-Id") == null) {
      throw FurrowException.refused(
          "a gateway drops Furrow's headers, so the export can't tell where it ends; pass them on, or upgrade the nodes");
    }
    return Objects.requireNonNullElse(page.header("Furrow-Next"), "");
  }

  /** One cursor's pages. The next is on its way while one is written. */
  private final class Shard {
    private final int number;
    private @Nullable CompletableFuture<Response> coming;
    private int pagesInFile;

    Shard(int number) {
      this.number = number;
    }

    long writeTo(ExportFolder folder) {
      try {
        requireNoFailure();
        askFor(cursors.get(number));
        long rows = 0;
        for (int file = 0; coming != null; file++) {
          rows += folder.write("part-%05d-%05d.parquet".formatted(number, file), this::fill);
        }
        return rows;
      } catch (RuntimeException | Error e) {
        // The others stop between pages. An interrupt could leave an upload to end after the
        // tidying.
        failure.compareAndSet(null, e);
        return 0;
      }
    }

    private long fill(Path file) {
      pagesInFile = 0;
      try (TrainingFile parquet = TrainingFile.of(file, columns).oneOf(atOnce)) {
        return parquet.write(this::nextPage, _ -> {});
      }
    }

    private byte @Nullable [] nextPage() {
      requireNoFailure();
      if (coming == null || pagesInFile++ == PAGES_PER_FILE) {
        return null;
      }
      Response page = Futures.await(coming).orThrow();
      askFor(cursorAfter(page));
      return page.body();
    }

    private void askFor(String cursor) {
      coming =
          cursor.isEmpty()
              ? null
              : client.sendAsync(
                  request("/v1/exports/rows", order.deepCopy().put("cursor", cursor)));
    }
  }
}
