package dev.furrow.faults.check;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Table;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tells when {@link Table#DAILY} was past its {@code max_lag}. */
final class Deliveries {
  private final NavigableMap<Long, Long> endsByPublication = new TreeMap<>(Map.of(0L, 0L));

  Deliveries(History history) {
    history.facts(Fact.Batch.class).stream()
        .filter(load -> load.table() == Table.DAILY && load.instant() != 0)
        .forEach(load -> endsByPublication.put(load.instant(), load.to()));
  }

  boolean isLateAt(long instant) {
    return instant - endsByPublication.floorEntry(instant).getValue() > Table.MAX_LAG;
  }

  boolean isLateWithin(long from, long to) {
    return isLateAt(to)
        || endsByPublication.subMap(from, false, to, true).keySet().stream()
            .anyMatch(publication -> isLateAt(publication - 1));
  }
}
