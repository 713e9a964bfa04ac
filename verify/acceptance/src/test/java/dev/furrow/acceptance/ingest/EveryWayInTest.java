package dev.furrow.acceptance.ingest;

import static dev.furrow.acceptance.ingest.Accounts.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.acceptance.ingest.AwkwardValues.Case;
import dev.furrow.acceptance.ingest.AwkwardValues.Rules;
import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.RollCall;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.files.CsvOptions;
import dev.furrow.files.InputFile;
import dev.furrow.files.RowFile;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * The same awkward values, flat and nested, go in by each format and protocol. Each is stored as it
 * was meant, or refused with the cause. Runs more with {@code -Dfurrow.seeds=N}, starting at {@code
 * -Dfurrow.firstSeed=S}.
 */
class EveryWayInTest {
  @RegisterExtension static final KafkaCluster KAFKA = new KafkaCluster(1);

  private static final String AT = "2026-03-02T10:00:00+00:00";
  private static final String REFUSED = "refused: ";
  private static final Map<String, String> FIELDS =
      Map.of(
          "rate",
          "double",
          "amount",
          "decimal(2)",
          "loan",
          "long",
          "code",
          "string",
          "flag",
          "boolean",
          "due",
          "timestamp");
  private static final Map<String, TestTopic> topics = new HashMap<>();

  private static TestRegistry registry;
  private static Encodings encodings;
  private static FurrowClient client;
  private static long lastKey;

  @TempDir Path folder;

  private enum Way {
    POST,
    JAVA,
    /** So many floats that the client marks them in the body, and not in a header. */
    JAVA_WIDE,
    JSON_FILE,
    JSON,
    AVRO,
    PROTOBUF,
    PUSH,
    CSV,
    PARQUET,
    /** The value is in the name of the file's folder. */
    CSV_FOLDER,
    PARQUET_FOLDER,
    JSON_FOLDER;

    boolean isFolder() {
      return this == CSV_FOLDER || this == PARQUET_FOLDER || this == JSON_FOLDER;
    }

    boolean isTopic() {
      return this == JSON || this == AVRO || this == PROTOBUF;
    }

    boolean isFlat() {
      return this == PUSH || this == CSV || this == PARQUET || isFolder();
    }

    boolean carries(Case value) {
      if (value.given() instanceof Float) {
        return List.of(JAVA, JAVA_WIDE, AVRO, PROTOBUF, PARQUET).contains(this);
      }
      return switch (this) {
        case CSV, CSV_FOLDER, PARQUET_FOLDER, JSON_FOLDER ->
            !(value.given() instanceof Double && value.field().equals("code"));
        // In that protocol, a time without a zone is in UTC.
        case PUSH -> !value.given().toString().matches("[\\d-]+T[\\d:]+");
        default -> true;
      };
    }
  }

  private enum Shape {
    /** The field has no path. */
    FLAT,
    /** At its path, beside an outer namesake. */
    NESTED,
    /** It has a path, and is given under its name. */
    RENAMED
  }

  /** The refusal is null unless the writer got one. */
  private record Sent(Case value, Way way, Shape shape, long key, String refusal) {}

