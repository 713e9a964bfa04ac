package dev.furrow.faults.workload;

import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.local.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Plants rare keys and texts, erases them, and searches the files once they are called purged. */
final class Purges implements Scenario {
  private static final String DEFINITIONS =
      """
      sources:
        - {name: RUN_notes, team: faults, entity: RUN_noted, id: id, time: event_time,
           watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, fields: {note: string}}
      views:
        - {name: RUN_usual, version: 1, team: faults, source: RUN_notes,
           features: {note: {agg: mode, of: note, window: 30d}}}
      """;

  /** No promise limits a purge, and its threads yield to all others. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private final Session session;
  private final Supplier<List<Path>> folders;
  private final Map<Long, String> textsByErasure = new ConcurrentHashMap<>();
  private int searchedFor;

  Purges(Session session, Supplier<List<Path>> folders) {
    this.session = session;
    this.folders = folders;
  }

  @Override
  public void define(RandomGenerator random) {
    SetUp.defineAndAwait(session, DEFINITIONS, random);
    session.recorder.note(new Fact.KeptText(plant(random)));
  }

  @Override
  public void change(RandomGenerator random) {
    String text = plant(random);
    Pace.sleep(Duration.ofMillis(random.nextInt(6000)));
    Map<String, ?> order =
        Map.of("entity_type", session.run + "_noted", "entity", text, "reason", "asked");
    JsonNode erased = session.insist("erase planted", Session.post("/v1/erasures", order), random);
    textsByErasure.put(Session.time(erased, "accepted_at"), text);
  }

  @Override
  public void ask(RandomGenerator random) {
    hurry();
    long start = session.recorder.now();
    List<Fact.PurgedText> purged = new ArrayList<>();
    Request list = Request.get("/v1/erasures?limit=1000000");
    for (JsonNode erasure : session.insist("erasures", list, random).path("erasures")) {
      long erasedAt = Session.time(erasure, "accepted_at");
      if (erasure.required("state").asString().equals("purged")
          && textsByErasure.get(erasedAt) instanceof String text) {
        purged.add(new Fact.PurgedText(text, erasedAt));
      }
    }
    if (purged.size() != searchedFor) {
      session.recorder.add(start, new Fact.FileSearch(purged, PlantedFiles.search(folders.get())));
      searchedFor = purged.size();
    }
  }

  @Override
  public void finish(RandomGenerator random) {
    change(random);
    boolean purged =
        Waiting.until(
            () -> {
              ask(random);
              return searchedFor == textsByErasure.size();
            },
            PATIENCE);
    if (!purged) {
      session.recorder.note(new Fact.Incident("some erasures were never purged"));
    }
  }

  private void hurry() {
    Fact call = new Fact.Call("nightly");
    session.call(Session.post("/v1/nightly", Map.of()).withTimeout(PATIENCE), _ -> call, call);
  }

  /** A short text gets a code in a dictionary, and a long one stays in its row. */
  private String plant(RandomGenerator random) {
    String text = PlantedFiles.text(random.nextLong());
    List<Map<String, ?>> rows = new ArrayList<>();
    for (int id = random.nextBoolean() ? 1 : 60; id > 0; id--) {
      String time = Times.format(session.newest() - random.nextLong(60 * Times.DAY));
      String note = text + "-".repeat(random.nextBoolean() ? 1 : 64);
      rows.add(Map.of(session.run + "_noted", text, "id", id, "event_time", time, "note", note));
    }
    session.insist(
        "plant", Session.post("/v1/sources/" + session.run + "_notes/events", rows), random);
    return text;
  }
}
