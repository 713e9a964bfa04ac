package dev.furrow.server.kafka.formats;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.rows.JsonRows;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one of Debezium's records says apart from its rows, whatever its encoding: its whole numbers
 * and texts, and those of its {@code source}, {@code message} or {@code additional_data}. Any other
 * object is empty.
 *
 * @param rows by name, the bytes from which each object can be read
 * @param schema the one that Kafka Connect put beside a record in JSON
 */
@SuppressWarnings("ByteBufferBackingArray") // With the buffer's own offset.
public record RecordOutline(
    JsonNode tree, Function<String, ByteBuffer> rows, @Nullable ByteBuffer schema) {
  private static final int MOST_MEMBERS = 1_000;
  private static final Set<String> ENTERED = Set.of("source", "message", "additional_data");
  private static final String PAYLOAD = "payload";

  static boolean enters(String name, int depth) {
    return depth == 0 || (depth == 1 && ENTERED.contains(name));
  }

  static void put(ObjectNode object, String name, JsonNode value) {
    if (object.replace(name, value) != null || object.size() > MOST_MEMBERS) {
      throw FurrowException.badInput("the record names a member twice, or has far too many");
    }
  }

  /** With or without Kafka Connect's wrapper of {@code schema} and {@code payload}. */
  static RecordOutline ofJson(ByteBuffer value) {
    Map<String, ByteBuffer> objects = new HashMap<>();
    int start = value.arrayOffset() + value.position();
    try (JsonParser parser =
        Json.MAPPER
            .tokenStreamFactory()
            .createParser(ObjectReadContext.empty(), value.array(), start, value.remaining())) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw FurrowException.badInput("the record is no JSON object");
      }
      JsonNode tree = object(parser, 0, value, objects);
      if (parser.nextToken() != null) {
        throw FurrowException.badInput("nothing may follow the record's object");
      }
      if (tree.has("schema")
          && objects.get(PAYLOAD) instanceof ByteBuffer payload
          && !tree.has("op")) {
        RecordOutline inner = ofJson(payload);
        return new RecordOutline(inner.tree, inner.rows, objects.get("schema"));
      }
      return new RecordOutline(tree, name -> requireNonNull(objects.get(name)), null);
    } catch (JacksonException e) {
      throw JsonRows.malformed(e);
    }
  }

  private static JsonNode object(
      JsonParser parser, int depth, ByteBuffer value, Map<String, ByteBuffer> objects) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    ObjectNode object = nodes.objectNode();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken token = parser.nextToken();
      long from = parser.currentTokenLocation().getByteOffset();
      JsonNode member = nodes.nullNode();
      if (token == JsonToken.VALUE_STRING) {
        member = nodes.stringNode(parser.getString());
      } else if (token == JsonToken.VALUE_NUMBER_INT
          && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
        member = nodes.numberNode(parser.getLongValue());
      } else if (token == JsonToken.START_OBJECT) {
        if (from < 0) {
          throw FurrowException.badInput("the record is not in UTF-8");
        }
        if (enters(name, depth + 1)) {
          member = object(parser, depth + 1, value, objects);
        } else {
          parser.skipChildren();
          member = nodes.objectNode();
        }
        if (depth == 0) {
          long to = parser.currentTokenLocation().getByteOffset() + 1;
          objects.put(name, value.slice(value.position() + (int) from, (int) (to - from)));
        }
      } else {
        parser.skipChildren();
      }
      put(object, name, member);
    }
    return object;
  }
}
