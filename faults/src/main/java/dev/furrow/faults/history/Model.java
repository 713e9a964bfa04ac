package dev.furrow.faults.history;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The workload's linear models. No two versions give the same score. */
public enum Model {
  /** Its alias moves all the time, and neighbouring versions pin different feature versions. */
  MOVING,
  /** Has one version, which pins the Kafka topic's features. */
  STREAMED;

  /** Versions of {@link #MOVING} up to this one have passed the gate for good. */
  public static final int LAST_APPROVED = 5;

  /** Its check is recorded as passed and failed in turns. */
  public static final int WAVERING = 6;

  public static final int UNCHECKED = 7;
  public static final int FAILED = 8;

  /** Approved, but pins a window that its source does not cover. */
  public static final int INCOMPLETE = 9;

  /** Approved, but pins a stream whose producer is silent. */
  public static final int LAGGING = 10;

  public String nameIn(String run) {
    return run + "_" + name().toLowerCase(Locale.ROOT);
  }

  public List<Feature> manifest(int version) {
    if (this == STREAMED) {
      return List.of(Feature.TOPIC_COUNT, Feature.TOPIC_TOTAL);
    }
    return version % 2 == 1
        ? List.of(Feature.COUNT, Feature.TOTAL, Feature.RECENT, Feature.PROFILE)
        : List.of(Feature.PEAK, Feature.NEWEST, Feature.MINUTE, Feature.BUREAU);
  }

  /** What a version makes of its features, where a null counts as 0. */
  public double score(int version, Function<Feature, @Nullable Long> values) {
    List<Feature> manifest = manifest(version);
    double score = bias(version);
    for (int i = 0; i < manifest.size(); i++) {
      Long value = values.apply(manifest.get(i));
      score += (double) (value == null ? 0 : weight(version, i) * value);
    }
    return score;
  }

  /** Small enough that a score is exact in a double, in whatever order it is summed. */
  public static long weight(int version, int position) {
    return (long) version + position;
  }

  public static double bias(int version) {
    return version / 16.0;
  }
}
