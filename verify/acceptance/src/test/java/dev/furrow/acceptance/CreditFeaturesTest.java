package dev.furrow.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Reads and training rows of random histories equal SQL's, around month ends and changes of the
 * clocks.
 */
class CreditFeaturesTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final String FROM = "2023-06-01T00:00:00Z";
  private static final String TO = "2024-12-01T00:00:00Z";
  private static final int BORROWERS = 3;

  private static final String DEFINITIONS =
      """
      sources:
        - {name: NAME, team: cards, entity: borrower, id: id, time: dated, time_zone: ZONE, origin: FROM,
           complete_from: TO, watermark: caught_up, fields: {loan: string, status: string, balance: decimal(2)}}
      views:
        - {name: NAME_v, version: 1, team: cards, source: NAME, features: {
            exposure: {agg: sum, of: balance, latest_per: loan, where: "status == 'open'"},
            kinds: {agg: count_distinct, of: status, latest_per: loan, window: month},
            worst: {agg: max, of: balance, latest_per: loan, window: 1mo, align: month},
            quarter: {agg: sum, of: balance, window: 3mo, align: month},
            so_far: {agg: count, window: month},
            trend: {agg: slope, of: balance, window: month}}}
        - {name: NAME_d, version: 1, team: cards, uses: {x: {ref: 'NAME_v@v1:so_far', ago: 1mo}},
           features: {before: {expr: x}}}
      """;

  private static final String LATEST =
      "(SELECT * FROM events e WHERE e.borrower = l.borrower AND loan IS NOT NULL AND %s"
          + " QUALIFY row_number() OVER (PARTITION BY loan ORDER BY dated DESC, id DESC) = 1)";

  /** A feature, and a query of its value for the label {@code l}. */
  private record Twin(String ref, String sql) {}

  private static final List<Twin> TWINS =
      List.of(
          new Twin(
              "_v@v1:exposure",
              "coalesce(sum(balance), 0) FROM "
                  + LATEST.formatted("dated <= t")
                  + " WHERE status = 'open'"),
          new Twin("_v@v1:kinds", "count(DISTINCT status) FROM " + LATEST.formatted(soFar("t"))),
          new Twin("_v@v1:worst", "max(balance) FROM " + LATEST.formatted(wholeMonths(1))),
          new Twin("_v@v1:quarter", "coalesce(sum(balance), 0)" + where(wholeMonths(3))),
          new Twin("_v@v1:so_far", "count(*)" + where(soFar("t"))),
          new Twin("_v@v1:so_far ago 1mo", "count(*)" + where(soFar("t - INTERVAL 1 MONTH"))),
          new Twin(
              "_d@v1:before ago 1mo",
              "count(*)" + where(soFar("t - INTERVAL 1 MONTH - INTERVAL 1 MONTH"))),
          new Twin(
              "_v@v1:trend",
              "CASE WHEN count(DISTINCT dated) > 1 THEN regr_slope(balance, (epoch_us(dated) - epoch_us(t)) / 86400e6) END"
                  + where("balance IS NOT NULL AND " + soFar("t"))));

  private static String where(String condition) {
    return " FROM events e WHERE e.borrower = l.borrower AND " + condition;
  }

  private static String soFar(String time) {
    return "dated BETWEEN date_trunc('month', %1$s) AND %1$s".formatted(time);
  }

  private static String wholeMonths(int count) {
    return "dated >= date_trunc('month', t) - INTERVAL %d MONTH AND dated < date_trunc('month', t)"
        .formatted(count);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Europe/Prague", "Australia/Sydney", "America/Los_Angeles"})
  void everyValueEqualsSqls(String zone) throws SQLException {
    Random random = new Random(zone.hashCode());
    String name = zone.replaceAll(".*/", "").toLowerCase(Locale.ROOT);
    Cli cli = CLUSTER.cli();
    StringBuilder events = new StringBuilder("borrower,id,dated,loan,status,balance\n");
    for (int id = 0; id < 1_500; id++) {
      events.append(
          "%d,%d,%s,%s,%s,%s\n"
              .formatted(
                  random.nextInt(BORROWERS),
                  id,
                  nearAMonthsStart(random, zone),
                  random.nextInt(20) == 0 ? "" : "loan" + random.nextInt(9),
                  List.of("open", "open", "late", "closed").get(random.nextInt(4)),
                  random.nextInt(20) == 0 ? "" : BigDecimal.valueOf(random.nextInt(900_000), 2)));
    }
    StringBuilder labels = new StringBuilder("borrower,event_time\n");
    for (int row = 0; row < 150; row++) {
      labels.append(random.nextInt(BORROWERS) + "," + nearAMonthsStart(random, zone) + "\n");
    }
    Path eventFile = cli.write(name + ".csv", events.toString());
    Path labelFile = cli.write(name + "-labels.csv", labels.toString());
    Path trained = labelFile.resolveSibling(name + ".parquet");
    List<String> refs = TWINS.stream().map(twin -> name + twin.ref).toList();

    try (FurrowClient client =
            FurrowClient.connect(CLUSTER.nodes().urls().getFirst(), CLUSTER.nodes().token());
        Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      client.apply(
          Map.of(
              name,
              DEFINITIONS
                  .replace("NAME", name)
                  .replace("ZONE", zone)
                  .replace("FROM", FROM)
                  .replace("TO", TO)));
      cli.text("import", name, eventFile, "--from", FROM, "--to", TO, "--available-after", "0");
      cli.text("training-set", labelFile, "--features", String.join(",", refs), "--out", trained);

      sql.execute("SET TimeZone = '%s'".formatted(zone));
      sql.execute(
          "CREATE TABLE events AS SELECT * REPLACE (balance::DECIMAL(12, 2) AS balance) FROM '%s'"
              .formatted(eventFile));
      ResultSet rows =
          sql.executeQuery(
              "SELECT borrower, epoch_us(t), %s, %s FROM (SELECT *, event_time::TIMESTAMPTZ AS t FROM '%s') l"
                  .formatted(
                      TWINS.stream()
                          .map(twin -> "(SELECT " + twin.sql + ")::DOUBLE")
                          .collect(joining(", ")),
                      refs.stream().map(ref -> '"' + ref + "\"::DOUBLE").collect(joining(", ")),
                      trained));
      int count = 0;
      for (; rows.next(); count++) {
        long time = rows.getLong(2);
        Reading reading =
            client.read(ReadRequest.of(EntityKey.of(rows.getLong(1)), refs).withEventTime(time));
        for (int i = 0; i < refs.size(); i++) {
          Double expected = (Double) rows.getObject(3 + i);
          JsonNode value = reading.values().get(i).value();
          Double read = value.isNull() ? null : value.asDouble();
          String what = refs.get(i) + " at " + Times.format(time);
          assertThat(rows.getObject(3 + refs.size() + i)).as(what).isEqualTo(read);
          if (expected != null && refs.get(i).endsWith("trend")) { // SQL's is not exact.
            assertThat(read).as(what).isCloseTo(expected, withinPercentage(1e-4));
          } else {
            assertThat(read).as(what).isEqualTo(expected);
          }
        }
      }
      assertThat(count).isEqualTo(150);
    }
  }

  /** From November 2023 on, which takes in a leap day and three changes of the clocks. */
  private static Instant nearAMonthsStart(Random random, String zone) {
    Instant start =
        LocalDate.of(2023, 11, 1)
            .plusMonths(random.nextInt(13))
            .atStartOfDay(ZoneId.of(zone))
            .toInstant();
    return switch (random.nextInt(5)) {
      case 0 -> start;
      case 1 -> start.minusNanos(1_000);
      case 2 -> start.plus(Duration.ofHours(6L * random.nextInt(-12, 4)));
      default -> start.plus(Duration.ofHours(6L * random.nextInt(-60, 60)));
    };
  }
}
