package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.local.KafkaBroker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * One history is posted whole to a source, and reaches its twin through a topic that loses some.
 */
class StreamedTwinsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);
  @AutoClose private static KafkaBroker broker;

  private static final int BORROWERS = 6;
  private static final String MARKED = "marked";

  private enum Loss {
    EXPIRED,
    NONE,
    SPOILT
  }

  private int files;

  @BeforeAll
  static void startBroker() {
    broker = KafkaBroker.start(CLUSTER.dir().resolve("broker"));
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("furrow.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachPlainScoreScoreSetAndTrainingRowIsTheTwins(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Loss loss = Loss.values()[seed % Loss.values().length];
    try (TestTopic topic = new TestTopic(broker, "lossy" + seed, 1);
        Accounts lossy = new Accounts(CLUSTER, topic.name, topic.stream("caught_up", ""));
        Accounts whole = new Accounts(CLUSTER, "whole" + seed, "watermark: caught_up")) {
      List<Event> kept = events(random, 0, 40, BORROWERS, whole.now());
      List<Event> lost = events(random, 40, 3, BORROWERS - 1, whole.now());
      topic.send(kept);
      whole.client.write(whole.name, Accounts.lines(kept));
      lossy.awaitCaughtUp();
      promote(whole);
      promote(lossy);

      whole.client.write(whole.name, Accounts.lines(lost));
      switch (loss) {
        case NONE -> topic.send(lost);
        case SPOILT ->
            lost.forEach(event -> topic.send(0, event.json().replaceAll("[0-9.]+}", "\"much\"}")));
        case EXPIRED -> expire(lost, kept.size(), topic, lossy);
      }
      lossy.awaitCaughtUp();
      for (JsonNode gap : lossy.gaps()) {
        assertThat(score(lossy, 0)).isEqualTo(MARKED);
        lossy.client.post("/v1/gaps/" + gap.get("id") + "/accept", Map.of("reason", "expired"));
      }

      // Lag marks too, so what has lost nothing need only become plain.
      List<String> truth =
          eventually().pollInSameThread().until(() -> answers(whole), all -> !all.contains(MARKED));
      assertThat(truth).hasSize(3 * BORROWERS).doesNotContain(MARKED);
      eventually()
          .pollInSameThread()
          .until(
              () -> {
                List<String> given = answers(lossy);
                assertThat(given)
                    .zipSatisfy(truth, (one, twin) -> assertThat(one).isIn(twin, MARKED));
                return IntStream.range(0, given.size())
                    .filter(
                        i ->
                            loss == Loss.NONE
                                || (loss == Loss.SPOILT && i % BORROWERS == BORROWERS - 1))
                    .noneMatch(i -> given.get(i).equals(MARKED));
              });
    }
  }

  /** None lies within an hour of a window's edge, so the twins need not be read at one instant. */
  private static List<Event> events(
      SplittableRandom random, int firstId, int count, int borrowers, long now) {
    List<Integer> hours = List.of(1, 5, 18, 21, 22, 25, 36, 42);
    return IntStream.range(firstId, firstId + count)
        .mapToObj(
            id ->
                new Event(
                    random.nextInt(borrowers),
                    id,
                    now - hours.get(random.nextInt(hours.size())) * Times.HOUR,
                    random.nextInt(1, 100_000)))
        .toList();
  }

  private static void promote(Accounts of) {
    String model =
        """
        features: [{name: today, ref: 'NAME_totals@v1:total'}, {name: before, ref: 'NAME_totals@v1:total', ago: 20h}]
        tolerate_lag: 30m
        model: {kind: linear, weights: [1, 1000], missing: 0}
        """;
    eventually()
        .untilAsserted(() -> new Owner(of.client).promote(of.name, model.replace("NAME", of.name)));
  }

  private static void expire(List<Event> events, int offset, TestTopic topic, Accounts reader) {
    String noBroker = "127.0.0.1:" + CLUSTER.nodes().nodes().getFirst().port();
    reader.define(topic.streamAt(noBroker, "caught_up", ""));
    eventually().until(() -> !reader.table().at("/kafka/problems").isEmpty());
    topic.send(events);
    try (Admin admin = broker.admin()) {
      RecordsToDelete all = RecordsToDelete.beforeOffset((long) offset + events.size());
      Futures.await(admin.deleteRecords(Map.of(new TopicPartition(topic.name, 0), all)).all());
    }
    reader.define(topic.stream("caught_up", ""));
  }

  /** Each borrower's live score, then a score set's rows, and then a training set's. */
  private List<String> answers(Accounts of) {
    List<String> all = new ArrayList<>();
    IntStream.range(0, BORROWERS).forEach(borrower -> all.add(score(of, borrower)));
    set(of, "score-set", "", "").forEach(row -> all.add(shown(row, "score")));
    set(of, "training-set", ",event_time", "," + Times.format(of.now()))
        .forEach(row -> all.add(shown(row, "today", "before")));
    return all;
  }

  private static String score(Accounts of, int borrower) {
    try {
      return shown(
          of.client.post("/v1/models/" + of.name + "/score", Map.of("entity", borrower)), "score");
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.REFUSED);
      return MARKED;
    }
  }

  private List<JsonNode> set(Accounts of, String command, String columns, String values) {
    Path in =
        CLUSTER
            .cli()
            .write(
                "in.csv",
                IntStream.range(0, BORROWERS)
                    .mapToObj(borrower -> borrower + values + "\n")
                    .collect(Collectors.joining("", "borrower" + columns + "\n", "")));
    Path out = in.resolveSibling("%s-%d.jsonl".formatted(of.name, files++));
    CLUSTER.cli().json(command, in, "--model", of.name, "--version", 1, "--out", out);
    return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(out).readAll();
  }

  private static String shown(JsonNode row, String... columns) {
    return Stream.of("degraded", "_degraded", "_stale")
            .anyMatch(mark -> row.path(mark).asBoolean(false))
        ? MARKED
        : Stream.of(columns).map(row::required).toList().toString();
  }
}
