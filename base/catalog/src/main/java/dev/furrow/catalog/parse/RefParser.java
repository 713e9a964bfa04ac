package dev.furrow.catalog.parse;

import dev.furrow.core.Ago;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Months;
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
        .earlier(item.optional("ago").map(RefParser::ago).orElse(Ago.NONE));
  }

  private static Ago ago(Element span) {
    return span.isText() && Months.areNamedIn(span.text())
        ? span.as(Ago::parse)
        : Ago.of(Times.of(span.positiveDuration()));
  }
}