  static LongStream seeds() {
    long first = Long.getLong("furrow.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("furrow.seeds", 1));
  }

  @BeforeAll
  static void start() throws IOException {
    registry = new TestRegistry("");
    encodings = new Encodings(registry);
    client =
        FurrowClient.connect(
            KAFKA.cluster.nodes().urls().getFirst(), KAFKA.cluster.nodes().token());
  }

  @AfterAll
  static void stop() {
    topics.values().stream().filter(Objects::nonNull).forEach(TestTopic::close);
    client.close();
    registry.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachValueIsStoredAsItWasMeantOrRefusedWithTheCause(long seed) throws Exception {
    List<Sent> sent = new ArrayList<>();
    for (Way way : Way.values()) {
      for (Case value : AwkwardValues.of(seed)) {
        for (Shape shape : Shape.values()) {
          if (way.carries(value) && (shape != Shape.RENAMED || way.isFlat())) {
            sent.add(attempt(value, way, shape));
          }
        }
      }
    }

    List<String> wrong = new ArrayList<>();
    for (Sent one : sent) {
      String outcome = eventually().until(() -> outcomeOf(one), Objects::nonNull);
      if (!isRight(one, outcome)) {
        wrong.add("%s %s %s: %s%n".formatted(one.way(), one.shape(), one.value(), outcome));
      }
    }
    assertThat(wrong).isEmpty();
    topics.forEach(
        (name, topic) -> {
          if (topic != null) {
            client.post("/v1/rejects/discard", Map.of("target", name, "reason", "as meant"));
          }
        });
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aKeyThatHasBeenALongDoubleIsRefusedInLabelsAndScoreSets(long seed) {
    client.apply(
        Map.of(
            "cards.yaml",
            "views: [{name: cards, version: 1, team: t, entity: card, time: at, feed: stream, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, features: {cap: long}}]"));
    int version =
        client.register(
            "{name: cap, team: t, features: ['cards@v1:cap'], model: {kind: linear, weights: [1], missing: 0}}");
    String asOf =
        client
            .post("/v1/score-sets", Map.of("model", "cap", "version", version))
            .get("as_of")
            .asString();
    String model = "{\"model\": \"cap\", \"version\": " + version;
    Map<String, String> calls =
        Map.of(
            "/v1/training-sets/rows",
            model
                + ", \"snapshot\": \"%1$s\", \"labels\": [{\"event_time\": \"%1$s\", \"card\": %2$s}]}",
            "/v1/score-sets/rows",
            model
                + ", \"as_of\": \"%1$s\", \"event_time\": \"%1$s\", \"keys\": [{\"card\": %2$s}]}");
    String key = Long.toString(new SplittableRandom(seed).nextLong(1L << 54, 1L << 56));

    calls.forEach(
        (path, body) -> {
          post(path, body.formatted(asOf, key).getBytes(UTF_8));
          for (String rounded :
              List.of(key + ".0", key.charAt(0) + "." + key.substring(1) + "e+16")) {
            assertThatThrownBy(
                    () -> post(path, body.formatted(asOf, rounded).getBytes(UTF_8)), rounded)
                .hasMessageContaining("too large to be exact");
          }
        });
  }

  @Test
  void aFlagInsideAnObjectBesideFlattenedColumnsIsRefused() throws SQLException {
    String table = table(Rules.PLAIN, Way.PUSH);
    Path file = folder.resolve("half.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute(
          "COPY (SELECT 0 AS dealer, 1 AS id, '%s' AS \"at\", 5 AS \"deal.terms.loan\", {'__deleted': true} AS deal) TO '%s'"
              .formatted(AT, file));
    }
    Map<String, Object> row =
        Map.of(
            "dealer",
            0,
            "id",
            1,
            "at",
            AT,
            "deal.terms.loan",
            5,
            "deal",
            Map.of("__deleted", true));

    assertThatThrownBy(() -> send(table, file)).hasMessageContaining("deal may mark deletions");
    SequencedMap<String, Object> printed = new LinkedHashMap<>(row);
    printed.put("deal", "{'__deleted': 'true'}");
    assertThatThrownBy(() -> send(Way.CSV, table, printed))
        .hasMessageContaining("deal may mark deletions");
    assertThatThrownBy(() -> send(Way.PUSH, table, new LinkedHashMap<>(row)))
        .hasMessageContaining("deal may mark deletions");
  }

  @Test
  void soIsOneInAnObjectThatWasSavedAsText() throws Exception {
    String table = table(Rules.PLAIN, Way.PUSH);
    for (Way way : List.of(Way.PUSH, Way.PARQUET)) {
      SequencedMap<String, Object> row =
          new LinkedHashMap<>(
              Map.of("dealer", ++lastKey, "id", 1L, "at", AT, "deal.terms.loan", 5L));
      row.put("deal", "{\"is_deleted\": false}");
      send(way, table, new LinkedHashMap<>(row));
      row.put("deal", "{\"__deleted\": true}");

      assertThatThrownBy(() -> send(way, table, row), "%s", way)
          .hasMessageContaining("deal may mark deletions");
    }
  }

  @Test
  void noWayStoresADeletionAsARow() throws Exception {
    client.apply(
        Map.of(
            "changes.yaml",
            "sources: [{name: changes, team: t, entity: dealer, id: id, time: at, watermark: caught_up, optional: '*', fields: {loan: {type: long, path: after.loan}}}]"));
    List<Map<String, Object>> signs =
        List.of(
            Map.of("op", "d"), Map.of("after___deleted", true), Map.of("after.__deleted", true));
    List<String> stored = new ArrayList<>();
    for (Way way : Way.values()) {
      for (Map<String, Object> sign : way.isTopic() ? List.<Map<String, Object>>of() : signs) {
        SequencedMap<String, Object> row =
            new LinkedHashMap<>(Map.of("dealer", ++lastKey, "id", 1L, "at", AT));
        row.putAll(way.isFlat() ? Map.of("after.loan", 5L) : Map.of("after", Map.of("loan", 5L)));
        row.putAll(sign);
        try {
          send(way, "changes", row);
          stored.add(way + " " + sign);
        } catch (FurrowException e) {
          assertThat(e).as("%s %s", way, sign).hasMessageContaining("deletion");
        }
      }
    }
    assertThat(stored).isEmpty();
  }

  @Test
  void noWayIgnoresANameThatMayCarryARowsMeaning() throws Exception {
    Map<Map<String, Object>, String> outcomes =
        Map.of(
            Map.of("lone", 5L), "'lone' and not 'loan'",
            Map.of("loan", 5L, "op", "d"), "'op' may say",
            Map.of("loan", 5L, "is_deleted", true), "'is_deleted' may say",
            Map.of("loan", 5L, "meta", Map.of("__op", "d")), "'meta.__op' may say",
            Map.of("loan", 5L, "operation", "D"), "'operation' may say",
            Map.of("loan", 5L, "action", "DELETE"),
                "'action' (with a value such as delete) may say",
            Map.of("loan", 5L, "note", "x"), "5",
            Map.of("loan", 5L, "op_type", "debit"), "5",
            Map.of("trace", "x"), "null");
    String word = "' (with a value such as delete) may say";
    outcomes = new HashMap<>(outcomes);
    outcomes.put(Map.of("loan", 5L, "action", " Delete  "), "'action" + word);
    outcomes.put(Map.of("loan", 5L, "note", "{\"op\": \"d\"}"), "'note" + word);
    outcomes.put(Map.of("loan", 5L, "note", "{\"op\": \"c\", \"deleted\": false}"), "5");
    outcomes.put(Map.of("loan", 5L, "note", "deleted twice"), "5");
    outcomes.put(Map.of("loan", 5L, "trace", " delete"), "5");
    outcomes.put(Map.of("loan", 5L, "meta", Map.of("action", "DELETE")), "'meta" + word);
    outcomes.put(Map.of("loan", 5L, "meta", Map.of("action", "insert")), "5");
    List<String> wrong = new ArrayList<>();
    for (Way way : Way.values()) {
      if (way == Way.JAVA_WIDE) {
        continue;
      }
      String table =
          table("names", way, "optional: [loan], ignore: [trace, op_type], fields: {loan: long}");
      for (var expected : outcomes.entrySet()) {
        boolean isNested = expected.getKey().containsKey("meta");
        if (isNested && way.isFlat() && way != Way.PUSH) {
          continue;
        }
        long key = ++lastKey;
        SequencedMap<String, Object> row =
            new LinkedHashMap<>(Map.of("dealer", key, "id", 1L, "at", AT));
        expected.getKey().entrySet().stream()
            .sorted(Comparator.comparing(column -> !column.getKey().equals("loan")))
            .forEach(column -> row.put(column.getKey(), column.getValue()));
        String outcome;
        try {
          send(way, table, row);
          outcome = eventually().until(() -> outcomeOf(table, key, "loan"), Objects::nonNull);
        } catch (FurrowException e) {
          outcome = REFUSED + e.getMessage();
        }
        boolean isRefused = expected.getValue().startsWith("'");
        if (isRefused
            ? !outcome.contains(expected.getValue())
            : !outcome.equals(expected.getValue())) {
          wrong.add("%s %s: %s%n".formatted(way, expected.getKey(), outcome));
        }
      }
    }
    assertThat(wrong).isEmpty();
  }

  @Test
  void aCreatedThatTheTableReadsIsNeverDropped() {
    Map.of(
            "timed",
            "time: created, fields: {n: long}",
            "pathed",
            "time: at, fields: {n: long, opened: {type: timestamp, path: created}}")
        .forEach(
            (name, columns) -> {
              client.apply(
                  Map.of(
                      "created.yaml",
                      "sources: [{name: %s, team: t, entity: dealer, id: id, watermark: caught_up, optional: '*', %s}]"
                          .formatted(name, columns)));
              Object df =
                  Map.of(
                      "dealer",
                      List.of(1),
                      "id",
                      List.of(1),
                      "n",
                      List.of(1),
                      "event_timestamp",
                      List.of(AT),
                      "created",
                      List.of("2026-02-25T10:00:00"));
              byte[] write = Json.bytes(Map.of("feature_view_name", name, "df", df));

              assertThatThrownBy(() -> post("/write-to-online-store", write), name)
                  .hasMessageContaining("may be the one that Feast's client adds");
            });
  }

  @Test
  void aTableWithAZoneSaysWhetherItsCountsAreLocal() {
    assertThatThrownBy(() -> define("unsaid", "watermark: caught_up, time_unit: us"))
        .hasMessageContainingAll("utc_us", "local_us");
  }

  private static boolean isRight(Sent sent, String outcome) {
    Case value = sent.value();
    // Only Feast's frames are known to have a feature under its name.
    if (sent.shape() == Shape.RENAMED && sent.way() != Way.PUSH) {
      return outcome.contains("rename it to deal.terms." + value.field());
    }
    if (!outcome.startsWith(REFUSED)) {
      return !value.isRefused() && outcome.equals(value.meant());
    }
    // Feast counts seconds, so digits that mean something else in the table could be either.
    boolean isInDoubt =
        sent.way() == Way.PUSH
            && List.of(Rules.DIGITS, Rules.LOCAL_COUNTS).contains(value.rules())
            && value.given().toString().matches("\\d+");
    return isInDoubt
        ? outcome.contains("RFC 3339")
        : value.isRefused() && outcome.contains(value.meant());
  }

  /** Null while a topic's record is still unread. */
  private static String outcomeOf(Sent sent) {
    if (sent.refusal() != null) {
      return REFUSED + sent.refusal();
    }
    return outcomeOf(
        table(sent.value().rules(), sent.way()), sent.key(), column(sent.value(), sent.shape()));
  }

  private static String outcomeOf(String table, long key, String column) {
    JsonNode rows = client.post("/v1/history", Map.of("entity", key, "target", table)).get("rows");
    if (!rows.isEmpty()) {
      JsonNode value = rows.get(0).get("values").path(column);
      return value.isNumber() ? AwkwardValues.plain(value.decimalValue()) : value.asString("null");
    }
    return client
        .get("/v1/rejects?target=" + table)
        .get("rejects")
        .valueStream()
        .filter(reject -> reject.path("entity").asString("").equals(Long.toString(key)))
        .map(reject -> REFUSED + reject.get("reason").asString())
        .findAny()
        .orElse(null);
  }

  private static String column(Case value, Shape shape) {
    return shape == Shape.FLAT ? value.field() : "inner_" + value.field();
  }

  private Sent attempt(Case value, Way way, Shape shape) throws Exception {
    long key = ++lastKey;
    String column = column(value, shape);
    SequencedMap<String, Object> row = new LinkedHashMap<>();
    row.put("dealer", key);
    row.put("id", 1L);
    row.put("at", AT);
    row.put(column, shape == Shape.NESTED ? (Object) 1L : value.given());
    if (shape == Shape.NESTED && way.isFlat()) {
      row.put("deal.terms." + value.field(), value.given());
    } else if (shape == Shape.NESTED) {
      row.put("deal", Map.of("terms", Map.of(value.field(), value.given())));
    }
    String table = table(value.rules(), way);
    try {
      send(way, table, row);
      return new Sent(value, way, shape, key, null);
    } catch (FurrowException e) {
      return new Sent(value, way, shape, key, e.getMessage());
    }
  }

  private void send(Way way, String table, SequencedMap<String, Object> row) throws Exception {
    switch (way) {
      case POST -> post("/v1/sources/" + table + "/events", Json.bytes(row));
      case JAVA -> client.write(table, Body.json(row));
      case JAVA_WIDE -> {
        LongStream.range(0, 500).forEach(spare -> row.put("spare" + spare, 0.5f));
        client.write(table, Body.json(List.of(row)));
      }
      case JSON_FILE -> send(table, Files.write(folder.resolve("row.jsonl"), Json.bytes(row)));
      case JSON -> topics.get(table).send(0, Json.bytes(row));
      case AVRO -> topics.get(table).send(0, encodings.avro(row));
      case PROTOBUF -> topics.get(table).send(0, encodings.protobuf(row));
      case PUSH -> {
        row.replaceAll((_, value) -> List.of(value));
        post("/push", Json.bytes(Map.of("push_source_name", table, "df", row)));
      }
      case CSV -> send(table, Encodings.csv(folder.resolve("row.csv"), row));
      case PARQUET -> send(table, Encodings.parquet(folder.resolve("row.parquet"), row));
      case CSV_FOLDER -> send(table, Encodings.csv(moveLastToFolder(row).resolve("row.csv"), row));
      case PARQUET_FOLDER ->
          send(table, Encodings.parquet(moveLastToFolder(row).resolve("row.parquet"), row));
      case JSON_FOLDER ->
          send(table, Files.write(moveLastToFolder(row).resolve("row.jsonl"), Json.bytes(row)));
    }
  }

  private Path moveLastToFolder(SequencedMap<String, Object> row) throws IOException {
    Map.Entry<String, Object> last = row.pollLastEntry();
    String value = URLEncoder.encode(last.getValue().toString(), UTF_8).replace("+", "%20");
    return Files.createDirectories(folder.resolve(last.getKey() + "=" + value));
  }

  /** As the command line does. */
  private static void send(String table, Path path) {
    JsonNode described = client.get("/v1/tables/" + table);
    TableSchema schema = Json.MAPPER.treeToValue(described.get("schema"), TableSchema.class);
    Omissible omissible = Json.MAPPER.treeToValue(described.get("omissible"), Omissible.class);
    InputFile file = InputFile.list(List.of(path)).getFirst();
    try (RowFile rows = RowFile.open(file, new RowReader(schema), CsvOptions.DEFAULTS)) {
      RowBatch batch = RowBatch.builder(schema).add(rows.next()).build();
      new RollCall(schema, omissible).check(rows.named(), rows.undeclaredInRow());
      client.write(table, Body.rows(batch));
    }
  }

  private static void post(String path, byte[] json) {
    client.send(Request.post(path, new Body("application/json", json))).orThrow();
  }

  private static String table(Rules rules, Way way) {
    return table(rules.name().toLowerCase(Locale.ROOT), way, everyField() + ", " + rules.yaml);
  }

  /** Defines it on first use. */
  private static String table(String kind, Way way, String settings) {
    String format = way.isTopic() ? way.name().toLowerCase(Locale.ROOT) : "posted";
    String name = kind + "_" + format;
    if (!topics.containsKey(name)) {
      TestTopic topic = way.isTopic() ? KAFKA.topic(name, 1) : null;
      topics.put(name, topic);
      String stream =
          topic == null
              ? "watermark: caught_up"
              : topic.stream("caught_up", way == Way.JSON ? "" : registry.settings(format));
      define(name, stream + ", " + settings);
    }
    return name;
  }

  private static String everyField() {
    String fields =
        FIELDS.entrySet().stream()
            .map(
                field ->
                    "%1$s: %2$s, inner_%1$s: {type: %2$s, path: deal.terms.%1$s}"
                        .formatted(field.getKey(), field.getValue()))
            .collect(joining(", "));
    return "optional: '*', ignore: '*', fields: {%s}".formatted(fields);
  }

  private static void define(String name, String settings) {
    client.apply(
        Map.of(
            "deals.yaml",
            "sources: [{name: %s, team: t, entity: dealer, id: id, time: at, time_zone: %s, %s}]"
                .formatted(name, AwkwardValues.ZONE, settings)));
  }
}
