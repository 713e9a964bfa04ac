package dev.furrow.acceptance.models;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Feast's and the inference protocol's callers say more than a key and values. A move heeds it. */
class ProtocolCallersTest extends ModelFixture {
  @Test
  void theKeysColumnOutlastsAMoveToOrFromAVersionThatReadsOnlyInputs() {
    String feast = "{\"feature_service\": \"keys\", \"entities\": {\"%s\": [1], \"term\": [36]}}";
    String tensors =
        """
        {"inputs": [{"name": "borrower", "data": [1]}, {"name": "term", "data": [36]}]}""";
    owner.promote("keys", model("loan@v1:months"));
    post("/get-online-features", feast.formatted("entity"));

    owner.promote("keys", model("spend@v1:n"));
    post("/get-online-features", feast.formatted("entity"));

    cli.text("rollback", "keys");
    post("/get-online-features", feast.formatted("borrower"));
    assertThat(post("/v2/models/keys/infer", tensors).at("/outputs/0/data/0").asInt())
        .isEqualTo(36);
  }

  private static JsonNode post(String path, String body) {
    return send(path, body).orThrow().json();
  }

  private static Response send(String path, String body) {
    return owner
        .client()
        .send(Request.post(path, new Body("application/json", body.getBytes(UTF_8))));
  }
}
