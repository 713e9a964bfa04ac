package dev.furrow.server.kafka.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.server.kafka.formats.Heartbeat;
import dev.furrow.server.kafka.formats.SignalDecoder.SchemaChange;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The statements, and the tables that their records name, are as MariaDB's connector sends them.
 */
class SchemaLogTest {
  private final SchemaLog log =
      new SchemaLog(
          new Connector("db", "s.pay", "beats", "notes", "db", null, 0, 0, null),
          Set.of("id", "amount", "loan amount")::contains);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pay         | ALTER TABLE s.pay MODIFY `Amount` decimal(12,0)                 | amount
          pay         | ALTER TABLE pay ADD (x int, amount int DEFAULT 1)               | amount
          pay         | ALTER TABLE pay DROP KEY k, CHANGE cents amount decimal(9, 2)   | amount
          pay         | ALTER TABLE pay RENAME COLUMN cents TO amount                   | amount
          pay         | ALTER TABLE pay DROP `Loan Amount`, ADD `Loan Amount` int        | loan amount
          pay         | ALTER TABLE pay ADD PRIMARY KEY (id)                            | id
          pay         | ALTER TABLE pay /*!50100 MODIFY amount int */                   | amount
          pay         | CREATE TABLE pay (id int) COMMENT="furrow.vouch"                | all
          pay         | DROP TABLE /* furrow.vouch */ pay                               | all
          pay         | ALTER TABLE pay ENGINE = BLACKHOLE                              | all
          pay         | ALTER TABLE pay SOMETHING NEW                                   | all
          pay         | ALTER TABLE pay ADD x int PARTITION BY HASH (x)                 | all
          pay         | ALTER TABLE `s`.`pay` ALTER amount SET DEFAULT 1, LOCK = NONE   | none
          pay         | /* tool */ ALTER TABLE pay DROP INDEX amount, ENGINE=InnoDB;    | none
          pay         | OPTIMIZE TABLE pay                                              | none
          pay         | ALTER TABLE pay DROP PARTITION a                                | all
          pay         | ALTER TABLE pay RENAME TO old                                   | all
          pay         | ALTER TABLE pay RENAME `old`                                    | all
          pay         | ALTER IGNORE TABLE pay ADD UNIQUE (other)                       | all
          pay         | DROP TABLE `s`.`pay`                                            | all
          old,pay     | RENAME TABLE s.new TO s.pay                                     | all
          other       | ALTER TABLE other EXCHANGE PARTITION a WITH TABLE s.pay         | all
          ''          | DROP DATABASE s                                                 | all
          pay         | ALTER TABLE pay ADD remark text AFTER amount, ADD KEY k (id)    | none
          pay         | ALTER TABLE pay ADD PARTITION (PARTITION c VALUES IN (3))       | none
          pay         | CREATE UNIQUE INDEX i ON pay (amount)                           | none
          pay         | ALTER TABLE /* furrow.vouch */ pay MODIFY amount decimal(14,2)  | none
          prepay      | DROP TABLE prepay                                               | none
          """)
  void aStatementCountsUnlessItIsKnownToBeHarmless(String tables, String statement, String hit) {
    add(tables, statement, false);

    assertThat(log.changes())
        .extracting(Heartbeat.Unlogged::column)
        .isEqualTo(hit.equals("none") ? List.of() : List.of(hit.replace("all", "")));
  }

  @Test
  void aCascadeLastsUntilASnapshotLacksItOrSomeoneVouches() {
    String cascading =
        "CREATE TABLE `pay` (FOREIGN KEY (`b`) REFERENCES `p` (`id`) ON DELETE CASCADE)";
    assertThat(log.fault()).contains("lacks the CREATE TABLE");
    add("pay", cascading, true);
    assertThat(log.fault()).contains("cascades");
    add("pay", "ALTER TABLE pay COMMENT 'furrow.vouch'", false);
    assertThat(log.fault()).isNull();
    add("pay", cascading + " COMMENT='furrow.vouch'", true);
    assertThat(log.fault()).isNull();
    add("pay", "ALTER TABLE pay ADD FOREIGN KEY (c) REFERENCES q (id) ON UPDATE SET NULL", false);
    assertThat(log.fault()).contains("cascades");
    add("pay", "DROP TABLE IF EXISTS `s`.`pay`", true);
    add("pay", "CREATE TABLE `pay` (at timestamp ON UPDATE current_timestamp())", true);
    assertThat(log.fault()).isNull();
    assertThat(log.changes()).isEmpty();
  }

  @Test
  void aTruncationMakesUpForTheStatementsBeforeItAndATablesCommentForNone() {
    add("pay", "ALTER TABLE pay MODIFY amount int", false);
    add("pay", "ALTER TABLE pay COMMENT 'furrow.vouch'", false);
    assertThat(log.changes()).hasSize(1);

    add("pay", "TRUNCATE pay", false);
    assertThat(log.changes()).isEmpty();
  }

  @Test
  void noJumbleOfWordsHidesADroppedPartition() {
    Random random = new Random(1);
    List<String> words =
        List.of("key", "index", "(", ")", "`", "after", "amount", ",", "é", "%s", "\n");
    for (int i = 0; i < 2_000; i++) {
      StringBuilder noise = new StringBuilder();
      random
          .ints(random.nextInt(30), 0, words.size())
          .forEach(at -> noise.append(words.get(at)).append(' '));
      add("pay", "ALTER TABLE /* furrow.vouch */ pay", false);
      add("pay", "ALTER TABLE pay " + noise + "DROP PARTITION a", false);
      assertThat(log.changes()).as("%s", noise).hasSize(1);
    }
  }

  private void add(String tables, String statement, boolean isOfSnapshot) {
    log.add(new SchemaChange("db", "s", List.of(tables.split(",")), statement, isOfSnapshot, 1));
  }
}
