package dev.furrow.faults.workload;

import dev.furrow.client.Promotion;
import dev.furrow.client.Request;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Feature;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Table;
import dev.furrow.local.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Defines a run's tables, views and models. Their names start with the run's, so runs can repeat.
 */
final class SetUp {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private static final String PARTITIONER = ", partitioner: furrow";

  private static final String WIDE =
      """
      sources:
        - {name: RUN_beating, SOURCE, WHOLE, watermark: {producers: [p0, p1, p2]}}
        - {name: RUN_busy, COLUMNS, id: id, fields: {amount: longNUMBERS}, WHOLE, watermark: caught_up}
        - {name: RUN_deep, COLUMNS, id: id, fields: {amount: longNUMBERS, shop: string},
           origin: LONG_AGO, complete_from: LONG_AGO, watermark: caught_up}
        - {name: RUN_ledger, SOURCE, WHOLE, watermark: event_time LEDGER}
        - {name: RUN_shops, team: faults, entity: shop_id, time: event_time, id: id, fields: {amount: long},
           WHOLE, watermark: caught_up}
      views:
        - {name: RUN_shop_tally, version: 1, team: faults, source: RUN_shops, features: {shop_total: {agg: sum, of: amount}}}
        - {name: RUN_link, version: 1, team: faults, uses: {amount: "RUN_profile@v1:amount"},
           features: {owner: {expr: "amount % OWNERS"}}}
        - name: RUN_linked
          version: 1
          team: faults
          uses:
            owned: {ref: "RUN_tally@v1:total", via: "RUN_link@v1:owner"}
            before: {ref: "RUN_tally@v1:recent", ago: EARLIER}
          features: {owners_total: {expr: owned}, earlier: {expr: before}}
        - {name: RUN_archive, STORED}
        - {name: RUN_daily, STORED, max_lag: MAX_LAG}
        - {name: RUN_beating_tally, version: 1, team: faults, source: RUN_beating, features: {beating_count: {agg: count}}}
        - name: RUN_burden
          version: 1
          team: faults
          uses: {ratio: "RUN_numbers@v1:ratio", price: "RUN_numbers@v1:price"}
          features: {burden: {expr: "ratio / (price + 0.5)"}}
      gates:
        - {model: RUN_canaried, team: faults, checks: {recorded: [review]}}
        - {model: RUN_busy, team: faults, checks: {recorded: [review]}}
        - {model: RUN_several, team: faults, checks: {recorded: [review]}}
        - {model: RUN_deep, team: faults, checks: {recorded: [review]}}
        - {model: RUN_added, team: faults, checks: {recorded: [review]}}
        - {model: RUN_batch_fed, team: faults, checks: {recorded: [review]}}
        - {model: RUN_beating_strict, team: faults, checks: {recorded: [review]}}
        - {model: RUN_beating_tolerant, team: faults, checks: {recorded: [review]}}
        - {model: RUN_ledger_strict, team: faults, checks: {recorded: [review]}}
        - {model: RUN_ledger_tolerant, team: faults, checks: {recorded: [review]}}
      """;

  private static final String LOSSY_SOURCE =
      """
      sources:
        - {name: RUN_lossy, SOURCE, WHOLE, watermark: caught_up, time_format: "%s", time_zone: UTC,
           kafka: {brokers: '%s', topic: RUN_lossy, max_lateness: 90s RANGES}}
      """;

  private static final String LOSSY_MODELS =
      """
      views: [%s]
      gates:
        - {model: RUN_lossy_total, team: faults, checks: {recorded: [review]}}
        - {model: RUN_gapped, team: faults, checks: {recorded: [review]}}
        - {model: RUN_lossy_recent, team: faults, checks: {recorded: [review]}}
      """;

  private final Session session;
  private final String run;
  private final @Nullable String brokers;

  /** Every table is complete from here. */
  final long origin;

  final boolean ranged;

  /** No table with a topic was defined otherwise after this instant. */
  volatile long topicRedefinedBy;

  SetUp(Session session, @Nullable String brokers, boolean ranged) {
    this.ranged = ranged;
    this.session = session;
    this.run = session.run;
    this.brokers = brokers;
    this.origin = Session.time(session.client.get("/v1/status"), "time") - 2 * Times.HOUR;
  }

  List<Model> models() {
    return brokers == null ? List.of(Model.MOVING) : List.of(Model.MOVING, Model.STREAMED);
  }

