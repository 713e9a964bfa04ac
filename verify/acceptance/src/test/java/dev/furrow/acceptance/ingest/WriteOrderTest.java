package dev.furrow.acceptance.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.Cli;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.acceptance.ingest.Accounts.Event;
import dev.furrow.acceptance.ingest.Accounts.Totals;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.Reading;
import dev.furrow.client.Receipt;
import dev.furrow.client.Request;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A correction wins over the row that it corrects, however either of them travels. */
class WriteOrderTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final String EVENTS = "/v1/sources/events/events";
  private static final long AN_HOUR_AGO = Times.wallClock() - Times.HOUR;
  private static final long WRONG = 100;
  private static final long CORRECTED = 200;
  private static final int ROUNDS = 40;

  private static Accounts accounts;

  @BeforeAll
  static void define() {
    accounts = new Accounts(CLUSTER, "events", "watermark: caught_up");
  }

  @AfterAll
  static void disconnect() {
    accounts.close();
  }

  @Test
  void aCorrectionPipelinedBehindItsRowWins() throws IOException {
    try (RawConnection connection = connect()) {
      for (int borrower = 100; borrower < 100 + ROUNDS; borrower++) {
        connection.send(write(borrower, WRONG) + write(borrower, CORRECTED));
        assertThat(connection.answer().status()).isEqualTo(200);
        assertThat(connection.answer().status()).isEqualTo(200);
        assertCorrected(borrower);
      }
    }
  }

  @Test
  void aPipelinedRequestSeesTheChangesBeforeIt() throws IOException {
    String reader =
        accounts
            .client
            .post(
                "/v1/tokens", Map.of("name", "brief", "team", "cards", "roles", List.of("reader")))
            .path("token")
            .asString();
    String read = Json.MAPPER.writeValueAsString(accounts.reading(1));
    try (RawConnection connection = connect()) {
      connection.send(
          post("/v1/tokens/brief/revoke", "{}") + RawConnection.post(reader, "/v1/read", read));

      assertThat(connection.answer().status()).isEqualTo(200);
      assertThat(connection.answer().errorCode()).isEqualTo("unauthenticated");
    }
  }

  @Test
  void aWriteWhoseBodyStallsIsRefused() throws Exception {
    String stalling = write(2, WRONG);
    int sentAtOnce = stalling.length() - 3;
    try (RawConnection connection = connect()) {
      connection.send(stalling.substring(0, sentAtOnce));
      store(2, WRONG);
      store(2, CORRECTED);
      Thread.sleep(Duration.ofSeconds(6));
      connection.send(stalling.substring(sentAtOnce));

      assertThat(connection.answer().errorCode()).isEqualTo("unavailable");
      assertCorrected(2);
      assertThat(connection.statuses(1)).as("later answers").isEmpty();
    }
    store(3, WRONG);
  }

  @Test
  void noWriteIsStoredThatWasHeldUpInOrBehindAnotherRequest() throws Exception {
    String read = post("/v1/read", Json.MAPPER.writeValueAsString(accounts.reading(1)));
    List<String> ahead = List.of(write(599, WRONG), read, post("/v1/nowhere", "{ }"), "");
    List<RawConnection> connections = new ArrayList<>();
    List<String> rests = new ArrayList<>();
    for (int i = 0; i < ahead.size(); i++) {
      String all = ahead.get(i) + write(600 + i, WRONG);
      int held = ahead.get(i).isEmpty() ? 20 : ahead.get(i).length() - 2;
      connections.add(connect());
      connections.get(i).send(all.substring(0, held));
      rests.add(all.substring(held));
      store(600 + i, CORRECTED);
    }
    Thread.sleep(Duration.ofSeconds(7));

    for (int i = 0; i < ahead.size(); i++) {
      try (RawConnection connection = connections.get(i)) {
        connection.send(rests.get(i));
        connection.statuses(ahead.get(i).isEmpty() ? 1 : 2);
      }
    }
    assertThat(IntStream.range(0, ahead.size()).mapToObj(i -> accounts.totals(600 + i)))
        .containsOnly(new Totals(1, CORRECTED));
  }

  @Test
  void rowsThatComeWithoutALengthAreRefused() throws IOException {
    for (String version : List.of("HTTP/1.0", "HTTP/1.1")) {
      try (RawConnection connection = connect()) {
        // The rows may come in a later packet.
        connection.send(
            post(EVENTS, "").replace("HTTP/1.1", version).replaceAll("Content-Length.*\r\n", ""));

        RawConnection.Answer answer = connection.answer();
        assertThat(answer.status()).as(version).isEqualTo(400);
        assertThat(answer.body().toString()).contains("Content-Length");
      }
    }
  }

  @Test
  void anEmptyIdempotencyKeyIsRefused() throws IOException {
    Object token = Map.of("name", "unkeyed", "team", "cards", "roles", List.of("reader"));
    try (RawConnection connection = connect()) {
      connection.send(
          post("/v1/tokens", Json.MAPPER.writeValueAsString(token), "Idempotency-Key: "));

      assertThat(connection.answer().body().toString()).contains("Idempotency-Key is empty");
    }
  }

  @Test
  void aCallerThatIsStillSendingGetsTheRefusalThatEndsItsConnection() throws IOException {
    try (RawConnection connection = connect()) {
      connection.send(post(EVENTS, " ".repeat(17 << 20), "Connection: close"));

      assertThat(connection.statuses(2)).containsExactly(413);
    }
  }

  @Test
  void aWriteThatWaitedInAFrozenNodeIsRefusedThoughTheNodeHasCaughtUp() throws IOException {
    int ahead = 150 * 8; // A connection runs eight at once, and each waits for a tick.
    try (RawConnection connection = connect()) {
      CLUSTER.nodes().pause("n1");
      try {
        // These hold the write back until long after the node is in touch with the registry again.
        for (int i = 0; i < ahead; i++) {
          connection.send(post("/v1/backfills", "").replaceFirst("POST", "GET"));
        }
        connection.send(write(500, WRONG));
        Body correction = Accounts.lines(event(500, CORRECTED).json());
        long corrected = accounts.client.write("events", correction).acceptedAt();
        Accounts.eventually().until(() -> accounts.now() > corrected + 5 * Times.SECOND);
      } finally {
        CLUSTER.nodes().resume("n1");
      }
      for (int i = 0; i < ahead; i++) {
        connection.answer();
      }
      int status = connection.answer().status();
      Request ready = Request.get("/ready").onlyTo(URI.create(CLUSTER.nodes().urls().getFirst()));
      Accounts.eventually().until(() -> accounts.client.send(ready).succeeded());

      assertCorrected(500);
      assertThat(status).isEqualTo(503);
    }
    store(501, CORRECTED);
  }

  @Test
  void theJavaClientsWritesOfOneRowTakeEffectInTheOrderOfTheCalls() {
    for (int borrower = 200; borrower < 200 + ROUNDS; borrower++) {
      Futures.awaitAll(
          List.of(
              accounts.client.writeAsync("events", Accounts.lines(event(borrower, WRONG).json())),
              accounts.client.writeAsync(
                  "events", Accounts.lines(event(borrower, CORRECTED).json()))));
      assertCorrected(borrower);
    }
  }

  @Test
  void anAttemptThatTheCommandLineGaveUpOnDoesNotUndoACorrection() throws Exception {
    try (LateCourier courier = new LateCourier(CLUSTER.nodes().node("n1"))) {
      Cli cli = CLUSTER.cli().with("FURROW_URL", courier.url());
      cli.text("ingest", "events", cli.write("row.jsonl", event(4, WRONG).json()));
      store(4, CORRECTED);

      int status = courier.deliver();

      assertCorrected(4);
      assertThat(status).isEqualTo(408);
    }
  }

  @Test
  void anAttemptAtStagingThatTheJavaClientGaveUpOnDoesNotUndoALaterOne() throws Exception {
    try (LateCourier courier = new LateCourier(CLUSTER.nodes().node("n1"));
        FurrowClient client = FurrowClient.connect(courier.url(), CLUSTER.nodes().token())) {
      Load patch = client.begin(LoadRequest.patch("events"));
      patch.stage(Accounts.lines(event(5, WRONG).json()));
      patch.stage(Accounts.lines(event(5, CORRECTED).json()));

      assertThat(courier.deliver()).isEqualTo(408);
      patch.publish(new Load.Options(false, null, false, true));
      assertCorrected(5);
    }
  }

  @Test
  void aWriteThatIsHeldUpPastItsDeadlineAfterANodeTookItIsStoredOnNoCopy() throws Exception {
    LocalCluster nodes = CLUSTER.nodes();
    try (RawConnection connection = connect()) {
      connection.send(write(6, CORRECTED, deadlineIn(Times.MINUTE)));
      assertThat(connection.answer().status()).isEqualTo(200);

      String late = write(6, WRONG, deadlineIn(2 * Times.SECOND));
      nodes.pause("n2");
      nodes.pause("n3");
      try {
        connection.send(late);
        Thread.sleep(Duration.ofMillis(2_500));
      } finally {
        nodes.resume("n2");
        nodes.resume("n3");
      }

      assertThat(connection.answer().errorCode()).isIn("expired", "outcome_unknown");
    }
    long settled = accounts.client.write("events", Accounts.lines(event(7, 1).json())).acceptedAt();
    Request read = Request.post("/v1/read", Body.json(accounts.reading(6).withAsOf(settled)));
    for (String url : nodes.urls()) {
      Reading reading =
          Accounts.eventually()
              .until(
                  () ->
                      Futures.await(
                          accounts.client.call(read.onlyTo(URI.create(url)), Reading.class)),
                  Objects::nonNull);
      assertThat(Accounts.totals(reading)).isEqualTo(new Totals(1, CORRECTED));
    }
  }

  @Test
  void aWriteWithADeadlineOutlastsAFrozenPrimaryThatStoresNoneOfItLater() throws Exception {
    LocalCluster nodes = CLUSTER.nodes();
    List<Integer> borrowers = IntStream.range(300, 400).boxed().toList();
    String frozen =
        accounts
            .client
            .get("/v1/topology")
            .path("placement")
            .valueStream()
            .map(copies -> copies.path(0).asString())
            .filter(primary -> !primary.equals("n1"))
            .findFirst()
            .orElseThrow();
    String deadline = deadlineIn(Times.MINUTE);
    try (RawConnection connection = connect()) {
      nodes.pause(frozen);
      try {
        for (long cents : List.of(WRONG, CORRECTED)) {
          String rows =
              borrowers.stream()
                  .map(borrower -> event(borrower, cents).json())
                  .collect(Collectors.joining("\n"));
          connection.send(post(EVENTS, rows, deadline));
          assertThat(connection.answer().status()).isEqualTo(200);
        }
      } finally {
        nodes.resume(frozen);
      }
    }
    for (String url : nodes.urls()) {
      Request ready = Request.get("/ready").onlyTo(URI.create(url));
      Accounts.eventually().until(() -> accounts.client.send(ready).succeeded());
    }
    long settled = accounts.client.write("events", Accounts.lines(event(9, 1).json())).acceptedAt();
    for (int borrower : borrowers) {
      assertThat(
              Accounts.totals(accounts.client.read(accounts.reading(borrower).withAsOf(settled))))
          .isEqualTo(new Totals(1, CORRECTED));
    }
  }

  @Test
  void theAcknowledgementSaysHowManyRowsAnImportHidesAndWhatToDo() {
    long from = AN_HOUR_AGO - 2 * Times.HOUR;
    Cli cli = CLUSTER.cli();
    cli.text(
        "import",
        "events",
        cli.write("history.jsonl", new Event(8, 1, from, 1).json()),
        "--from",
        Times.format(from),
        "--to",
        Times.format(from + Times.HOUR),
        "--available-after",
        "1s");
    Event late = new Event(8, 2, from + Times.MINUTE, 1);
    Event justAfter = new Event(8, 3, from + Times.HOUR, 1);

    assertThat(cli.text("ingest", "events", cli.write("late.jsonl", late.json())))
        .contains("No read will see 1 row", "furrow patch");
    Receipt receipt = accounts.client.write("events", Accounts.lines(List.of(late, justAfter)));
    assertThat(receipt.hiddenRows()).isEqualTo(1);
    assertThat(receipt.warning()).contains("import", "furrow patch");
    assertThat(accounts.totals(8).count()).isEqualTo(2);
    Map<String, List<Object>> frame =
        Map.of(
            "borrower",
            List.of(8),
            "id",
            List.of(4),
            "at",
            List.of(Times.format(from)),
            "amount",
            List.of(1));
    assertThat(
            accounts
                .client
                .post("/push", Map.of("push_source_name", "events", "df", frame))
                .path("hidden_rows")
                .asInt())
        .isEqualTo(1);
    assertThat(cli.text("table", "events")).contains("furrow patch");
    assertThat(accounts.client.send(Request.get("/metrics")).text())
        .containsPattern("furrow_stream_hidden_rows\\{table=\"events\"} [1-9]");
  }

  private static String deadlineIn(long micros) {
    return "Furrow-Deadline: " + Times.format(accounts.now() + micros);
  }

  private static RawConnection connect() throws IOException {
    return new RawConnection(CLUSTER.nodes().node("n1"));
  }

  private static Event event(int borrower, long cents) {
    return new Event(borrower, 1, AN_HOUR_AGO, cents);
  }

  private static String write(int borrower, long cents, String... headers) {
    return post(EVENTS, event(borrower, cents).json(), headers);
  }

  private static String post(String path, String body, String... headers) {
    return RawConnection.post(CLUSTER.nodes().token(), path, body, headers);
  }

  private static void store(int borrower, long cents) throws IOException {
    try (RawConnection connection = connect()) {
      connection.send(write(borrower, cents));
      assertThat(connection.answer().status()).isEqualTo(200);
    }
  }

  private static void assertCorrected(int borrower) {
    assertThat(accounts.totals(borrower)).isEqualTo(new Totals(1, CORRECTED));
  }
}
