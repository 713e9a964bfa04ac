package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.features.Status;
import dev.furrow.features.Values;
import dev.furrow.testing.KnownBug;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What befalls a topic, one case at a time, where {@link FlattenedFeedModelTest} does not look. */
class TopicMishapsTest {
  private static final long DAY_AGO = OneShardNode.START - Times.DAY;
  private static final String TABLE =
      "team: t, entity: borrower, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, %s kafka: {%s brokers: \"localhost:1\", topic: changes}";

  private final ModelTopic topic = new ModelTopic();
  private OneShardNode node;

  @BeforeEach
  void open(@TempDir Path folder, TestInfo test) {
    node = new OneShardNode(folder, topic, new Random(1), Flattened.Levels.of(test));
  }

  @AfterEach
  void close() {
    node.close();
  }

  @Test
  void aViewsCorrectionsWinInAGrownTopicThatIsNoChangeFeed() {
    defineView("");
    assertCorrectionsWinAcrossGrowth();
  }

  @Test
  void soDoThoseOfASource() {
    defineSource("");
    assertCorrectionsWinAcrossGrowth();
  }

  private void assertCorrectionsWinAcrossGrowth() {
    LongStream.range(1, 60).forEach(borrower -> send(borrower, DAY_AGO, 100));
    topic.grow();
    node.pass(3 * Times.SECOND);
    LongStream.range(1, 60).forEach(borrower -> send(borrower, DAY_AGO, 7));
    catchUp();
    assertThat(LongStream.range(1, 60).mapToObj(borrower -> amount(borrower, node.now())))
        .as("corrected amounts")
        .containsOnly("7");
  }

  @Test
  void aWriteMovesTheOffsetsOfItsOwnRecordsAndLeavesMostOtherPartitionsForLater() {
    IntStream.range(0, 30).forEach(_ -> topic.grow());
    defineSource("");
    catchUp();
    for (int write = 1; write <= 100; write++) {
      node.pass(Times.MILLISECOND);
      send(write, DAY_AGO, 1);
      catchUp();
    }
    assertThat(node.marksWritten()).isLessThan(100 * topic.partitions() / 2);

    node.post(row(100, DAY_AGO, 7));
    node.restartReader();
    catchUp();
    assertThat(amount(100, node.now())).as("a record is not read again").isEqualTo("7");
  }

  @Test
  void aGainedPartitionIsReadFromWhereItsFormerReaderLeftIt() {
    defineSource("");
    LongStream.range(0, 20).forEach(borrower -> send(borrower, DAY_AGO, 1));
    catchUp();
    LongStream.range(0, 20).forEach(borrower -> node.post(row(borrower, DAY_AGO, 2)));
    node.leave(1);
    node.restartReader();
    LongStream.range(0, 20).forEach(borrower -> send(borrower, DAY_AGO + 1, 10));
    node.pass(Times.SECOND);
    catchUp();
    assertThat(LongStream.range(0, 20).mapToObj(borrower -> amount(borrower, DAY_AGO + 2)))
        .contains("2", "12");
    long heldBack = node.watermark();

    node.gains(1);
    LongStream.range(0, 20).forEach(borrower -> send(borrower, DAY_AGO + 2, 100));
    catchUp();

    assertThat(LongStream.range(0, 20).mapToObj(borrower -> amount(borrower, node.now())))
        .containsOnly("112");
    assertThat(node.watermark()).isGreaterThan(heldBack);
    assertThat(node.openGaps()).isEmpty();
  }

  @Test
  void compactionMayLeaveAViewAnOlderRow() {
    defineView("");
    send(1, DAY_AGO, 400);
    send(1, DAY_AGO - Times.DAY, 800);
    topic.compact();
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo("marked");
  }

