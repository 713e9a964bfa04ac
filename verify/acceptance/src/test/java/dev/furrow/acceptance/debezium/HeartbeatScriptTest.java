package dev.furrow.acceptance.debezium;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code deploy/postgres-heartbeat.sql} reports of changes that two heartbeats enclose. */
class HeartbeatScriptTest {
  @AutoClose private static Postgres database;
  private static String script;

  @BeforeAll
  static void start() throws IOException {
    database = new Postgres();
    script = Files.readString(Path.of("../../deploy/postgres-heartbeat.sql"));
    database.sql(
        """
        CREATE ROLE owner; CREATE ROLE copier; GRANT ALL ON DATABASE postgres TO owner;
        CREATE PUBLICATION dbz_publication FOR ALL TABLES WITH (publish_via_partition_root)""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | owner  | ALTER TABLE low REPLICA IDENTITY DEFAULT; ALTER TABLE low REPLICA IDENTITY FULL    | if only for a while
          true  | copier | ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE t DISABLE ROW LEVEL SECURITY  | if only for a while
          true  | owner  | ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; ALTER TABLE t NO FORCE ROW LEVEL SECURITY | if only for a while
          true  | owner  | ALTER TABLE t ENABLE ROW LEVEL SECURITY                                            |
          true  | copier | GRANT SELECT ON t TO copier; ALTER TABLE t ADD remark text                         |
          true  | owner  | DROP TRIGGER furrow_emptied ON low; ALTER TABLE low REPLICA IDENTITY DEFAULT; SELECT follow('t') | a superuser must create
          true  | owner  | BEGIN; ALTER TABLE low REPLICA IDENTITY DEFAULT; SELECT follow('t'); TRUNCATE t; ALTER TABLE low REPLICA IDENTITY DEFAULT; SELECT follow('t'); COMMIT | if only for a while
          true  | owner  | ALTER SCHEMA furrow RENAME TO aside; ALTER SCHEMA aside RENAME TO furrow           | if only for a while
          false | owner  | ALTER SCHEMA furrow RENAME TO aside; ALTER SCHEMA aside RENAME TO furrow           | a superuser must create
          true  | copier | GRANT CREATE ON SCHEMA furrow TO copier; CREATE TABLE u (id int); DROP TABLE u     |
          true  | owner  | CREATE TABLE high PARTITION OF t FOR VALUES IN (5); ALTER TABLE t DETACH PARTITION high | lost a partition
          true  | owner  | CREATE TABLE high PARTITION OF t FOR VALUES IN (5); DROP TABLE high                | lost a partition
          true  | copier | CREATE TABLE high PARTITION OF t FOR VALUES IN (5); SELECT follow('t')             |
          true  | owner  | CREATE TABLE u (LIKE t) PARTITION BY LIST (id); ALTER TABLE u ATTACH PARTITION t DEFAULT; ALTER TABLE u DETACH PARTITION t | became one
          true  | owner  | ALTER TABLE t ADD fee int DEFAULT 5; ALTER TABLE t ALTER fee DROP DEFAULT          | a value for each row
          false | owner  | ALTER TABLE low REPLICA IDENTITY DEFAULT; ALTER TABLE low REPLICA IDENTITY FULL    | a superuser must create
          false | owner  | INSERT INTO t VALUES (1); DELETE FROM t; VACUUM ANALYZE t                          |
          """)
  void aChangeThatIsPutBackIsReported(boolean isWatched, String role, String sql, String report) {
    String asOwner = "SET client_min_messages = error; SET ROLE owner; SET search_path = furrow;";
    database.sql("DROP SCHEMA IF EXISTS furrow CASCADE;" + asOwner + script);
    if (isWatched) {
      database.sql(script);
    }
    database.sql(
        asOwner
            + """
            CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE low PARTITION OF t DEFAULT; SELECT follow('t');
            GRANT USAGE ON SCHEMA furrow TO copier; GRANT EXECUTE ON FUNCTION heartbeat TO copier; SELECT vouch('t')""");
    String beat = "SET SESSION AUTHORIZATION %s; SELECT furrow.heartbeat()".formatted(role);
    database.sql(beat);

    database.sql(asOwner + sql);
    database.sql(beat);

    String changes = database.sql("SELECT changes FROM furrow.followed").getFirst();
    assertThat(changes).contains(report == null ? "{}" : report);
  }

  @Test
  void aHeartbeatSpeaksForTheOtherPublicationsOfItsTables() {
    database.sql("DROP SCHEMA IF EXISTS furrow CASCADE; SET ROLE owner;" + script);
    database.sql(script);
    database.sql(
        """
        CREATE TABLE twice (id int PRIMARY KEY); CREATE PUBLICATION own FOR TABLE twice;
        SELECT furrow.follow('twice'); SELECT furrow.vouch('twice'); SELECT furrow.follow('twice', 'own');
        SELECT pg_create_logical_replication_slot('beats', 'test_decoding')""");
    assertThat(nextHeartbeat()).contains("\"public.twice\": {}");

    database.sql("ALTER PUBLICATION own DROP TABLE twice; ALTER PUBLICATION own ADD TABLE twice");
    assertThat(nextHeartbeat()).contains("had its publication altered");
  }

  private static String nextHeartbeat() {
    return database
        .sql(
            """
            SELECT furrow.heartbeat();
            SELECT data FROM pg_logical_slot_get_changes('beats', NULL, NULL) WHERE data LIKE 'message:%'""")
        .getLast();
  }
}
