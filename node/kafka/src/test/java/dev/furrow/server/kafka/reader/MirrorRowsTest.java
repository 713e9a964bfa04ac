package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.features.Status;
import dev.furrow.features.Values;
import dev.furrow.server.kafka.changes.ProvenCommit;
import dev.furrow.server.kafka.client.ReaderRoom;
import dev.furrow.testing.KnownBug;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a mirror tells its rows apart and orders their changes, and what it marks. */
class MirrorRowsTest {
  private static final String MARKED = "marked";
  private static final String AT = Times.format(OneShardNode.START - Times.DAY);

  /** An instalment of borrower 7. */
  private record Row(long loan, int n, String amount) {
    Row(long loan, int n, long amount) {
      this(loan, n, String.valueOf(amount));
    }

    String json() {
      return "{'loan':%d,'n':%d,'ref':5,'borrower':7,'at':'%s','amount':%s}"
          .formatted(loan, n, AT, amount);
    }
  }

  private final ModelTopic topic = new ModelTopic();
  @TempDir private Path folder;
  private OneShardNode node;
  private @Nullable ChangeStamp snapshot;
  private boolean isView;
  private boolean hasTwoColumns = true;
  private String connector = "postgresql";
  private long commit = 100;
  private long lsn = 100;
  private long madeAt;
  private long databaseLead;

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void rowsThatDifferOnlyInAFurtherColumnOfTheirKeyAllCount() {
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000));
    change(null, new Row(1, 2, 100));
    change(null, new Row(1, 3, 20));
    assertThat(served()).isEqualTo("9120");

    node.compact();
    node.restart();
    change(new Row(1, 2, 100), new Row(1, 2, 200));
    change(new Row(1, 1, 9_000), null);
    assertThat(served()).isEqualTo("220");

    snapshot(new Row(1, 3, 20), new Row(1, 4, 1));
    assertThat(served()).isEqualTo("21");
  }

  @Test
  void aViewServesTheGreatestIdAmongTwinsAndThenTheOneThatIsLeft() {
    start(Level.NEWEST, true, "");
    snapshot(new Row(9, 1, 1), new Row(9, 2, 2), new Row(10, 1, 3));
    assertThat(served()).isEqualTo("3");

    change(new Row(10, 1, 3), null);
    change(new Row(9, 1, 1), null);
    assertThat(served()).isEqualTo("2");
  }

  @Test
  void aTwinNeitherMakesUpForARejectNorTakesItsReplay() {
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000));
    send("c", null, new Row(1, 2, 100), json -> json.replace("amount", "paid"));
    change(new Row(1, 1, 9_000), new Row(1, 1, 8_000));
    assertThat(served()).isEqualTo(MARKED);

    define("", "renamed: {paid: amount},");
    assertThat(node.replay().remaining()).isZero();
    assertThat(served()).isEqualTo("8100");
  }

  @Test
  void anErasedIdTakesItsTwinsToo() {
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000), new Row(1, 2, 100), new Row(2, 1, 20));
    node.erase("loan", EntityKey.of(1));
    node.noteKeys();
    node.purgeNotedKeys();

    assertThat(values().boxed(0)).isEqualTo(20L);
  }

  @Test
  void anotherPrimaryKeyIsAGapUntilASnapshot() {
    hasTwoColumns = false;
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000));
    hasTwoColumns = true;
    change(null, new Row(1, 2, 100));
    assertThat(served()).isEqualTo(MARKED);

    snapshot(new Row(1, 1, 9_000), new Row(1, 2, 100));
    assertThat(served()).isEqualTo("9100");
  }

  @ParameterizedTest
  @CsvSource({"true, marked", "false, 120"})
  void anEarlierReleasesTableIsMarkedOnlyIfItsKeyHasFurtherColumns(boolean has, String served) {
    hasTwoColumns = has;
    start(Level.V0_6, false, "");
    snapshot(new Row(1, 1, 100));
    long before = node.now();
    node.upgradeTo(Level.V0_7);
    change(null, new Row(2, 1, 20));

    assertThat(served()).isEqualTo(served);
    assertThat(values().boxed(0)).as("scores go on").isEqualTo(120L);
    assertThat(servedAt(before)).isEqualTo("100");
    snapshot(new Row(1, 1, 100));
    assertThat(served()).isEqualTo("100");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time_zone: UTC,   | time_zone: Europe/Berlin,    | marked
          time_unit: ms,    | time_unit: us,               | marked
          ''                | id: {name: loan, path: ref}, | marked
          time_zone: UTC,   | time_zone: UTC, max_future: 9s, | 100
          ''                | time_zone: Europe/Berlin,    | 100
          """)
  void anEditOfHowRowsAreReadIsAGapUnlessItOnlyTakesMore(String old, String next, String served) {
    hasTwoColumns = false;
    start(Level.NEWEST, false, old);
    snapshot(new Row(1, 1, 100));
    long before = node.now();
    node.pass(Times.SECOND);
    define(next, "");

    assertThat(served()).isEqualTo(served);
    assertThat(servedAt(before)).isEqualTo("100");
    snapshot(new Row(1, 1, 100));
    assertThat(served()).isEqualTo("100");
  }

  @ParameterizedTest
  @CsvSource({"V0_7, marked", "V0_6, 9100"})
  void aReloadIsMarkedUntilTheOldRowsAreGone(Level level, String meanwhile) {
    start(level, false, "");
    snapshot(new Row(1, 1, 9_000));
    long before = node.now();
    begin();
    send("t", null, null, json -> json);
    send("c", null, new Row(2, 1, 100), json -> json);
    node.read(100);
    long amid = node.now();
    assertThat(servedAt(amid)).isEqualTo(meanwhile);
    assertThat(served()).isEqualTo("100");

    node.upgradeTo(Level.V0_7);
    node.compact();
    node.restart();
    assertThat(servedAt(before)).isEqualTo("9000");
    assertThat(servedAt(amid)).isEqualTo(meanwhile);
    assertThat(served()).isEqualTo("100");
  }

  @Test
  void anUntriedQueryMarksValuesUntilTheOwnersWordWhateverSnapshotsCome() {
    start(Level.NEWEST, false, "");
    node.proofStore().doubtUntriedQuery();
    snapshot(new Row(1, 1, 100));
    assertThat(served()).isEqualTo(MARKED);
    assertThat(values().boxed(0)).as("scores go on").isEqualTo(100L);

    node.closeGaps();
    node.proofStore().doubtUntriedQuery();
    assertThat(served()).isEqualTo("100");
  }

  @Test
  void theOwnersWordClosesABreak() {
    start(Level.NEWEST, false, "time_zone: UTC,");
    snapshot(new Row(1, 1, 100));
    define("time_zone: Europe/Berlin,", "");
    assertThat(node.openGaps()).containsExactly(Gap.Cause.BROKEN);

    node.closeGaps();
    assertThat(served()).isEqualTo("100");
  }

  @Test
  void renumberingKeepsEveryRowAfterTheTopicHasGrown() {
    hasTwoColumns = false;
    start(Level.NEWEST, false, "");
    snapshot(IntStream.rangeClosed(1, 20).mapToObj(n -> new Row(n, 1, 100)).toArray(Row[]::new));
    topic.grow();
    topic.grow();
    node.restartReader();
    begin();
    for (int loan = 1; loan <= 20; loan++) {
      send("d", new Row(loan, 1, 100), null, json -> json);
      send("c", null, new Row(loan + 1, 1, 100), json -> json);
    }

    assertThat(served()).isEqualTo("2000");
  }

  @Test
  void aTwinThatCameAndWentKeepsNoRowWhoseDeletionIsReadLater() {
    hasTwoColumns = false;
    start(Level.NEWEST, false, "");
    List<Row> rows = IntStream.rangeClosed(1, 20).mapToObj(n -> new Row(n, 1, 100)).toList();
    snapshot(rows.toArray(Row[]::new));
    begin();
    rows.forEach(row -> send("d", row, null, json -> json));
    int former = topic.partitions();
    topic.grow();
    topic.grow();
    begin();
    for (Row row : rows) {
      send("c", null, new Row(row.loan, 1, 7), json -> json);
      send("d", new Row(row.loan, 1, 7), null, json -> json);
    }
    IntStream.range(0, former).forEach(node::leave);
    node.restartReader();
    node.read(100);
    IntStream.range(0, former).forEach(node::gains);

    assertThat(served()).isEqualTo("0");
  }

  @Test
  void aReloadThatIsReadBeforeItsTruncationIsMarked() {
    hasTwoColumns = false;
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000));
    begin();
    send("t", null, null, json -> json);
    IntStream.rangeClosed(21, 40).forEach(n -> send("c", null, new Row(n, 1, 1), json -> json));
    node.leave(topic.partitionOf(""));
    node.restartReader();
    node.read(100);

    assertThat(servedAt(node.now()))
        .as("a sum that the database never had")
        .isIn("9000", "20", MARKED);
  }

  @Test
  void aTransactionShowsWholeWithTheHeartbeatAfterItAndOutlivesARestart() {
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000));
    change(null, new Row(2, 1, 100));
    ProvenCommit first = heartbeat();
    send("d", new Row(1, 1, 9_000), null, json -> json);
    IntStream.rangeClosed(21, 40).forEach(n -> send("c", null, new Row(n, 1, 1), json -> json));

    assertThat(servedPollByPoll(first)).containsExactly("9000", "9100");
    node.restart();
    assertThat(servedPollByPoll(heartbeat())).containsExactly("9100", "120");
  }

  @Test
  void aRejectIsFiledAndMarkedOnlyWithItsTransaction() {
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000));
    ProvenCommit before = heartbeat();
    send("u", new Row(1, 1, 9_000), new Row(1, 1, "'x'"), json -> json);

    assertThat(servedPollByPoll(before)).containsExactly("9000");
    assertThat(node.discard()).isZero();
    assertThat(servedPollByPoll(heartbeat())).endsWith(MARKED);
    assertThat(node.discard()).isOne();
  }

  @Test
  void aTransactionThatOutgrowsItsRoomIsMarkedUntilItIsWhole() {
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000));
    ProvenCommit before = heartbeat();
    IntStream.rangeClosed(2, 41).forEach(n -> send("c", null, new Row(n, 1, 1), json -> json));
    ReaderRoom.shareAmong((int) (Runtime.getRuntime().maxMemory() / 8 / 10_000));
    try {
      assertThat(servedPollByPoll(before)).containsExactly("9000", MARKED);
    } finally {
      ReaderRoom.shareAmong(1);
    }
    long amid = node.now();
    node.compact();
    node.restart();
    assertThat(servedPollByPoll(before)).containsExactly(MARKED);

    assertThat(served()).isEqualTo(MARKED);
    node.follow(() -> snapshot, node::now);
    assertThat(served()).isEqualTo("9040");
    assertThat(servedAt(amid)).isEqualTo(MARKED);
  }

  /** One that is sent in the same millisecond as the changes around it, as in a backlog. */
  private ProvenCommit heartbeat() {
    long at = node.now() - node.now() % Times.MILLISECOND;
    var place =
        new ChangeStamp(
            ChangeStamp.Kind.CHANGE, false, ChangeStamp.OUT_OF_TURN, at, at, ++lsn, lsn, 0, 0, 0);
    commit = ++lsn;
    return new ProvenCommit(at, place);
  }

  /** Each value that shows, from the present one on. */
  private List<String> servedPollByPoll(ProvenCommit heartbeat) {
    node.hear(heartbeat);
    Set<String> seen = new LinkedHashSet<>(List.of(servedAt(node.now())));
    for (int polls = 0; polls < 50; polls++) {
      node.read(1);
      seen.add(servedAt(node.now()));
    }
    return List.copyOf(seen);
  }

  @Test
  void renumberingKeepsEveryRowWhenItsRejectsAreReplayed() {
    hasTwoColumns = false;
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 1), new Row(2, 1, 20), new Row(3, 1, 300));
    begin();
    for (Row row : List.of(new Row(1, 1, 1), new Row(2, 1, 20), new Row(3, 1, 300))) {
      send("d", row, null, json -> json.replace("amount", "paid"));
      send("c", null, new Row(row.loan + 1, 1, row.amount), json -> json.replace("amount", "paid"));
    }
    assertThat(served()).isEqualTo(MARKED);

    define("", "renamed: {paid: amount},");
    assertThat(node.replay().remaining()).isZero();
    assertThat(served()).isEqualTo("321");
  }

  @Test
  void aClockThatIsPutRightUndoesNoLaterChange() {
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000), new Row(2, 1, 100));
    databaseLead = Times.MINUTE;
    change(new Row(1, 1, 9_000), new Row(1, 1, 8_000));
    databaseLead = 0;
    change(new Row(1, 1, 8_000), null);

    assertThat(served()).isEqualTo("100");
  }

  @Test
  void theChangesOfACompressedTransactionGoByTheirOrderOfSending() {
    connector = "mysql";
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000), new Row(2, 1, 100));
    begin();
    send("u", new Row(1, 1, 9_000), new Row(1, 1, 8_000), json -> json);
    send("d", new Row(1, 1, 8_000), null, json -> json);
    send("u", new Row(2, 1, 100), new Row(2, 1, 101), json -> json.replace("'row':0", "'row':1"));
    send("u", new Row(2, 1, 101), new Row(2, 1, 5), json -> json);

    assertThat(served()).isEqualTo("5");
  }

  @Test
  void anOlderChangeThatIsReadLaterLeavesTheMarkOfAReject() {
    start(Level.NEWEST, false, "");
    hasTwoColumns = false;
    snapshot();
    long older = commit;
    begin();
    send("u", new Row(1, 1, 100), new Row(1, 1, "'x'"), json -> json);
    commit = older - 1;
    send("c", null, new Row(1, 1, 100), json -> json);

    assertThat(served()).isEqualTo(MARKED);
  }

  @Test
  void aRowFromBeforeAFieldWasAddedMayBeUpdatedWhileItSharesItsId() {
    hasTwoColumns = false;
    start(Level.NEWEST, false, "");
    snapshot(new Row(1, 1, 9_000));
    define("", "", "amount: long, ref: long");
    begin();
    send("c", null, new Row(1, 1, 7), json -> json);
    send("u", new Row(1, 1, 9_000), new Row(1, 1, 8_000), json -> json);
    send("d", new Row(1, 1, 8_000), null, json -> json);

    assertThat(served()).as("the row that is left").isEqualTo("7");
  }

  @ParameterizedTest
  @CsvSource({"Asia/Baku, marked", "Asia/Dubai, 100"})
  void aLawThatMovesPastTimesMarksTheRowsUntilASnapshot(String likeZone, String served) {
    start(Level.NEWEST, false, "time_zone: Asia/Dubai,");
    snapshot(new Row(1, 1, 100));
    String rules = LocalDays.of(likeZone).text();
    node.amend(LocalDays.parse("Asia/Dubai" + rules.substring(rules.indexOf(' '))));

    assertThat(served()).isEqualTo(served);
    assertThat(values().boxed(0)).as("scores go on").isEqualTo(100L);
    snapshot(new Row(1, 1, 100));
    assertThat(served()).isEqualTo("100");
  }

  @Test
  @KnownBug(failsWith = "the sum after a filtered snapshot")
  void aFilteredSnapshotThatClosesAGapDeletesNoOtherRowUnmarked() {
    start(Level.NEWEST, false, "time_zone: UTC,");
    Row chosen = new Row(2, 1, 100);
    snapshot(new Row(1, 1, 9_000), chosen);
    assertThat(served()).isEqualTo("9100");

    define("time_zone: Europe/Berlin,", "");
    snapshot(chosen); // No record shows the filter, and the database still has both rows.

    assertThat(served()).as("the sum after a filtered snapshot").isIn("9100", MARKED);
  }

  private void start(Level level, boolean ofView, String lines) {
    isView = ofView;
    node = new OneShardNode(folder, topic, new Random(1), level);
    node.follow(() -> snapshot, node::now);
    define(lines, "");
  }

  private void define(String lines, String kafkaLines) {
    define(lines, kafkaLines, "amount: long");
  }

  private void define(String lines, String kafkaLines, String fields) {
    String feed =
        "team: t, entity: borrower, time: at, %s %s kafka: {brokers: 'localhost:9092', topic: changes, %s format: debezium, table: public.payments, connector: %s}"
            .formatted(
                lines.contains("id:") ? "" : "id: loan,", lines, kafkaLines, Connectors.JSON);
    node.define(
        isView
            ? "views: [{name: v, version: 1, feed: stream, features: {total: long}, %s}]"
                .formatted(feed)
                .replace("total: long", "total: {type: long, path: amount}")
            : """
              sources: [{name: s, fields: {%s}, %s},
                        {name: loans, team: t, entity: loan, id: id, time: at, fields: {x: long}, feed: batch}]
              views: [{name: v, version: 1, team: t, source: s, features: {total: {agg: sum, of: amount, window: 30d}}}]"""
                .formatted(fields, feed));
    node.reportPartitions();
  }

  private void snapshot(Row... rows) {
    begin();
    long start = node.now();
    for (Row row : rows) {
      send("r", null, row, json -> json);
    }
    node.pass(Times.MILLISECOND);
    snapshot = ChangeStamp.unlogged(ChangeStamp.Kind.SNAPSHOT, isView, start, node.now());
    catchUp();
  }

  private void begin() {
    node.pass(5 * Times.SECOND);
    commit = ++lsn;
    madeAt = node.now() + databaseLead;
  }

  private void change(@Nullable Row before, @Nullable Row after) {
    begin();
    send(before == null ? "c" : after == null ? "d" : "u", before, after, json -> json);
  }

  private void send(
      String op, @Nullable Row before, @Nullable Row after, UnaryOperator<String> edit) {
    node.pass(1);
    String value =
        """
        {'before':%s,'after':%s,'op':'%s','ts_ms':%d,'ts_us':%d,'source':{'connector':'%s','name':'db',\
        'schema':'public','table':'payments','ts_ms':%d,'sequence':'[\\'%d\\',\\'0\\']','lsn':%d,\
        'file':'bin.1','pos':%8$d,'row':0}}"""
            .formatted(
                before == null ? null : before.json(),
                after == null ? null : after.json(),
                op,
                node.now() / Times.MILLISECOND,
                node.now(),
                connector,
                madeAt / Times.MILLISECOND,
                commit,
                ++lsn);
    Row row = after == null ? before : after;
    String key =
        row == null
            ? ""
            : (hasTwoColumns ? "{'loan':%d,'n':%d}" : "{'loan':%d}").formatted(row.loan, row.n);
    topic.send(key.replace('\'', '"'), edit.apply(value).replace('\'', '"'), node.now());
  }

  private void catchUp() {
    for (int round = 0; round < 3; round++) {
      node.pass(Times.SECOND);
      node.restartReader();
      node.read(100);
      node.sweep();
      node.sweep();
    }
  }

  private String served() {
    catchUp();
    return servedAt(node.now());
  }

  private Values values() {
    return node.values(List.of("v@v1:total"), 7, node.now(), node.now());
  }

  private String servedAt(long instant) {
    Values values = node.values(List.of("v@v1:total"), 7, instant, instant);
    return values.isDegraded(0) || values.status(0) == Status.NOT_AVAILABLE
        ? MARKED
        : String.valueOf(values.boxed(0));
  }
}
