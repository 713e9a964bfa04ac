package dev.furrow.faults.workload;

import dev.furrow.client.Request;
import dev.furrow.core.Durations;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Op;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/**
 * One entity's events in a source that keeps them for seconds, read on both sides of its horizon.
 */
final class Expiries implements Scenario {
  private static final String DEFINITIONS =
      """
      sources:
        - {name: RUN_fleeting, team: faults, entity: RUN_passer, id: id, time: event_time, retention: PERIOD,
           watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, fields: {amount: long}}
      views:
        - {name: RUN_lately, version: 1, team: faults, source: RUN_fleeting,
           features: {total: {agg: sum, of: amount, window: WINDOW}}}
      """
          .replace("PERIOD", Durations.formatMicros(Fact.Horizon.PERIOD))
          .replace("WINDOW", Durations.formatMicros(Fact.FleetingRead.WINDOW));

  private final Session session;

  /** Its events come one at a time, so at these instants none is in doubt. */
  private final List<Long> instants = new CopyOnWriteArrayList<>();

  Expiries(Session session) {
    this.session = session;
  }

  @Override
  public void define(RandomGenerator random) {
    SetUp.defineAndAwait(session, DEFINITIONS, random);
    change(random);
  }

  @Override
  public void change(RandomGenerator random) {
    long time = session.newest() - random.nextLong(Fact.FleetingRead.WINDOW);
    long amount = Session.amount(random);
    Map<String, ?> row =
        Map.of(
            session.run + "_passer",
            0,
            "id",
            amount,
            "event_time",
            Times.format(time),
            "amount",
            amount);
    Op<?> op =
        session.insist(
            Session.post("/v1/sources/" + session.run + "_fleeting/events", List.of(row)),
            random,
            answer ->
                new Fact.FleetingEvent(time, amount, Session.time(answer.json(), "accepted_at")),
            new Fact.Call("fleeting event"));
    if (op.succeeded()) {
      instants.add(op.fact().instant());
    }
    noteHorizon(random);
  }

  @Override
  public void ask(RandomGenerator random) {
    int size = instants.size();
    long time =
        instants.get(size - 1 - random.nextInt(random.nextBoolean() ? size : Math.min(size, 100)));
    read(time, random.nextBoolean() ? time : instants.getLast(), random);
  }

  @Override
  public void finish(RandomGenerator random) {
    long first = instants.getFirst();
    long due = Math.max(first, session.newest() - Fact.Horizon.PERIOD);
    SetUp.await("the horizon to follow", () -> noteHorizon(random) >= due);
    SetUp.await(
        "an old read to be gone", () -> read(first, first, random).error() == ErrorCode.GONE);
    SetUp.await(
        "a read of retained rows",
        () -> {
          change(random);
          return read(instants.getLast(), instants.getLast(), random).succeeded();
        });
  }

  private long noteHorizon(RandomGenerator random) {
    Op<?> op =
        session.call(
            session.eitherWay(Request.get("/v1/tables/" + session.run + "_fleeting"), random),
            answer -> new Fact.Horizon(Session.time(answer.json(), "retained_from")),
            new Fact.Call("horizon"));
    return op.fact() instanceof Fact.Horizon horizon ? horizon.time() : 0;
  }

  private Op<?> read(long time, long asOf, RandomGenerator random) {
    List<String> features = List.of(session.run + "_lately@v1:total");
    Map<String, ?> body =
        Map.of(
            "entity",
            0,
            "features",
            features,
            "event_time",
            Times.format(time),
            "as_of",
            Times.format(asOf));
    return session.call(
        session.toAnyNode(Session.post("/v1/read", body), random),
        answer ->
            new Fact.FleetingRead(time, asOf, Lookups.number(answer.json().at("/values/0/value"))),
        new Fact.FleetingRead(time, asOf, null));
  }
}
