package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.core.FurrowException;
import dev.furrow.registry.CarriedTimes;
import dev.furrow.registry.Command;
import dev.furrow.registry.LastingChanges;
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

  /** Whether a recovery awaits its confirmation, or got that without the archive. */
  public static boolean mayBeOwed(Catalog catalog) {
    return !DeadEnds.recoveriesOpenAfter(DeadEnds.SO_FAR, catalog).isEmpty();
  }

  /** Whether they may be owed although no confirmation is to come. */
  public static boolean areOverdue(Catalog catalog) {
    return !catalog.restores().awaitConfirmation() && mayBeOwed(catalog);
  }

  public static Command.WithdrawAgain overdue(Catalog catalog, ObjectStore store) {
    return new Command.WithdrawAgain(
        asFarAsRecorded(catalog, store), catalog.readers(), catalog.signOn());
  }

  private static List<Change> find(Catalog recovered, ObjectStore store, boolean mustBeWhole) {
    DeadEnds ends = DeadEnds.owedTo(recovered, new Lineages(store));
    if (mustBeWhole && !ends.areWhole()) {
      throw FurrowException.refused(
          "the archive has lost a record from before the recovery, which may have had an erasure or a revocation. Repeat those from your own records, and then start the reason with `%s`"
              .formatted(WAIVER));
    } else if (ends.catalogs().isEmpty()) {
      return List.of();
    }
    long recoveredAt = recovered.cluster().lost().getLast().to();
    var lasting = new LastingChanges(recovered, recoveredAt, recovered, ends.catalogs());
    return CarriedTimes.by(recoveredAt + 1, lasting.changes());
  }
}
