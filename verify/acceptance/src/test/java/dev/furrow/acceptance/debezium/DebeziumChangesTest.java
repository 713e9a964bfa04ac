package dev.furrow.acceptance.debezium;

import static dev.furrow.acceptance.debezium.Pipeline.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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
              LocalCluster.Options.defaults().nodes(1).shards(2).jvmOptions(List.of("-Xmx1g"))));

  private static final String CONNECTOR = "db";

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
        ALTER TABLE @ DROP CONSTRAINT renumbered_pkey, ADD PRIMARY KEY (id) DEFERRABLE;
        INSERT INTO @ VALUES (11, 3, current_date - 1, 1), (12, 3, current_date - 1, 20), (13, 3, current_date - 1, 20);
        UPDATE @ SET id = id + 1 WHERE borrower = 3"""),
    DELETION("DELETE FROM @ WHERE id = 1"),
    TRUNCATE("TRUNCATE @"),
    REFILLED("BEGIN; TRUNCATE @; INSERT INTO @ VALUES (1, 3, now() - interval '1 day', 7); COMMIT"),
    DECIMALS("UPDATE @ SET amount = 90.25 WHERE id = 1"),
    TOASTED(
        "UPDATE @ SET note = repeat('x', 9000) WHERE id = 1; UPDATE @ SET amount = 90 WHERE id = 1"),
    NULL_WITH_DEFAULT("UPDATE @ SET amount = NULL WHERE id = 1"),
    UPDATE_AFTER_LOAD("UPDATE @ SET amount = 90 WHERE id = 1"),
    DELETION_AFTER_LOAD("DELETE FROM @ WHERE id = 1"),
    UNSEEN_INSERT("INSERT INTO @ VALUES (4, 1, now(), 7)"),
    UNSEEN_DELETION("DELETE FROM @ WHERE id = 1"),
    UNSEEN_EMPTYING("DELETE FROM @");

    private final String sql;

    Change(String sql) {
      this.sql = sql;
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
      Payments table = new Payments(PIPELINE, "bank", change.name().toLowerCase(Locale.ROOT));
      TABLES.put(change, table);
      PIPELINE.broker.createTopic(table.topic(settings), change == Change.INSERT ? 1 : 3);
    }
    unfollowed = new Payments(PIPELINE, "elsewhere", "unfollowed");
    PIPELINE.broker.createTopic(unfollowed.topic(settings), 1);
    unfollowed.apply(unfollowed.following(settings));
    PIPELINE.client.apply(
        TABLES.values().stream()
            .collect(
                Collectors.toMap(one -> one.source + ".yaml", one -> one.following(settings))));
    PIPELINE.run(settings);
    long snapshotBy = Times.wallClock();
    TABLES.values().forEach(table -> table.assertEqualsSql(snapshotBy));

    TABLES.get(Change.UPDATE_AFTER_LOAD).loadExport();
    TABLES.get(Change.DELETION_AFTER_LOAD).loadExport();
    make(/* unseen= */ false);
    changedBy = Times.wallClock();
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
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "UNSEEN.*")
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
  void aTableThatTheConnectorDoesNotFollowIsNotTakenForEmpty() {
    eventually().until(() -> unfollowed.read(1).asOf() > changedBy + 5 * Times.SECOND);
    assertThat(unfollowed.served(1))
        .as("%s", PIPELINE.client.get("/v1/tables/" + unfollowed.source))
        .isEqualTo("marked marked marked");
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
}
