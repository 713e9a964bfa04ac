package dev.furrow.acceptance.debezium;

import static dev.furrow.acceptance.debezium.Pipeline.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.ReadRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.local.Cable;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** After each kind of change in a real database, Furrow's values are those of SQL, with no mark. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DebeziumChangesTest {
  @RegisterExtension
  static final Pipeline PIPELINE =
      new Pipeline(
          TestCluster.of(
              LocalCluster.Options.defaults().nodes(1).shards(2).jvmOptions(List.of("-Xmx1g"))),
          KafkaConnect.Delivery.EXACTLY_ONCE);

  private static final String CONNECTOR = "db";

  private static final String DEFERRED =
      "ALTER TABLE @ DROP CONSTRAINT own_key, ADD PRIMARY KEY (id) INITIALLY DEFERRED; BEGIN;";

  /** Leaves a transaction open, in which two rows have payment 1's entity, time and id. */
  private static final String TWINS =
      DEFERRED + "INSERT INTO @ SELECT id, borrower, at, 7 FROM @ WHERE id = 1;";

  /** Each has a table of its own. */
  enum Change {
    INSERT("INSERT INTO @ VALUES (4, 3, now() - interval '1 day', 7)"),
    NEW_AMOUNT("UPDATE @ SET amount = 90 WHERE id = 1"),
    NEW_TIME("UPDATE @ SET at = at - interval '5 days' WHERE id = 1"),
    NEW_BORROWER("UPDATE @ SET borrower = 2 WHERE id = 1"),
    NO_BORROWER("UPDATE @ SET borrower = NULL WHERE id = 1"),
    NEW_ID("UPDATE @ SET id = 11 WHERE id = 1"),
    RENUMBERED(
        """
        ALTER TABLE @ DROP CONSTRAINT own_key, ADD PRIMARY KEY (id) DEFERRABLE;
        INSERT INTO @ VALUES (11, 3, current_date - 1, 1), (12, 3, current_date - 1, 20), (13, 3, current_date - 1, 20);
        UPDATE @ SET id = id + 1 WHERE borrower = 3"""),
    NEWER_TWIN_DELETED(TWINS + "DELETE FROM @ WHERE amount = 7; COMMIT"),
    OLDER_TWIN_DELETED(TWINS + "DELETE FROM @ WHERE amount = 9000; COMMIT"),
    CHANGED_TWIN_DELETED(
        TWINS
            + "UPDATE @ SET amount = 8 WHERE amount = 9000; DELETE FROM @ WHERE amount = 8; COMMIT"),
    MIDDLE_TRIPLET_STAYS(
        TWINS
            + "INSERT INTO @ SELECT id, borrower, at, 8 FROM @ WHERE amount = 7; DELETE FROM @ WHERE amount IN (8, 9000); COMMIT"),
    TWIN_PASSES_THROUGH(
        DEFERRED
            + """
            INSERT INTO @ SELECT id, 2, at, 7 FROM @ WHERE id = 1; UPDATE @ SET borrower = 1 WHERE amount = 7;
            UPDATE @ SET id = 9, borrower = 3 WHERE amount = 7; COMMIT"""),
    HARMLESS_MIGRATION(
        """
        ALTER TABLE @ ADD branch int DEFAULT 3, ADD remark text, ALTER amount SET DEFAULT 1, ALTER amount TYPE numeric(14, 2);
        SELECT furrow.heartbeat();
        ALTER TABLE @ ALTER branch TYPE bigint; CREATE INDEX ON @ (at); VACUUM FULL @"""),
    VOUCHED_FOR("BEGIN; ALTER TABLE @ ALTER borrower TYPE int; SELECT furrow.vouch('@'); COMMIT"),
    DELETION("DELETE FROM @ WHERE id = 1"),
    TRUNCATE("TRUNCATE @"),
    REFILLED("BEGIN; TRUNCATE @; INSERT INTO @ VALUES (1, 3, now() - interval '1 day', 7); COMMIT"),
    DECIMALS("UPDATE @ SET amount = 90.25 WHERE id = 1"),
    TOASTED(
        "UPDATE @ SET note = repeat('x', 9000) WHERE id = 1; UPDATE @ SET amount = 90 WHERE id = 1"),
    NULL_WITH_DEFAULT("UPDATE @ SET amount = NULL WHERE id = 1"),
    UPDATE_AFTER_LOAD("UPDATE @ SET amount = 90 WHERE id = 1"),
    DELETION_AFTER_LOAD("DELETE FROM @ WHERE id = 1"),
    UNLOGGED_REWRITE(
        """
        ALTER TABLE @ RENAME amount TO aside; SELECT furrow.heartbeat();
        ALTER TABLE @ ALTER aside TYPE numeric(12, 2) USING aside / 100; SELECT furrow.heartbeat();
        ALTER TABLE @ RENAME aside TO amount"""),
    UNLOGGED_COLUMN_SWAP(
        """
        ALTER TABLE @ ADD cents numeric(12, 2); UPDATE @ SET cents = amount * 100;
        ALTER TABLE @ DROP amount; ALTER TABLE @ RENAME cents TO amount"""),
    UNLOGGED_TABLE_SWAP(
        """
        BEGIN; DROP TABLE @;
        CREATE TABLE @ (id bigint PRIMARY KEY, borrower bigint, at timestamptz NOT NULL, amount numeric(12, 2), note text);
        SELECT furrow.follow('@'); COMMIT"""),
    UNLOGGED_OLD_ROW(
        """
        ALTER TABLE @ REPLICA IDENTITY DEFAULT, ALTER at SET DEFAULT '2020-01-01Z', ALTER borrower SET DEFAULT 3;
        DELETE FROM @ WHERE id = 1"""),
    UNLOGGED_OLD_ROW_FOR_A_MOMENT(
        """
        BEGIN; ALTER TABLE @ REPLICA IDENTITY DEFAULT, ALTER at SET DEFAULT '2020-01-01Z', ALTER borrower SET DEFAULT 3, ALTER borrower SET NOT NULL;
        DELETE FROM @ WHERE id = 1; ALTER TABLE @ REPLICA IDENTITY FULL; COMMIT"""),
    UNLOGGED_PARTITION(
        """
        BEGIN; ALTER TABLE @ DETACH PARTITION @_low; DELETE FROM @_low;
        ALTER TABLE @ ATTACH PARTITION @_low FOR VALUES FROM (0) TO (2); COMMIT"""),
    UNLOGGED_UNDER_ANOTHER_NAME(
        "BEGIN; ALTER TABLE @ RENAME TO aside; DELETE FROM bank.aside; ALTER TABLE bank.aside RENAME TO unlogged_under_another_name; COMMIT"),
    UNLOGGED_PARTITIONS_TRUNCATE(
        "BEGIN; TRUNCATE @; INSERT INTO @ VALUES (1, 1, now() - interval '1 day', 7); TRUNCATE @_low; COMMIT"),
    UNLOGGED_ATTACHMENT(
        """
        BEGIN; CREATE TABLE @_high (LIKE @ INCLUDING ALL); INSERT INTO @_high VALUES (50, 3, now() - interval '1 day', 7);
        ALTER TABLE @ ATTACH PARTITION @_high FOR VALUES FROM (50) TO (60); SELECT furrow.follow('@'); COMMIT"""),
    NEW_PARTITION(
        """
        BEGIN; CREATE TABLE @_high PARTITION OF @ FOR VALUES FROM (50) TO (60); SELECT furrow.follow('@'); COMMIT;
        INSERT INTO @ VALUES (50, 3, now() - interval '1 day', 7)"""),
    UNSEEN_INSERT("INSERT INTO @ VALUES (4, 1, now(), 7)"),
    UNSEEN_DELETION("DELETE FROM @ WHERE id = 1"),
    UNSEEN_EMPTYING("DELETE FROM @");

    private final String sql;

    Change(String sql) {
      this.sql = sql;
    }

    boolean isPartitioned() {
      return name().contains("PARTITION") || this == REFILLED || this == UNLOGGED_ATTACHMENT;
    }

    /** Whether it is made while the connector is stopped, and never sent. */
    boolean isUnseen() {
      return name().startsWith("UNSEEN");
    }
  }

  private static final Map<Change, Payments> TABLES = new EnumMap<>(Change.class);
  private static Payments unfollowed;
  private static long changedBy;

  @BeforeAll
  static void change() {
    Map<String, String> settings = PIPELINE.settings(CONNECTOR, "bank");
    for (Change change : Change.values()) {
      Payments table =
          new Payments(
              PIPELINE, "bank", change.name().toLowerCase(Locale.ROOT), change.isPartitioned());
      TABLES.put(change, table);
      PIPELINE.broker.createTopic(table.topic(settings), change == Change.INSERT ? 1 : 3);
    }
    unfollowed = new Payments(PIPELINE, "elsewhere", "unfollowed");
    PIPELINE.broker.createTopic(unfollowed.topic(settings), 1);
    Map<String, String> claimed = new HashMap<>(settings);
    claimed.remove("schema.include.list");
    unfollowed.apply(unfollowed.following(claimed));
    PIPELINE.client.apply(
        TABLES.values().stream()
            .collect(
                Collectors.toMap(one -> one.source + ".yaml", one -> one.following(settings))));
    followLoans(settings);
    PIPELINE.run(settings);
    long snapshotBy = Times.wallClock();
    TABLES.values().forEach(table -> table.assertEqualsSql(snapshotBy));

    TABLES.get(Change.UPDATE_AFTER_LOAD).loadExport();
    TABLES.get(Change.DELETION_AFTER_LOAD).loadExport();
    make(/* unseen= */ false);
    changedBy = Times.wallClock();
  }

  private static void followLoans(Map<String, String> settings) {
    PIPELINE.database.sql(
        """
        CREATE TABLE bank.loans (borrower bigint PRIMARY KEY, at timestamp, due date, signed timestamp(3), paid timestamp);
        SELECT furrow.follow('bank.loans');
        INSERT INTO bank.loans VALUES (1, current_date - 2, '2031-07-01', '2020-01-02 03:04:05.678', '2020-08-02 03:04:05.678901')""");
    PIPELINE.broker.createTopic("db.bank.loans", 1);
    PIPELINE.client.apply(
        Map.of(
            "loans.yaml",
            """
            views:
              - {name: loans, version: 1, team: cards, entity: borrower, id: borrower, time: at, time_zone: Europe/Berlin,
                 feed: stream, features: {due: timestamp, signed: timestamp, paid: timestamp}, complete_from: 2000-01-01T00:00:00Z,
                 kafka: {brokers: '%s', topic: db.bank.loans, format: debezium, connector: %s}}
            """
                .formatted(PIPELINE.broker.address(), Json.MAPPER.writeValueAsString(settings))));
  }

  private static void make(boolean unseen) {
    TABLES.forEach(
        (change, table) -> {
          if (change.isUnseen() == unseen) {
            table.sql(change.sql);
          }
        });
  }

  @Order(1)
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.MATCH_NONE,
      names = {"UNSEEN.*", "UNLOGGED.*"})
  void aChangeGivesWhatSqlGives(Change change) {
    TABLES.get(change).assertEqualsSql(changedBy);
  }

  @Order(2)
  @Test
  void anInsertionThatWaitedForItsRivalsDeletionStands() {
    Payments table = TABLES.get(Change.INSERT);
    String insert = "INSERT INTO @ VALUES (7, 3, current_date - 1, %d);";
    String waiting = "SELECT 1 FROM pg_stat_activity WHERE wait_event = ";
    CompletableFuture<?> rival =
        CompletableFuture.runAsync(
            () ->
                table.sql(
                    "BEGIN;"
                        + insert.formatted(1)
                        + "DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.1); END LOOP; END $$;"
                        + "DELETE FROM @ WHERE id = 7; COMMIT"));
    eventually().until(() -> !table.sql(waiting + "'PgSleep'").isEmpty());
    table.sql(insert.formatted(500));
    rival.join();

    table.assertEqualsSql(Times.wallClock());
  }

  @Order(2)
  @Test
  void aFollowedTableCannotStopLoggingForAMoment() {
    assertThatThrownBy(() -> TABLES.get(Change.DECIMALS).sql("ALTER TABLE @ SET UNLOGGED"))
        .hasMessageContaining("part of a publication");
  }

  @Order(2)
  @Test
  void eachTimeCountsInItsOwnColumnsUnit() {
    eventually()
        .untilAsserted(
            () ->
                assertThat(
                        PIPELINE
                            .client
                            .read(
                                ReadRequest.of(
                                    EntityKey.of(1),
                                    List.of("loans@v1:due", "loans@v1:signed", "loans@v1:paid")))
                            .values())
                    .extracting(value -> value.value().asString(""))
                    .map(time -> time.isEmpty() ? "" : String.valueOf(Times.parse(time)))
                    .isEqualTo(
                        PIPELINE.database.sql(
                            """
                            SELECT (extract(epoch FROM unnest(ARRAY[due::timestamp, signed, paid]) AT TIME ZONE 'Europe/Berlin') * 1e6)::bigint
                            FROM bank.loans""")));
  }

  @Order(2)
  @Test
  void aTableThatTheConnectorDoesNotFollowIsNotTakenForEmpty() {
    eventually().until(() -> unfollowed.read(1).asOf() > changedBy + 5 * Times.SECOND);
    assertThat(unfollowed.served(1))
        .as("%s", PIPELINE.client.get("/v1/tables/" + unfollowed.source))
        .isEqualTo("marked marked marked");
  }

  @Order(2)
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "UNLOGGED.*")
  void aChangeThatIsNotLoggedIsMarkedAndSaysWhatToDo(Change change) {
    Payments table = TABLES.get(change);
    eventually().until(() -> table.read(1).asOf() > changedBy + 5 * Times.SECOND);
    assertThat(table.served()).containsOnly("marked marked marked");
    eventually()
        .untilAsserted(
            () ->
                assertThat(PIPELINE.client.get("/v1/tables/" + table.source).toString())
                    .contains("without a record", "take a snapshot"));
    table.sql("SELECT furrow.follow('@'); SELECT furrow.heartbeat()");
  }

  @Order(3)
  @Test
  void aStoppedConnectorsValuesAreMarked() {
    PIPELINE.stop(CONNECTOR);
    make(/* unseen= */ true);
    changedBy = Times.wallClock();
    Payments table = TABLES.get(Change.UNSEEN_INSERT);
    eventually().until(() -> table.read(1).asOf() > changedBy + 5 * Times.SECOND);
    try {
      assertThat(table.served(1)).isEqualTo("marked marked marked");
    } finally {
      PIPELINE.resumeFromNothing(CONNECTOR);
    }
  }

  @Order(4)
  @ParameterizedTest
  @EnumSource
  void aSecondSnapshotGivesWhatSqlGives(Change change) {
    TABLES.get(change).assertEqualsSql(changedBy);
  }

  /** A transaction's commit reaches its partitions one by one. */
  @Order(5)
  @Test
  void heartbeatsDoNotPassANotificationWhoseTransactionIsOpen() {
    Payments table = TABLES.get(Change.INSERT);
    try (var other =
        PIPELINE.broker.producer(
            Map.of("transactional.id", "open", "transaction.timeout.ms", 900_000))) {
      other.initTransactions();
      other.beginTransaction();
      Futures.await(other.send(new ProducerRecord<>("db.notifications", "{}".getBytes(UTF_8))));
      changedBy = Times.wallClock();
      eventually().until(() -> table.read(1).asOf() > changedBy + 6 * Times.SECOND);

      assertThat(table.served(1)).isEqualTo("marked marked marked");
      other.commitTransaction();
    }
    table.assertEqualsSql(changedBy);
  }

  @Order(6)
  @Test
  void heartbeatsDoNotPassAChangeThatCannotReachItsBroker() throws IOException {
    PIPELINE.stop(CONNECTOR);
    Map<String, String> settings = PIPELINE.settings("cut", "cut");
    Payments table = new Payments(PIPELINE, "cut", "payments");
    for (String topic : List.of("cut.message", "cut.notifications", "__debezium-heartbeat.cut")) {
      PIPELINE.broker.createTopic(topic, 1);
    }
    Cable cable = PIPELINE.createOnSecondBroker(table.topic(settings));
    PIPELINE.run(settings);
    table.apply(table.following(settings));
    table.assertEqualsSql(Times.wallClock());

    cable.holdFrom("connector-producer", _ -> true);
    table.sql("DELETE FROM @ WHERE id = 1");
    long deletedBy = Times.wallClock();
    eventually().until(() -> table.read(1).asOf() > deletedBy + 6 * Times.SECOND);

    assertThat(table.served(1)).isEqualTo("marked marked marked");
    cable.release();
    table.assertEqualsSql(deletedBy);
  }
}
