package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.Body;
import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.ScoreRequest;
import dev.furrow.client.Topology;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.local.Cable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One node's copy is far behind, as a new or starved one is, and the sound copies are slow. */
class LaggingCopyTest {
  private static final String WITHHELD = "withheld-from-one-copy";
  private static final Pattern FORWARDED_SCORE = Pattern.compile("\\x05score");
  private static final int BURST = 100;

  private static CabledCluster cluster;
  private static FurrowClient scorer;
  private static URI laggard;
  private static List<Cable> soundNodes;

  @BeforeAll
  static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    cluster = new CabledCluster(dir);
    scorer =
        new FurrowClient(
            ClientConfig.of(cluster.urls(), cluster.token)
                .withLookupTimeout(Duration.ofMinutes(1))
                .withLinger(Duration.ZERO));
    cluster.awaitHealth();
    promoteModel();
    String leader = eventually().until(cluster::leader, _ -> true);
    Topology topology = cluster.client.topology();
    String primary =
        topology.placement().get(Payments.BORROWER.shard(topology.shards())).getFirst();
    String name =
        CabledCluster.NAMES.stream()
            .filter(node -> !node.equals(leader) && !node.equals(primary))
            .findFirst()
            .orElseThrow();
    laggard = cluster.url(name);
    soundNodes =
        CabledCluster.NAMES.stream()
            .filter(other -> !other.equals(name))
            .map(cluster::peerCable)
            .toList();

    cluster.peerCable(name).hold(bytes -> bytes.contains(WITHHELD));
    Object row =
        Map.of("borrower", 1, "id", WITHHELD, "at", Times.format(Times.wallClock()), "amount", 1);
    Request write = Request.post("/v1/sources/paid/events", Body.json(List.of(row)));
    URI door = cluster.url(primary);
    eventually().until(() -> cluster.client.send(write.onlyTo(door)).succeeded());
    Request ready = Request.get("/ready").onlyTo(laggard);
    eventually().until(() -> cluster.client.send(ready).text().contains("the copy of shard"));
  }

  private static void promoteModel() {
    FurrowClient client = cluster.client;
    Payments payments = new Payments("paid");
    String gate = "gates: [{model: risk, team: cards, checks: {recorded: [review]}}]";
    client.apply(Map.of("payments.yaml", payments.definition("caught_up") + gate));
    client.register(
        "{name: risk, team: cards, features: ['%s'], model: {kind: linear, weights: [1], missing: 0}}"
            .formatted(payments.count()));
    client.post(
        "/v1/models/risk/versions/1/gate-results",
        Map.of("check", "review", "passed", true, "evidence", "none needed"));
    eventually().until(() -> client.promote("risk", Promotion.of(1)) != null);
  }

  @AfterAll
  static void stop() throws IOException {
    scorer.close();
    cluster.close();
  }

  @Test
  void theSoundCopiesAnswerHoweverManyScoresAreOnTheirWay() throws InterruptedException {
    assertThat(burst())
        .extracting(
            answer -> answer.succeeded() ? answer.json().path("score").asString() : answer.text())
        .containsOnly("1.0");
  }

  @Test
  void copiesThatAreAllSlowAreNotAllAsked() throws InterruptedException {
    AtomicLong attempts = new AtomicLong();
    for (Cable cable : soundNodes) {
      cable.delay(
          bytes -> {
            attempts.addAndGet(FORWARDED_SCORE.matcher(bytes).results().count());
            return Duration.ZERO;
          });
    }
    long answered = 0;
    for (int i = 0; i < 10; i++) {
      answered += burst().stream().filter(Response::succeeded).count();
    }

    assertThat(attempts.get()).isBetween(answered / 2, answered * 3 / 2).isPositive();
  }

  /** The sound nodes get the forwarded scores late, and all else at once. */
  private static List<Response> burst() throws InterruptedException {
    Request score = Request.score(ScoreRequest.of("risk", Payments.BORROWER)).onlyTo(laggard);
    soundNodes.forEach(cable -> cable.hold(FORWARDED_SCORE.asPredicate()));
    List<CompletableFuture<Response>> answers =
        Stream.generate(() -> scorer.sendAsync(score)).limit(BURST).toList();
    Thread.sleep(Duration.ofMillis(700));
    soundNodes.forEach(Cable::release);
    return Futures.awaitAll(answers);
  }
}
