package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static dev.furrow.acceptance.ingest.Accounts.lines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Reading;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A deleted value is gone, or else no answer passes for plain. */
class DeletionsTest {
  @RegisterExtension static final KafkaCluster KAFKA = new KafkaCluster(1);

  private static final String KEYED = "keyed_by_entity: true";

  private final long hourAgo = Times.wallClock() - Times.HOUR;

  @Test
  void aTombstoneDeletesRowsThatAreDatedAfterItWhetherStoredOrStillOnTheirWay() {
    long ahead = Times.wallClock() + 10 * Times.MINUTE;
    try (TestTopic topic = KAFKA.topic("ahead", 1)) {
      topic.sendKeyed("0", Limits.row(0, ahead, "'amount':5000"));
      topic.sendKeyed("0", null);
      try (Limits limits = reading(topic, KEYED)) {
        limits.awaitCaughtUp();
        assertIsGone(limits.amountAt(ahead));

        topic.sendKeyed("0", Limits.row(0, ahead + 1, "'amount':5000"));
        limits.awaitCaughtUp();
        topic.sendKeyed("0", null);
        limits.awaitCaughtUp();
        assertIsGone(limits.amountAt(ahead + 1));
      }
    }
  }

  @Test
  void debeziumDeletesARowThatALoadBrought() {
    try (TestTopic topic = KAFKA.topic("loaded", 1);
        Limits limits = reading(topic, "")) {
      loadTheRow(limits);
      deleteTheRow(topic);
      limits.awaitCaughtUp();
      assertIsGone(limits.amount());
    }
  }

