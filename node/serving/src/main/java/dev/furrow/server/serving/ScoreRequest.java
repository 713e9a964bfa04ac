package dev.furrow.server.serving;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.models.Alias;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Micros;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import dev.furrow.core.rows.FloatType;
import dev.furrow.server.http.Bodies;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The body of a scoring request.
 *
 * @param entities the keys of the other entity types
 * @param asOf {@link Times#NEVER} for a live request
 * @param durable whether the answer waits until the decision log has stored it, so that no crash
 *     loses the record. Off by default, since the p50 is then 20.2 ms against 1.0. Turn it on where
 *     every decision must be explainable. See journal/decision-log.md.
 * @param batch whether it is part of a job, and so no live traffic
 * @param float32 the inputs that the caller held as 32-bit floats, which move to {@code floatTypes}
 * @param floatTypes the types of the inputs that the caller held as short floats
 * @param reasons how many to give at most
 */
public record ScoreRequest(
    EntityKey entity,
    @Nullable Entities entities,
    String alias,
    @Nullable JsonNode inputs,
    @Nullable String reference,
    boolean includeFeatures,
    @Micros long asOf,
    boolean durable,
    boolean batch,
    @Nullable List<String> float32,
    @Nullable Map<String, FloatType> floatTypes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int reasons) {

  private static final int MAX_TEXT_LENGTH = 256;

  /**
   * Of a number's digits, and of its exponent: beyond any double's. Nodes pass numbers on without
   * exponents, and Jackson reads none of over 1,000 digits.
   */
  private static final int MAX_DIGITS = 400;

  /** Of all inputs, written out. A body that is full of ordinary doubles stays below it. */
  private static final int MAX_DIGITS_IN_ALL = 64_000;

  private static final ThreadLocal<PlainScores> PLAIN = ThreadLocal.withInitial(PlainScores::new);

  public ScoreRequest {
    Bodies.required(entity, "entity");
    ReasonCode.requireCount(reasons);
    alias = alias == null ? Alias.CHAMPION : alias;
    inputs = checked(inputs);
    floatTypes = FloatType.ofInputs(inputs, float32, floatTypes);
    float32 = null;
    if (alias.length() > MAX_TEXT_LENGTH
        || (reference != null && reference.length() > MAX_TEXT_LENGTH)) {
      throw FurrowException.badInput(
          "alias and reference may take " + MAX_TEXT_LENGTH + " characters each");
    }
  }

  /** A request that stands alone. */
  public ScoreRequest(
      EntityKey entity,
      String alias,
      @Nullable JsonNode inputs,
      @Nullable String reference,
      boolean includeFeatures,
      long asOf,
      boolean durable) {
    this(
        entity,
        null,
        alias,
        inputs,
        reference,
        includeFeatures,
        asOf,
        durable,
        false,
        null,
        null,
        0);
  }

  /** The same as one of a call's rows, which are a batch if there are several. */
  public ScoreRequest among(int rows) {
    return copy(entities, rows > 1, floatTypes);
  }

  public ScoreRequest heldAs(Map<String, FloatType> types) {
    return copy(entities, batch, types);
  }

  public ScoreRequest with(@Nullable Entities others) {
    return copy(others, batch, floatTypes);
  }

  private ScoreRequest copy(
      @Nullable Entities others, boolean batch, @Nullable Map<String, FloatType> floatTypes) {
    return new ScoreRequest(
        entity,
        others,
        alias,
        inputs,
        reference,
        includeFeatures,
        asOf,
        durable,
        batch,
        null,
        floatTypes,
        reasons);
  }

  /** Reads a body. One that is not plainly right goes to Jackson, which can say what is wrong. */
  static ScoreRequest read(byte[] body) {
    if (PLAIN.get().read(body) instanceof ScoreRequest plain) {
      return plain;
    }
    ScoreRequest request = Bodies.read(body, ScoreRequest.class);
    if (request.inputs() instanceof JsonNode inputs) {
      requireFewDigits(inputs);
    }
    return request;
  }

  /** A limit on bytes misses these, since a decision has all 301 digits of 1e300. */
  public static void requireFewDigits(JsonNode inputs) {
    long digits = 0;
    for (JsonNode value : inputs) {
      if (value.isBigDecimal() && isReadable(value)) {
        BigDecimal number = value.decimalValue();
        digits += Math.max(number.precision(), number.scale()) - Math.min(0, number.scale());
      }
    }
    if (digits > MAX_DIGITS_IN_ALL) {
      throw new FurrowException(
          ErrorCode.TOO_LARGE,
          "written without exponents, one entity's inputs may have %d digits; leave out those that the model does not read"
              .formatted(MAX_DIGITS_IN_ALL));
    }
  }

  /** Even an input that no model reads is passed on and logged, and must be readable there. */
  static @Nullable JsonNode checked(@Nullable JsonNode inputs) {
    if (inputs == null || inputs.isNull() || inputs.isMissingNode()) {
      return null;
    }
    if (!inputs.isObject() || !inputs.valueStream().allMatch(ScoreRequest::isReadable)) {
      throw FurrowException.badInput(
          "inputs must be an object of single values: texts, booleans, nulls, and numbers within a double's range");
    }
    if (inputs.valueStream().noneMatch(ScoreRequest::lacksItsPoint)) {
      return inputs;
    }
    ObjectNode pointed = Json.MAPPER.createObjectNode();
    inputs.forEachEntry(
        (name, value) ->
            pointed.set(
                name,
                lacksItsPoint(value)
                    ? DecimalNode.valueOf(value.decimalValue().setScale(1))
                    : value));
    return pointed;
  }

  /** Passed on as 12345678901234568, 1.2345678901234568e16 would not show that it was a double. */
  private static boolean lacksItsPoint(JsonNode value) {
    return value.isBigDecimal()
        && value.decimalValue().scale() < 1
        && Double.isFinite(value.decimalValue().doubleValue());
  }

  private static boolean isReadable(JsonNode value) {
    if (!value.isBigDecimal()) {
      return value.isValueNode();
    }
    BigDecimal number = value.decimalValue();
    return number.precision() <= MAX_DIGITS && Math.abs((long) number.scale()) <= MAX_DIGITS;
  }

  boolean isLive() {
    return !batch && !isReplay();
  }

  boolean isReplay() {
    return asOf != Times.NEVER;
  }
}
