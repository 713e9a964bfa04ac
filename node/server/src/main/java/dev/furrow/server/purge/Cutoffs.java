package dev.furrow.server.purge;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.tables.Retention;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.store.Cutoff;
import java.util.HashMap;
import java.util.Map;

/** What retentions ask of a purge. */
final class Cutoffs {
  private Cutoffs() {}

  /** The horizons of a purge that begins now. */
  static Map<Integer, Long> dueIn(Catalog catalog) {
    Map<Integer, Long> horizons = new HashMap<>(catalog.purges().latest().horizons());
    catalog.retentions().stream()
        .filter(kept -> !mayReadPastHorizon(kept, catalog))
        .forEach(kept -> horizons.merge(kept.tableId(), kept.horizon(), Math::max));
    return horizons;
  }

  /** A window that reaches back to the upgrade looks among all events for an id at two times. */
  private static boolean mayReadPastHorizon(Retention kept, Catalog catalog) {
    long upgradedAt = catalog.upgradeOf(kept.tableId());
    return upgradedAt != Times.NEVER
        && kept.horizon()
            <= upgradedAt + Times.of(catalog.table(kept.tableId()).greatestMaxFuture());
  }

  static Map<Integer, Cutoff> of(Purge purge, Catalog catalog) {
    long upgradedAt = catalog.cluster().levels().beganAt(Level.V0_4);
    Map<Integer, Cutoff> cutoffs = new HashMap<>();
    purge
        .horizons()
        .forEach(
            (tableId, horizon) -> {
              Table table = catalog.table(tableId);
              // Earlier releases did not say which of a topic's rows were deletions.
              long trustedFrom = table.hadTopicBy(upgradedAt) ? upgradedAt : Times.BEGINNING;
              cutoffs.put(
                  tableId, new Cutoff(horizon, table.kind() != Table.Kind.SOURCE, trustedFrom));
            });
    return cutoffs;
  }
}
