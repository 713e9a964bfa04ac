package dev.furrow.bench;

import dev.furrow.bench.oracle.SalesOracle;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.bench.workload.Sales;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Score;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A merchant with millions of sales, and more all the time. One model estimates its distinct cards,
 * and is asked often. Three others want exact figures, which may be refused but must not be late.
 */
final class Merchant implements Trouble {
  private static final String SOURCE = "bench_sales";
  private static final String VIEW = "bench_merchant";
  private static final EntityKey KEY = EntityKey.of("large");
  private static final String ESTIMATE = "approx_distinct";
  private static final List<String> EXACT = List.of("count_distinct", "mode", "percentile");
  private static final long HISTORY = 29 * Times.DAY;
  private static final long ESTIMATE_GAP = 2 * Times.MILLISECOND;
  private static final long EXACT_GAP = 100 * Times.MILLISECOND;
  private static final long POST_GAP = 50 * Times.MILLISECOND;
  private static final int SALES_PER_POST = 10;

  /** The Java client's default. */
  private static final Duration USUAL_PATIENCE = Duration.ofSeconds(5);

  private static final String DEFINITIONS =
      """
      sources:
        - {name: bench_sales, team: bench, entity: merchant_id, id: id, time: time,
           fields: {card: string, amount: long}, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z}
      views:
        - name: bench_merchant
          version: 1
          team: bench
          source: bench_sales
          features:
            count: {agg: count, window: 30d}
            approx_distinct: {agg: approx_distinct, of: card, window: 30d}
            count_distinct: {agg: count_distinct, of: card, window: 30d}
            mode: {agg: mode, of: card, window: 30d}
            percentile: {agg: percentile, p: 0.5, of: amount, window: 30d}
      gates:
      """;

  /**
   * @param least with {@code most}, the sales that it may be about
   */
  private record Answer(String feature, JsonNode values, int least, int most) {
    JsonNode value(String name) {
      return values.path(VIEW + "@v1:" + name);
    }

    int count() {
      return value("count").asInt();
    }
  }

  private final FurrowClient client;
  private final Sales sales;
  private final long timeout;
  private final Latencies estimates = new Latencies();
  private final Latencies laterEstimates = new Latencies();
  private final Latencies exacts = new Latencies();
  private final LongAdder refusals = new LongAdder();
  private final LongAdder misses = new LongAdder();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private volatile long halfway;
  private volatile int sent;
  private volatile int confirmed;

  Merchant(FurrowClient client, Sales sales, Duration timeout, Progress progress) {
    this.client = client;
    this.sales = sales;
    this.timeout = Times.of(timeout);
    if (!client.get("/v1/models").toString().contains(modelOf(ESTIMATE))) {
      progress.say("posting the merchant's %,d sales".formatted(sales.history()));
      setUp();
    }
    Score now = client.score(ScoreRequest.of(modelOf("count"), KEY).withFeatures());
    confirmed = new Answer("count", Objects.requireNonNull(now.features()), 0, 0).count();
    if (confirmed < sales.history()) {
      throw FurrowException.refused(
          "the merchant has only " + confirmed + " sales; use a new cluster");
    }
    sent = confirmed;
  }

  private static String modelOf(String feature) {
    return VIEW + "_" + feature;
  }

  private void setUp() {
    List<String> features = Stream.concat(EXACT.stream(), Stream.of("count", ESTIMATE)).toList();
    String gates =
        features.stream()
            .map(Merchant::modelOf)
            .map("  - {model: %s, team: bench, checks: {recorded: [load_test]}}\n"::formatted)
            .collect(Collectors.joining());
    client.apply(Map.of("merchant.yaml", DEFINITIONS + gates));
    SetUp.awaitBackfill(client);
    post(sales.history(), Clock.now() - HISTORY, HISTORY / sales.history());
    for (String feature : features) {
      List<String> refs =
          Stream.of("count", feature)
              .distinct()
              .map(name -> "'" + VIEW + "@v1:" + name + "'")
              .toList();
      String manifest = "features: %s\nmodel: {kind: external}\n".formatted(refs);
      NeighbourSetUp.promote(client, Definitions.TEAM, modelOf(feature), manifest, Map.of());
    }
  }

