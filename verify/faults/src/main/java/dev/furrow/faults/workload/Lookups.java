package dev.furrow.faults.workload;

import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.core.Times.SECOND;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feature;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Op;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads and scores, fresh and replayed. */
final class Lookups {
  private final Session session;
  private final Chores chores;
  final List<Model> models;
  final long origin;
  final long readyAt;
  private final Map<String, Feature> featuresByRef = new HashMap<>();
  private final List<String> readRefs;
  private final List<Fact.Read> reads = new ArrayList<>();
  private final List<Fact.Score> scores = new ArrayList<>();

  Lookups(Session session, Chores chores, SetUp setUp) {
    this.session = session;
    this.chores = chores;
    this.models = setUp.models();
    this.origin = setUp.origin;
    this.readyAt = session.newest();
    Feature.lasting(session.wide)
        .forEach(feature -> featuresByRef.put(feature.refIn(session.run), feature));
    readRefs = List.copyOf(featuresByRef.keySet());
    Model.SEVERAL
        .manifest(1)
        .forEach(feature -> featuresByRef.put(feature.refIn(session.run), feature));
  }

  void read(RandomGenerator random) {
    int entity = random.nextInt(Session.ENTITIES);
    UnaryOperator<Request> route = request -> session.eitherWay(request, random);
    Fact.Read earlier = anyOf(reads, random);
    int choice = random.nextInt(50);
    if (choice < 10 || earlier == null) {
      read(entity, 0, 0, 0, route);
    } else if (choice < 20) {
      repeat(earlier, route);
    } else if (choice == 20) {
      read(entity, 0, session.newest() + random.nextLong(SECOND), 0, route);
    } else {
      long instant = session.someInstant(random, readyAt);
      long time =
          switch (random.nextInt(3)) {
            case 0 -> 0;
            case 1 -> instant - random.nextLong(-SECOND, 40 * SECOND);
            default -> origin + random.nextLong(Batches.BUREAU_MINUTES * MINUTE);
          };
      Chores.Backfill backfill = chores.newestBackfill();
      read(entity, time, instant, instant >= backfill.definedAt() ? backfill.version() : 0, route);
    }
  }

  /** Reads on either side of the month's end, so that months count on any day of a run. */
  void readAtMonthsEnd(int entity, RandomGenerator random) {
    long instant = session.someInstant(random, readyAt);
    long end = Feature.monthStart(instant, 1);
    read(entity, end - 1, instant, 0, request -> request);
    read(entity, end, instant, 0, request -> request);
  }

  void repeat(Fact.Read earlier, UnaryOperator<Request> route) {
    read(earlier.entity(), earlier.time(), earlier.instant(), earlier.backfill(), route);
  }

  Op<?> read(int entity, long time, long instant, int backfill, UnaryOperator<Request> route) {
    List<String> refs = new ArrayList<>(readRefs);
    if (backfill != 0) {
      refs.add(Feature.BACKFILLED.refIn(session.run, backfill));
    }
    Map<String, Object> body = new HashMap<>(Map.of("entity", entity, "features", refs));
    putTime(body, "event_time", time);
    putTime(body, "as_of", instant);
    Op<?> op =
        session.call(
            route.apply(Request.lookup("/v1/read", EntityKey.of(entity), Body.json(body))),
            response -> {
              JsonNode answer = response.json();
              return new Fact.Read(
                  entity,
                  time,
                  instant,
                  backfill,
                  Session.time(answer, "event_time"),
                  Session.time(answer, "as_of"),
                  answer.required("values").valueStream().map(v -> value(v, backfill)).toList());
            },
            new Fact.Call("read"));
    if (op.fact() instanceof Fact.Read read) {
      remember(reads, read);
    }
    return op;
  }

  private Fact.Value value(JsonNode value, int backfill) {
    String ref = value.required("feature").asString();
    boolean backfilled = ref.equals(Feature.BACKFILLED.refIn(session.run, backfill));
    Feature feature = backfilled ? Feature.BACKFILLED : featuresByRef.get(ref);
    return new Fact.Value(
        feature,
        encode(feature, value.path("value")),
        value.required("status").asString(),
        Session.time(value, "event_time"),
        Session.time(value, "accepted_at"));
  }

  static @Nullable Long encode(@Nullable Feature feature, JsonNode number) {
    return feature == null || !number.isNumber() ? null : feature.encode(number.decimalValue());
  }

  /** A fresh score as a lender's service asks for it. These measure availability. */
  void scoreThroughClient(RandomGenerator random) {
    score(
        Session.pick(models, random),
        random.nextInt(Session.ENTITIES),
        0,
        false,
        request -> request);
  }

