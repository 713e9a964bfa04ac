package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.testing.S3Server;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands take and write objects in a real S3 server as they do files. */
class BucketFilesTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);
  @AutoClose private static final S3Server S3 = S3Server.inScratchFolder();

  private static final String FROM = "2026-01-01T00:00:00Z";
  private static final String TO = "2026-02-01T00:00:00Z";
  private static final String HEADER = "borrower,id,at,amount\n";

  private static Cli cli;
  private static Path scratch;

  @BeforeAll
  static void define(@TempDir Path temporary) {
    scratch = temporary;
    cli = CLUSTER.cli().with("TMPDIR", scratch.toString());
    S3.environment().forEach((name, value) -> cli = cli.with(name, value));
    cli.text(
        "apply",
        cli.write(
            "definitions.yaml",
            """
            sources:
              - {name: payments, team: cards, entity: borrower, id: id, time: at, origin: %s,
                 complete_from: %s, watermark: caught_up, fields: {amount: long, region: string}}
            views:
              - {name: paid, version: 1, team: cards, source: payments,
                 features: {north: {agg: sum, of: amount, where: "region == 'north'"}}}
            """
                .formatted(FROM, TO)));
  }

  @AfterEach
  void nothingIsLeftBehind() {
    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void aPartitionedFolderIsImportedAndItsTrainingSetWritten() {
    S3.put("tx/region=north/part 0.csv", HEADER + "1,1,2026-01-05T00:00:00Z,100\n");
    S3.put("tx/region=north/part-1.csv", HEADER + "1,2,2026-01-06T00:00:00Z,20\n");
    S3.put("tx/region=south/part-0.csv", HEADER + "1,3,2026-01-07T00:00:00Z,3\n");
    S3.put("tx/_SUCCESS", "");
    S3.put("tx-old/region=north/part-0.csv", HEADER + "1,4,2026-01-07T00:00:00Z,9000\n");
    S3.put("labels.csv", "borrower,event_time\n1,2026-01-20T00:00:00Z\n");

    cli.text(
        "import", "payments", S3.url("tx"), "--from", FROM, "--to", TO, "--available-after", "1m");
    cli.text(
        "training-set",
        S3.url("labels.csv"),
        "--features",
        "x=paid@v1:north",
        "--out",
        S3.url("sets/a.csv"));

    assertThat(S3.text("sets/a.csv")).contains("1,2026-01-20T00:00:00.000000Z,120,");
    cli.text("export", "payments", "--out", S3.url("out"));
    assertThat(S3.text("out/_SUCCESS")).contains("\"rows\":3");
    assertThat(cli.refusal("export", "payments", "--out", S3.url("out"))).contains("is not empty");
    assertThat(cli.text("loads", "show", 1)).contains(S3.url("tx/region=south/part-0.csv"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          delta/d=1/a.parquet   | delta/_delta_log/0.json       | delta/d=1         | s3://furrow/delta is a Delta Lake table
          ice/data/a.parquet    | ice/metadata/1.metadata.json  | ice/data/a.parquet | s3://furrow/ice is an Iceberg table
          busy/a.csv            | busy/_temporary/0/b.csv       | busy              | has not finished
          sink/d=1/a.csv        | sink/_spark_metadata/0        | sink/d=1          | has not committed it
          bad/a.csv             | bad/_SUCCESS                  | bad/              | s3://furrow/bad/a.csv
          some/a.csv            | some/_SUCCESS                 | some/a            | does not exist
          """)
  void whatAFolderWouldRefuseIsRefused(String file, String marker, String named, String cause) {
    S3.put(file, HEADER + "1,1,yesterday,5\n");
    S3.put(marker, "v1");

    assertThat(cli.refusal("patch", "payments", S3.url(named)))
        .contains(cause)
        .doesNotContain(scratch.toString());
  }

  @Test
  void aRefusedCredentialOrAFailedSetWritesNothing() {
    Path labels = cli.write("early.csv", "borrower,event_time\n1,never\n");
    Object[] command = {
      "training-set", labels, "--features", "paid@v1:north", "--out", S3.url("failed/a.csv")
    };

    assertThat(cli.with("AWS_SECRET_ACCESS_KEY", "wrong").refusal(command))
        .contains("s3://furrow/failed/a.csv", "credentials");
    assertThat(cli.refusal(command)).contains("never");
    assertThat(S3.keys("failed/")).isEmpty();
    assertThat(cli.refusal("patch", "payments", "gs://lake/tx")).contains("s3://BUCKET/KEY");
  }
}
