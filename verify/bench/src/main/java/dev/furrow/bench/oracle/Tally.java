package dev.furrow.bench.oracle;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.furrow.bench.workload.Event;
import dev.furrow.bench.workload.Feature.Aggregate;
import dev.furrow.bench.workload.Feature.Kind;
import dev.furrow.core.Times;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One aggregate at one instant, computed the plain way from events in any order. */
final class Tally {
  private static final MathContext PRECISE = new MathContext(50);

  /** A run checks so many estimates that some are over 2% off, but none should be this far. */
  static final double MAX_ESTIMATE_ERROR = 0.035;

  private static final Set<Kind> NEED_EVENTS =
      EnumSet.of(Kind.MEDIAN, Kind.APPROX_MEDIAN, Kind.MODE, Kind.SUM_OF_NEWEST);

  private final Aggregate feature;
  private final long earliest;
  private final long instant;
  private final BitSet distinct = new BitSet();
  private final List<Event> events = new ArrayList<>();
  private long count;
  private long sumAtNight;
  private long sum;
  private long sumOfSquares;
  private long largestAmount = Long.MIN_VALUE;
  private long lowestBalance = Long.MAX_VALUE;
  private @Nullable Event last;

  Tally(Aggregate feature, long instant) {
    this.feature = feature;
    this.instant = instant;
    long start = instant - feature.window();
    this.earliest = feature.hops() ? start - Math.floorMod(start, Times.DAY) : start + 1;
  }

  void add(Event event) {
    if (event.time() < earliest
        || event.time() > instant
        || !feature.filter().matches().test(event)) {
      return;
    }
    if (NEED_EVENTS.contains(feature.kind())) {
      events.add(event);
    }
    count++;
    sumAtNight += event.time() % Times.DAY < 6 * Times.HOUR ? event.amount() : 0;
    sum += event.amount();
    sumOfSquares = Math.addExact(sumOfSquares, event.amount() * event.amount());
    largestAmount = Math.max(largestAmount, event.amount());
    lowestBalance = Math.min(lowestBalance, event.balance());
    distinct.set(feature.column().equals(Aggregate.MERCHANT) ? event.merchant() : event.category());
    last = last == null || event.isAfter(last) ? event : last;
  }

  /** Becomes like another of the same feature and instant, having had no events itself. */
  void copy(Tally other) {
    distinct.or(other.distinct);
    events.addAll(other.events);
    count = other.count;
    sumAtNight = other.sumAtNight;
    sum = other.sum;
    sumOfSquares = other.sumOfSquares;
    largestAmount = other.largestAmount;
    lowestBalance = other.lowestBalance;
    last = other.last;
  }

  /** A {@link Double} where the exact result has to be rounded. */
  @Nullable Number value() {
    return switch (feature.kind()) {
      case COUNT -> count;
      case COUNT_DISTINCT, APPROX_DISTINCT -> (long) distinct.cardinality();
      case SUM -> money(sum);
      case MAX -> last == null ? null : money(largestAmount);
      case MIN -> last == null ? null : money(lowestBalance);
      case LAST -> last == null ? null : money(last.balance());
      case AVG -> last == null ? null : mean();
      case STDDEV -> count < 2 ? null : deviation();
      case TIME_SINCE_LAST -> last == null ? null : (Number) ((instant - last.time()) / 1e6);
      case MEDIAN, APPROX_MEDIAN -> last == null ? null : money(median());
      case MODE -> last == null ? null : money(mode());
      case SUM_OF_NEWEST -> money(sumOfNewest());
      case NIGHT_SUM -> money(sumAtNight);
    };
  }

  boolean isRightIfCountOrSum(JsonNode features) {
    return (feature.kind() != Kind.COUNT && feature.kind() != Kind.SUM)
        || Values.match(value(), features.path(feature.ref()), 1);
  }

  /** What was served if it is an estimate that is near enough, and otherwise the exact value. */
  @Nullable Number allowing(JsonNode served) {
    Number exact = value();
    double error =
        switch (feature.kind()) {
          case APPROX_MEDIAN -> 0.008;
          case APPROX_DISTINCT -> distinct.cardinality() <= 128 ? 0 : MAX_ESTIMATE_ERROR;
          default -> 0;
        };
    return exact != null
            && served.isNumber()
            && Math.abs(served.doubleValue() - exact.doubleValue()) < error * exact.doubleValue()
        ? served.decimalValue()
        : exact;
  }

  private long median() {
    return events.stream().mapToLong(Event::amount).sorted().toArray()[(events.size() - 1) / 2];
  }

  private long mode() {
    Map<Long, Long> counts = events.stream().collect(groupingBy(Event::amount, counting()));
    long most = Collections.max(counts.values());
    counts.values().removeIf(times -> times < most);
    return Collections.min(counts.keySet());
  }

  private long sumOfNewest() {
    return events.stream()
        .sorted((one, other) -> Boolean.compare(other.isAfter(one), one.isAfter(other)))
        .limit(Kind.NEWEST)
        .mapToLong(Event::amount)
        .sum();
  }

  private Double mean() {
    return money(sum).divide(BigDecimal.valueOf(count), PRECISE).doubleValue();
  }

  private Double deviation() {
    BigDecimal n = BigDecimal.valueOf(count);
    BigDecimal spread = BigDecimal.valueOf(sumOfSquares, 4).multiply(n).subtract(money(sum).pow(2));
    BigDecimal variance = spread.divide(n.multiply(BigDecimal.valueOf(count - 1)), PRECISE);
    return variance.sqrt(PRECISE).doubleValue();
  }

  private static BigDecimal money(long cents) {
    return BigDecimal.valueOf(cents, 2);
  }
}
