package dev.furrow.faults.workload;

import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import dev.furrow.local.Waiting;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** After the last fault: reads back what the cluster holds, and asks every node once more. */
final class Audit {
  private static final int MOST_ROWS = 100_000;
  private static final int DECISIONS_AT_ONCE = 8;
  private static final int REPEATS_PER_NODE = 300;
  private static final Duration NODE_LIMIT = Duration.ofMinutes(1);

  private final Session session;
  private final RandomGenerator random;
  private final UnaryOperator<Fact> marking;

  Audit(Session session, RandomGenerator random) {
    this(session, random, fact -> fact);
  }

  Audit(Session session, RandomGenerator random, UnaryOperator<Fact> marking) {
    this.marking = marking;
    this.session = session;
    this.random = random;
  }

  void fetchRowsAndLogs() {
    List.of(Table.EVENTS, Table.TOPIC, Table.PROFILE).forEach(this::fetchRows);
    if (session.wide) {
      fetchRows(Table.LEDGER);
      fetchRows(Table.BUSY);
      fetchRows(Table.DEEP);
      fetchRows(Table.SHOPS);
      fetchRejects();
      fetchAuditLog();
    }
  }

  void run(Lookups lookups, List<Long> loads) {
    fetchRowsAndLogs();
    for (long id : loads) {
      fetch(
          Request.get("/v1/loads/" + id),
          load ->
              new Fact.StoredBatch(
                  id, Session.time(load, "published_at"), Session.time(load, "reverted_at")));
    }
    fetchGaps();
    fetchMoves(Model.MOVING);
    if (session.wide) {
      fetchMoves(Model.BATCH_FED);
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(DECISIONS_AT_ONCE)) {
      Futures.awaitAll(
          lookups.durableDecisions().stream()
              .map(id -> CompletableFuture.runAsync(() -> fetchDecision(id), threads))
              .toList());
    }
    session.recorder.note(new Fact.Audited());
    session.nodes.forEach(node -> askAgain(node, session.newest(), lookups));
  }

  void fetchRows(Table table) {
    for (int entity = 0; entity < Session.ENTITIES; entity++) {
      try {
        fetchRows(table, entity);
      } catch (FurrowException e) {
        session.recorder.note(new Fact.Unreadable(table, entity));
        throw e;
      }
    }
  }

  private void fetchGaps() {
    fetch(
        Request.get("/v1/gaps"),
        list ->
            new Fact.StoredGaps(
                list.required("gaps")
                    .valueStream()
                    .map(gap -> gap.required("target").asString())
                    .filter(target -> target.startsWith(session.run + "_"))
                    .distinct()
                    .toList()));
  }

  private void fetchRejects() {
    fetch(
        Request.get("/v1/rejects?limit=10000&target=" + Table.LEDGER.nameIn(session.run)),
        page -> {
          if (page.required("more").asBoolean()) {
            throw new IllegalStateException("the run was too long to read back the bad records");
          }
          return new Fact.StoredRejects(
              page.required("rejects")
                  .valueStream()
                  .map(reject -> reject.required("value").asString())
                  .toList());
        });
  }

  private void fetchRows(Table table, int entity) {
    Map<String, ?> query =
        Map.of("entity", entity, "target", table.targetIn(session.run), "limit", MOST_ROWS);
    fetch(
        Session.post("/v1/history", query),
        history -> {
          if (history.required("truncated").asBoolean()) {
            throw new IllegalStateException("the run was too long to read back an entity's rows");
          }
          List<Fact.StreamedVersion> versions = new ArrayList<>();
          for (JsonNode row : history.required("rows")) {
            if (!row.hasNonNull("load")) {
              boolean deleted = row.required("deleted").asBoolean();
              Long amount = deleted ? null : Lookups.number(row.path("values").path("amount"));
              long time = Session.time(row, "event_time");
              versions.add(
                  new Fact.StreamedVersion(
                      new Row(entity, time, row.path("id").asLong(0), amount),
                      Session.time(row, "accepted_at")));
            }
          }
          return new Fact.StoredRows(table, entity, versions);
        });
  }

  private void fetchMoves(Model model) {
    fetch(
        Request.get("/v1/models/" + model.nameIn(session.run) + "/history"),
        history ->
            new Fact.StoredMoves(
                history.required("moves").valueStream().map(move -> move(model, move)).toList()));
  }

  private static Fact.Move move(Model champion, JsonNode move) {
    boolean rollback = move.required("kind").asString().equals("rollback");
    boolean other = move.required("alias").asString().equals(Model.CHALLENGER.alias());
    boolean forced = move.required("forced").asBoolean();
    Model model = other ? Model.CHALLENGER : champion;
    return Aliases.answered(new Fact.Move(model, rollback, forced, 0, 0, 0, 0, 0), move);
  }

  private void fetchAuditLog() {
    fetch(Request.get("/v1/audit?limit=1000000"), log -> auditLog(log, true));
  }

  /** For use during the run: what any node shows now must be in the log for good. */
  static void glanceAtAuditLog(Session session, RandomGenerator random) {
    session.call(
        session.toAnyNode(Request.get("/v1/audit?limit=20"), random),
        answer -> auditLog(answer.json(), false),
        new Fact.Call("auditlog"));
  }

  private static Fact auditLog(JsonNode log, boolean whole) {
    return new Fact.AuditLog(
        log.required("entries")
            .valueStream()
            .map(
                entry ->
                    new Fact.AuditEntry(
                        Session.time(entry, "time"),
                        entry.required("action").asString(),
                        entry.required("subject").asString(),
                        entry.required("detail").asString()))
            .toList(),
        whole);
  }

  /** One that can't be found is recorded as a failure, and the checker misses it. */
  private void fetchDecision(String id) {
    session.insist(
        Request.get("/v1/decisions/" + id + "?events=0"),
        ThreadLocalRandom.current(),
        answer -> {
          JsonNode decision = answer.json().required("decision");
          return new Fact.StoredDecision(
              id,
              decision.required("version").asInt(),
              Session.time(decision, "as_of"),
              decision.required("score").asDouble());
        },
        new Fact.Call("decision"));
  }

  private void fetch(Request request, Function<JsonNode, Fact> reading) {
    Function<Response, Fact> answered = answer -> marking.apply(reading.apply(answer.json()));
    var op = session.insist(request, random, answered, new Fact.Call("audit"));
    if (!op.succeeded()) {
      throw FurrowException.unavailable("could not read " + request.path() + ": " + op.message());
    }
  }

  /** Reads every entity as of {@code end}, and repeats reads of instants up to that. */
  void askAgain(URI node, long end, Lookups lookups) {
    Request ready = Request.get("/ready").onlyTo(node);
    Fact call = new Fact.Call("ready");
    if (!Waiting.until(() -> session.call(ready, _ -> call, call).succeeded(), NODE_LIMIT)) {
      session.recorder.note(new Fact.Incident(node + " is not ready after the last fault"));
    }
    for (int next = 0; next < Session.ENTITIES; next++) {
      int entity = next;
      if (!Waiting.until(
          () -> lookups.read(entity, 0, end, 0, request -> request.onlyTo(node)).succeeded(),
          NODE_LIMIT)) {
        session.recorder.note(new Fact.Incident(node + " answers no read after the last fault"));
        return;
      }
    }
    for (int i = 0; i < REPEATS_PER_NODE; i++) {
      Fact.Read earlier = lookups.anyRead(random);
      if (earlier != null && earlier.instant() <= end) {
        lookups.repeat(earlier, request -> request.onlyTo(node));
      }
    }
  }
}