  void scoreOtherwise(RandomGenerator random) {
    Model model = Session.pick(models, random);
    int entity = random.nextInt(Session.ENTITIES);
    UnaryOperator<Request> route = request -> session.eitherWay(request, random);
    Fact.Score earlier = anyOf(scores, random);
    int choice = random.nextInt(10);
    if (choice < 6 || earlier == null) {
      score(model, entity, 0, false, request -> session.toAnyNode(request, random));
    } else if (choice == 6) {
      score(model, entity, 0, true, route);
    } else if (choice == 7) {
      score(model, entity, session.someInstant(random, readyAt), false, route);
    } else {
      score(earlier.model(), earlier.entity(), earlier.instant(), false, route);
    }
  }

  /** A fresh score, or now and then a read of all features, past the client's routing. */
  void askOnly(URI node, RandomGenerator random) {
    int entity = random.nextInt(Session.ENTITIES);
    UnaryOperator<Request> route = it -> it.onlyTo(node).withTimeout(Session.ONE_NODE_TIMEOUT);
    if (random.nextInt(10) == 0) {
      read(entity, 0, 0, 0, route);
    } else {
      boolean several = session.wide && random.nextBoolean();
      score(several ? Model.SEVERAL : Session.pick(models, random), entity, 0, false, route);
    }
  }

  void scoreOnAnyNode(Model model, RandomGenerator random) {
    int entity = random.nextInt(Session.ENTITIES);
    score(model, entity, 0, false, request -> session.toAnyNode(request, random));
  }

  /** Often enough for a node to remember windows. A replay must not use those of the present. */
  void scoreBusy(int entity, RandomGenerator random) {
    long instant = random.nextInt(10) == 0 ? session.someInstant(random, readyAt) : 0;
    score(Model.BUSY, entity, instant, false, request -> request);
  }

  /** Each copy has summaries of its own, so all are asked. */
  void scoreDeep(int entity, RandomGenerator random) {
    long instant = random.nextInt(8) == 0 ? session.someInstant(random, readyAt) : 0;
    score(Model.DEEP, entity, instant, false, request -> session.eitherWay(request, random));
  }

  boolean topicIsCurrent() {
    return IntStream.range(0, Session.ENTITIES)
        .allMatch(entity -> score(Model.STREAMED, entity, 0, false, request -> request));
  }

  private boolean score(
      Model model, int entity, long instant, boolean durable, UnaryOperator<Request> route) {
    Map<String, Object> body =
        new HashMap<>(Map.of("entity", entity, "include_features", true, "durable", durable));
    putTime(body, "as_of", instant);
    if (model == Model.CHALLENGER) {
      body.put("alias", model.alias());
    }
    if (model == Model.SEVERAL) {
      body.put("entities", Map.of("shop_id", Feature.shopOf(entity)));
    }
    String path = "/v1/models/" + model.nameIn(session.run) + "/score";
    Op<?> op =
        session.call(
            route.apply(Request.lookup(path, EntityKey.of(entity), Body.json(body))),
            response -> {
              JsonNode answer = response.json();
              return new Fact.Score(
                  model,
                  entity,
                  instant,
                  durable,
                  answer.required("version").asInt(),
                  Session.time(answer, "as_of"),
                  answer.required("score").asDouble(),
                  answer.required("features").propertyStream().map(this::value).toList(),
                  answer.path("degraded").asBoolean(false),
                  answer.required("lag_ms").asDouble(),
                  answer.path("decision_id").asString(""),
                  false);
            },
            new Fact.Call(instant != 0 ? "replay" : durable ? "durable score" : "score"));
    if (op.fact() instanceof Fact.Score score) {
      remember(scores, score);
    }
    return op.succeeded();
  }

  private Fact.Value value(Map.Entry<String, JsonNode> named) {
    Feature feature = featuresByRef.get(named.getKey());
    return new Fact.Value(feature, encode(feature, named.getValue()), null, 0, 0);
  }

  static @Nullable Long number(JsonNode value) {
    return value.isNull() || value.isMissingNode() ? null : value.decimalValue().longValueExact();
  }

  private static void putTime(Map<String, Object> body, String field, long time) {
    if (time != 0) {
      body.put(field, Times.format(time));
    }
  }

  Fact.@Nullable Read anyRead(RandomGenerator random) {
    return anyOf(reads, random);
  }

  Fact.@Nullable Score anyScore(RandomGenerator random) {
    return anyOf(scores, random);
  }

  synchronized Fact.@Nullable Score newestWithReasons() {
    return scores.reversed().stream()
        .filter(score -> score.model().hasReasons())
        .findFirst()
        .orElse(null);
  }

  synchronized List<String> durableDecisions() {
    return scores.stream().filter(Fact.Score::durable).map(Fact.Score::decision).toList();
  }

  private synchronized <T> void remember(List<T> answers, T answer) {
    answers.add(answer);
  }

  private synchronized <T> @Nullable T anyOf(List<T> answers, RandomGenerator random) {
    return answers.isEmpty() ? null : Session.pick(answers, random);
  }
}
