package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.ReadRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.local.LocalCluster;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** SQL over an export gives what reads gave, at each instant of a random history. */
class ExportTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(LocalCluster.Options.defaults().nodes(2).shards(3));

  private static final long START = Times.parse("2026-01-01T00:00:00Z");
  private static final int BORROWERS = 4;
  private static final int DAYS = 6;
  private static final String TABLE =
      """
      sources:
        - {name: NAME, team: cards, entity: borrower, id: id, time: dated, origin: 2026-01-01T00:00:00Z,
           complete_from: 2026-01-01T00:00:00Z, watermark: caught_up, fields: {amount: decimal(2), note: string}%s}
      views:
        - {name: NAME_v, version: 1, team: cards, source: NAME, features: {total: {agg: sum, of: amount}}}
      """;

  private static Owner owner;
  private static FurrowClient client;
  private static Cli cli;

  private final Random random = new Random(60);

  @BeforeAll
  static void connect() {
    owner = Owner.of(CLUSTER);
    client = owner.client();
    cli = CLUSTER.cli();
  }

  @AfterAll
  static void close() {
    client.close();
  }

  @Test
  void versionsAnswerForEveryInstantAndAnExportImportsBack() throws SQLException {
    owner.apply(TABLE.formatted("").replace("NAME", "random"));
    owner.apply(TABLE.formatted("").replace("NAME", "again"));
    List<Long> instants = new ArrayList<>();
    List<Long> batches = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      change(batches);
      instants.add(
          client.read(ReadRequest.of(EntityKey.of(0), List.of("random_v@v1:total"))).asOf());
    }

    Path versions = export("random", "--versions");
    for (long instant : instants) {
      String stood =
          "epoch_us(accepted_at) <= %1$d AND coalesce(epoch_us(replaced_at) > %1$d, true)"
              .formatted(instant);
      assertThat(totals(versions, stood)).isEqualTo(served("random", instant));
    }
    long middle = instants.get(25);
    Path plain = export("random", "--as-of", Times.format(middle));
    assertThat(totals(plain, "true")).isEqualTo(served("random", middle));
    cli.text(
        "import",
        "again",
        plain,
        "--from",
        Times.format(START),
        "--to",
        Times.format(START + DAYS * Times.DAY),
        "--available-after",
        "1m");
    assertThat(served("again", Times.NEVER)).isEqualTo(served("random", middle));
  }

  private void change(List<Long> batches) {
    int day = random.nextInt(DAYS - 1);
    int kind = random.nextInt(6);
    if (kind == 0 && !batches.isEmpty()) {
      cli.text("loads", "revert", batches.remove(random.nextInt(batches.size())));
    } else if (kind <= 2) {
      TimeRange range = new TimeRange(START + day * Times.DAY, START + (day + 2) * Times.DAY);
      Load load =
          client.begin(kind == 1 ? LoadRequest.patch("random") : LoadRequest.load("random", range));
      load.stage(rows(day, kind == 1));
      client.post(
          "/v1/loads/" + load.id() + "/publish",
          Map.of(
              "max_removed",
              1,
              "hide_patches",
              true,
              "keep_last_duplicate",
              true,
              "rows",
              8,
              "rows_may_repeat",
              true));
      batches.add(load.id());
    } else {
      client.write("random", rows(day, true));
    }
  }

  private Body rows(int firstDay, boolean mayRetract) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      String dated = Times.format(START + (firstDay + random.nextInt(2)) * Times.DAY);
      rows.add(
          Map.of(
              "borrower",
              random.nextInt(BORROWERS),
              "id",
              random.nextInt(2),
              "dated",
              dated,
              "amount",
              BigDecimal.valueOf(random.nextInt(1_000_000), 2),
              "note",
              "",
              "_deleted",
              mayRetract && random.nextInt(4) == 0));
    }
    return Body.json(rows);
  }

  @Test
  void pagesLoseAndRepeatNoRowOfABusyKeyOrOfManyKeys() throws SQLException {
    owner.apply(TABLE.formatted("").replace("NAME", "many"));
    for (int part = 0; part < 4; part++) {
      client.write(
          "many",
          Body.json(
              IntStream.range(20_000 * part, 20_000 * (part + 1))
                  .mapToObj(
                      id ->
                          Map.of(
                              "borrower",
                              id % 4 == 0 ? id : 1,
                              "id",
                              id,
                              "dated",
                              Times.format(START + id / 50_000),
                              "amount",
                              1,
                              "note",
                              "né".repeat(40)))
                  .toList()));
    }

    assertThat(
            sql(
                "SELECT count(*) || ' ' || count(DISTINCT id) FROM '%s/*.parquet'"
                    .formatted(export("many"))))
        .containsExactly("80000 80000");
  }

  @Test
  void itObeysReadersAndErasuresAndIsLogged() throws SQLException {
    owner.apply(
        TABLE
            .formatted(", readers: [audit]")
            .replace("NAME", "secret")
            .replace("borrower", "client"));
    owner.promote(
        "plain",
        "features: ['secret_v@v1:total']\nmodel: {kind: linear, weights: [1], missing: 0}\n");
    long accepted = 0;
    for (int key : List.of(701, 702)) {
      accepted =
          client
              .write(
                  "secret",
                  Body.json(
                      List.of(
                          Map.of(
                              "client",
                              key,
                              "id",
                              1,
                              "dated",
                              Times.format(START),
                              "amount",
                              key,
                              "note",
                              ""))))
              .acceptedAt();
      client.post("/v1/models/plain/score", Map.of("entity", key, "durable", true));
    }
    cli.text("erase", "client", 701, "--reason", "a letter");

    Path rows = export("secret", "--as-of", Times.format(accepted));
    assertThat(sql("SELECT client FROM '%s/*.parquet'".formatted(rows))).containsExactly("702");
    assertThat(
            sql(
                "SELECT entity || ' ' || score FROM '%s/*.parquet' WHERE outcome = 'answered' AND NOT batch_or_replay AND NOT unknown_entity"
                    .formatted(export("decisions"))))
        .containsExactly("702 702.0");
    assertThat(
            client
                .post("/v1/disclosures/search", Map.of("target", "secret", "entity", 702))
                .findValuesAsString("way"))
        .contains("export");
    String stranger =
        client
            .post(
                "/v1/tokens", Map.of("name", "stranger", "team", "ads", "roles", List.of("reader")))
            .get("token")
            .asString();
    assertThat(cli.with("FURROW_TOKEN", stranger).refusal("export", "secret", "--out", "refused"))
        .contains("secret");
    assertThat(rows.resolveSibling("refused")).doesNotExist();
  }

  private static Path export(String target, String... options) {
    Path folder = cli.write("marker", "").resolveSibling(UUID.randomUUID().toString());
    cli.text(
        Stream.concat(Stream.of("export", target, "--out", folder), Stream.of(options)).toArray());
    assertThat(folder.resolve("_SUCCESS")).exists();
    return folder;
  }

  private static List<String> served(String source, long asOf) {
    return IntStream.range(0, BORROWERS)
        .mapToObj(
            key ->
                ReadRequest.of(EntityKey.of(key), List.of(source + "_v@v1:total")).withAsOf(asOf))
        .map(
            read ->
                client.read(read).values().getFirst().value().decimalValue().setScale(2).toString())
        .toList();
  }

  private static List<String> totals(Path folder, String condition) throws SQLException {
    return sql(
        "SELECT coalesce(sum(amount), 0)::VARCHAR FROM range(%d) LEFT JOIN '%s/*.parquet' ON borrower = range::VARCHAR AND %s GROUP BY range ORDER BY range"
            .formatted(BORROWERS, folder, condition));
  }

  private static List<String> sql(String query) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
