package dev.furrow.timeline.leader;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.Salvage;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.timeline.wire.Bookmark;
import java.util.List;

/**
 * What was known when an operator let a member carry on alone. By doing so it commits the rest of
 * its log, although the others may have committed different entries for those instants.
 *
 * @param committed entries that were known to be committed before that
 * @param disputedAfter the time from which two histories were served, or {@link Times#NEVER}
 */
public record Survival(String reason, List<Bookmark> committed, long disputedAfter) {
  /** Calls lost all that follows the last entry of this log that is proved to be committed. */
  Command.RecoverRegistry recovery(Reigns reigns, Catalog logged, Salvage.Source disk) {
    long proved =
        committed.stream().mapToLong(reigns::provedBy).max().orElse(reigns.newest().time());
    // Where entries that are both committed conflict, neither history's answers can be repeated.
    long agreed =
        committed.stream()
            .filter(entry -> entry.reign() <= proved && reigns.contradicts(entry))
            .mapToLong(reigns::lastBefore)
            .reduce(Math.min(proved, disputedAfter), Math::min);
    Salvage salvage =
        agreed < proved ? null : disk.beyond(logged, proved, reigns.newest().time(), reigns::endOf);
    return new Command.RecoverRegistry(
        Math.max(agreed, reigns.firstTime() - 1), reason, /* thorough= */ true, salvage);
  }
}
