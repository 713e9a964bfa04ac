package dev.furrow.server.kafka.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.definitions.SourceDefinition;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.server.kafka.formats.Heartbeat;
import dev.furrow.server.kafka.formats.SignalDecoder.SchemaChange;
import dev.furrow.server.kafka.reader.Connectors;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnloggedChangesTest {
  private static final String YAML =
      """
      sources: [{name: pay, team: t, entity: borrower, id: id, time: at, fields: {amount: long},
        kafka: {brokers: 'b:1', topic: db.shop.pay, format: debezium, heartbeat_topic: beats, connector: %s}}]"""
          .formatted(
              Connectors.JSON
                  .replace(
                      "postgresql.PostgresConnector",
                      "mysql.MySqlConnector, connect.keep.alive.interval.ms: 1000")
                  .replace(
                      "SELECT furrow.heartbeat()",
                      "UPDATE b SET unlogged_at = IF(@@global.binlog_format, 0, 1)"));

  /** MySQL's connector sends a TRUNCATE only to the table's own topic. */
  @ParameterizedTest
  @CsvSource({"0, 40, false", "10, 40, false", "20, 40, false", "30, 25, false", "30, 40, true"})
  void aTruncationMakesUpForAStatementBeforeItFromTheNextHeartbeatOn(
      long truncatedAt, long beatAt, boolean vouches) {
    UnloggedChanges changes = ofNewTable();
    changes.add(statement("CREATE TABLE pay (id int, amount int)", true, 1));
    changes.add(statement("ALTER TABLE pay MODIFY amount bigint", false, 20));

    assertThat(vouches(changes, beatAt, 3, truncatedAt)).isEqualTo(vouches);
  }

  /** MySQL's connector marks only the DDL of its first snapshot as such. */
  @Test
  void whatABlockingSnapshotSaysOfItsTableIsNoChange() {
    UnloggedChanges changes = ofNewTable();
    changes.add(statement("DROP TABLE IF EXISTS `shop`.`pay`", false, 3));
    changes.add(statement("CREATE TABLE `pay` (id int, amount int)", false, 3));
    assertThat(vouches(changes, 9, 4, 0)).isTrue();

    changes.add(statement("DROP TABLE IF EXISTS `shop`.`pay`", false, 4));
    assertThat(vouches(changes, 9, 4, 0)).isFalse();
  }

  /** The times are seconds, and the last snapshot began at 2. */
  private static boolean vouches(
      UnloggedChanges changes, long beatAt, long snapshotEndedAt, long truncatedAt) {
    long sentAt = beatAt * Times.SECOND;
    ChangeStamp place = ChangeStamp.unlogged(ChangeStamp.Kind.SNAPSHOT, false, sentAt, sentAt);
    return changes.objection(
            new Heartbeat(place, true, List.of(), null, false),
            Heartbeat.Unlogged::at,
            2 * Times.SECOND,
            snapshotEndedAt * Times.SECOND,
            truncatedAt * Times.SECOND + 500)
        == null;
  }

  private static UnloggedChanges ofNewTable() {
    SourceDefinition source =
        DefinitionParser.parse(List.of(new SourceFile("pay.yaml", YAML))).sources().getFirst();
    return new UnloggedChanges(
        new Table(
            source.schema(),
            Table.Kind.SOURCE,
            "cards",
            0,
            List.of(Times.BEGINNING),
            Times.BEGINNING,
            source.stream(),
            null));
  }

  private static SchemaChange statement(String text, boolean isOfSnapshot, long second) {
    return new SchemaChange(
        "db", "shop", List.of("pay"), text, isOfSnapshot, second * Times.SECOND);
  }
}
