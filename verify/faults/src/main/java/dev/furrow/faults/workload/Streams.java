package dev.furrow.faults.workload;

import static dev.furrow.core.Times.SECOND;

import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Streams rows over HTTP: new and late ones, redeliveries, corrections and retractions. */
final class Streams {
  private static final int REMEMBERED_ROWS = 20_000;
  private static final int BALLAST_ROW_BYTES = 250;

  private final Session session;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Table, List<Row>> sentRows = new EnumMap<>(Table.class);

  Streams(Session session) {
    this.session = session;
  }

  long nextId() {
    return lastId.incrementAndGet();
  }

  /** A write to every entity, through the client, so any shard's pause is its pause. */
  boolean probe(RandomGenerator random) {
    List<Row> rows =
        IntStream.range(0, Session.ENTITIES)
            .mapToObj(entity -> new Row(entity, session.newest(), nextId(), Session.amount(random)))
            .toList();
    return send(request(Table.EVENTS, rows), Table.EVENTS, rows, true);
  }

  void write(RandomGenerator random) {
    write(random.nextBoolean() ? Table.EVENTS : Table.PROFILE, random);
  }

  void write(Table table, RandomGenerator random) {
    List<Row> rows = new ArrayList<>();
    for (int i = random.nextInt(1, 5); i > 0; i--) {
      Row row = nextRow(table, random);
      if (rows.stream().noneMatch(other -> other.identity().equals(row.identity()))) {
        rows.add(row);
      }
    }
    send(session.eitherWay(request(table, rows), random), table, rows, false);
  }

  private Row nextRow(Table table, RandomGenerator random) {
    List<Row> recent = random.nextInt(4) == 0 ? sent(table, 200) : List.of();
    if (recent.isEmpty()) {
      long lateness = random.nextLong(-SECOND, random.nextInt(4) == 0 ? 20 * SECOND : SECOND);
      return new Row(
          random.nextInt(Session.ENTITIES),
          session.newest() - lateness,
          table.isSource() ? nextId() : 0,
          Session.amount(random));
    }
    Row again = Session.pick(recent, random);
    return switch (random.nextInt(4)) {
      case 0 -> again.withAmount(null);
      case 1 -> again.withAmount(Session.amount(random));
      default -> again;
    };
  }

  void send(Table table, List<Row> rows) {
    send(request(table, rows), table, rows, false);
  }

  private Request request(Table table, List<Row> rows) {
    String path = table.isSource() ? "/v1/sources/%s/events" : "/v1/views/%s/rows";
    return Session.post(path.replace("%s", table.targetIn(session.run)), session.json(table, rows));
  }

  private boolean send(Request request, Table table, List<Row> rows, boolean probe) {
    synchronized (this) {
      List<Row> sent = remembered(table);
      sent.addAll(rows);
      if (sent.size() > 2 * REMEMBERED_ROWS) {
        sent.subList(0, REMEMBERED_ROWS).clear();
      }
    }
    return session
        .call(
            request,
            answer ->
                new Fact.Write(table, rows, probe, Session.time(answer.json(), "accepted_at")),
            new Fact.Write(table, rows, probe, 0))
        .succeeded();
  }

  /** The newest rows that were sent, whatever became of them. */
  synchronized List<Row> sent(Table table, int count) {
    List<Row> sent = remembered(table);
    return List.copyOf(sent.subList(Math.max(0, sent.size() - count), sent.size()));
  }

  private List<Row> remembered(Table table) {
    return sentRows.computeIfAbsent(table, _ -> new ArrayList<>());
  }

  /** Rows that are never read. They make the shards flush, compact and trim their logs. */
  void ballast(int rows, RandomGenerator random) {
    List<Map<String, ?>> body = new ArrayList<>();
    byte[] noise = new byte[BALLAST_ROW_BYTES];
    String time = Times.format(session.newest());
    for (int i = 0; i < rows; i++) {
      random.nextBytes(noise);
      String text = HexFormat.of().formatHex(noise);
      body.add(Map.of("entity", random.nextInt(9999), "event_time", time, "id", i, "text", text));
    }
    Fact call = new Fact.Call("ballast");
    session.call(
        Session.post("/v1/sources/" + session.run + "_ballast/events", body), _ -> call, call);
  }
}
