package dev.furrow.server.purge;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Retention;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.util.HashMap;
import java.util.Map;

/** What retentions ask of a purge. */
final class Horizons {
  private Horizons() {}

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

  /** Whether a purge would take more than the last. One from before an upgrade had no cutoffs. */
  static boolean haveMoved(Catalog catalog) {
    Map<Integer, Long> due = dueIn(catalog);
    return !due.equals(catalog.purges().latest().horizons())
        || (catalog.cluster().levels().beganAt(Level.V0_5) != Times.NEVER
            && due.keySet().stream().anyMatch(tableId -> catalog.cutoffs(tableId).isEmpty()));
  }
}