  @Test
  void whereKeysNameRowsItTakesOnlyThePast() {
    defineView("keyed_by_row: true, keyed_by_entity: true,");
    send(1, DAY_AGO - Times.DAY, 800);
    send(1, DAY_AGO, 400);
    topic.compact();
    catchUp();
    node.pass(2 * Times.HOUR);
    assertThat(amount(1, node.now())).isEqualTo("400");
    assertThat(amount(1, DAY_AGO - 1)).isEqualTo("marked");
  }

  @Test
  void aRowsIdThatSpellsItsEntityDeletesNoOtherRow() {
    defineView("");
    topic.send("4", row(4, DAY_AGO - Times.DAY, 700), node.now());
    topic.send("1004", row(4, DAY_AGO, 5000), node.now());
    catchUp();
    node.pass(3 * Times.SECOND);
    topic.send(
        "4", row(4, DAY_AGO - Times.DAY, 700).replace("}", ",\"__deleted\":true}"), node.now());
    catchUp();
    assertThat(amount(4, node.now())).isEqualTo("5000");
  }

  @Test
  @Flattened
  void aRetractionInAChangeFeedTakesOnlyItsOwnTime() {
    defineSource("fixed_entity: true,");
    send(1, DAY_AGO - 1, 100);
    send(1, DAY_AGO, 7);
    for (long time : List.of(DAY_AGO - 1, DAY_AGO)) {
      topic.send("1", row(1, time, 0).replace("}", ",\"_deleted\":true}"), node.now());
      catchUp();
      assertThat(amount(1, node.now())).isEqualTo(time == DAY_AGO ? "0" : "7");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBrokerThatGivesItsOffsetsAndEpochOutAgainLeavesAGap(boolean isPutBack) {
    defineSource("");
    send(1, DAY_AGO, 1);
    catchUp();
    node.restartReader();
    if (isPutBack) {
      topic.empty();
    }
    node.pass(Times.MINUTE);
    send(1, DAY_AGO + 1, 2);
    send(1, DAY_AGO + 2, 4);
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo(isPutBack ? "marked" : "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "", "keyed_by_row: true,"})
  @Flattened
  void changesCountThoughALostLogHadHigherOffsetsForTheirRows(String table) {
    define(table);
    LongStream.range(0, 20).forEach(_ -> send(1, DAY_AGO, 9000));
    catchUp();
    topic.empty();
    node.pass(Times.MINUTE);
    catchUp();
    node.closeGaps();
    String deletion = row(1, DAY_AGO, 7).replace("}", ",\"__deleted\":true}");
    List<String> amounts = new ArrayList<>();
    for (String change : List.of(row(1, DAY_AGO, 7), deletion, row(1, DAY_AGO, 8))) {
      topic.send("1", change, DAY_AGO);
      catchUp();
      amounts.add(amount(1, node.now()));
    }
    assertThat(amounts).containsExactly("7", table.equals("source") ? "0" : "null", "8");
  }

  @ParameterizedTest
  @CsvSource({
    "plain, false",
    "plain, true",
    "source, false",
    "source, true",
    "'', false",
    "'', true"
  })
  @Flattened
  void recordsOfUnknownOrderAreMarkedOnlyIfTheyDiffer(String table, boolean inOneWrite) {
    define(table);
    for (long borrower : List.of(1, 2, 3)) {
      topic.send("" + borrower, row(borrower, DAY_AGO, 5), DAY_AGO);
    }
    topic.misplace("3", row(3, DAY_AGO, 6), DAY_AGO);
    if (!inOneWrite) {
      catchUp();
      node.flush();
    }
    topic.misplace("1", row(1, DAY_AGO, 5), DAY_AGO);
    topic.misplace("2", row(2, DAY_AGO, 6), DAY_AGO);
    topic.misplace("3", row(3, DAY_AGO, 6), DAY_AGO);
    catchUp();
    assertThat(LongStream.of(1, 2, 3).mapToObj(borrower -> amount(borrower, node.now())))
        .containsExactly("5", "marked", "marked");
  }

  @Test
  @Flattened
  void aViewsRecordIsStoredWithoutReadingItsEntitysPast() {
    defineView("keyed_by_row: true,");
    assertThePastIsNotRead();
  }

  @Test
  @Flattened
  void soIsAChangeOfASourcesRow() {
    defineSource("fixed_entity: true,");
    assertThePastIsNotRead();
  }

  private void assertThePastIsNotRead() {
    int past = 20_000;
    LongStream.range(0, past).forEach(age -> send(1, DAY_AGO + age, 1));
    assertThat(node.read(past)).isTrue();
    node.pass(Times.SECOND);
    send(1, node.now() - Times.HOUR, 2);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();
    assertThat(node.read(1)).isTrue();
    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .as("bytes for one record")
        .isLessThan(past * 50L);
    assertThat(amount(1, node.now())).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "source", "", "keyed_by_row: true,"})
  @Flattened
  void aBacklogDoesNotUndoAPostedRow(String table) {
    define(table);
    send(1, DAY_AGO, 9000);
    send(2, DAY_AGO, 9000);
    topic.send("3", row(3, DAY_AGO, 9000), DAY_AGO);
    topic.send("4", row(4, DAY_AGO, 7), DAY_AGO);
    node.pass(Times.MINUTE);
    LongStream.rangeClosed(1, 4).forEach(borrower -> node.post(row(borrower, DAY_AGO, 7)));
    node.flush();
    node.pass(Times.SECOND);
    send(2, DAY_AGO, 8);
    catchUp();
    assertThat(LongStream.rangeClosed(1, 4).mapToObj(borrower -> amount(borrower, node.now())))
        .containsExactly("7", "8", "marked", "7");
    node.post(row(3, DAY_AGO, 7));
    assertThat(amount(3, node.now())).as("posted again").isEqualTo("7");
  }

  @Test
  void aRowFromBeforeTheUpgradeIsNotBuriedUnmarked(@TempDir Path folder) {
    node.close();
    node = new OneShardNode(folder, topic, new Random(1), Level.V0_4);
    defineView("");
    send(1, DAY_AGO, 1);
    catchUp();
    node.upgradeTo(Level.V0_5);
    defineView("keyed_by_row: false,");
    topic.send("1", row(1, DAY_AGO + 1, 2).replace("}", ",\"__deleted\":true}"), node.now());
    send(1, DAY_AGO - 1, 3);
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo("marked");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "skip_without_key: true, optional: [borrower],"})
  void aTruncationMarksEveryRowEvenIfDatedAhead(String kafka) {
    defineView(kafka);
    send(1, DAY_AGO, 5);
    send(2, node.now() + 30 * Times.MINUTE, 5);
    topic.send("", "{\"before\":null,\"after\":null,\"source\":{},\"op\":\"t\"}", node.now());
    catchUp();
    node.pass(Times.DAY);
    assertThat(LongStream.of(1, 2).mapToObj(borrower -> amount(borrower, node.now())))
        .containsOnly("marked");
  }

  @Test
  @Flattened
  void aRowThatIsDatedBackLeavesItsNeighboursValueMarkedUntilThatIsSentAgain() {
    defineView("fixed_entity: true,", "keyed_by_row: true,");
    topic.send("first", row(1, DAY_AGO, 700), node.now());
    catchUp();
    node.pass(3 * Times.SECOND);
    topic.send("second", row(1, DAY_AGO, 400), node.now());
    topic.send("second", row(1, DAY_AGO - Times.DAY, 400), node.now());
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo("marked");

    node.pass(3 * Times.SECOND);
    topic.send("first", row(1, DAY_AGO, 700), node.now());
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo("700");
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed_by_row: true,", ""})
  @Flattened
  void aLaterLoadEndsTheMarkAtATimeThatAnotherRowMayHave(String kafka) {
    defineView("fixed_entity: true,", kafka);
    topic.send("first", row(1, DAY_AGO, 700), node.now());
    dateBackAndLoad(700);
    assertThat(amount(1, node.now())).isEqualTo("700");
  }

  @Test
  @Flattened
  void aLoadOfAnOlderExportLeavesARowThatWasDatedBackMarked() {
    defineView("fixed_entity: true,", "keyed_by_row: true,");
    dateBackAndLoad(400);
    assertThat(amount(1, node.now())).isEqualTo("marked");
  }

  private void dateBackAndLoad(long amount) {
    topic.send("second", row(1, DAY_AGO, 400), node.now());
    topic.send("second", row(1, DAY_AGO - Times.DAY, 400), node.now());
    catchUp();
    node.pass(3 * Times.SECOND);
    node.load(new TimeRange(DAY_AGO, DAY_AGO + Times.HOUR), row(1, DAY_AGO, amount));
    catchUp();
  }

  @Test
  @Flattened
  void aRowWhoseEntityIsSetToNullStopsCounting() {
    defineSource("fixed_entity: true,", "skip_without_key: true,");
    String row = row(1, DAY_AGO, 9000);
    topic.send("row", row, node.now());
    topic.send("row", row.replace("\"borrower\":1", "\"borrower\":null"), node.now());
    catchUp();
    assertThat(amount(1, node.now())).as("the former entity's sum").isEqualTo("0");
  }

  @Test
  void aDiscardedRejectStaysSoWhenItsRecordIsReadAgain() {
    defineSource("");
    topic.send("1", row(1, DAY_AGO, 9000).replace("Z", ""), node.now());
    node.readAndCrash();
    assertThat(node.discard()).isOne();
    catchUp();
    defineSource("time_zone: UTC,");
    assertThat(node.replay().replayed()).isZero();
  }

  @Test
  void aNewReaderSkipsTheTombstoneOfARejectedDeletion() {
    defineSource("");
    topic.send(
        "1", row(1, DAY_AGO, 1).replace("Z", "").replace("}", ",\"__deleted\":true}"), node.now());
    catchUp();
    node.restartReader();
    topic.send("1", null, node.now());
    catchUp();
    defineSource("time_zone: UTC,");
    assertThat(node.replay().remaining()).isZero();
  }

  @Test
  void aMisplacedTombstoneIsNoticed() {
    assertMisplacedIsNoticed(null);
  }

  @Test
  void soIsAMisplacedReject() {
    assertMisplacedIsNoticed(row(1, DAY_AGO, 1).replace("Z", ""));
  }

  private void assertMisplacedIsNoticed(@Nullable String value) {
    defineView("keyed_by_entity: true,");
    topic.send("1", value, node.now());
    catchUp();
    assertThat(node.hasSeenMisKeying()).isFalse();
    topic.misplace("1", value, node.now());
    catchUp();
    assertThat(node.hasSeenMisKeying()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 9007", "1, 7"})
  @Flattened
  void aRetractionFromBeforeTheChangeFeedTakesOnlyItsOwnTime(int hour, String expected) {
    defineSource("");
    send(1, DAY_AGO, 9000);
    send(1, DAY_AGO + Times.HOUR, 9000);
    node.pass(Times.MINUTE);
    node.post(Debezium.json(new Debezium.Tuple(2, 1L, DAY_AGO, 7), Debezium.Flaw.NONE));
    node.post(row(1, DAY_AGO + hour * Times.HOUR, 0).replace("}", ",\"_deleted\":true}"));
    node.pass(Times.MINUTE);
    defineSource("fixed_entity: true,");
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "amuont, marked",
    "AMOUNT_, marked",
    "amounts, 0",
    "amount2, 0",
    "account, 0",
    "_amount, 0",
    "__amount, 0"
  })
  void aFieldThatIsMisspeltAfterUseIsMarkedThoughAllNamesAreIgnored(String name, String expected) {
    defineSource("optional: [amount], ignore: '*',");
    send(2, DAY_AGO, 1);
    topic.send("1", row(1, DAY_AGO, 9000).replace("amount", name), node.now());
    topic.send("3", row(3, DAY_AGO, 0).replace(",\"amount\":0", ""), node.now());
    catchUp();
    assertThat(LongStream.of(1, 2, 3).mapToObj(borrower -> amount(borrower, node.now())))
        .containsExactly(expected, "1", "0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"amuont", "ammount", "Amount", "amt"})
  void misspeltRowsStayMarkedOnceTheirProducerIsMended(String name) {
    assertMarkedOnceMended(name);
    defineSource("optional: [amount],", "renamed: {%s: amount},".formatted(name));
    assertThat(node.replay().remaining()).isZero();
    assertThat(amount(1, node.now())).isEqualTo("9000");
  }

  @ParameterizedTest
  @CsvSource({"amt, 0", "op, 9000"})
  void aNameThatMeansNothingIsListedAndItsRecordsReplayed(String name, String expected) {
    defineSource("optional: [amount],");
    send(2, DAY_AGO, 1);
    String amount = name.equals("op") ? "op\":\"d\",\"amount" : name;
    topic.send("1", row(1, DAY_AGO, 9000).replace("amount", amount), node.now());
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo("marked");

    defineSource("optional: [amount], ignore: [%s],".formatted(name));
    assertThat(node.replay().remaining()).isZero();
    assertThat(amount(1, node.now())).isEqualTo(expected);
  }

  private void assertMarkedOnceMended(String name) {
    defineSource("optional: [amount],");
    topic.send("1", row(1, DAY_AGO, 9000).replace("amount", name), node.now());
    catchUp();
    node.pass(Times.SECOND);
    send(2, DAY_AGO, 1);
    catchUp();
    assertThat(amount(1, node.now())).as("sum of misspelt rows").isEqualTo("marked");
  }

  @ParameterizedTest
  @ValueSource(strings = {"amuont", "amt"})
  void anOptionalFieldThatNoRecordNamesIsNoPlainZero(String name) {
    defineSource("optional: [amount], ignore: '*',");
    topic.send("2", row(2, DAY_AGO, 0).replace(",\"amount\":0", ""), node.now());
    catchUp();
    assertThat(amount(2, node.now())).as("only left out").isEqualTo("0");
    topic.send("1", row(1, DAY_AGO, 9000).replace("amount", name), node.now());
    catchUp();
    assertThat(amount(1, node.now())).as("sum of a misspelt field").isEqualTo("marked");
    long misspelt = node.now();
    node.pass(Times.SECOND);
    send(1, DAY_AGO, 9000);
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo("9000");
    assertThat(node.values(List.of("shown@v1:amount"), 1, misspelt, misspelt).isDegraded(0))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"view", "", "fixed_entity: true,"})
  @Flattened
  void aRecordThatBlanksAFieldWhichOnlyAnUpgradeMadeOptionalIsMarked(String lines) {
    if (lines.equals("view")) {
      defineView("optional: [amount],", "");
    } else {
      defineSource("optional: [amount]," + lines);
    }
    node.presume("amount");
    assertBlankingsAre("marked", lines);
  }

  @ParameterizedTest
  @CsvSource({"view,marked", "'',marked", "view,null", "'',0"})
  void soIsOneThatBlanksAnyOptionalFieldUnlessItsTopicLeavesOutNulls(String kind, String value) {
    String ofTopic = value.equals("marked") ? "" : "optional: [amount],";
    if (kind.equals("view")) {
      defineView("optional: [amount], ignore: [id],", ofTopic);
    } else {
      defineSource("optional: [amount],", ofTopic);
    }
    assertBlankingsAre(value, kind);
  }

  private void assertBlankingsAre(String value, String lines) {
    send(1, DAY_AGO, 5);
    catchUp();
    node.pass(Times.MINUTE);
    send(2, DAY_AGO, 5);
    for (long borrower : List.of(1, 1, 2, 3)) {
      topic.send("" + borrower, row(borrower, DAY_AGO, 0).replace(",\"amount\":0", ""), node.now());
    }
    catchUp();
    assertThat(LongStream.of(1, 2, 3).mapToObj(borrower -> amount(borrower, node.now())))
        .containsExactly(value, value, lines.equals("view") ? "null" : "0");
    send(1, DAY_AGO, 6);
    catchUp();
    assertThat(amount(1, node.now())).isEqualTo("6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplayKeepsTheLaterRecordOfAViewThoughALostLogLiesBetween(boolean isOlderRejected) {
    replayAcrossALostLog(isOlderRejected, "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Flattened
  void soItDoesWhereKeysNameRows(boolean isOlderRejected) {
    replayAcrossALostLog(isOlderRejected, "keyed_by_row: true,");
  }

  private void replayAcrossALostLog(boolean isOlderRejected, String kafka) {
    defineView(kafka);
    LongStream.range(2, 22).forEach(borrower -> send(borrower, DAY_AGO, 1));
    topic.send("1", row(1, DAY_AGO, 9000).replace("Z", isOlderRejected ? "" : "Z"), node.now());
    catchUp();
    topic.empty();
    node.pass(Times.MINUTE);
    catchUp();
    topic.send("1", row(1, DAY_AGO, 90).replace("Z", isOlderRejected ? "Z" : ""), node.now());
    LongStream.range(2, 22).forEach(borrower -> send(borrower, DAY_AGO, 1));
    catchUp();
    node.closeGaps();
    assertThat(amount(1, node.now())).as("before the replay").isIn("90", "marked");

    defineView("time_zone: UTC,", kafka);
    long conflicting = node.replay().conflicting();

    assertThat(conflicting).isEqualTo(isOlderRejected ? 1 : 0);
    assertThat(amount(1, node.now()))
        .as("the corrected amount")
        .isEqualTo(isOlderRejected ? "marked" : "90");
    assertThat(node.values(List.of("shown@v1:amount"), 1, node.now(), node.now()).boxed(0))
        .isEqualTo(90L);
  }

  @Test
  @KnownBug(failsWith = "the sum of a redated row")
  void aFlattenedRowWithoutFlagsOrHeadersCountsOnceWhenItIsRedated() {
    defineSource("");
    send(1, DAY_AGO, 9000);
    catchUp();
    node.pass(Times.MINUTE);
    send(1, DAY_AGO - Times.HOUR, 9000);
    catchUp();

    assertThat(amount(1, node.now())).as("the sum of a redated row").isIn("9000", "marked");
  }

  private void define(String sourceOrViewsKafka) {
    if (sourceOrViewsKafka.equals("source")) {
      defineSource("fixed_entity: true,");
    } else if (sourceOrViewsKafka.equals("plain")) {
      defineSource("");
    } else {
      defineView(sourceOrViewsKafka);
    }
  }

  private void defineSource(String lines) {
    defineSource(lines, "");
  }

  private void defineSource(String lines, String kafka) {
    node.define(
        """
        sources: [{name: payments, id: id, fields: {amount: long}, %s}]
        views: [{name: shown, version: 1, team: t, source: payments, features: {amount: {agg: sum, of: amount, window: 30d}}}]
        """
            .formatted(TABLE.formatted(lines, kafka)));
  }

  private void defineView(String kafka) {
    defineView("", kafka);
  }

  private void defineView(String lines, String kafka) {
    node.define(
        "views: [{name: shown, version: 1, feed: stream, features: {amount: long}, %s}]"
            .formatted(TABLE.formatted(lines, kafka)));
  }

  private static String row(long borrower, long time, long amount) {
    return Debezium.json(new Debezium.Tuple(1, borrower, time, amount), Debezium.Flaw.NONE);
  }

  private void send(long borrower, long time, long amount) {
    topic.send("" + borrower, row(borrower, time, amount), node.now());
  }

  private void catchUp() {
    assertThat(node.read(500)).isTrue();
  }

  private String amount(long borrower, long time) {
    Values values = node.values(List.of("shown@v1:amount"), borrower, time, node.now());
    return values.isDegraded(0) || values.status(0) == Status.NOT_AVAILABLE
        ? "marked"
        : "" + values.boxed(0);
  }
}
