package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** No record ends a node or stops its topic, and only one that was meant as a row opens a gap. */
class HarmlessRecordsTest {
  @RegisterExtension
  static final KafkaCluster KAFKA =
      new KafkaCluster(
          TestCluster.of(LocalCluster.Options.defaults().nodes(1).jvmOptions(List.of("-Xmx192m"))));

  private final long hourAgo = Times.wallClock() - Times.HOUR;
  private final Event event = new Event(0, 0, hourAgo, 100);

  @Test
  void aBacklogThatUnpacksToFarMoreThanTheHeapIsRead() {
    String scan = ",\"scan\":\"" + " ".repeat(900_000) + "\"}";
    List<Event> events =
        IntStream.range(0, 400).mapToObj(id -> new Event(0, id, hourAgo, 1)).toList();
    try (TestTopic topic = KAFKA.topic("scans", 1)) {
      events.forEach(one -> topic.send(0, one.json().replace("}", scan)));
      try (Accounts accounts = KAFKA.reading(topic)) {
        accounts.awaitTotals(1, events);
      }
    }
  }

  @Test
  void severalSourcesReadOneTopicAndMaySkipRecordsWithoutTheirKey() {
    Owner owner = Owner.of(KAFKA.cluster);
    try (TestTopic topic = KAFKA.topic("auths", 1);
        FurrowClient client = owner.client()) {
      Map.of("cards", "card", "devices", "device", "pairs", "[card, device]")
          .forEach(
              (name, key) ->
                  owner.apply(
                      """
                      sources: [{name: NAME, team: cards, entity: %s, id: id, time: at, %s,
                                 complete_from: 2020-01-01T00:00:00Z, fields: {%s}}]
                      views: [{name: NAME, version: 1, team: cards, source: NAME, features: {n: {agg: count, window: 1d}}}]
                      """
                          .formatted(
                              key,
                              topic.stream(
                                  "event_time",
                                  key.contains("device")
                                      ? "skip_without_key: true, optional: [device]"
                                      : ""),
                              key.equals("device") ? "cores: long" : "")
                          .replace("NAME", name)));
      String auth = "{'id':%d,'at':'%s','card':7,'cores':%s}".replace('\'', '"');
      topic.send(0, auth.formatted(1, Times.format(hourAgo), "2,\"device\":\"a|b\""));
      topic.send(0, auth.formatted(2, Times.format(hourAgo), "\"many\",\"device\":null"));
      topic.send(0, auth.formatted(3, Times.format(hourAgo), "\"many\",\"device\":9"));
      topic.send(0, auth.formatted(4, Times.format(Times.wallClock()), "2"));

      ReadRequest read =
          ReadRequest.of(EntityKey.of(7), List.of("cards@v1:n", "devices@v1:n", "pairs@v1:n"))
              .withEntity("device", EntityKey.of("a|b"));
      // Only the last record, which has no device, can bring the devices' watermark so far.
      await().atMost(Duration.ofMinutes(1)).until(() -> client.read(read).lagMs() < 600_000);
      assertThat(client.read(read).values())
          .noneMatch(Reading.Value::degraded)
          .map(one -> one.value().asInt())
          .containsExactly(4, 1, 1);
      assertThat(client.get("/v1/rejects?target=devices").get("rejects"))
          .map(one -> one.get("entity").asString())
          .containsExactly("9");
      assertThat(client.get("/v1/rejects?target=pairs").get("rejects")).isEmpty();
    }
  }

  @Test
  void hugeRecordsAndHugeNumbersAreSetAside() {
    Map<String, Object> large =
        Map.of("compression.type", "zstd", "max.request.size", 1 << 26, "buffer.memory", 1 << 26);
    try (TestTopic topic = KAFKA.topic("huge", 1);
        Accounts accounts = KAFKA.reading(topic);
        KafkaProducer<byte[], byte[]> producer = KAFKA.broker().producer(large)) {
      for (int size : List.of(8 << 20, 60 << 20)) {
        Futures.await(producer.send(new ProducerRecord<>(topic.name, new byte[size])));
      }
      topic.send(0, "{\"_heartbeat\":1e99999999999}");
      topic.send(List.of(event));
      accounts.awaitTotals(1, List.of(event));
      assertThat(accounts.rejects()).hasSize(3);
      assertThat(accounts.rejects().at("/1/reason").asString()).contains("limit of 8 MiB");
      assertThat(accounts.replay().path("remaining").asInt()).isEqualTo(3);
    }
  }

  @Test
  void aRecordThatUnpacksToMoreThanTheHeapIsSetAside() {
    int size = 200 << 20;
    Map<String, Object> large =
        Map.of(
            "compression.type", "zstd", "max.request.size", 2 * size, "buffer.memory", 2L * size);
    try (TestTopic topic = KAFKA.topic("giant", 1);
        Accounts accounts = KAFKA.reading(topic);
        KafkaProducer<byte[], byte[]> producer = KAFKA.broker().producer(large)) {
      Futures.await(producer.send(new ProducerRecord<>(topic.name, new byte[size])));
      topic.send(List.of(event));
      accounts.awaitTotals(1, List.of(event));
      assertThat(accounts.rejects().at("/0/reason").asString()).contains("limit of 8 MiB");
    }
  }