  void define() {
    String text =
        """
        sources:
          - {name: RUN_events, COLUMNS, id: id, fields: {amount: longNUMBERS}, WHOLE, watermark: caught_up}
          - MAIN_STREAM
          - {name: RUN_young, SOURCE, watermark: caught_up}
          - {name: RUN_silent, SOURCE, WHOLE, watermark: {producers: [nobody]}}
          - {name: RUN_ballast, COLUMNS, id: id, fields: {text: string}, watermark: caught_up}
        views:
          - {name: RUN_profile, STORED, feed: stream, watermark: caught_up, complete_from: ORIGIN, ttl: TTL}
          - {name: RUN_bureau, STORED}
          - {name: RUN_month, version: 1, team: faults, source: RUN_young, features: {n: {agg: count, window: 30d}}}
          - {name: RUN_quiet, version: 1, team: faults, source: RUN_silent, features: {n: {agg: count}}}
        VIEWS
        gates:
          - {model: RUN_moving, team: faults, checks: {recorded: [review]}}
          - {model: RUN_streamed, team: faults, checks: {recorded: [review]}}
        """;
    Map<String, String> files = new HashMap<>(Map.of("faults.yaml", expand(text)));
    if (session.wide) {
      files.put("wide.yaml", expand(WIDE));
    }
    if (session.wide && brokers != null) {
      String view = view(run, Feature.LOSSY_TOTAL.view, Tallies.FEATURES);
      files.put("lossy.yaml", lossySource("dd.MM.yyyy") + expand(LOSSY_MODELS).formatted(view));
    }
    session.saw(Session.time(session.client.apply(files), "accepted_at"));
    await("the backfills", () -> session.client.get("/v1/backfills").path("pending").isEmpty());
  }

  void redefineLossySource(String timeFormat, RandomGenerator random) {
    session.apply("lossy.yaml", lossySource(timeFormat), random);
    topicRedefinedBy = session.newest();
  }

  private String lossySource(String timeFormat) {
    return expand(LOSSY_SOURCE).formatted(timeFormat, brokers);
  }

  /** Has the cluster trust the main topic's ranges again. */
  void declareRangesAnew() {
    String declared = expand("sources: [MAIN_STREAM]");
    for (String text : List.of(declared.replace(PARTITIONER, ""), declared)) {
      topicRedefinedBy = Long.MAX_VALUE; // An apply that fails may still take effect.
      session.saw(Session.time(session.client.apply(Map.of("topic.yaml", text)), "accepted_at"));
      topicRedefinedBy = session.newest();
    }
  }

  private String expand(String text) {
    return text.replace(
            "MAIN_STREAM", "{name: RUN_topic, SOURCE, WHOLE, watermark: caught_up TOPIC}")
        .replace("NUMBERS", session.wide ? ", price: decimal(2), ratio: double" : "")
        .replace("SOURCE", "COLUMNS, id: id, fields: {amount: long}")
        .replace("STORED", "COLUMNS, version: 1, features: {amount: long}")
        .replace("COLUMNS", "team: faults, entity: entity, time: event_time")
        .replace("WHOLE", "origin: ORIGIN, complete_from: ORIGIN")
        .replace("ORIGIN", "'" + Times.format(origin) + "'")
        .replace("LONG_AGO", "'" + Times.format(origin - DeepBorrowers.DEPTH) + "'")
        .replace("TTL", Durations.formatMicros(Feature.PROFILE.span))
        .replace("MAX_LAG", Durations.formatMicros(Table.MAX_LAG))
        .replace("OWNERS", Integer.toString(Feature.OWNERS))
        .replace("EARLIER", Durations.formatMicros(Feature.AGO))
        .replace("RUN", run)
        .replace("VIEWS", aggregatedViews())
        .replace(" TOPIC", kafka(Table.TOPIC).replace("}", " RANGES}"))
        .replace(" RANGES", ranged ? PARTITIONER : "")
        .replace(" LEDGER", kafka(Table.LEDGER));
  }

  private String kafka(Table table) {
    return brokers == null
        ? ""
        : ", kafka: {brokers: '%s', topic: %s}".formatted(brokers, table.nameIn(run));
  }

  private String aggregatedViews() {
    return Feature.lasting(session.wide).stream()
        .filter(feature -> feature.table.isSource() && feature.kind != Feature.Kind.DERIVED)
        .collect(Collectors.groupingBy(feature -> feature.view))
        .entrySet()
        .stream()
        .map(view -> "  - " + view(run, view.getKey(), view.getValue()))
        .collect(Collectors.joining("\n"));
  }

  /** The definition of an aggregated view, given as {@code NAME@vN}. */
  static String view(String run, String view, List<Feature> features) {
    return "{name: %s_%s, team: faults, source: %s, features: {%s}}"
        .formatted(
            run,
            view.replace("@v", ", version: "),
            features.getFirst().table.nameIn(run),
            features.stream().map(SetUp::aggregate).collect(Collectors.joining(", ")));
  }

