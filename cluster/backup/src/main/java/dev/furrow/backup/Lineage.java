package dev.furrow.backup;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Ruling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's newest point in the archive, and those that it follows. */
final class Lineage {
  final BackupObjects objects;
  final Point head;
  private final Set<Chapter> kept;

  private Lineage(BackupObjects objects, Point head, List<Chapter> kept) {
    this.objects = objects;
    this.head = head;
    this.kept = Set.copyOf(kept);
  }

  /** Null if the cluster has no point. A deposed leader's chapter may have begun last. */
  static @Nullable Lineage of(BackupObjects objects) {
    long floor = objects.floor();
    List<Chapter> kept =
        objects.chapters().stream()
            .filter(chapter -> chapter.end() > floor)
            .sorted(Comparator.comparingLong(Chapter::end).reversed())
            .toList();
    Point.Id newest = null;
    for (Chapter chapter : kept) {
      if (newest == null || chapter.end() > newest.time()) {
        for (Point.Id id : objects.pointsOf(chapter)) {
          newest = newest == null || id.time() > newest.time() ? id : newest;
        }
      }
    }
    return newest == null ? null : new Lineage(objects, objects.point(newest), kept);
  }

  /** One that a hold keeps, whatever the floor has become. */
  static Lineage held(BackupObjects objects, Point.Id head) {
    return new Lineage(objects, objects.point(head), objects.chapters());
  }

  /** The newest restorable instant is always within the window. */
  long firstWithin(Duration window) {
    return Math.min(head.time() - Times.of(window), head.through());
  }

  long start() {
    return kept.stream().mapToLong(Chapter::start).min().orElseThrow();
  }

  /** The last point before a point's chapter, unless there is none or it was pruned. */
  Point.@Nullable Id beforeChapterOf(Point.Id id) {
    Point.Id before = objects.pointBefore(id.chapter());
    return before != null && kept.contains(before.chapter()) ? before : null;
  }

  /** The last point of each chapter, from the first that reaches a time. */
  List<Point.Id> chapterEnds(long from, Point.Id last) {
    List<Point.Id> ends = new ArrayList<>();
    for (Point.Id end = last; end != null && end.time() >= from; end = beforeChapterOf(end)) {
      ends.add(end);
    }
    return ends.reversed();
  }

  /** The point that made an instant restorable, which must be no later than the head's. */
  Point covering(long time) {
    Point.Id end =
        chapterEnds(time, head.id()).stream()
            .filter(id -> objects.point(id).through() >= time)
            .findFirst()
            .orElseThrow();
    List<Point.Id> ids = chapterThrough(end);
    int low = 0;
    for (int high = ids.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (objects.point(ids.get(middle)).through() >= time) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    Point point = objects.point(ids.get(low));
    if (point.since() > time) {
      throw hole(time, low > 0 ? ids.get(low - 1) : beforeChapterOf(end), point);
    }
    return point;
  }

  private FurrowException hole(long time, Point.@Nullable Id before, Point after) {
    long last = before == null ? 0 : objects.point(before).through();
    String next = Times.format(Math.min(after.since(), head.through()));
    return FurrowException.refused(
        "the archive has no record of %s; %s"
            .formatted(
                Times.format(time),
                last == 0
                    ? "its first instant is " + next
                    : "the nearest instants are " + Times.format(last) + " and " + next));
  }

  private List<Point.Id> chapterThrough(Point.Id end) {
    Stream<Point.Id> earlier =
        objects.pointsOf(end.chapter()).stream().filter(id -> id.time() < end.time());
    return Stream.concat(earlier, Stream.of(end)).toList();
  }

  /** Visits the points that are later than a time, in order, and fails if one is missing. */
  void forEachAfter(long time, Point.Id last, Consumer<Point> visitor) {
    List<Point.Id> ids =
        chapterEnds(time + 1, last).stream()
            .flatMap(end -> chapterThrough(end).stream())
            .filter(id -> id.time() > time)
            .toList();
    AtomicLong reached = new AtomicLong(time);
    Lookahead.inOrder(
        ids,
        _ -> 0,
        objects::point,
        point -> {
          if (point.after() > reached.getAndSet(point.time())) {
            throw BackupObjects.lost("the point " + point.after());
          }
          visitor.accept(point);
        });
  }

  /** The newest point by a time, or null. */
  @Nullable Point lastBy(long time, Point.Id last) {
    for (Point.Id end = last; end != null; end = beforeChapterOf(end)) {
      if (end.chapter().start() <= time) {
        for (Point.Id id : chapterThrough(end).reversed()) {
          if (id.time() <= time) {
            return objects.point(id);
          }
        }
      }
    }
    return null;
  }

  /** The registry at an instant, from which a point's rulings have no hole. It has no cuts. */
  Registry registryAt(long time, Point.Id last) {
    Point.Id opening = last;
    while (opening.chapter().start() > time) {
      opening = beforeChapterOf(opening);
      if (opening == null) {
        throw BackupObjects.lost("the registry of " + Times.format(time));
      }
    }
    Registry registry = objects.registryAtStartOf(opening.chapter());
    forEachAfter(
        opening.chapter().start(),
        last,
        point ->
            point.rulings().stream()
                .map(Ruling::decode)
                .filter(ruling -> ruling.time() <= time)
                .forEach(registry::applyAfterTicks));
    return registry;
  }

  /**
   * The registry goes on being shipped while a shard is not, so this may be newer than any instant.
   */
  Catalog newestCatalog() {
    return registryAt(head.time(), head.id()).catalog();
  }
}
