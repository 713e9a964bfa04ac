package dev.furrow.faults.workload;

import dev.furrow.client.Request;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feature;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes to a restored cluster, lets it catch up with Kafka, and reads it back. */
record Restoration(Session restored, long backedUpAt, RandomGenerator random) {
  void confirm() {
    Request confirm = Session.post("/v1/restore/confirm", Map.of("reason", "a drill"));
    restored.insist("confirm restore", confirm, random);
  }

  void run(@Nullable Ledger ledger) {
    restored.sawPresent(random);
    long now = restored.newest();
    List<Row> rows =
        IntStream.range(0, Session.ENTITIES)
            .mapToObj(entity -> new Row(entity, now, Long.MAX_VALUE, Session.amount(random)))
            .toList();
    String path = "/v1/sources/" + Table.EVENTS.nameIn(restored.run) + "/events";
    restored.insist(
        "write after restore", Session.post(path, restored.json(Table.EVENTS, rows)), random);
    restored.recorder.note(new Fact.Restore(backedUpAt, rows, answersFor(backedUpAt + 1)));
    restored.awaitWatermark(Table.TOPIC, now, random);
    if (ledger != null) {
      ledger.drain(restored, random);
    }
    new Audit(restored, random, Fact.Restored::new).fetchRowsAndLogs();
  }

  private boolean answersFor(long instant) {
    List<String> features = List.of(Feature.COUNT.refIn(restored.run));
    Map<String, ?> read = Map.of("entity", 0, "features", features, "as_of", Times.format(instant));
    Request request = Session.post("/v1/read", read);
    Fact call = new Fact.Call("read of lost time");
    return restored.insist(request, random, _ -> call, call).error() != ErrorCode.REFUSED;
  }
}
