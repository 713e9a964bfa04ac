package dev.furrow.faults.workload;

import dev.furrow.client.Promotion;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feature;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Starts, raises, lowers and ends canaries of one alias, withdraws it, and scores it meanwhile. */
record Canaries(Session session) {
  private static final int VERSIONS = 3;
  private static final List<Double> SHARES = List.of(0.0, 0.1, 0.3, 0.5, 0.7, 0.9);
  private static final int ROWS = 12;

  private String model() {
    return Fact.CanaryMove.modelIn(session.run);
  }

  void installModel() {
    for (int version = 1; version <= VERSIONS; version++) {
      session.client.register(
          "{name: %s, team: faults, features: ['%s'], model: {kind: linear, bias: %d, weights: [0], missing: 0}}"
              .formatted(model(), Feature.BUREAU.refIn(session.run), version));
      session.client.send(SetUp.review(model(), version, true)).orThrow();
    }
    SetUp.await("the promotion of " + model(), () -> SetUp.promote(session, model()));
  }

  /** A candidate's life, which another thread's may cut short at any step. */
  void move(RandomGenerator random) {
    int candidate = 1 + random.nextInt(VERSIONS);
    for (int i = 0; i < 3; i++) {
      send("promote", candidate, Session.pick(SHARES, random), random);
      Pace.sleep(Duration.ofMillis(random.nextInt(500)));
    }
    int ending = random.nextInt(4);
    if (ending == 0) {
      send("withdraw", 0, 0, random);
    }
    if (ending <= 1) {
      send("promote", candidate, 1, random);
    } else {
      send("rollback", 0, 0, random);
    }
  }

  private void send(String action, int version, double share, RandomGenerator random) {
    Object body =
        version == 0 ? Map.of("alias", "champion") : Promotion.of(version).withShare(share);
    session.insist(
        Session.post("/v1/models/" + model() + "/" + action, body),
        random,
        response -> {
          JsonNode answer = response.json();
          return new Fact.CanaryMove(
              action,
              version,
              share,
              answer.required("version").asInt(),
              answer.path("previous").asInt(0),
              Session.time(answer, "accepted_at"));
        },
        new Fact.CanaryMove(action, version, share, 0, 0, 0));
  }

  void score(long readyAt, RandomGenerator random) {
    int entity = random.nextInt(Session.ENTITIES);
    boolean replay = random.nextBoolean();
    long asked = replay ? session.someInstant(random, readyAt) : 0;
    Object body =
        replay ? Map.of("entity", entity, "as_of", Times.format(asked)) : Map.of("entity", entity);
    session.call(
        session.toAnyNode(Session.post("/v1/models/" + model() + "/score", body), random),
        response -> {
          JsonNode answer = response.json();
          long instant = replay ? asked : Session.time(answer, "as_of");
          return new Fact.CanaryCall(
              replay,
              List.of(
                  new Fact.Pick(
                      entity,
                      instant,
                      answer.required("version").asInt(),
                      answer.required("score").asDouble())));
        },
        new Fact.CanaryCall(replay, List.of(new Fact.Pick(entity, asked, 0, 0))));
  }

  void infer(RandomGenerator random) {
    List<Integer> keys = random.ints(ROWS, 0, Session.ENTITIES).boxed().toList();
    Object body =
        Map.of(
            "inputs",
            List.of(Map.of("name", "entity", "data", keys)),
            "outputs",
            Stream.of("as_of", "version", "score").map(name -> Map.of("name", name)).toList());
    session.call(
        session.toAnyNode(Session.post("/v2/models/" + model() + "/infer", body), random),
        response -> {
          List<JsonNode> data = response.json().findValues("data");
          return new Fact.CanaryCall(
              false,
              IntStream.range(0, ROWS)
                  .mapToObj(
                      row ->
                          new Fact.Pick(
                              keys.get(row),
                              Times.parse(data.get(0).get(row).asString()),
                              data.get(1).get(row).asInt(),
                              data.get(2).get(row).asDouble()))
                  .toList());
        },
        new Fact.CanaryCall(false, List.of()));
  }
}
