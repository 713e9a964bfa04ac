package dev.furrow.server.kafka.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.rows.JsonRows;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Gives the members of a JSON object in their order, each with the text of its value. */
@SuppressWarnings("ByteBufferBackingArray") // With the buffer's own offset.
final class JsonColumns {
  private static final Set<String> WRAPPER = Set.of("schema", "payload");

  private JsonColumns() {}

  /** With or without Kafka Connect's wrapper. */
  static Map<String, String> ofKey(ByteBuffer key) {
    Map<String, String> members = of(key);
    return members.keySet().equals(WRAPPER)
            && members.get("payload") instanceof String payload
            && payload.startsWith("{")
        ? of(ByteBuffer.wrap(payload.getBytes(UTF_8)))
        : members;
  }

  static Map<String, String> of(ByteBuffer object) {
    Map<String, String> members = new LinkedHashMap<>();
    int start = object.arrayOffset() + object.position();
    try (JsonParser parser =
        Json.MAPPER
            .tokenStreamFactory()
            .createParser(ObjectReadContext.empty(), object.array(), start, object.remaining())) {
      if (parser.nextToken() != JsonToken.START_OBJECT
          || parser.currentTokenLocation().getByteOffset() < 0) {
        throw FurrowException.badInput("the row is no JSON object in UTF-8");
      }
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        if (parser.nextToken().isStructStart()) {
          int from = (int) parser.currentTokenLocation().getByteOffset();
          int to = (int) parser.skipChildren().currentTokenLocation().getByteOffset() + 1;
          members.put(name, new String(object.array(), start + from, to - from, UTF_8));
        } else {
          members.put(name, parser.getString());
        }
      }
      return members;
    } catch (JacksonException e) {
      throw JsonRows.malformed(e);
    }
  }
}
