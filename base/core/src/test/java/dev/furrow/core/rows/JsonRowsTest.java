package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.CompositeKey;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonRowsTest {
  static final TableSchema EVENTS =
      TableSchema.source(
          16,
          "events",
          "borrower",
          List.of(
              new Field("type", FieldType.STRING),
              new Field("amount", FieldType.decimal(2)),
              new Field("days", FieldType.LONG),
              new Field("rate", FieldType.DOUBLE),
              new Field("late", FieldType.BOOLEAN),
              new Field("due", FieldType.TIMESTAMP)));

  private final JsonRows json = new JsonRows(new RowReader(EVENTS));

  private static String event(String more) {
    return "{\"borrower\":7,\"event_id\":1,\"event_time\":\"2027-01-01T00:00:00Z\"" + more + "}";
  }

  private RowBatch read(String text) {
    return json.readAll(text.getBytes(UTF_8));
  }

  /** A blank first line leaves all the others to Jackson. */
  @Test
  void flatLinesAreReadAsJacksonReadsThem() {
    List<String> lines =
        List.of(
            event(""),
            event(",\"type\":\"fee\",\"amount\":1.50,\"late\":true") + "\r",
            event(",\"type\":\"é\""),
            event(",\"days\":1.5"),
            event(",\"days\":1,\"days\":2"),
            event(",\"other\":1") + event(""),
            event(",\"days\":1,\"__deleted\":true").replace(":7", ":0"),
            "[" + event("") + "]",
            "{",
            "");
    for (String second : lines) {
      for (String third : lines) {
        String body = String.join("\n", lines.get(1), second, third);
        assertThat(outcome(body)).as(body).isEqualTo(outcome("\n" + body));
      }
    }
  }

  @Test
  void eachRowNamesItsOwnFieldsWhateverCameBefore() {
    List<String> lines =
        List.of(
            event(""),
            event(",\"days\":1"),
            event(",\"days\":1,\"late\":null"),
            event(",\"rate\":1"),
            event(",\"other\":1"),
            event(",\"other\":\"delete\""),
            event(",\"type\":\"é\""),
            event(",\"rate\":1,\"rate\":2"));
    Random random = new Random(1);
    for (int i = 0; i < 500; i++) {
      byte[] line = lines.get(random.nextInt(lines.size())).getBytes(UTF_8);
      assertThat(namesIn(line, json)).isEqualTo(namesIn(line, new JsonRows(new RowReader(EVENTS))));
    }
  }

  private static String namesIn(byte[] line, JsonRows reader) {
    try {
      reader.readOne(line, 0, line.length);
      return reader.named() + " and " + reader.undeclaredInRow();
    } catch (FurrowException e) {
      return e.getMessage();
    }
  }

  private String outcome(String body) {
    try {
      return Arrays.toString(read(body).encode());
    } catch (FurrowException e) {
      return e.getMessage().replaceAll("\\(start marker.*", "");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "\"7\"", "7.0", "\"7.00\"", "0.7e1"})
  void spellingsOfOneNumberAreOneKeyAndOneId(String seven) {
    RowBatch rows =
        read(
            "{\"borrower\":%s,\"event_id\":%s,\"event_time\":\"2027-01-01T00:00:00Z\"}"
                .formatted(seven, seven));
    assertThat(rows.entity(0)).isEqualTo(EntityKey.of(7));
    assertThat(rows.entityHash(0)).isEqualTo(EntityKey.of(7).hash());
    assertThat(rows.hasTextId(0)).isFalse();
    assertThat(rows.numericId(0)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"007", "-0", "+7", "9223372036854775808", "příjem"})
  void otherTextStaysText(String id) {
    RowBatch rows = read(event("").replace("\"event_id\":1", "\"event_id\":\"" + id + "\""));
    assertThat(rows.hasTextId(0)).isTrue();
    assertThat(rows.idText(0)).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Z", "+01:00", "-05:00"})
  void aDeletionDatedByDebeziumsPlaceholderIsRefusedInAnyZone(String zone) {
    String deletion =
        event(",\"__deleted\":true").replace("2027-01-01T00:00:00Z", "1970-01-01T00:00:00" + zone);
    assertThatThrownBy(() -> read(deletion)).hasMessageContaining("is only a placeholder");
  }

  @Test
  void soIsOneOfEntityZeroWhateverItsFieldsUnlessDeletionsAreWhole() {
    String bare = event(",\"__deleted\":true").replace("\"borrower\":7", "\"borrower\":0");
    assertThat(read(bare).isRetraction(0)).isTrue();
    JsonRows trusting = new JsonRows(new RowReader(EVENTS.withWholeDeletions(true)));
    assertThat(trusting.readAll(bare.getBytes(UTF_8)).isRetraction(0)).isTrue();
    assertThatThrownBy(() -> read(bare.replace("}", ",\"type\":\"pending\"}")))
        .hasMessageContaining("whole_deletions: true");
    assertThatThrownBy(() -> read(bare.replace("}", ",\"type\":null,\"days\":null}")))
        .hasMessageContaining("is only a placeholder");
  }

  @Test
  void readsLinesAndArraysAndForgetsThePreviousRow() {
    String full = event(",\"type\":\"\",\"amount\":\"-1.5\",\"days\":3.0,\"late\":true,\"x\":[{}]");
    for (String body :
        List.of("\uFEFF" + full + "\r\n\n" + event(""), "[" + full + "," + event("") + "]")) {
      RowBatch rows = read(body);
      assertThat(rows.size()).isEqualTo(2);
      assertThat(List.of(0, 1, 2, 4))
          .extracting(field -> rows.boxed(field, 0))
          .containsExactly("", new BigDecimal("-1.50"), 3L, true);
      assertThat(List.of(0, 1, 2, 3, 4, 5)).allMatch(field -> rows.isNull(field, 1));
    }
    assertThat(json.undeclared()).containsExactly("x");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          amount | 1.005                | more than 2 decimal places
          amount | "1,50"               | has a comma
          amount | 1e999999999          | out of range
          amount | 92233720368547758.08 | out of range
          amount | true                 | is not a number
          amount | "-"                  | is not a number
          amount | [1]                  | not a single value
          days   | 1.5                  | not a whole number
          rate   | "NaN"                | is not a number
          rate   | NaN                  | not valid JSON
          rate   | 1e309                | out of range
          late   | 2                    | true or false
          type   | "\\ud800"            | not valid Unicode
          due    | "01/02/2027"         | never guessed
          due    | 1800000000           | time_unit
          borrower | 8                  | given twice
          """)
  void errorsNameRowFieldAndCause(String field, String value, String cause) {
    assertThatThrownBy(() -> read(event("") + "\n" + event(",\"" + field + "\":" + value)))
        .isInstanceOf(FurrowException.class)
        .hasMessageStartingWith("row 2: field '" + field + "': ")
        .hasMessageContaining(cause);
  }

  @Test
  void refusesIncompleteAndOversizedInput() {
    assertThatThrownBy(() -> read("{\"borrower\":7}")).hasMessageContaining("'event_id'");
    assertThatThrownBy(() -> read("[" + event(""))).hasMessageContaining("not valid JSON");
    assertThatThrownBy(() -> read("[] []")).hasMessageContaining("nothing may follow");
    assertThatThrownBy(() -> read("7")).hasMessageContaining("JSON object");
    assertThatThrownBy(() -> read(event(",\"type\":\"" + "é".repeat(40_000) + "\"")))
        .hasMessageContaining("over the limit");
    assertThatThrownBy(() -> read(event(",\"x\":" + "[".repeat(10_000))))
        .hasMessageContaining("nesting");
  }

  @Test
  void fastPathsAgreeWithTheLibrary() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      long unscaled = random.nextLong() >> random.nextInt(64);
      BigDecimal amount = BigDecimal.valueOf(unscaled, 2);
      String rate = BigDecimal.valueOf(unscaled, random.nextInt(12)).toPlainString();
      RowBatch rows = read(event(",\"amount\":" + amount + "00,\"rate\":" + rate));
      assertThat(rows.boxed(1, 0)).isEqualTo(amount);
      assertThat(rows.boxed(3, 0)).isEqualTo(Double.parseDouble(rate));
    }
  }

  /** Any other failure makes a topic's reader try the record again, for good. */
  @Test
  void aDamagedRecordIsAlwaysBadInput() {
    TableSchema table =
        TableSchema.view(
            1,
            "rows",
            "e",
            List.of(
                new Field("n", FieldType.decimal(2)),
                new Field("s", FieldType.STRING),
                new Field("t", FieldType.TIMESTAMP)));
    JsonRows rows = new JsonRows(new RowReader(table));
    String whole =
        """
    {"e":7,"event_time":"2027-01-31T09:30:00.5+01:00","n":-1.5e1,"s":"\\u00e9","t":"2027/1/2 3:04 UTC","x":[{}]}""";
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 30_000; i++) {
      byte[] record =
          whole.getBytes(
              Charset.forName(i % 10 == 0 ? "UTF-32" : i % 10 == 1 ? "UTF-16" : "UTF-8"));
      for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
        record[random.nextInt(record.length)] =
            random.nextBoolean()
                ? record[random.nextInt(record.length)]
                : (byte) random.nextInt(256);
      }
      try {
        rows.readOne(
            record, 0, random.nextInt(4) == 0 ? random.nextInt(1, record.length) : record.length);
      } catch (FurrowException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT);
        refused++;
      }
    }
    assertThat(refused).isBetween(10_000, 29_999);
  }

  @Test
  void aRowsTextsAreLimitedTogetherInJsonAndInBinary() {
    List<Field> fields =
        IntStream.rangeClosed(0, 16).mapToObj(n -> new Field("t" + n, FieldType.STRING)).toList();
    TableSchema notes = TableSchema.source(16, "notes", "borrower", fields);
    JsonRows rows = new JsonRows(new RowReader(notes));
    String longest = "x".repeat(RowReader.MAX_TEXT_BYTES);
    String full =
        IntStream.range(0, 16)
            .mapToObj(n -> ",\"t" + n + "\":\"" + longest + "\"")
            .collect(joining());
    Row over = new Row(17).entity(EntityKey.of(7));
    IntStream.rangeClosed(0, 16).forEach(n -> over.setString(n, n < 16 ? longest : "x"));

    RowChecks.requireValid(notes, rows.readAll(event(full).getBytes(UTF_8)));
    assertThatThrownBy(() -> rows.readAll(event(full + ",\"t16\":\"x\"").getBytes(UTF_8)))
        .hasMessageContaining("texts take 1048577 bytes together");
    assertThatThrownBy(
            () -> RowChecks.requireValid(notes, RowBatch.builder(notes).add(over).build()))
        .hasMessageContaining("texts take 1048577 bytes together");
  }

  @Test
  void aCompositeKeyIsTheSameInRowsAndRequestsAndNamesOnePair() {
    List<String> columns = List.of("a", "b");
    JsonRows pairs =
        new JsonRows(
            new RowReader(
                new TableSchema(
                    16,
                    "pairs",
                    "a|b",
                    null,
                    "at",
                    List.of(),
                    TimeRules.STRICT,
                    Duration.ZERO,
                    null,
                    columns,
                    null,
                    null,
                    null)));
    Function<List<String>, EntityKey> stored =
        parts ->
            pairs
                .readAll(
                    Json.bytes(
                        Map.of("a", parts.get(0), "b", parts.get(1), "at", "2027-01-01T00:00:00Z")))
                .entity(0);
    List<String> pieces = List.of("|", "\\", "7", ".0", "é");
    Random random = new Random(1);
    Supplier<String> part =
        () ->
            random
                .ints(1 + random.nextInt(3), 0, pieces.size())
                .mapToObj(pieces::get)
                .collect(Collectors.joining());
    Map<EntityKey, List<EntityKey>> named = new HashMap<>();
    for (int i = 0; i < 20_000; i++) {
      List<String> parts = List.of(part.get(), part.get());
      List<EntityKey> keys = parts.stream().map(EntityKey::of).toList();
      EntityKey whole = stored.apply(parts);
      assertThat(whole).isEqualTo(CompositeKey.of(keys)).isEqualTo(EntityKey.of(whole.text()));
      assertThat(named.computeIfAbsent(whole, key -> keys)).isEqualTo(keys);
    }

    String half = "x".repeat(EntityKey.MAX_BYTES / 2);
    assertThatThrownBy(() -> stored.apply(List.of(half, half)))
        .hasMessageContaining("over the limit");
    assertThat(CompositeKey.of(List.of(EntityKey.of(half), EntityKey.of(half)))).isNull();
    assertThatThrownBy(() -> stored.apply(List.of("7", ""))).hasMessageContaining("is required");
  }
}
