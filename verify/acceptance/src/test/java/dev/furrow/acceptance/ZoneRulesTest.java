package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.core.LocalDays;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A node runs on a Java that knows of a new law, and then on its old one again. */
class ZoneRulesTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Here London's and Dublin's clocks have been an hour behind UTC since 2020. */
  public static final class LaterJava extends ZoneRulesProvider {
    @Override
    protected Set<String> provideZoneIds() {
      return Set.of("Europe/London", "Europe/Dublin", "UTC", "Etc/UTC", "GMT");
    }

    @Override
    protected ZoneRules provideRules(String zone, boolean forCaching) {
      if (!zone.startsWith("Europe/")) {
        return ZoneOffset.UTC.getRules();
      }
      var law =
          ZoneOffsetTransition.of(
              LocalDate.of(2020, 1, 1).atTime(2, 0), ZoneOffset.UTC, ZoneOffset.ofHours(-1));
      return ZoneRules.of(ZoneOffset.UTC, ZoneOffset.UTC, List.of(), List.of(law), List.of());
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String zone) {
      return new TreeMap<>(Map.of("2999a", provideRules(zone, false)));
    }
  }

  @Test
  void aLaterJavasLawCountsFromThenOnForWindowsAndForRows(@TempDir Path folder)
      throws URISyntaxException {
    try (var client =
        FurrowClient.connect(CLUSTER.nodes().urls().getFirst(), CLUSTER.nodes().token())) {
      define(client, "ledger");
      String before = load(client, "ledger", "2026-02-01T00:00:00Z");
      awaitText(client, "/v1/catalog", "calendar");
      new Owner(client)
          .apply(
              "sources: [{name: uncounted, team: cards, entity: borrower, id: id, time: at, time_zone: Europe/Dublin, watermark: caught_up}]");
      new Owner(client)
          .apply(
              "sources: [{name: abroad, team: cards, entity: borrower, id: id, time: at, time_format: yyyy-MM-dd HH:mm VV, watermark: caught_up}]");

      Path classes =
          Path.of(LaterJava.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      restart(
          "-Xbootclasspath/a:" + classes,
          "-Duser.timezone=UTC",
          "-Djava.time.zone.DefaultZoneRulesProvider=" + LaterJava.class.getName());
      awaitText(client, "/v1/audit", "to 2999a");
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(
              () -> !calendarOf(client, "uncounted").equals(LocalDays.of("Europe/Dublin").text()));
      awaitText(client, "/v1/tables/abroad", "2999a");
      restart();

      client.write("abroad", rowIn("Etc/UTC"));
      assertThatThrownBy(() -> client.write("abroad", rowIn("Europe/Dublin")))
          .hasMessageContaining("a law of 2999a that this reader's Java lacks");
      assertThat(week(client, "ledger", before)).isEqualTo(7);
      define(client, "newer");
      for (String source : List.of("ledger", "newer")) {
        String loaded = load(client, source, "2026-02-01T01:00:00Z");
        assertThat(week(client, source, loaded)).as("days in a week of " + source).isEqualTo(7);
      }

      Cli cli =
          Cli.in(folder)
              .with("FURROW_URL", CLUSTER.nodes().urls().getFirst().toString())
              .with("FURROW_TOKEN", CLUSTER.nodes().token());
      cli.text("ingest", "uncounted", cli.write("own.csv", "borrower,id,at\n1,1,2026-01-05\n"));
      cli.text(
          "ingest",
          "uncounted",
          cli.write("other.csv", "borrower,id,at\n1,2,2026-01-05\n"),
          "--time-zone",
          "Europe/London");
      assertThat(client.post("/v1/history", Map.of("entity", 1, "target", "uncounted")).get("rows"))
          .as("in a zone that no feature counts, and in one that only the command names")
          .map(row -> Times.parse(row.get("event_time").asString()))
          .containsExactly(
              Times.parse("2026-01-05T01:00:00Z"), Times.parse("2026-01-05T01:00:00Z"));
    }
  }

  private static Body rowIn(String zone) {
    return Body.json(Map.of("borrower", 1, "id", 1, "at", "2026-01-05 10:00 " + zone));
  }

  private static String calendarOf(FurrowClient client, String table) {
    return client.get("/v1/tables/" + table).at("/schema/time_rules/calendar").asString();
  }

  private static void restart(String... jvmOptions) {
    CLUSTER.nodes().kill("n1");
    CLUSTER.nodes().launch("n1", jvmOptions);
    CLUSTER.nodes().startMissing();
  }

  private static void awaitText(FurrowClient client, String path, String text) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> client.get(path).toString().contains(text));
  }

  private static void define(FurrowClient client, String source) {
    new Owner(client)
        .apply(
            """
            sources: [{name: %1$s, team: cards, entity: borrower, id: id, time: day,
                       time_zone: Europe/London, feed: batch, max_lag: 9000d}]
            views: [{name: %1$s_v, version: 1, team: cards, source: %1$s,
                     features: {week: {agg: count, window: 7d, hop: 1d}}}]
            """
                .formatted(source));
  }

  /** One row for each day of January. Returns an instant that has them. */
  private static String load(FurrowClient client, String source, String end) {
    var range = new TimeRange(Times.parse("2026-01-01T00:00:00Z"), Times.parse(end));
    Load load = client.begin(LoadRequest.load(source, range));
    load.stage(
        Body.json(
            LocalDate.of(2026, 1, 1)
                .datesUntil(LocalDate.of(2026, 2, 1))
                .map(day -> Map.of("borrower", 1, "id", 1, "day", day.toString()))
                .toList()));
    return client
        .post("/v1/loads/" + load.id() + "/publish", Map.of("rows", 31, "max_removed", 1))
        .path("accepted_at")
        .asString();
  }

  private static long week(FurrowClient client, String source, String asOf) {
    var query = Map.of("entity", 1, "features", List.of(source + "_v@v1:week"), "as_of", asOf);
    return client.post("/v1/read", query).at("/values/0/value").asLong();
  }
}
