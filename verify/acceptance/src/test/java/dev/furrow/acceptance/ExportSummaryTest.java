package dev.furrow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** An export's summary says what is gone or late. */
class ExportSummaryTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  private static final long NOW = Times.wallClock();
  private static final String CURRENT = "watermark: caught_up";
  private static final String PAYER = "payer: {type: string, key_of: NAME_shop}";

  private static Owner owner;
  @AutoClose private static FurrowClient client;

  @BeforeAll
  static void connect() {
    owner = Owner.of(CLUSTER);
    client = owner.client();
  }

  @Test
  void aWholeTableLacksNothing() {
    JsonNode summary = export("whole", fill("whole"));

    assertThat(summary.get("rows").asInt()).isEqualTo(3);
    for (String list : List.of("gaps", "uncovered", "withheld", "late")) {
      assertThat(summary.required(list)).isEmpty();
    }
    for (String count : List.of("rejects", "erasures", "erased_keys", "lag_ms")) {
      assertThat(summary.required(count).asInt()).isZero();
    }
    assertThat(summary.propertyNames()).doesNotContain("horizon", "uncovered_fields", "restore");
  }

  @Test
  void aRetentionShowsAsTheHorizon() {
    long asOf = fill("kept");
    define("kept", CURRENT + ", retention: 60d", PAYER);

    JsonNode summary = export("kept", asOf);
    assertThat(summary.get("rows").asInt()).isEqualTo(2);
    assertThat(Times.parse(summary.required("horizon").asString()))
        .isBetween(NOW - 200 * Times.DAY, NOW - 59 * Times.DAY);
  }

  @Test
  void erasuresSinceTheInstantAreCountedAndSoAreTheKeysThatAPurgeTakes() {
    long asOf = fill("erased");
    long other = fill("other");
    for (String shop : List.of("b", "d")) {
      CLUSTER.cli().text("erase", "erased_shop", shop, "--reason", "asked");
    }
    await()
        .atMost(Duration.ofMinutes(3))
        .until(
            () -> {
              client.post("/v1/nightly", Map.of());
              return client.get("/v1/erasures").findValuesAsString("state").stream()
                  .allMatch("purged"::equals);
            });

    assertThat(counts(export("erased", asOf))).containsExactly(2, 2, 1);
    assertThat(counts(export("erased", Times.NEVER))).containsExactly(2, 0, 0);
    assertThat(counts(export("other", other))).containsExactly(3, 0, 0);
  }

  private static List<Integer> counts(JsonNode summary) {
    return List.of("rows", "erasures", "erased_keys").stream()
        .map(name -> summary.required(name).asInt())
        .toList();
  }

  @Test
  void timesThatTheStreamHasNotReachedAreLate() {
    define("behind", "watermark: {producers: [bank]}", PAYER);
    String reached = Times.format(NOW - 2 * Times.DAY);
    String end = Times.format(NOW - Times.DAY);
    CLUSTER.cli().text("heartbeat", "behind", "--time", reached, "--producer", "bank");

    JsonNode summary = export("behind", Times.NEVER, "--to", end);
    assertThat(summary.required("watermark").asString()).isEqualTo(reached);
    assertThat(summary.required("lag_ms").asLong()).isGreaterThan(Times.DAY / Times.MILLISECOND);
    assertThat(summary.get("late")).hasToString("[{\"from\":\"%s\",\"to\":\"%s\"}]", reached, end);
    assertThat(export("behind", Times.NEVER).at("/late/0/from").asString()).isEqualTo(reached);
    assertThat(export("behind", Times.NEVER, "--to", reached).required("late")).isEmpty();
  }

  @Test
  void theTimesBeforeAFieldWasAddedAreListed() {
    fill("grown");
    define("grown", CURRENT, PAYER + ", fee: long");

    JsonNode lacking = export("grown", Times.NEVER).required("uncovered_fields");
    assertThat(lacking.propertyNames()).containsExactly("fee");
    assertThat(Times.parse(lacking.at("/fee/0/to").asString())).isGreaterThan(NOW);
  }

  @Test
  void noSourceTakesTheNameOfTheDecisionLog() {
    assertThatThrownBy(() -> define("decisions", CURRENT, PAYER))
        .hasMessageContaining("decision log");
    assertThat(export("log:decisions", Times.NEVER).get("rows").asInt()).isZero();
  }

  @Test
  void aCursorOfNullIsBadInput() {
    JsonNode outline = client.post("/v1/exports", Map.of("target", "decisions"));
    Map<String, ?> page =
        Map.of(
            "target", "decisions",
            "as_of", outline.get("as_of"),
            "fields", outline.get("fields"),
            "cursor", Base64.getUrlEncoder().encodeToString("null".getBytes(UTF_8)));

    assertThatThrownBy(() -> client.post("/v1/exports/rows", page))
        .hasMessageContaining("cursor must be");
  }

  private static void define(String name, String settings, String fields) {
    owner.apply(
        """
        sources:
          - {name: NAME, team: cards, entity: NAME_shop, id: id, time: dated, origin: 2020-01-01T00:00:00Z,
             complete_from: 2020-01-01T00:00:00Z, %s, fields: {%s}}
        """
            .formatted(settings, fields)
            .replace("NAME", name));
  }

  /** Returns when its three rows were accepted. */
  private static long fill(String name) {
    define(name, CURRENT, PAYER);
    List<?> rows =
        List.of(row(name, "a", 200, "x"), row(name, "b", 2, "y"), row(name, "c", 1, "d"));
    return client.write(name, Body.json(rows)).acceptedAt();
  }

  private static Map<String, ?> row(String table, String shop, int daysAgo, String payer) {
    String dated = Times.format(NOW - daysAgo * Times.DAY);
    return Map.of(table + "_shop", shop, "id", 1, "dated", dated, "payer", payer);
  }

  private static JsonNode export(String target, long asOf, String... options) {
    List<Object> words = new ArrayList<>(List.of("export", target, "--out", UUID.randomUUID()));
    if (asOf != Times.NEVER) {
      words.addAll(List.of("--as-of", Times.format(asOf)));
    }
    words.addAll(List.of(options));
    return CLUSTER.cli().json(words.toArray());
  }
}
