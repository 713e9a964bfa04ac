package dev.furrow.spark;

import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.udf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.ReadRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.util.ArrayBasedMapData;
import org.apache.spark.sql.catalyst.util.GenericArrayData;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real Spark, with two tries for each task, against three real nodes. */
class SparkWriterTest {
  private static final int ROWS = 600_000;
  private static final AtomicInteger FAILURES = new AtomicInteger();

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static FurrowClient client;
  private static SparkSession spark;

  @BeforeAll
  static void start() {
    cluster =
        LocalCluster.start(folder, LocalCluster.Options.defaults().jvmOptions(List.of("-Xmx1g")));
    client = FurrowClient.connect(String.join(",", cluster.urls()), cluster.token());
    client.apply(
        Map.of(
            "views.yaml",
            """
            views:
              - {name: bureau, version: 1, team: risk, entity: borrower, time: at, feed: batch, max_lag: 36500d,
                 features: {debt: decimal(2), band: string}}
            """));
    spark =
        SparkSession.builder()
            .master("local[2,2]")
            .config("spark.ui.enabled", false)
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.log.level", "OFF")
            .config("spark.sql.shuffle.partitions", 2)
            .getOrCreate();
  }

  @AfterAll
  static void stop() {
    cluster.stop();
    client.close();
    spark.stop();
  }

  @Test
  void aTaskThatFailsAndIsRetriedLeavesOnlyItsSecondAttemptsRows() {
    // The first attempt of the last task gives the shuffle other borrowers, then dies.
    UDF1<Long, Long> borrower =
        id -> {
          boolean doomed =
              TaskContext.get().partitionId() == 1 && TaskContext.get().attemptNumber() == 0;
          if (doomed && id == ROWS - 1) {
            FAILURES.incrementAndGet();
            throw new IllegalStateException("planted failure");
          }
          return doomed ? id + ROWS : id;
        };
    spark.udf().register("borrower_of", udf(borrower, DataTypes.LongType));

    write(
        rows("borrower_of(id)", "cast(id / 100 as decimal(12, 2))", "2026-03-01"),
        "2026-03-01",
        "2026-03-02");

    JsonNode load = client.get("/v1/loads/" + newestLoad().get("id"));
    assertThat(FAILURES).hasValue(1);
    assertThat(load.get("status").asString()).isEqualTo("published");
    assertThat(load.at("/report/added").asInt()).isEqualTo(ROWS);
    assertThat(debtOf(ROWS - 1)).hasToString("5999.99");
    assertThat(debtOf(2 * ROWS - 1000).isNull()).isTrue();
  }

  @Test
  void aColumnThatMayMarkDeletionsIsRefused() {
    Dataset<Row> rows = rows("id", "1.5", "2026-03-01");

    Map.of("op", "'d'", "meta", "named_struct('__op', 'd')")
        .forEach(
            (name, value) ->
                assertThatThrownBy(
                        () ->
                            write(
                                rows.selectExpr("*", value + " AS " + name),
                                "2026-03-01",
                                "2026-03-02"))
                    .hasStackTraceContaining("op' may say that a row is deleted"));
    Dataset<Row> worded = rows.selectExpr("*", "'DELETE' AS action");
    assertThatThrownBy(() -> write(worded, "2026-03-01", "2026-03-02"))
        .hasStackTraceContaining("'action' (with a value such as delete) may say");
  }

  @Test
  void aWordOfDeletionIsFoundInBytesStructsAndMaps() {
    for (String shape :
        List.of("binary('%s')", "named_struct('a', named_struct('b', '%s  '))", "map(1, '%s')")) {
      String[] row = {"-3 as borrower", "5.0 as debt", "'A' as band", shape + " as meta"};
      patch(Stream.of(row).map(one -> one.formatted("insert")).toArray(String[]::new));
      assertThatThrownBy(
              () ->
                  patch(Stream.of(row).map(one -> one.formatted("DELETE")).toArray(String[]::new)))
          .hasStackTraceContaining("'meta' (with a value such as delete) may say");
    }
  }

  @Test
  void aCollatedTextIsAText() {
    String band = "'A' COLLATE UTF8_LCASE as band";
    String action = "'%s' COLLATE UTF8_LCASE as action";

    patch("-2 as borrower", "5.0 as debt", band, action.formatted("insert"));
    assertThatThrownBy(
            () -> patch("-2 as borrower", "7.0 as debt", band, action.formatted("DELETE")))
        .hasStackTraceContaining("'action' (with a value such as delete) may say");
    assertThat(debtOf(-2).asInt()).isEqualTo(5);
  }

