package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.lines;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.Cli;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.acceptance.ingest.Accounts.Totals;
import dev.furrow.client.Body;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Request;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A value that may lack a rejected record is marked, until the row is stored or given up. */
class RejectMarksTest {
  @RegisterExtension static final KafkaCluster KAFKA = new KafkaCluster(1);

  private static final String CHANGED = "\"__deleted\":false";
  private static final String DELETED = "\"__deleted\":true";

  private final long hourAgo = Times.wallClock() - Times.HOUR;

  @Test
  void aRejectMarksOnlyItsEntityAndOnlyWindowsThatCanHoldIt() {
    try (TestTopic topic = KAFKA.topic("own", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      accounts.register("strict");
      accounts.awaitCaughtUp();
      topic.send(0, badAmount(event(1)));
      topic.send(0, badAmount(new Event(2, 0, hourAgo - Times.DAY, 100)));
      topic.send(0, zoneless(new Event(3, 0, hourAgo - Times.DAY, 100)));
      topic.send(0, badAmount(new Event(4, 0, hourAgo - Times.DAY, 100)).replace("\"id\":0,", ""));
      topic.send(
          0,
          with(new Event(5, 0, hourAgo - Times.DAY, 100).json().replace("\"id\":0,", ""), DELETED));
      topic.send(0, new Event(6, 0, hourAgo + 365 * Times.DAY, 100).json());
      accounts.awaitCaughtUp();

      assertThat(accounts.marked(8)).containsExactly(1, 3, 5, 6);
      assertThat(accounts.gaps()).isEmpty();
      assertThat(accounts.rejects().at("/0/entity").asString()).isEqualTo("1");
      accounts.awaitProblem("degraded");
      assertThat(
              accounts
                  .client
                  .post("/v1/models/own_strict/promote", Map.of("version", 1))
                  .path("warnings")
                  .toString())
          .contains("furrow rejects own");
      assertThat(accounts.score("strict", 1).degraded()).isTrue();
      assertThat(accounts.client.read(accounts.reading(1).withEventTime(hourAgo - 1)).values())
          .noneMatch(Reading.Value::degraded);
    }
  }

  @Test
  void aRowThatIsSentAgainClearsItsMarkButAnEarlierVersionDoesNot() {
    try (TestTopic topic = KAFKA.topic("resent", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      long written = Times.wallClock();
      topic.sendDated(
          0,
          written,
          List.of(badAmount(event(0)), event(0).json(), event(1).json(), badAmount(event(1))));
      IntStream.range(2, 6).forEach(borrower -> topic.send(0, badAmount(event(borrower))));
      accounts.awaitCaughtUp();
      assertThat(accounts.marked(6)).containsExactly(1, 2, 3, 4, 5);
      assertThat(rejectsOfExport(accounts, hourAgo)).isEqualTo(5);
      assertThat(rejectsOfExport(accounts, hourAgo + 1)).isZero();

      topic.send(List.of(event(2), new Event(3, 1, hourAgo, 100)));
      accounts.client.post("/v1/sources/resent/events", Json.MAPPER.readTree(event(4).json()));
      accounts.awaitCaughtUp();
      assertThat(accounts.marked(6)).containsExactly(1, 3, 5);
      assertThat(rejectsOfExport(accounts, hourAgo)).isEqualTo(3);
    }
  }

  @Test
  void anEventThatAChangeGivesToAnotherEntityMarksTheEntityThatItLeft() {
    try (TestTopic topic = KAFKA.topic("given", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      topic.send(0, event(1).json());
      // A second fault must not narrow the mark to the record's own entity.
      topic.send(0, with(badAmount(event(2)), CHANGED));
      accounts.awaitCaughtUp();

      assertThat(accounts.marked(3)).contains(1, 2);
    }
  }

  @Test
  void soDoesAViewsRowWhateverItsKey() {
    try (TestTopic topic = KAFKA.topic("handed", 1);
        Limits limits =
            new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("caught_up", ""))) {
      String update = with(limit(2, hourAgo, "5"), CHANGED);
      topic.sendKeyed("1", limit(1, hourAgo, "5"));
      topic.sendKeyed("2", update);
      limits.awaitCaughtUp();

      assertThat(marked(limits, 3)).contains(1, 2);
      assertThatThrownBy(() -> limits.client.write(limits.target, lines(update)))
          .hasMessageContaining("`format: debezium`");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"discard", "replay"})
  void aRetryGetsTheFirstAnswer(String verb) {
    try (TestTopic topic = KAFKA.topic("twice_" + verb, 1);
        Accounts accounts = KAFKA.reading(topic)) {
      topic.send(0, zoneless(event(0)));
      accounts.awaitCaughtUp();
      accounts.define(topic.stream("caught_up", "") + ", time_zone: UTC");
      Request call =
          Request.post("/v1/rejects/" + verb, Body.json(Map.of("target", accounts.name)));

      JsonNode first = accounts.client.send(call).orThrow().json();

      assertThat(first.path(verb + "ed").asInt()).isOne();
      assertThat((Object) accounts.client.send(call).orThrow().json()).isEqualTo(first);
    }
  }

  @Test
  void aLateAttemptLeavesLaterRejectsAlone() {
    try (TestTopic topic = KAFKA.topic("retried", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      List<Request> calls =
          List.of(
              Request.post("/v1/rejects/discard", Body.json(Map.of("target", accounts.name))),
              Request.post(
                  "/v1/rejects/replay",
                  Body.json(Map.of("target", accounts.name, "overwrite", true))));
      calls.forEach(call -> accounts.client.send(call).orThrow());
      topic.send(0, zoneless(event(0)));
      accounts.awaitCaughtUp();
      accounts.define(topic.stream("caught_up", "") + ", time_zone: UTC");

      for (Request call : calls) {
        accounts.client.send(call).orThrow();
        assertThat(accounts.rejects()).as(call.path()).hasSize(1);
        assertThat(accounts.marked(1)).containsExactly(0);
      }
    }
  }

  @Test
  void aReplayClearsOnlyTheMarksOfWhatItStores() {
    try (TestTopic topic = KAFKA.topic("corrected", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      topic.send(0, zoneless(event(0)));
      topic.send(List.of(event(1)));
      topic.send(0, zoneless(new Event(1, 0, hourAgo, 900)));
      topic.send(0, zoneless(event(2)));
      topic.send(0, badAmount(event(2)));
      accounts.awaitCaughtUp();
      long before = accounts.now();
      accounts.define(topic.stream("caught_up", "") + ", time_zone: UTC");

      assertThat(accounts.replay().path("conflicting").asInt()).isOne();
      assertThat(accounts.marked(3)).containsExactly(1, 2);
      accounts.replayOverwriting();
      assertThat(accounts.marked(3)).containsExactly(2);
      assertThat(accounts.totals(1)).isEqualTo(new Totals(1, 900));
      assertThat(accounts.client.read(accounts.reading(0).withAsOf(before)).values())
          .allMatch(Reading.Value::degraded);
    }
  }

  @Test
  void aDiscardClearsMarksFromThenOnAndIsAudited() {
    try (TestTopic topic = KAFKA.topic("dropped", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      accounts.awaitCaughtUp();
      long before = accounts.now();
      IntStream.range(0, 3).forEach(borrower -> topic.send(0, zoneless(event(borrower))));
      accounts.awaitCaughtUp();
      long during = accounts.now();
      Cli cli = KAFKA.cluster.cli();

      JsonNode outcome =
          cli.json("rejects", "discard", "dropped", "--entity", "1", "--reason", "a test card");
      assertThat(outcome.path("discarded").asInt()).isOne();
      assertThat(accounts.marked(3)).containsExactly(0, 2);
      assertThat(accounts.discard().path("discarded").asInt()).isEqualTo(2);
      assertThat(accounts.marked(3)).isEmpty();
      assertThat(accounts.rejects()).isEmpty();
      assertThat(accounts.table().at("/kafka/problems")).isEmpty();
      assertThat(accounts.client.get("/v1/audit").toString())
          .contains("discard_rejects", "a test card");

      String later =
          """
          views:
            - {name: later, version: 1, team: cards, source: dropped, features: {n: {agg: count, window: 1d}}}
          """;
      cli.json("apply", cli.write("later.yaml", later));
      for (String feature : List.of("dropped_totals@v1:events", "later@v1:n")) {
        assertThat(List.of(before, during, accounts.now()))
            .map(time -> cli.json(training(feature, time)).path("degraded_rows").asInt())
            .containsExactly(0, 1, 0);
      }
    }
  }

  @Test
  void aRecordWithNoEntityMarksTheTableAndOnlyADiscardClosesItsGap() {
    try (TestTopic topic = KAFKA.topic("nobody", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      topic.send(0, event(0).json().replace("borrower", "customer"));
      accounts.awaitCaughtUp();
      assertThat(accounts.marked(2)).containsExactly(0, 1);

      assertThat(accounts.replay().path("remaining").asInt()).isOne();
      assertThat(accounts.gaps().at("/0/status").asString()).isEqualTo("accepted");
      assertThat(accounts.discard().path("closed_gaps")).hasSize(1);
      assertThat(accounts.marked(2)).isEmpty();

      topic.send(0, "garbage");
      accounts.awaitCaughtUp();
      assertThat(accounts.marked(2)).containsExactly(0, 1);
    }
  }

  @Test
  void aFloodOfThoseInTheMiddleOfABacklogStopsScores() {
    try (TestTopic topic = KAFKA.topic("backlog", 1)) {
      List<String> good = nCopies(2_000, event(0).json());
      Stream.of(good, nCopies(100, "garbage"), good)
          .forEach(records -> topic.sendDated(0, hourAgo, records));
      try (Accounts accounts = KAFKA.reading(topic)) {
        accounts.assertGapOnceCaughtUp();
        assertThat(accounts.gaps()).hasSize(1);
      }
    }
  }

  @Test
  void aViewIsMarkedUntilTheEntityHasANewerRow() {
    try (TestTopic topic = KAFKA.topic("limits", 1);
        Limits limits =
            new Limits(
                KAFKA.cluster,
                topic.name,
                hourAgo - Times.DAY,
                topic.stream("caught_up", "keyed_by_entity: true"))) {
      for (int borrower = 0; borrower < 4; borrower++) {
        topic.sendKeyed("" + borrower, limit(borrower, hourAgo, "500"));
      }
      topic.sendKeyed("0", limit(0, hourAgo + 1, "'0,00'"));
      topic.sendKeyed("1", limit(1, hourAgo - 1, "'0,00'"));
      topic.sendKeyed("2", limit(2, hourAgo + 1, "'0,00'"));
      topic.sendKeyed("2", limit(2, hourAgo + 2, "700"));
      topic.sendKeyed("3", null);
      topic.sendKeyed("3", limit(3, hourAgo - 1, "'0,00'"));
      limits.awaitCaughtUp();

      assertThat(marked(limits, 4)).containsExactly(0, 3);
    }
  }

  @Test
  void aRejectedReturnIsMadeUpForOnlyByWhatBringsTheEntityBack() {
    try (TestTopic topic = KAFKA.topic("returning", 1);
        Limits limits =
            new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("caught_up", ""))) {
      load(
          limits,
          new TimeRange(hourAgo, hourAgo + 1),
          limit(1, hourAgo, "500") + "\n" + limit(2, hourAgo, "500"));
      limits.awaitCaughtUp();
      for (int borrower = 1; borrower < 7; borrower++) {
        long deleted = borrower < 3 ? hourAgo : hourAgo + 2;
        topic.sendKeyed("id=" + borrower, with(limit(borrower, deleted, "5"), DELETED));
        topic.sendKeyed("id=" + borrower, limit(borrower, deleted - borrower / 3 % 2, "'6,0'"));
      }
      limits.awaitCaughtUp();
      assertThat(marked(limits, 7)).as("rejected returns").containsExactly(1, 2, 3, 4, 5, 6);

      topic.sendKeyed("id=2", limit(2, hourAgo, "6"));
      topic.sendKeyed("id=3", limit(3, hourAgo + 1, "6"));
      topic.sendKeyed("another", limit(4, hourAgo + 1, "6"));
      limits.client.write(limits.target, lines(limit(5, hourAgo + 1, "6")));
      limits.client.write(limits.target, lines(limit(6, hourAgo + 2, "6")));
      Load patch = limits.client.begin(LoadRequest.patch(limits.target));
      patch.stage(lines(limit(5, hourAgo + 1, "6")));
      patch.publish();
      limits.awaitCaughtUp();
      assertThat(marked(limits, 7)).as("still gone").containsExactly(1, 4, 5);
      assertThat(List.of(2, 3, 6)).allMatch(one -> limits.amount(one).value().asLong() == 6);
    }
  }

  @Test
  void norDoesAnotherKeysRowThatIsReadWithIt() {
    try (TestTopic topic = KAFKA.topic("together", 1)) {
      for (int borrower = 1; borrower < 3; borrower++) {
        topic.sendKeyed("id=" + borrower, with(limit(borrower, hourAgo + 1, "5"), DELETED));
        topic.sendKeyed("id=" + borrower, limit(borrower, hourAgo, "'6,0'"));
        topic.sendKeyed("id=2", limit(borrower, hourAgo, "6"));
      }
      try (Limits limits =
          new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("caught_up", ""))) {
        limits.awaitCaughtUp();
        assertThat(marked(limits, 3)).containsExactly(1);
      }
    }
  }

  @Test
  void norDoesALoadThatItCameBackUnderHideIt() {
    try (TestTopic topic = KAFKA.topic("underneath", 1);
        Limits limits =
            new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("caught_up", ""))) {
      topic.sendKeyed("id=1", with(limit(1, hourAgo, "5"), DELETED));
      limits.awaitCaughtUp();
      load(limits, new TimeRange(hourAgo, hourAgo + 9), limit(2, hourAgo + 8, "5"));
      topic.sendKeyed("id=1", limit(1, hourAgo + 4, "7").replace("amount", "gross"));
      limits.awaitCaughtUp();
      load(limits, new TimeRange(hourAgo, hourAgo + 4), limit(1, hourAgo + 3, "6"));
      limits.awaitCaughtUp();
      assertThat(marked(limits, 3)).containsExactly(1);

      limits.define(topic.stream("caught_up", "renamed: {gross: amount}"));
      limits.replayAll();
      assertThat(limits.amount(1).value().asLong()).isEqualTo(7);
    }
  }

  /**
   * Borrower 1's return is rejected before the load and sent again after it, and 2's comes only
   * after it. That of 3 is rejected and not sent again, and that of 4 is stored before it.
   */
  @Test
  void aRejectedReturnThatIsSentAgainAfterALoadStaysMarked() {
    try (TestTopic topic = KAFKA.topic("overtaken", 1);
        Limits limits =
            new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("caught_up", ""))) {
      StringBuilder loaded = new StringBuilder();
      for (int borrower = 1; borrower < 5; borrower++) {
        topic.sendKeyed("id=" + borrower, with(limit(borrower, hourAgo + 4, "5"), DELETED));
        loaded.append(limit(borrower, hourAgo + 4, "6")).append('\n');
      }
      topic.sendKeyed("id=1", limit(1, hourAgo + 4, "7").replace("amount", "gross"));
      topic.sendKeyed("id=3", limit(3, hourAgo + 4, "7").replace("amount", "gross"));
      topic.sendKeyed("id=4", limit(4, hourAgo + 4, "7"));
      limits.awaitCaughtUp();
      load(limits, new TimeRange(hourAgo, hourAgo + 9), loaded.toString());
      assertThat(marked(limits, 5)).containsExactly(1, 3);

      topic.sendKeyed("id=1", limit(1, hourAgo + 4, "7"));
      topic.sendKeyed("id=2", limit(2, hourAgo + 4, "7"));
      limits.awaitCaughtUp();
      assertThat(marked(limits, 5)).as("once it is sent again").containsExactly(1, 3);
      assertThat(limits.amount(2).value().asLong()).isEqualTo(7);

      limits.define(topic.stream("caught_up", "renamed: {gross: amount}"));
      limits.replayAll();
      assertThat(List.of(1, 3, 4)).allMatch(one -> limits.amount(one).value().asLong() == 6);
      assertThat(marked(limits, 5)).as("where the two orders differ").containsExactly(1, 3);

      topic.sendKeyed("id=1", limit(1, hourAgo + 9, "8"));
      limits.awaitCaughtUp();
      assertThat(marked(limits, 5)).containsExactly(3);
    }
  }

  @Test
  void aReplayAppliesAReturnWhoseRowWasPostedMeanwhile() {
    try (TestTopic topic = KAFKA.topic("posted", 1);
        Limits limits =
            new Limits(KAFKA.cluster, topic.name, hourAgo, topic.stream("caught_up", ""))) {
      topic.sendKeyed("id=1", with(limit(1, hourAgo + 1, "5"), DELETED));
      topic.sendKeyed("id=1", limit(1, hourAgo, "6").replace("Z", ""));
      limits.awaitCaughtUp();
      limits.client.write(limits.target, lines(limit(1, hourAgo, "6")));

      limits.define(topic.stream("caught_up", "") + ", time_zone: UTC");
      limits.replayAll();
      assertThat(limits.amount(1).value().asLong(-1)).as("the row that came back").isEqualTo(6);
      assertThat(marked(limits, 2)).isEmpty();
    }
  }

  @Test
  void aTombstoneAfterARejectedReturnDeletesIt() {
    try (TestTopic topic = KAFKA.topic("twice", 1)) {
      String stream = topic.stream("caught_up", "keyed_by_entity: true");
      topic.sendKeyed("1", with(limit(1, hourAgo, "5"), DELETED));
      topic.sendKeyed("1", limit(1, hourAgo, "6").replace("Z", ""));
      topic.sendKeyed("1", null);
      try (Limits limits = new Limits(KAFKA.cluster, topic.name, hourAgo, stream)) {
        limits.awaitCaughtUp();
        limits.define(stream + ", time_zone: UTC");
        limits.replayAll();
        assertThat(limits.amount(1).status()).isEqualTo(Reading.Status.MISSING);
        assertThat(marked(limits, 2)).isEmpty();
      }
    }
  }

  private static int rejectsOfExport(Accounts accounts, long from) {
    Map<String, ?> order = Map.of("target", accounts.name, "from", Times.format(from));
    return accounts.client.post("/v1/exports", order).required("rejects").asInt();
  }

  private static void load(Limits limits, TimeRange range, String rows) {
    Load load = limits.client.begin(LoadRequest.load(limits.target, range));
    load.stage(lines(rows));
    load.publish();
  }

  private static IntStream marked(Limits limits, int borrowers) {
    return IntStream.range(0, borrowers).filter(borrower -> limits.amount(borrower).degraded());
  }

  private static Object[] training(String feature, long time) {
    KAFKA.cluster.cli().write("label.csv", "borrower,event_time\n0," + Times.format(time) + "\n");
    return new Object[] {"training-set", "label.csv", "--features", feature, "--out", "set.jsonl"};
  }

  private static String limit(int borrower, long time, String amount) {
    return Limits.row(borrower, time, "'note':null,'amount':" + amount);
  }

  private Event event(int borrower) {
    return new Event(borrower, 0, hourAgo, 100);
  }

  private static String badAmount(Event event) {
    return event.json().replace("1.00}", "\"1,00\"}");
  }

  private static String zoneless(Event event) {
    return event.json().replace("Z", "");
  }

  private static String with(String record, String member) {
    return record.replace("}", "," + member + "}");
  }
}
