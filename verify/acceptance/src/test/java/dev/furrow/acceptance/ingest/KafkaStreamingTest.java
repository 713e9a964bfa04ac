package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static dev.furrow.acceptance.ingest.Accounts.lines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.acceptance.ingest.Accounts.Totals;
import dev.furrow.client.FurrowPartitioner;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a topic's records and silences mean, against a real broker. */
class KafkaStreamingTest {
  @RegisterExtension static final KafkaCluster KAFKA = new KafkaCluster(3);

  /** Where Kafka's partitioner puts these borrowers in a topic of two partitions. */
  private static final int IN_PARTITION_0 = 0;

  private static final int IN_PARTITION_1 = 1;

  private static final int BORROWERS = 60;

  private final long hourAgo = Times.wallClock() - Times.HOUR;

  private Event event(long id) {
    return new Event(0, id, hourAgo + id, 100);
  }

  @Test
  void eventTimeFollowsTheSlowestPartitionAndNothingMasksIt() {
    try (TestTopic topic = KAFKA.topic("busy", 2);
        Accounts accounts = KAFKA.reading(topic, "event_time", "")) {
      topic.send(0, event(10).json());
      topic.send(1, new Event(0, 1, Times.wallClock() + 30 * Times.MINUTE, 1).json());
      topic.send(1, event(5).json());
      accounts.client.write("busy", lines(List.of(event(20))));
      accounts.awaitWatermark(hourAgo + 5);

      topic.heartbeat(1, hourAgo + 30, "any");
      accounts.awaitWatermark(hourAgo + 10);
      accounts.client.heartbeat("busy", hourAgo + 40);
      accounts.awaitWatermark(hourAgo + 40);
    }
  }

  @Test
  void everyProducerMustReachEveryPartition() {
    try (TestTopic topic = KAFKA.topic("named", 2);
        Accounts accounts = KAFKA.reading(topic, "{producers: [a, b]}", "")) {
      topic.heartbeatEverywhere(hourAgo + 30, "a");
      topic.heartbeat(0, hourAgo + 20, "b");
      topic.heartbeat(1, hourAgo + 10, "b");
      topic.send(1, event(50).json());
      accounts.awaitTotals(1, List.of(event(50)));
      accounts.awaitWatermark(hourAgo + 10);
      topic.heartbeatEverywhere(hourAgo + 40, "b");
      accounts.awaitWatermark(hourAgo + 30);
    }
  }

  @Test
  void caughtUpWaitsForAnOpenTransactionAndSkipsAnAbortedOne() {
    try (TestTopic topic = KAFKA.topic("quiet", 1);
        Accounts accounts = KAFKA.reading(topic);
        KafkaProducer<byte[], byte[]> producer =
            KAFKA.broker().producer(Map.of("transactional.id", "t"))) {
      producer.initTransactions();
      long idle = accounts.now();
      eventually().until(() -> accounts.watermark() > idle);

      producer.beginTransaction();
      Futures.await(producer.send(topic.record(event(1))));
      topic.send(0, event(2).json());
      long blocked = Times.wallClock();
      eventually().until(() -> accounts.now() > blocked + 2 * Times.SECOND);
      assertThat(accounts.watermark()).isLessThan(blocked + Times.SECOND);
      assertThat(accounts.totals(0).count()).isZero();

      producer.abortTransaction();
      long released = accounts.now();
      eventually().until(() -> accounts.watermark() > released);
      assertThat(accounts.totals(0)).isEqualTo(Totals.of(List.of(event(2))));
    }
  }

  private List<Event> eventsOfAll(long id) {
    return IntStream.range(0, BORROWERS)
        .mapToObj(one -> new Event(one, id, hourAgo + id, 1))
        .toList();
  }

  private static int rangeOf(int borrower, int partitions) {
    return FurrowPartitioner.partitionOf(EntityKey.of(borrower), partitions);
  }

  private static void promoteStrict(TestTopic topic, Accounts accounts) {
    eventually()
        .untilAsserted(
            () -> {
              topic.heartbeatEverywhere(Times.wallClock(), "any");
              accounts.promote("strict");
            });
  }

  private static void awaitSeconds(Accounts accounts, int seconds) {
    long until = accounts.now() + seconds * Times.SECOND;
    eventually().until(() -> accounts.now() > until);
  }

