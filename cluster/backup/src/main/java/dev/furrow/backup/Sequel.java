package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.registry.LastingChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an archive knows to have followed a restored instant. The cluster's own {@link
 * LastingChanges} always hold. Those of its relatives, which share some of its history, hold if the
 * operator says that they served, and not if they were drills. Where it matters, they must say.
 *
 * @param catalog the restored one, with the changes that hold
 * @param doubt why the restore needs confirming, whatever its options say
 */
record Sequel(Catalog catalog, @Nullable String doubt) {
  static Sequel of(Catalog restored, long time, ObjectStore store, RestoreOptions wish) {
    Lineages all = new Lineages(store);
    String self = restored.cluster().id();
    Catalog own = restored;
    Map<String, List<Catalog>> relatives = new TreeMap<>();
    List<Catalog> served = new ArrayList<>();
    List<String> doubts = new ArrayList<>();
    for (String cluster : all.clusters) {
      if (!cluster.equals(self) && wish.drills().contains(cluster)) {
        continue;
      }
      Lineage.Newest newest = all.newestOf(cluster);
      if (newest == null) {
        doubts.add(lostRecordOf(cluster));
        continue;
      }
      Catalog last = newest.catalog();
      // A restored cluster keeps the time at which its original was created.
      if (last.cluster().createdAt() != restored.cluster().createdAt()) {
        continue;
      }
      boolean isOwn = cluster.equals(self);
      DeadEnds ends = DeadEnds.of(isOwn ? List.of(last, restored) : List.of(last), time, all);
      if (isOwn) {
        own = last;
        served.addAll(ends.catalogs());
      } else {
        relatives.put(cluster, Stream.concat(Stream.of(last), ends.catalogs().stream()).toList());
      }
      if (!newest.isWhole() || !ends.areWhole()) {
        doubts.add(lostRecordOf(cluster));
      }
    }
    for (String cluster : wish.served()) {
      if (!all.clusters.contains(cluster)) {
        throw FurrowException.refused(
            "--served names %s, but the archive has only %s".formatted(cluster, all.clusters));
      } else if (relatives.remove(cluster) instanceof List<Catalog> relative) {
        served.addAll(relative);
      }
    }
    LastingChanges lasting = new LastingChanges(restored, time, own, served);
    requireAnswers(lasting, relatives, all);
    List<String> redefined =
        Stream.of(List.of(own), served, betweenEdits(restored, time, own, all))
            .flatMap(List::stream)
            .flatMap(later -> redefined(restored, later))
            .distinct()
            .toList();
    if (!redefined.isEmpty()) {
      doubts.add("the tables %s were defined otherwise later".formatted(redefined));
    }
    return new Sequel(lasting.applied(), doubts.isEmpty() ? null : String.join(", and ", doubts));
  }

  /** A topic keeps the records of a definition that was changed back since. */
  private static List<Catalog> betweenEdits(
      Catalog restored, long time, Catalog own, Lineages all) {
    return restored.tables().stream()
        .filter(table -> table.kafka() != null)
        .flatMap(
            table ->
                own.audit().stream()
                    .filter(
                        entry ->
                            entry.time() > time
                                && entry.action().equals("apply")
                                && entry.subject().equals(table.name()))
                    .skip(1))
        .map(AuditEntry::time)
        .distinct()
        .flatMap(edit -> Stream.ofNullable(all.catalogBefore(own.cluster().id(), edit)))
        .toList();
  }

  private static String lostRecordOf(String cluster) {
    return "the archive has lost a record of cluster %s, which may have had an erasure or a revocation"
        .formatted(cluster);
  }

  private static void requireAnswers(
      LastingChanges lasting, Map<String, List<Catalog>> unanswered, Lineages all) {
    List<String> questions = new ArrayList<>();
    unanswered.forEach(
        (cluster, relative) -> {
          List<String> further = lasting.furtherIn(relative);
          if (!further.isEmpty()) {
            questions.add(all.describe(cluster) + " has " + String.join(" and ", further));
          }
        });
    if (!questions.isEmpty()) {
      throw FurrowException.refused(
          "other clusters withdrew what this restore would bring back. For each, add `--drill ID` if that was a rehearsal, or `--served ID` if it holds: "
              + String.join("; ", questions));
    }
  }

  /** The old definitions of these would misread later records, or end rows that were kept. */
  private static Stream<String> redefined(Catalog restored, Catalog later) {
    BiPredicate<Table, Table> differ =
        (old, since) ->
            (old.kafka() != null && !readingOf(since).equals(readingOf(old)))
                || (restored.retentionOf(old.id()) instanceof Duration period
                    && !period.equals(later.retentionOf(since.id())));
    return restored.tables().stream()
        .filter(
            old ->
                later.tables().stream()
                    .anyMatch(since -> since.name().equals(old.name()) && differ.test(old, since)))
        .map(Table::name);
  }

  /** The rest of a stream's settings are learnt, and not declared. */
  private static List<@Nullable Object> readingOf(Table table) {
    return table.stream() instanceof StreamSettings stream
        ? Arrays.<@Nullable Object>asList(
            table.schema(),
            stream.kafka(),
            stream.optional(),
            stream.watermark(),
            stream.fixedEntity())
        : Arrays.<@Nullable Object>asList(table.schema());
  }
}
