package dev.furrow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.FakeNode.Reply;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LongJobTest {
  private static final String NIGHTLY = "/v1/nightly";
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Reply DONE = new Reply(200, "{}");

  private final CompletableFuture<Reply> work = new CompletableFuture<>();
  private final FakeNode node = FakeNode.plain();
  private final FurrowClient client =
      new FurrowClient(ClientConfig.of(node.url().toString(), "secret").withTimeout(TIMEOUT));

  LongJobTest() throws IOException {
    client.send(Request.get("/ready").withTimeout(Duration.ofMinutes(1))).orThrow();
    node.answers = request -> work.join();
  }

  @AfterEach
  void stop() {
    work.complete(DONE);
    client.close();
    node.close();
  }

  @Test
  void jobsOutlastTheClientsTimeoutAndAreSentOnce() {
    List<CompletableFuture<Response>> jobs =
        Stream.of(NIGHTLY, "/v1/archive/scrub", "/v1/backups", "/v1/backups/7/scrub")
            .map(path -> client.sendAsync(post(path)))
            .toList();

    waitOutAUsualCall();
    work.complete(DONE);

    assertThat(Futures.awaitAll(jobs)).allMatch(Response::succeeded);
    assertThat(node.received).extracting(FakeNode.Received::path).doesNotHaveDuplicates();
  }

  @Test
  void aJobIsSentAgainWheneverALongAttemptBreaksOff() {
    CompletableFuture<Response> job = client.sendAsync(post(NIGHTLY));

    waitOutAUsualCall();
    CompletableFuture<Reply> secondAttempt = new CompletableFuture<>();
    node.answers = request -> secondAttempt.join();
    node.received.clear();
    work.complete(Reply.HANG_UP);
    await().forever().until(() -> job.isDone() || !node.received.isEmpty());
    waitOutAUsualCall();
    node.answers = request -> DONE;
    secondAttempt.complete(Reply.HANG_UP);

    assertThat(Futures.await(job).succeeded()).isTrue();
  }

  @Test
  void aJobOnAFrozenNodeIsGivenUp() {
    CompletableFuture<Response> job = client.sendAsync(post(NIGHTLY));
    await().forever().until(() -> !node.received.isEmpty());

    node.freeze();

    assertThat(failureOf(job)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aJobThatIsAlwaysRefusedIsGivenUp() {
    work.complete(Reply.error(503, "unavailable"));

    assertThat(failureOf(client.sendAsync(post(NIGHTLY)))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aJobKeepsATimeoutOfItsOwn() {
    assertThat(failureOf(client.sendAsync(post(NIGHTLY).withTimeout(Duration.ofMillis(200)))))
        .isIn(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE);
  }

  private void waitOutAUsualCall() {
    assertThat(failureOf(client.sendAsync(Request.get("/v1/status"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private static Request post(String path) {
    return Request.post(path, Body.json(Map.of()));
  }

  private static ErrorCode failureOf(CompletableFuture<Response> call) {
    return catchThrowableOfType(FurrowException.class, () -> Futures.await(call).orThrow()).code();
  }
}