  @Test
  void aRowThatIsInsertedAgainWithItsOldTimeIsBack() {
    try (TestTopic topic = KAFKA.topic("refreshed", 1);
        Limits limits = reading(topic, "")) {
      insertTheRow(topic);
      deleteTheRow(topic);
      insertTheRow(topic);
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 5000);
    }
  }

  @Test
  void soIsOneThatALoadBroughtWithItsNewValuesWhicheverReaderTakesIt() {
    try (TestTopic topic = KAFKA.topic("handed", 1);
        Limits limits = reading(topic, "")) {
      loadTheRow(limits);
      deleteTheRow(topic);
      limits.awaitCaughtUp();
      limits.define(topic.stream("caught_up", "properties: {client.id: another}"));
      limits.awaitCaughtUp();
      topic.sendKeyed("Struct{borrower=0}", Limits.row(0, hourAgo, "'note':'','amount':6000"));
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 6000);

      deleteTheRow(topic);
      limits.awaitCaughtUp();
      assertIsGone(limits.amount());
      limits.client.write(limits.target, lines(Limits.row(0, hourAgo, "'note':'','amount':7000")));
      eventually().untilAsserted(() -> assertIsPlain(limits.amount(), 7000));
    }
  }

  @Test
  void historyCallsTheRowThatIsBackCurrent() {
    try (TestTopic topic = KAFKA.topic("standing", 1);
        Limits limits = reading(topic, KEYED)) {
      loadTheRow(limits);
      topic.sendKeyed("0", null);
      topic.sendKeyed("0", Limits.row(0, hourAgo, "'note':'','amount':6000"));
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 6000);

      JsonNode history =
          limits.client.post("/v1/history", Map.of("entity", 0, "target", limits.target));
      assertThat(history.get("rows"))
          .filteredOn(row -> row.get("standing").asString().equals("current"))
          .extracting(row -> row.at("/values/amount").toString())
          .containsExactly("6000");
    }
  }

  @Test
  void aLoadThatEndsBeforeADeletionDoesNotUndoIt() {
    try (TestTopic topic = KAFKA.topic("nightly", 1);
        Limits limits = reading(topic, "")) {
      insertTheRow(topic);
      deleteTheRow(topic);
      limits.awaitCaughtUp();
      loadTheRow(limits);
      assertIsGone(limits.amount());

      loadTheRow(limits, limits.now());
      assertIsPlain(limits.amount(), 5000);
    }
  }

  @Test
  void aRowThatFollowsItsTombstoneWithItsOldTimeCounts() {
    try (TestTopic topic = KAFKA.topic("buried", 1)) {
      String row = Limits.row(0, hourAgo, "'note':'','amount':5000");
      topic.sendKeyed("0", row);
      topic.sendKeyed("0", null);
      topic.sendKeyed("0", row);
      try (Limits limits = reading(topic, KEYED)) {
        limits.awaitCaughtUp();
        assertIsPlain(limits.amount(), 5000);

        topic.sendKeyed("0", null);
        topic.sendKeyed("0", row);
        topic.sendKeyed("0", null);
        limits.awaitCaughtUp();
        assertIsGone(limits.amount());
      }
    }
  }

  @Test
  void soDoesOneThatALiveReaderTakesWithItsTombstoneOrAfterIt() {
    try (TestTopic topic = KAFKA.topic("exhumed", 1);
        Limits limits = reading(topic, KEYED)) {
      String row = Limits.row(0, hourAgo, "'note':'','amount':5000");
      topic.sendKeyed("0", row);
      topic.sendKeyed("0", null);
      topic.sendKeyed("0", row);
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 5000);

      topic.sendKeyed("0", null);
      limits.awaitCaughtUp();
      topic.sendKeyed("0", row);
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 5000);

      topic.sendKeyed("0", Limits.row(0, hourAgo, "'__deleted':'true'"));
      topic.sendKeyed("0", Limits.row(0, hourAgo - Times.MINUTE, "'note':'','amount':6000"));
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 6000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletedRowIsBackUnderItsKeyWithAnEarlierTimeButNoOlderRowIs(boolean isReadAtOnce) {
    try (TestTopic topic = KAFKA.topic("redated_" + isReadAtOnce, 1);
        Limits limits = new Limits(KAFKA.cluster, topic.name, hourAgo, "watermark: caught_up")) {
      long time = hourAgo + Times.MINUTE;
      topic.sendKeyed("Struct{id=1}", Limits.row(0, time - 1, "'note':'','amount':0"));
      for (int round = 0; round < 2; round++) {
        topic.sendKeyed("Struct{id=1}", Limits.row(0, time, "'note':'','amount':1"));
        topic.sendKeyed("Struct{id=1}", Limits.row(0, time, "'__deleted':'true'"));
        topic.sendKeyed("Struct{id=2}", Limits.row(0, hourAgo, "'note':'','amount':9"));
        time -= Times.SECOND;
        if (!isReadAtOnce) {
          limits.define(topic.stream("caught_up", ""));
          limits.awaitCaughtUp();
          assertIsGone(limits.amount());
        }
      }
      // Its producer dates records by their rows.
      topic.sendKeyed("Struct{id=1}", time, Limits.row(0, time, "'note':'','amount':3"));
      limits.define(topic.stream("caught_up", ""));
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 3);
    }
  }

  @Test
  void soIsOneWhoseDeletionsShareATimestampButAreReadApart() {
    try (TestTopic topic = KAFKA.topic("coeval", 1);
        Limits limits =
            new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("event_time", ""))) {
      long written = hourAgo + 10 * Times.MINUTE;
      for (int amount = 1; amount <= 3; amount++) {
        long time = hourAgo + Times.MINUTE - amount * Times.SECOND;
        long expected = amount;
        topic.sendKeyed(
            "Struct{id=1}", written, Limits.row(0, time, "'note':'','amount':" + amount));
        eventually().until(() -> limits.amount().value().asLong(-1) == expected);
        topic.sendKeyed("Struct{id=1}", written, Limits.row(0, time, "'__deleted':'true'"));
        eventually().until(() -> limits.amount().status() == Reading.Status.MISSING);
      }
    }
  }

  @Test
  void soIsOneThatWasDatedAhead() {
    long ahead = Times.wallClock() + 10 * Times.MINUTE;
    try (TestTopic topic = KAFKA.topic("misdated", 4)) {
      topic.sendKeyed("Struct{id=1}", Limits.row(0, ahead, "'note':'','amount':1"));
      topic.sendKeyed("Struct{id=1}", Limits.row(0, ahead, "'__deleted':'true'"));
      topic.sendKeyed("Struct{id=1}", Limits.row(0, hourAgo, "'note':'','amount':2"));
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        assertIsPlain(limits.amountAt(ahead + Times.MINUTE), 2);
      }
    }
  }

  @Test
  void anEntityIsDeletedAtOnceThoughItsRowIsDatedAhead() {
    long ahead = Times.wallClock() + 10 * Times.MINUTE;
    try (TestTopic topic = KAFKA.topic("premature", 1);
        Limits limits = reading(topic, KEYED)) {
      topic.sendKeyed("0", Limits.row(0, hourAgo, "'note':'','amount':1"));
      topic.sendKeyed("0", Limits.row(0, ahead, "'note':'','amount':2"));
      topic.sendKeyed("0", Limits.row(0, ahead, "'__deleted':'true'"));
      limits.awaitCaughtUp();
      assertIsGone(limits.amount());
      assertIsGone(limits.amountAt(ahead));

      topic.sendKeyed("0", Limits.row(0, limits.now(), "'note':'','amount':3"));
      limits.awaitCaughtUp();
      assertIsPlain(limits.amountAt(ahead), 3);
    }
  }

  @Test
  void aRejectCountsOnlyIfItFollowsItsTombstone() {
    try (TestTopic topic = KAFKA.topic("tied", 1);
        Limits limits = reading(topic, KEYED)) {
      long written = hourAgo + Times.MINUTE;
      topic.sendKeyed("0", written, null);
      topic.sendKeyed("0", written, Limits.row(0, hourAgo, "'amount':6").replace("Z", ""));
      topic.sendKeyed("1", written, Limits.row(1, hourAgo, "'amount':7").replace("Z", ""));
      topic.sendKeyed("1", written + Times.SECOND, null);
      limits.awaitCaughtUp();
      limits.define(topic.stream("caught_up", KEYED) + ", time_zone: UTC");

      limits.replayAll();
      assertIsPlain(limits.amount(), 6);
      assertIsGone(limits.amount(1));
    }
  }

  @Test
  void aReplayedReturnWithAnEarlierTimeCountsWithoutKeyedByEntityToo() {
    try (TestTopic topic = KAFKA.topic("keyless", 1);
        Limits limits = reading(topic, "")) {
      String key = "Struct{borrower=0}";
      topic.sendKeyed(key, Limits.row(0, hourAgo + Times.MINUTE, "'__deleted':'true'"));
      topic.sendKeyed(key, Limits.row(0, hourAgo, "'amount':6").replace("Z", ""));
      limits.awaitCaughtUp();
      limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");

      limits.replayAll();
      assertIsPlain(limits.amount(), 6);
    }
  }

  @Test
  void onlyARejectThatMayFollowADeletionOfItsOwnKeyIsSuchAReturn() {
    try (TestTopic topic = KAFKA.topic("rekeyed", 1)) {
      long later = hourAgo + Times.MINUTE;
      long written = hourAgo + 10 * Times.MINUTE;
      long next = written + Times.SECOND;
      // Entity 0 returns, 1 gets a correction of another row, and 2 is deleted after its reject.
      topic.sendKeyed("id=0", written, Limits.row(0, later, "'__deleted':'true'"));
      topic.sendKeyed("id=0", next, zoneless(0, hourAgo, "'amount':6"));
      topic.sendKeyed("id=1", written, Limits.row(1, later, "'__deleted':'true'"));
      topic.sendKeyed("id=9", next, zoneless(1, hourAgo, "'amount':7"));
      topic.sendKeyed("id=2", written, zoneless(2, hourAgo, "'amount':8"));
      topic.sendKeyed("id=2", next, Limits.row(2, later, "'__deleted':'true'"));
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");

        assertOnlyTheFirstOfThreeIsBack(limits);
      }
    }
  }

  @Test
  void soItIsWhereTheDeletionIsReplayedWithIt() {
    try (TestTopic topic = KAFKA.topic("zoneless", 1)) {
      long later = hourAgo + Times.MINUTE;
      long written = hourAgo + 10 * Times.MINUTE;
      topic.sendKeyed("id=0", written, zoneless(0, later, "'__deleted':'true'"));
      topic.sendKeyed("id=0", written, zoneless(0, hourAgo, "'amount':6"));
      topic.sendKeyed("id=1", written, zoneless(1, later, "'__deleted':'true'"));
      topic.sendKeyed("id=9", written, zoneless(1, hourAgo, "'amount':7"));
      topic.sendKeyed("id=2", written, zoneless(2, hourAgo, "'amount':8"));
      topic.sendKeyed("id=2", written, zoneless(2, later, "'__deleted':'true'"));
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");

        assertOnlyTheFirstOfThreeIsBack(limits);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 1000", "false, 0", "false, -1000", "true, 1000"})
  void aReplayedDeletionSparesAReturnThatTheStreamHasStored(boolean isKeyed, int millisLater) {
    String more = isKeyed ? KEYED : "";
    String key = isKeyed ? "0" : "id=0";
    try (TestTopic topic = KAFKA.topic("belated_%s_%d".formatted(isKeyed, 1000 + millisLater), 1)) {
      long written = hourAgo + 10 * Times.MINUTE;
      topic.sendKeyed(key, written, zoneless(0, hourAgo + Times.MINUTE, "'__deleted':'true'"));
      topic.sendKeyed(
          key, written + millisLater * Times.MILLISECOND, Limits.row(0, hourAgo, "'amount':6"));
      try (Limits limits = reading(topic, more)) {
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", more) + ", time_zone: UTC");

        limits.replayAll();
        assertIsPlain(limits.amount(), 6);
      }
    }
  }

  @Test
  void andOneThatAnEarlierReplayStoredButNoRowThatCameFirstOrUnderAnotherKey() {
    try (TestTopic topic = KAFKA.topic("piecemeal", 1);
        Limits limits = reading(topic, "required: [note]")) {
      long later = hourAgo + Times.MINUTE;
      long written = hourAgo + 10 * Times.MINUTE;
      // Enough good records that the bad ones open no gap.
      for (int i = 0; i < 10; i++) {
        topic.sendKeyed("id=1", written, Limits.row(1, hourAgo, "'note':'','amount':7"));
      }
      limits.awaitCaughtUp();
      topic.sendKeyed("id=2", written, Limits.row(2, hourAgo, "'amount':6"));
      for (int borrower = 0; borrower < 4; borrower++) {
        topic.sendKeyed("id=" + borrower, written, zoneless(borrower, later, "'__deleted':'true'"));
      }
      topic.sendKeyed("id=0", written, Limits.row(0, hourAgo, "'amount':6"));
      topic.sendKeyed("id=9", written, Limits.row(3, hourAgo, "'note':'','amount':8"));
      limits.awaitCaughtUp();
      String stream = topic.stream("caught_up", "");
      limits.define(stream);
      JsonNode first = limits.client.post("/v1/rejects/replay", Map.of("target", limits.target));
      assertThat(first.path("replayed").asInt()).isEqualTo(2);

      limits.define(stream + ", time_zone: UTC");
      limits.replayAll();
      assertIsPlain(limits.amount(), 6);
      for (int borrower = 1; borrower < 4; borrower++) {
        assertIsGone(limits.amount(borrower));
      }
    }
  }

  @Test
  void aDeletionThatWasReadWithTheRowBeforeItIsReplayedAsUsual() {
    try (TestTopic topic = KAFKA.topic("ordinary", 1)) {
      long later = hourAgo + Times.MINUTE;
      topic.sendKeyed("0", hourAgo, Limits.row(0, hourAgo, "'amount':6"));
      topic.sendKeyed("0", later + Times.SECOND, zoneless(0, later, "'__deleted':'true'"));
      try (Limits limits = reading(topic, KEYED)) {
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", KEYED) + ", time_zone: UTC");
        limits.client.post("/v1/rejects/replay", Map.of("target", limits.target));
        limits.awaitCaughtUp();
        assertThat(limits.amount().status()).isEqualTo(Reading.Status.MISSING);
      }
    }
  }

  @Test
  void aReplayedReturnCountsThoughItsTimestampIsBeforeItsDeletions() {
    try (TestTopic topic = KAFKA.topic("predated", 1)) {
      long later = hourAgo + Times.MINUTE;
      topic.sendKeyed("id=0", later + Times.SECOND, Limits.row(0, later, "'__deleted':'true'"));
      topic.sendKeyed("id=0", hourAgo, zoneless(0, hourAgo, "'amount':6"));
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");

        limits.replayAll();
        assertIsPlain(limits.amount(), 6);
      }
    }
  }

  @Test
  void soItDoesIfAnotherReaderRejectedTheDeletionAndItWasReplayedFirst() {
    try (TestTopic topic = KAFKA.topic("relayed", 1)) {
      long later = hourAgo + Times.MINUTE;
      topic.sendKeyed("id=0", later + Times.SECOND, zoneless(0, later, "'__deleted':'true'"));
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", "properties: {client.id: another}"));
        limits.awaitCaughtUp();
        topic.sendKeyed("id=0", hourAgo, zoneless(0, hourAgo, "'amount':6"));
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", "required: [note]") + ", time_zone: UTC");
        JsonNode first = limits.client.post("/v1/rejects/replay", Map.of("target", limits.target));
        assertThat(first.path("replayed").asInt()).isEqualTo(1);
        limits.closeGaps();
        assertThat(limits.amount().degraded()).as("while the return is a reject").isTrue();
        limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");

        limits.replayAll();
        assertIsPlain(limits.amount(), 6);
      }
    }
  }

  @Test
  void aReturnCountsAfterTheReplayOfADeletionWhoseTimestampIsItsRowsTime() {
    try (TestTopic topic = KAFKA.topic("rowdated", 1)) {
      long later = hourAgo + Times.MINUTE;
      topic.sendKeyed("id=0", later, zoneless(0, later, "'__deleted':'true'"));
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");
        limits.replayAll();

        topic.sendKeyed("id=0", Limits.row(0, hourAgo, "'amount':6"));
        limits.awaitCaughtUp();
        assertIsPlain(limits.amount(), 6);
      }
    }
  }

  @Test
  void andAfterOneReplayOfBothWhereTheReturnHasTheEarlierTimestamp() {
    try (TestTopic topic = KAFKA.topic("bothbad", 1)) {
      long later = hourAgo + Times.MINUTE;
      topic.sendKeyed("id=0", later + Times.SECOND, zoneless(0, later, "'__deleted':'true'"));
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        topic.sendKeyed("id=0", hourAgo, zoneless(0, hourAgo, "'amount':6"));
        limits.awaitCaughtUp();
        limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");

        limits.replayAll();
        assertIsPlain(limits.amount(), 6);
      }
    }
  }

  @Test
  void anotherKeysRowThatIsReadBeforeAReturnOnlyCorrectsHistoryThoughItsTimestampIsLater() {
    try (TestTopic topic = KAFKA.topic("backwards", 1);
        Limits limits =
            new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("event_time", ""))) {
      long written = hourAgo + 10 * Times.MINUTE;
      long other = hourAgo + Times.SECOND;
      topic.sendKeyed("id=0", written, Limits.row(0, other + Times.SECOND, "'__deleted':'true'"));
      topic.sendKeyed("id=9", written + 2 * Times.SECOND, Limits.row(0, other, "'amount':7"));
      eventually().until(() -> limits.amountAt(other).value().asLong(-1) == 7);

      topic.sendKeyed("id=0", written + Times.SECOND, Limits.row(0, hourAgo, "'amount':6"));
      eventually().until(() -> limits.amountAt(hourAgo).value().asLong(-1) == 6);
      assertIsPlain(limits.amount(), 6);
    }
  }

  private static String zoneless(int borrower, long time, String fields) {
    return Limits.row(borrower, time, fields).replace("Z", "");
  }

  private static void assertOnlyTheFirstOfThreeIsBack(Limits limits) {
    limits.replayAll();
    assertIsPlain(limits.amount(), 6);
    assertIsGone(limits.amount(1));
    assertIsGone(limits.amount(2));
  }

  @Test
  void aLoadedRowThatIsDeletedAndInsertedAgainAtOnceIsBack() {
    try (TestTopic topic = KAFKA.topic("rewritten", 1);
        Limits limits = reading(topic, "")) {
      loadTheRow(limits);
      deleteTheRow(topic);
      insertTheRow(topic);
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 5000);
    }
  }

  @Test
  void aDeletionAndAnInsertionThatAreReadLateUndoNoLoad() {
    try (TestTopic topic = KAFKA.topic("overtaken", 1);
        Limits limits = new Limits(KAFKA.cluster, topic.name, hourAgo, "watermark: caught_up")) {
      String key = "Struct{borrower=0}";
      long written = hourAgo + 10 * Times.MINUTE;
      topic.sendKeyed(key, written, Limits.row(0, hourAgo, "'__deleted':'true'"));
      topic.sendKeyed(key, written, Limits.row(0, hourAgo, "'note':'','amount':4000"));
      loadTheRow(limits);

      limits.define(topic.stream("caught_up", ""));
      limits.awaitCaughtUp();
      assertIsMarked(limits.amount(), 5000);
    }
  }

  @Test
  void aSecondDeletionThatIsReadLateGivesWayToALaterPatch() {
    try (TestTopic topic = KAFKA.topic("remended", 1);
        Limits limits = new Limits(KAFKA.cluster, topic.name, hourAgo, "watermark: caught_up")) {
      String key = "Struct{borrower=0}";
      long written = hourAgo + 10 * Times.MINUTE;
      topic.sendKeyed(key, written, Limits.row(0, hourAgo + 1, "'__deleted':'true'"));
      topic.sendKeyed(key, written, Limits.row(0, hourAgo, "'note':'','amount':4000"));
      topic.sendKeyed(key, written, Limits.row(0, hourAgo, "'__deleted':'true'"));
      TimeRange past = new TimeRange(hourAgo, written + Times.MINUTE);
      Load snapshot = limits.client.begin(LoadRequest.load(limits.target, past));
      snapshot.stage(lines(Limits.row(1, hourAgo, "'note':'','amount':5000")));
      snapshot.publish();
      Load patch = limits.client.begin(LoadRequest.patch(limits.target));
      patch.stage(lines(Limits.row(0, hourAgo, "'note':'','amount':6000")));
      patch.publish();

      limits.define(topic.stream("caught_up", ""));
      limits.awaitCaughtUp();
      assertIsMarked(limits.amount(), 6000);
    }
  }

  @Test
  void aDeletionThatIsReadLateSparesALaterPatchOfALoadedRow() {
    try (TestTopic topic = KAFKA.topic("mended", 1);
        Limits limits = new Limits(KAFKA.cluster, topic.name, hourAgo, "watermark: caught_up")) {
      loadTheRow(limits);
      long written = hourAgo + 10 * Times.MINUTE;
      topic.sendKeyed("Struct{borrower=0}", written, Limits.row(0, hourAgo, "'__deleted':'true'"));
      Load patch = limits.client.begin(LoadRequest.patch(limits.target));
      patch.stage(lines(Limits.row(0, hourAgo, "'note':'','amount':6000")));
      patch.publish();

      limits.define(topic.stream("caught_up", ""));
      limits.awaitCaughtUp();
      assertIsMarked(limits.amount(), 6000);
    }
  }

  @Test
  void aRowThatFollowsItsTombstoneAndIsReadLateUndoesNoPatch() {
    try (TestTopic topic = KAFKA.topic("outrun", 1);
        Limits limits = new Limits(KAFKA.cluster, topic.name, hourAgo, "watermark: caught_up")) {
      long written = hourAgo + 10 * Times.MINUTE;
      topic.sendKeyed("0", hourAgo, Limits.row(0, hourAgo, "'note':'','amount':4000"));
      topic.sendKeyed("0", written, null);
      topic.sendKeyed(
          "0", written + Times.MINUTE, Limits.row(0, hourAgo, "'note':'','amount':5000"));
      Load patch = limits.client.begin(LoadRequest.patch(limits.target));
      patch.stage(lines(Limits.row(0, hourAgo, "'note':'','amount':6000")));
      patch.publish();

      limits.define(topic.stream("caught_up", KEYED));
      limits.awaitCaughtUp();
      assertIsMarked(limits.amount(), 6000);
    }
  }

  @Test
  void anOlderLoadDoesNotUndoASecondDeletionThatIsReadWithTheFirst() {
    try (TestTopic topic = KAFKA.topic("twice", 1);
        Limits limits = new Limits(KAFKA.cluster, topic.name, hourAgo, "watermark: caught_up")) {
      String key = "Struct{borrower=0}";
      String deletion = Limits.row(0, hourAgo, "'__deleted':'true'");
      loadTheRow(limits);
      topic.sendKeyed(key, hourAgo + 10 * Times.MINUTE, deletion);
      topic.sendKeyed(
          key, hourAgo + 11 * Times.MINUTE, Limits.row(0, hourAgo, "'note':'','amount':5000"));
      topic.sendKeyed(key, hourAgo + 30 * Times.MINUTE, deletion);
      loadTheRow(limits, hourAgo + 20 * Times.MINUTE);

      limits.define(topic.stream("caught_up", ""));
      limits.awaitCaughtUp();
      assertIsGone(limits.amount());
    }
  }

  @Test
  void anOlderLoadDoesNotUndoADeletionThatAReplayApplied() {
    try (TestTopic topic = KAFKA.topic("replayed", 1);
        Limits limits = reading(topic, "")) {
      topic.sendKeyed("0", Limits.row(0, hourAgo, "'__deleted':'true'").replace("Z", ""));
      limits.awaitCaughtUp();
      limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");
      limits.client.post("/v1/rejects/replay", Map.of("target", limits.target));
      loadTheRow(limits);
      assertThat(limits.amount().status()).isEqualTo(Reading.Status.MISSING);
    }
  }

  private void loadTheRow(Limits limits) {
    loadTheRow(limits, hourAgo + Times.MINUTE);
  }

  private void loadTheRow(Limits limits, long end) {
    Load load = limits.client.begin(LoadRequest.load(limits.target, new TimeRange(hourAgo, end)));
    load.stage(lines(Limits.row(0, hourAgo, "'note':'','amount':5000")));
    load.publish();
  }

  private void insertTheRow(TestTopic topic) {
    topic.sendKeyed("Struct{borrower=0}", Limits.row(0, hourAgo, "'note':'','amount':5000"));
  }

  private void deleteTheRow(TestTopic topic) {
    topic.sendKeyed(
        "Struct{borrower=0}", Limits.row(0, hourAgo, "'amount':5000,'__deleted':'true'"));
  }

  @Test
  void aTombstoneThatIsReadLateUndoesNoLaterLoad() {
    long dayAgo = hourAgo - Times.DAY;
    try (TestTopic topic = KAFKA.topic("behind", 1);
        Limits limits = new Limits(KAFKA.cluster, topic.name, dayAgo, "watermark: caught_up")) {
      String again = Limits.row(0, dayAgo + 2 * Times.HOUR, "'note':'','amount':500");
      topic.sendKeyed("0", dayAgo + Times.HOUR, null);
      topic.sendKeyed("0", dayAgo + 2 * Times.HOUR, again);
      Load load =
          limits.client.begin(LoadRequest.load(limits.target, new TimeRange(dayAgo, hourAgo)));
      load.stage(lines(again));
      load.publish();

      limits.define(topic.stream("caught_up", KEYED));
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(), 500);
    }
  }

  @Test
  void norARowThatCameOverHttpSinceWhichIsMarkedUntilSomethingNewer() {
    try (TestTopic topic = KAFKA.topic("mixed", 1);
        Limits limits = new Limits(KAFKA.cluster, topic.name, hourAgo, "watermark: caught_up")) {
      topic.sendKeyed("0", hourAgo - Times.DAY, null);
      limits.client.write(limits.target, lines(Limits.row(0, hourAgo, "'note':'','amount':500")));
      limits.define(topic.stream("event_time", KEYED));
      topic.sendKeyed("1", Limits.row(1, Times.wallClock(), "'note':'','amount':1"));
      eventually().until(() -> limits.amount(1).status() == Reading.Status.PRESENT);
      assertIsMarked(limits.amount(), 500);

      limits.client.write(limits.target, lines(Limits.row(0, hourAgo, "'note':'','amount':600")));
      eventually().untilAsserted(() -> assertIsPlain(limits.amount(), 600));

      long before = Times.wallClock() - Times.MILLISECOND;
      limits.client.write(
          limits.target, lines(Limits.row(0, before + Times.MINUTE, "'note':'','amount':700")));
      topic.sendKeyed("0", before, null);
      eventually().untilAsserted(() -> assertIsMarked(limits.amountAt(before + Times.MINUTE), 700));
    }
  }

  @Test
  void manyDeletionsInOnePollKeepTheirOrderWithTheRowsBetween() {
    try (TestTopic topic = KAFKA.topic("many", 1)) {
      for (int borrower = 0; borrower < 20; borrower++) {
        String key = Integer.toString(borrower);
        String row = Limits.row(borrower, hourAgo, "'note':'','amount':7");
        topic.sendKeyed(key, row);
        topic.sendKeyed(key, row.replace("}", ",\"__deleted\":\"true\"}"));
        if (borrower % 5 == 0) {
          topic.sendKeyed(key, row);
        }
      }
      try (Limits limits = reading(topic, KEYED)) {
        limits.awaitCaughtUp();
        for (int borrower = 0; borrower < 20; borrower++) {
          assertThat(limits.amount(borrower).status())
              .isEqualTo(borrower % 5 == 0 ? Reading.Status.PRESENT : Reading.Status.MISSING);
        }
      }
    }
  }

  /** Each record inserts or deletes a key's row, whose amount and minute are the digit. */
  @ParameterizedTest
  @CsvSource({
    "purged, +b0 +a3 -a3 +a1 -b0, false, 1",
    "followed, +a4 -a4 +a1 +c3, false, 3",
    "preceded, +a4 -a4 +c3 +a1, false, 1",
    "spared, +a4 -a4 +a1 +b3 -a1, false, 3",
    "absent, +b2 +c4 -c4 -b2 +c1, false, 1",
    "backdated, +a3 -a3 +a2 -a2 +a0, true, 0"
  })
  void aBacklogKeepsTheOrderOfAnEntitysRows(
      String name, String records, boolean isDatedByRow, long expected) {
    try (TestTopic topic = KAFKA.topic(name, 1)) {
      for (String record : records.split(" ", -1)) {
        int digit = record.charAt(2) - '0';
        long time = hourAgo + digit * Times.MINUTE;
        String fields =
            record.startsWith("+") ? "'note':'','amount':" + digit : "'__deleted':'true'";
        topic.sendKeyed(
            "Struct{id=%s}".formatted(record.charAt(1)),
            isDatedByRow ? time : hourAgo + 10 * Times.MINUTE,
            Limits.row(7, time, fields));
      }
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        assertIsPlain(limits.amount(7), expected);
      }
    }
  }

  /** A call to the shard for each, or a listing for each at a read, would take many minutes. */
  @Test
  void theErasureOfAnEntitysManyRowsHoldsNothingUp() {
    List<Long> times = LongStream.range(0, 20_000).map(i -> hourAgo + i).boxed().toList();
    try (TestTopic topic = KAFKA.topic("erased", 1);
        Limits limits = reading(topic, "")) {
      for (String fields : List.of("'note':'','amount':1", "'__deleted':'true'")) {
        topic.sendDated(
            0,
            Times.wallClock(),
            times.reversed().stream().map(time -> Limits.row(7, time, fields)).toList());
        limits.awaitCaughtUp();
      }
      assertIsGone(limits.amount(7));
    }
  }

  @Test
  void norDoManyReplacementsOfItsRow() {
    List<String> records = new ArrayList<>();
    for (int i = 1; i <= 20_000; i++) {
      records.add(Limits.row(7, hourAgo + i - 1, "'__deleted':'true'"));
      records.add(Limits.row(7, hourAgo + i, "'note':'','amount':" + i));
    }
    try (TestTopic topic = KAFKA.topic("churned", 1);
        Limits limits = reading(topic, "")) {
      topic.sendDated(0, Times.wallClock(), records);
      limits.awaitCaughtUp();
      assertIsPlain(limits.amount(7), 20_000);
    }
  }

  @Test
  void aNewReaderSkipsTheTombstoneOfADeletionThatTheLastOneApplied() {
    try (TestTopic topic = KAFKA.topic("paired", 1);
        Limits limits = reading(topic, "")) {
      topic.sendKeyed("Struct{borrower=0}", Limits.row(0, hourAgo, "'__deleted':'true'"));
      limits.awaitCaughtUp();
      limits.define(topic.stream("caught_up", "properties: {client.id: another}"));
      limits.awaitCaughtUp();
      topic.sendKeyed("Struct{borrower=0}", null);
      limits.awaitCaughtUp();
      assertIsGone(limits.amount());
    }
  }

  @Test
  void aTombstoneFromBeforeTheViewThatIsNotAppliedMarksTheValueToo() {
    long dayAgo = hourAgo - Times.DAY;
    try (TestTopic topic = KAFKA.topic("backlog", 1)) {
      topic.sendKeyed("0", dayAgo, Limits.row(0, dayAgo, "'amount':5000"));
      topic.sendKeyed("0", dayAgo + Times.HOUR, null);
      try (Limits limits = reading(topic, "")) {
        limits.awaitCaughtUp();
        assertThat(limits.amount().degraded()).isTrue();
      }
    }
  }

  @Test
  void aDeletionIsAppliedThoughAnotherOfItsFieldsIsRefused() {
    try (TestTopic topic = KAFKA.topic("toasted", 1);
        Limits limits = reading(topic, "")) {
      topic.sendKeyed("0", Limits.row(0, hourAgo, "'amount':5000"));
      topic.sendKeyed(
          "0", Limits.row(0, hourAgo, "'note':'__debezium_unavailable_value','__deleted':'true'"));
      limits.awaitCaughtUp();
      assertIsGone(limits.amount());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"blanked|'note':'','amount':0", "nulled|'note':null,'amount':null"})
  void aDeletionWithDebeziumsPlaceholderForItsEntityMarksTheValue(String name, String fields) {
    try (TestTopic topic = KAFKA.topic(name, 1);
        Limits limits = reading(topic, "")) {
      limits.expectPlaceholders(topic.stream("caught_up", ""));
      limits.awaitCaughtUp();
      topic.sendKeyed("Struct{id=1}", Limits.row(7, hourAgo, "'note':'new','amount':5000"));
      topic.sendKeyed("Struct{id=1}", Limits.row(0, hourAgo, fields + ",'__deleted':'true'"));
      limits.awaitCaughtUp();
      assertThat(limits.amount(7).degraded()).isTrue();
    }
  }

  @Test
  void aTombstoneThatIsNotAppliedMarksTheValueUntilItsGapIsClosed() {
    try (TestTopic topic = KAFKA.topic("unkeyed", 1);
        Limits limits = reading(topic, "")) {
      topic.sendKeyed("0", Limits.row(0, hourAgo, "'amount':5000"));
      topic.sendKeyed("0", null);
      limits.awaitCaughtUp();
      assertThat(limits.amount().degraded()).isTrue();

      JsonNode gap = limits.client.get("/v1/gaps?target=" + limits.target).at("/gaps/0");
      limits.client.post("/v1/gaps/" + gap.path("id") + "/close", Map.of("reason", "patched"));
      eventually().until(() -> !limits.amount().degraded());
    }
  }

  @Test
  void aNewReaderKnowsThatKeysAreNotTheEntities() {
    try (TestTopic topic = KAFKA.topic("prefixed", 1);
        Limits limits = reading(topic, KEYED)) {
      topic.sendKeyed("user:0", Limits.row(0, hourAgo, "'amount':5000"));
      limits.awaitCaughtUp();
      limits.define(topic.stream("caught_up", KEYED + ", properties: {client.id: another}"));
      topic.sendKeyed("user:0", null);
      limits.awaitCaughtUp();
      assertThat(limits.amount().degraded()).isTrue();
    }
  }

  @Test
  void aLaterRowWithoutAColumnIsRefusedUnlessItSaysNull() {
    try (Limits limits = new Limits(KAFKA.cluster, "pushed", hourAgo, "watermark: caught_up")) {
      limits.client.write(limits.target, lines(Limits.row(0, hourAgo, "'note':'','amount':900")));
      Map<String, ?> columns =
          Map.of(
              "borrower",
              List.of(0),
              "at",
              List.of(Times.format(hourAgo + 1)),
              "note",
              List.of("new"));
      assertThatThrownBy(
              () ->
                  limits.client.post("/push", Map.of("push_source_name", "pushed", "df", columns)))
          .hasMessageContaining("does not name 'amount'");
      assertThat(limits.amount().value().asLong()).isEqualTo(900);

      limits.client.write(
          limits.target, lines(Limits.row(0, hourAgo + 1, "'note':'','amount':null")));

      eventually().untilAsserted(() -> assertIsGone(limits.amount()));
    }
  }

  private Limits reading(TestTopic topic, String more) {
    return new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("caught_up", more));
  }

  private static void assertIsPlain(Reading.Value value, long amount) {
    assertThat(value.value().asLong(-1)).isEqualTo(amount);
    assertThat(value.degraded()).isFalse();
  }

  /** A deletion's timestamp says that it came first, but it was accepted last. */
  private static void assertIsMarked(Reading.Value value, long amount) {
    assertThat(value.value().asLong(-1)).isEqualTo(amount);
    assertThat(value.degraded()).isTrue();
  }

  private static void assertIsGone(Reading.Value value) {
    assertThat(value.status()).isEqualTo(Reading.Status.MISSING);
    assertThat(value.degraded()).isFalse();
  }
}