  /** The shards that were left out must neither miss a record, nor look for those that are gone. */
  @ParameterizedTest
  @ValueSource(strings = {"stray", "reject", "growth", "undeclared"})
  void aTopicThatGivesUpItsRangesLosesNothing(String cause) {
    try (TestTopic topic = new TestTopic(KAFKA.broker(), "ranged_" + cause, 5, true);
        Accounts accounts = KAFKA.reading(topic, "caught_up", TestTopic.RANGED);
        Admin admin = Admin.create(Map.of("bootstrap.servers", KAFKA.broker().address()))) {
      accounts.awaitCaughtUp();
      awaitSeconds(accounts, 1);
      List<Event> sent = new ArrayList<>(eventsOfAll(1));
      topic.send(sent);
      accounts.awaitCaughtUp();
      for (int partition = 0; partition < 5; partition++) {
        var all =
            Map.of(new TopicPartition(topic.name, partition), RecordsToDelete.beforeOffset(-1));
        Futures.await(admin.deleteRecords(all).all());
      }
      assertThat(accounts.table().at("/kafka/problems")).isEmpty();

      int elsewhere = (rangeOf(0, 5) + 2) % 5;
      switch (cause) {
        case "stray" -> {
          sent.add(event(2));
          topic.send(elsewhere, event(2).json());
        }
        case "reject" -> topic.send(elsewhere, event(2).json().replace("1.00}", "\"x\"}"));
        case "growth" ->
            Futures.await(
                admin.createPartitions(Map.of(topic.name, NewPartitions.increaseTo(7))).all());
        default -> accounts.define(topic.stream("caught_up", ""));
      }
      if (!cause.equals("undeclared")) {
        accounts.awaitProblem(TestTopic.RANGED);
      }
      topic.send(eventsOfAll(3));
      sent.addAll(eventsOfAll(3));
      awaitSeconds(accounts, 2);
      accounts.awaitCaughtUp();

      assertThat(accounts.gaps()).isEmpty();
      assertThat(accounts.totalsOfAll(BORROWERS)).isEqualTo(Totals.of(sent));
      assertThat(accounts.marked(BORROWERS)).hasSize(cause.equals("reject") ? 1 : 0);
      assertThat(
              accounts
                  .client
                  .post("/v1/history", Map.of("entity", 0, "target", topic.name))
                  .path("rows"))
          .hasSize(cause.equals("stray") ? 3 : 2);
    }
  }

  @Test
  void aRangedTopicsLaggingPartitionCountsForEveryoneSinceItMayHoldAStray() {
    int own = rangeOf(0, 2);
    try (TestTopic topic = new TestTopic(KAFKA.broker(), "ranged_lag", 2, true);
        Accounts accounts = KAFKA.reading(topic, "caught_up", TestTopic.RANGED);
        KafkaProducer<byte[], byte[]> blocker =
            KAFKA.broker().producer(Map.of("transactional.id", "blocker"))) {
      blocker.initTransactions();
      accounts.register("strict");
      topic.send(own, event(1).json());
      eventually().untilAsserted(() -> accounts.promote("strict"));
      awaitSeconds(accounts, 7); // By now, only floors can have kept the shards current.
      var fresh = accounts.score("strict", 0);
      assertThat(fresh.degraded()).isFalse();

      blocker.beginTransaction();
      Futures.await(blocker.send(new ProducerRecord<>(topic.name, 1 - own, null, new byte[1])));
      topic.send(1 - own, event(2).json());
      awaitSeconds(accounts, 6);
      assertThat(accounts.totals(0).count()).isOne();
      assertThatThrownBy(() -> accounts.score("strict", 0)).hasMessageContaining("behind");
      long lagging = accounts.now();

      blocker.abortTransaction();
      accounts.awaitCaughtUp();
      assertThat(accounts.totals(0).count()).isEqualTo(2);
      var again = ScoreRequest.of(fresh.model(), EntityKey.of(0));
      assertThat(accounts.client.score(again.replaying(fresh.asOf())).degraded()).isFalse();
      assertThat(accounts.client.score(again.replaying(lagging)).degraded()).isTrue();
    }
  }

