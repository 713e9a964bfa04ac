package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.Restores;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.LastingChanges;
import java.util.ArrayList;
import java.util.List;

/** What a recovery lost of the {@link LastingChanges} that the archive had heard of. */
public final class LostWithdrawals {
  private LostWithdrawals() {}

  /** Of the recoveries that are not confirmed yet. */
  public static List<Change> of(Catalog recovered, ObjectStore store) {
    Lineages all = new Lineages(store);
    List<Catalog> recorded = new ArrayList<>();
    long known = Times.NEVER;
    for (Restores.Restore recovery : recovered.restores().all()) {
      TimeRange lost = new TimeRange(recovery.backupAsOf() + 1, recovery.restoredAt());
      if (recovery.confirmedAt() == Times.NEVER
          && all.beforeRecovery(recovered, lost) instanceof Lineage.Newest before) {
        recorded.add(before.catalog());
        known = Math.min(known, recovery.backupAsOf());
      }
    }
    return new LastingChanges(recovered, known, recovered, recorded).changes();
  }
}
