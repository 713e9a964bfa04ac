package dev.furrow.archive;

import static dev.furrow.archive.Archive.CONDEMNED;
import static dev.furrow.archive.Archive.FILES;
import static dev.furrow.archive.Archive.ROOTS;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Deletes the objects that no root of any cluster names, by {@link Archive}'s protocol. Any number
 * may run at once, and each may stop at any step.
 */
public final class Collector {
  // Whatever else someone has put there is left alone.
  private static final String NAME = "\\p{XDigit}{64}/[^/.]+\\.[^/]+";
  private static final Pattern OBJECT = Pattern.compile(FILES + NAME);
  private static final Pattern MARK = Pattern.compile(CONDEMNED + NAME + "/\\d{1,18}");

  /**
   * What a collection did and found.
   *
   * @param misjudged the marks of objects whose files a root names, for {@link Archive#heal}
   */
  public record Outcome(int deleted, List<String> misjudged) {}

  private Collector() {}

  /**
   * Deletes what was condemned {@code grace} ago and is still in no root, and condemns what else is
   * in none. The grace is for reads that began before a file's last root was released.
   *
   * @param knownRoots keys that the caller has learnt of in another way. If the listing of all
   *     roots lacks one that exists, this throws before it has changed anything.
   */
  public static Outcome collect(
      ObjectStore objects, long now, long grace, Collection<String> knownRoots) {
    List<String> marks = objects.keys(CONDEMNED).stream().filter(MARK.asMatchPredicate()).toList();
    // An object that comes later may have a root that is not read, and would be condemned in vain.
    Set<Long> earlier = new HashSet<>();
    forEachObject(objects, key -> earlier.add(shortened(Archive.sha256Of(key))));
    Set<Long> named = named(objects, ROOTS, knownRoots);
    List<String> misjudged = new ArrayList<>();
    int deleted = 0;
    for (String mark : marks) {
      long condemnedAt = Long.parseLong(mark.substring(mark.lastIndexOf('/') + 1));
      if (named.contains(shortened(Archive.sha256Of(mark)))) {
        misjudged.add(mark);
      } else if (now - condemnedAt >= grace) {
        objects.delete(Archive.objectOf(mark));
        objects.delete(mark);
        deleted++;
      }
    }
    Set<String> condemned = marks.stream().map(Archive::objectOf).collect(toSet());
    earlier.removeIf(named::contains);
    forEachObject(
        objects,
        key -> {
          if (earlier.contains(shortened(Archive.sha256Of(key))) && !condemned.contains(key)) {
            objects.putIfAbsent(CONDEMNED + key.substring(FILES.length()) + "/" + now, new byte[0]);
          }
        });
    objects.keys(Archive.UPLOADING).forEach(objects::delete);
    objects.discardUnfinished(Duration.ofDays(1));
    return new Outcome(deleted, misjudged);
  }

  /**
   * The SHA-256 of each file that no root of one cluster names, and the keys of any unfinished
   * uploads. A file keeps that name if its object is replaced.
   */
  public static Set<String> unneededBy(String cluster, ObjectStore objects) {
    Set<Long> named = named(objects, ROOTS + cluster + "/", List.of());
    Set<String> unneeded = new HashSet<>(objects.keys(FolderObjects.UNFINISHED + "/"));
    objects.listTwice(
        FILES,
        ownKeysTo(
            key -> {
              if (!named.contains(shortened(Archive.sha256Of(key)))) {
                unneeded.add(Archive.sha256Of(key));
              }
            }));
    return unneeded;
  }

  /**
   * If a root has gone, the list may lack its successor, and condemning that one's files would cost
   * a copy of each.
   */
  private static Set<Long> named(ObjectStore objects, String roots, Collection<String> known) {
    Set<Long> named = new HashSet<>();
    Set<String> read = new HashSet<>();
    Set<String> gone = new HashSet<>();
    for (boolean listsAgain = true; listsAgain; ) {
      listsAgain = false;
      for (String root : objects.keys(roots)) {
        if (read.contains(root)) {
          continue;
        }
        if (objects.read(root, 0, ObjectStore.TO_THE_END, Roots::decode)
            instanceof Set<String> files) {
          files.forEach(sha256 -> named.add(shortened(sha256)));
          read.add(root);
        } else if (gone.add(root)) {
          listsAgain = true;
        } else {
          throw contradiction("lists %s, but does not give it", root);
        }
      }
    }
    for (String root : known) {
      if (!read.contains(root) && objects.get(root) != null) {
        throw contradiction("gives %s, but does not list it", root);
      }
    }
    return named;
  }

  private static ArchiveException contradiction(String how, String root) {
    return new ArchiveException(
        "nothing is deleted from the archive while its store " + how.formatted(root), null);
  }

  /** By one listing, since an object that it misses is only kept for longer. */
  private static void forEachObject(ObjectStore objects, Consumer<String> each) {
    objects.list(FILES, ownKeysTo(each));
  }

  private static Consumer<ObjectStore.Listed> ownKeysTo(Consumer<String> each) {
    return object -> {
      if (OBJECT.matcher(object.key()).matches()) {
        each.accept(object.key());
      }
    };
  }

  /** Millions must fit in memory, and a clash only keeps an object. */
  private static long shortened(String sha256) {
    return Long.parseUnsignedLong(sha256, 0, 16, 16);
  }
}
