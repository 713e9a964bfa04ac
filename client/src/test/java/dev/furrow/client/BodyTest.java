package dev.furrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.testing.KnownBug;
import java.sql.Date;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BodyTest {
  private record Payment(int borrowerId, @Nullable Long amount) {}

  @Test
  void aRecordsNullIsSentAsANull() {
    assertThat(json(new Payment(7, null))).isEqualTo("[{\"borrower_id\":7,\"amount\":null}]");
  }

  /** The node checks only the floats that the media type lists. */
  @Test
  @KnownBug(failsWith = "a rounded key among many larger floats")
  void everyFloatOfAWideRowIsListed() {
    Map<String, Float> row = new HashMap<>(Map.of("borrower_id", 1.2345679E8f));
    IntStream.range(0, 300).forEach(i -> row.put("column_" + i, 1e9f));

    assertThat(Body.json(row).contentType())
        .as("a rounded key among many larger floats")
        .contains("borrower_id");
  }

  @Test
  void aRecordCanRetract() {
    record Retraction(int borrowerId, boolean _deleted, boolean __deleted) {}

    assertThat(json(new Retraction(7, true, false)))
        .contains("\"_deleted\":true", "\"__deleted\":false", "borrower_id");
  }

  @Test
  void aReceiptNamesTheFieldsThatWereIgnored() {
    String answer = "{\"accepted_at\": \"2026-03-14T09:30:22Z\", \"rows\": 1%s}";
    Receipt plain = Json.MAPPER.readValue(answer.formatted(""), Receipt.class);
    Receipt noted =
        Json.MAPPER.readValue(
            answer.formatted(", \"undeclared_fields\": [\"fees30d\"]"), Receipt.class);

    assertThat(plain.plus(noted).plus(noted).undeclaredFields()).containsExactly("fees30d");
  }

  @Test
  void jdbcTimesKeepTheirMeaning() {
    String time = "2026-03-14T09:30:22.123456Z";

    assertThat(json(Timestamp.from(Instant.parse(time)), Date.valueOf("2026-03-14")))
        .isEqualTo("[\"%s\",\"2026-03-14\"]", time);
  }

  @Test
  void rowsThatArePostedKeepTheirNulls() {
    Payment row = new Payment(7, null);
    for (Object rows : List.of(row, List.of(row))) {
      assertThat(Body.forPath("/v1/sources/payments/events", rows).bytes())
          .asString(UTF_8)
          .contains("\"amount\":null");
    }
  }

  @Test
  void aScoresInputsKeepJdbcTimesToo() {
    String time = "2026-03-14T09:30:22.123456Z";
    ScoreRequest request =
        ScoreRequest.of("risk", EntityKey.of(7))
            .withInputs(Map.of("applied", Timestamp.from(Instant.parse(time))));

    assertThat(Request.score(request).body().bytes()).asString(UTF_8).contains(time);
  }

  @Test
  void aCallersEnumIsNotRenamed() {
    ScoreRequest request =
        ScoreRequest.of("risk", EntityKey.of(7)).withInputs(Map.of("day", DayOfWeek.MONDAY));

    assertThatThrownBy(() -> json(Map.of("day", DayOfWeek.MONDAY)))
        .isInstanceOf(FurrowException.class)
        .hasMessageContaining("name()");
    assertThatThrownBy(() -> Request.score(request)).isInstanceOf(FurrowException.class);
    assertThat(json(Reading.Status.NOT_AVAILABLE)).isEqualTo("[\"not_available\"]");
  }

  private static String json(Object... rows) {
    return new String(Body.json(List.of(rows)).bytes(), UTF_8);
  }
}
