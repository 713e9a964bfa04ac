package dev.furrow.acceptance.debezium;

import static dev.furrow.acceptance.debezium.Pipeline.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A real connector's repeats, and an erasure in its backlog, change no value. */
class DebeziumFaultsTest {
  @RegisterExtension
  static final Pipeline PIPELINE =
      new Pipeline(
          TestCluster.of(
              LocalCluster.Options.defaults().nodes(1).shards(2).jvmOptions(List.of("-Xmx1g"))),
          KafkaConnect.Delivery.AT_LEAST_ONCE);

  private static final int SNAPSHOT = 3;

  /** The insertions, the deletion and its tombstone. */
  private static final int CHANGES = 10_003;

  @Test
  void whatConnectRepeatsAfterACrashRevivesNoDeletedRow() {
    Map<String, String> settings = PIPELINE.settings("crash", "crash");
    Payments table = follow("crash", settings);
    PIPELINE.connect.stop(); // Only then does it save its offsets.
    PIPELINE.connect.start();
    PIPELINE.run(settings);
    table.sql(
        """
        INSERT INTO @ VALUES (5, 3, now() - interval '1 day', 9000);
        INSERT INTO @ SELECT n, 50 + n % 100, now() - interval '1 day', 1 FROM generate_series(101, 10100) n;
        DELETE FROM @ WHERE id = 5;
        """);
    eventually().until(() -> PIPELINE.recordsIn(table.topic(settings)) == SNAPSHOT + CHANGES);
    table.assertEqualsSql(Times.wallClock());

    PIPELINE.connect.kill();
    CompletableFuture<Void> restarted =
        CompletableFuture.runAsync(
            () -> {
              PIPELINE.connect.start();
              PIPELINE.run(settings);
              table.sql("UPDATE @ SET amount = 90 WHERE id = 1");
              eventually()
                  .alias("the repeats")
                  .until(() -> PIPELINE.recordsIn(table.topic(settings)) > SNAPSHOT + 2 * CHANGES);
              table.assertEqualsSql(Times.wallClock());
            });
    Set<String> counts = new HashSet<>();
    eventually()
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              counts.add(table.read(3).values().getFirst().value().asString());
              return restarted.isDone();
            });
    restarted.join();

    assertThat(counts).as("every count that was served, marked or not").containsExactly("0");
  }

  @Test
  void anErasedBorrowerComesBackWithItsLaterRowsAlone() {
    Map<String, String> settings = PIPELINE.settings("erasure", "erasure");
    Payments table = follow("erasure", settings);
    table.sql("INSERT INTO @ VALUES (4, 7, now() - interval '1 day', 9000)");
    PIPELINE.cluster.cli().text("erase", "borrower", 7, "--reason", "a letter");
    table.awaitWatermark(Times.wallClock()); // What follows is known to be sent later.
    // One transaction, so that one write has rows from both sides of the erasure.
    table.sql(
        """
        BEGIN;
        UPDATE @ SET amount = 8000 WHERE id = 4;
        INSERT INTO @ VALUES (5, 7, now() + interval '3 s', 640), (6, 7, now() + interval '4 s', 1);
        DELETE FROM @ WHERE id = 6;
        INSERT INTO @ VALUES (6, 7, now() + interval '5 s', 2);
        UPDATE @ SET at = now() - interval '2 days' WHERE id = 6;
        UPDATE @ SET amount = 90 WHERE id = 1;
        COMMIT;
        """);

    table.assertEqualsSql(Times.wallClock() + 5 * Times.SECOND);
    assertThat(table.read(7).values())
        .extracting(value -> value.value().asDouble())
        .containsExactly(1.0, 640.0, 640.0);
  }

  @Test
  void aConnectorThatIsBehindWithAnotherTablePassesNoOldValueForCurrent() {
    Payments other = new Payments(PIPELINE, "behind", "other");
    other.sql("CREATE TABLE brake (seconds real PRIMARY KEY); INSERT INTO brake VALUES (0)");
    Map<String, String> settings = PIPELINE.settings("behind", "behind");
    // The query runs between two changes, so its sleep slows the connector and not its heartbeats.
    // It works for one interval between two sleeps, so even a fast machine takes long.
    settings.put("heartbeat.interval.ms", "5");
    settings.merge("heartbeat.action.query", ", pg_sleep(seconds) FROM brake", String::concat);
    Payments table = follow("behind", settings);

    other.sql("UPDATE brake SET seconds = 0.5");
    eventually()
        .until(
            () ->
                !other
                    .sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
                    .isEmpty());
    other.sql(
        "SELECT pg_logical_emit_message(false, 'out of turn', '') FROM generate_series(1, 40)");
    other.sql("INSERT INTO @ SELECT n, 1, now(), 1 FROM generate_series(101, 20100) n");
    table.sql("DELETE FROM @ WHERE id = 1");
    long deletedBy = Times.wallClock();
    eventually().until(() -> table.read(1).asOf() > deletedBy + 6 * Times.SECOND);

    assertThat(PIPELINE.recordsIn(table.topic(settings)))
        .as("the deletion waits")
        .isEqualTo(SNAPSHOT);
    assertThat(table.served(1)).isEqualTo("marked marked marked");
    other.sql("UPDATE brake SET seconds = 0");
    table.assertEqualsSql(deletedBy);
  }

  @Test
  void avroFromARealConverterGivesWhatSqlGives() throws IOException {
    try (AvroRegistry registry = new AvroRegistry()) {
      Map<String, String> settings = PIPELINE.settings("avro", "avro");
      settings.putAll(registry.settings());
      String encoding = "encoding: avro, schema_registry: '%s'".formatted(registry.url());
      Payments table = new Payments(PIPELINE, "avro", "payments");
      // This converter sends the default for a null. Confluent's is not in Maven Central.
      table.sql("ALTER TABLE @ ALTER amount DROP DEFAULT");
      PIPELINE.broker.createTopic(table.topic(settings), 2);
      PIPELINE.run(settings);
      assertThatThrownBy(() -> table.apply(table.following(settings, encoding)))
          .hasMessageContaining("a null arrives as its column's DEFAULT");
      settings.put("value.converter", "io.confluent.connect.avro.AvroConverter");
      table.apply(table.following(settings, encoding));
      table.assertEqualsSql(Times.wallClock());

      table.sql(
          """
          INSERT INTO @ VALUES (4, 3, now() - interval '1 day', 7.25), (5, 3, now() - interval '9 days', -1);
          UPDATE @ SET amount = NULL WHERE id = 1; UPDATE @ SET borrower = 2 WHERE id = 2;
          ALTER TABLE @ ADD remark text; DELETE FROM @ WHERE id = 3""");
      table.assertEqualsSql(Times.wallClock());
      table.sql("TRUNCATE @; INSERT INTO @ VALUES (1, 2, now() - interval '1 day', 5)");
      table.assertEqualsSql(Times.wallClock());
      PIPELINE.stop("avro");
    }
  }

  @Test
  void aSnapshotThatRowSecurityMayHaveCutIsMarked() {
    Payments table = new Payments(PIPELINE, "guarded", "payments");
    table.sql(
        """
        CREATE ROLE copier LOGIN REPLICATION; GRANT USAGE ON SCHEMA guarded, furrow TO copier;
        GRANT SELECT ON @ TO copier; GRANT EXECUTE ON FUNCTION furrow.heartbeat TO copier;
        ALTER TABLE @ ENABLE ROW LEVEL SECURITY; CREATE POLICY small ON @ USING (amount < 1000)""");
    Map<String, String> settings = PIPELINE.settings("guarded", "guarded");
    settings.put("database.user", "copier");
    PIPELINE.broker.createTopic(table.topic(settings), 1);
    PIPELINE.run(settings);
    table.apply(table.following(settings));

    eventually()
        .untilAsserted(
            () ->
                assertThat(PIPELINE.client.get("/v1/tables/" + table.source).toString())
                    .contains("copier has BYPASSRLS"));
    assertThat(table.served(1)).isEqualTo("marked marked marked");
  }

  private static Payments follow(String schema, Map<String, String> settings) {
    Payments table = new Payments(PIPELINE, schema, "payments");
    PIPELINE.broker.createTopic(table.topic(settings), 2);
    PIPELINE.run(settings);
    table.apply(table.following(settings));
    table.assertEqualsSql(Times.wallClock());
    return table;
  }
}
