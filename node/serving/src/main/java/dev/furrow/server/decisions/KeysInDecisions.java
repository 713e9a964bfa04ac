package dev.furrow.server.decisions;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.legacy.QuotedValues;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.store.RowVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Puts {@link Entities#ERASED} in place of the erased keys that another entity's decision names: in
 * its {@code entities}, or in an input with the name of their type. Every reader of the log does so
 * at once, and so can't tell whether its copy has purged them.
 *
 * @param through the last erasure that counts
 */
public record KeysInDecisions(ErasedKeys keys, ErasureOrder order, long through) {
  private static final int REFUSAL = Decision.TABLE.indexOf("refusal");

  /** The fields that can have some. */
  public static final List<Integer> FIELDS =
      List.of(Decision.TABLE.indexOf("inputs"), Decision.TABLE.indexOf("entities"), REFUSAL);

  public static KeysInDecisions of(Catalog catalog) {
    boolean applies = catalog.cluster().level().isAtLeast(Level.V0_6);
    return new KeysInDecisions(
        applies ? catalog.erasures() : ErasedKeys.NONE, ErasureOrder.of(catalog), Times.NEVER);
  }

  /** Also without {@link QuotedValues}. */
  public RowVersion hiddenIn(RowVersion row) {
    List<@Nullable Object> values = null;
    for (int field : FIELDS) {
      if (row.value(field) instanceof String stored
          && shown(field, stored, row.eventTime()) instanceof String rest
          && !rest.equals(stored)) {
        values = values == null ? new ArrayList<>(row.values()) : values;
        values.set(field, rest);
      }
    }
    return values == null
        ? row
        : new RowVersion(
            row.entity(),
            row.eventTime(),
            row.id(),
            row.acceptedAt(),
            row.loadId(),
            row.retraction(),
            row.standing(),
            values);
  }

  private String shown(int field, String stored, long time) {
    String text = field == REFUSAL ? QuotedValues.cutFrom(stored) : stored;
    return Objects.requireNonNullElse(hiddenIn(text, time), text);
  }

  /** One of those fields of a decision of some time without them, or null if it has none. */
  public @Nullable String hiddenIn(String json, long time) {
    if (time > keys.newestAt()) {
      return null;
    }
    if (!json.startsWith("{")) {
      return hiddenInRefusal(json, time);
    }
    ObjectNode object = null;
    boolean hasChanged = false;
    for (String type : keys.entityTypes()) {
      // A purge asks this of every decision, and most need no parsing.
      if (json.contains(type)) {
        object = object == null ? Json.MAPPER.readTree(json).asObject() : object;
        if (isErased(type, object.path(type), time)) {
          object.put(type, Entities.ERASED);
          hasChanged = true;
        }
      }
    }
    return hasChanged ? String.valueOf(object) : null;
  }

  /** A refusal may quote an input's value, which may have quotes of its own. */
  private @Nullable String hiddenInRefusal(String text, long time) {
    for (String type : keys.entityTypes()) {
      String opening = "field '" + type + "': '";
      int from = text.indexOf(opening) + opening.length();
      for (int to = text.indexOf('\'', from);
          from >= opening.length() && to >= 0;
          to = text.indexOf('\'', to + 1)) {
        if (isErased(type, StringNode.valueOf(text.substring(from, to)), time)) {
          return text.substring(0, from) + Entities.ERASED + text.substring(to);
        }
      }
    }
    return null;
  }

  private boolean isErased(String type, JsonNode value, long time) {
    return keyIn(value) instanceof EntityKey key
        && order.precedes(time, keys.of(List.of(type)).erasedSince(key, through));
  }

  /** Null if the value can't be a key. */
  public static @Nullable EntityKey keyIn(JsonNode value) {
    try {
      return value.isString() || value.isNumber() ? EntityKey.of(value.asString()) : null;
    } catch (FurrowException noKey) {
      return null;
    }
  }
}
