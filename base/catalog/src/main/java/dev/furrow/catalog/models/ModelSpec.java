package dev.furrow.catalog.models;

import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.Shared;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Json;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A model as its author registers it.
 *
 * @param features the manifest, in the order of the model's inputs
 * @param subject the entity type that a request's {@code entity} names; null for that of the first
 *     feature
 * @param tolerateLag how far its streams may lag before it refuses to answer
 * @param unknownEntity null for the default, so that it is no part of the digest
 * @param description only on its way to the registry, which keeps it for the model and in no
 *     version
 */
public record ModelSpec(
    String name,
    String team,
    List<Input> features,
    @Nullable String subject,
    Duration tolerateLag,
    @Nullable UnknownEntity unknownEntity,
    Predictor model,
    @Nullable Reasons reasons,
    Map<String, String> tags,
    @Nullable String trainingSet,
    @Nullable String mlflowRun,
    @Nullable String description) {

  /** The lag beyond which an answer is refused, or else marked as degraded. */
  public static final Duration STRICT_LAG = Duration.ofSeconds(5);

  /** A stream's lag at a past instant is known to be at most this, or else exactly. */
  public static final Duration LEAST_LAG = Duration.ofSeconds(1);

  /** What a request gets for a key that no table knows. */
  public enum UnknownEntity {
    /** A score that says so. */
    SCORE,
    REFUSE
  }

  /**
   * One entry of a manifest.
   *
   * @param categories if given, the model gets a text's index among them, or else null
   */
  public record Input(@Nullable String name, FeatureRef ref, @Nullable List<String> categories) {
    public Input(@Nullable String name, FeatureRef ref) {
      this(name, ref, null);
    }

    /** What answers and training sets call the feature. */
    public String label() {
      return name == null ? ref.toString() : name;
    }
  }

  public ModelSpec {
    features = Shared.of(features.stream().map(Shared::of).toList());
    tags = Collections.unmodifiableMap(new TreeMap<>(tags));
  }

  public ModelSpec withoutDescription() {
    return new ModelSpec(
        name,
        team,
        features,
        subject,
        tolerateLag,
        unknownEntity,
        model,
        reasons,
        tags,
        trainingSet,
        mlflowRun,
        null);
  }

  public List<FeatureRef> refs() {
    return features.stream().map(Input::ref).toList();
  }

  /** The digest of the file that nodes must load to score it, if there is one. */
  public @Nullable String artifact() {
    return model instanceof Predictor.Onnx onnx ? onnx.artifact() : null;
  }

  /** A hash of everything that decides the model's answers. */
  public String digest() {
    return Sha256.hex(
        Json.bytes(new Content(features, subject, tolerateLag, unknownEntity, model, reasons)));
  }

  private record Content(
      List<Input> features,
      @Nullable String subject,
      Duration tolerateLag,
      @Nullable UnknownEntity unknownEntity,
      Predictor model,
      @Nullable Reasons reasons) {}
}