  @Test
  void aFieldThatIsAddedDuringTheShuffleIsRead() {
    String view =
        "views: [{name: grown, version: 1, team: risk, entity: borrower, time: at, feed: batch, max_lag: 36500d, features: %s}]";
    client.apply(Map.of("grown.yaml", view.formatted("{band: string}")));
    UDF1<Long, Long> applying =
        id -> {
          String grown = view.formatted("{band: string, debt: long}, optional: [debt]");
          client.apply(Map.of("grown.yaml", grown));
          return id;
        };
    spark.udf().register("applying", udf(applying, DataTypes.LongType));

    writer(rows("applying(id)", "9000", "2026-03-01").where("id = 1"), "2026-03-01", "2026-03-02")
        .option("target", "grown@v1")
        .save();

    JsonNode stored = client.post("/v1/history", Map.of("entity", 1, "target", "grown@v1"));
    assertThat(stored.at("/rows/0/values/debt").asInt()).isEqualTo(9_000);
  }

  @Test
  void aFlagInAStructBesideFlattenedColumnsIsRefused() {
    TableSchema table =
        Json.MAPPER
            .treeToValue(client.get("/v1/tables/bureau@v1").get("schema"), TableSchema.class)
            .withPaths(Map.of("debt", "payload.debt"));
    StructType frame =
        StructType.fromDDL(
            "borrower long, `payload.debt` double, band string, at timestamp, payload struct<__deleted: boolean>");

    assertThatThrownBy(() -> new RowConverter(table, false, frame))
        .hasMessageContaining("payload may mark deletions");

    UTF8String flag = UTF8String.fromString("__deleted");
    GenericArrayData keys = new GenericArrayData(new Object[] {flag});
    Map.of(
            "string",
            UTF8String.fromString("{'__deleted': true}"),
            "map<string,string>",
            new ArrayBasedMapData(keys, keys))
        .forEach(
            (type, payload) -> {
              RowConverter rows =
                  new RowConverter(
                      table,
                      false,
                      StructType.fromDDL(
                          "borrower long, `payload.debt` double, at timestamp, payload " + type));

              assertThatThrownBy(
                      () ->
                          rows.convert(
                              new GenericInternalRow(
                                  new Object[] {
                                    1L, 5.0, Times.parse("2026-03-02T10:00:00Z"), payload
                                  })))
                  .hasMessageContaining("payload may mark deletions");
            });
  }

  @Test
  void aWriterThatIsAbortedHasStagedNothing() throws IOException {
    TimeRange day =
        new TimeRange(Times.parse("2026-02-10T00:00:00Z"), Times.parse("2026-02-11T00:00:00Z"));
    long id = client.begin(LoadRequest.load("bureau@v1", day)).id();
    Settings settings =
        new Settings(Map.of("url", String.join(",", cluster.urls()), "token", cluster.token()));
    byte[] schema = Json.bytes(client.get("/v1/tables/bureau@v1").get("schema"));
    byte[] omissible = Json.bytes(client.get("/v1/tables/bureau@v1").get("omissible"));
    StructType columns =
        StructType.fromDDL("borrower long, debt double, band string, at timestamp");
    UTF8String band = UTF8String.fromString("A".repeat(1_000));

    try (var writer =
        new TaskWriter.Factory(settings, id, schema, omissible, columns).createWriter(0, 0)) {
      // Several chunks of them.
      for (long borrower = 0; borrower < 15_000; borrower++) {
        writer.write(new GenericInternalRow(new Object[] {borrower, 1.0, band, day.from()}));
      }
      writer.abort();
    }

    client.post("/v1/loads/" + id + "/publish", Map.of("rows", 0, "allow_empty", true));
    assertThat(client.get("/v1/loads/" + id).get("status").asString()).isEqualTo("published");
  }

  @Test
  void rowsThatRepeatAcrossPartitionsCountOnce() {
    write(eachRowTwice("id", "2026-02-20"), "2026-02-20", "2026-02-21");

    assertThat(client.get("/v1/loads/" + newestLoad().get("id")).at("/report/added").asInt())
        .isEqualTo(10);
  }

  @Test
  void aFramesRepeatedRowsLeaveNoRoomForADeadAttempts() {
    // As many as the frame has repeats, which no count of the rows read could show.
    List<?> leftovers =
        IntStream.range(100, 110)
            .mapToObj(
                key ->
                    Map.of("borrower", key, "debt", 1, "band", "A", "at", "2026-02-21T12:00:00Z"))
            .toList();
    UDF1<Long, Long> diesOnce =
        id -> {
          if (id == 0 && TaskContext.get().attemptNumber() == 0) {
            client.load(newestLoad().get("id").asLong()).stage(Body.json(leftovers));
            throw new IllegalStateException("planted failure");
          }
          return id;
        };
    spark.udf().register("dies_once", udf(diesOnce, DataTypes.LongType));
    Dataset<Row> rows = eachRowTwice("dies_once(id)", "2026-02-21");

    // So that the load begins before the frame is computed.
    spark.conf().set("spark.sql.adaptive.enabled", false);
    try {
      assertThatThrownBy(() -> write(rows, "2026-02-21", "2026-02-22"))
          .hasStackTraceContaining("should have 10 rows, and has 20")
          .hasStackTraceContaining("The job abandons this load");
    } finally {
      spark.conf().unset("spark.sql.adaptive.enabled");
    }
    assertThat(newestLoad().get("status").asString()).isEqualTo("abandoned");
  }

