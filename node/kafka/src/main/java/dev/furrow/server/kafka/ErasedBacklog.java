package dev.furrow.server.kafka;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.LostTimes;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;

/**
 * After a restore, a record may be read later than the erasure that took it. If it is dated ahead,
 * a store would take it for a new row, so the reader goes by when it was written.
 */
final class ErasedBacklog {
  private ErasedBacklog() {}

  /**
   * @param stampMillis the record's timestamp, or a negative number
   */
  static boolean has(Row row, long stampMillis, Catalog catalog, int tableId, long now) {
    if (catalog.restores().all().isEmpty() || catalog.allErasures().isEmpty()) {
      return false;
    }
    // Some producers stamp a record with its event time.
    boolean isKnown = stampMillis >= 0 && stampMillis <= (now + Times.MINUTE) / Times.MILLISECOND;
    long written = stampMillis * Times.MILLISECOND;
    if (isKnown && written > catalog.restores().all().getLast().confirmedAt()) {
      return false;
    }
    Table table = catalog.table(tableId);
    ErasedRows erased = catalog.erased(tableId);
    return catalog.restores().all().stream()
        .anyMatch(
            restore -> {
              long erasedAt = erased.erasedAt(row.entityKey(), restore.confirmedAt());
              return erasedAt > restore.backupAsOf()
                  && (isKnown
                      ? written <= erasedAt
                      : row.eventTime() <= LostTimes.lastDated(table, erasedAt));
            });
  }
}
