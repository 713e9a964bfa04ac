package dev.furrow.bench.workload;

import dev.furrow.bench.workload.Feature.Aggregate;
import dev.furrow.core.Field;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A dataset's 2,000 features and 60 models. */
public final class Definitions {
  public static final String TEAM = "bench";
  public static final String SOURCE = "bench_events";
  public static final String TOPIC = "furrow-bench-events";
  public static final String GATE_CHECK = "load_test";

  /** In no manifest. It covers all of a borrower's events, so it tells which is the newest. */
  public static final String PULSE = "bench_pulse@v1:events_1h";

  static final String ENTITY = "borrower_id";

  private static final int FEATURES = 2_000;
  public static final int MODELS = 60;
  private static final int STORED_VIEWS = 20;
  private static final int VALUES_PER_VIEW = 20;
  private static final int FILTERS = 200;
  private static final int FEATURES_PER_FILTER = 2;
  private static final int ROLLBACKS = 15;
  private static final int RETIRED_VIEWS = 6;

  /** Only the retired views use these, so nothing that is derived for the others can serve them. */
  private static final int RETIRED_FILTERS = 40;

  static final List<Long> WINDOWS = List.of(Times.HOUR, Times.DAY, 7 * Times.DAY, 30 * Times.DAY);

  private static final Aggregate MERCHANTS =
      new Aggregate(
          "bench_merchants",
          "merchants_30d",
          Feature.Kind.COUNT_DISTINCT,
          new Filter("amount > 0", event -> event.amount() > 0),
          30 * Times.DAY,
          false,
          Aggregate.MERCHANT);

  private final Dataset data;
  private final Shape shape;
  private final List<StoredView> storedViews;
  private final List<List<Aggregate>> aggregatedViews;
  private final List<List<Aggregate>> retiredViews;
  private final List<Model> models;
  private final Map<String, Model> formerModels = new LinkedHashMap<>();

  public Definitions(Dataset data) {
    this.data = data;
    this.shape = data.shape();
    this.storedViews =
        IntStream.range(0, shape.hasStoredViews() ? STORED_VIEWS : 0)
            .mapToObj(view -> StoredView.of("bench_profile_" + view, VALUES_PER_VIEW))
            .toList();
    int aggregates = shape.hasEvents() ? FEATURES - storedViews.size() * VALUES_PER_VIEW : 0;
    int views = aggregates / shape.aggregatesPerView;
    List<Filter> filters = Filter.variety(data.seed(), FILTERS + RETIRED_FILTERS);
    this.aggregatedViews =
        IntStream.range(0, views)
            .mapToObj(
                view ->
                    aggregatedView(
                        view,
                        shape != Shape.DEEP && view >= views / 2,
                        filters.subList(0, FILTERS)))
            .toList();
    this.retiredViews =
        IntStream.range(views, views + (shape.isSlice() ? RETIRED_VIEWS : 0))
            .mapToObj(view -> aggregatedView(view, false, filters.subList(FILTERS, filters.size())))
            .toList();
    this.models = IntStream.range(0, MODELS).mapToObj(this::model).toList();
    for (int number = 0; shape.isSlice() && number < ROLLBACKS; number++) {
      Model former = formerModel(number);
      formerModels.put(former.name(), former);
    }
  }

  public List<StoredView> storedViews() {
    return storedViews;
  }

  public List<Model> models() {
    return models;
  }

  /** In Harrow, the first versions of some models, which {@link #models} have replaced. */
  public List<Model> formerModels() {
    return List.copyOf(formerModels.values());
  }

  /** Views that only former models read, and that are stopped once those have been replaced. */
  public List<String> retiredViews() {
    return retiredViews.stream().map(view -> view.getFirst().view() + "@v1").toList();
  }

  /** Which manifest an answer for one of the {@link #models} was made with. */
  public Model atVersion(Model model, int version) {
    return version == 1 ? formerModels.getOrDefault(model.name(), model) : model;
  }

  /** Reads only stored views, so no lag of the source concerns it. */
  public Model modelWithoutEvents() {
    return linear("bench_model_stored", MODELS, storedFeatures(MODELS));
  }

  /** Any model, except that the one that counts merchants gets a tenth of the hot borrower's. */
  public Model pickModel(int borrower, RandomGenerator random) {
    boolean favoured =
        countsMerchants() && borrower == Dataset.HOT_BORROWER && random.nextInt(10) == 0;
    return favoured ? models.getFirst() : models.get(random.nextInt(models.size()));
  }

  private boolean countsMerchants() {
    return shape.isSlice() && data.hasHotBorrower();
  }

  private List<Aggregate> aggregatedView(int view, boolean hopping, List<Filter> filters) {
    SplittableRandom random = Dice.DEFINITIONS.roll(data.seed(), 0, view);
    List<Aggregate> features = new ArrayList<>();
    for (int i = 0; i < shape.aggregatesPerView; i++) {
      int number = view * shape.aggregatesPerView + i;
      long window = WINDOWS.get((number + number / WINDOWS.size()) % WINDOWS.size());
      features.add(
          new Aggregate(
              "bench_activity_" + view,
              "feature_" + i,
              Feature.Kind.atPercentile(random.nextInt(100)),
              filters.get(number / FEATURES_PER_FILTER % filters.size()),
              window,
              hopping && window > Times.DAY));
    }
    return features;
  }

