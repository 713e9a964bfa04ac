package dev.furrow.acceptance.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.Cli;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.ErrorCode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IngestCommandTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static FurrowClient client;

  @BeforeAll
  static void define() {
    client = FurrowClient.connect(CLUSTER.nodes().urls().getFirst(), CLUSTER.nodes().token());
    client.apply(
        Map.of(
            "fees.yaml",
            "sources: [{name: fees, team: t, entity: who, id: id, time: at, origin: 2026-01-01T00:00:00Z, watermark: caught_up}]",
            "notes.yaml",
            "sources: [{name: notes, team: t, entity: who, id: id, time: at, fields: {n: long, text: string}, watermark: caught_up}]"));
  }

  @AfterAll
  static void disconnect() {
    client.close();
  }

  @Test
  void noRowArrivesAfterAnInterruptedCommandHasEnded() throws Exception {
    Path file = CLUSTER.cli().write("late.csv", "who,id,at\n20,1,2026-02-01T00:00:00Z\n");
    try (LateCourier courier = new LateCourier(CLUSTER.nodes().nodes().getFirst())) {
      CompletableFuture<?> kept = courier.breakAtFirstWrite();
      Process command =
          CLUSTER.cli().with("FURROW_URL", courier.url()).command("ingest", "fees", file).start();
      try {
        kept.get(2, TimeUnit.MINUTES);
      } finally {
        command.toHandle().destroy();
      }
      command.waitFor();

      assertThat(courier.deliver()).isEqualTo(ErrorCode.EXPIRED.httpStatus());
    }
  }

  /** Its 60 MB are read in several parts at once. */
  @Test
  void inALargeParquetFileTheLastVersionWinsAndABadRowIsNamed() throws SQLException {
    String rows =
        """
        SELECT i % 50 AS who, 1 AS id, TIMESTAMPTZ '2026-02-01 00:00:00Z' AS "at",
          CASE WHEN i = BAD THEN 'x' ELSE i::VARCHAR END AS n, repeat('x', 1000) AS text
        FROM range(60000) t(i)""";
    Cli cli = CLUSTER.cli();
    Path file = cli.write("notes.parquet", "");

    saveParquet(rows.replace("BAD", "54320"), file);
    assertThat(cli.refusal("ingest", "notes", file)).contains("row 54321", "'x'");

    saveParquet(rows.replace("BAD", "-1"), file);
    assertThat(cli.json("ingest", "notes", file).get("rows").asLong()).isEqualTo(60_000);
    Path exported = file.resolveSibling("notes");
    var _ = cli.json("export", "notes", "--out", exported);
    try (Connection sql = DriverManager.getConnection("jdbc:duckdb:");
        ResultSet last =
            sql.createStatement()
                .executeQuery(
                    "SELECT count(*) FROM '%s/*.parquet' WHERE n = 59950 + who::INT"
                        .formatted(exported))) {
      assertThat(last.next() ? last.getInt(1) : 0).isEqualTo(50);
    }
  }

  private static void saveParquet(String query, Path file) throws SQLException {
    try (Connection sql = DriverManager.getConnection("jdbc:duckdb:")) {
      sql.createStatement().execute("COPY (%s) TO '%s'".formatted(query, file));
    }
  }

  @ParameterizedTest
  @CsvSource({"2025, '', origin", "2026, false, format: debezium"})
  void aFileWithARowThatTheClusterWouldRefuseIsNotSent(int year, String flag, String cause) {
    Cli cli = CLUSTER.cli();
    StringBuilder text = new StringBuilder("who,id,at,__deleted\n");
    for (int who = 1; who <= 8; who++) {
      text.append(who).append(",1,2026-02-01T00:00:00Z,\n");
    }
    Path file = cli.write("fees.csv", text + "9,1,%d-02-01T00:00:00Z,%s\n".formatted(year, flag));

    assertThat(cli.refusal("ingest", "fees", file, "--dry-run")).contains("line 10", cause);
    assertThat(cli.refusal("ingest", "fees", file)).contains("line 10", cause);

    for (int who = 1; who <= 8; who++) {
      assertThat(client.post("/v1/history", Map.of("entity", who, "target", "fees")).get("rows"))
          .isEmpty();
    }
  }
}
