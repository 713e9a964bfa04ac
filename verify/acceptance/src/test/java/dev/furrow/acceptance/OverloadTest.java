package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.ReadRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One node with a small heap, which exits if it runs out of memory. */
class OverloadTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(LocalCluster.Options.defaults().nodes(1).jvmOptions(List.of("-Xmx256m")));

  private static final int ROWS = 50_000;
  private static final String TIME = Times.format(Times.wallClock() - Times.HOUR);
  private static Owner owner;

  @BeforeAll
  static void define() {
    owner = Owner.of(CLUSTER);
    owner.apply(
        """
        sources: [{name: clicks, team: cards, entity: k, id: id, time: t, watermark: caught_up,
                   complete_from: 2020-01-01T00:00:00Z, fields: {page: string}}]
        views: [{name: visits, version: 1, team: cards, source: clicks, features: {n: {agg: count, window: 1d}}}]
        """);
  }

  @AfterAll
  static void disconnect() {
    owner.client().close();
  }

  @Test
  void aFloodOfTwiceTheHeapIsRefusedInPartAndWhatWasAcceptedIsWhole() {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      List<HttpRequest> flood = IntStream.range(0, 128).mapToObj(OverloadTest::clicksOf).toList();
      List<CompletableFuture<HttpResponse<String>>> answers =
          flood.stream()
              .map(request -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
              .toList();
      List<Integer> statuses = answers.stream().map(answer -> answer.join().statusCode()).toList();

      assertThat(statuses).containsOnly(200, 429);
      for (int entity = 0; entity < statuses.size(); entity++) {
        ReadRequest read = ReadRequest.of(EntityKey.of(entity), List.of("visits@v1:n"));
        assertThat(owner.client().read(read).values().getFirst().value().asInt())
            .isEqualTo(statuses.get(entity) == 200 ? ROWS : 0);
      }
    }
  }

  @Test
  void aLastingFloodOfReadsIsRefusedInPartAndForgottenOnceItEnds() throws Exception {
    floodUntil("HTTP/1.1 429");
  }

  /** With many loops, the flood's room in memory may run out before any of them falls behind. */
  @Test
  void aFloodThatOutrunsTheLoopsIsShedAtTheirDoors() throws Exception {
    restartWith("-Dfurrow.loops=2");
    try {
      floodUntil("more requests than it can");
    } finally {
      restartWith();
    }
  }

  private static void restartWith(String... jvmOptions) {
    CLUSTER.nodes().kill("n1");
    CLUSTER.nodes().launch("n1", jvmOptions);
    CLUSTER.nodes().startMissing();
  }

  private static void floodUntil(String refusal) throws Exception {
    String body = "{\"features\": [\"visits@v1:n\"], \"entity\": \"flooded\"}";
    String head =
        "POST /v1/read HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n"
            .formatted(CLUSTER.nodes().token(), body.length());
    byte[] requests = (head + "\r\n" + body).repeat(1_000).getBytes(UTF_8);
    CompletableFuture<Void> refused = new CompletableFuture<>();
    List<Socket> sockets = new ArrayList<>();
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int i = 0; i < 256; i++) {
          Socket socket = new Socket(node().getHost(), node().getPort());
          sockets.add(socket);
          var _ = clients.submit(() -> sendForever(socket, requests));
          var _ = clients.submit(() -> watchFor(refusal, socket, refused));
        }
        refused.get(1, TimeUnit.MINUTES);
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }

    await().until(() -> statusOf(head, body), status -> status.contains("200"));
  }

  private static Void sendForever(Socket socket, byte[] requests) throws IOException {
    while (true) {
      socket.getOutputStream().write(requests);
    }
  }

  private static boolean watchFor(String text, Socket socket, CompletableFuture<Void> seen)
      throws IOException {
    BufferedReader answers =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    return answers.lines().anyMatch(line -> line.contains(text)) && seen.complete(null);
  }

  @Test
  void aRequestPastALimitIsRefusedBeforeItsBodyIsSent() throws IOException {
    String token = "Authorization: Bearer " + CLUSTER.nodes().token() + "\r\n";

    assertThat(
            statusOf(
                "POST /v1/sources/clicks/events HTTP/1.1\r\nContent-Length: 99999999999\r\n"
                    + token))
        .contains("413");
    assertThat(statusOf("POST /v1/sources/clicks/events HTTP/1.1\r\nContent-Length: 1000\r\n"))
        .contains("401");
    assertThat(statusOf("GET /v1/" + "x".repeat(10_000) + " HTTP/1.1\r\n" + token)).contains("400");
    assertThat(statusOf("GET /v1/models/%zz HTTP/1.1\r\n" + token)).contains("400");
  }

  @Test
  void deepNestingAndHugeNumbersAreBadInput() throws IOException {
    for (String entity : List.of("[".repeat(100_000), "1e999999999", "9".repeat(100_000))) {
      String body = "{\"features\": [\"visits@v1:n\"], \"entity\": " + entity + "}";
      String head =
          "POST /v1/read HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n"
              .formatted(CLUSTER.nodes().token(), body.length());

      assertThat(statusOf(head, body)).contains("400");
    }
  }

  private static HttpRequest clicksOf(int entity) {
    String lines =
        IntStream.range(0, ROWS)
            .mapToObj(
                id ->
                    "{\"k\":"
                        + entity
                        + ",\"id\":"
                        + id
                        + ",\"t\":\""
                        + TIME
                        + "\",\"page\":\"/offers/"
                        + id
                        + "\"}")
            .collect(Collectors.joining("\n"));
    return HttpRequest.newBuilder(node().resolve("/v1/sources/clicks/events"))
        .header("Authorization", "Bearer " + CLUSTER.nodes().token())
        .POST(HttpRequest.BodyPublishers.ofByteArray(lines.getBytes(UTF_8)))
        .build();
  }

  private static String statusOf(String head) throws IOException {
    return statusOf(head, "");
  }

  private static String statusOf(String head, String body) throws IOException {
    try (Socket socket = new Socket(node().getHost(), node().getPort())) {
      socket.getOutputStream().write((head + "\r\n" + body).getBytes(UTF_8));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }
  }

  private static URI node() {
    return URI.create(CLUSTER.nodes().urls().getFirst());
  }
}
