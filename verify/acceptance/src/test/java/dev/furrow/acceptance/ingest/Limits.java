package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * A stored view with an amount and a note, for tests of what a topic does to one borrower's row.
 */
final class Limits implements AutoCloseable {
  final FurrowClient client;
  final String target;
  private final String name;
  private final String completeFrom;
  private boolean hasWholeDeletions = true;

  /** {@code stream} is the view's YAML for its watermark and topic, on one line. */
  Limits(TestCluster cluster, String name, long completeFrom, String stream) {
    client = FurrowClient.connect(cluster.nodes().urls().getFirst(), cluster.nodes().token());
    this.name = name;
    this.completeFrom = Times.format(completeFrom);
    target = name + "@v1";
    define(stream);
  }

  static String row(int borrower, long time, String members) {
    return "{'borrower':%d,'at':'%s',%s}"
        .formatted(borrower, Times.format(time), members)
        .replace('\'', '"');
  }

  /** Borrower 0 is a real one until this is called. */
  void expectPlaceholders(String stream) {
    hasWholeDeletions = false;
    define(stream);
  }

  void define(String stream) {
    client.apply(
        Map.of(
            "view.yaml",
            "views: [{name: %s, version: 1, team: cards, entity: borrower, time: at, feed: stream, complete_from: %s, features: {note: string, amount: long}, optional: [note], whole_deletions: %s, %s}]"
                .formatted(name, completeFrom, hasWholeDeletions, stream)));
  }

  Reading.Value amount() {
    return amount(0);
  }

  Reading.Value amount(int borrower) {
    return client.read(reading(borrower)).values().getFirst();
  }

  Reading.Value amountAt(long eventTime) {
    return client.read(reading(0).withEventTime(eventTime)).values().getFirst();
  }

  /** The cluster's time, which may be behind the wall clock. */
  long now() {
    return client.read(reading(0)).asOf();
  }

  JsonNode table() {
    return client.get("/v1/tables/" + target);
  }

  void awaitCaughtUp() {
    long moment = Times.wallClock();
    eventually().until(() -> Times.parse(table().path("watermark").asString("")) > moment);
  }

  /** Replays, and expects no reject to be left. */
  void replayAll() {
    JsonNode outcome = client.post("/v1/rejects/replay", Map.of("target", target));
    assertThat(outcome.path("remaining").asInt()).isZero();
    closeGaps();
  }

  /** A rejected deletion of borrower 0 opens one, since that may be Debezium's placeholder. */
  void closeGaps() {
    for (JsonNode gap : client.get("/v1/gaps?target=" + target).path("gaps")) {
      client.post("/v1/gaps/" + gap.path("id") + "/close", Map.of("reason", "replayed"));
    }
    awaitCaughtUp();
  }

  private ReadRequest reading(int borrower) {
    return ReadRequest.of(EntityKey.of(borrower), List.of(target + ":amount"));
  }

  @Override
  public void close() {
    client.close();
  }
}
