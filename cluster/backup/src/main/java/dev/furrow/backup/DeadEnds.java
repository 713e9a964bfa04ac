package dev.furrow.backup;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Restores;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.core.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A recovery goes back to an older disk, so the history that the archive had until then ends there.
 * What was withdrawn in it still holds. Restores and confirmations both learn of that here.
 *
 * @param catalogs the last of each such history, as far as it can be read
 * @param areWhole whether the archive has lost no record that they need
 */
record DeadEnds(List<Catalog> catalogs, boolean areWhole) {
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
    List<Catalog> catalogs = new ArrayList<>();
    boolean areWhole = true;
    while (recoveries.pollLast() instanceof Long recovery && all.reachesBack(cluster, recovery)) {
      Lineage.Newest end = all.newestOf(cluster, recovery);
      areWhole &= end != null && end.isWhole();
      if (end != null) {
        catalogs.add(end.catalog());
        // A recovery may have lost an earlier one.
        recoveries.addAll(recoveriesOpenAfter(time, end.catalog()));
      }
    }
    return new DeadEnds(catalogs, areWhole);
  }

  /** Adds a history whose time had leapt, so that its last points are dated after the recovery. */
  DeadEnds withOneAhead(Catalog recovered, Lineages all) {
    List<TimeRange> lost = recovered.cluster().lost();
    if (LostWithdrawals.mayBeOwed(recovered)
        && all.newestOf(recovered.cluster().id()) instanceof Lineage.Newest last
        && !last.catalog().cluster().lost().contains(lost.getLast())) {
      return new DeadEnds(
          Stream.concat(catalogs.stream(), Stream.of(last.catalog())).toList(),
          areWhole && last.isWhole());
    }
    return this;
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
