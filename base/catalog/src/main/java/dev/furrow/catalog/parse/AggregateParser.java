package dev.furrow.catalog.parse;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.Aggregate.Agg;
import dev.furrow.catalog.definitions.WindowLength;
import dev.furrow.core.Months;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads one feature of an aggregated view, and refuses one whose cost would have no bound. */
final class AggregateParser {
  private static final int MAX_NEWEST = 1_000;
  private static final Set<Agg> OVER_LATEST =
      EnumSet.of(Agg.COUNT, Agg.SUM, Agg.AVG, Agg.MIN, Agg.MAX, Agg.COUNT_DISTINCT);

  private AggregateParser() {}

  static Aggregate parse(String name, Element feature) {
    feature.allowing(
        "agg",
        "of",
        "where",
        "window",
        "hop",
        "newest",
        "p",
        "n",
        "align",
        "latest_per",
        "description");
    Agg agg = feature.required("agg").oneOf(Agg.class);
    if (agg != Agg.COUNT && agg != Agg.TIME_SINCE_LAST) {
      feature.required("of");
    }
    WindowLength window = feature.orNull("window", AggregateParser::window);
    requireAligned(window, feature);
    String latestPer = latestPer(agg, feature);
    Duration hop = feature.orNull("hop", Element::positiveDuration);
    Integer newest = feature.orNull("newest", AggregateParser::newest);
    if (window == null) {
      if (latestPer == null) {
        requireBoundedOverAllTime(agg, feature);
      }
      if (hop != null || newest != null || agg == Agg.NTH_LAST) {
        throw feature.error(
            (hop != null ? "a hop" : newest != null ? "`newest`" : "nth_last") + " needs a window");
      }
    }
    return new Aggregate(
        name,
        agg,
        feature.orNull("of", of -> of.text(DefinitionParser.MAX_TEXT)),
        feature.orNull("where", where -> where.text(DefinitionParser.MAX_TEXT)),
        window,
        hop,
        newest,
        share(agg, feature),
        place(agg, feature),
        latestPer);
  }

  private static WindowLength window(Element length) {
    if (length.isText() && length.text().matches("\\d+y")) {
      throw length.error("years differ in length; write `365d`, or `12mo` with `align: month`");
    }
    return length.isText() && Months.areNamedIn(length.text())
        ? length.as(WindowLength::parse)
        : WindowLength.sliding(length.positiveDuration());
  }

  private static void requireAligned(@Nullable WindowLength window, Element feature) {
    WindowLength.Kind kind = window == null ? WindowLength.Kind.SLIDING : window.kind();
    if (feature.optional("align").orElse(null) instanceof Element align) {
      if (!align.text().equals("month") || kind != WindowLength.Kind.WHOLE_MONTHS) {
        throw align.error(
            "only `align: month`, beside a window such as `3mo`; for the month so far, write `window: month` alone");
      }
    } else if (kind == WindowLength.Kind.WHOLE_MONTHS) {
      throw feature
          .required("window")
          .error(
              "months differ in length; add `align: month` for the whole months before the one that is read, or give the window in days");
    }
    if (kind != WindowLength.Kind.SLIDING && feature.optional("hop").isPresent()) {
      throw feature.required("hop").error("not for a window of months, which starts with a month");
    }
  }

  private static @Nullable String latestPer(Agg agg, Element feature) {
    if (!(feature.optional("latest_per").orElse(null) instanceof Element field)) {
      return null;
    }
    if (!OVER_LATEST.contains(agg)) {
      throw field.error("only for count, sum, avg, min, max and count_distinct");
    }
    if (feature.optional("newest").isPresent()) {
      throw feature.required("newest").error("not beside `latest_per`, which picks the events");
    }
    return field.text(DefinitionParser.MAX_TEXT);
  }

  private static void requireBoundedOverAllTime(Agg agg, Element feature) {
    String alternative =
        switch (agg) {
          case COUNT_DISTINCT -> ", or write `agg: approx_distinct`";
          case PERCENTILE -> ", or write `agg: approx_percentile`";
          case MODE -> "";
          default -> null;
        };
    if (alternative != null) {
      throw feature.error(
          "%s needs a window, since its cost grows with the values; add one such as `window: 30d`%s"
              .formatted(agg.spelling(), alternative));
    }
  }

  private static int newest(Element count) {
    int newest = count.integer(1);
    if (newest > MAX_NEWEST) {
      throw count.error(
          "at most " + MAX_NEWEST + ", since every read goes through that many events");
    }
    return newest;
  }

  private static @Nullable Integer place(Agg agg, Element feature) {
    if (agg != Agg.NTH_LAST) {
      if (feature.optional("n").isPresent()) {
        throw feature.required("n").error("only for nth_last");
      }
      return null;
    }
    if (feature.optional("newest").isPresent()) {
      throw feature.required("newest").error("not for nth_last, whose `n` picks the event");
    }
    return feature
        .optional("n")
        .map(AggregateParser::newest)
        .orElseThrow(() -> feature.error("add `n`; `n: 3` gives the third last"));
  }

  private static @Nullable Double share(Agg agg, Element feature) {
    if (agg == Agg.PERCENTILE || agg == Agg.APPROX_PERCENTILE) {
      return feature
          .optional("p")
          .map(Element::share)
          .orElseThrow(() -> feature.error("add `p`, from 0 to 1; `p: 0.5` gives the median"));
    }
    if (feature.optional("p").isPresent()) {
      throw feature.required("p").error("only for percentile and approx_percentile");
    }
    return null;
  }
}
