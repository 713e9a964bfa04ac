package dev.furrow.server.ingest;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * A data frame with its times as Feast writes them: the event time as text, in UTC without saying
 * so, and a timestamp feature as seconds since 1970.
 */
record FeastTimes(TableSchema schema, Map<String, List<JsonNode>> columns) {
  static final String TIME_COLUMN = "event_timestamp";
  private static final String SECONDS = "s";
  private static final Pattern COUNT = Pattern.compile("\\s*-?\\d+(\\.\\d*)?\\s*");
  private static final Pattern FEASTS_SPELLING =
      Pattern.compile(COUNT + "|\\s*(\\d{4}[-/]\\d\\d?[-/].*)?");

  /**
   * @param fromFeastsClient whether it came by the call that Feast's client makes, and not by the
   *     one for programs of any kind
   */
  static FeastTimes of(
      TableSchema table, Map<String, List<JsonNode>> df, boolean fromFeastsClient) {
    TimeRules own = table.timeRules();
    String time = df.containsKey(table.timeColumn()) ? table.timeColumn() : TIME_COLUMN;
    Stream<String> timestamps =
        table.fields().stream()
            .filter(field -> field.type().equals(FieldType.TIMESTAMP))
            .map(Field::name);
    if (own.format() != null
        && Stream.concat(Stream.of(time), timestamps)
            .flatMap(name -> df.getOrDefault(name, List.of()).stream())
            .anyMatch(FeastTimes::isSpeltOtherwise)) {
      return new FeastTimes(table.withTime(time, own), df);
    }
    // Whoever counts the event time is not Feast, and counts as the table says.
    boolean countsTime = hasCounts(df.getOrDefault(time, List.of()));
    String unit = countsTime ? own.bareUnit() : SECONDS;
    if (countsTime) {
      requireSameMeaning(time, own, unit);
    }
    Map<String, List<JsonNode>> columns = new LinkedHashMap<>(df);
    for (Field field : table.fields()) {
      if (field.type().equals(FieldType.TIMESTAMP)
          && df.get(field.name()) instanceof List<JsonNode> given) {
        List<JsonNode> values = given.stream().map(FeastTimes::withItsNull).toList();
        // That client sends every timestamp as a number, so a text is its caller's own.
        if (hasCounts(
            fromFeastsClient ? values.stream().filter(JsonNode::isString).toList() : values)) {
          requireSameMeaning(field.name(), own, unit);
        }
        columns.put(field.name(), values);
      }
    }
    return new FeastTimes(table.withTime(time, new TimeRules("UTC", unit, null)), columns);
  }

  /**
   * Refuses digits, which a push counts in that unit in UTC, if a post would read them otherwise.
   */
  private static void requireSameMeaning(String column, TimeRules own, @Nullable String unit) {
    boolean hasOtherUnit =
        own.unit() != null && (own.countsLocally() || !Objects.equals(own.bareUnit(), unit));
    if (own.spellsNumbers() || hasOtherUnit) {
      throw FurrowException.badInput(
          "field '%s': Feast counts a timestamp in seconds, and this table in %s; send it as RFC 3339 text"
              .formatted(column, own.spellsNumbers() ? own.format() : own.unit()));
    }
  }

  /** Whoever spells a time so is not Feast, and follows the table's rules. */
  private static boolean isSpeltOtherwise(JsonNode value) {
    return value.isString() && !FEASTS_SPELLING.matcher(value.asString()).matches();
  }

  private static boolean hasCounts(List<JsonNode> values) {
    return values.stream()
        .anyMatch(
            value ->
                value.isNumber()
                    || (value.isString() && COUNT.matcher(value.asString()).matches()));
  }

  /** Feast's null timestamp is the least long, as NumPy's is. */
  private static JsonNode withItsNull(JsonNode value) {
    return value.isLong() && value.longValue() == Long.MIN_VALUE ? NullNode.getInstance() : value;
  }
}
