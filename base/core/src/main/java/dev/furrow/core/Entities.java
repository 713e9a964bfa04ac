package dev.furrow.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.JsonNode;

/**
 * The keys that a request gives beside that of its subject, by entity type. A type may have a null
 * key, which is not the same as being left out.
 */
public record Entities(@JsonValue SortedMap<String, @Nullable EntityKey> keys) {
  public static final Entities NONE = new Entities(Collections.emptySortedMap());

  /** What a decision has in place of another entity's key that was erased, also in an input. */
  public static final String ERASED = "(erased)";

  public static final EntityKey ERASED_KEY = EntityKey.of(ERASED);

  public static final int MAX_TYPES = 64;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Entities of(JsonNode json) {
    if (!json.isObject() || json.size() > MAX_TYPES) {
      throw FurrowException.badInput(
          "expected an object with a key for each of up to %d entity types, such as {\"merchant_id\": 9}"
              .formatted(MAX_TYPES));
    }
    SortedMap<String, @Nullable EntityKey> keys = new TreeMap<>();
    json.forEachEntry((type, key) -> keys.put(type, key.isNull() ? null : keyOf(type, key)));
    return new Entities(keys);
  }

  public static Entities join(
      @Nullable Entities first, Map<String, ? extends @Nullable EntityKey> more) {
    SortedMap<String, @Nullable EntityKey> keys =
        new TreeMap<>((first == null ? NONE : first).keys);
    keys.putAll(more);
    return new Entities(keys);
  }

  /** What a mapper would write, without the serialisers that it sets up for each call. */
  public String toJson() {
    StringBuilder json = new StringBuilder("{");
    keys.forEach(
        (type, key) -> {
          quote(type, json.append(json.length() > 1 ? "," : "")).append(':');
          if (key == null) {
            json.append("null");
          } else {
            quote(key.text(), json);
          }
        });
    return json.append('}').toString();
  }

  private static StringBuilder quote(String text, StringBuilder json) {
    JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
    return json.append('"');
  }

  private static EntityKey keyOf(String type, JsonNode key) {
    try {
      return EntityKey.of(key);
    } catch (FurrowException e) {
      throw FurrowException.badInput("%.140s: %s".formatted(type, e.getMessage()));
    }
  }

  public static FurrowException erased(String type) {
    return FurrowException.gone("this needs the key of a " + type + " that has been erased");
  }

  /**
   * Throws BAD_INPUT unless a read has one key for each of its types. Other types are ignored,
   * since a caller can't know which version holds an alias.
   *
   * @param subject the type that {@code entity} names, if the read has any
   */
  public void requireFor(@Nullable String subject, EntityKey entity, List<String> others) {
    if (subject != null && keys.containsKey(subject) && !entity.equals(keys.get(subject))) {
      throw FurrowException.badInput(
          "entity is the key of %s, the subject or else the type of the first feature, so entities can't give another"
              .formatted(subject));
    }
    for (String type : others) {
      if (!keys.containsKey(type)) {
        throw FurrowException.badInput("entities lacks the key of " + type + "; null is allowed");
      }
    }
  }
}
