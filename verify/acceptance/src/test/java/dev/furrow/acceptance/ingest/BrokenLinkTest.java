package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static dev.furrow.acceptance.ingest.Accounts.lines;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.local.Cable;
import dev.furrow.local.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The registry hears from every node, but writes don't get through to a primary, or out of a
 * reader.
 */
@TestMethodOrder(OrderAnnotation.class)
class BrokenLinkTest {
  static final String SOURCE =
      """
      sources:
        - {name: events, team: cards, entity: borrower, id: id, time: at,
           fields: {amount: decimal(2)}, complete_from: 2020-01-01T00:00:00Z, watermark: event_time}
      """;

  /** An id that marks the bytes of a write. */
  private static final String HELD = "held-on-its-way";

  private static CabledCluster cluster;
  private static Path logs;

  @BeforeAll
  static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    logs = dir;
    cluster = new CabledCluster(dir);
    cluster.awaitHealth();
    cluster.client.apply(Map.of("events.yaml", SOURCE));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void awaitThatEveryNodeIsAPrimary() {
    eventually()
        .until(
            () ->
                cluster.client.topology().placement().stream()
                        .map(List::getFirst)
                        .distinct()
                        .count()
                    == CabledCluster.NAMES.size());
  }

  @Test
  void writesGoAroundALinkBetweenTwoFollowers() throws IOException {
    String one = CabledCluster.after(cluster.leader());
    String other = CabledCluster.after(one);
    cluster.peerCable(one).cutFrom(other);
    cluster.peerCable(other).cutFrom(one);
    try {
      awaitWriteAt(one, 100);
      awaitWriteAt(other, 100);
      Request status = Request.get("/v1/status").onlyTo(cluster.url(one));
      eventually()
          .untilAsserted(
              () -> {
                JsonNode seen = cluster.client.send(status).orThrow().json();
                assertThat(seen.get("shard_problems").toString()).doesNotContain("unwritable");
                assertThat(seen.get("nodes")).allMatch(node -> node.get("live").asBoolean());
              });
    } finally {
      cluster.peerCable(one).mend();
      cluster.peerCable(other).mend();
    }
  }

  @Test
  void aLeaderThatGetsNoLargePacketsGivesUpItsShards() {
    String leader = cluster.leader();
    cluster.peerCable(leader).hold(bytes -> bytes.length() > 8_000);
    try {
      awaitWriteAt(CabledCluster.after(leader), 20_000);
    } finally {
      cluster.peerCable(leader).release();
    }
  }

  /** One large packet is enough to jam a connection, and so to end a member's heartbeats. */
  @Test
  void suchALeaderGivesWayIfItAlsoTakesAMemberForDead() throws IOException {
    String leader = cluster.leader();
    String heard = CabledCluster.after(leader);
    Cable inward = cluster.peerCable(leader);
    inward.cutFrom(CabledCluster.after(heard));
    inward.hold(bytes -> bytes.length() > 8_000);
    try {
      awaitWriteAt(heard, 20_000);
    } finally {
      inward.release();
      inward.mend();
    }
  }

  /** Last, as the reader fails as a primary too, and then gets none for a while. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aReaderWhoseWritesDoNotGetOutGivesUpItsPartitionsAndGetsNoneBack(@TempDir Path dir)
      throws IOException {
    long time = Times.wallClock() - Times.MINUTE;
    try (KafkaBroker broker = KafkaBroker.start(dir);
        TestTopic topic = new TestTopic(broker, "payments", 6)) {
      String source = SOURCE.replace("events", topic.name);
      cluster.client.apply(
          Map.of(
              "payments.yaml",
              source.replace("watermark: event_time", topic.stream("caught_up", ""))));
      topic.send(IntStream.range(0, 60).mapToObj(i -> new Event(i, i, time, i)).toList());
      awaitCaughtUp(cluster, cluster.leader());
      String leader = cluster.leader();
      String reader =
          CabledCluster.NAMES.stream()
              .filter(node -> !node.equals(leader) && rowsRead(node) > 0)
              .findFirst()
              .orElseThrow();

      cluster.peerCables().forEach(cable -> cable.holdFrom(reader, sent -> sent.contains(HELD)));
      try {
        for (int i = 0; i < 600; i++) {
          topic.send(
              i % 6, new Event(i, 0, time, i).json().replace(":0,\"at", ":\"" + HELD + "\",\"at"));
        }
        awaitCaughtUp(cluster, leader);
        awaitFailedTrial(reader, topic);
      } finally {
        cluster.peerCables().forEach(Cable::release);
      }
    }
  }

  /** Only a trial's writes are held now: a node that fails as a primary too is not even tried. */
  private static void awaitFailedTrial(String reader, TestTopic topic) throws IOException {
    double read = rowsRead(reader);
    long rests = rests(reader);
    byte[] expired =
        new ShardWrite(
                0,
                0,
                RowBatch.EMPTY,
                List.of(),
                Times.BEGINNING,
                1,
                null,
                RowBatch.EMPTY,
                List.of(),
                null,
                RowBatch.EMPTY)
            .encode();
    String header = new String(expired, 0, 2 + Long.BYTES, ISO_8859_1);
    for (Cable cable : cluster.peerCables()) {
      cable.release();
      cable.holdFrom(reader, sent -> sent.contains(header));
    }
    eventually()
        .until(
            () -> {
              long now = Times.wallClock();
              topic.send(IntStream.range(0, 12).mapToObj(i -> new Event(i, i, now, i)).toList());
              return rests(reader) > rests || rowsRead(reader) > read;
            });
    assertThat(rowsRead(reader)).isEqualTo(read);
  }

  private static long rests(String node) throws IOException {
    return Files.readAllLines(logs.resolve(node + ".log")).stream()
        .filter(line -> line.contains("writes are slow"))
        .count();
  }

  /** As an owner of partitions. */
  private static double rowsRead(String node) {
    byte[] metrics = cluster.client.send(Request.get("/metrics").onlyTo(cluster.url(node))).body();
    return new String(metrics, UTF_8)
        .lines()
        .filter(line -> line.matches("furrow_ingest_rows_total.*kafka.*"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  static void awaitCaughtUp(CabledCluster cluster, String node) {
    long moment = Times.wallClock();
    Request table = Request.get("/v1/tables/payments").onlyTo(cluster.url(node));
    eventually()
        .until(
            () ->
                Times.parse(
                        cluster.client.send(table).orThrow().json().path("watermark").asString(""))
                    > moment);
  }

  private static void awaitWriteAt(String node, int rows) {
    long time = Times.wallClock() - Times.MINUTE;
    Request write =
        Request.post(
                "/v1/sources/events/events",
                lines(
                    IntStream.range(0, rows).mapToObj(i -> new Event(i, i, time - i, i)).toList()))
            .onlyTo(cluster.url(node))
            .withTimeout(Duration.ofSeconds(5));
    eventually().until(() -> cluster.client.send(write).succeeded());
  }
}
