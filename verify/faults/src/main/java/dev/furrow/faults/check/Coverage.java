package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.COVERAGE;

import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * How often the nodes took the store's short cuts, by their own metrics. What a node counted just
 * before it died is missed.
 */
public record Coverage(long summaryScans, long directReads, long settledRows, long liveFoldScans) {
  /** A node's files must first outgrow its cache. */
  private static final long ENOUGH_EVICTION = 2 * Times.MINUTE;

  /** Those of a wide run. */
  static List<Predicate<Op<?>>> premises() {
    return List.of(
        counted(Fact.Counters::summaryScans),
        counted(Fact.Counters::settledRows),
        counted(Fact.Counters::liveFoldScans));
  }

  private static Predicate<Op<?>> counted(ToLongFunction<Fact.Counters> counter) {
    return op -> op.fact() instanceof Fact.Counters counters && counter.applyAsLong(counters) > 0;
  }

  static Coverage measure(History history, Findings findings) {
    Coverage reached =
        new Coverage(
            total(history, Fact.Counters::summaryScans),
            Math.max(
                0,
                total(history, Fact.Counters::diskWaits)
                    - total(history, Fact.Counters::diskRestarts)),
            total(history, Fact.Counters::settledRows),
            total(history, Fact.Counters::liveFoldScans));
    if (history.began().wide() && reached.summaryScans == 0) {
      findings.add(COVERAGE, "no summary served a read");
    }
    if (history.began().wide() && reached.settledRows == 0) {
      findings.add(COVERAGE, "no flush or merge set a repeated or replaced row apart");
    }
    if (history.began().wide() && reached.liveFoldScans == 0) {
      findings.add(COVERAGE, "no live fold served a read");
    }
    if (reached.directReads == 0
        && history.all(Fact.Evicted.class).stream()
            .anyMatch(op -> op.end() - op.start() >= ENOUGH_EVICTION)) {
      findings.add(COVERAGE, "no score read past the page cache");
    }
    return reached;
  }

  /** A counter that has fallen has started again. */
  private static long total(History history, ToLongFunction<Fact.Counters> counter) {
    Map<String, Long> lastByNode = new HashMap<>();
    long total = 0;
    for (Op<Fact.Counters> op : history.succeeded(Fact.Counters.class)) {
      long count = counter.applyAsLong(op.fact());
      long last = lastByNode.getOrDefault(String.valueOf(op.node()), 0L);
      total += count < last ? count : count - last;
      lastByNode.put(String.valueOf(op.node()), count);
    }
    return total;
  }
}
