package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.Restores;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.LastingChanges;
import java.util.ArrayList;
import java.util.List;

/** What a recovery lost of the {@link LastingChanges} that the archive had heard of. */
public final class LostWithdrawals {
  /** Starts the reason of an operator who makes do with {@link #asFarAsRecorded}. */
  public static final String WAIVER = "despite the lost record:";

  private LostWithdrawals() {}

  /** Of the recoveries that are not confirmed yet. Refused if the archive may have lost any. */
  public static List<Change> of(Catalog recovered, ObjectStore store) {
    return find(recovered, store, /* mustBeWhole= */ true);
  }

  public static List<Change> asFarAsRecorded(Catalog recovered, ObjectStore store) {
    return find(recovered, store, /* mustBeWhole= */ false);
  }

  private static List<Change> find(Catalog recovered, ObjectStore store, boolean mustBeWhole) {
    Lineages all = new Lineages(store);
    List<Catalog> recorded = new ArrayList<>();
    long known = Times.NEVER;
    for (Restores.Restore recovery : recovered.restores().all()) {
      TimeRange lost = new TimeRange(recovery.backupAsOf() + 1, recovery.restoredAt());
      if (recovery.confirmedAt() == Times.NEVER
          && all.beforeRecovery(recovered, lost) instanceof Lineage.Newest before) {
        if (mustBeWhole && !before.isWhole()) {
          throw FurrowException.refused(
              "the archive has lost a record from before the recovery, which may have had an erasure or a revocation. Repeat those from your own records, and then start the reason with `%s`"
                  .formatted(WAIVER));
        }
        recorded.add(before.catalog());
        known = Math.min(known, recovery.backupAsOf());
      }
    }
    return new LastingChanges(recovered, known, recovered, recorded).changes();
  }
}
