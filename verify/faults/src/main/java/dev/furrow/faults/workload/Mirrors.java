package dev.furrow.faults.workload;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Op;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A source and a view under {@code format: debezium} follow a made-up database. Its rows move
 * between entities and times, while its connector repeats itself, stops and takes new snapshots.
 */
final class Mirrors implements Scenario {
  private static final int ENTITIES = 4;
  private static final int IDS = 8;
  private static final Duration OUTAGE = Duration.ofSeconds(8);
  private static final String DEFINITIONS =
      """
      sources:
        - {name: RUN_loans, team: faults, entity: RUN_debtor, id: id, time: at, fields: {loan: long, amount: long},
           kafka: {KAFKA}}
      views:
        - {name: RUN_owed, version: 1, team: faults, source: RUN_loans, features: {SUMS}}
        - {name: RUN_newest_loan, version: 1, team: faults, entity: RUN_debtor, id: id, time: at, feed: stream,
           features: {amount: long}, kafka: {KAFKA}}
      """;

  /** No two versions of any rows have the same amount. */
  private record Loan(int id, int entity, long time, long amount) {}

  private final Session session;
  private final String brokers;
  private final Connector connector;
  private final Map<Integer, Loan> database = new TreeMap<>();
  private final List<Fact.MirrorRead> answers = new ArrayList<>();
  private final AtomicLongArray watermarks = new AtomicLongArray(ENTITIES);
  private long firstTime;
  private long resetAt;
  private long versions;

  Mirrors(Session session, String brokers) {
    this.session = session;
    this.brokers = brokers;
    connector = new Connector(brokers, session.run, session::newest);
  }

  @Override
  public void define(RandomGenerator random) {
    firstTime = session.newest() - Times.DAY;
    connector.snapshot(List.of());
    String sums =
        ids()
            .mapToObj(
                "loan%d: {agg: sum, of: amount, where: 'loan == %<d', window: 30d}"::formatted)
            .collect(joining(", "));
    String kafka = "brokers: '%s', %s".formatted(brokers, connector.lines());
    SetUp.defineAndAwait(
        session, DEFINITIONS.replace("KAFKA", kafka).replace("SUMS", sums), random);
  }

  @Override
  public void change(RandomGenerator random) {
    connector.beat();
    // Until a reset is swept, a row may count beside its later self, and no order would fit.
    if (IntStream.range(0, ENTITIES).anyMatch(entity -> watermarks.get(entity) <= resetAt)) {
      return;
    }
    switch (random.nextInt(60)) {
      case 0 -> truncate();
      case 1 -> loseChanges(random);
      case 2, 3, 4 -> connector.repeat();
      default -> changeOne(random);
    }
  }

  private void changeOne(RandomGenerator random) {
    int id = 1 + random.nextInt(IDS);
    Loan before = database.get(id);
    long time = firstTime + random.nextInt(3) * Times.HOUR;
    boolean deletes = before != null && random.nextInt(4) == 0;
    Loan after = deletes ? null : new Loan(id, random.nextInt(ENTITIES), time, ++versions);
    long start = session.recorder.now();
    connector.change(
        id, before == null ? null : columns(before), after == null ? null : columns(after));
    commit(start, before, after);
  }

  private void truncate() {
    long start = session.recorder.now();
    connector.truncate();
    List.copyOf(database.values()).forEach(loan -> commit(start, loan, null));
    resetAt = connector.sentAt();
  }

  /** The connector is away while rows are deleted, and comes back without its offsets. */
  private void loseChanges(RandomGenerator random) {
    for (Loan loan : List.copyOf(database.values())) {
      if (random.nextBoolean()) {
        commit(session.recorder.now(), loan, null);
      }
    }
    Pace.sleep(OUTAGE);
    connector.snapshot(database.values().stream().map(this::columns).toList());
    resetAt = connector.sentAt();
  }

  private void commit(long start, @Nullable Loan before, @Nullable Loan after) {
    if (before != null && (after == null || after.entity != before.entity)) {
      database.remove(before.id);
      session.recorder.add(start, new Fact.MirrorChange(before.entity, before.id, null));
    }
    if (after != null) {
      database.put(after.id, after);
      session.recorder.add(start, new Fact.MirrorChange(after.entity, after.id, after.amount));
    }
  }

  private Map<String, Object> columns(Loan loan) {
    Map<String, Object> row = new HashMap<>(Map.of("id", loan.id, "loan", loan.id));
    row.put(session.run + "_debtor", loan.entity);
    row.put("at", Times.format(loan.time));
    row.put("amount", loan.amount);
    return row;
  }

  @Override
  public void ask(RandomGenerator random) {
    if (answers.isEmpty() || random.nextInt(3) > 0) {
      read(random.nextInt(ENTITIES), 0, random);
    } else {
      Fact.MirrorRead earlier = Session.pick(answers, random);
      read(earlier.entity(), earlier.instant(), random);
    }
  }

  /** Else tables that marked every answer would pass. */
  @Override
  public void finish(RandomGenerator random) {
    for (int entity : IntStream.range(0, ENTITIES).toArray()) {
      List<Loan> loans = database.values().stream().filter(it -> it.entity == entity).toList();
      Long newest =
          loans.stream()
              .max(Comparator.comparingLong(Loan::time).thenComparingInt(Loan::id))
              .map(Loan::amount)
              .orElse(null);
      List<Long> amounts =
          ids()
              .mapToObj(id -> loans.stream().filter(it -> it.id == id).mapToLong(Loan::amount))
              .map(own -> own.sum())
              .toList();
      SetUp.await(
          "the mirrors to have " + loans + ", unmarked",
          () -> {
            session.sawPresent(random);
            connector.beat();
            return read(entity, 0, random).fact() instanceof Fact.MirrorRead read
                && !read.degraded()
                && read.amounts().equals(amounts)
                && Objects.equals(read.newest(), newest);
          });
    }
  }

  private Op<?> read(int entity, long asOf, RandomGenerator random) {
    List<String> features = new ArrayList<>();
    ids().forEach(id -> features.add(session.run + "_owed@v1:loan" + id));
    features.add(session.run + "_newest_loan@v1:amount");
    Map<String, Object> body = new HashMap<>(Map.of("entity", entity, "features", features));
    if (asOf != 0) {
      body.put("as_of", Times.format(asOf));
    }
    return session.call(
        session.toAnyNode(Session.post("/v1/read", body), random),
        response -> remember(entity, asOf == 0, response.json()),
        new Fact.Call("mirrorread"));
  }

  private Fact remember(int entity, boolean fresh, JsonNode answer) {
    long instant = Session.time(answer, "as_of");
    if (fresh) {
      watermarks.set(entity, instant - answer.required("lag_ms").asLong() * Times.MILLISECOND);
    }
    JsonNode values = answer.required("values");
    answers.add(
        new Fact.MirrorRead(
            entity,
            fresh,
            instant,
            ids().mapToObj(id -> requireNonNull(amountIn(values.get(id - 1)))).toList(),
            amountIn(values.get(IDS)),
            answer.findValues("degraded").stream().anyMatch(JsonNode::asBoolean)));
    return answers.getLast();
  }

  private static @Nullable Long amountIn(JsonNode value) {
    return Lookups.number(value.path("value"));
  }

  private static IntStream ids() {
    return IntStream.rangeClosed(1, IDS);
  }

  @Override
  public void close() {
    connector.close();
  }
}