  private Model model(int number) {
    List<Feature> features = features(number);
    if (number == 0 && countsMerchants()) {
      features.add(MERCHANTS);
    }
    String name = "bench_model_" + number;
    return hasTrees(number)
        ? new Model(name, List.copyOf(features), List.of(), true)
        : linear(name, number, features);
  }

  /** They are spread evenly, so that some hop and some are rolled back. */
  private boolean hasTrees(int number) {
    int share = data.harrow() instanceof Harrow harrow ? harrow.treeModels() : 0;
    return number * share / MODELS < (number + 1) * share / MODELS;
  }

  /** Two in five had a view that has been retired since. */
  private Model formerModel(int number) {
    int manifest = MODELS + 1 + number;
    List<Feature> features = features(manifest);
    int retiredBefore = number * RETIRED_VIEWS / ROLLBACKS;
    if (retiredBefore < (number + 1) * RETIRED_VIEWS / ROLLBACKS) {
      features.subList(features.size() - shape.aggregatesPerView, features.size()).clear();
      features.addAll(retiredViews.get(retiredBefore));
    }
    return linear(models.get(MODELS - ROLLBACKS + number).name(), manifest, features);
  }

  /** Odd manifests take their aggregates from the second half of the views, whose windows hop. */
  private List<Feature> features(int manifest) {
    List<Feature> features = storedFeatures(manifest);
    int half = aggregatedViews.size() / 2;
    for (int i = 0; i < shape.aggregatedViewsPerModel; i++) {
      features.addAll(aggregatedViews.get(manifest % 2 * half + (manifest / 2 * 6 + i) % half));
    }
    return features;
  }

  private List<Feature> storedFeatures(int manifest) {
    List<Feature> features = new ArrayList<>();
    for (int i = 0; i < shape.storedViewsPerModel; i++) {
      StoredView view = storedViews.get((manifest * 7 + i) % storedViews.size());
      IntStream.range(0, VALUES_PER_VIEW).forEach(c -> features.add(new Feature.Stored(view, c)));
    }
    return features;
  }

  private Model linear(String name, int manifest, List<Feature> features) {
    List<Double> weights =
        Dice.DEFINITIONS
            .roll(data.seed(), 1, manifest)
            .doubles(shape.returnsFeatures() ? 0 : features.size(), 0.001, 0.01)
            .boxed()
            .toList();
    return new Model(name, List.copyOf(features), weights);
  }

  /** The source alone, so that its history can be imported before any view needs it. */
  public Map<String, Object> source(String brokers) {
    return sourceWith(fedBy(brokers, TOPIC, data.ranged()));
  }

  static Map<String, ?> fedBy(String brokers, String topic, boolean ranged) {
    Map<String, Object> kafka =
        new HashMap<>(
            Map.of("brokers", brokers, "topic", topic, "optional", List.of("days_past_due")));
    if (ranged) {
      kafka.put("partitioner", "furrow");
    }
    return Map.of("kafka", kafka, "watermark", "event_time");
  }

  /** The same, for events that come only over HTTP. */
  public Map<String, Object> postedSource() {
    return sourceWith(Map.of("watermark", "caught_up"));
  }

  private Map<String, Object> sourceWith(Map<String, ?> feed) {
    return Map.of("sources", List.of(source(data, SOURCE, ENTITY, data.eventFields(), feed)));
  }

  static Map<String, Object> source(
      Dataset data, String name, String entity, List<Field> fields, Map<String, ?> feed) {
    Map<String, Object> source = new TreeMap<>(feed);
    source.putAll(Map.of("name", name, "team", TEAM, "entity", entity));
    source.putAll(Map.of("id", "event_id", "time", "event_time"));
    source.put("fields", StoredView.typesByName(fields));
    source.put("complete_from", Times.format(data.streamedFrom()));
    return source;
  }

  static Map<String, Object> viewOver(String source, List<Aggregate> aggregates) {
    Map<String, Object> features = new LinkedHashMap<>();
    aggregates.forEach(feature -> features.put(feature.name(), feature.definition()));
    return view(aggregates.getFirst().view(), Map.of("source", source, "features", features));
  }

  public Map<String, Object> viewsAndGates() {
    List<Map<String, Object>> views = new ArrayList<>();
    storedViews.forEach(view -> views.add(view.definition()));
    List<List<Aggregate>> aggregated = new ArrayList<>(aggregatedViews);
    aggregated.addAll(retiredViews);
    if (countsMerchants()) {
      aggregated.add(List.of(MERCHANTS));
    }
    aggregated.forEach(view -> views.add(viewOver(SOURCE, view)));
    if (shape.hasEvents()) {
      Map<String, ?> pulse = Map.of("events_1h", Map.of("agg", "count", "window", "1h"));
      views.add(view("bench_pulse", Map.of("source", SOURCE, "features", pulse)));
    }
    List<Model> gated = new ArrayList<>(models);
    if (shape.isSlice()) {
      gated.add(modelWithoutEvents());
    }
    return Map.of("views", views, "gates", gated.stream().map(Model::gate).toList());
  }

  /** The first version of one of the benchmark's views. */
  public static Map<String, Object> view(String name, Map<String, ?> settings) {
    Map<String, Object> view = new TreeMap<>(settings);
    view.putAll(Map.of("name", name, "version", 1, "team", TEAM));
    return view;
  }
}
