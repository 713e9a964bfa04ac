package dev.furrow.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Training sets over imported history, through the command line. */
class TrainingSetTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(3);

  private static final String FEATURES =
      "total=spend@v1:total,kind=spend@v1:kind,burden=ratios@v1:burden";

  @BeforeAll
  static void importHistory() {
    Cli cli = CLUSTER.cli();
    cli.write(
        "definitions.yaml",
        """
        sources:
          - {name: payments, team: cards, entity: borrower, id: id, time: event_time, watermark: event_time,
             complete_from: 2026-02-01T00:00:00Z, fields: {amount: decimal(2), kind: string}}
        views:
          - name: spend
            version: 1
            team: cards
            source: payments
            features:
              total: {agg: sum, of: amount, window: 7d}
              kind: {agg: last, of: kind, window: 7d}
          - name: ratios
            version: 1
            team: cards
            uses: {spent: "spend@v1:total"}
            inputs: {requested: double}
            features: {burden: {expr: "requested / (spent + 1.0)"}}
        """);
    cli.json("apply", "definitions.yaml");
    cli.write(
        "payments.csv",
        """
        borrower,id,event_time,amount,kind
        1,1,2026-01-10T10:00:00Z,9.00,fee
        1,2,2026-01-11T10:00:00Z,10.00,purchase
        2,3,2026-01-11T10:00:00Z,0.10,fee
        """);
    cli.json(
        "import",
        "payments",
        "payments.csv",
        "--from",
        "2026-01-01T00:00:00Z",
        "--to",
        "2026-02-01T00:00:00Z",
        "--available-after",
        "1h");
  }

  @Test
  void keepsEveryLabelInOrderAndCountsImportedRowsFromWhenTheyWereAvailable() throws IOException {
    CLUSTER
        .cli()
        .write(
            "labels.csv",
            """
            borrower;event_time;requested;label
            1;2026-01-11T11:00:00Z;40;1
            3.0;2026-01-11T11:00:00Z;40;0
            1;2026-01-11T10:59:59Z;40;0
            1;2026-01-11T11:00:00Z;;1
            """);

    JsonNode summary =
        CLUSTER
            .cli()
            .json("training-set", "labels.csv", "--features", FEATURES, "--out", "set.jsonl");

    assertThat(column("set.jsonl", "label")).containsExactly("1", "0", "0", "1");
    assertThat(column("set.jsonl", "total")).containsExactly("19", "0", "9", "19");
    assertThat(column("set.jsonl", "kind"))
        .containsExactly("\"purchase\"", "null", "\"fee\"", "\"purchase\"");
    assertThat(column("set.jsonl", "burden")).containsExactly("2", "40", "4", "null");
    assertThat(summary.get("simulated_values").asInt()).isEqualTo(12);
    assertThat(summary.get("stale_rows").asInt()).isZero();
  }

  @Test
  void keepsTheOrderOfManyPiecesWhoseEntitiesRepeat() throws IOException {
    // With so many columns a piece has about 2,000 labels.
    String features =
        FEATURES
            + IntStream.range(0, 1000)
                .mapToObj(",t%d=spend@v1:total"::formatted)
                .collect(joining());

    CLUSTER
        .cli()
        .write(
            "many.csv",
            IntStream.range(0, 5000)
                .mapToObj(row -> "%d,2026-01-12T00:00:00Z,%d\n".formatted(1 + row % 3, 20 * row))
                .collect(joining("", "borrower,event_time,requested\n", "")));

    CLUSTER.cli().json("training-set", "many.csv", "--features", features, "--out", "many.tsv");

    List<String> lines = Files.readAllLines(CLUSTER.dir().resolve("many.tsv"));
    assertThat(lines).hasSize(5001);
    for (int row = 0; row < 5000; row++) {
      String expected =
          switch (row % 3) {
            case 0 -> "\t19.0\tpurchase\t" + row + ".0\t19.0\t";
            case 1 -> "\t0.1\tfee\t";
            default -> "\t0.0\t\t" + 20 * row + ".0\t0.0\t";
          };
      assertThat(lines.get(1 + row)).startsWith(1 + row % 3 + "\t").contains(expected);
    }
  }

  @Test
  void marksRowsFromWhenTheStreamWasBehind() throws IOException {
    String now =
        CLUSTER
            .cli()
            .json("heartbeat", "payments", "--time", "2026-02-02T00:00:00Z")
            .get("accepted_at")
            .asString();
    CLUSTER.cli().write("late.csv", "borrower,event_time\n1,2026-01-31T00:00:00Z\n1," + now + "\n");

    CLUSTER
        .cli()
        .json("training-set", "late.csv", "--features", "spend@v1:total", "--out", "late.jsonl");

    assertThat(column("late.jsonl", "_stale")).containsExactly("false", "true");
  }

  @Test
  void aVersionDefinedLaterSeesAnEventOnlyFromWhenTheLaggingStreamDeliveredIt() throws IOException {
    Cli cli = CLUSTER.cli();
    cli.write(
        "logins.yaml",
        """
        sources: [{name: logins, team: cards, entity: borrower, id: id, time: event_time, watermark: event_time,
                   complete_from: 2026-01-01T00:00:00Z, fields: {device: string}}]
        """);
    cli.json("apply", "logins.yaml");
    cli.write(
        "logins.csv",
        "borrower,id,event_time,device\n1,1,%s,phone\n"
            .formatted(Times.format(Times.wallClock() - 20 * Times.MINUTE)));
    long delivered =
        Times.parse(cli.json("ingest", "logins", "logins.csv").get("accepted_at").asString());
    long caughtUp =
        Times.parse(
            cli.json(
                    "heartbeat", "logins", "--time", Times.format(Times.wallClock() + Times.MINUTE))
                .get("accepted_at")
                .asString());
    cli.write(
        "visits.yaml",
        "views: [{name: visits, version: 1, team: cards, source: logins, features: {n: {agg: count, window: 1h}}}]");
    cli.json("apply", "visits.yaml");
    cli.write(
        "moments.csv",
        "borrower,event_time\n1,%s\n1,%s\n1,%s\n"
            .formatted(
                Times.format(delivered - 1), Times.format(delivered), Times.format(caughtUp)));

    cli.json("training-set", "moments.csv", "--features", "n=visits@v1:n", "--out", "visits.jsonl");

    assertThat(column("visits.jsonl", "n")).containsExactly("0", "1", "1");
    assertThat(column("visits.jsonl", "_simulated")).containsExactly("1", "1", "1");
    assertThat(column("visits.jsonl", "_stale")).containsExactly("true", "true", "false");
  }

  @Test
  void aSnapshotRebuildsTheSetAfterANewerImport() throws IOException {
    Cli cli = CLUSTER.cli();
    cli.write("one.csv", "borrower,event_time\n5,2026-01-25T00:00:00Z\n");
    String snapshot =
        cli.json("training-set", "one.csv", "--features", "t=spend@v1:total", "--out", "a.jsonl")
            .get("snapshot")
            .asString();
    cli.write("more.csv", "borrower,id,event_time,amount,kind\n5,9,2026-01-24T00:00:00Z,7,fee\n");
    cli.json(
        "import",
        "payments",
        "more.csv",
        "--from",
        "2026-01-24T00:00:00Z",
        "--to",
        "2026-01-25T00:00:00Z",
        "--available-after",
        "1h");

    cli.json(
        "training-set",
        "one.csv",
        "--features",
        "t=spend@v1:total",
        "--out",
        "b.jsonl",
        "--snapshot",
        snapshot);
    cli.json("training-set", "one.csv", "--features", "t=spend@v1:total", "--out", "c.jsonl");

    assertThat(column("b.jsonl", "t")).isEqualTo(column("a.jsonl", "t")).containsExactly("0");
    assertThat(column("c.jsonl", "t")).containsExactly("7");
  }

  @Test
  void refusesATruncatedWindowAndALabelAfterTheSnapshot() {
    Cli cli = CLUSTER.cli();
    cli.write("early.csv", "borrower,event_time\n1,2026-01-03T00:00:00Z\n");
    cli.write(
        "future.csv",
        "borrower,event_time\n1," + Times.format(Times.wallClock() + Times.DAY) + "\n");

    assertThat(
            cli.refusal(
                "training-set", "early.csv", "--features", "spend@v1:total", "--out", "no.parquet"))
        .contains("2026-01-03", "spend@v1:total", "does not cover");
    assertThat(
            cli.refusal(
                "training-set",
                "future.csv",
                "--features",
                "spend@v1:total",
                "--out",
                "no.parquet"))
        .contains("after the snapshot");
    assertThat(CLUSTER.dir().resolve("no.parquet")).doesNotExist();
  }

  private static List<String> column(String file, String name) throws IOException {
    return Files.readAllLines(CLUSTER.dir().resolve(file)).stream()
        .map(line -> Json.MAPPER.readTree(line).get(name))
        .map(
            value ->
                value.isNumber()
                    ? value.decimalValue().stripTrailingZeros().toPlainString()
                    : value.toString())
        .toList();
  }
}
