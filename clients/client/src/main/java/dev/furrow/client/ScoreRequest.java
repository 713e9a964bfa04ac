package dev.furrow.client;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Micros;
import dev.furrow.core.rows.Floats;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks a model about one entity. Start from {@link #of}; what is null takes its default. */
public record ScoreRequest(
    @JsonIgnore String model,
    EntityKey entity,
    @Nullable Entities entities,
    @Nullable String alias,
    @Nullable Map<String, ?> inputs,
    @Nullable String reference,
    @Nullable Boolean includeFeatures,
    @Micros @Nullable Long asOf,
    @Nullable Boolean batch,
    @Nullable Integer reasons) {

  public static ScoreRequest of(String model, EntityKey entity) {
    return new ScoreRequest(model, entity, null, null, null, null, null, null, null, null);
  }

  /** Adds the key of another entity type than the model's subject. Null says that there is none. */
  public ScoreRequest withEntity(String type, @Nullable EntityKey key) {
    return withEntities(Collections.singletonMap(type, key));
  }

  /** The same for several. */
  public ScoreRequest withEntities(Map<String, ? extends @Nullable EntityKey> keys) {
    return new ScoreRequest(
        model,
        entity,
        Entities.join(entities, keys),
        alias,
        inputs,
        reference,
        includeFeatures,
        asOf,
        batch,
        reasons);
  }

  public ScoreRequest withAlias(String name) {
    return new ScoreRequest(
        model, entity, entities, name, inputs, reference, includeFeatures, asOf, batch, reasons);
  }

  /** The values that derived features take from the request. */
  public ScoreRequest withInputs(Map<String, ?> values) {
    return new ScoreRequest(
        model, entity, entities, alias, values, reference, includeFeatures, asOf, batch, reasons);
  }

  /** The caller's own name for this decision, kept in the decision log. */
  public ScoreRequest withReference(String text) {
    return new ScoreRequest(
        model, entity, entities, alias, inputs, text, includeFeatures, asOf, batch, reasons);
  }

  public ScoreRequest withFeatures() {
    return new ScoreRequest(
        model, entity, entities, alias, inputs, reference, true, asOf, batch, reasons);
  }

  /** Asks for up to this many adverse reasons. */
  public ScoreRequest withReasons(int most) {
    return new ScoreRequest(
        model, entity, entities, alias, inputs, reference, includeFeatures, asOf, batch, most);
  }

  /** Part of a job, so that no gate takes it for live traffic. */
  public ScoreRequest inBatch() {
    return new ScoreRequest(
        model, entity, entities, alias, inputs, reference, includeFeatures, asOf, true, reasons);
  }

  /** Replays an earlier instant: its alias, its model and its values. */
  public ScoreRequest replaying(long instant) {
    return new ScoreRequest(
        model,
        entity,
        entities,
        alias,
        inputs,
        reference,
        includeFeatures,
        instant,
        batch,
        reasons);
  }

  @JsonProperty
  @Nullable List<String> float32() {
    return Floats.namesIn(inputs);
  }
}
