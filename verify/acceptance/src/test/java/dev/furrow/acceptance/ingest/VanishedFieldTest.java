package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static java.util.function.UnaryOperator.identity;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.acceptance.ingest.Accounts.Totals;
import dev.furrow.client.Body;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Reading;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A field that a producer renames or drops does not pass for null, unless it is called optional.
 */
class VanishedFieldTest {
  @RegisterExtension static final KafkaCluster KAFKA = new KafkaCluster(1);

  private final long hourAgo = Times.wallClock() - Times.HOUR;

  @Test
  void aRenamedFieldMarksAnswersUntilItsRecordsAreReplayedUnderTheNewName() {
    try (TestTopic topic = KAFKA.topic("renamed", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      send(topic, 0, 30, identity());
      accounts.awaitTotals(1, events(0, 30));
      // The reader that meets the new name has never seen the old.
      accounts.define(topic.stream("caught_up", "properties: {client.id: another}"));
      send(topic, 30, 60, this::renamed);
      assertNotPlain(accounts);
      assertThat(accounts.rejects().at("/0/reason").asString())
          .contains("'amount'", "renamed: {NEW_NAME: amount}");
      assertThat(accounts.replay().path("replayed").asInt()).isZero();
      assertNotPlain(accounts);

      assertThatThrownBy(() -> accounts.define(topic.stream("caught_up", "renamed: {amount: sum}")))
          .hasMessageContaining("has no field 'sum'");
      accounts.define(topic.stream("caught_up", "renamed: {sum: amount}"));
      send(topic, 60, 90, this::renamed);
      accounts.awaitCaughtUp();
      assertThat(accounts.replay().path("replayed").asInt()).isEqualTo(30);
      assertThat(accounts.totals(0)).isEqualTo(Totals.of(events(0, 90)));
    }
  }

  @Test
  void aSchemaThatDropsAFieldMarksAnswersUntilTheFieldIsCalledOptional() throws IOException {
    String schema =
        """
        {"type": "record", "name": "Event", "fields": [
          {"name": "borrower", "type": "int"}, {"name": "id", "type": "long"},
          {"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}}%s]}
        """;
    String before = schema.formatted(", {\"name\": \"amount\", \"type\": \"long\"}");
    String after = schema.formatted("");
    try (TestRegistry registry = new TestRegistry("");
        TestTopic topic = KAFKA.topic("dropped", 1);
        Accounts accounts = KAFKA.reading(topic, "caught_up", registry.settings())) {
      registry.register(1, before);
      registry.register(2, after);
      for (long id = 0; id < 30; id++) {
        topic.send(0, TestRegistry.record(1, before, 0, id, hourAgo, 1L));
      }
      for (long id = 30; id < 60; id++) {
        topic.send(0, TestRegistry.record(2, after, 0, id, hourAgo));
      }
      assertNotPlain(accounts);

      accounts.define(topic.stream("caught_up", "optional: [amount], " + registry.settings()));
      accounts.replay();
      assertThat(accounts.totals(0)).isEqualTo(new Totals(60, 3_000));
    }
  }

  @Test
  void aTopicsFirstRecordIsHeldToTheDefinitionAndANullPasses() {
    try (TestTopic topic = KAFKA.topic("first", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      send(topic, 0, 1, this::dropped);
      send(topic, 1, 2, json -> json.replace("\"amount\":1.00", "\"paid\":{\"amount\":1.00}"));
      send(topic, 2, 30, json -> json.replace(":1.00", ":null"));
      send(topic, 30, 31, json -> dropped(json).replace("}", ",\"_deleted\":true}"));
      accounts.awaitCaughtUp();
      assertThat(accounts.rejects().findValuesAsString("reason"))
          .hasSize(2)
          .allMatch(reason -> reason.contains("`optional: [amount]`"));
      assertThat(accounts.replay().path("replayed").asInt()).isZero();

      assertThatThrownBy(() -> accounts.define(topic.stream("caught_up", "required: [sum]")))
          .hasMessageContaining("has no field 'sum'");
      String both = "required: [amount], optional: [amount]";
      assertThatThrownBy(() -> accounts.define(topic.stream("caught_up", both)))
          .hasMessageContaining("'amount' can't be both");
      accounts.define(topic.stream("caught_up", "required: [amount]") + ", optional: '*'");
      assertThat(accounts.replay().path("replayed").asInt()).isZero();
      accounts.define(topic.stream("caught_up", ""));
      assertThat(accounts.replay().path("replayed").asInt()).isOne();
      accounts.define(topic.stream("caught_up", "") + ", ignore: [paid]");
      assertThat(accounts.replay().path("replayed").asInt()).isOne();
      assertThat(accounts.totals(0)).isEqualTo(new Totals(30, 0));
      assertThat(isDegraded(accounts)).isFalse();
    }
  }

  @Test
  void aRenameByAFewOfATablesFirstRowsIsRefused() {
    try (Accounts accounts = new Accounts(KAFKA.cluster, "early", "watermark: caught_up")) {
      String rows =
          IntStream.range(0, 1_100)
              .mapToObj(id -> id % 30 == 3 ? renamed(event(id)) : event(id))
              .collect(joining("\n"));

      assertRefused(() -> post(accounts, rows), "row 4: ", "'amount'", "`optional: [amount]`");
      assertThat(accounts.totals(0).count()).isZero();

      accounts.define("watermark: caught_up, optional: [amount]");
      assertRefused(() -> post(accounts, rows), "row 4: ", "`ignore: [sum]`");
      accounts.define("watermark: caught_up, ignore: [sum]");
      post(accounts, rows);
      eventually().until(() -> accounts.totals(0).equals(new Totals(1_100, 106_300)));
      assertThat(isDegraded(accounts)).isFalse();
    }
  }

  @Test
  void everyKindOfBodyIsHeldToTheRule() {
    try (Accounts accounts = new Accounts(KAFKA.cluster, "bodies", "watermark: caught_up")) {
      Row row = new Row(1).entity(EntityKey.of(0)).id("a").time(hourAgo);
      RowBatch ofNull = new RowBatch.Builder(List.of(FieldType.decimal(2))).add(row).build();
      Row bare = new Row(0).entity(EntityKey.of(0)).id("a").time(hourAgo);
      List<Body> bodies =
          List.of(
              Accounts.lines("[" + event(0) + "," + dropped(event(1)) + "]"),
              Body.json(Map.of("borrower", 0, "id", 7, "at", Times.format(hourAgo))),
              Body.rows(new RowBatch.Builder(List.of()).add(bare).build()),
              Body.rows(ofNull, List.of(0)),
              new Body(RowBatch.MEDIA_TYPE + "; left_out=0", ofNull.encode()));
      Load patch = accounts.client.begin(LoadRequest.patch(accounts.name));
      Map<String, Object> columns =
          Map.of("borrower", List.of(0), "id", List.of(7), "at", List.of(Times.format(hourAgo)));
      Map<String, Object> push = Map.of("push_source_name", accounts.name, "df", columns);

      for (Body body : bodies) {
        assertRefused(() -> accounts.client.write(accounts.name, body), "`optional: [amount]`");
        assertRefused(() -> patch.stage(body), "`optional: [amount]`");
      }
      assertRefused(() -> accounts.client.post("/push", push), "`optional: [amount]`");
      assertThat(accounts.totals(0).count()).isZero();

      accounts.define("watermark: caught_up, optional: '*'");
      for (Body body : bodies) {
        assertThat(accounts.client.write(accounts.name, body).rows()).isPositive();
        assertThat(patch.stage(body).rows()).isPositive();
      }
      accounts.client.post("/push", push);
    }
  }

  @Test
  void aFieldThatIsAddedLaterMayBeLeftOutUntilARowHasNamedIt() {
    try (TestTopic topic = KAFKA.topic("later", 1);
        Accounts accounts = KAFKA.reading(topic)) {
      addFee(accounts);
      post(accounts, event(0));
      send(topic, 1, 2, identity());
      accounts.awaitCaughtUp();
      assertThat(accounts.rejects()).isEmpty();
      assertThat(problemsInStatus(accounts)).containsExactly("fee");
      assertRefused(() -> post(accounts, event(2) + withFee(event(3))), "an earlier row", "'fee'");

      send(topic, 4, 5, this::withFee);
      send(topic, 5, 6, identity());
      // As a partition that lags would have it.
      topic.sendDated(0, hourAgo, List.of(event(6)));
      accounts.awaitCaughtUp();

      assertThat(accounts.rejects().findValuesAsString("reason"))
          .singleElement()
          .asString()
          .contains("'fee'");
      assertThat(problemsInStatus(accounts)).isEmpty();
      assertRefused(() -> post(accounts, event(7)), "`optional: [fee]`");
    }
  }

  @Test
  void anOptionalFieldThatNoRowHasHadIsAProblemAndStopsAPromotion() {
    try (Accounts accounts =
        new Accounts(
            KAFKA.cluster, "unseen", "watermark: caught_up, optional: [amount], ignore: '*'")) {
      post(accounts, renamed(event(0)));
      accounts.register("strict");
      Load patch = accounts.client.begin(LoadRequest.patch(accounts.name));
      patch.stage(Accounts.lines(event(1)));

      assertThat(problemsInStatus(accounts)).containsExactly("amount");
      assertThat(accounts.table().path("problems").toString()).contains("'amount'");
      assertThatThrownBy(() -> accounts.promote("strict"))
          .hasMessageContaining("no row of unseen has had the field 'amount'");

      patch.publish();
      accounts.promote("strict");
      eventually().until(() -> problemsInStatus(accounts).isEmpty());
    }
  }

  @Test
  void aTableWithoutRowsHasNoSuchProblem() {
    try (TestTopic topic = KAFKA.topic("unfed", 1);
        Accounts accounts = KAFKA.reading(topic, "caught_up", "optional: [amount]")) {
      accounts.awaitCaughtUp();
      accounts.register("strict");
      accounts.promote("strict");
      assertThat(problemsInStatus(accounts)).isEmpty();

      send(topic, 0, 1, this::dropped);
      eventually().until(() -> problemsInStatus(accounts).equals(List.of("amount")));
    }
  }

  private static void addFee(Accounts accounts) {
    String source =
        "sources: [{name: %s, team: cards, entity: borrower, id: id, time: at, fields: {fee: long}, watermark: caught_up}]";
    accounts.client.apply(Map.of("fee.yaml", source.formatted(accounts.name)));
  }

  private static List<String> problemsInStatus(Accounts accounts) {
    return accounts
        .client
        .get("/v1/status")
        .path("field_problems")
        .valueStream()
        .filter(problem -> problem.path("target").asString().equals(accounts.name))
        .map(problem -> problem.path("field").asString())
        .toList();
  }

  private static void assertRefused(ThrowingCallable call, String... words) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            FurrowException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT))
        .hasMessageContainingAll(words);
  }

  private static void post(Accounts accounts, String rows) {
    accounts.client.write(accounts.name, Accounts.lines(rows));
  }

  private String event(int id) {
    return new Event(0, id, hourAgo, 100).json();
  }

  private static boolean isDegraded(Accounts accounts) {
    return accounts.client.read(accounts.reading(0)).values().getLast().degraded();
  }

  /** By the time that the stream looks fresh. */
  private static void assertNotPlain(Accounts accounts) {
    accounts.awaitCaughtUp();
    assertThat(accounts.client.read(accounts.reading(0)).values())
        .allMatch(value -> value.degraded() || value.status() == Reading.Status.NOT_AVAILABLE);
  }

  private String withFee(String json) {
    return json.replace("}", ",\"fee\":null}");
  }

  private String dropped(String json) {
    return json.replace(",\"amount\":1.00", "");
  }

  private String renamed(String json) {
    return json.replace("amount", "sum");
  }

  private void send(TestTopic topic, int firstId, int endId, UnaryOperator<String> change) {
    List<String> records = events(firstId, endId).stream().map(Event::json).map(change).toList();
    topic.sendDated(0, Times.wallClock(), records);
  }

  private List<Event> events(int firstId, int endId) {
    return IntStream.range(firstId, endId).mapToObj(id -> new Event(0, id, hourAgo, 100)).toList();
  }
}
