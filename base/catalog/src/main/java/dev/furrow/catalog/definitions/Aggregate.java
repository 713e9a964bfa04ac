package dev.furrow.catalog.definitions;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.Durations;
import dev.furrow.core.rows.TableSchema;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One feature of an aggregated view.
 *
 * @param of the field or expression that is aggregated; a count and time since last may go without
 * @param where an expression that picks the events
 * @param window absent for all time since the source's origin
 * @param hop the window's start is rounded down to a multiple of this, and included
 * @param newest only so many of the events count, the newest
 * @param p of a percentile, from 0 to 1
 * @param n of {@code nth_last}; 1 is the last
 * @param latestPer a field, for each value of which only the newest event in the window counts
 */
public record Aggregate(
    String name,
    Agg agg,
    @Nullable String of,
    @Nullable String where,
    @Nullable WindowLength window,
    @Nullable Duration hop,
    @Nullable Integer newest,
    @Nullable Double p,
    @Nullable Integer n,
    @Nullable String latestPer) {

  /** The aggregate functions. */
  public enum Agg {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX,
    FIRST,
    LAST,
    VARIANCE,
    STDDEV,
    COUNT_DISTINCT,
    TIME_SINCE_LAST,
    PERCENTILE,
    MODE,
    APPROX_DISTINCT,
    APPROX_PERCENTILE,
    NTH_LAST,
    SLOPE;

    public String spelling() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Whether {@link #of} is an expression. A field's name may look like one, and goes first. */
  public boolean computes(TableSchema source) {
    return of != null && source.indexOf(of) < 0;
  }

  /** The names in it, which include all the fields that it reads. */
  public Stream<String> names(TableSchema source) {
    return Stream.of(
            Stream.ofNullable(of).flatMap(computes(source) ? ExpressionNames::in : Stream::of),
            Stream.ofNullable(where).flatMap(ExpressionNames::in),
            Stream.ofNullable(latestPer))
        .flatMap(names -> names);
  }

  /** All of it but its name, in words, and in the order in which its parts apply. */
  public String formula() {
    String share = p == null ? null : BigDecimal.valueOf(p).stripTrailingZeros().toPlainString();
    String arguments =
        Stream.of(of, share, n)
            .filter(Objects::nonNull)
            .map(String::valueOf)
            .collect(joining(", "));
    return Stream.of(
            agg.spelling() + "(" + arguments + ")",
            newest == null ? null : "of the newest " + newest,
            latestPer == null ? null : "of the latest event for each " + latestPer,
            "over " + (window == null ? "all time" : window.inWords()),
            hop == null ? null : "every " + Durations.format(hop),
            where == null ? null : (latestPer == null ? "where " : "and of those, where ") + where)
        .filter(Objects::nonNull)
        .collect(joining(" "));
  }

  /** What it uses that release 0.5.0 does not know, if anything. */
  public @Nullable String novelty() {
    if (agg == Agg.NTH_LAST || agg == Agg.SLOPE) {
      return agg.spelling();
    }
    if (window != null && window.kind() != WindowLength.Kind.SLIDING) {
      return "a window of months";
    }
    return latestPer == null ? null : "latest_per";
  }
}
