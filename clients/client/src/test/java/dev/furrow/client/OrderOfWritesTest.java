package dev.furrow.client;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.furrow.client.FakeNode.Reply;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node holds the write "first" until it is let go, and notes the order of its answers. */
class OrderOfWritesTest {
  private static final String RECEIPT = "{\"accepted_at\":\"2027-01-01T12:00:00.000000Z\"}";
  private static final long TIME_TO_OVERTAKE_MILLIS = 300;

  private final BlockingQueue<Boolean> held = new LinkedBlockingQueue<>();
  private final CompletableFuture<Void> letGo = new CompletableFuture<>();
  private final List<String> stored = new CopyOnWriteArrayList<>();
  private FakeNode node;
  private FurrowClient client;

  @BeforeEach
  void start() throws IOException {
    node = FakeNode.plain();
    node.answers =
        request -> {
          if (request.path().startsWith("/v1/tables/")) {
            return Reply.error(404, "not_found");
          }
          if (request.body().contains("first")) {
            held.add(true);
            letGo.join();
          }
          stored.add(request.path().endsWith("/heartbeat") ? "heartbeat" : request.body());
          return new Reply(200, RECEIPT);
        };
    client = FurrowClient.connect(node.url().toString(), "secret");
  }

  @AfterEach
  void stop() {
    letGo.complete(null);
    client.close();
    node.close();
  }

  @Test
  void aBlockingWriteIsNotOvertakenByAnother() throws Exception {
    assertWaitsForABlockingWrite(() -> client.write("events", row("second")));

    assertThat(stored).containsExactly(text("first"), text("second"));
  }

  @Test
  void aBlockingWriteIsNotOvertakenByAHeartbeat() throws Exception {
    assertWaitsForABlockingWrite(() -> client.heartbeat("events", 1));

    assertThat(stored).containsExactly(text("first"), "heartbeat");
  }

  @Test
  void aChangeThatGivesARowAnotherTimeWaitsAndAnotherRowDoesNot() throws Exception {
    TableSchema table =
        TableSchema.source(16, "events", "e", List.of(new Field("v", FieldType.STRING)));
    List<CompletableFuture<Receipt>> writes = new ArrayList<>();
    for (String value : List.of("first", "change", "other")) {
      Map<String, Object> row =
          Map.of(
              "e",
              7,
              "event_id",
              value.equals("other") ? 2 : 1,
              "event_time",
              "2027-01-01T00:00:0" + writes.size() + "Z",
              "v",
              value);
      writes.add(
          client.writeAsync(
              "events", Body.rows(new JsonRows(new RowReader(table)).readAll(Json.bytes(row)))));
    }
    writes.get(2).get(1, MINUTES);
    Thread.sleep(TIME_TO_OVERTAKE_MILLIS);
    assertThat(stored).singleElement().asString().contains("other");

    letGo.complete(null);
    writes.get(1).get(1, MINUTES);
    assertThat(stored).hasSize(3).last().asString().contains("change");
  }

  private void assertWaitsForABlockingWrite(Runnable later) throws Exception {
    CompletableFuture<Void> first = onAThread(() -> client.write("events", row("first")));
    held.take();
    CompletableFuture<Void> second = onAThread(later);
    Thread.sleep(TIME_TO_OVERTAKE_MILLIS);
    letGo.complete(null);
    CompletableFuture.allOf(first, second).get(1, MINUTES);
  }

  @Test
  void anInterruptedWriteEndsOnlyOnceItCanTakeNoMoreEffect() throws Exception {
    CompletableFuture<Void> writer =
        onAThread(
            () -> {
              Thread.currentThread().interrupt();
              client.write("events", row("first"));
              assertThat(stored).containsExactly(text("first"));
              assertThat(Thread.interrupted()).isTrue();
            });
    held.take();
    letGo.complete(null);

    writer.get(1, MINUTES);
  }

  @Test
  void closingEndsEveryWriteOfALongLineAndOneTooManyIsRefused() throws Exception {
    List<CompletableFuture<Receipt>> line =
        IntStream.range(0, 8_192).mapToObj(i -> client.writeAsync("events", row("first"))).toList();
    CompletableFuture<Receipt> surplus = client.writeAsync("events", row("surplus"));
    assertThat(surplus).isCompletedExceptionally();
    assertThat(catchThrowableOfType(FurrowException.class, () -> Futures.await(surplus)).code())
        .isEqualTo(ErrorCode.OVERLOADED);

    client.close();

    for (CompletableFuture<Receipt> write : line) {
      assertThat(write.handle((receipt, failure) -> failure).get(1, MINUTES)).isNotNull();
    }
  }

  @Test
  void inAnOutageWritesThatHaveWaitedOutTheirTimeoutAreNotTriedInTurn() throws Exception {
    Set<String> tried = ConcurrentHashMap.newKeySet();
    node.answers =
        request -> {
          tried.add(request.body());
          return Reply.error(503, "unavailable");
        };
    ClientConfig config =
        ClientConfig.of(node.url().toString(), "secret").withTimeout(Duration.ofMillis(500));

    try (FurrowClient hurried = new FurrowClient(config)) {
      List<CompletableFuture<Receipt>> line =
          IntStream.range(0, 40).mapToObj(i -> hurried.writeAsync("events", row("r" + i))).toList();
      for (CompletableFuture<Receipt> write : line) {
        assertThat(write.handle((receipt, failure) -> failure).get(1, MINUTES)).isNotNull();
      }
    }

    assertThat(tried).hasSizeLessThan(20);
  }

  @Test
  void aWriteThatAProxyGaveUpOnMayHaveBeenStored() {
    node.answers = request -> new Reply(524, "<html>");
    ClientConfig config =
        ClientConfig.of(node.url().toString(), "secret").withTimeout(Duration.ofSeconds(5));

    try (FurrowClient distant = new FurrowClient(config)) {
      assertThat(
              catchThrowableOfType(FurrowException.class, () -> distant.write("events", row("any")))
                  .code())
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
  }

  private static CompletableFuture<Void> onAThread(Runnable work) {
    return CompletableFuture.runAsync(work, task -> new Thread(task).start());
  }

  private static Body row(String value) {
    return Body.json(List.of(Map.of("v", value)));
  }

  private static String text(String value) {
    return "[{\"v\":\"" + value + "\"}]";
  }
}
