package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.Json;
import dev.furrow.local.LocalCluster;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Neither an expired token nor an old identity folder lets anyone in. */
class LapsedRightsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private final LocalCluster nodes = CLUSTER.nodes();
  @AutoClose private final FurrowClient admin = Owner.of(CLUSTER).client();

  @Test
  void aTokenThatHasExpiredByTheClocksIsRefusedThoughTheClustersTimeHasNotFollowed() {
    Object order =
        Map.of("name", "brief", "team", "cards", "roles", List.of("reader"), "expires", "30m");
    String brief = admin.post("/v1/tokens", order).path("token").asString();
    assertThat(statusWith(brief)).isEqualTo(200);

    restart("-Dfurrow.clockSkewSeconds=3600");
    assertThat(statusWith(brief)).isEqualTo(503);

    restart();
    await().atMost(Duration.ofMinutes(1)).until(() -> statusWith(brief) == 200);
  }

  @Test
  void theIdentityFolderAndAGuessedKeyDoNotGiveATokensSecret() throws GeneralSecurityException {
    Object order = Map.of("name", "deploy", "team", "cards", "roles", List.of("administrator"));
    Request create = Request.post("/v1/tokens", Body.json(order)).withIdempotencyKey("deploy");
    String secret = admin.send(create).orThrow().json().path("token").asString();

    assertThat(admin.send(create).orThrow().json().path("token").asString()).isEqualTo(secret);
    assertThat(statusWith(secret)).isEqualTo(200);
    JsonNode identity = Json.MAPPER.readTree(nodes.identityFolder().resolve("identity.json"));
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(
        new SecretKeySpec(identity.required("secret").asString().getBytes(UTF_8), "HmacSHA256"));
    byte[] guess = mac.doFinal("token\nadmin\ndeploy\ndeploy".getBytes(UTF_8));
    assertThat(
            statusWith("furrow_" + Base64.getUrlEncoder().withoutPadding().encodeToString(guess)))
        .isEqualTo(401);
  }

  private void restart(String... options) {
    nodes.kill("n1");
    nodes.launch("n1", options);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> statusWith(nodes.token()) == 200);
  }

  private int statusWith(String token) {
    String url = nodes.urls().getFirst();
    try (FurrowClient client = FurrowClient.connect(url, token)) {
      return client.send(Request.get("/v1/whoami").onlyTo(URI.create(url))).status();
    }
  }
}
