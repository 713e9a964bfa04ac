package dev.furrow.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One feature version, written {@code spend@v1:total_30d}, and for whom and when to read it, as in
 * {@code conduct@v1:late via cards@v1:owner_id ago 90d}.
 *
 * @param via the feature whose value is the key to read it for; null for the request's own key
 * @param ago how long before the event time to read it. It does not move {@code via}.
 */
public record FeatureRef(ViewId view, String feature, @Nullable FeatureRef via, Ago ago) {
  private static final String VIA = " via ";
  private static final String AGO = " ago ";

  public FeatureRef(ViewId view, String feature) {
    this(view, feature, null, Ago.NONE);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static FeatureRef parse(String text) {
    int ago = text.lastIndexOf(AGO);
    String linked = ago < 0 ? text : text.substring(0, ago);
    int via = linked.indexOf(VIA);
    return parsePlain(via < 0 ? linked : linked.substring(0, via))
        .through(via < 0 ? null : parsePlain(linked.substring(via + VIA.length())))
        .earlier(ago < 0 ? Ago.NONE : Ago.parse(text.substring(ago + AGO.length())));
  }

  /** Reads only the name of a feature version. */
  public static FeatureRef parsePlain(String text) {
    int colon = text.indexOf(':');
    if (colon < 0 || colon == text.length() - 1 || text.lastIndexOf("@v", colon) < 0) {
      throw FurrowException.badInput(
          "'" + text + "' is not a feature version such as spend@v1:total_30d");
    }
    return new FeatureRef(ViewId.parse(text.substring(0, colon)), text.substring(colon + 1));
  }

  public boolean isPlain() {
    return via == null && ago.isNone();
  }

  /** The feature version alone. */
  public FeatureRef plain() {
    return isPlain() ? this : new FeatureRef(view, feature);
  }

  /** The feature versions that it names: its own, and its link's. */
  public Stream<FeatureRef> named() {
    return via == null ? Stream.of(plain()) : Stream.of(plain(), via.plain());
  }

  public FeatureRef through(@Nullable FeatureRef link) {
    return new FeatureRef(view, feature, link, ago);
  }

  /** What it reads for a request that is itself so far back. */
  public FeatureRef earlier(Ago request) {
    return request.isNone() ? this : new FeatureRef(view, feature, via, request.then(ago));
  }

  /**
   * What this entry of {@code uses} reads when its feature is read as {@code outer}. A link moves
   * in time with that feature.
   */
  public FeatureRef within(FeatureRef outer) {
    return outer.isPlain()
        ? this
        : new FeatureRef(
            view, feature, via == null ? outer.via : via.earlier(outer.ago), outer.ago.then(ago));
  }

  @JsonValue
  @Override
  public String toString() {
    return view + ":" + feature + (via == null ? "" : VIA + via) + (ago.isNone() ? "" : AGO + ago);
  }
}
