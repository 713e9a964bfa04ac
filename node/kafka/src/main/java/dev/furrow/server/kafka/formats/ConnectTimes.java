package dev.furrow.server.kafka.formats;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.rows.JsonRows;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Has a row's times read in the units that Kafka Connect's schema gives beside a JSON envelope. */
final class ConnectTimes {
  private final JsonRows rows;
  private final String half;
  private @Nullable ByteBuffer last;

  /**
   * @param half the member of the envelope that has the row
   */
  ConnectTimes(JsonRows rows, String half) {
    this.rows = rows;
    this.half = half;
  }

  /** Without a schema, numbers count the table's {@code time_unit}. */
  void follow(@Nullable ByteBuffer schema) {
    if (Objects.equals(schema, last)) {
      return;
    }
    if (schema == null) {
      rows.typeNumbers(_ -> null);
      last = null;
      return;
    }
    byte[] bytes = new byte[schema.remaining()];
    schema.get(schema.position(), bytes);
    JsonNode columns = member(parse(bytes), half);
    rows.typeNumbers(
        cell ->
            cell.holdsTime()
                ? TypedTimes.byConnectName(
                    cell, member(columns, cell.name()).path("name").asString(""))
                : null);
    last = ByteBuffer.wrap(bytes);
  }

  private static JsonNode parse(byte[] schema) {
    try {
      return Json.MAPPER.readTree(schema);
    } catch (JacksonException e) {
      throw JsonRows.malformed(e);
    } catch (NumberFormatException e) {
      throw FurrowException.badInput("the record's schema has a number that is too large");
    }
  }

  private static JsonNode member(JsonNode struct, String name) {
    for (JsonNode field : struct.path("fields")) {
      if (field.path("field").asString("").equals(name)) {
        return field;
      }
    }
    return Json.MAPPER.missingNode();
  }
}
