package dev.furrow.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.client.FakeNode.Received;
import dev.furrow.client.FakeNode.Reply;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowWriteTest {
  /** Nowhere near this machine's clock. */
  private static final long CLUSTER_TIME = Times.parse("2001-01-01T00:00:00Z");

  private static final Reply STORED = new Reply(200, "{\"rows\":1}");
  private static final TableSchema SCHEMA =
      TableSchema.view(16, "limits@v1", "borrower", List.of(new Field("amount", FieldType.LONG)));
  private static final Reply TABLE =
      new Reply(200, Json.MAPPER.writeValueAsString(Map.of("schema", SCHEMA)));

  private final FakeNode node;
  private final FurrowClient client;
  private final AtomicLong time = new AtomicLong(CLUSTER_TIME);

  RowWriteTest() throws IOException {
    node = FakeNode.plain();
    node.time = time::get;
    client = FurrowClient.connect(node.url().toString(), "secret");
  }

  @AfterEach
  void stop() {
    client.close();
    node.close();
  }

  @Test
  void aDeadlineFollowsTheClustersTimeThroughALeap() {
    node.answers =
        request -> {
          time.set(CLUSTER_TIME + Times.DAY);
          return deadline(request) < time.get() ? Reply.error(408, "expired") : STORED;
        };

    assertThat(client.write("limits@v1", row(1, 1)).rows()).isEqualTo(1);
    assertThat(node.received)
        .extracting(request -> (deadline(request) - CLUSTER_TIME) / Times.HOUR)
        .containsExactly(0L, 24L);
  }

  @Test
  void aWriteEndsOnlyOnceTheClustersTimeHasPassedItsUnansweredAttempt() {
    node.answers = request -> node.received.size() == 1 ? Reply.HANG_UP : STORED;
    // Slower than any clock here: it moves only when it is asked for.
    node.time = () -> time.addAndGet(Times.SECOND / 4);

    client.write("limits@v1", row(1, 1));

    assertThat(node.received).hasSize(2);
    assertThat(time.get()).isGreaterThanOrEqualTo(deadline(node.received.get(0)));
  }

  @Test
  void aWriteOutlastsANodeThatIsTooBusyToTellTheTime() {
    node.answers =
        request -> {
          if (node.received.size() > 1) {
            return STORED;
          }
          node.insteadOfTime.add(Reply.error(408, "expired"));
          return Reply.error(408, "expired");
        };

    assertThat(client.write("limits@v1", row(1, 1)).rows()).isEqualTo(1);
  }

  @Test
  void aSlowAnswerAboutTheTimeDoesNotShortenTheNextDeadline() {
    AtomicLong leftOfRetry = new AtomicLong();
    node.time =
        () -> {
          long told = Times.wallClock();
          hold(node.received.isEmpty() ? 0 : 1_500);
          return told;
        };
    node.answers =
        request -> {
          leftOfRetry.set(deadline(request) - Times.wallClock());
          return node.received.size() == 1 ? Reply.error(408, "expired") : STORED;
        };
    // The first answer of all is slow too, while classes load.
    try (FurrowClient first = FurrowClient.connect(node.url().toString(), "secret")) {
      first.write("limits@v1", row(1, 1));
    }
    node.received.clear();

    client.write("limits@v1", row(1, 1));

    assertThat(leftOfRetry.get()).isGreaterThan(2_500 * Times.MILLISECOND);
  }

  private static void hold(long millis) {
    new CompletableFuture<>().completeOnTimeout(null, millis, MILLISECONDS).join();
  }

  /** A healthy node too holds a write through a failover, and may then leave it in doubt. */
  @ParameterizedTest
  @ValueSource(longs = {0, 700})
  void afterAnUnansweredAttemptAWriteGoesOnlyToANodeThatStillTellsTheTime(long heldMillis)
      throws IOException {
    try (FakeNode second = FakeNode.plain();
        FakeNode third = FakeNode.plain();
        FurrowClient writer =
            FurrowClient.connect(node.url() + "," + second.url() + "," + third.url(), "secret")) {
      List<FakeNode> all = List.of(node, second, third);
      AtomicReference<FakeNode> survivor = new AtomicReference<>();
      for (FakeNode one : all) {
        one.time = () -> time.addAndGet(Times.SECOND / 4);
        one.answers =
            request -> {
              if (!survivor.compareAndSet(null, one)) {
                return STORED;
              }
              new CompletableFuture<>().completeOnTimeout(null, heldMillis, MILLISECONDS).join();
              all.stream().filter(other -> other != one).forEach(FakeNode::freeze);
              return Reply.error(503, "outcome_unknown");
            };
      }

      writer.write("limits@v1", row(1, 1));

      assertThat(all).filteredOn(one -> !one.received.isEmpty()).containsExactly(survivor.get());
    }
  }

  @Test
  void theRefusalOfARetryDoesNotDenyTheAttemptBeforeIt() {
    node.time = () -> time.addAndGet(Times.SECOND / 4);
    Iterator<Reply> replies =
        List.of(Reply.error(503, "outcome_unknown"), Reply.error(400, "bad_input")).iterator();
    node.answers = request -> replies.next();

    assertThatThrownBy(() -> client.write("limits@v1", row(1, 1)))
        .isInstanceOfSatisfying(
            FurrowException.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }

  @Test
  void aWriteWaitsForEarlierOnesOfItsRowAndForNoOthers() {
    CompletableFuture<Void> released = new CompletableFuture<>();
    node.answers =
        request -> {
          if (request.body().contains("111")) {
            released.join();
          }
          return request.path().startsWith("/v1/tables/") ? TABLE : STORED;
        };

    CompletableFuture<Receipt> slow = client.writeAsync("limits@v1", row(1, 111));
    CompletableFuture<Receipt> correction = client.writeAsync("limits@v1", row(1, 222));
    client.write("limits@v1", row(2, 333));

    assertThat(node.received).noneMatch(request -> request.body().contains("222"));
    released.complete(null);
    assertThat(Futures.awaitAll(List.of(slow, correction))).hasSize(2);
  }

  private static long deadline(Received request) {
    return Times.parse(request.deadline());
  }

  private static Body row(int borrower, int amount) {
    return Body.json(
        List.of(
            Map.of("borrower", borrower, "event_time", "2001-01-01T00:00:00Z", "amount", amount)));
  }
}