  @Test
  void manyLongListsOfRejectsFitTheHeap() {
    try (TestTopic topic = KAFKA.topic("spoilt", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      topic.sendDated(0, hourAgo, Collections.nCopies(10_001, "garbage ".repeat(90)));
      accounts.awaitCaughtUp();
      Request list =
          Request.get("/v1/rejects?target=spoilt&limit=10000").withTimeout(Duration.ofMinutes(3));

      Futures.awaitAll(
          IntStream.range(0, 12)
              .mapToObj(
                  _ ->
                      accounts
                          .client
                          .sendAsync(list)
                          .thenAccept(
                              answer -> {
                                JsonNode listing = answer.orThrow().json();
                                assertThat(listing.get("rejects").size()).isEqualTo(10_000);
                                assertThat(listing.at("/rejects/9999/offset").asInt())
                                    .isEqualTo(9_999);
                                assertThat(listing.get("more").asBoolean()).isTrue();
                              }))
              .toList());
    }
  }

  @Test
  void anUnlistedProducersHeartbeatsOpenNoGap() {
    try (TestTopic topic = KAFKA.topic("unlisted", 1);
        Accounts accounts = KAFKA.reading(topic, "{producers: [a]}", "")) {
      IntStream.range(0, 20).forEach(_ -> topic.heartbeat(0, hourAgo, "b"));
      topic.heartbeat(0, hourAgo, "a");
      accounts.awaitWatermark(hourAgo);
      assertThat(accounts.client.get("/v1/gaps?target=unlisted").path("gaps")).isEmpty();
    }
  }

  @Test
  void badRecordsFromBeforeATableAreNoGapButNewOnesWithAWrongClockAre() {
    try (TestTopic topic = KAFKA.topic("aged", 1)) {
      long longAgo = hourAgo - 2 * Times.DAY;
      topic.sendDated(0, longAgo, Collections.nCopies(30, "garbage"));
      try (Limits limits =
          new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("caught_up", ""))) {
        limits.awaitCaughtUp();
        assertThat(limits.client.get("/v1/gaps?target=aged@v1").path("gaps")).isEmpty();

        topic.sendDated(0, longAgo, Collections.nCopies(30, "garbage"));
        limits.awaitCaughtUp();
        assertThat(limits.client.get("/v1/gaps?target=aged@v1").path("gaps")).isNotEmpty();
      }
    }
  }

  @Test
  void aKeyedTopicThatIsRecreatedWithFewerPartitionsIsFreshAgain() {
    try (TestTopic topic = KAFKA.topic("shrunk", 4);
        Accounts accounts = KAFKA.reading(topic, "caught_up", "keyed_by_entity: true");
        Admin admin = KAFKA.broker().admin()) {
      accounts.awaitCaughtUp();
      accounts.register("strict");
      accounts.promote("strict");
      Futures.await(admin.deleteTopics(List.of(topic.name)).all());
      accounts.awaitProblem("does not exist");
      long deleted = accounts.now();
      KAFKA.topic(topic.name, 1).close();
      accounts.assertGapOnceCaughtUp();
      JsonNode gap = accounts.client.get("/v1/gaps?target=shrunk").at("/gaps/0");
      accounts.client.post("/v1/gaps/" + gap.path("id") + "/accept", Map.of("reason", "empty"));

      eventually().until(() -> accounts.now() > deleted + 5 * Times.SECOND);
      for (int borrower : List.of(0, 1, 2, 3, 4, 5)) {
        eventually()
            .untilAsserted(() -> assertThat(accounts.score("strict", borrower).score()).isZero());
      }
    }
  }

  @Test
  void aRetiredSourceLeavesItsTopicAndLosesNothingIfItReturns() {
    Owner owner = Owner.of(KAFKA.cluster);
    try (TestTopic topic = KAFKA.topic("taps", 1);
        FurrowClient client = owner.client()) {
      String source =
          "sources: [{name: %s, team: cards, entity: phone, id: id, time: at, retired: %s, "
              + topic.stream("caught_up", "")
              + "}]";
      IntConsumer send =
          id ->
              topic.send(
                  0,
                  "{\"phone\":1,\"id\":%d,\"at\":\"%s\"}"
                      .formatted(id, Times.format(Times.wallClock())));
      ToIntFunction<String> rows =
          target ->
              client.post("/v1/history", Map.of("entity", 1, "target", target)).get("rows").size();
      owner.apply(source.formatted("old", false));
      send.accept(1);
      await().atMost(Duration.ofMinutes(1)).until(() -> rows.applyAsInt("old") == 1);
      owner.apply(source.formatted("old", true));
      owner.apply(source.formatted("witness", false));
      await().atMost(Duration.ofMinutes(1)).until(() -> rows.applyAsInt("witness") == 1);
      send.accept(2);
      await()
          .atMost(Duration.ofMinutes(1))
          .during(Duration.ofSeconds(1))
          .until(() -> rows.applyAsInt("witness") == 2);
      assertThat(rows.applyAsInt("old")).isOne();
      owner.apply(source.formatted("old", false));
      await().atMost(Duration.ofMinutes(1)).until(() -> rows.applyAsInt("old") == 2);
    }
  }
}
