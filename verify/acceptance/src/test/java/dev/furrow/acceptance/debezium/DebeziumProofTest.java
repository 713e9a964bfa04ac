package dev.furrow.acceptance.debezium;

import static dev.furrow.acceptance.debezium.Pipeline.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With a real connector, each break in a table's proof marks it until a later snapshot. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DebeziumProofTest {
  @RegisterExtension
  static final Pipeline PIPELINE =
      new Pipeline(
          TestCluster.of(
              LocalCluster.Options.defaults().nodes(1).shards(2).jvmOptions(List.of("-Xmx1g"))),
          KafkaConnect.Delivery.EXACTLY_ONCE);

  private static final String ALL_MARKED = "marked marked marked";

  private static Map<String, String> settings;
  private static Payments payments;
  private static Payments instalments;
  private static Payments recreated;

  @BeforeAll
  static void follow() {
    settings = PIPELINE.settings("db", "bank");
    settings.putAll(PIPELINE.openSignals());
    payments = new Payments(PIPELINE, "bank", "payments");
    instalments = new Payments(PIPELINE, "bank", "instalments");
    recreated = new Payments(PIPELINE, "bank", "recreated");
    instalments.sql(
        """
        ALTER TABLE @ ADD n int DEFAULT 1, DROP CONSTRAINT own_key, ADD PRIMARY KEY (id, n);
        INSERT INTO @ SELECT id, borrower, at, 7, note, 2 FROM @ WHERE id = 2""");
    PIPELINE.broker.createTopic("db.message", 3);
    for (Payments table : List.of(payments, instalments, recreated)) {
      PIPELINE.broker.createTopic(table.topic(settings), 2);
    }
    PIPELINE.run(settings);
    payments.apply(payments.following(settings));
    instalments.apply(instalments.following(settings));
    payments.assertEqualsSql(Times.wallClock());
  }

  @Order(1)
  @Test
  void aKeyOfTwoColumnsLosesNoRow() {
    instalments.assertEqualsSql(Times.wallClock());
    instalments.sql(
        """
        INSERT INTO @ SELECT id, borrower, at, 30, note, 3 FROM @ WHERE n = 2;
        UPDATE @ SET amount = 8 WHERE n = 2; DELETE FROM @ WHERE id = 2 AND n = 1""");
    instalments.assertEqualsSql(Times.wallClock());
  }

  @Order(2)
  @Test
  void aTopicThatLacksItsSnapshotIsNoEmptyTable() {
    recreate(recreated.topic(settings));
    recreated.apply(recreated.following(settings));

    assertBroken(recreated, "read 3 rows, and the topic has only 0");
  }

  @Order(3)
  @Test
  void aDatabaseThatWentBackWhileTheNodeWasDownIsMarkedUntilASnapshot() {
    PIPELINE.send("db.message", "no heartbeat");
    PIPELINE.cluster.nodes().kill("n1");
    // As in a copy of the disk from some heartbeats ago.
    payments.sql("UPDATE furrow.last_beat SET own = own - 5e9; SELECT furrow.heartbeat()");
    PIPELINE.cluster.nodes().startMissing();
    assertBroken(payments, "does not follow the one before");

    PIPELINE.snapshot("");
    for (Payments table : List.of(payments, instalments, recreated)) {
      table.assertEqualsSql(Times.wallClock());
    }
  }

  @Order(4)
  @Test
  void aSnapshotWithAFilterIsMarked() {
    PIPELINE.snapshot(
        ", 'additional-conditions': [{'data-collection': 'bank.payments', 'filter': 'SELECT * FROM bank.payments WHERE borrower = 2'}]");
    eventually().untilAsserted(() -> assertBroken(payments, "if it had a filter"));
    instalments.assertEqualsSql(Times.wallClock());

    PIPELINE.snapshot("");
    payments.assertEqualsSql(Times.wallClock());
  }

  @Order(6)
  @Test
  void aDefaultThatAnEditedConnectorSendsForANullIsMarked() {
    runWithout("value.converter.replace.null.with.default");
    payments.sql("UPDATE @ SET amount = NULL WHERE id = 2");
    eventually().untilAsserted(() -> assertThat(payments.served(1)).isEqualTo(ALL_MARKED));
    assertThat(PIPELINE.client.get("/v1/tables/" + payments.source).toString())
        .contains("DEFAULT for each null");
  }

  @Order(7)
  @Test
  void aTruncationThatAnEditedConnectorDropsIsMarked() {
    runWithout("skipped.operations");
    payments.awaitWatermark(Times.wallClock());
    PIPELINE.snapshot("");
    payments.assertEqualsSql(Times.wallClock());
    payments.sql("TRUNCATE @");

    assertBroken(payments, "set `skipped.operations: none`");
  }

  @Order(5)
  @Test
  void aSnapshotCountsThoughTheConnectorsOtherTopicsWereMadeAgain() {
    PIPELINE.stop("db");
    payments.sql("DELETE FROM @ WHERE id = 1; SELECT furrow.heartbeat()");
    long deletedBy = Times.wallClock();
    recreate("db.notifications");
    recreate("db.message");
    PIPELINE.resumeFromNothing("db");

    payments.assertEqualsSql(deletedBy);
  }

  private static void runWithout(String setting) {
    Map<String, String> edited = new HashMap<>(settings);
    edited.remove(setting);
    PIPELINE.stop("db");
    PIPELINE.connect.callUntilTaken("PUT", "/connectors/db/config", edited);
    PIPELINE.connect.callUntilTaken("PUT", "/connectors/db/resume", Map.of());
  }

  private static void recreate(String topic) {
    try (Admin admin = PIPELINE.broker.admin()) {
      Futures.await(admin.deleteTopics(List.of(topic)).all());
    }
    eventually().ignoreExceptions().untilAsserted(() -> PIPELINE.broker.createTopic(topic, 2));
  }

  private static void assertBroken(Payments table, String detail) {
    table.awaitWatermark(Times.wallClock());
    assertThat(table.served(1)).isEqualTo(ALL_MARKED);
    assertThat(PIPELINE.client.get("/v1/tables/" + table.source).toString()).contains(detail);
  }
}
