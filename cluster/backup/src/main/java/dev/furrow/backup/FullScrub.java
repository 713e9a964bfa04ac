package dev.furrow.backup;

import dev.furrow.archive.Archive;
import dev.furrow.core.backup.Backup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads every record, log and base of a cluster's restore points, once. Any node may do so. */
public final class FullScrub {
  private static final int STRETCHES_AT_ONCE = 20_000;

  /**
   * What stays lost or damaged.
   *
   * @param lost each object, with the last time that needs it
   */
  public record Findings(Map<String, Long> lost) {}

  private final Archive archive;
  private final BackupObjects objects;
  private final Consumer<List<Backup.File>> mend;
  private final Map<String, Long> lost = new ConcurrentSkipListMap<>();
  private final List<Stretch> unread = new ArrayList<>();

  /**
   * @param mend has the nodes upload those of some files that they still have
   */
  public FullScrub(Archive archive, String cluster, Consumer<List<Backup.File>> mend) {
    this.archive = archive;
    this.objects = new BackupObjects(archive.objects(), cluster);
    this.mend = mend;
  }

  public Findings run() {
    if (Lineage.of(objects) instanceof Lineage lineage) {
      Set<Base> bases = new HashSet<>();
      for (Chapter chapter : lineage.chapters) {
        noting(
            chapter.start(),
            () -> bases.addAll(PointScrub.walk(lineage, chapter, objects.floor(), this::readSoon)));
      }
      readLogs();
      readFiles(bases);
    }
    // The pruner goes on meanwhile.
    long floor = objects.floor();
    lost.values().removeIf(time -> time < floor);
    return new Findings(lost);
  }

  private void readSoon(Stretch stretch) {
    unread.add(stretch);
    if (unread.size() == STRETCHES_AT_ONCE) {
      readLogs();
    }
  }

  private void readLogs() {
    Map<String, List<Stretch>> byObject = new HashMap<>();
    unread.stream()
        .distinct()
        .sorted(Comparator.comparingLong(Stretch::offset))
        .forEach(one -> byObject.computeIfAbsent(one.object(), _ -> new ArrayList<>()).add(one));
    unread.clear();
    Lookahead.runAll(
        List.copyOf(byObject.values()),
        log ->
            noting(
                log.stream().mapToLong(Stretch::lastTime).max().orElseThrow(),
                () -> Stretch.verify(log, objects.store)));
  }

  private void readFiles(Set<Base> bases) {
    Map<Backup.File, Long> local = new HashMap<>();
    Map<Backup.File, Long> archived = new HashMap<>();
    for (Base base : bases) {
      noting(
          base.time(),
          () -> {
            Base.Contents contents = objects.contentsOf(base);
            contents.files().forEach(file -> local.merge(file, base.time(), Math::max));
            contents.archived().forEach(file -> archived.merge(file, base.time(), Math::max));
          });
    }
    Predicate<Backup.File> isIntact = file -> archive.scrub(file.sha256());
    keepFailing(local, isIntact);
    if (!local.isEmpty()) {
      mend.accept(List.copyOf(local.keySet()));
      keepFailing(local, isIntact);
    }
    // The shards read those that they still use.
    keepFailing(archived, file -> Archive.lists(objects.store, file.sha256(), file.bytes()));
    for (Map<Backup.File, Long> files : List.of(local, archived)) {
      files.forEach((file, time) -> lost.merge(file.sha256(), time, Math::max));
    }
  }

  private static void keepFailing(Map<Backup.File, Long> files, Predicate<Backup.File> check) {
    Lookahead.inOrder(
        List.copyOf(files.keySet()),
        _ -> 0,
        file -> check.test(file) ? List.of(file) : List.<Backup.File>of(),
        sound -> sound.forEach(files::remove));
  }

  private void noting(long time, Runnable check) {
    try {
      check.run();
    } catch (LostObjectException e) {
      lost.merge(e.what, time, Math::max);
    }
  }
}
