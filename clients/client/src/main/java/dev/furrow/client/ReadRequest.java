package dev.furrow.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Micros;
import dev.furrow.core.rows.Floats;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one entity's features, written like {@code spend@v1:total_30d}.
 *
 * @param eventTime by default {@code asOf}
 * @param asOf by default the newest instant
 */
public record ReadRequest(
    EntityKey entity,
    @Nullable Entities entities,
    List<String> features,
    @Nullable Map<String, ?> inputs,
    @Micros @Nullable Long eventTime,
    @Micros @Nullable Long asOf) {

  public static ReadRequest of(EntityKey entity, List<String> features) {
    return new ReadRequest(entity, null, features, null, null, null);
  }

  /** Adds the key of another entity type than the first feature's. Null says that there is none. */
  public ReadRequest withEntity(String type, @Nullable EntityKey key) {
    return withEntities(Collections.singletonMap(type, key));
  }

  /** The same for several. */
  public ReadRequest withEntities(Map<String, ? extends @Nullable EntityKey> keys) {
    return new ReadRequest(
        entity, Entities.join(entities, keys), features, inputs, eventTime, asOf);
  }

  public ReadRequest withInputs(Map<String, ?> values) {
    return new ReadRequest(entity, entities, features, values, eventTime, asOf);
  }

  public ReadRequest withEventTime(long instant) {
    return new ReadRequest(entity, entities, features, inputs, instant, asOf);
  }

  public ReadRequest withAsOf(long instant) {
    return new ReadRequest(entity, entities, features, inputs, eventTime, instant);
  }

  @JsonProperty
  @Nullable List<String> float32() {
    return Floats.namesIn(inputs);
  }
}
