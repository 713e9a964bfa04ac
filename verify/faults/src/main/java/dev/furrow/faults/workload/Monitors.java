package dev.furrow.faults.workload;

import dev.furrow.client.Request;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Json;
import dev.furrow.faults.history.Fact;
import dev.furrow.local.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Two models under monitors that roll back. One stays sound. The other gets one version after
 * another that refuses every request.
 */
final class Monitors implements Scenario {
  private static final String TABLES =
      """
      sources:
        - {name: RUN_visits, team: faults, entity: RUN_stranger, id: id, time: event_time,
           watermark: caught_up, complete_from: 2020-01-01T00:00:00Z}
      views:
        - {name: RUN_visited, version: 1, team: faults, source: RUN_visits, features: {n: {agg: count, window: 1d}}}
      """;
  private static final String GATE =
      "gates: [{model: MODEL, team: faults, checks: {recorded: [review]}}]";
  private static final String MONITOR =
      """
      monitors:
        - {name: MODEL_live, model: MODEL, team: faults, every: 2s, window: WINDOW, on_fail: rollback,
           checks: {shadow: {min_requests: 1, max_error_rate: 0.001}}}
      """;

  private final Session owner;
  private final Session service;
  private final List<String> models;
  private final String sick;
  private final List<Integer> failing = new ArrayList<>();
  private int registered;

  Monitors(Session owner) {
    this.owner = owner;
    service =
        owner.withNewToken(
            Map.of("name", owner.run + "_service", "team", "faults", "roles", List.of("scorer")));
    models = Fact.MonitoredMoves.modelsIn(owner.run);
    sick = models.getLast();
  }

  @Override
  public void define(RandomGenerator random) {
    SetUp.defineAndAwait(owner, TABLES, random);
    for (String model : models) {
      owner.apply("gate.yaml", GATE.replace("MODEL", model), random);
      for (int i = 0; i < Fact.MonitoredMoves.SOUND; i++) {
        int version = register(model, Map.of(), random);
        SetUp.await("the promotion of " + model, () -> promote(model, version, random));
      }
      monitor(model, "1h", random);
    }
  }

  @Override
  public void change(RandomGenerator random) {
    if (isRolledBack(random)) {
      int version = register(sick, Map.of("unknown_entity", "refuse"), random);
      if (promote(sick, version, random)) {
        failing.add(version);
      }
    }
    // The version that came back is monitored for a while too.
    Pace.sleep(Duration.ofMillis(random.nextInt(5000)));
  }

  @Override
  public void ask(RandomGenerator random) {
    Fact call = new Fact.Call("monitored score");
    for (String model : models) {
      Request score =
          Request.score(ScoreRequest.of(model, EntityKey.of(random.nextInt(Session.ENTITIES))));
      service.call(owner.toAnyNode(score, random), _ -> call, call);
    }
  }

  @Override
  public void finish(RandomGenerator random) {
    // A monitor whose node died twice rests for ten minutes, unless its definition changes.
    monitor(sick, "2h", random);
    Waiting.until(
        () -> {
          ask(random);
          return isRolledBack(random);
        },
        Duration.ofMinutes(2));
    for (String model : models) {
      JsonNode history =
          owner.insist("moves", Request.get("/v1/models/" + model + "/history"), random);
      List<Integer> holders =
          history
              .required("moves")
              .valueStream()
              .map(move -> move.required("version").asInt())
              .toList();
      owner.recorder.note(
          new Fact.MonitoredMoves(model, model.equals(sick) ? failing : List.of(), holders));
    }
  }

  private void monitor(String model, String window, RandomGenerator random) {
    owner.apply("monitor.yaml", MONITOR.replace("MODEL", model).replace("WINDOW", window), random);
  }

  private boolean isRolledBack(RandomGenerator random) {
    Request alias = Request.get("/v1/models/" + sick + "/aliases/champion");
    return owner.insist("monitored alias", alias, random).required("version").asInt()
        <= Fact.MonitoredMoves.SOUND;
  }

  private int register(String model, Map<String, ?> settings, RandomGenerator random) {
    Map<String, Object> file = new HashMap<>(settings);
    file.put("name", model);
    file.put("team", "faults");
    file.put("features", List.of(owner.run + "_visited@v1:n"));
    file.put(
        "model",
        Map.of("kind", "linear", "bias", ++registered, "weights", List.of(1), "missing", 0));
    Request register =
        Session.post("/v1/models", Map.of("text", Json.MAPPER.writeValueAsString(file)));
    int version = owner.insist("register", register, random).required("version").asInt();
    owner.insist("review", SetUp.review(model, version, true), random);
    return version;
  }

  private boolean promote(String model, int version, RandomGenerator random) {
    Map<String, ?> move = Map.of("version", version, "accept_refusals", true, "reason", "a drill");
    Request request = Session.post("/v1/models/" + model + "/promote", move);
    return !owner.insist("monitored promotion", request, random).isMissingNode();
  }

  @Override
  public void close() {
    service.close();
  }
}