  @Test
  void anOptionOfAnotherKindIsRefused() {
    Dataset<Row> rows = eachRowTwice("id", "2026-02-22");

    assertThatThrownBy(writer(rows, "2026-02-22", "2026-02-23").option("kind", "patch")::save)
        .hasStackTraceContaining("the option from is not for the kind patch");
    assertThatThrownBy(
            writer(rows, "2026-02-22", "2026-02-23").option("available_after", "1m")::save)
        .hasStackTraceContaining("the option available_after is not for the kind load");
  }

  @Test
  void aJobThatFailsPublishesNothingAndNamesTheCause() {
    Dataset<Row> rows = rows("id", "if(id = " + (ROWS - 1) + ", 0.125, 1.0)", "2026-02-28");

    assertThatThrownBy(() -> write(rows, "2026-02-28", "2026-03-01"))
        .hasStackTraceContaining("field 'debt'");
    assertThat(newestLoad().get("status").asString()).isEqualTo("abandoned");
  }

  @Test
  void aFrameWithoutAColumnDoesNotEraseItAndNaNIsNull() {
    patch("-1 as borrower", "5.0 as debt", "'A' as band");

    assertThatThrownBy(() -> patch("-1 as borrower", "7.0 as debt"))
        .hasStackTraceContaining("does not name 'band'");
    assertThat(debtOf(-1).asInt()).isEqualTo(5);

    patch("-1 as BORROWER", "double('NaN') as debt", "null as band");
    assertThat(debtOf(-1).isNull()).isTrue();
  }

  @Test
  void aKeyThatAFloatHasRoundedIsRefused() {
    assertThatThrownBy(() -> patch("float(123456789) as borrower", "1.0 as debt"))
        .hasStackTraceContaining("is a 32-bit float");
  }

  @Test
  void textInAnotherEncodingIsRefusedInKeysAndValues() {
    String latin1 = "string(X'4EF6EB6C')";

    assertThatThrownBy(() -> patch(latin1 + " as borrower", "1.0 as debt", "'A' as band"))
        .hasStackTraceContaining("field 'borrower': the text is not UTF-8");
    assertThatThrownBy(() -> patch("'Noël' as borrower", "1.0 as debt", latin1 + " as band"))
        .hasStackTraceContaining("field 'band': the text is not UTF-8");
  }

  @Test
  void anEmptyLoadMustBeAskedFor() {
    DataFrameWriter<Row> nothing =
        writer(rows("id", "1.0", "2026-02-27").where("debt > 1"), "2026-02-27", "2026-02-28");

    assertThatThrownBy(nothing::save).hasStackTraceContaining("no rows");
    nothing.option("allow_empty", true).save();
    assertThat(newestLoad().get("status").asString()).isEqualTo("published");
  }

  private static void patch(String... columns) {
    Dataset<Row> row =
        spark
            .range(1)
            .selectExpr(columns)
            .withColumn("at", expr("timestamp'2026-03-04T12:00:00Z'"));
    writer(row).option("kind", "patch").save();
  }

  private static Dataset<Row> rows(String borrower, String debt, String day) {
    return spark
        .range(0, ROWS, 1, 2)
        .selectExpr(
            borrower + " as borrower",
            debt + " as debt",
            "'band ' || id % 7 as band",
            "timestamp'" + day + "T12:00:00Z' as at");
  }

  private static Dataset<Row> eachRowTwice(String number, String day) {
    return spark
        .range(0, 20, 1, 2)
        .selectExpr(
            number + " % 10 div 2 as borrower",
            "1.0 as debt",
            "'A' as band",
            "timestampadd(hour, id % 2, timestamp'" + day + "T12:00:00Z') as at");
  }

  private static void write(Dataset<Row> rows, String from, String to) {
    writer(rows, from, to).save();
  }

  private static DataFrameWriter<Row> writer(Dataset<Row> rows, String from, String to) {
    return writer(rows).option("from", from + "T00:00:00Z").option("to", to + "T00:00:00Z");
  }

  private static DataFrameWriter<Row> writer(Dataset<Row> rows) {
    return rows.write()
        .format("furrow")
        .mode("append")
        .option("url", String.join(",", cluster.urls()))
        .option("token", cluster.token())
        .option("target", "bureau@v1");
  }

  private static JsonNode newestLoad() {
    return client.get("/v1/loads").get("loads").get(0);
  }

  private static JsonNode debtOf(long borrower) {
    return client
        .read(ReadRequest.of(EntityKey.of(borrower), List.of("bureau@v1:debt")))
        .values()
        .get(0)
        .value();
  }
}
