package dev.furrow.faults.workload;

import dev.furrow.client.Request;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Another team reads a table whose {@code readers} name it and drop it in turns. */
final class Outsider implements Scenario {
  private static final String DEFINITIONS =
      """
      sources:
        - {name: RUN_private, team: faults, entity: RUN_insider, id: id, time: event_time, readers: [TEAMS],
           watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}
      views:
        - {name: RUN_secrets, version: 1, team: faults, source: RUN_private,
           features: {total: {agg: sum, of: amount, window: 30d}}}
      """;

  /** Longer than a node may go by the former rule. */
  private static final Duration SPELL = Duration.ofSeconds(6);

  private final Session owner;
  private final Session outsider;
  private long definedAt;

  Outsider(Session owner) {
    this.owner = owner;
    Map<String, ?> wanted =
        Map.of("name", owner.run + "_outsider", "team", "outsiders", "roles", List.of("reader"));
    outsider = owner.withNewToken(wanted);
  }

  @Override
  public void define(RandomGenerator random) {
    SetUp.defineAndAwait(owner, DEFINITIONS.replace("TEAMS", ""), random);
    owner.sawPresent(random);
    definedAt = owner.newest();
    owner.recorder.note(new Fact.Readers(false));
  }

  @Override
  public void change(RandomGenerator random) {
    for (boolean open : List.of(true, false)) {
      long start = owner.recorder.now();
      String text = DEFINITIONS.replace("TEAMS", open ? "outsiders" : "").replace("RUN", owner.run);
      if (owner.apply("private.yaml", text, random) != 0) {
        owner.recorder.add(start, new Fact.Readers(open));
      }
      Pace.sleep(SPELL);
      Request request = peek(random);
      Fact peek = new Fact.Peek(request.path());
      outsider.insist(request, random, _ -> peek, peek);
      Pace.sleep(Duration.ofMillis(random.nextInt(3000)));
    }
  }

  @Override
  public void ask(RandomGenerator random) {
    Request request = peek(random);
    Fact peek = new Fact.Peek(request.path());
    outsider.call(owner.toAnyNode(request, random), _ -> peek, peek);
  }

  /** Today's rule holds for every instant. */
  private Request peek(RandomGenerator random) {
    int entity = random.nextInt(Session.ENTITIES);
    List<String> features = List.of(owner.run + "_secrets@v1:total");
    String past = Times.format(owner.someInstant(random, definedAt));
    List<?> labels = List.of(Map.of(owner.run + "_insider", entity, "event_time", past));
    return switch (random.nextInt(3)) {
      case 0 -> Session.post("/v1/read", Map.of("entity", entity, "features", features));
      case 1 ->
          Session.post("/v1/read", Map.of("entity", entity, "features", features, "as_of", past));
      default ->
          Session.post(
              "/v1/training-sets/rows",
              Map.of("features", features, "snapshot", past, "labels", labels));
    };
  }

  @Override
  public void close() {
    outsider.close();
  }
}