  /** Until then, the lagging partition may hold anyone's records from before the declaration. */
  @ParameterizedTest
  @ValueSource(strings = {"late", "again"})
  void everyPartitionCountsUntilItIsReadPastTheDeclaration(String when) {
    String line = "keyed_by_entity: true";
    int own = 0;
    try (TestTopic topic = KAFKA.topic("declared_" + when, 2);
        Accounts accounts = KAFKA.reading(topic, "event_time", when.equals("late") ? "" : line)) {
      topic.heartbeatEverywhere(Times.wallClock() - 5 * Times.MINUTE, "any");
      accounts.register("tolerant");
      eventually().untilAsserted(() -> accounts.promote("tolerant"));
      if (when.equals("again")) {
        topic.send(1 - own, new Event(IN_PARTITION_0, 1, hourAgo, 1).json());
        accounts.awaitProblem("keyed_by_entity");
        awaitSeconds(accounts, 1);
        accounts.define(topic.stream("event_time", ""));
      }
      accounts.define(topic.stream("event_time", line));
      awaitSeconds(accounts, 1);
      topic.send(own, new Event(IN_PARTITION_0, 2, Times.wallClock(), 1).json());
      topic.heartbeat(own, Times.wallClock(), "any");
      awaitSeconds(accounts, 1);
      assertThat(accounts.score("tolerant", IN_PARTITION_0).degraded()).isTrue();

      topic.heartbeat(1 - own, Times.wallClock(), "any");
      eventually()
          .untilAsserted(
              () -> {
                topic.heartbeat(own, Times.wallClock(), "any");
                assertThat(accounts.score("tolerant", IN_PARTITION_0).degraded()).isFalse();
              });
      if (when.equals("again")) {
        accounts.register("strict");
        promoteStrict(topic, accounts);
        awaitSeconds(accounts, 6); // So that the other partition lags once more.
        eventually()
            .untilAsserted(
                () -> {
                  topic.heartbeat(own, Times.wallClock(), "any");
                  assertThat(accounts.score("strict", IN_PARTITION_0).degraded()).isTrue();
                  assertThat(accounts.score("strict", IN_PARTITION_0).lagMs())
                      .isLessThanOrEqualTo(5_000);
                  List<String> total = List.of(accounts.name + "_totals@v1:total");
                  JsonNode read =
                      accounts.client.post(
                          "/v1/read", Map.of("entity", IN_PARTITION_0, "features", total));
                  assertThat(read.has("degraded")).isTrue();
                  assertThat(read.required("lag_ms").asLong()).isLessThanOrEqualTo(5_000);
                });
      }
    }
  }

  @Test
  void aKeyedTopicRefusesOnlyTheLaggingPartitionsBorrowers() {
    try (TestTopic topic = KAFKA.topic("keyed", 2);
        Accounts accounts = KAFKA.reading(topic, "event_time", "keyed_by_entity: true")) {
      accounts.register("strict");
      topic.send(
          List.of(
              new Event(IN_PARTITION_0, 1, hourAgo, 1), new Event(IN_PARTITION_1, 2, hourAgo, 1)));
      promoteStrict(topic, accounts);
      eventually()
          .untilAsserted(
              () -> {
                topic.heartbeat(0, Times.wallClock(), "any");
                assertThatThrownBy(() -> accounts.score("strict", IN_PARTITION_1))
                    .isInstanceOfSatisfying(
                        FurrowException.class,
                        e -> assertThat(e.code()).isEqualTo(ErrorCode.STALE));
                assertThat(accounts.score("strict", IN_PARTITION_0).degraded()).isTrue();
                assertThat(accounts.score("strict", IN_PARTITION_0).lagMs())
                    .isLessThanOrEqualTo(5_000);
                List<String> total = List.of(accounts.name + "_totals@v1:total");
                JsonNode read =
                    accounts.client.post(
                        "/v1/read", Map.of("entity", IN_PARTITION_0, "features", total));
                assertThat(read.has("degraded")).isTrue();
                assertThat(read.required("lag_ms").asLong()).isLessThanOrEqualTo(5_000);
              });
      assertThat(accounts.table().at("/kafka/problems")).isEmpty();

      topic.send(1, new Event(IN_PARTITION_0, 3, hourAgo, 1).json());
      accounts.awaitProblem("keyed_by_entity");
      eventually()
          .until(() -> accounts.client.get("/v1/audit").toString().contains("distrust_keying"));
      long sent = Times.wallClock();
      topic.heartbeat(0, sent, "any");
      eventually().until(() -> accounts.now() > sent + Times.SECOND);
      assertThatThrownBy(() -> accounts.score("strict", IN_PARTITION_0))
          .hasMessageContaining("behind");
    }
  }

  @Test
  void aMisplacedRecordThatIsUnreadMarksItsEntitysScore() {
    try (TestTopic topic = KAFKA.topic("astray", 2);
        Accounts accounts = KAFKA.reading(topic, "caught_up", "keyed_by_entity: true");
        var holder = KAFKA.broker().producer(Map.of("transactional.id", topic.name))) {
      accounts.register("tolerant");
      accounts.awaitCaughtUp();
      accounts.promote("tolerant");
      holder.initTransactions();
      holder.beginTransaction();
      Futures.await(holder.send(topic.record(new Event(IN_PARTITION_1, 1, hourAgo, 1))));
      topic.send(1, new Event(IN_PARTITION_0, 2, hourAgo, 1).json());
      awaitSeconds(accounts, 7);
      await()
          .atMost(Duration.ofSeconds(10))
          .during(Duration.ofSeconds(5))
          .untilAsserted(
              () ->
                  assertThat(accounts.score("tolerant", IN_PARTITION_0).degraded())
                      .as("a misplaced record waits")
                      .isTrue());
      List<String> earlier = List.of(accounts.name + "_totals@v1:total ago 30m");
      assertThat(
              accounts
                  .client
                  .post("/v1/read", Map.of("entity", IN_PARTITION_0, "features", earlier))
                  .has("degraded"))
          .as("it is dated before that time too")
          .isTrue();
    }
  }

