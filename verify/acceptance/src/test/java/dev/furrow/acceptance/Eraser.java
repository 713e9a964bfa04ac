package dev.furrow.acceptance;

import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import java.time.Duration;
import java.util.Map;

/** What an administrator does to have a borrower gone. */
record Eraser(FurrowClient client) {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  void erase(Object borrower) {
    client.post(
        "/v1/erasures",
        Map.of("entity_type", "borrower", "entity", borrower, "reason", "a letter"));
  }

  void nightly() {
    client.send(Request.post("/v1/nightly", Body.json(Map.of())).withTimeout(PATIENCE)).orThrow();
  }

  /** Returns once the erasure shows as purged. */
  void purge(Object borrower) {
    erase(borrower);
    await("the purge")
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(500))
        .ignoreExceptions()
        .until(
            () -> {
              nightly();
              return client.get("/v1/erasures").at("/erasures/0/state").asString().equals("purged");
            });
  }
}