  private static String aggregate(Feature feature) {
    String aggregate =
        switch (feature.kind) {
          case HOPPING_SUM_OF_PRICES ->
              "sum, of: price, hop: " + Durations.formatMicros(Feature.HOP);
          case DISTINCT_SHOPS -> "count_distinct, of: shop";
          case SUM_AT_ONE_SHOP -> "sum, of: amount, where: \"shop == '" + Feature.ONE_SHOP + "'\"";
          case NINTH_DECILE -> "percentile, p: 0.9, of: amount";
          case APPROX_NINTH_DECILE -> "approx_percentile, p: 0.9, of: amount";
          case APPROX_SHOPS -> "approx_distinct, of: shop";
          case COMMONEST_HOUR -> "mode, of: 'event_time.getHours()'";
          case SUM_OF_NEWEST_FIVE -> "sum, of: amount, newest: 5";
          case SUM_OF_EACH_SHOPS_NEWEST ->
              "sum, of: amount, latest_per: shop, where: 'amount % 3 != 0'";
          case THIRD_LAST -> "nth_last, n: 3, of: amount";
          case SUM_OF_THIS_MONTH -> "sum, of: amount, window: month";
          case SUM_OF_LAST_MONTH -> "sum, of: amount, window: 1mo, align: month";
          case SUM_OF_RATIOS -> "sum, of: ratio";
          case VARIANCE_OF_PRICES -> "variance, of: price";
          default -> feature.kind.name().toLowerCase(Locale.ROOT) + ", of: amount";
        };
    return "%s: {agg: %s%s}"
        .formatted(
            feature.column(),
            aggregate,
            feature.span == 0 ? "" : ", window: " + Durations.formatMicros(feature.span));
  }

  void registerModels() {
    for (int version = 1; version <= Model.LAGGING; version++) {
      register(Model.MOVING, version);
    }
    if (brokers != null) {
      register(Model.STREAMED, 1);
      await("the Kafka stream", () -> promote(session, Model.STREAMED.nameIn(run)));
    }
    if (session.wide) {
      register(Model.BATCH_FED, Model.FED);
      register(Model.BATCH_FED, Model.UNFED);
      register(Model.BUSY, 1);
      await("the busy model", () -> promote(session, Model.BUSY.nameIn(run)));
      register(Model.DEEP, 1);
      await("the deep model", () -> promote(session, Model.DEEP.nameIn(run)));
      register(Model.SEVERAL, 1);
      await("the model of several entities", () -> promote(session, Model.SEVERAL.nameIn(run)));
    }
  }

  /** Whether the first version could be promoted. */
  static boolean promote(Session session, String model) {
    try {
      session.client.promote(model, Promotion.of(1));
      return true;
    } catch (FurrowException stillLagging) {
      return false;
    }
  }

  private void register(Model model, int version) {
    List<String> refs =
        new ArrayList<>(model.manifest(version).stream().map(f -> f.refIn(run)).toList());
    if (version == Model.INCOMPLETE) {
      refs.add(run + "_month@v1:n");
    } else if (version == Model.LAGGING) {
      refs.add(run + "_quiet@v1:n");
    }
    List<Long> weights =
        IntStream.range(0, refs.size()).mapToObj(i -> model.weight(version, i)).toList();
    Map<String, ?> linear =
        Map.of("kind", "linear", "bias", Model.bias(version), "weights", weights, "missing", 0);
    String name = model.nameIn(run);
    Map<String, Object> file =
        new HashMap<>(Map.of("name", name, "team", "faults", "features", refs, "model", linear));
    if (model.hasReasons()) {
      Map<String, Integer> baseline = new HashMap<>();
      Map<String, List<String>> codes = new LinkedHashMap<>();
      for (Feature feature : model.manifest(version)) {
        baseline.put(feature.refIn(run), 0);
        codes.put(feature.name(), List.of(feature.refIn(run)));
      }
      file.put("reasons", Map.of("baseline", baseline, "codes", codes, "adverse", "higher"));
    }
    session.client.register(Json.MAPPER.writeValueAsString(file));
    if (version != Model.UNCHECKED && version != Model.WAVERING) {
      session.client.send(review(name, version, version != Model.FAILED)).orThrow();
    }
  }

  /** Registers and approves the next version of a model that returns the sum of its features. */
  static void registerSum(
      Session session, String model, List<String> refs, RandomGenerator random) {
    Map<String, ?> linear =
        Map.of("kind", "linear", "weights", Collections.nCopies(refs.size(), 1), "missing", 0);
    String text =
        Json.MAPPER.writeValueAsString(
            Map.of("name", model, "team", "faults", "features", refs, "model", linear));
    Request register = Session.post("/v1/models", Map.of("text", text));
    int version = session.insist("register", register, random).required("version").asInt();
    session.insist("review", review(model, version, true), random);
  }

  static Request review(String model, int version, boolean passed) {
    return Session.post(
        "/v1/models/%s/versions/%d/gate-results".formatted(model, version),
        Map.of("check", "review", "passed", passed));
  }

  /** From then on, no node has an excuse for not knowing a name. */
  void awaitScoresFromEveryNode() {
    Request score = Request.score(ScoreRequest.of(Model.MOVING.nameIn(run), EntityKey.of(0)));
    for (var node : session.nodes) {
      await("a score from " + node, () -> session.client.send(score.onlyTo(node)).succeeded());
    }
  }

  /** Applies definitions in which {@code RUN} stands for the run, and awaits their backfills. */
  static void defineAndAwait(Session session, String definitions, RandomGenerator random) {
    session.apply("more.yaml", definitions.replace("RUN", session.run), random);
    await("the backfills", () -> session.client.get("/v1/backfills").path("pending").isEmpty());
  }

  static void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(condition, LIMIT)) {
      throw FurrowException.unavailable("waited two minutes in vain for " + what);
    }
  }
}
