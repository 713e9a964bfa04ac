package dev.furrow.acceptance;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The part of a release's fixture that has every type and aggregate, in runs, spill files and the
 * log. Each of those holds corrections, repeats and retractions of the ones before it.
 */
final class FixtureTails {
  private static final int ENTITIES = 40;
  private static final List<String> NUMBERS =
      List.of("n", "recent", "net", "mean", "spread", "least", "kinds", "many", "median", "top");
  private static final List<String> OTHERS =
      List.of("oldest", "newest", "third", "usual", "due", "idle", "week", "hopping");
  private static final String DEFINITIONS =
      """
      sources:
        - {name: visits, team: cards, entity: v, id: id, time: t, watermark: caught_up, origin: 2026-12-01T00:00:00Z,
           complete_from: 2026-12-01T00:00:00Z,
           fields: {units: long, price: decimal(3), rate: double, kind: string, note: string, paid: boolean, due: timestamp}}
      views:
        - name: seen
          version: 1
          team: cards
          source: visits
          features:
            n: {agg: count}
            recent: {agg: count, where: "paid", window: 3650d}
            net: {agg: sum, of: price, where: "kind != 'k1'"}
            mean: {agg: avg, of: rate, window: 3650d, hop: 1d}
            spread: {agg: variance, of: price}
            least: {agg: min, of: units}
            kinds: {agg: count_distinct, of: kind, window: 3650d}
            many: {agg: approx_distinct, of: note}
            median: {agg: percentile, p: 0.5, of: price, window: 3650d}
            top: {agg: approx_percentile, p: 0.9, of: rate}
            oldest: {agg: first, of: note}
            newest: {agg: last, of: paid}
            third: {agg: first, of: units, newest: 3, window: 3650d}
            usual: {agg: mode, of: kind, window: 3650d}
            due: {agg: max, of: due}
            idle: {agg: time_since_last}
            week: {agg: sum, of: units, window: 7d}
            hopping: {agg: max, of: price, window: 20d, hop: 1d}
        - {name: profile, version: 1, team: cards, entity: v, time: t, feed: stream, watermark: caught_up,
           complete_from: 2026-12-01T00:00:00Z, features: {tier: long, city: string}}
      """;

  /** A call whose answer must never change. */
  record Question(String path, Map<String, Object> request) {}

  private final FurrowClient client;
  private final long origin;
  private final SplittableRandom random = new SplittableRandom(2);
  private final List<Map<String, Object>> sent = new ArrayList<>();
  private final List<Long> instants = new ArrayList<>();

  FixtureTails(FurrowClient client, long origin) {
    this.client = client;
    this.origin = origin;
  }

  /** Must be followed by the nightly job, which moves these rows to runs. */
  void fillRuns() {
    Owner owner = new Owner(client);
    owner.apply(DEFINITIONS);
    owner.promote(
        "visitor",
        "features: %s\nmodel: {kind: linear, weights: %s, missing: 0}"
            .formatted(refs(NUMBERS), IntStream.rangeClosed(1, NUMBERS.size()).boxed().toList()));
    write(2_500, origin);
  }

  /** A backup makes each store save its tails. */
  void fillSpillsAndLog() {
    long flushed = Times.wallClock();
    for (int count : List.of(2_500, 300)) {
      write(count, flushed);
      client.post("/v1/backups", Map.of());
    }
    write(300, flushed);
  }

  List<Question> questions() {
    List<String> features = new ArrayList<>(refs(NUMBERS));
    features.addAll(refs(OTHERS));
    features.addAll(List.of("profile@v1:tier", "profile@v1:city"));
    List<Question> questions = new ArrayList<>();
    for (int entity : List.of(0, 1, 2, 9, 23, ENTITIES - 1)) {
      for (long instant : instants) {
        Map<String, Object> read =
            Map.of("entity", entity, "features", features, "as_of", Times.format(instant));
        questions.add(new Question("/v1/read", read));
      }
      Map<String, Object> score = Map.of("entity", entity, "include_features", true);
      questions.add(new Question("/v1/models/visitor/score", score));
    }
    String last = Times.format(instants.getLast());
    questions.add(
        new Question("/v1/history", Map.of("entity", 23, "entity_type", "v", "as_of", last)));
    questions.add(new Question("/v1/decisions/search", Map.of("model", "visitor", "to", last)));
    return questions;
  }

  private static List<String> refs(List<String> names) {
    return names.stream().map(name -> "seen@v1:" + name).toList();
  }

  private void write(int count, long from) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int i = 0; i < count / 10 && !sent.isEmpty(); i++) {
      Map<String, Object> again = new HashMap<>(sent.get(random.nextInt(sent.size())));
      switch (i % 3) {
        case 0 -> again.put("units", random.nextInt(50));
        case 1 -> again.put("_deleted", true);
        default -> {}
      }
      rows.add(again);
    }
    long now = Times.wallClock();
    for (int i = 0; i < count; i++) {
      rows.add(visit(random.nextLong(i % 20 == 0 ? origin : from, now)));
    }
    rows.stream().filter(row -> !row.containsKey("_deleted")).forEach(sent::add);
    client.write("profile@v1", Body.json(profiles(count / 10, now)));
    client.post(
        "/v1/models/visitor/score",
        Map.of("entity", 0, "durable", true, "reference", "before " + sent.size()));
    instants.add(client.write("visits", Body.json(rows)).acceptedAt());
  }

  private Map<String, Object> visit(long time) {
    Map<String, Object> row = new HashMap<>();
    row.put("units", random.nextInt(200) == 0 ? random.nextLong(1L << 62) : random.nextInt(50));
    row.put("price", BigDecimal.valueOf(random.nextInt(-9_000, 90_000), 3));
    row.put("rate", random.nextInt(1_000) / 7.0);
    row.put("kind", "k" + random.nextInt(6));
    row.put("note", "č" + random.nextInt(3_000) + "n".repeat(random.nextInt(50) == 0 ? 300 : 0));
    row.put("paid", random.nextBoolean());
    row.put("due", Times.format(origin + random.nextInt(900) * Times.DAY));
    row.replaceAll((_, value) -> random.nextInt(12) == 0 ? null : value);
    row.put("v", entity());
    row.put("t", Times.format(time));
    row.put(
        "id",
        switch (random.nextInt(8)) {
          case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
          case 1 -> "e" + random.nextInt();
          default -> random.nextInt(1_000_000);
        });
    return row;
  }

  private List<Map<String, Object>> profiles(int count, long now) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String time = Times.format(random.nextLong(origin, now));
      rows.add(Map.of("v", entity(), "t", time, "tier", random.nextInt(9), "city", "c" + i));
    }
    return rows;
  }

  /** Entity 0 gets about half, so that its tail is sealed into blocks. */
  private int entity() {
    return (int) (Math.pow(random.nextDouble(), 5) * ENTITIES);
  }
}
