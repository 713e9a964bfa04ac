package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Payments.BORROWER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.Cli;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Promotion;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Request;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * Each source has three events in a backup, and two more that its restores lack. One restore is
 * confirmed from the start, and the other by the last test.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestoreGapTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final long YESTERDAY = Times.wallClock() - Times.DAY;
  private static final Payments LOADED = new Payments("loaded");
  private static final Payments ACCEPTED = new Payments("accepted");
  private static final Payments RESENT = new Payments("resent");
  private static final Payments LAGGING = new Payments("lagging");
  private static final Payments UNSETTLED = new Payments("unsettled");
  private static final Payments AHEAD = new Payments("ahead");
  private static final Payments SCHEDULED = new Payments("scheduled");
  private static final long LEAD = 55 * Times.MINUTE;
  private static final List<Payments> ALL =
      List.of(LOADED, ACCEPTED, RESENT, LAGGING, UNSETTLED, AHEAD, SCHEDULED);
  private static final ScoreRequest SCORE = ScoreRequest.of("risk", BORROWER);
  private static final ScoreRequest STEPPED = ScoreRequest.of("stepped", BORROWER);
  private static final ReadRequest BUREAU = ReadRequest.of(BORROWER, List.of("bureau@v1:amount"));
  private static final Request KEYED_ROLLBACK =
      Request.post("/v1/models/stepped/rollback", Body.json(Map.of("reason", "drill")))
          .withIdempotencyKey("once");
  private static final String PROFILE_AND_GATE =
      """
      views:
        - {name: profile, version: 1, team: cards, entity: borrower, time: at, feed: stream,
           watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, features: {amount: long}}
        - {name: bureau, version: 1, team: cards, entity: borrower, time: at, features: {amount: long}}
        - {name: daily, version: 1, team: cards, entity: borrower, time: at, features: {amount: long}}
      gates:
        - {model: risk, team: cards, checks: {recorded: [review]}}
        - {model: fresh, team: cards, checks: {recorded: [review]}}
        - {model: blanked, team: cards, checks: {recorded: [review]}}
        - {model: stepped, team: cards, checks: {recorded: [review]}}
      """;

  private static LocalCluster restored;
  private static FurrowClient client;
  private static Cli cli;
  private static LocalCluster doubted;
  private static FurrowClient doubter;
  private static Cli doubterCli;
  private static Cli revokedCli;
  private static long backedUpAt;
  private static long lostAt;

  @BeforeAll
  static void backUpWriteAndRestore() {
    Cli before = CLUSTER.cli();
    for (Payments payments : ALL) {
      String watermark = payments.equals(LAGGING) ? "event_time" : "caught_up";
      String rules = watermark + (payments.equals(SCHEDULED) ? ", max_future: 30d" : "");
      before.write("definitions/" + payments.name() + ".yaml", payments.definition(rules));
    }
    before.write("definitions/more.yaml", PROFILE_AND_GATE);
    before.json("apply", "definitions");
    Path backup = CLUSTER.dir().resolve("backup");
    try (FurrowClient original = connect(CLUSTER.nodes())) {
      ALL.forEach(payments -> original.write(payments.name(), Payments.events(0, 3, YESTERDAY)));
      original.write("profile@v1", Payments.events(0, 1, YESTERDAY));
      Load scores =
          original.begin(LoadRequest.load("bureau@v1", new TimeRange(YESTERDAY, YESTERDAY + 1)));
      scores.stage(Payments.events(0, 1, YESTERDAY));
      scores.publish();
      register(original, "risk", ACCEPTED.count(), ACCEPTED.count());
      register(original, "fresh", UNSETTLED.count(), "bureau@v1:amount");
      register(original, "blanked", UNSETTLED.count(), UNSETTLED.count());
      List.of("risk", "fresh", "blanked")
          .forEach(model -> original.promote(model, Promotion.of(1)));
      List.of("fresh", "blanked").forEach(model -> original.promote(model, Promotion.of(2)));
      register(original, "stepped", "bureau@v1:amount", "bureau@v1:amount", "bureau@v1:amount");
      List.of(1, 2, 3).forEach(version -> original.promote("stepped", Promotion.of(version)));
      original.send(KEYED_ROLLBACK).orThrow();
      JsonNode leaver =
          before.json("tokens", "create", "leaver", "--team=cards", "--roles=administrator");
      revokedCli = before.with("FURROW_TOKEN", leaver.path("token").asString());
      backedUpAt = time(before.json("backup", backup), "as_of");
      before.json("tokens", "revoke", "leaver");
      lostAt = Times.wallClock();
      Load correction = original.begin(LoadRequest.patch("bureau@v1"));
      correction.stage(
          Body.json(List.of(Map.of("borrower", 1, "at", Times.format(YESTERDAY), "amount", 2))));
      correction.publish();
      original.post("/v1/models/stepped/rollback", Map.of("reason", "lost"));
      for (Payments early : List.of(AHEAD, SCHEDULED)) {
        original.write(early.name(), Payments.events(5, 6, lostAt + LEAD - Times.MINUTE));
      }
      List.of(LAGGING, UNSETTLED)
          .forEach(late -> original.write(late.name(), Payments.events(5, 6, YESTERDAY - 1)));
      ALL.forEach(payments -> original.write(payments.name(), Payments.events(3, 5, lostAt)));
    }
    var small = LocalCluster.Options.defaults().nodes(1).jvmOptions(List.of("-Xmx1g"));
    doubted = LocalCluster.start(CLUSTER.dir().resolve("doubted"), small.restore(backup));
    doubter = connect(doubted);
    doubterCli =
        before.with("FURROW_URL", doubted.urls().getFirst()).with("FURROW_TOKEN", doubted.token());
    revokedCli = revokedCli.with("FURROW_URL", doubted.urls().getFirst());
    restored =
        LocalCluster.start(CLUSTER.dir().resolve("restored"), small.restore(backup, "given up"));
    client = connect(restored);
    cli = before.with("FURROW_URL", restored.urls().getFirst());
  }

  @AfterAll
  static void stop() {
    Stream.of(client, doubter).filter(Objects::nonNull).forEach(FurrowClient::close);
    Stream.of(restored, doubted).filter(Objects::nonNull).forEach(LocalCluster::stop);
  }

  @Test
  void aLoadFillsTheGapUntilItIsReverted() {
    assertThat(LOADED.read(client).status()).isEqualTo(Reading.Status.NOT_AVAILABLE);
    assertThat(cli.text("table", "loaded")).contains("restore", "open", "load that range");
    assertThat(metrics()).contains("furrow_gaps{status=\"open\",table=\"loaded\"} 1");

    JsonNode gap = gap(client, "loaded");
    Load load =
        client.begin(LoadRequest.load("loaded", new TimeRange(time(gap, "from"), time(gap, "to"))));
    load.stage(Payments.events(0, 3, YESTERDAY));
    load.stage(Payments.events(3, 5, lostAt));
    long filled = load.publish().acceptedAt();
    assertThat(LOADED.read(client).value().asInt()).isEqualTo(5);
    assertThat(LOADED.read(client).degraded()).as("a lost row may be dated ahead").isTrue();
    assertThat(gap(client, "loaded").path("way_on").asString())
        .contains("dated ahead", "gaps close");
    cli.json("gaps", "close", gap.path("id"), "--reason", "none was dated ahead");
    assertThat(LOADED.read(client).degraded()).isFalse();
    assertThat(gap(client, "loaded").path("status").asString()).isEqualTo("filled");
    assertThat(metrics()).contains("furrow_gaps{status=\"open\",table=\"loaded\"} 0");

    load.revert();
    assertThat(LOADED.read(client).status()).isEqualTo(Reading.Status.NOT_AVAILABLE);
    Reading earlier =
        client.read(ReadRequest.of(BORROWER, List.of(LOADED.count())).withAsOf(filled));
    assertThat(earlier.get(LOADED.count()).value().asInt()).isEqualTo(5);
  }

  @Test
  void answersAcrossAGapAreRefusedUntilItsTeamAcceptsItAndThenSayDegraded() throws IOException {
    assertThatThrownBy(() -> client.score(SCORE))
        .hasMessageContainingAll("restored from a backup", "furrow gaps accept");
    assertThat(cli.refusal("promote", "risk", 2)).contains("restored from a backup");
    long refusedAt = client.read(ReadRequest.of(BORROWER, List.of(ACCEPTED.count()))).asOf();
    cli.write("labels.csv", "borrower,event_time\n1," + Times.format(refusedAt) + "\n");
    Object[] training = {
      "training-set", "labels.csv", "--model", "risk", "--version", 1, "--out", "set.jsonl"
    };
    assertThat(cli.refusal(training)).contains("has a gap");

    long id = gap(client, "accepted").path("id").asLong();
    assertThat(asWriterOf("loans").refusal("gaps", "accept", id, "--reason", "not ours"))
        .contains("belongs to team cards");
    asWriterOf("cards").json("gaps", "accept", id, "--reason", "gone for good");

    Score score = client.score(SCORE);
    assertThat(score.score()).isEqualTo(3.0);
    assertThat(score.degraded()).isTrue();
    assertThat(client.score(SCORE.replaying(score.asOf())).degraded()).isTrue();
    assertThatThrownBy(() -> client.score(SCORE.replaying(refusedAt))).hasMessageContaining("gap");
    assertThat(cli.json("read", 1, ACCEPTED.count()).at("/values/0/degraded").asBoolean()).isTrue();
    assertThat(cli.text("explain", score.decisionId())).contains("3 (degraded)", "restore");
    assertThat(client.get("/v1/decisions/" + score.decisionId()).at("/decision/outcome").asString())
        .isEqualTo("degraded");
    assertThat(cli.json(training).path("degraded_rows").asInt()).isEqualTo(1);
    assertThat(Files.readString(CLUSTER.dir().resolve("set.jsonl"))).contains("\"_degraded\":true");
    assertThat(client.get("/v1/audit").toString()).contains("accept_gap", "gone for good");
    assertThat(cli.json("promote", "risk", 2).path("warnings").toString()).contains("degraded");
    assertThat(cli.json("rollback", "risk", "--reason", "drill").path("warnings").toString())
        .contains("degraded");

    cli.json("gaps", "reopen", id, "--reason", "the rows were found");
    assertThatThrownBy(() -> client.score(SCORE)).hasMessageContaining("gap");
    assertThat(client.score(SCORE.replaying(score.asOf())).score()).isEqualTo(3.0);
  }

  @Test
  void aRollbackAcrossAnOpenGapIsReadyOnlyIfTheHolderIsRefusedToo() {
    assertThat(cli.refusal("rollback", "fresh", "--reason", "drill"))
        .contains("restored from a backup");
    assertThat(client.score(ScoreRequest.of("fresh", BORROWER)).version()).isEqualTo(2);

    assertThat(cli.json("rollback", "blanked", "--reason", "drill").path("warnings").toString())
        .contains("restored from a backup");
  }

  @Test
  void aRollbackThatTheBackupHasIsNotMadeAgainUnderItsKey() {
    try (var author = FurrowClient.connect(restored.urls().getFirst(), CLUSTER.nodes().token())) {
      assertThat(author.send(KEYED_ROLLBACK).orThrow().json().path("version").asInt()).isEqualTo(2);
    }
    assertThat(client.score(ScoreRequest.of("stepped", BORROWER)).version()).isEqualTo(2);
  }

  @Test
  void aBatchViewsGapsAreCountedToo() {
    for (long time : List.of(YESTERDAY, YESTERDAY + Times.HOUR)) {
      Load load = client.begin(LoadRequest.load("daily@v1", new TimeRange(time, time + 1)));
      load.stage(Payments.events(0, 1, time));
      load.publish();
    }

    assertThat(metrics()).contains("furrow_gaps{status=\"accepted\",table=\"daily@v1\"} 1");
  }

  @Test
  void aTeamThatHasSentTheRowsAgainClosesTheGap() {
    client.write("resent", Payments.events(3, 5, lostAt));
    assertThat(RESENT.read(client).status()).isEqualTo(Reading.Status.NOT_AVAILABLE);

    cli.json("gaps", "close", gap(client, "resent").path("id"), "--reason", "sent again");

    assertThat(RESENT.read(client).value().asInt()).isEqualTo(5);
    assertThat(RESENT.read(client).degraded()).isFalse();
  }

  @Test
  void aLateRowIsWithinTheGapWhichSparesTrainingRowsFromBeforeTheBackup() {
    for (Payments payments : List.of(LAGGING, UNSETTLED)) {
      ReadRequest beforeTheBackup =
          ReadRequest.of(BORROWER, List.of(payments.count())).withEventTime(YESTERDAY - 1);
      assertThat(client.read(beforeTheBackup).get(payments.count()).status())
          .isEqualTo(Reading.Status.NOT_AVAILABLE);
    }

    cli.write("early.csv", "borrower,event_time\n1," + Times.format(backedUpAt) + "\n");
    JsonNode set =
        cli.json("training-set", "early.csv", "--features", LAGGING.count(), "--out", "e.jsonl");
    assertThat(set.path("degraded_rows").asInt()).isZero();
  }

  @Test
  void aStoredValueIsAvailableAgainWithItsEntitysNextRow() {
    ReadRequest read = ReadRequest.of(BORROWER, List.of("profile@v1:amount"));
    Reading before = client.read(read);
    assertThat(before.values().getFirst().status()).isEqualTo(Reading.Status.NOT_AVAILABLE);

    client.write("profile@v1", Payments.events(0, 1, before.asOf()));

    assertThat(client.read(read).values().getFirst().status()).isEqualTo(Reading.Status.PRESENT);
  }

  @Test
  void aPatchAfterTheBackupIsNotLostUnsaid() {
    Reading.Value value = doubter.read(BUREAU).values().getFirst();

    assertThat(value.value().asInt()).as("the value from before the patch").isEqualTo(1);
    assertThat(value.degraded()).isTrue();
  }

  @Test
  void aLostRowThatWasDatedAfterTheRestoreIsNotLostUnsaid() {
    fillTheGap(doubter, AHEAD);

    Reading.Value count = countAhead(doubter, AHEAD);

    assertThat(count.value().asInt()).as("without the row that was dated ahead").isEqualTo(5);
    assertThat(count.degraded()).isTrue();
  }

  @Test
  void aLostRollbackIsNotLostUnsaid() {
    Score score = doubter.score(STEPPED);

    assertThat(score.version()).as("the version that was rolled back from").isEqualTo(2);
    assertThat(score.degraded()).isTrue();
    assertThat(doubterCli.text("explain", score.decisionId()))
        .contains("restore was not confirmed");
    assertThat(doubter.score(STEPPED.replaying(backedUpAt)).degraded()).isFalse();
  }

  @Test
  void aTokenOfTheBackupDoesNothingBeforeTheConfirmation() {
    assertThat(
            List.of(
                revokedCli.refusal(
                    "tokens", "create", "heir", "--team=cards", "--roles=administrator"),
                revokedCli.refusal("backup", "taken"),
                revokedCli.refusal("rollback", "stepped"),
                revokedCli.refusal("confirm-restore", "--reason", "all is well")))
        .allMatch(refusal -> refusal.contains("may have been revoked"));
    try (FurrowClient old =
        FurrowClient.connect(doubted.urls().getFirst(), CLUSTER.nodes().token())) {
      assertThatThrownBy(() -> old.write("resent", Payments.events(3, 5, lostAt)))
          .hasMessageContaining("may have been revoked");
      assertThatThrownBy(() -> old.score(STEPPED)).hasMessageContaining("may have been revoked");
      assertThatThrownBy(() -> old.read(BUREAU)).hasMessageContaining("may have been revoked");
    }
  }

  @Test
  void aRowFromBeforeTheBackupIsMarkedOnlyIfALostImportCouldChangeIt() {
    String later =
        "views: [{name: later, version: 1, team: cards, source: lagging, features: {n: {agg: count, window: 30d}}}]";
    doubterCli.json("apply", cli.write("later.yaml", later));
    cli.write("before.csv", "borrower,event_time\n1," + Times.format(backedUpAt) + "\n");

    assertThat(Stream.of(LAGGING.count(), "later@v1:n"))
        .map(ref -> doubterCli.json("training-set", "before.csv", "--features", ref, "--out=b.csv"))
        .map(set -> set.path("degraded_rows").asInt())
        .containsExactly(0, 1);
  }

  @Test
  void aRestoreThatLostNothingMarksNoInstant() {
    long restoredAt = time(gap(client, "lagging"), "opened_at");

    assertThat(client.read(BUREAU.withAsOf(restoredAt)).values().getFirst().degraded()).isFalse();
    assertThat(client.get("/v1/status").has("restore_problem")).isFalse();
    assertThat(client.get("/v1/audit").toString()).contains("confirm_restore", "given up");
  }

  @Test
  void theWordThatNothingWasLostNeedsABackupAndAReason() {
    Object[] init = {
      "init", "--dir=id", "--nodes=a=127.0.0.1:1", "--nothing-lost= ", "--restore=backup"
    };
    assertThat(cli.refusal(init)).contains("takes a reason");
    assertThat(cli.refusal("cluster", "start", "--dir=new", "--nothing-lost=drill"))
        .contains("goes with --restore");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aConfirmationEndsTheMarksAndRefusalsFromItsInstantOn() {
    assertThat(doubterCli.text("status")).contains("furrow confirm-restore");
    assertThat(doubterCli.refusal("promote", "stepped", 3)).contains("furrow confirm-restore");
    assertThat(doubterCli.json("rollback", "stepped").path("warnings").toString())
        .contains("furrow confirm-restore");
    doubterCli.json("tokens", "revoke", "leaver");
    long inDoubt = doubter.score(STEPPED).asOf();

    long confirmed =
        time(doubterCli.json("confirm-restore", "--reason", "repeated"), "accepted_at");

    assertThat(doubter.score(STEPPED).degraded()).isFalse();
    assertThat(doubter.score(STEPPED.replaying(inDoubt)).degraded()).isTrue();
    String labels = "borrower,event_time\n1,%s\n1,%s\n1,%s\n";
    cli.write(
        "across.csv",
        labels.formatted(Times.format(backedUpAt), Times.format(inDoubt), Times.format(confirmed)));
    doubterCli.json("training-set", "across.csv", "--features=bureau@v1:amount", "--out=a.jsonl");
    assertThat(CLUSTER.dir().resolve("a.jsonl"))
        .content()
        .matches("(?s).*_degraded.:false.*_degraded.:true.*_degraded.:false.*");
    assertThat(doubterCli.text("status")).doesNotContain("confirm-restore");
    assertThat(doubterCli.text("audit")).contains("confirm_restore", "repeated");
    assertThat(revokedCli.refusal("promote", "stepped", 3)).contains("unknown or revoked");
    Cli kept = doubterCli.with("FURROW_TOKEN", CLUSTER.nodes().token());
    assertThat(kept.json("promote", "stepped", 3).path("version").asInt()).isEqualTo(3);
    assertThat(UNSETTLED.read(doubter).status()).isEqualTo(Reading.Status.NOT_AVAILABLE);
  }

  @Test
  void aTableThatExpectsRowsAheadIsDegradedUntilItsTeamHasSentThemAgain() {
    fillTheGap(client, SCHEDULED);
    assertThat(countAhead(client, SCHEDULED).value().asInt()).isEqualTo(5);
    assertThat(countAhead(client, SCHEDULED).degraded()).isTrue();

    client.write("scheduled", Payments.events(5, 6, lostAt + LEAD - Times.MINUTE));
    JsonNode ahead = client.get("/v1/gaps?target=scheduled").at("/gaps/0/id");
    cli.json("gaps", "close", ahead, "--reason", "sent again");

    assertThat(countAhead(client, SCHEDULED).value().asInt()).isEqualTo(6);
    assertThat(countAhead(client, SCHEDULED).degraded()).isFalse();
  }

  private static void fillTheGap(FurrowClient client, Payments payments) {
    JsonNode gap = gap(client, payments.name());
    TimeRange range = new TimeRange(time(gap, "from"), time(gap, "to"));
    Load load = client.begin(LoadRequest.load(payments.name(), range));
    load.stage(Payments.events(0, 3, YESTERDAY));
    load.stage(Payments.events(3, 5, lostAt));
    load.publish();
  }

  private static Reading.Value countAhead(FurrowClient client, Payments payments) {
    return client
        .read(ReadRequest.of(BORROWER, List.of(payments.count())).withEventTime(lostAt + LEAD))
        .get(payments.count());
  }

  /** Registers a version for each feature, and has it pass its gate. */
  private static void register(FurrowClient original, String model, String... features) {
    for (int version = 1; version <= features.length; version++) {
      original.register(
          "{name: %s, team: cards, features: ['%s'], model: {kind: linear, bias: 0, weights: [%d], missing: 0}}"
              .formatted(model, features[version - 1], version));
      original.post(
          "/v1/models/%s/versions/%d/gate-results".formatted(model, version),
          Map.of("check", "review", "passed", true, "evidence", "none needed"));
    }
  }

  private static Cli asWriterOf(String team) {
    Object token = Map.of("name", team, "team", team, "roles", List.of("writer"));
    return cli.with("FURROW_TOKEN", client.post("/v1/tokens", token).path("token").asString());
  }

  private static JsonNode gap(FurrowClient client, String target) {
    return client.get("/v1/gaps?target=" + target).at("/gaps/0");
  }

  private static long time(JsonNode gap, String field) {
    return Times.parse(gap.path(field).asString());
  }

  private static String metrics() {
    return new String(client.send(Request.get("/metrics")).body(), StandardCharsets.UTF_8);
  }

  private static FurrowClient connect(LocalCluster nodes) {
    return FurrowClient.connect(nodes.urls().getFirst(), nodes.token());
  }
}
