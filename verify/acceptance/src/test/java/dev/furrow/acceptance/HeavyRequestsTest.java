package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Requests of which a few at once would fill a heap, on three nodes with little of it. */
class HeavyRequestsTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(
          LocalCluster.Options.defaults()
              .nodes(3)
              .jvmOptions(List.of("-Xmx256m", "-XX:ActiveProcessorCount=4")));

  private static final int EVENTS = 300_000;
  private static final int DEVICES = 250_000;
  private static final int PER_WRITE = 20_000;
  private static final int AT_ONCE = 12;
  private static final Map<String, Object> LONG_HISTORY = Map.of("entity", 1, "limit", 100_000);
  private static Owner owner;

  @BeforeAll
  static void stream() {
    owner = Owner.of(CLUSTER);
    owner.apply(
        """
        sources:
          - {name: logins, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, fields: {device: string, session: long}}
        views:
          - {name: devices, version: 1, team: cards, source: logins,
             features: {distinct_30d: {agg: count_distinct, of: device, window: 30d},
                        sessions_30d: {agg: count_distinct, of: session, window: 30d},
                        logins_30d: {agg: count, window: 30d},
                        last_30d: {agg: last, of: device, window: 30d},
                        others_30d: {agg: count_distinct, of: device, window: 30d,
                                     where: "device != '00000000-0000-0007-0000-000000030000'"}}}
          - {name: notes, version: 1, team: cards, entity: borrower, time: at, feed: stream, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, features: {text: string}}
        """);
    long start = Times.wallClock() - 10 * Times.DAY;
    for (int from = 0; from < EVENTS; from += PER_WRITE) {
      String lines =
          IntStream.range(from, from + PER_WRITE)
              .mapToObj(
                  i ->
                      "{\"borrower\": 1, \"id\": %d, \"session\": %<d, \"at\": \"%s\", \"device\": \"%s\"}\n"
                          .formatted(
                              i, Times.format(start + i * Times.SECOND), new UUID(7, i % DEVICES)))
              .collect(Collectors.joining());
      owner.client().write("logins", Body.jsonLines(lines.getBytes(UTF_8)));
    }
    Map<String, Object> note =
        Map.of("borrower", 2, "at", Times.format(start), "text", "x".repeat(60_000));
    owner.client().write("notes@v1", Body.json(List.of(note)));
    owner.promote(
        "fraud",
        "features: ['devices@v1:distinct_30d']\nmodel: {kind: linear, weights: [1], missing: 0}");
  }

  @AfterEach
  void everyNodeLives() {
    assertThat(CLUSTER.nodes().nodes())
        .allMatch(node -> CLUSTER.nodes().process(node.name()).isAlive());
  }

  @AfterAll
  static void disconnect() {
    owner.client().close();
  }

  @Test
  void manyCountsOfAHugeSetAreExact() {
    List<String> features =
        Stream.of("distinct", "sessions", "logins", "last", "others")
            .map("devices@v1:%s_30d"::formatted)
            .toList();
    Object read = Map.of("entity", 1, "features", features);
    UUID last = new UUID(7, (EVENTS - 1) % DEVICES);

    assertThat(atOnce("/v1/read", read))
        .allSatisfy(
            answer ->
                assertThat(answer.orThrow().json().findValues("value"))
                    .hasToString(
                        "[%d, %d, %d, \"%s\", %d]"
                            .formatted(DEVICES, EVENTS, EVENTS, last, DEVICES - 1)));
  }

  @Test
  void aHugeSetIsScoredWithAndWithoutCheckpoints() {
    Request score =
        Request.score(ScoreRequest.of("fraud", EntityKey.of(1))).withTimeout(Duration.ofMinutes(1));

    assertThat(owner.client().send(score).orThrow().json().get("score").asInt()).isEqualTo(DEVICES);
    assertThat(owner.client().post("/v1/nightly", Map.of()).toString()).contains("checked");
    assertThat(owner.client().send(score).orThrow().json().get("score").asInt()).isEqualTo(DEVICES);
  }

  @Test
  void manyLongHistoriesAreAnswered() {
    assertThat(atOnce("/v1/history", LONG_HISTORY))
        .allSatisfy(
            answer ->
                assertThat(answer.orThrow().text())
                    .contains(new UUID(7, 30_000).toString())
                    .endsWith("\"truncated\":true}"));
  }

  @Test
  void answersThatNobodyTakesAreBoundedAndReleased() throws IOException {
    URI node = URI.create(CLUSTER.nodes().urls().getFirst());
    Request history = post("/v1/history", LONG_HISTORY).onlyTo(node);
    String body = new String(Body.json(LONG_HISTORY).bytes(), UTF_8);
    List<Socket> idlers = new ArrayList<>();
    String status = "";
    try {
      while (!status.endsWith("429") && idlers.size() < 30) {
        Socket idler = new Socket();
        idlers.add(idler);
        idler.setReceiveBufferSize(4096);
        idler.connect(new InetSocketAddress(node.getHost(), node.getPort()));
        String request =
            "POST /v1/history HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(CLUSTER.nodes().token(), body.length(), body);
        idler.getOutputStream().write(request.getBytes(UTF_8));
        status = new String(idler.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
      }
      assertThat(status).endsWith("429");
      owner
          .client()
          .send(post("/v1/history", Map.of("entity", 1, "limit", 5)).onlyTo(node))
          .orThrow();
    } finally {
      for (Socket idler : idlers) {
        idler.close();
      }
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> owner.client().send(history).succeeded());
  }

  @Test
  void aLongTextAskedForThousandsOfTimesIsRefused() {
    Object features = Map.of("entity", 2, "features", Collections.nCopies(9_000, "notes@v1:text"));
    Object entities =
        Map.of(
            "features",
            List.of("notes:text"),
            "entities",
            Map.of("borrower", Collections.nCopies(1_000, 2)));

    assertThat(owner.client().send(post("/v1/read", features)).status()).isEqualTo(413);
    assertThat(owner.client().send(post("/get-online-features", entities)).status()).isEqualTo(413);
  }

  @Test
  void longTextsOfManyPartsAreRefusedBeforeTheyAreAllGathered() {
    List<String> pages = IntStream.range(0, 8).mapToObj(page -> "p" + page).toList();
    owner.apply(
        """
        views:
          - {name: letters, version: 1, team: cards, entity: borrower, time: at, feed: stream,
             watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, features: {%s, sender: long}}
        """
            .formatted(
                pages.stream().map("%s: string"::formatted).collect(Collectors.joining(","))));
    Map<String, Object> letter =
        new HashMap<>(Map.of("borrower", 2, "at", "2021-01-01T00:00:00Z", "sender", 2));
    pages.forEach(page -> letter.put(page, page.repeat(30_000)));
    owner.client().write("letters@v1", Body.json(List.of(letter)));
    List<String> all =
        IntStream.rangeClosed(1, 64)
            .boxed()
            .flatMap(
                ago -> pages.stream().map(page -> "letters@v1:%s ago %ds".formatted(page, ago)))
            .toList();
    List<String> few =
        List.of(
            "letters@v1:p0 ago 1s",
            "letters@v1:p1 via letters@v1:sender",
            "letters@v1:sender ago 2s");

    assertThat(atOnce(8 * AT_ONCE, "/v1/read", Map.of("entity", 2, "features", all)))
        .extracting(Response::status)
        .contains(413)
        .isSubsetOf(413, 429);
    assertThat(atOnce("/v1/read", Map.of("entity", 2, "features", few)))
        .allSatisfy(
            answer ->
                assertThat(answer.orThrow().json().findValuesAsString("value"))
                    .containsExactly("p0".repeat(30_000), "p1".repeat(30_000), "2"));
  }

  @Test
  void aFewLookupsOfLongTextsAreNoCrowd() {
    int entities = 40;
    int agos = 12;
    String text = "y".repeat(3_000);
    Object note = Map.of("borrower", 4, "at", "2021-01-01T00:00:00Z", "text", text);
    owner.client().write("notes@v1", Body.json(List.of(note)));
    Object lookup =
        Map.of(
            "features",
            IntStream.rangeClosed(1, agos).mapToObj("notes:text ago %dd"::formatted).toList(),
            "full_feature_names",
            true,
            "entities",
            Map.of("borrower", Collections.nCopies(entities, 4)));
    URI node = URI.create(CLUSTER.nodes().urls().getFirst());
    Request patient = post("/get-online-features", lookup).onlyTo(node);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> owner.client().send(patient).text().contains(text));
    HttpRequest once =
        HttpRequest.newBuilder(node.resolve(patient.path()))
            .header("Authorization", "Bearer " + CLUSTER.nodes().token())
            .POST(BodyPublishers.ofByteArray(Body.json(lookup).bytes()))
            .build();

    // Unlike ours, this client does not try again.
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int round = 0; round < 8; round++) {
        var calls = Stream.generate(() -> http.sendAsync(once, BodyHandlers.ofString())).limit(3);
        for (var call : calls.toList()) {
          String answer = call.join().body().replace(text, "#");

          // A slow machine may shed any request.
          if (!answer.contains("has had its share")) {
            assertThat(answer.chars().filter(c -> c == '#').count())
                .as("%.200s", answer)
                .isEqualTo((long) agos * entities);
          }
        }
      }
    }
  }

  @Test
  void aLookupOfNobodyHasAReadsLimitOfFeatures() {
    List<String> features =
        IntStream.rangeClosed(1, 10_001).mapToObj("notes:text ago %ds"::formatted).toList();
    Object lookup =
        Map.of(
            "features",
            features,
            "full_feature_names",
            true,
            "entities",
            Map.of("borrower", List.of()));

    assertThat(owner.client().send(post("/get-online-features", lookup)).status()).isEqualTo(413);
  }

  @Test
  void otherProtocolsPutNoLargerInputsInTheLogThanAScoreMay() {
    Map.of(
            "x".repeat(32_000),
            200,
            "x".repeat(33_000),
            413,
            "€".repeat(10_000),
            200,
            "€".repeat(11_000),
            413,
            "\1".repeat(6_000),
            413)
        .forEach(
            (text, status) -> {
              List<String> memo = List.of(text);
              Object lookup =
                  Map.of(
                      "feature_service",
                      "fraud",
                      "entities",
                      Map.of("borrower", List.of(9), "memo", memo));
              Object tensors =
                  List.of(
                      Map.of("name", "entity", "data", List.of(9)),
                      Map.of("name", "memo", "data", memo));

              assertThat(
                      Stream.of(
                          post("/get-online-features", lookup),
                          post("/v2/models/fraud/infer", Map.of("inputs", tensors))))
                  .map(request -> owner.client().send(request).status())
                  .containsOnly(status);
            });
  }

  @Test
  void exponentsPutNoHugeInputsInTheLog() {
    String score = "{\"entity\":9,\"inputs\":{%s}}";
    String lookup = "{\"feature_service\":\"fraud\",\"entities\":{\"borrower\":[9],%s}}";
    Map.of("1e-17", 200, "1e300", 413, "1e-300", 413)
        .forEach(
            (number, status) ->
                assertThat(
                        List.of(
                            statusWithMany(number, "/v1/models/fraud/score", score),
                            statusWithMany("[" + number + "]", "/get-online-features", lookup)))
                    .as(number)
                    .containsOnly(status));
  }

  private static int statusWithMany(String value, String path, String form) {
    String inputs =
        IntStream.range(0, 2_000)
            .mapToObj(name -> "\"" + name + "\":" + value)
            .collect(Collectors.joining(","));
    Body body = new Body("application/json", form.replace("%s", inputs).getBytes(UTF_8));
    return owner.client().send(Request.post(path, body)).status();
  }

  @Test
  void aSplitIntoMoreShardsThanTheHeapsHoldIsRefused() {
    assertThat(owner.client().send(post("/v1/shards/split", Map.of("to", 16_384))).text())
        .contains("add nodes or memory first");
    assertThat(owner.client().get("/v1/shards").get("splitting").asBoolean()).isFalse();
  }

  @Test
  void bodiesThatSwellWhenParsedAreRefused() {
    Object column = Map.of("name", "entity", "data", Collections.nCopies(250_000, List.of(1)));
    Object frame = Map.of("borrower", Collections.nCopies(500_000, Map.of("a", 1)));
    Object labels = Collections.nCopies(5_000_000, Map.of());

    assertThat(atOnce("/v2/models/fraud/infer", Map.of("inputs", List.of(column))))
        .allMatch(answer -> answer.status() == 413);
    assertThat(atOnce("/push", Map.of("push_source_name", "logins", "df", frame)))
        .allMatch(answer -> answer.status() == 413);
    assertThat(owner.client().send(post("/v1/training-sets/rows", Map.of("labels", labels))).text())
        .contains("too_large");
  }

  @Test
  void definitionsThatSwellAcrossTheirFilesAreRefused() {
    String features =
        IntStream.range(0, 4_000)
            .mapToObj("f%d: {agg: count, window: 1d}"::formatted)
            .collect(Collectors.joining(", ", "&all {", "}"));
    String view = "  - {name: v%d_%d, version: 1, team: cards, source: logins, features: %s}\n";
    List<Object> files = new ArrayList<>();
    for (int file = 0; file < 40; file++) {
      StringBuilder text = new StringBuilder("views:\n");
      for (int i = 0; i < 20; i++) {
        text.append(view.formatted(file, i, i == 0 ? features : "*all"));
      }
      files.add(Map.of("name", file + ".yaml", "text", text.toString()));
    }

    assertThat(owner.client().send(post("/v1/apply", Map.of("files", files))).status())
        .isEqualTo(413);
    assertThat(atOnce("/v1/apply", Map.of("files", files.subList(0, 1), "dry_run", true)))
        .allMatch(Response::succeeded);
  }

  @Test
  void aFrameIsReadWithoutSpellingOutItsRows() {
    int rows = 50_000;
    Map<String, Object> frame =
        Map.of(
            "borrower",
            Collections.nCopies(rows, 3),
            "id",
            IntStream.range(0, rows).boxed().toList(),
            "at",
            Collections.nCopies(rows, "2021-01-01T00:00:00Z"),
            "device",
            Collections.nCopies(rows, "a"),
            "session",
            Collections.nCopies(rows, 1),
            "a long heading ".repeat(400),
            Collections.nCopies(rows, 0));

    Response stored =
        owner.client().send(post("/push", Map.of("push_source_name", "logins", "df", frame)));

    assertThat(stored.orThrow().json().get("rows").asInt()).isEqualTo(rows);
  }

  private static Request post(String path, Object body) {
    return Request.post(path, Body.json(body)).withTimeout(Duration.ofMinutes(2));
  }

  private static List<Response> atOnce(String path, Object body) {
    return atOnce(AT_ONCE, path, body);
  }

  private static List<Response> atOnce(int count, String path, Object body) {
    return IntStream.range(0, count)
        .mapToObj(_ -> owner.client().sendAsync(post(path, body)))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }
}