  private void post(int count, long firstTime, long gap) {
    Stager out =
        new Stager(
            rows -> client.write(SOURCE, rows),
            List.of(new Field("card", FieldType.STRING), new Field("amount", FieldType.LONG)));
    int first = confirmed;
    sent = first + count;
    for (int sale = first; sale < first + count; sale++) {
      Row row = out.newRow().entity(KEY).time(firstTime + (sale - first) * gap).id(sale);
      out.add(row.setString(0, Sales.nameOf(sales.card(sale))).set(1, sales.amount(sale)));
    }
    out.flush();
    confirmed = first + count;
  }

  @Override
  public void cause(long end) {
    halfway = (Clock.now() + end) / 2;
    new Tasks()
        .add(() -> ask(List.of(ESTIMATE), ESTIMATE_GAP, end))
        .add(() -> ask(EXACT, EXACT_GAP, end))
        .add(
            () -> {
              for (long due = Clock.now(); due < end; due += POST_GAP) {
                Clock.sleepUntil(due);
                post(SALES_PER_POST, due - Times.SECOND, 0);
              }
            })
        .run();
  }

  private void ask(List<String> features, long gap, long end) {
    List<CompletableFuture<?>> asked = new ArrayList<>();
    for (long due = Clock.now(); due < end; due += gap) {
      Clock.sleepUntil(due);
      asked.add(ask(features.get(asked.size() % features.size()), due));
    }
    asked.forEach(CompletableFuture::join);
  }

  private CompletableFuture<?> ask(String feature, long due) {
    // The node that is asked may be behind the one that confirmed, though not by a second.
    int least = confirmed - (int) (SALES_PER_POST * Times.SECOND / POST_GAP);
    boolean isExact = EXACT.contains(feature);
    return client
        .call(
            Request.score(ScoreRequest.of(modelOf(feature), KEY).withFeatures())
                .withTimeout(USUAL_PATIENCE),
            Score.class)
        .handle(
            (score, failure) -> {
              long latency = Clock.now() - due;
              boolean isRefused =
                  isExact
                      && failure != null
                      && FurrowException.of(failure).code() == ErrorCode.REFUSED;
              boolean isMissed = latency > timeout || (failure != null && !isRefused);
              long charged = Math.max(latency, isMissed ? timeout : 0);
              (isExact ? exacts : estimates).record(charged);
              if (!isExact && due >= halfway) {
                laterEstimates.record(charged);
              }
              refusals.add(isRefused ? 1 : 0);
              misses.add(isMissed ? 1 : 0);
              if (failure == null) {
                answers.add(
                    new Answer(feature, Objects.requireNonNull(score.features()), least, sent));
              }
              return null;
            });
  }

  /** One line for each wrong answer. All are checked. */
  @Override
  public List<String> faults() {
    SalesOracle oracle = new SalesOracle(sales);
    List<String> faults = new ArrayList<>();
    for (Answer answer : answers.stream().sorted(Comparator.comparingInt(Answer::count)).toList()) {
      if (answer.count() < answer.least
          || answer.count() > answer.most
          || !oracle.isRight(answer.feature, answer.value(answer.feature), answer.count())) {
        faults.add("the merchant got " + answer);
      }
    }
    return faults;
  }

  @Override
  public void report(Report report) {
    report
        .put("merchant_p50_ms", estimates.millisAt(50))
        .put("merchant_p99_ms", estimates.millisAt(99))
        .put("merchant_second_half_p99_ms", laterEstimates.millisAt(99))
        .put("merchant_exact_max_ms", exacts.millisAt(100))
        .put("merchant_refusals", refusals.sum())
        .put("merchant_misses", misses.sum())
        .put("merchant_checked", answers.size());
  }
}
