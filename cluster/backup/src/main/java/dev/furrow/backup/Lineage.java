package dev.furrow.backup;

import static dev.furrow.backup.BackupObjects.unlessLost;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.LastingChanges;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Ruling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's newest point in the archive, and those that it follows. */
final class Lineage {
  final BackupObjects objects;
  final Point head;
  private final long floor;

  /** Oldest first. */
  final List<Chapter> chapters;

  final boolean hasDamageAfterHead;

  /**
   * @param isWhole if not, the catalog has only the {@link LastingChanges} that could still be read
   */
  record Newest(Catalog catalog, boolean isWhole) {}

  private Lineage(
      BackupObjects objects,
      Point head,
      long floor,
      List<Chapter> chapters,
      boolean hasDamageAfterHead) {
    this.objects = objects;
    this.head = head;
    this.floor = floor;
    this.chapters = chapters;
    this.hasDamageAfterHead = hasDamageAfterHead;
  }

  /** Null if the cluster has no sound point. A deposed leader's chapter may have begun last. */
  static @Nullable Lineage of(BackupObjects objects) {
    return of(objects, Times.NEVER);
  }

  /** The same of the points before a time, whether or not later ones follow them. */
  static @Nullable Lineage of(BackupObjects objects, long before) {
    List<AbandonedHistory> abandoned = objects.abandoned();
    long floor = objects.floor();
    List<Chapter> kept =
        objects.chaptersBeside(abandoned).stream()
            .filter(chapter -> chapter.end() > floor)
            .sorted(Comparator.comparingLong(Chapter::end))
            .toList();
    Point newest = null;
    long newestListed = 0;
    for (Chapter chapter : kept.reversed()) {
      if (chapter.start() < before && (newest == null || chapter.end() > newest.time())) {
        for (Point.Id id : objects.pointsOf(chapter).reversed()) {
          if (id.time() >= before || abandoned.stream().anyMatch(one -> one.has(id))) {
            continue;
          }
          newestListed = Math.max(newestListed, id.time());
          if ((newest == null || id.time() > newest.time())
              && unlessLost(() -> objects.point(id)) instanceof Point sound) {
            newest = sound;
          }
        }
      }
    }
    if (newest == null) {
      return null;
    }
    TimeRange rest = new TimeRange(newest.time() + 1, before);
    boolean hasDamage =
        rest.contains(newestListed)
            || kept.stream().anyMatch(later -> showsPointIn(rest, later, objects));
    return new Lineage(objects, newest, floor, kept, hasDamage);
  }

  /** A writer may die before a chapter's first point, but no log is shipped until after it. */
  private static boolean showsPointIn(TimeRange range, Chapter chapter, BackupObjects objects) {
    if (chapter.start() < range.from()) {
      return false;
    } else if (range.contains(chapter.start())
        && objects.hasLogs(chapter)
        && objects.pointsOf(chapter).isEmpty()) {
      return true;
    }
    try {
      return objects.pointBefore(chapter) instanceof Point.Id before
          && range.contains(before.time());
    } catch (LostObjectException _) {
      return unlessLost(() -> objects.point(new Point.Id(chapter, chapter.start())))
              instanceof Point first
          && range.contains(first.after());
    }
  }

  /** One that a hold keeps, whatever the floor has become. */
  static Lineage held(BackupObjects objects, Point.Id head, BackupObjects.Hold hold) {
    return new Lineage(objects, objects.point(head), hold.from(), objects.chapters(), false);
  }

  static Lineage ofAbandoned(BackupObjects objects, AbandonedHistory history) {
    return new Lineage(
        objects,
        objects.point(history.head()),
        objects.floor(),
        history.chapters(),
        history.hasDamageAfterHead());
  }

  /** The newest restorable instant is always within the window. */
  long firstWithin(Duration window) {
    return Math.min(head.time() - Times.of(window), head.through());
  }

  long start() {
    return chapters.stream().mapToLong(Chapter::start).min().orElseThrow();
  }

  /** The last point before a point's chapter, unless there is none or it was pruned. */
  Point.@Nullable Id beforeChapterOf(Point.Id id) {
    Point.Id before = pointBefore(id.chapter());
    return before != null && before.chapter().end() > floor ? before : null;
  }

  /**
   * A lost opening would cut off every earlier chapter, but the first point says nearly as much.
   */
  private Point.@Nullable Id pointBefore(Chapter chapter) {
    try {
      return objects.pointBefore(chapter);
    } catch (LostObjectException e) {
      long after = objects.point(new Point.Id(chapter, chapter.start())).after();
      List<Point.Id> fitting =
          chapters.stream()
              .filter(other -> other.start() <= after && after < other.end())
              .map(other -> new Point.Id(other, after))
              .filter(id -> objects.pointsOf(id.chapter()).contains(id))
              .toList();
      if (fitting.size() > 1) {
        throw e;
      }
      return fitting.isEmpty() ? null : fitting.getFirst();
    }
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
    for (Point.Id end : chapterEnds(time, head.id())) {
      List<Point.Id> ids = new ArrayList<>(chapterThrough(end));
      Point found = null;
      int low = 0;
      for (int high = ids.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        Point point = unlessLost(() -> objects.point(ids.get(middle)));
        if (point == null) {
          ids.remove(middle);
          high--;
        } else if (point.through() >= time) {
          found = point;
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      if (found != null && found.since() > time) {
        throw hole(time, low > 0 ? ids.get(low - 1) : beforeChapterOf(end), found);
      } else if (found != null) {
        return found;
      }
    }
    throw new LostObjectException("the point " + head.time());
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
                    : "give --at another. After an outage of the archive, the later one has every row, and reads earlier instants with `as_of`: the nearest instants are "
                        + Times.format(last)
                        + " and "
                        + next));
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
    CallsAhead.inOrder(
        ids,
        _ -> 0,
        objects::point,
        point -> {
          if (point.after() > reached.getAndSet(point.time())) {
            throw new LostObjectException(
                "backup/points/" + objects.cluster + "/*/" + point.after());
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
        throw new LostObjectException("the registry of " + Times.format(time));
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
  Newest newest() {
    Registry whole = unlessLost(() -> registryAt(head.time(), head.id()));
    return whole == null
        ? new Newest(salvagedThrough(head.id()), false)
        : new Newest(whole.catalog(), !hasDamageAfterHead);
  }

  /** The same as of the newest point by a time. Null if there is none. */
  @Nullable Newest newestBy(long time) {
    return lastBy(time, head.id()) instanceof Point last
        ? new Lineage(objects, last, floor, chapters, false).newest()
        : null;
  }

  private Catalog salvagedThrough(Point.Id end) {
    Catalog start;
    try {
      start = objects.registryAtStartOf(end.chapter()).catalog();
    } catch (LostObjectException e) {
      if (!(beforeChapterOf(end) instanceof Point.Id before)) {
        throw e;
      }
      start = salvagedThrough(before);
    }
    List<Change> changes = new ArrayList<>();
    CallsAhead.inOrder(
        chapterThrough(end),
        _ -> 0,
        id ->
            unlessLost(() -> objects.point(id)) instanceof Point point
                ? point.rulings()
                : List.<byte[]>of(),
        rulings -> rulings.forEach(ruling -> changes.addAll(Ruling.decode(ruling).changes())));
    return start.with(changes.stream().filter(LastingChanges::restsOn).toList());
  }
}
