package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.ClusterRecord;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.backup.RestoreOptions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses among the clusters that have points in one archive, or refuses to guess. */
final class Lineages {
  private Lineages() {}

  /** In the order in which they began. */
  static List<Lineage> in(ObjectStore store) {
    return BackupObjects.clustersIn(store).stream()
        .flatMap(cluster -> Stream.ofNullable(Lineage.of(new BackupObjects(store, cluster))))
        .sorted(Comparator.comparingLong(Lineage::start))
        .toList();
  }

  static Lineage choose(List<Lineage> all, RestoreOptions wish) {
    List<Lineage> usable =
        all.stream()
            .filter(each -> each.head.through() > 0)
            .filter(each -> wish.cluster() == null || wish.cluster().equals(each.objects.cluster))
            .toList();
    if (usable.isEmpty()) {
      throw FurrowException.refused(
          wish.source()
              + " has no restore point"
              + (wish.cluster() == null ? "" : " of that cluster"));
    }
    long newest = usable.stream().mapToLong(each -> each.head.through()).max().orElseThrow();
    if (wish.at() instanceof Long at && at > newest) {
      throw FurrowException.refused(
          "%s is after the archive's newest instant, %s"
              .formatted(Times.format(at), Times.format(newest)));
    }
    List<Lineage> fitting = wish.at() instanceof Long at ? having(usable, at) : current(usable);
    if (fitting.size() > 1) {
      throw FurrowException.refused(
          "several clusters have written to %s; add one of: %s"
              .formatted(
                  wish.source(),
                  fitting.stream().map(Lineages::describe).collect(Collectors.joining("; "))));
    }
    return fitting.getFirst();
  }

  /** If none has the instant, the next one to begin says so. */
  private static List<Lineage> having(List<Lineage> usable, long at) {
    List<Lineage> reaching = usable.stream().filter(each -> each.head.through() >= at).toList();
    List<Lineage> begun = reaching.stream().filter(each -> each.start() <= at).toList();
    return begun.isEmpty() ? reaching.subList(0, 1) : begun;
  }

  /** A cluster replaces those that it was restored from, if they had stopped by then. */
  private static List<Lineage> current(List<Lineage> usable) {
    if (usable.size() == 1) {
      return usable;
    }
    Map<Lineage, ClusterRecord> records = new HashMap<>();
    usable.forEach(each -> records.put(each, each.newest().catalog().cluster()));
    return usable.stream()
        .filter(
            each ->
                records.values().stream()
                    .noneMatch(
                        other ->
                            replaces(
                                other,
                                Objects.requireNonNull(records.get(each)),
                                each.head.time())))
        .toList();
  }

  private static boolean replaces(ClusterRecord later, ClusterRecord earlier, long earlierEnd) {
    return later.createdAt() == earlier.createdAt()
        && later.lost().stream()
            .anyMatch(lost -> lost.from() - 1 <= earlierEnd && earlierEnd < lost.to());
  }

  private static String describe(Lineage lineage) {
    return "--from-cluster %s (%s to %s)"
        .formatted(
            lineage.objects.cluster,
            Times.format(lineage.start()),
            Times.format(lineage.head.through()));
  }
}
