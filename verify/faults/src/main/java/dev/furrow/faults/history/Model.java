package dev.furrow.faults.history;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The aliases of the workload's linear models. No two versions give the same score. */
public enum Model {
  /** Its alias moves all the time, and neighbouring versions pin different feature versions. */
  MOVING,
  /** Has one version, which pins the Kafka topic's features. */
  STREAMED,
  /** Another alias of the versions of {@link #MOVING}. This one and those below need a wide run. */
  CHALLENGER,
  /** Has one version, which is scored again and again for one borrower with many events. */
  BUSY,
  /** Has one version, whose windows are long enough for summaries. */
  DEEP,
  /** Has one version, which reads another entity type, a link and an earlier time. */
  SEVERAL,
  /** Version {@link #FED} pins {@link Table#DAILY}, whose loads come late. The other never lags. */
  BATCH_FED;

  public static final int FED = 1;
  public static final int UNFED = 2;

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

  private static final List<Feature> BUSY_FEATURES = featuresOf(Table.BUSY);
  private static final List<Feature> DEEP_FEATURES = featuresOf(Table.DEEP);

  private static List<Feature> featuresOf(Table table) {
    return Feature.lasting(true).stream().filter(feature -> feature.table == table).toList();
  }

  public String nameIn(String run) {
    return run + "_" + (this == CHALLENGER ? MOVING : this).name().toLowerCase(Locale.ROOT);
  }

  public String alias() {
    return this == CHALLENGER ? "challenger" : "champion";
  }

  /** If not, version 1 holds the alias throughout. */
  public boolean moves() {
    return this != STREAMED && this != BUSY && this != DEEP && this != SEVERAL;
  }

  /** If so, each feature is a code, with a baseline of 0, and higher is adverse. */
  public boolean hasReasons() {
    return this == SEVERAL;
  }

  public List<Feature> manifest(int version) {
    return switch (this) {
      case STREAMED -> List.of(Feature.TOPIC_COUNT, Feature.TOPIC_TOTAL);
      case BATCH_FED -> List.of(version == FED ? Feature.DAILY : Feature.BUREAU);
      case BUSY -> BUSY_FEATURES;
      case DEEP -> DEEP_FEATURES;
      case SEVERAL ->
          List.of(Feature.TOTAL, Feature.SHOP_TOTAL, Feature.OWNERS_TOTAL, Feature.EARLIER);
      case MOVING, CHALLENGER ->
          version % 2 == 1
              ? List.of(Feature.COUNT, Feature.TOTAL, Feature.RECENT, Feature.PROFILE)
              : List.of(Feature.PEAK, Feature.NEWEST, Feature.MINUTE, Feature.BUREAU);
    };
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

  /**
   * Small enough that a score is exact in a double, in whatever order it is summed. A fraction
   * weighs nothing.
   */
  public long weight(int version, int position) {
    List<Feature> manifest = manifest(version);
    boolean fractional = position < manifest.size() && !manifest.get(position).kind.isWhole();
    return fractional ? 0 : (long) version + position;
  }

  public static double bias(int version) {
    return version / 16.0;
  }
}
