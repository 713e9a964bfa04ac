package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.ScoreRequest;
import dev.furrow.client.Topology;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.local.Cable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Five nodes, some of them slow, frozen or cut off. The cables count what each is asked. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SickNodeTest {
  private static final List<String> NAMES = List.of("alder", "birch", "cedar", "hazel", "larch");
  private static final String FRESH = "fresh";
  private static final String STALE = "stale";
  private static final Pattern SCORE = Pattern.compile("POST /v1/models/\\w+/score ");
  private static final Pattern FORWARDED_SCORE = Pattern.compile("\\x05score");
  private static final Pattern TIMEOUT = Pattern.compile("furrow-timeout: (\\d+)");
  private static final int IDS = 400;
  private static final Duration NEVER = Duration.ofMinutes(1);

  private static CabledCluster cluster;

  @BeforeAll
  static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    cluster = new CabledCluster(dir, NAMES);
    cluster.awaitHealth();
    promoteModel(FRESH);
    Payments stopped = promoteModel(STALE);
    cluster.client.apply(Map.of("stopped.yaml", stopped.definition("event_time")));
  }

  private static Payments promoteModel(String name) {
    FurrowClient client = cluster.client;
    Payments payments = new Payments(name);
    String gate = "gates: [{model: %s, team: cards, checks: {recorded: [review]}}]".formatted(name);
    client.apply(Map.of("payments.yaml", payments.definition("caught_up") + gate));
    client.register(
        "{name: %s, team: cards, features: ['%s'], model: {kind: linear, weights: [1], missing: 0}}"
            .formatted(name, payments.count()));
    client.post(
        "/v1/models/%s/versions/1/gate-results".formatted(name),
        Map.of("check", "review", "passed", true, "evidence", "none needed"));
    eventually().until(() -> client.promote(name, Promotion.of(1)) != null);
    return payments;
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void awaitHealth() {
    cluster.awaitHealth();
  }

  @AfterEach
  void endDelays() {
    cluster.clientCables().forEach(cable -> cable.delay(_ -> Duration.ZERO));
    cluster.peerCables().forEach(cable -> cable.delay(_ -> Duration.ZERO));
  }

  @Test
  void aStaleStreamIsRefusedByOneNodeThatIsToldHowLongItsCallerWaits() {
    awaitStaleStream();
    AtomicInteger attempts = new AtomicInteger();
    Queue<Long> timeouts = new ConcurrentLinkedQueue<>();
    for (Cable cable : cluster.clientCables()) {
      cable.delay(
          bytes -> {
            if (count(SCORE, bytes, attempts)) {
              TIMEOUT
                  .matcher(bytes)
                  .results()
                  .forEach(ms -> timeouts.add(Long.valueOf(ms.group(1))));
            }
            return Duration.ZERO;
          });
    }

    try (FurrowClient client = connect(NEVER)) {
      assertThat(scoreMany(client, 400, id -> score(STALE, id))).allMatch(SickNodeTest::isStale);
    }

    assertThat(attempts).hasValueBetween(400, 600);
    assertThat(timeouts).isNotEmpty().allMatch(millis -> millis <= NEVER.toMillis());
  }

  /** The requests wait less long than a call between nodes may take. */
  @Test
  void aFrozenCopyHoldsUpNoRefusal() {
    awaitStaleStream();
    List<String> others = NAMES.subList(1, NAMES.size());
    cluster.node(NAMES.getFirst()).pause();
    try {
      Function<Integer, Request> toOthers =
          id ->
              score(STALE, id)
                  .onlyTo(cluster.url(others.get(id % others.size())))
                  .withTimeout(Duration.ofSeconds(9));

      assertThat(scoreMany(cluster.client, 200, toOthers)).noneMatch(Response::succeeded);
    } finally {
      cluster.node(NAMES.getFirst()).resume();
    }
  }

  @Test
  @Order(1) // Before the faults that move primaries.
  void theClientLeavesANodeThatIsOftenSlowAndComesBack() {
    Duration hedgeAfter = Duration.ofMillis(100);
    String slow = cluster.client.topology().placement().getFirst().getFirst();
    AtomicInteger attempts = new AtomicInteger();
    cluster
        .clientCable(slow)
        .delay(
            bytes ->
                count(SCORE, bytes, attempts) && attempts.get() % 5 == 0
                    ? hedgeAfter.multipliedBy(2)
                    : Duration.ZERO);
    try (FurrowClient client = connect(hedgeAfter)) {
      Callable<Double> share =
          () -> {
            int due = idsOf(copies -> copies.getFirst().equals(slow)).size();
            attempts.set(0);
            scoreMany(client, IDS, id -> score(FRESH, id));
            return shareOf(attempts, due);
          };

      eventually().until(share, got -> got < 0.1);
      endDelaysAndCount(cluster.clientCable(slow), SCORE, attempts);
      eventually().until(share, got -> got > 0.5);
    }
  }

  /** The delay is too short for a second copy to be raced. */
  @Test
  @Order(1)
  void aForwardingNodeDoesTheSame() {
    List<String> first = cluster.client.topology().placement().getFirst();
    String slow = first.getFirst();
    String door = NAMES.stream().filter(name -> !first.contains(name)).findFirst().orElseThrow();
    AtomicInteger attempts = new AtomicInteger();
    cluster
        .peerCable(slow)
        .delay(
            bytes ->
                count(FORWARDED_SCORE, bytes, attempts) ? Duration.ofMillis(30) : Duration.ZERO);
    Callable<Double> share =
        () -> {
          List<Integer> ids =
              idsOf(copies -> copies.getFirst().equals(slow) && !copies.contains(door));
          attempts.set(0);
          ids.forEach(id -> cluster.client.send(score(FRESH, id).onlyTo(cluster.url(door))));
          return shareOf(attempts, ids.size());
        };

    eventually().until(share, got -> got < 0.25);
    endDelaysAndCount(cluster.peerCable(slow), FORWARDED_SCORE, attempts);
    eventually().until(share, got -> got > 0.5);
  }

  /** Every shard has a copy among the three, and this stream needs no writes to stay current. */
  @Test
  void aClientThatReachesBothSidesOfASplitIsRefusedNothing() throws IOException {
    List<String> two = NAMES.subList(0, 2);
    List<String> three = NAMES.subList(2, NAMES.size());
    two.forEach(name -> cluster.peerCable(name).cutFrom(three.toArray(String[]::new)));
    three.forEach(name -> cluster.peerCable(name).cutFrom(two.toArray(String[]::new)));
    try (FurrowClient client = connect(Duration.ofMillis(8))) {
      for (String name : two) {
        // It may be unready sooner, while its answers are still within the 5 s that are promised.
        Request ready = Request.get("/ready").onlyTo(cluster.url(name));
        eventually()
            .until(() -> client.send(ready).text().contains("not in touch with the registry"));
      }
      Function<Integer, Request> toOneOfTwo =
          id ->
              score(FRESH, id)
                  .onlyTo(cluster.url(two.getFirst()))
                  .withTimeout(Duration.ofSeconds(9));
      assertThat(scoreMany(client, 40, toOneOfTwo))
          .allMatch(refusal -> "elsewhere".equals(refusal.header("furrow-retry")));
      assertThat(getsAnsweredBy(two.getFirst()))
          .containsExactlyInAnyOrder("/v1/status", "/v1/topology", "/v1/whoami");

      assertThat(scoreMany(client, 2_000, id -> score(FRESH, id))).allMatch(Response::succeeded);
    } finally {
      for (Cable cable : cluster.peerCables()) {
        cable.mend();
      }
    }
  }

  /** Those of Furrow's own GETs, and of a model's, that the node does not refuse as unavailable. */
  private static List<String> getsAnsweredBy(String node) {
    Map<String, CompletableFuture<Response>> answers = new TreeMap<>();
    for (var call : cluster.client.get("/openapi.json").required("paths").properties()) {
      if (call.getValue().has("get") && call.getKey().matches("/v1/.*|/v2/models/.*")) {
        String path = call.getKey().replace("{name}", FRESH).replaceAll("\\{\\w+}", "1");
        Request get =
            Request.get(path).onlyTo(cluster.url(node)).withTimeout(Duration.ofSeconds(30));
        answers.put(call.getKey(), cluster.client.sendAsync(get));
      }
    }
    assertThat(answers).containsKey("/v1/audit");
    answers.values().removeIf(answer -> answer.join().status() == 503);
    return List.copyOf(answers.keySet());
  }

  private static FurrowClient connect(Duration hedgeAfter) {
    FurrowClient client =
        new FurrowClient(
            ClientConfig.of(cluster.urls(), cluster.token)
                .withHedgeAfter(hedgeAfter)
                .withLookupTimeout(NEVER)
                .withLinger(Duration.ZERO));
    client.topology();
    return client;
  }

  private static void awaitStaleStream() {
    eventually()
        .until(
            () ->
                scoreMany(cluster.client, 100, id -> score(STALE, id)).stream()
                    .allMatch(refusal -> "later".equals(refusal.header("furrow-retry"))));
  }

  private static boolean isStale(Response response) {
    return response.json().at("/error/code").asString("").equals("stale");
  }

  private static Request score(String model, int id) {
    return Request.score(ScoreRequest.of(model, EntityKey.of(id)));
  }

  /** Twenty at a time. */
  private static List<Response> scoreMany(
      FurrowClient client, int count, Function<Integer, Request> request) {
    List<Response> answers = new ArrayList<>();
    for (int first = 0; first < count; first += 20) {
      answers.addAll(
          Futures.awaitAll(
              IntStream.range(first, first + 20)
                  .boxed()
                  .map(request)
                  .map(client::sendAsync)
                  .toList()));
    }
    return answers;
  }

  private static List<Integer> idsOf(Predicate<List<String>> copies) {
    Topology now = cluster.client.topology();
    return IntStream.range(0, IDS)
        .filter(id -> copies.test(now.placement().get(EntityKey.of(id).shard(now.shards()))))
        .boxed()
        .toList();
  }

  /** Neither high nor low while the node leads no such shard. */
  private static double shareOf(AtomicInteger attempts, int due) {
    return due == 0 ? Double.NaN : attempts.doubleValue() / due;
  }

  /** Returns whether there was any. */
  private static boolean count(Pattern request, String bytes, AtomicInteger total) {
    int found = (int) request.matcher(bytes).results().count();
    total.addAndGet(found);
    return found > 0;
  }

  private static void endDelaysAndCount(Cable cable, Pattern request, AtomicInteger total) {
    cable.delay(
        bytes -> {
          count(request, bytes, total);
          return Duration.ZERO;
        });
  }
}