  @Test
  void badRecordsAreQuarantinedAndReplayedOnceTheDefinitionReadsThem() {
    try (TestTopic topic = KAFKA.topic("mixed", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      Event early = new Event(0, 9, Times.wallClock() + Times.HOUR + 6 * Times.SECOND, 700);
      topic.send(0, "not json");
      topic.send(0, event(1).json().replace(":1.00", ":1.005"));
      topic.send(0, (byte[]) null);
      topic.send(0, " ".repeat(5_000) + early.json());
      topic.send(0, event(2).json().replace("}", ",\"branch\":7}"));
      accounts.awaitTotals(1, List.of(event(2)));

      JsonNode rejects = accounts.rejects();
      assertThat(rejects)
          .extracting(reject -> reject.path("offset").asInt())
          .containsExactly(0, 1, 2, 3);
      assertThat(rejects.at("/0/value").asString()).isEqualTo("not json");
      assertThat(rejects.at("/1/reason").asString()).contains("field 'amount'");
      assertThat(accounts.table().at("/kafka/undeclared_fields").toString()).contains("branch");

      eventually()
          .pollInterval(Duration.ofMillis(500))
          .until(() -> accounts.replay().path("replayed").asInt() == 1);
      assertThat(accounts.rejects()).hasSize(3);
      assertThat(
              Accounts.totals(
                  accounts.client.read(accounts.reading(0).withEventTime(early.time()))))
          .isEqualTo(Totals.of(List.of(event(2), early)));
    }
  }

  @Test
  void anEventOlderThanTheOriginIsRefusedHoweverItComes() {
    String origin = "origin: " + Times.format(hourAgo) + ", ";
    try (TestTopic topic = KAFKA.topic("founded", 1);
        Accounts accounts =
            new Accounts(KAFKA.cluster, topic.name, origin + topic.stream("caught_up", ""))) {
      List<Event> older = List.of(new Event(0, 9, hourAgo - 1, 700));
      assertThatThrownBy(() -> accounts.client.write("founded", lines(older)))
          .hasMessageContainingAll("field 'at'", "before the source's origin");
      Load load =
          accounts.client.begin(LoadRequest.load("founded", new TimeRange(hourAgo - 5, hourAgo)));
      assertThatThrownBy(() -> load.stage(lines(older)))
          .hasMessageContaining("before the source's origin");

      topic.send(0, older.getFirst().json());
      topic.send(0, event(0).json());
      accounts.awaitTotals(1, List.of(event(0)));
      assertThat(
              accounts.client.get("/v1/rejects?target=founded").at("/rejects/0/reason").asString())
          .contains("before the source's origin");
    }
  }

  @Test
  void aFloodOfLargeBadRecordsDoesNotBlockTheEventBehindIt() {
    try (TestTopic topic = KAFKA.topic("flooded", 1)) {
      IntStream.range(0, 80).forEach(_ -> topic.send(0, "x ".repeat(450_000)));
      topic.send(0, event(1).json());
      try (Accounts accounts = KAFKA.reading(topic)) {
        acceptGap(accounts, "rejects");
        accounts.awaitTotals(1, List.of(event(1)));
        assertThat(accounts.replay().path("remaining").asInt()).isEqualTo(80);
      }
    }
  }

  @Test
  void startFromLatestSkipsOldRecordsButNotThoseOfANewPartition() {
    try (TestTopic topic = KAFKA.topic("growing", 1);
        Admin admin = KAFKA.broker().admin()) {
      topic.send(0, event(1).json());
      long sent = Times.wallClock();
      eventually().until(() -> Times.wallClock() > sent + Times.SECOND);
      assertThatThrownBy(() -> KAFKA.reading(topic, "caught_up", "start_from: latest"))
          .hasMessageContaining("start_from is later than complete_from");
      try (Accounts accounts = new Accounts(KAFKA.cluster, topic.name, "watermark: caught_up")) {
        accounts.define(topic.stream("caught_up", "start_from: latest"));
        topic.send(0, event(2).json());
        acceptGap(accounts, "skipped");
        accounts.awaitTotals(1, List.of(event(2)));
        Futures.await(admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(2))).all());
        topic.send(1, event(3).json());
        accounts.awaitTotals(1, List.of(event(2), event(3)));
      }
    }
  }

  @Test
  void whatRetentionLeftIsReadBehindTheLoadThatFillsItsGap() {
    try (TestTopic topic = KAFKA.topic("expired", 1);
        Admin admin = KAFKA.broker().admin()) {
      List<Event> ledger = List.of(event(1), event(2), event(3));
      topic.send(ledger);
      TopicPartition partition = new TopicPartition("expired", 0);
      Futures.await(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(2))).all());
      try (Accounts accounts = new Accounts(KAFKA.cluster, topic.name, "watermark: caught_up")) {
        loadUpToNow(accounts, ledger);
        accounts.define(topic.stream("caught_up", ""));
        long defined = accounts.now();
        eventually().until(() -> accounts.watermark() > defined);
        assertThat(accounts.table().path("hidden_rows").asLong())
            .as("the record that the broker still had was read, behind the load")
            .isEqualTo(1);

        loadUpToNow(accounts, ledger);
        Event later = new Event(0, 4, accounts.now(), 100);
        topic.send(0, later.json());
        accounts.awaitTotals(1, List.of(event(1), event(2), event(3), later));
      }
    }
  }

  @Test
  void aRecreatedTopicThatGoesByEventTimeWaitsForALoadOfWhatMayBeLost() {
    try (TestTopic topic = KAFKA.topic("reborn", 1);
        Accounts accounts = KAFKA.reading(topic, "event_time", "");
        Admin admin = KAFKA.broker().admin()) {
      topic.send(0, event(1).json());
      accounts.awaitWatermark(event(1).time());
      Futures.await(admin.deleteTopics(List.of("reborn")).all());
      accounts.awaitProblem("does not exist");
      try (TestTopic again = KAFKA.topic("reborn", 1)) {
        eventually().until(() -> !gaps(accounts).isEmpty());
        assertThat(gaps(accounts).at("/0/cause").asString()).isEqualTo("recreated");
        assertThat(accounts.watermark()).isEqualTo(event(1).time());
        assertThat(accounts.client.read(accounts.reading(0)).values())
            .allMatch(value -> value.status() == Reading.Status.NOT_AVAILABLE);

        loadUpToNow(accounts, List.of(event(1), event(2)));
        eventually().until(() -> accounts.table().at("/kafka/problems").isEmpty());
        Event later = new Event(0, 3, accounts.now(), 100);
        again.send(0, later.json());
        accounts.awaitTotals(1, List.of(event(1), event(2), later));
      }
    }
  }

  private void loadUpToNow(Accounts accounts, List<Event> events) {
    TimeRange range = new TimeRange(hourAgo - 2 * Times.DAY, accounts.now());
    Load load = accounts.client.begin(LoadRequest.load(accounts.name, range));
    load.stage(lines(events));
    load.publish();
  }

  private static JsonNode gaps(Accounts accounts) {
    return accounts.client.get("/v1/gaps?target=" + accounts.name).path("gaps");
  }

  /** Totals are given only once the gap is accepted. */
  private static void acceptGap(Accounts accounts, String cause) {
    eventually().until(() -> !gaps(accounts).isEmpty());
    JsonNode gap = gaps(accounts).get(0);
    assertThat(gap.path("cause").asString()).isEqualTo(cause);
    accounts.client.post("/v1/gaps/" + gap.path("id") + "/accept", Map.of("reason", "not needed"));
  }

  @Test
  void aReplayLeavesTheProducersOwnRepairAlone() {
    try (TestTopic topic = KAFKA.topic("repaired", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      Event repair = new Event(0, 1, hourAgo, 250);
      List<Event> zoneless = List.of(new Event(0, 1, hourAgo, 100), event(2), event(3));
      zoneless.forEach(event -> topic.send(0, event.json().replace("Z", "")));
      topic.send(List.of(repair, event(2)));
      accounts.awaitTotals(1, List.of(repair, event(2)));

      accounts.define(topic.stream("caught_up", "") + ", time_zone: UTC");
      JsonNode outcome = accounts.replay();
      assertThat(outcome.path("replayed").asInt()).isEqualTo(2);
      assertThat(outcome.path("conflicting").asInt()).isEqualTo(1);
      accounts.awaitTotals(1, List.of(repair, event(2), event(3)));

      accounts.replayOverwriting();
      accounts.awaitTotals(1, zoneless);
    }
  }
}
