package dev.furrow.acceptance.models;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.core.Json;
import dev.furrow.local.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The features of a card-fraud model and of a loan model, from end to end. */
class RealModelsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final Path PYTHON = Path.of("../../scripts/python").toAbsolutePath().normalize();

  @Test
  void theFraudExampleGoesFromOneTopicToAChampion() {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":"))
            .anyMatch(folder -> Files.exists(Path.of(folder, "micromamba"))),
        "needs micromamba");
    try (KafkaBroker broker = KafkaBroker.start(CLUSTER.dir().resolve("broker"))) {
      broker.createTopic("auths", 2);
      String story =
          CLUSTER
              .cli()
              .through(PYTHON)
              .with("PYTHONPATH", "python/src")
              .text("python", "examples/card-fraud/fraud.py", broker.address());
      assertThat(figure(story, "Before the theft: ")).isLessThan(0.2);
      assertThat(figure(story, "After the theft: "))
          .isGreaterThan(0.8)
          .isCloseTo(figure(story, "From its training row: "), within(1e-5));
      assertThat(CLUSTER.cli().text("gate", "show", "card_fraud", 1)).contains("pass  auc");
    }
  }

  private static double figure(String story, String label) {
    String line = story.lines().filter(any -> any.startsWith(label)).findFirst().orElseThrow();
    return Double.parseDouble(line.substring(label.length()));
  }

  @Test
  void aLoanModelsFeaturesEqualSql() throws IOException, SQLException {
    Owner owner = Owner.of(CLUSTER);
    try (var _ = owner.client();
        Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute("SET threads = 1; SELECT setseed(0.37)");
      String keys =
          LoanQuery.PROFILE.stream()
              .map("random()::INT AS %s"::formatted)
              .collect(Collectors.joining(", ", "(60 * pow(random(), 3))::INT AS applicant, ", ""));
      for (LoanQuery.Table table : LoanQuery.TABLES) {
        // Whole days, so that many times tie with each other and with a label's.
        create(
            sql,
            table.name(),
            """
            SELECT %s, range AS id, TIMESTAMP '2024-01-01' + to_days((600 * random())::INT) AS booked,
              1e5 * random() AS x0, CASE WHEN random() < 0.7 THEN random() - 0.3 END AS x1,
              'status ' || nullif((9 * random())::INT, 3) AS status, (40 * random())::INT AS code
            FROM range(3000)
            """
                .formatted(keys));
        owner.apply(LoanQuery.definitions(table));
        run(
            "import %1$s %1$s.parquet --from 2024-01-01T00:00:00Z --to 2026-01-01T00:00:00Z --available-after 0s"
                .formatted(table.name()));
      }
      owner.apply(LoanQuery.derivedView());
      create(
          sql,
          "labels",
          """
          SELECT %s, range AS n, TIMESTAMP '2024-01-02' + to_days((3 * range)::INT) AS event_time,
            1e5 * random() AS credit, round(9 * random()) AS annuity, 1e5 * random() AS price
          FROM range(200)
          """
              .formatted(keys));
      run(
          "training-set labels.parquet --out loans.jsonl --features "
              + LoanQuery.features().stream()
                  .map(one -> one.name() + "=" + one.ref())
                  .collect(Collectors.joining(",")));

      List<String> lines = Files.readAllLines(CLUSTER.dir().resolve("loans.jsonl"));
      assertThat(lines).hasSize(200);
      // One at a time, since DuckDB takes many minutes to plan them together.
      for (LoanQuery.Feature one : LoanQuery.features()) {
        sql.execute(
            "CREATE OR REPLACE TABLE labels AS SELECT *, %s AS %s FROM labels l"
                .formatted(one.sql(), one.name()));
      }
      try (ResultSet expected = sql.executeQuery("SELECT * FROM labels ORDER BY n")) {
        for (String line : lines) {
          assertThat(expected.next()).isTrue();
          assertSame(Json.MAPPER.readTree(line), expected);
        }
      }
    }
  }

  private static void assertSame(JsonNode row, ResultSet expected) throws SQLException {
    for (LoanQuery.Feature feature : LoanQuery.features()) {
      JsonNode value = row.required(feature.name());
      String place = feature.name() + " of row " + row.get("n");
      switch (expected.getObject(feature.name())) {
        case null -> assertThat(value.isNull()).as(place).isTrue();
        // DuckDB rounds as it adds.
        case Number number ->
            assertThat(value.doubleValue())
                .as(place)
                .isCloseTo(number.doubleValue(), within(1e-11 * Math.abs(number.doubleValue())));
        case Object text -> assertThat(value.stringValue()).as(place).isEqualTo(text);
      }
    }
  }

  private static void create(Statement sql, String name, String query) throws SQLException {
    sql.execute("CREATE TABLE %s AS %s".formatted(name, query));
    sql.execute("COPY %s TO '%s'".formatted(name, CLUSTER.dir().resolve(name + ".parquet")));
  }

  private static void run(String command) {
    CLUSTER.cli().text((Object[]) (command + " --time-zone UTC").split(" "));
  }
}
