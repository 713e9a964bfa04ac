package dev.furrow.server.decisions;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Json;
import dev.furrow.core.LagCause;
import dev.furrow.core.Micros;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.rows.FloatType;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.serving.legacy.OldRefusals;
import dev.furrow.store.RowVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One answer or refusal of a scoring request. Feature values are not kept: {@code asOf} replays
 * them.
 *
 * @param entities the keys that the request gave of other types than its subject
 * @param asOf for a refusal, when it was refused
 * @param version null, like the digest, for a refusal
 * @param reasons as they were given, so none for a refusal; null unless the request asked for some
 * @param caller the name of the token that asked
 * @param floatTypes of the inputs that the caller held as short floats, which a version may refuse
 * @param refusal the error's code and message
 * @param lagCause null unless it was refused as stale
 * @param unknownEntity whether it was answered although no table had a row of the entity
 * @param live false for a replay or a row of a batch, whether answered or refused
 */
public record Decision(
    DecisionId id,
    EntityKey entity,
    @Nullable Entities entities,
    @Micros long asOf,
    Outcome outcome,
    String model,
    String alias,
    @Nullable Integer version,
    @Nullable String digest,
    @Nullable Double score,
    @Nullable List<ReasonCode> reasons,
    long lagMs,
    String caller,
    @Nullable String reference,
    @Nullable JsonNode inputs,
    @Nullable Map<String, FloatType> floatTypes,
    @Nullable String refusal,
    @Nullable LagCause lagCause,
    boolean live,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unknownEntity)
    implements Logged {
  private static final String STALE = ErrorCode.STALE.code() + ": ";

  public Decision {
    if (lagCause == null && refusal != null && refusal.startsWith(STALE)) {
      lagCause = OldRefusals.causeOf(refusal.substring(STALE.length()));
    }
  }

  /** What the caller got. Stored by name. */
  public enum Outcome {
    ANSWERED,
    DEGRADED,
    /** The caller named the instant, so this is no live traffic. */
    REPLAYED,
    REFUSED
  }

  /** The system table of decisions. Fields are stored by position, so new ones go last. */
  public static final TableSchema TABLE =
      TableSchema.source(
          TableSchema.DECISIONS_ID,
          "(decisions)",
          "entity",
          List.of(
              new Field("outcome", FieldType.STRING),
              new Field("model", FieldType.STRING),
              new Field("alias", FieldType.STRING),
              new Field("version", FieldType.LONG),
              new Field("digest", FieldType.STRING),
              new Field("score", FieldType.DOUBLE),
              new Field("lag_ms", FieldType.LONG),
              new Field("caller", FieldType.STRING),
              new Field("reference", FieldType.STRING),
              new Field("inputs", FieldType.STRING),
              new Field("refusal", FieldType.STRING),
              new Field("batch_or_replay", FieldType.BOOLEAN),
              new Field("unknown_entity", FieldType.BOOLEAN),
              new Field("float_types", FieldType.STRING),
              new Field("entities", FieldType.STRING),
              new Field("reasons", FieldType.STRING),
              new Field("lag_cause", FieldType.STRING)));

  private static final TypeReference<Map<String, FloatType>> FLOAT_TYPES = new TypeReference<>() {};
  private static final TypeReference<List<ReasonCode>> REASONS = new TypeReference<>() {};

  public Decision withoutReasons() {
    return with(null, inputs);
  }

  /**
   * With only these inputs. What can be no input's value is emptied, and so is refused as before.
   */
  public Decision withOnlyInputs(Set<String> names) {
    if (inputs == null || !inputs.isContainer()) {
      return this;
    }
    if (inputs.isArray()) {
      return with(reasons, Json.MAPPER.createArrayNode());
    }
    ObjectNode kept = Json.MAPPER.createObjectNode();
    for (String name : names) {
      if (inputs.get(name) instanceof JsonNode value) {
        kept.set(name, value.isContainer() ? kept.arrayNode() : value);
      }
    }
    return with(reasons, kept);
  }

  private Decision with(@Nullable List<ReasonCode> reasons, @Nullable JsonNode inputs) {
    return new Decision(
        id,
        entity,
        entities,
        asOf,
        outcome,
        model,
        alias,
        version,
        digest,
        score,
        reasons,
        lagMs,
        caller,
        reference,
        inputs,
        floatTypes,
        refusal,
        lagCause,
        live,
        unknownEntity);
  }

  public boolean wasRefusedAs(ErrorCode error) {
    return refusal != null && refusal.startsWith(error.code() + ":");
  }

  @Override
  public long weight() {
    return 512L
        + (inputs == null ? 0 : inputs.toString().length())
        + (floatTypes == null ? 0 : floatTypes.toString().length())
        + (entities == null ? 0 : entities.toJson().length())
        + (reasons == null
            ? 0
            : reasons.stream().mapToInt(reason -> 48 + reason.code().length()).sum())
        + (refusal == null ? 0 : refusal.length());
  }

  @Override
  public Row writeTo(Row row) {
    row.clear().entity(entity).time(asOf).id(id.serial());
    row.setString(0, outcome.name()).setString(1, model).setString(2, alias);
    if (version != null) {
      row.set(3, version);
    }
    row.setString(4, digest);
    if (score != null) {
      row.setDouble(5, score);
    }
    if (unknownEntity) {
      row.set(12, 1);
    }
    if (!live) {
      row.set(11, 1);
    }
    row.setString(13, floatTypes == null ? null : Json.MAPPER.writeValueAsString(floatTypes));
    row.setString(14, entities == null ? null : entities.toJson());
    if (reasons != null) {
      row.setString(15, Json.MAPPER.writeValueAsString(reasons));
    }
    row.setString(16, lagCause == null ? null : lagCause.name());
    row.set(6, lagMs).setString(7, caller).setString(8, reference);
    return row.setString(9, inputs == null ? null : inputs.toString()).setString(10, refusal);
  }

  public static Decision of(RowVersion row) {
    Outcome outcome = Outcome.valueOf(text(row, 0));
    return new Decision(
        DecisionId.of(row),
        row.entity(),
        row.value(14) instanceof String json ? Entities.of(Json.MAPPER.readTree(json)) : null,
        row.eventTime(),
        outcome,
        text(row, 1),
        text(row, 2),
        row.value(3) instanceof Long version ? version.intValue() : null,
        (String) row.value(4),
        row.value(5) instanceof Long bits ? Double.longBitsToDouble(bits) : null,
        row.value(15) instanceof String json ? Json.MAPPER.readValue(json, REASONS) : null,
        (Long) Objects.requireNonNull(row.value(6)),
        text(row, 7),
        (String) row.value(8),
        row.value(9) instanceof String json ? Json.MAPPER.readTree(json) : null,
        row.value(13) instanceof String json ? Json.MAPPER.readValue(json, FLOAT_TYPES) : null,
        (String) row.value(10),
        row.value(16) instanceof String cause ? LagCause.valueOf(cause) : null,
        row.value(11) == null && outcome != Outcome.REPLAYED,
        row.value(12) != null);
  }

  static String text(RowVersion row, int field) {
    return (String) Objects.requireNonNull(row.value(field));
  }
}
