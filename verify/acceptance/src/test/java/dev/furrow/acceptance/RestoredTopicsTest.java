package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.FurrowClient;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * After a backup, a topic's field is renamed. Then come two payments that are dated ahead, the
 * erasure of their borrower, and another's payment.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoredTopicsTest {
  private static final String RENAMED = ", renamed: {cents: amount}";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static KafkaBroker broker;
  private static LocalCluster nodes;
  private static FurrowClient client;
  private static String originalsId;
  private static long beforeRenaming;
  private static long afterRenaming;

  @BeforeAll
  static void playAHistory() {
    broker = KafkaBroker.start(dir.resolve("kafka"));
    broker.createTopic("payments", 1);
    start("original", options().shards(1).archive(archive()));
    originalsId = client.get("/v1/status").path("cluster").asString();
    awaitPoint();
    define("");
    beforeRenaming = awaitPoint();
    cli().json("backup", dir.resolve("backup"));
    define(RENAMED);
    afterRenaming = awaitPoint();
    long due = Times.wallClock() + 5 * Times.DAY;
    pay(7, due, null);
    // A broker takes no stamp that is over an hour ahead.
    long soon = Times.wallClock() + 50 * Times.MINUTE;
    pay(7, soon, soon / Times.MILLISECOND);
    await().atMost(1, MINUTES).until(() -> amountsOf(7).size() == 2);
    erase();
    pay(8, due, null);
    awaitPoint();
    stop();
  }

  @AfterEach
  void stopTheRestored() {
    stop();
  }

  @AfterAll
  static void stopAll() {
    try (KafkaBroker _ = broker) {
      nodes.stop();
    }
  }

  @Test
  void noRecordIsReadUntilTheDefinitionAndTheErasureAreRepeated() {
    start("folder", options().restore(dir.resolve("backup")));

    assertWaitsForConfirmation();
    erase();

    assertRightOnceConfirmed();
  }

  @Test
  void aFolderTakesLaterErasuresFromTheOriginalsArchive() {
    start("folder-and-archive", options().restore(dir.resolve("backup")).archive(archive()));

    assertThat(client.get("/v1/erasures").path("total").asInt()).isOne();
    assertRightOnceConfirmed();
  }

  @Test
  void anInstantBeforeANewDefinitionNeedsConfirming() {
    start("before", options().restore(instant(beforeRenaming)));

    assertWaitsForConfirmation();
    assertRightOnceConfirmed();
  }

  @Order(Integer.MAX_VALUE)
  @Test
  void aLaterOneReadsOnAndLetsTheBorrowerComeBack() {
    start("after", options().restore(instant(afterRenaming)));

    assertRight();
    assertThat(client.get("/v1/status").has("restore_problem")).isFalse();
    pay(7, Times.wallClock() + Times.DAY, null);
    await().atMost(1, MINUTES).until(() -> amountsOf(7).size() == 1);
  }

  private static void assertWaitsForConfirmation() {
    await().during(5, SECONDS).atMost(1, MINUTES).until(() -> amountsOf(8).isEmpty());
    assertThat(client.get("/v1/tables/payments").at("/kafka/problems").toString())
        .contains("confirm-restore");
  }

  private static void assertRightOnceConfirmed() {
    define(RENAMED);
    cli().json("confirm-restore", "--reason", "all is repeated");
    assertRight();
  }

  private static void assertRight() {
    await().atMost(1, MINUTES).until(() -> !amountsOf(8).isEmpty());
    assertThat(amountsOf(8)).containsExactly("9000");
    assertThat(amountsOf(7)).isEmpty();
  }

  private static List<String> amountsOf(int borrower) {
    return cli()
        .json("history", borrower, "payments")
        .path("rows")
        .valueStream()
        .map(row -> row.at("/values/amount").toString())
        .toList();
  }

  private static void erase() {
    cli().json("erase", "borrower", 7, "--reason", "a letter");
  }

  private static void pay(int borrower, long due, Long stamp) {
    byte[] row =
        Json.MAPPER
            .writeValueAsString(
                Map.of("borrower", borrower, "id", due, "at", Times.format(due), "cents", 9000))
            .getBytes(UTF_8);
    try (var producer = broker.producer(Map.of())) {
      var _ = producer.send(new ProducerRecord<>("payments", 0, stamp, null, row));
    }
  }

  private static void define(String more) {
    String source =
        """
        sources:
          - {name: payments, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, max_future: 30d, fields: {amount: long}, optional: [amount],
             kafka: {brokers: "%s", topic: payments%s}}
        """;
    client.apply(Map.of("all.yaml", source.formatted(broker.address(), more)));
  }

  private static long awaitPoint() {
    String now = client.get("/v1/time").path("time").asString();
    await()
        .atMost(1, MINUTES)
        .until(
            () ->
                client.get("/v1/status").at("/restore_point/as_of").asString("").compareTo(now)
                    >= 0);
    return Times.parse(now);
  }

  private static RestoreOptions instant(long at) {
    return new RestoreOptions(archive().url().text(), at, originalsId, null);
  }

  private static ArchiveSettings archive() {
    return ArchiveSettings.parse("file://" + dir.resolve("archive"), null);
  }

  private static LocalCluster.Options options() {
    return LocalCluster.Options.defaults().nodes(1).jvmOptions(List.of("-Xmx1g"));
  }

  private static void start(String name, LocalCluster.Options options) {
    nodes = LocalCluster.start(dir.resolve(name), options);
    client = FurrowClient.connect(nodes.urls().getFirst(), nodes.token());
  }

  private static void stop() {
    client.close();
    nodes.stop();
  }

  private static Cli cli() {
    return Cli.in(dir)
        .with("FURROW_URL", nodes.urls().getFirst())
        .with("FURROW_TOKEN", nodes.token());
  }
}
