package dev.furrow.cli;

import dev.furrow.client.FurrowClient;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One model's decisions as rows that {@code training-set} turns into exactly what it saw. */
final class DecisionLabels {
  private static final Pattern WHOLE_NUMBER = Pattern.compile("0|-?[1-9]\\d{0,17}");

  private final FurrowClient client;
  private final String entityColumn;
  private final SequencedMap<String, @Nullable FieldType> columns = new LinkedHashMap<>();
  private final Map<Integer, List<String>> inputsByVersion = new HashMap<>();

  DecisionLabels(FurrowClient client, String entityColumn) {
    this.client = client;
    this.entityColumn = entityColumn;
    columns.put(entityColumn, null);
    columns.put("event_time", FieldType.TIMESTAMP);
    columns.put("decision_id", FieldType.STRING);
    columns.put("decision_reference", FieldType.STRING);
    columns.put("decision_version", FieldType.LONG);
    columns.put("decision_score", FieldType.DOUBLE);
  }

  /** Those besides the inputs; a null type is to be found from the values. */
  SequencedMap<String, @Nullable FieldType> columns() {
    return columns;
  }

  ObjectNode of(JsonNode decision) {
    ObjectNode row = Json.MAPPER.createObjectNode();
    ObjectNode keys = Json.MAPPER.createObjectNode().set(entityColumn, decision.get("entity"));
    decision.path("entities").forEachEntry(keys::putIfAbsent);
    keys.forEachEntry(
        (type, key) ->
            row.set(
                type,
                WHOLE_NUMBER.matcher(key.asString("")).matches()
                    ? row.numberNode(key.asLong())
                    : key));
    row.set("event_time", decision.get("as_of"))
        .set("decision_id", decision.get("id"))
        .set("decision_reference", decision.get("reference"))
        .set("decision_version", decision.get("version"))
        .set("decision_score", decision.get("score"));
    decision
        .path("inputs")
        .forEachEntry(
            (name, value) -> {
              // A Feast call has its keys among its inputs.
              if (!keys.has(name) || !value.asString("").equals(keys.path(name).asString(""))) {
                row.set(columnFor(name, decision), value);
              }
            });
    return row;
  }

  /** An input that the model ignored may give way to a column of the same name. */
  private String columnFor(String input, JsonNode decision) {
    if (!columns.containsKey(input) && !decision.path("entities").has(input)) {
      return input;
    }
    String other = "input_" + input;
    if (decision.path("inputs").has(other) || inputsRead(decision).contains(input)) {
      throw FurrowException.badInput(
          "decision %s has an input named %s, which is a column of the labels too; rename the input, and export the later decisions with --from"
              .formatted(decision.path("id").asString(), input));
    }
    return other;
  }

  private List<String> inputsRead(JsonNode decision) {
    if (!decision.has("version")) {
      return List.of();
    }
    return inputsByVersion.computeIfAbsent(
        decision.path("version").asInt(),
        version ->
            client
                .post(
                    "/v1/training-sets",
                    Map.of("model", decision.path("model").asString(), "version", version))
                .path("inputs")
                .findValuesAsString("name"));
  }
}
