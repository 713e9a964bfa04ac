package dev.furrow.server.serving;

import dev.furrow.catalog.models.Alias;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FlatJson;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the commonest bodies of scores without a general parser. It belongs to one thread. */
final class PlainScores {
  /** With no more characters, a whole number fits in a long. */
  private static final int LONG_DIGITS = 18;

  private final FlatJson json = new FlatJson(List.of(), /* objects= */ 2);

  /** Null for any other body, be it right or wrong. */
  @Nullable ScoreRequest read(byte[] body) {
    if (!json.split(body, 0, body.length)) {
      return null;
    }
    EntityKey entity = null;
    Entities entities = null;
    JsonNode inputs = null;
    String alias = Alias.CHAMPION;
    String reference = null;
    boolean includeFeatures = false;
    for (int member = 0; member < json.size(); member++) {
      String name = json.name(member);
      FlatJson.Kind kind = json.kind(member);
      if (name.equals("entity") && keyOf(json, member) instanceof EntityKey key) {
        entity = key;
      } else if (kind == FlatJson.Kind.OBJECT
          && name.equals("entities")
          && keysOf(json.object(member)) instanceof Entities keys) {
        entities = keys;
      } else if (kind == FlatJson.Kind.OBJECT && name.equals("inputs")) {
        inputs = inputsOf(json.object(member));
      } else if (isShortText(json, member) && name.equals("alias")) {
        alias = json.text(member);
      } else if (isShortText(json, member) && name.equals("reference")) {
        reference = json.text(member);
      } else if (kind == FlatJson.Kind.TRUE && name.equals("include_features")) {
        includeFeatures = true;
      } else if (kind != FlatJson.Kind.FALSE || !isFlag(name)) {
        return null;
      }
    }
    return entity == null
        ? null
        : new ScoreRequest(
            entity,
            entities,
            alias,
            inputs,
            reference,
            includeFeatures,
            Times.NEVER,
            false,
            false,
            null,
            null,
            0);
  }

  private static boolean isFlag(String name) {
    return name.equals("include_features") || name.equals("durable") || name.equals("batch");
  }

  private static @Nullable Entities keysOf(FlatJson others) {
    SortedMap<String, @Nullable EntityKey> keys = new TreeMap<>();
    for (int member = 0; member < others.size(); member++) {
      EntityKey key = keyOf(others, member);
      if (key == null && others.kind(member) != FlatJson.Kind.NULL) {
        return null;
      }
      keys.put(others.name(member), key);
    }
    return keys.size() > Entities.MAX_TYPES ? null : new Entities(keys);
  }

  private static JsonNode inputsOf(FlatJson given) {
    ObjectNode inputs = Json.MAPPER.createObjectNode();
    for (int member = 0; member < given.size(); member++) {
      String name = given.name(member);
      switch (given.kind(member)) {
        case TEXT -> inputs.put(name, given.text(member));
        case NUMBER -> inputs.set(name, numberOf(given.text(member)));
        case TRUE -> inputs.put(name, true);
        case FALSE -> inputs.put(name, false);
        case NULL -> inputs.putNull(name);
        case OBJECT -> throw new IllegalStateException("an inner object has none itself");
      }
    }
    return inputs;
  }

  /** Of the type that Jackson would give it. */
  private static JsonNode numberOf(String text) {
    if (text.contains(".")) {
      return DecimalNode.valueOf(new BigDecimal(text));
    }
    if (text.length() > LONG_DIGITS) {
      return Json.MAPPER.readTree(text);
    }
    long whole = Long.parseLong(text);
    return whole == (int) whole ? IntNode.valueOf((int) whole) : LongNode.valueOf(whole);
  }

  /** Null unless the value is a key as it stands, which 7.5 and -0 are not. */
  private static @Nullable EntityKey keyOf(FlatJson object, int member) {
    if (isShortText(object, member)) {
      return EntityKey.of(object.text(member));
    }
    String number = object.kind(member) == FlatJson.Kind.NUMBER ? object.text(member) : null;
    return number == null || number.contains(".") || number.equals("-0")
        ? null
        : EntityKey.of(number);
  }

  private static boolean isShortText(FlatJson object, int member) {
    return object.kind(member) == FlatJson.Kind.TEXT
        && object.length(member) > 0
        && object.length(member) <= EntityKey.MAX_BYTES;
  }
}
