package dev.furrow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.FakeNode.Received;
import dev.furrow.client.FakeNode.Reply;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FurrowClientTest {
  private static final String NOON = "2027-01-01T12:00:00.000000Z";
  private static final ScoreRequest ASK = ScoreRequest.of("risk", EntityKey.of(7));
  private static final int PRIMARY = ASK.entity().shard(3);
  private static final Duration NEVER = Duration.ofMinutes(1);

  private final List<FakeNode> nodes = new ArrayList<>();
  private final List<FurrowClient> clients = new ArrayList<>();

  /** Node i leads shard i, and signs its scores with version i. */
  @BeforeEach
  void startNodes() throws IOException {
    List<Topology.Member> members = new ArrayList<>();
    List<List<String>> placement = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      FakeNode node = FakeNode.plain();
      Reply score = new Reply(200, "{\"version\":" + i + ",\"as_of\":\"" + NOON + "\"}");
      node.answers = request -> score;
      nodes.add(node);
      members.add(new Topology.Member("n" + i, node.url(), null, true, false));
      placement.add(List.of("n" + i, "n" + (i + 1) % 3, "n" + (i + 2) % 3));
    }
    String topology = Json.MAPPER.writeValueAsString(new Topology(3, members, placement, 0));
    nodes.forEach(node -> node.topology = topology);
  }

  @AfterEach
  void stop() {
    clients.forEach(FurrowClient::close);
    nodes.forEach(FakeNode::close);
  }

  private ClientConfig config() {
    return ClientConfig.of(nodes.get(0).url().toString(), "secret").withLookupTimeout(NEVER);
  }

  private FurrowClient client(ClientConfig config) {
    FurrowClient client = new FurrowClient(config);
    clients.add(client);
    client.topology();
    return client;
  }

  private List<Received> received() {
    return nodes.stream().flatMap(node -> node.received.stream()).toList();
  }

  private void allAnswer(Reply reply) {
    nodes.forEach(node -> node.answers = request -> reply);
  }

  private static FurrowException failure(ThrowingCallable call) {
    return catchThrowableOfType(FurrowException.class, call);
  }

  @Test
  void aClientThatNeitherReadsNorWritesRowsDiscoversTheOtherNodes() {
    FurrowClient client = new FurrowClient(config());
    clients.add(client);
    long giveUpAt = System.nanoTime() + NEVER.toNanos();

    while (nodes.get(1).received.isEmpty() && System.nanoTime() - giveUpAt < 0) {
      client.get("/v1/status");
    }

    assertThat(nodes.get(1).received).isNotEmpty();
  }

  @Test
  void aNodeThatHeldAWriteUntilItExpiredGetsNoMoreThoughItPassesProbes() {
    FurrowClient client = client(config());
    FakeNode holder = nodes.get(1);
    holder.answers =
        request ->
            new CompletableFuture<Reply>()
                .completeOnTimeout(Reply.error(408, "expired"), 1, TimeUnit.SECONDS)
                .join();

    for (int i = 0; i < 12; i++) {
      client.write("payments", Body.json(List.of()));
    }

    assertThat(holder.received).hasSize(1);
  }

  @Test
  void aSlowWriteIsNotAbandonedAtANodeThatIsOnlySlowToScore() {
    FurrowClient client = client(config());
    for (FakeNode node : nodes) {
      Function<Received, Reply> usual = node.answers;
      node.answers =
          request ->
              new CompletableFuture<Reply>()
                  .completeOnTimeout(
                      usual.apply(request),
                      request.deadline() == null ? 50 : 1_700,
                      TimeUnit.MILLISECONDS)
                  .join();
    }

    CompletableFuture<Receipt> write = client.writeAsync("payments", Body.json(List.of()));
    while (!write.isDone()) {
      client.score(ASK);
    }

    Futures.await(write);
    assertThat(received()).filteredOn(request -> request.deadline() != null).hasSize(1);
  }

  @Test
  void scoresGoToThePrimaryOfTheEntitysShard() {
    FurrowClient client = client(config().withHedgeAfter(NEVER));
    List<CompletableFuture<Score>> scores =
        IntStream.range(0, 1_000)
            .mapToObj(id -> client.scoreAsync(ScoreRequest.of("risk", EntityKey.of(id))))
            .toList();
    for (int id = 0; id < scores.size(); id++) {
      assertThat(Futures.await(scores.get(id)).version()).isEqualTo(EntityKey.of(id).shard(3));
    }
    assertThat(received()).hasSize(1_000);
  }

  @Test
  void requestsAndAnswersUseTheDocumentedJson() {
    FurrowClient client = client(config().withHedgeAfter(NEVER));
    client.score(ASK.withFeatures().replaying(Times.parse(NOON)));
    assertThat(received())
        .containsExactly(
            new Received(
                "/v1/models/risk/score",
                "Bearer secret",
                null,
                "{\"entity\":\"7\",\"include_features\":true,\"as_of\":\"" + NOON + "\"}"));

    allAnswer(
        new Reply(
            200,
            """
            {"as_of": "%s", "added_later": 1, "values": [
              {"feature": "a", "value": 12345678901234567.89, "status": "present"},
              {"feature": "b", "status": "not_available"}]}"""
                .formatted(NOON)));
    Reading reading = client.read(ReadRequest.of(EntityKey.of(7), List.of("a", "b")));
    assertThat(reading.get("a").value().decimalValue())
        .isEqualTo(new BigDecimal("12345678901234567.89"));
    assertThat(reading.get("b").status()).isEqualTo(Reading.Status.NOT_AVAILABLE);
    assertThat(reading.get("b").value().isNull()).isTrue();
    assertThat(reading.get("b").eventTime()).isEqualTo(Times.NEVER);
  }

  @Test
  void namesCannotChangeThePath() {
    client(config()).resolve("../tokens?x y", "champion");
    assertThat(received().get(0).path())
        .isEqualTo("/v1/models/..%2Ftokens%3Fx%20y/aliases/champion");
  }

  @Test
  void aDeadPrimaryRefusesNoScore() {
    FurrowClient client = client(config());
    client.score(ASK);
    nodes.get(PRIMARY).close();
    for (int i = 0; i < 50; i++) {
      assertThat(client.score(ASK).version()).isNotEqualTo(PRIMARY);
    }
  }

  @Test
  void aFrozenPrimaryIsAvoidedUntilItAnswersAgain() {
    FurrowClient client = client(config());
    nodes.get(PRIMARY).freeze();
    for (int i = 0; i < 200; i++) {
      assertThat(client.score(ASK).version()).isNotEqualTo(PRIMARY);
    }
    assertThat(nodes.get(PRIMARY).received).hasSizeLessThan(10);
    nodes.get(PRIMARY).thaw();
    await().until(() -> client.score(ASK).version() == PRIMARY);
  }

  @Test
  void aStaleCopyIsPassedOverButLagEverywhereIsReportedAtOnce() {
    FurrowClient client = client(config().withHedgeAfter(NEVER));
    nodes.get(PRIMARY).answers = request -> Reply.error(503, "stale");
    assertThat(client.score(ASK).version()).isNotEqualTo(PRIMARY);

    nodes.forEach(node -> node.received.clear());
    allAnswer(Reply.error(503, "stale"));
    assertThat(failure(() -> client.score(ASK)).code()).isEqualTo(ErrorCode.STALE);
    assertThat(received()).hasSize(3);
  }

  @Test
  void aChangeIsRetriedUnderOneKey() {
    FurrowClient client = client(config());
    List<Reply> replies =
        List.of(
            Reply.HANG_UP,
            Reply.error(429, "overloaded"),
            Reply.error(503, "outcome_unknown"),
            Reply.error(503, "unavailable"),
            new Reply(200, "{\"version\":2,\"previous\":1,\"accepted_at\":\"" + NOON + "\"}"));
    AtomicInteger next = new AtomicInteger();
    nodes.forEach(node -> node.answers = request -> replies.get(next.getAndIncrement()));

    assertThat(client.promote("risk", Promotion.of(2)))
        .isEqualTo(new AliasMove(2, 1, Times.parse(NOON)));
    assertThat(received()).hasSize(5).extracting(Received::key).doesNotContainNull();
    assertThat(received().stream().distinct()).hasSize(1);
  }

  @Test
  void aChangeThatEndsWithoutAVerdictCanNoLongerLand() {
    FurrowClient client = client(config().withTimeout(Duration.ofSeconds(3)));
    for (Reply afterwards : List.of(Reply.HANG_UP, Reply.error(404, "not_found"))) {
      AtomicInteger attempts = new AtomicInteger();
      nodes.forEach(
          node ->
              node.answers =
                  request -> attempts.getAndIncrement() == 0 ? Reply.HANG_UP : afterwards);

      assertThat(failure(() -> client.promote("risk", Promotion.of(2)))).isNotNull();

      long ended = Times.wallClock();
      assertThat(received())
          .isNotEmpty()
          .allMatch(sent -> sent.deadline() != null && Times.parse(sent.deadline()) <= ended);
    }
  }

  @Test
  void aLongChangeThatIsInterruptedCanNoLongerLand() {
    FurrowClient client = client(config());
    Thread caller = Thread.currentThread();
    nodes.forEach(
        node ->
            node.answers =
                request -> {
                  caller.interrupt();
                  return Reply.HANG_UP;
                });
    Request run = Request.post("/v1/models/risk/versions/1/gate-runs", Body.json(Map.of()));

    FurrowException failure = failure(() -> client.send(run.withTimeout(Duration.ofHours(1))));

    assertThat(Thread.interrupted()).isTrue();
    long ended = Times.wallClock();
    assertThat(received()).isNotEmpty().allMatch(sent -> Times.parse(sent.deadline()) <= ended);
    assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aChangeThatExpiredIsSentAgainUnderItsKey() {
    FurrowClient client = client(config());
    AtomicInteger attempts = new AtomicInteger();
    nodes.forEach(
        node ->
            node.answers =
                request ->
                    attempts.getAndIncrement() == 0
                        ? Reply.error(408, "expired")
                        : new Reply(200, "{}"));

    client.promote("risk", Promotion.of(2));

    assertThat(received().stream().map(Received::deadline).distinct()).hasSize(2);
    assertThat(received().stream().map(Received::key).distinct()).hasSize(1);
  }

  @Test
  void aChangeLeavesAFrozenNode() {
    FurrowClient client = client(config());
    // Or the question for the time would find the frozen node first.
    client.rollback("risk", Rollback.toPrevious());
    nodes.get(1).received.clear();
    nodes.get(1).freeze();
    for (int i = 0; i < 3; i++) {
      assertThat(client.rollback("risk", Rollback.toPrevious()).version()).isNotEqualTo(1);
    }
    assertThat(nodes.get(1).received).hasSize(1);
  }

  @Test
  void soDoANewClientsChanges() {
    FurrowClient client = client(config());
    nodes.get(1).freeze();
    for (int i = 0; i < 3; i++) {
      assertThat(client.rollback("risk", Rollback.toPrevious()).version()).isNotEqualTo(1);
    }
    assertThat(nodes.get(1).heldUp).hasValue(1);
  }

  @Test
  void aChangeWaitsForASlowNodeThoughTheOthersAreDead() {
    FurrowClient client = client(config());
    nodes.get(0).close();
    nodes.get(1).freeze();
    nodes.get(2).close();
    CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS).execute(nodes.get(1)::thaw);
    assertThat(client.rollback("risk", Rollback.toPrevious()).version()).isOne();
  }

  @Test
  void aRefusalIsNotRetriedAndKeepsItsReasons() {
    FurrowClient client = client(config());
    allAnswer(
        new Reply(409, "{\"error\":{\"code\":\"refused\",\"message\":\"m\",\"reasons\":[\"a\"]}}"));
    FurrowException refusal = failure(() -> client.promote("risk", Promotion.of(2)));
    assertThat(refusal.code()).isEqualTo(ErrorCode.REFUSED);
    assertThat(refusal.reasons()).containsExactly("a");
    assertThat(received()).hasSize(1);
  }

  @Test
  void aWriteThatMayHaveBeenStoredNeverClaimsThatItWasNot() {
    FurrowClient client = client(config());
    allAnswer(Reply.error(503, "unavailable"));
    nodes.get(1).answers = request -> Reply.HANG_UP;
    Request write = Request.post("/v1/sources/s/events", Body.json(List.of()));
    assertThat(failure(() -> client.send(write.withTimeout(Duration.ofSeconds(1)))).code())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void aClusterThatIsDownIsUnavailable() throws IOException {
    nodes.forEach(FakeNode::close);
    try (FurrowClient client = new FurrowClient(config())) {
      FurrowException failure = failure(() -> client.post("/v1/nightly", Map.of()));
      assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(failure).hasMessageContaining(nodes.get(0).url().toString());
    }
  }

  @Test
  void callsBeyondTheLimitAreRefusedAtOnceAndTheRestAreAnswered() {
    FurrowClient client = client(config().withThreads(1).withHedgeAfter(NEVER));
    nodes.forEach(FakeNode::freeze);
    List<CompletableFuture<Score>> taken =
        IntStream.range(0, 8_192).mapToObj(i -> client.scoreAsync(ASK)).toList();
    assertThat(failure(() -> client.score(ASK)).code()).isEqualTo(ErrorCode.OVERLOADED);
    nodes.forEach(FakeNode::thaw);
    assertThat(Futures.awaitAll(taken.subList(0, 8_000))).hasSize(8_000);
  }

  @Test
  void scoresThatShareAWriteEachGetTheirOwnAnswer() {
    FurrowClient client = client(config().withThreads(1).withHedgeAfter(NEVER));
    nodes.get(PRIMARY).answers =
        request -> {
          String version = request.path().replaceAll(".*/m(\\d+)/score", "$1");
          return new Reply(200, "{\"version\":" + version + ",\"as_of\":\"" + NOON + "\"}");
        };
    List<CompletableFuture<Score>> scores =
        IntStream.range(0, 500)
            .mapToObj(i -> client.scoreAsync(ScoreRequest.of("m" + i, ASK.entity())))
            .toList();
    assertThat(Futures.awaitAll(scores).stream().map(Score::version))
        .containsExactlyElementsOf(IntStream.range(0, 500).boxed().toList());
  }

  @Test
  void scoresThatShareALostConnectionAllGoToTheNextCopy() {
    FurrowClient client = client(config().withThreads(1).withHedgeAfter(NEVER));
    nodes.get(PRIMARY).answers = request -> Reply.HANG_UP;
    List<CompletableFuture<Score>> scores =
        IntStream.range(0, 100).mapToObj(i -> client.scoreAsync(ASK)).toList();
    assertThat(Futures.awaitAll(scores)).allMatch(score -> score.version() != PRIMARY);
  }

  @Test
  void aCallerThatWaitsForEachAnswerNeverLingers() {
    FurrowClient client = client(config().withThreads(1).withHedgeAfter(NEVER).withLinger(NEVER));
    for (int i = 0; i < 20; i++) {
      assertThat(client.score(ASK).version()).isEqualTo(PRIMARY);
    }
  }

  @Test
  void closingFailsWhatIsUnderWay() {
    FurrowClient client = client(config());
    nodes.forEach(FakeNode::freeze);
    CompletableFuture<Score> stuck = client.scoreAsync(ASK);
    client.close();
    assertThat(failure(() -> Futures.await(stuck))).hasMessageContaining("closed");
    assertThat(failure(() -> client.score(ASK))).hasMessageContaining("closed");
  }

  @Test
  void badSettingsAreNamedAndTheTokenIsNot() {
    assertThat(failure(() -> ClientConfig.of("localhost:7400", "t")))
        .hasMessageContaining("'localhost:7400' is not a node's URL");
    assertThat(failure(() -> ClientConfig.fromEnvironment(Map.of())))
        .hasMessageContaining("FURROW_URL");
    assertThat(config().toString()).doesNotContain("secret");
  }

  @Test
  void anOverloadedClusterIsNotAskedThreeTimesAsOften() {
    FurrowClient client = client(config().withThreads(1).withHedgeAfter(NEVER));
    allAnswer(Reply.error(429, "overloaded"));
    for (int i = 0; i < 500; i++) {
      assertThat(failure(() -> client.score(ASK)).code()).isEqualTo(ErrorCode.OVERLOADED);
    }
    assertThat(received()).hasSizeLessThan(650);
  }

  @Test
  void nodesThatShedAreSentFewScoresUntilTheyAnswerAgain() {
    FurrowClient client = client(config().withHedgeAfter(NEVER));
    allAnswer(Reply.SHED);
    long began = System.nanoTime();
    for (int i = 0; i < 2_000; i++) {
      assertThat(failure(() -> client.score(ASK)).code()).isEqualTo(ErrorCode.OVERLOADED);
    }
    long seconds = 1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - began);
    assertThat(received().size()).isLessThan((int) (150 * seconds + 60));

    allAnswer(new Reply(200, "{}"));
    // The busy key's calls are by now spread over nodes that each recover at their own moment.
    ScoreRequest quiet =
        Stream.iterate(0, id -> id + 1)
            .map(id -> ScoreRequest.of("risk", EntityKey.of(id)))
            .filter(ask -> ask.entity().shard(3) != PRIMARY)
            .findFirst()
            .orElseThrow();
    await().ignoreExceptions().until(() -> client.score(quiet) != null);
    for (int i = 0; i < 200; i++) {
      client.score(quiet);
    }
  }

  @Test
  void oneNodeThatShedsLosesItsScoresToTheOtherCopies() {
    FurrowClient client = client(config().withHedgeAfter(NEVER));
    nodes.get(PRIMARY).answers = request -> Reply.SHED;

    for (int i = 0; i < 500; i++) {
      assertThat(client.score(ASK).version()).isNotEqualTo(PRIMARY);
    }
  }

  @Test
  void anUnavailableClusterIsAskedAgainOnlyWithinTheBudget() {
    FurrowClient client = client(config().withHedgeAfter(NEVER));
    allAnswer(Reply.error(503, "unavailable"));
    long began = System.nanoTime();

    Stream.generate(() -> client.scoreAsync(ASK)).limit(500).toList().forEach(this::awaitRefusal);

    assertThat(received()).hasSizeLessThan(500 + budgetOf(500, began));
  }

  @Test
  void aClientThatAvoidsEveryNodeProbesNoMoreOftenThanForOne() {
    FurrowClient client = client(config().withHedgeAfter(NEVER));
    nodes.forEach(
        node -> {
          node.isReady = false;
          node.answers =
              request -> node.received.size() == 1 ? Reply.HANG_UP : Reply.error(503, "stale");
        });
    long began = System.nanoTime();

    while (System.nanoTime() - began < TimeUnit.SECONDS.toNanos(1)) {
      awaitRefusal(client.scoreAsync(ASK));
    }

    int probes = nodes.stream().mapToInt(node -> node.probes.get()).sum();
    long quarters = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began) / 250;
    assertThat(probes).isLessThanOrEqualTo(1 + (int) quarters);
  }

  /** Each has no other call under way, so it is silent for as long as it is late. */
  @Test
  void nodesThatAreAllALittleLateAreHedgedOnlyWithinTheBudget() {
    FurrowClient client = client(config().withHedgeAfter(Duration.ofMillis(2)));
    for (FakeNode node : nodes) {
      Function<Received, Reply> usual = node.answers;
      node.answers =
          request ->
              new CompletableFuture<Reply>()
                  .completeOnTimeout(usual.apply(request), 8, TimeUnit.MILLISECONDS)
                  .join();
    }
    long began = System.nanoTime();

    for (int i = 0; i < 150; i++) {
      client.score(ASK);
    }

    assertThat(received()).hasSizeLessThan(150 + budgetOf(150, began));
  }

  @Test
  void changesWaitForTheBudgetAndAllGoThroughInTheEnd() throws InterruptedException {
    FurrowClient client = client(config());
    allAnswer(Reply.error(503, "unavailable"));
    long began = System.nanoTime();
    List<CompletableFuture<Response>> changes =
        Stream.generate(() -> client.sendAsync(Request.post("/v1/nightly", Body.json(Map.of()))))
            .limit(100)
            .toList();
    Thread.sleep(1_000);

    assertThat(received()).hasSizeLessThan(100 + budgetOf(100, began));
    allAnswer(new Reply(200, "{}"));
    assertThat(Futures.awaitAll(changes)).allMatch(Response::succeeded);
  }

  @Test
  void aDeathCostsNoScoreThoughTheBudgetIsSpent() {
    FurrowClient client = client(config().withHedgeAfter(NEVER));
    Function<Received, Reply> usual = nodes.get((PRIMARY + 1) % 3).answers;
    allAnswer(Reply.error(429, "overloaded"));
    Stream.generate(() -> client.scoreAsync(ASK)).limit(200).toList().forEach(this::awaitRefusal);
    nodes.forEach(node -> node.answers = usual);
    nodes.get(PRIMARY).answers = request -> Reply.HANG_UP;

    assertThat(Futures.awaitAll(Stream.generate(() -> client.scoreAsync(ASK)).limit(500).toList()))
        .hasSize(500);
  }

  private void awaitRefusal(CompletableFuture<Score> score) {
    assertThat(failure(() -> Futures.await(score)).code().retryable()).isTrue();
  }

  /** The documented reserve, share of the calls, and refill. */
  private static int budgetOf(int calls, long since) {
    return 60
        + calls / 20
        + 6 * (int) (1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - since));
  }
}
