package dev.furrow.catalog.parse;

import dev.furrow.core.FeatureRef;
import dev.furrow.core.Times;
import java.util.stream.Stream;

/** Reads a feature as a manifest or {@code uses} names it. */
final class RefParser {
  private RefParser() {}

  /** A feature version alone, or {@code ref} with {@code via} and {@code ago}. */
  static FeatureRef parse(Element item, String... otherKeys) {
    if (item.isText()) {
      return item.as(FeatureRef::parse);
    }
    item.allowing(Stream.concat(Stream.of(otherKeys), Stream.of("ref", "via", "ago")).toList());
    if (item.optional("via").isEmpty() && item.optional("ago").isEmpty()) {
      return item.required("ref").as(FeatureRef::parse);
    }
    return item.required("ref")
        .as(FeatureRef::parsePlain)
        .through(item.orNull("via", via -> via.as(FeatureRef::parsePlain)))
        .earlier(item.optional("ago").map(Element::positiveDuration).map(Times::of).orElse(0L));
  }
}
