package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds lost restore points before a restore does. Each step checks what the newest instant needs,
 * and has the writer start afresh if any of that is lost. It also checks one chapter, whose turn
 * follows from the time. Logs are looked for and not read. {@link Bases} checks the bases' files.
 *
 * <p>It must not run beside the node's {@link Pruner}.
 */
public final class PointScrub {
  private static final Logger LOG = LoggerFactory.getLogger(PointScrub.class);

  private final PointWriter writer;
  private final String cluster;

  /** By a time at which they spoil instants. */
  private final NavigableMap<Long, String> losses = new ConcurrentSkipListMap<>();

  public PointScrub(PointWriter writer, String cluster) {
    this.writer = writer;
    this.cluster = cluster;
  }

  /** The time between two steps. */
  public static long pause(Duration window) {
    return PointWriter.period(window) / 6;
  }

  /** The newest loss that has been found within the window. */
  public @Nullable String problem() {
    return losses.lastEntry() instanceof Map.Entry<Long, String> loss ? loss.getValue() : null;
  }

  public void step(ObjectStore store, long now, Duration window) {
    long promised = writer.through();
    if (promised == 0) {
      return;
    }
    Lineage lineage = Lineage.of(new BackupObjects(store, cluster));
    if (lineage != null) {
      checkChapter(lineage, now / pause(window), lineage.firstWithin(window));
    }
    try {
      checkNewest(lineage, promised);
    } catch (LostObjectException e) {
      note(promised, e);
      writer.startAfreshAfter(now);
    }
  }

  private void checkChapter(Lineage lineage, long turn, long first) {
    losses.headMap(first).clear();
    List<Chapter> within =
        lineage.chapters.stream().filter(chapter -> chapter.start() >= first).toList();
    if (!within.isEmpty()) {
      Chapter chapter = within.get(Math.floorMod(turn, within.size()));
      try {
        check(lineage, chapter, first);
        losses.subMap(chapter.start(), chapter.end()).clear();
      } catch (LostObjectException e) {
        note(chapter.start(), e);
      }
    }
  }

  private static void checkNewest(@Nullable Lineage lineage, long promised) {
    if (lineage == null || lineage.head.time() < promised) {
      throw new LostObjectException("the newest points");
    }
    var _ = lineage.objects.pointBefore(lineage.head.id().chapter());
    if (lineage.head.through() > 0) {
      Lookahead.runAll(
          Recipe.of(lineage, lineage.head.through()).shards(),
          shard -> lineage.objects.contentsOf(shard.base()));
    }
  }

  /** What only instants before {@code first} need may have been pruned. */
  private static void check(Lineage lineage, Chapter chapter, long first) {
    BackupObjects objects = lineage.objects;
    List<Point.Id> ids = objects.pointsOf(chapter);
    if (ids.isEmpty()) {
      return;
    }
    var _ = objects.pointBefore(chapter);
    var _ = objects.registryAtStartOf(chapter);
    Set<String> logs = new HashSet<>();
    Set<Base> bases = new HashSet<>();
    // Only its successor shows that a chapter has lost its last point.
    long from =
        lineage.beforeChapterOf(ids.getLast()) instanceof Point.Id before
            ? before.time()
            : chapter.start();
    lineage.forEachAfter(
        from - 1,
        ids.getLast(),
        point -> {
          point.stretches().stream()
              .filter(stretch -> stretch.lastTime() >= first)
              .forEach(stretch -> logs.add(stretch.object()));
          for (Track track : point.tracks()) {
            if (track.base() instanceof Base base && base.time() >= first) {
              bases.add(base);
            }
          }
        });
    objects.requireLogs(logs);
    Lookahead.runAll(List.copyOf(bases), objects::contentsOf);
  }

  private void note(long time, LostObjectException loss) {
    String text =
        "some instants near %s can't be restored: %s"
            .formatted(Times.format(time), loss.getMessage());
    if (losses.put(time, text) == null) {
      LOG.error("In the archive, {}", text);
    }
  }
}
