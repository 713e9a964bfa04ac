package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.views.FeatureDays;
import dev.furrow.core.Ago;
import dev.furrow.core.FeatureRef;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The features of a {@link Plan} that are read for another key than its subject's, or at an earlier
 * event time. They are evaluated beside that key's rows, and come back as {@link Gathered} values.
 *
 * @param keyColumns the entity types whose keys make up its own
 * @param link where its key comes from, if not from the request
 * @param calendars the different ones in which that counts
 * @param calendarOf for each feature, the index of its own among those
 * @param refs all plain
 * @param places for each of those, its place among the plan's values
 * @param spec the text from which any node compiles it; see {@link #compile}
 * @param digest {@link #digestOf of} the spec
 */
public record PlanPart(
    List<String> keyColumns,
    @Nullable Link link,
    Ago ago,
    List<FeatureDays> calendars,
    List<Integer> calendarOf,
    List<FeatureRef> refs,
    int[] places,
    String spec,
    String digest) {
  private static final String DIGEST_MARK = "#";
  private static final int DIGEST_DIGITS = 32;

  /** A value of an earlier part. */
  public record Link(FeatureRef feature, int part, int column) {}

  /** The event time at which one calendar's features are read for a request at {@code time}. */
  public long readAt(int calendar, Catalog catalog, long time, long asOf) {
    return readAt(calendar, catalog, time, asOf, asOf);
  }

  /** The same for a training row. Features that it precedes count the days of the snapshot. */
  public long readAt(int calendar, Catalog catalog, long time, long asOf, long snapshot) {
    FeatureDays days = calendars.get(calendar);
    long countedAt = asOf < days.definedAt() ? snapshot : asOf;
    return ago.isNone() ? time : days.minus(time, ago, catalog.cluster().calendars(), countedAt);
  }

  static String specOf(PlanCompiler.Detail detail, List<FeatureRef> refs) {
    return refs.stream()
        .map(FeatureRef::toString)
        .collect(Collectors.joining(",", detail + ",", ""));
  }

  /** A short name for a spec, which no other has. */
  public static String digestOf(String spec) {
    return DIGEST_MARK
        + Sha256.hex(spec.getBytes(StandardCharsets.UTF_8)).substring(0, DIGEST_DIGITS);
  }

  public static boolean isDigest(String specOrDigest) {
    return specOrDigest.startsWith(DIGEST_MARK);
  }

  /** The plan of a part, which has no parts itself. */
  public static Plan compile(Catalog catalog, String spec) {
    List<String> words = List.of(spec.split(","));
    List<FeatureRef> refs = words.stream().skip(1).map(FeatureRef::parsePlain).toList();
    return new Plan(
        PlanCompiler.forOneKey(catalog, refs, PlanCompiler.Detail.valueOf(words.getFirst())));
  }
}
