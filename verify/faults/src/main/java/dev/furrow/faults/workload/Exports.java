package dev.furrow.faults.workload;

import dev.furrow.client.Response;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.arrow.vector.VectorSchemaRoot;
import tools.jackson.databind.JsonNode;

/** Exports a range of a table as of a past instant, page by page from any nodes. */
final class Exports {
  private static final List<Table> TABLES =
      List.of(Table.EVENTS, Table.DEEP, Table.PROFILE, Table.BUREAU);

  private final Session session;
  private final Lookups lookups;
  private int turn;

  Exports(Session session, Lookups lookups) {
    this.session = session;
    this.lookups = lookups;
  }

  /** For one thread only. */
  void next(RandomGenerator random) {
    long start = session.recorder.now();
    Table table = TABLES.get(turn / 2 % TABLES.size());
    boolean versions = turn++ % 2 == 1;
    long instant = session.someInstant(random, lookups.readyAt);
    long length =
        switch (table) {
          case DEEP -> 2 * Times.HOUR;
          case BUREAU -> 10 * Times.MINUTE;
          default -> 10 * Times.SECOND;
        };
    long from =
        table == Table.BUREAU
            ? lookups.origin + random.nextInt(Batches.BUREAU_MINUTES) * Times.MINUTE
            : instant - random.nextLong(3 * length);

    Map<String, Object> order = new HashMap<>();
    order.put("target", table.targetIn(session.run));
    order.put("as_of", Times.format(instant));
    order.put("from", Times.format(from));
    order.put("to", Times.format(from + length));
    order.put("versions", versions);
    JsonNode begun = session.insist("begin export", Session.post("/v1/exports", order), random);
    order.put("fields", begun.required("fields").asInt());
    List<Fact.ExportedRow> rows = new ArrayList<>();
    for (JsonNode first : begun.required("cursors")) {
      for (String cursor = first.asString(); cursor != null; ) {
        order.put("cursor", cursor);
        Response page = page(order, random);
        ArrowRows.forEach(page.body(), (batch, row) -> rows.add(row(batch, row)));
        cursor = page.header("Furrow-Next");
      }
    }
    session.recorder.add(
        start, new Fact.Export(table, from, from + length, versions, instant, rows));
  }

  private Response page(Map<String, Object> order, RandomGenerator random) {
    List<Response> pages = new ArrayList<>();
    Fact call = new Fact.Call("page of export");
    var op =
        session.insist(
            Session.post("/v1/exports/rows", order),
            random,
            page -> {
              pages.add(page);
              return call;
            },
            call);
    if (pages.isEmpty()) {
      throw new IllegalStateException("an export could not go on: " + op.message());
    }
    return pages.getLast();
  }

  private static Fact.ExportedRow row(VectorSchemaRoot batch, int row) {
    return new Fact.ExportedRow(
        new Row(
            (int) number(batch, row, "entity", -1),
            number(batch, row, "event_time", 0),
            number(batch, row, "id", 0),
            number(batch, row, "amount", 0)),
        number(batch, row, "accepted_at", 0),
        number(batch, row, "replaced_at", Long.MAX_VALUE));
  }

  /** Keys and ids come as texts, and times in microseconds. */
  private static long number(VectorSchemaRoot batch, int row, String column, long absent) {
    var cells = batch.getVector(column);
    return cells == null || cells.isNull(row)
        ? absent
        : Long.parseLong(cells.getObject(row).toString());
  }
}
