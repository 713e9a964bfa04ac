package dev.furrow.acceptance.models;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.client.Rollback;
import dev.furrow.client.ScoreRequest;
import dev.furrow.client.Topology;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A move happens only from the state that its caller saw and that it was checked in, and not late.
 */
class UnseenMovesTest extends ModelFixture {
  private static final String COUNT = "spend@v1:n";

  private static void approve(String name, String... features) {
    owner.apply("gates: [{model: %s, team: cards, checks: {recorded: [review]}}]".formatted(name));
    for (String feature : features) {
      int version =
          owner.client().register("name: %s\nteam: cards\n%s".formatted(name, model(feature)));
      owner
          .client()
          .post(
              "/v1/models/%s/versions/%d/gate-results".formatted(name, version),
              Map.of("check", "review", "passed", true));
    }
  }

  /** Sends a promotion as a plain HTTP caller does. */
  private static Socket promote(URI node, String name, String headers) throws IOException {
    String body = "{\"version\":1}";
    Socket socket = new Socket(node.getHost(), node.getPort());
    socket.setSoTimeout(60_000);
    socket
        .getOutputStream()
        .write(
            "POST /v1/models/%s/promote HTTP/1.1\r\nHost: furrow\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s"
                .formatted(name, CLUSTER.nodes().token(), headers, body.length(), body)
                .getBytes(UTF_8));
    return socket;
  }

  private static String statusOf(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
  }

  private static URI node(int index) {
    return URI.create(CLUSTER.nodes().urls().get(index));
  }

  @Test
  void aPromotionPastItsDeadlineIsRefused() throws IOException {
    approve("late", COUNT);
    String passed = owner.client().get("/v1/time").get("time").asString();
    try (Socket call = promote(node(0), "late", "Furrow-Deadline: " + passed + "\r\n")) {
      assertThat(statusOf(call)).isEqualTo("408");
    }
    assertThat(owner.client().get("/v1/models/late/history").get("moves")).isEmpty();
  }

  @Test
  void aPromotionThatWaitedInAFrozenNodeIsRefused() throws Exception {
    approve("held", COUNT);
    String leader = RegistryLeader.of(owner.client());
    Topology.Member frozen =
        owner.client().topology().nodes().stream()
            .filter(one -> !one.name().equals(leader))
            .findAny()
            .orElseThrow();
    CLUSTER.nodes().pause(frozen.name());
    try (Socket call = promote(frozen.url(), "held", "")) {
      Thread.sleep(4_000);
      CLUSTER.nodes().resume(frozen.name());
      assertThat(statusOf(call)).isEqualTo("503");
    } finally {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> owner.client().send(Request.get("/ready").onlyTo(frozen.url())).succeeded());
    }
    assertThat(owner.client().get("/v1/models/held/history").get("moves")).isEmpty();
  }

  @Test
  void twoRollbacksAtOnceEndAsTheyWouldInTurn() {
    FurrowClient client = owner.client();
    for (int round = 0; round < 5; round++) {
      String name = "raced" + round;
      approve(name, "loan@v1:months", COUNT, "spend@v1:m");
      IntStream.rangeClosed(1, 3).forEach(version -> client.promote(name, Promotion.of(version)));
      IntStream.range(0, 30).forEach(key -> client.score(ScoreRequest.of(name, EntityKey.of(key))));

      List<CompletableFuture<Response>> both =
          Stream.of(node(1), node(2))
              .map(
                  url ->
                      client.sendAsync(
                          Request.post("/v1/models/" + name + "/rollback", Body.json(Map.of()))
                              .onlyTo(url)))
              .toList();

      assertThat(Futures.awaitAll(both))
          .extracting(Response::status)
          .containsExactlyInAnyOrder(200, 409);
      assertThat(client.resolve(name, "champion")).isEqualTo(2);
    }
  }

  @Test
  void aMoveThatNamesTheLastOneIsRefusedAfterAnother() {
    FurrowClient client = owner.client();
    approve("seen", COUNT, "spend@v1:m");
    client.promote("seen", Promotion.of(1));
    long canary = client.promote("seen", Promotion.of(2).withShare(0.05)).acceptedAt();
    long whole = client.promote("seen", Promotion.of(2).ifUnmovedSince(canary)).acceptedAt();

    Rollback back = Rollback.toPrevious().expecting(2);
    assertThatThrownBy(() -> client.rollback("seen", back.ifUnmovedSince(canary)))
        .hasMessageContaining("no move after");
    assertThatThrownBy(() -> client.promote("seen", Promotion.of(1).ifUnmovedSince(canary)))
        .hasMessageContaining("no move after");
    assertThatThrownBy(
            () ->
                client.post(
                    "/v1/models/seen/withdraw",
                    Map.of("alias", "champion", "unmoved_since", Times.format(canary))))
        .hasMessageContaining("no move after");
    assertThatThrownBy(() -> client.rollback("seen", back.ifUnmovedSince(whole + Times.DAY)))
        .hasMessageContaining("future");
    assertThat(cli.text("rollback", "seen", "--unmoved-since", Times.format(whole)))
        .contains("is now v1");
  }
}
