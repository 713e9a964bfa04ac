package dev.furrow.backup;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Restores;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A recovery goes back to an older disk, so the history that the archive had until then ends there.
 * What was withdrawn in it still holds. Restores and confirmations both learn of that here.
 *
 * @param catalogs the last of each such history, as far as it can be read
 * @param areWhole whether the archive has lost no record that they need
 */
record DeadEnds(List<Catalog> catalogs, boolean areWhole) {
  static final DeadEnds NONE = new DeadEnds(List.of(), true);

  /** After every confirmation that has been given. */
  static final long SO_FAR = Times.NEVER - 1;

  /**
   * Those of a cluster's recoveries that had not been confirmed by a time, or only without the
   * archive.
   *
   * @param known some of that cluster's catalogs
   */
  static DeadEnds of(List<Catalog> known, long time, Lineages all) {
    String cluster = known.getFirst().cluster().id();
    NavigableSet<Long> recoveries = new TreeSet<>();
    known.forEach(catalog -> recoveries.addAll(recoveriesOpenAfter(time, catalog)));
    // A confirmation has repeated these under true dates, which their false ones would outrank.
    Set<Long> owed = new HashSet<>(recoveriesOpenAfter(SO_FAR, known.getFirst()));
    Set<Long> seen = new HashSet<>();
    DeadEnds found = NONE;
    while (recoveries.pollLast() instanceof Long recovery) {
      if (!seen.add(recovery)) {
        continue;
      }
      DeadEnds ends =
          all.reachesBack(cluster, recovery) ? of(all.newestOf(cluster, recovery)) : NONE;
      if (owed.contains(recovery)) {
        ends = all.abandonedBy(cluster, recovery).and(ends);
      }
      for (Catalog end : ends.catalogs) {
        // A recovery may have lost an earlier one.
        recoveries.addAll(recoveriesOpenAfter(time, end));
        owed.addAll(recoveriesOpenAfter(SO_FAR, end));
      }
      found = found.and(ends);
    }
    return found;
  }

  /** Null stands for one that can't be read. */
  static DeadEnds of(Lineage.@Nullable Newest end) {
    return end == null
        ? new DeadEnds(List.of(), false)
        : new DeadEnds(List.of(end.catalog()), end.isWhole());
  }

  /** Those of the recoveries that are still owed what was withdrawn. */
  static DeadEnds owedTo(Catalog recovered, Lineages all) {
    // Until it is set aside, an abandoned history is the newest. That may happen at any moment.
    DeadEnds ahead =
        LostWithdrawals.mayBeOwed(recovered)
                && all.newestOf(recovered.cluster().id()) instanceof Lineage.Newest last
                && !last.catalog().cluster().lost().contains(recovered.cluster().lost().getLast())
            ? of(last)
            : NONE;
    return of(List.of(recovered), SO_FAR, all).and(ahead);
  }

  DeadEnds and(DeadEnds other) {
    return new DeadEnds(
        Stream.concat(catalogs.stream(), other.catalogs.stream()).toList(),
        areWhole && other.areWhole);
  }

  /** An ancestor's are left out, since the restore that made the cluster has heeded them. */
  static List<Long> recoveriesOpenAfter(long time, Catalog catalog) {
    long begun = catalog.auditLog().restores().mapToLong(AuditEntry::time).findFirst().orElse(0);
    return Stream.concat(
            // Before level 5, a recovery took no confirmation.
            catalog.cluster().lost().stream().map(TimeRange::to).filter(at -> at > time),
            catalog.restores().all().stream()
                .filter(one -> one.confirmedAt() > time || one.awaitsArchive())
                .map(Restores.Restore::restoredAt))
        .filter(at -> at > begun)
        .toList();
  }
}
