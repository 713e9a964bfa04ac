package dev.furrow.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.client.Body;
import dev.furrow.client.Request;
import dev.furrow.core.Times;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** What a {@link Neighbour} can do to a cluster, all of it within the API's limits. */
enum Nuisance {
  SLOW_MODEL,
  COUNT_DISTINCT,
  HISTORY,
  STALLED_UPLOADS,
  UNREAD_REPLIES,
  FLOOD,
  WIDE_READS,
  FEAST,
  LARGE_WRITES,
  DRY_RUNS,
  TRAINING,
  PORTFOLIO,
  SCRAPES,
  RECONNECTS;

  /** The side of the square of floats that the slow model fills and adds up. */
  private static final int SLOW_SIDE = 3_000;

  private static final int MOST_ENTITIES = 1_000;

  /** The callers that make it. They run until they are interrupted. */
  List<Runnable> callers(Neighbour team) {
    return switch (this) {
      case SLOW_MODEL ->
          team.calling(
              150,
              score(
                  NeighbourSetUp.SLOW_MODEL,
                  Map.of("entity", 1, "inputs", Map.of("x", SLOW_SIDE, "y", SLOW_SIDE))));
      case COUNT_DISTINCT ->
          team.calling(
              6, score(NeighbourSetUp.COUNTING_MODEL, Map.of("entity", NeighbourSetUp.BUSY_CARD)));
      case HISTORY -> team.calling(12, history());
      case STALLED_UPLOADS -> team.stalling(1_100, rows(10));
      case UNREAD_REPLIES -> team.neverReading(600, history());
      case FLOOD -> team.calling(2_000, score(NeighbourSetUp.COUNTING_MODEL, Map.of("entity", 1)));
      case WIDE_READS ->
          team.calling(
              32,
              post("/v1/read", Map.of("entity", NeighbourSetUp.USUAL_CARD, "features", wide())));
      case FEAST ->
          team.calling(
              12,
              post(
                  "/get-online-features",
                  Map.of(
                      "features",
                      wide().subList(0, 100),
                      "entities",
                      Map.of(
                          "card_id",
                          Collections.nCopies(MOST_ENTITIES, NeighbourSetUp.USUAL_CARD)))));
      case LARGE_WRITES -> team.calling(12, rows(100_000));
      case DRY_RUNS -> team.calling(12, dryRun());
      case TRAINING -> team.calling(12, training());
      case PORTFOLIO -> team.calling(12, portfolio(team));
      case SCRAPES -> team.calling(150, Request.get("/metrics"));
      case RECONNECTS -> team.reconnecting(32, Request.get("/v1/whoami"));
    };
  }

  private static Request post(String path, Map<String, ?> body) {
    return Request.post(path, Body.json(body));
  }

  private static Request score(String model, Map<String, ?> body) {
    return post("/v1/models/" + model + "/score", body);
  }

  private static Request history() {
    return post(
        "/v1/history",
        Map.of(
            "entity", NeighbourSetUp.BUSY_CARD, "target", NeighbourSetUp.SOURCE, "limit", 100_000));
  }

  private static List<String> wide() {
    return IntStream.range(0, NeighbourSetUp.WIDE_FEATURES)
        .mapToObj(i -> NeighbourSetUp.WIDE_VIEW + "@v1:f" + i)
        .toList();
  }

  private static Request rows(int count) {
    String time = Times.format(Clock.now());
    String lines =
        IntStream.range(0, count)
            .mapToObj(i -> "{\"card_id\":\"w%d\",\"id\":1,\"time\":\"%s\"}\n".formatted(i, time))
            .collect(Collectors.joining());
    return Request.post(
        "/v1/sources/" + NeighbourSetUp.SOURCE + "/events", Body.jsonLines(lines.getBytes(UTF_8)));
  }

  private static Request dryRun() {
    String views =
        IntStream.range(0, 20)
            .mapToObj(i -> NeighbourSetUp.wideView("bench_neighbour_draft_" + i))
            .collect(Collectors.joining("", "views:\n", ""));
    return post(
        "/v1/apply",
        Map.of("dry_run", true, "files", List.of(Map.of("name", "draft.yaml", "text", views))));
  }

  private static Request training() {
    String now = Times.format(Clock.now() - Times.SECOND);
    Map<String, ?> label = Map.of("card_id", NeighbourSetUp.BUSY_CARD, "event_time", now);
    return post(
        "/v1/training-sets/rows",
        Map.of(
            "model",
            NeighbourSetUp.COUNTING_MODEL,
            "version",
            1,
            "snapshot",
            now,
            "labels",
            Collections.nCopies(20, label)));
  }

  private static Request portfolio(Neighbour team) {
    String model = NeighbourSetUp.COUNTING_MODEL;
    JsonNode set = team.ask(post("/v1/score-sets", Map.of("model", model)));
    List<?> keys =
        IntStream.range(0, set.path("max_rows").asInt())
            .mapToObj(i -> Map.of("card_id", "w" + i))
            .toList();
    Map<String, Object> order = new HashMap<>(Map.of("model", model, "keys", keys));
    List.of("version", "as_of", "event_time").forEach(name -> order.put(name, set.path(name)));
    return post("/v1/score-sets/rows", order);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static final class Name extends EnumName<Nuisance> {
    Name() {
      super(values());
    }
  }
}
