package dev.furrow.features;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An aggregate as the manual defines it, computed the slow way. */
record NaiveAggregate(
    String agg,
    Operand of,
    Filter where,
    long window,
    long hop,
    int newest,
    BigDecimal p,
    String latestPer) {
  private static final MathContext AMPLE = new MathContext(200);

  /** An id is a Long or a String. A field is absent if it is null. */
  record Event(long entity, long time, Object id, long acceptedAt, Map<String, Object> fields) {
    static final Comparator<Event> ORDER =
        Comparator.comparingLong(Event::time)
            .thenComparing(event -> event.id() instanceof String)
            .thenComparingLong(event -> event.id() instanceof Long number ? number : 0)
            .thenComparing(event -> event.id().toString());
  }

  /**
   * @param time that is read
   * @param loadedTo the end of a batch source's loads, or else {@link Times#NEVER}
   * @param isDaily whether that source may lag by a day
   */
  record End(long time, long loadedTo, boolean isDaily) {
    End(long time) {
      this(time, Times.NEVER, false);
    }
  }

  record Filter(String text, Predicate<Event> test) {}

  /** A field or an expression, and its value in an event, or null. */
  record Operand(String text, Function<Event, Object> value) {}

  /** A window of 0 is all time, and a hop or a newest of 0 is none. For nth_last, that is its n. */
  String yaml() {
    return "{agg: %s%s, where: \"%s\"%s%s%s%s%s}"
        .formatted(
            agg,
            of == null ? "" : ", of: \"" + of.text() + "\"",
            where.text(),
            window == 0 ? "" : ", window: " + window / Times.MINUTE + "m",
            hop == 0 ? "" : ", hop: " + hop / Times.MINUTE + "m",
            newest == 0 ? "" : (agg.equals("nth_last") ? ", n: " : ", newest: ") + newest,
            p == null ? "" : ", p: " + p,
            latestPer == null ? "" : ", latest_per: " + latestPer);
  }

  /** The events that match, out of an entity's visible ones in order. */
  List<Event> rows(List<Event> visible, End end) {
    return latestPer == null
        ? withValues(passing(visible, end))
        : visible.stream()
            .filter(one -> isWithin(one.time(), end) && one.fields().containsKey(latestPer))
            .toList();
  }

  private List<Event> withValues(List<Event> events) {
    return events.stream().filter(event -> of == null || of.value().apply(event) != null).toList();
  }

  private List<Event> passing(List<Event> visible, End end) {
    List<Event> events = visible.stream().filter(event -> isWithin(event.time(), end)).toList();
    if (latestPer != null) {
      Map<Object, Event> latest = new HashMap<>();
      events.forEach(event -> latest.put(normal(event.fields().get(latestPer)), event));
      latest.remove(null);
      events = List.copyOf(latest.values());
    }
    return events.stream().filter(where.test()).toList();
  }

  private boolean isWithin(long eventTime, End end) {
    if (end.loadedTo() == Times.NEVER) {
      return eventTime <= end.time() && isAfterStart(eventTime, end.time());
    }
    long until = until(end);
    return eventTime < until && isAfterStart(eventTime, hop == 0 ? until - 1 : until);
  }

  private long until(End end) {
    long until = Math.min(end.time() + 1, end.loadedTo());
    return end.isDaily() && hop != 0 && hop % Times.DAY == 0
        ? until / Times.DAY * Times.DAY
        : until;
  }

  private boolean isAfterStart(long eventTime, long time) {
    if (hop != 0) {
      return eventTime >= Math.floorDiv(time - window, hop) * hop;
    }
    return window == 0 || eventTime > time - window;
  }

  /** Fails unless that is the value at a time, or as near as an approximate one must be. */
  void check(Object actual, List<Event> visible, End end) {
    long time = Math.min(end.time(), until(end));
    List<Event> events = passing(visible, end);
    int first = newest == 0 || agg.equals("nth_last") ? 0 : Math.max(0, events.size() - newest);
    Object expected = value(withValues(events.subList(first, events.size())), time);
    if (expected instanceof BigDecimal number
        && (agg.equals("approx_percentile")
            || (agg.equals("approx_distinct") && number.intValue() > 100))) {
      assertThat(exact(actual)).as(this::yaml).isCloseTo(number, withinPercentage(2));
    } else {
      assertThat(normal(actual)).as(this::yaml).isEqualTo(expected);
    }
  }

  /** The exact value in the form of {@link #normal}, or null. */
  private Object value(List<Event> rows, long time) {
    List<Object> values = rows.stream().map(e -> of == null ? 1L : of.value().apply(e)).toList();
    BigDecimal count = BigDecimal.valueOf(values.size());
    if (values.isEmpty()
        && !List.of("count", "count_distinct", "approx_distinct", "sum").contains(agg)) {
      return null;
    }
    return normal(
        switch (agg) {
          case "count" -> count;
          case "count_distinct", "approx_distinct" ->
              values.stream().map(NaiveAggregate::normal).distinct().count();
          case "sum" ->
              values.stream().anyMatch(Double.class::isInstance)
                  ? (Object) sum(values).doubleValue()
                  : sum(values);
          case "avg" -> sum(values).divide(count, AMPLE).doubleValue();
          case "min" -> numbers(values).min(Comparator.naturalOrder()).orElseThrow();
          case "max" -> numbers(values).max(Comparator.naturalOrder()).orElseThrow();
          case "first" -> values.getFirst();
          case "last" -> values.getLast();
          case "nth_last" -> values.size() < newest ? null : values.get(values.size() - newest);
          case "variance" -> values.size() < 2 ? null : variance(values).doubleValue();
          case "stddev" -> values.size() < 2 ? null : variance(values).sqrt(AMPLE).doubleValue();
          case "slope" -> slope(rows, values);
          case "time_since_last" ->
              BigDecimal.valueOf(time - rows.getLast().time(), 6).doubleValue();
          case "percentile", "approx_percentile" -> percentile(sorted(values));
          case "mode" -> mode(sorted(values));
          default -> throw new IllegalArgumentException(agg);
        });
  }

  @SuppressWarnings("unchecked")
  private static List<Object> sorted(List<Object> values) {
    return values.stream()
        .map(NaiveAggregate::normal)
        .sorted((a, b) -> ((Comparable<Object>) a).compareTo(b))
        .toList();
  }

  private Object percentile(List<Object> sorted) {
    BigDecimal needed = p.multiply(BigDecimal.valueOf(sorted.size()));
    int atOrBelow = 1;
    while (BigDecimal.valueOf(atOrBelow).compareTo(needed) < 0) {
      atOrBelow++;
    }
    return sorted.get(atOrBelow - 1);
  }

  private static Object mode(List<Object> sorted) {
    Map<Object, Long> counts = sorted.stream().collect(groupingBy(value -> value, counting()));
    long most = Collections.max(counts.values());
    return sorted.stream().filter(value -> counts.get(value) == most).findFirst().orElseThrow();
  }

  /** Makes equal numbers equal objects, without losing a digit. */
  static Object normal(Object value) {
    return value instanceof Number ? exact(value).stripTrailingZeros() : value;
  }

  static BigDecimal exact(Object number) {
    return number instanceof Double real ? new BigDecimal(real) : new BigDecimal(number.toString());
  }

  private static Stream<BigDecimal> numbers(List<Object> values) {
    return values.stream().map(NaiveAggregate::exact);
  }

  private static BigDecimal sum(List<Object> values) {
    return numbers(values).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** From the distances to the means, all scaled by the count to keep them exact. */
  private static Double slope(List<Event> rows, List<Object> values) {
    BigDecimal count = BigDecimal.valueOf(rows.size());
    BigDecimal times = sum(rows.stream().<Object>map(Event::time).toList());
    BigDecimal total = sum(values);
    BigDecimal together = BigDecimal.ZERO;
    BigDecimal spread = BigDecimal.ZERO;
    for (int i = 0; i < rows.size(); i++) {
      BigDecimal time = exact(rows.get(i).time()).multiply(count).subtract(times);
      together = together.add(time.multiply(exact(values.get(i)).multiply(count).subtract(total)));
      spread = spread.add(time.pow(2));
    }
    return spread.signum() == 0
        ? null
        : together.multiply(exact(Times.DAY)).divide(spread, AMPLE).doubleValue();
  }

  /** The squared distances from the mean, all scaled by the count to keep them exact. */
  private static BigDecimal variance(List<Object> values) {
    BigDecimal count = BigDecimal.valueOf(values.size());
    BigDecimal sum = sum(values);
    return numbers(values)
        .map(value -> value.multiply(count).subtract(sum).pow(2))
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .divide(count.pow(2).multiply(count.subtract(BigDecimal.ONE)), AMPLE);
  }
}
