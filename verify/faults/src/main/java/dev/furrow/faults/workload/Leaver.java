package dev.furrow.faults.workload;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** An entity that is erased again and again, while its new and old events keep coming. */
final class Leaver {
  private static final String DEFINITIONS =
      """
      sources:
        - {name: RUN_leavers, team: faults, entity: RUN_leaver, id: id, time: event_time,
           watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}
      views:
        - {name: RUN_left, version: 1, team: faults, source: RUN_leavers,
           features: {total: {agg: sum, of: amount, window: 30d}}}
      """;

  private final Session session;
  private final int entity;
  private final List<Fact.LeaverEvent> sent = new ArrayList<>();

  /** Its changes come one at a time, so at these instants none is in doubt. */
  private final List<Long> instants = new CopyOnWriteArrayList<>();

  Leaver(Session session, int entity) {
    this.session = session;
    this.entity = entity;
  }

  /** With the cluster's first erasure, from which on a node that is cut off stops answering. */
  static void define(Session session, RandomGenerator random) {
    session.apply("leavers.yaml", DEFINITIONS.replace("RUN", session.run), random);
    SetUp.await(
        "the leavers' view", () -> session.client.get("/v1/backfills").path("pending").isEmpty());
    new Leaver(session, -1).erase(random);
  }

  /** For one thread. */
  void change(RandomGenerator random) {
    if (random.nextInt(12) == 0) {
      erase(random);
      return;
    }
    boolean isNew = sent.isEmpty() || random.nextBoolean();
    if (isNew) {
      sent.add(new Fact.LeaverEvent(entity, session.newest(), Session.amount(random), 0));
    }
    Fact.LeaverEvent event = isNew ? sent.getLast() : Session.pick(sent, random);
    Map<String, ?> row =
        Map.of(
            type(),
            entity,
            "id",
            event.amount(),
            "event_time",
            Times.format(event.time()),
            "amount",
            event.amount());
    insist(
        Session.post("/v1/sources/" + type() + "s/events", List.of(row)),
        instant -> new Fact.LeaverEvent(entity, event.time(), event.amount(), instant),
        random);
  }

  void read(RandomGenerator random) {
    if (instants.isEmpty()) {
      return;
    }
    long asOf = random.nextBoolean() ? instants.getLast() : Session.pick(instants, random);
    Map<String, ?> body =
        Map.of(
            "entity",
            entity,
            "features",
            List.of(session.run + "_left@v1:total"),
            "as_of",
            Times.format(asOf));
    session.call(
        session.eitherWay(
            Request.lookup("/v1/read", EntityKey.of(entity), Body.json(body)), random),
        response -> {
          JsonNode value = response.json().required("values").get(0);
          return new Fact.LeaverRead(
              entity,
              asOf,
              Lookups.number(value.path("value")),
              value.path("degraded").asBoolean(false));
        },
        new Fact.LeaverRead(entity, asOf, null, false));
  }

  private void erase(RandomGenerator random) {
    insist(
        Session.post(
            "/v1/erasures", Map.of("entity_type", type(), "entity", entity, "reason", "asked")),
        instant -> new Fact.Erasure(entity, instant),
        random);
  }

  private void insist(Request request, LongFunction<Fact> acceptedAt, RandomGenerator random) {
    Op<?> op =
        session.insist(
            request,
            random,
            response -> acceptedAt.apply(Session.time(response.json(), "accepted_at")),
            acceptedAt.apply(0));
    if (op.succeeded()) {
      instants.add(op.fact().instant());
    }
  }

  private String type() {
    return session.run + "_leaver";
  }
}
