package dev.furrow.backup;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ObjectStore;
import dev.furrow.core.Bytes;
import dev.furrow.core.Json;
import dev.furrow.core.backup.Backup;
import dev.furrow.registry.Registry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's objects, each at {@code backup/KIND/CLUSTER/NAME}. A name starts with a time.
 * Records are a version byte and JSON, and all but logs are gzipped, which also checks them.
 *
 * <pre>
 * chapters  START_END_ID         the point that the chapter follows
 * registry  START_END_ID         its snapshot of the registry
 * points    START_END_ID/TIME    a {@link Point}
 * logs      START_END_ID/ID      one node's {@link Stretch}es
 * bases     TIME_ID              a base's list of files, which a root of the same name keeps
 * floors    TIME                 what only earlier instants need may be gone
 * abandoned TIME_ID              an {@link AbandonedHistory}, which the recovery of TIME left behind
 * holds     TIME_EXPIRY_CLUSTER  that cluster is being restored, and the floor must not pass TIME
 * </pre>
 */
final class BackupObjects {
  private static final int VERSION = 1;
  private static final byte[] NOTHING = {};
  private static final Pattern NAME = Pattern.compile("\\d{1,18}(_[\\w-]+)?");

  /** Either shows a chapter, so that no one loss hides it. */
  private static final List<String> NAMED_AS_CHAPTERS = List.of("chapters", "registry");

  private static final List<String> WITHIN_CHAPTERS = List.of("points", "logs");

  private record Opening(Point.@Nullable Id follows) {}

  record Hold(long from, long expiry, String cluster) {
    static Hold parse(String name) {
      String[] parts = name.split("_", 3);
      return new Hold(Long.parseLong(parts[0]), Long.parseLong(parts[1]), parts[2]);
    }

    String name() {
      return from + "_" + expiry + "_" + cluster;
    }
  }

  final ObjectStore store;
  final String cluster;

  BackupObjects(ObjectStore store, String cluster) {
    this.store = store;
    this.cluster = cluster;
  }

  static List<String> clustersIn(ObjectStore store) {
    return NAMED_AS_CHAPTERS.stream()
        .flatMap(kind -> store.keys("backup/" + kind + "/").stream())
        .map(key -> key.split("/", -1))
        .filter(parts -> parts.length == 4 && isOwnName(parts[3]))
        .map(parts -> parts[2])
        .distinct()
        .toList();
  }

  /** Oldest first. */
  List<Chapter> chapters() {
    return NAMED_AS_CHAPTERS.stream()
        .flatMap(kind -> names(kind, ""))
        .distinct()
        .map(Chapter::parse)
        .sorted(Comparator.comparingLong(Chapter::start))
        .toList();
  }

  boolean hasLogs(Chapter chapter) {
    return !store.keys(key("logs", chapter.name() + "/")).isEmpty();
  }

  /** The small object goes first, so that an archive that refuses costs no snapshot. */
  void open(Chapter chapter, Point.@Nullable Id follows, Supplier<byte[]> registry) {
    write(key("chapters", chapter.name()), Json.bytes(new Opening(follows)));
    write(key("registry", chapter.name()), registry.get());
  }

  Point.@Nullable Id pointBefore(Chapter chapter) {
    return Json.read(get(key("chapters", chapter.name())), Opening.class).follows;
  }

  Registry registryAtStartOf(Chapter chapter) {
    return Registry.restore(get(key("registry", chapter.name())));
  }

  /** Oldest first. */
  List<Point.Id> pointsOf(Chapter chapter) {
    return names("points", chapter.name() + "/")
        .map(Long::valueOf)
        .sorted()
        .map(time -> new Point.Id(chapter, time))
        .toList();
  }

  void put(Point point) {
    write(keyOf(point.id()), Json.bytes(point));
  }

  Point point(Point.Id id) {
    return Json.read(get(keyOf(id)), Point.class);
  }

  private String keyOf(Point.Id id) {
    return key("points", id.chapter().name() + "/" + id.time());
  }

  String newLogKey(Chapter chapter) {
    return key("logs", chapter.name() + "/" + UUID.randomUUID());
  }

  /** Its own object goes last, so that the next attempt finds what is left. */
  void delete(Chapter chapter) {
    for (String kind : WITHIN_CHAPTERS) {
      CallsAhead.runAll(store.keys(key(kind, chapter.name() + "/")), store::delete);
    }
    store.delete(key("registry", chapter.name()));
    store.delete(key("chapters", chapter.name()));
  }

  void putContents(Base base, Base.Contents contents) {
    write(key("bases", base.name()), Json.bytes(contents));
  }

  Base.Contents contentsOf(Base base) {
    return Json.read(get(key("bases", base.name())), Base.Contents.class);
  }

  void deleteBasesBefore(long time) {
    deleteBefore("bases", time);
  }

  void deleteBase(String name) {
    store.delete(key("bases", name));
  }

  /** Its floors go first, since they would end every chapter that the recovered cluster opens. */
  void setAside(AbandonedHistory history) {
    if (floor() > history.foundAt()) {
      store.putIfAbsent(key("floors", "" + history.foundAt()), NOTHING);
      names("floors", "")
          .filter(name -> timeOf(name) > history.foundAt())
          .forEach(name -> store.delete(key("floors", name)));
    }
    write(keyOf(history), Json.bytes(history));
  }

  List<AbandonedHistory> abandoned() {
    return names("abandoned", "")
        .map(name -> Json.read(get(key("abandoned", name)), AbandonedHistory.class))
        .toList();
  }

  void forget(AbandonedHistory history) {
    store.delete(keyOf(history));
  }

  private String keyOf(AbandonedHistory history) {
    return key("abandoned", history.since() + "_" + history.head().chapter().id());
  }

  /** Oldest first, without those that are wholly of some histories. */
  List<Chapter> chaptersBeside(List<AbandonedHistory> abandoned) {
    return chapters().stream()
        .filter(chapter -> abandoned.stream().noneMatch(one -> one.hasAllOf(chapter)))
        .toList();
  }

  List<String> bases() {
    return names("bases", "").toList();
  }

  /** There may be millions, so they are not listed into memory. */
  void emptyChaptersBefore(long time) {
    for (String kind : WITHIN_CHAPTERS) {
      String prefix = key(kind, "");
      store.listTwice(
          prefix,
          object -> {
            String chapter = object.key().substring(prefix.length()).split("/", 2)[0];
            if (isOwnName(chapter) && timeOf(chapter) < time) {
              store.delete(object.key());
            }
          });
    }
  }

  long floor() {
    return names("floors", "").mapToLong(Long::parseLong).max().orElse(0);
  }

  /** The one before stays, so that a listing that this overtakes still finds a floor. */
  void raiseFloor(long time) {
    long former = floor();
    if (time > former) {
      store.putIfAbsent(key("floors", "" + time), NOTHING);
      deleteBefore("floors", former);
    }
  }

  private void deleteBefore(String kind, long time) {
    CallsAhead.runAll(
        names(kind, "").filter(name -> timeOf(name) < time).toList(),
        name -> store.delete(key(kind, name)));
  }

  static long timeOf(String name) {
    return Long.parseLong(name.split("_", 2)[0]);
  }

  List<Hold> holds() {
    return names("holds", "").map(Hold::parse).toList();
  }

  void place(Hold hold) {
    store.putIfAbsent(key("holds", hold.name()), NOTHING);
  }

  void release(Hold hold) {
    store.delete(key("holds", hold.name()));
  }

  private String key(String kind, String name) {
    return "backup/" + kind + "/" + cluster + "/" + name;
  }

  private Stream<String> names(String kind, String folder) {
    String prefix = key(kind, folder);
    return store.keys(prefix).stream()
        .map(key -> key.substring(prefix.length()))
        .filter(BackupObjects::isOwnName);
  }

  /** Whatever else someone has put there is left alone. */
  private static boolean isOwnName(String name) {
    return NAME.matcher(name).matches();
  }

  /** A key has one writer, so one that is taken was taken by this very call. */
  private void write(String key, byte[] content) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(VERSION);
      out.write(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    store.putIfAbsent(key, bytes.toByteArray());
  }

  private byte[] get(String key) {
    byte[] stored = store.get(key);
    if (stored == null) {
      throw new LostObjectException(key);
    }
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(stored))) {
      Bytes.Reader content = new Bytes.Reader(in.readAllBytes()).expectVersion(VERSION, key);
      return content.raw(content.remaining());
    } catch (IOException e) {
      throw new LostObjectException(key);
    }
  }

  /**
   * Their bytes are not read.
   *
   * @param sizes the least that each must have
   */
  void requireLogs(Map<String, Long> sizes) {
    Set<String> missing = new TreeSet<>(sizes.keySet());
    Consumer<ObjectStore.Listed> tick =
        object -> {
          if (object.bytes() >= sizes.getOrDefault(object.key(), 0L)) {
            missing.remove(object.key());
          }
        };
    sizes.keySet().stream()
        .map(key -> key.substring(0, key.lastIndexOf('/') + 1))
        .distinct()
        .forEach(folder -> store.listTwice(folder, tick));
    if (!missing.isEmpty()) {
      throw new LostObjectException(missing.iterator().next());
    }
  }

  /** Likewise. */
  void requireFiles(List<Backup.File> files) {
    CallsAhead.runAll(
        files,
        file -> {
          if (!Archive.lists(store, file.sha256(), file.bytes())) {
            throw new LostObjectException("files/" + file.sha256() + "/");
          }
        });
  }

  /** Null if an object is lost or damaged. An archive that is away still throws. */
  static <T> @Nullable T unlessLost(Supplier<@Nullable T> reading) {
    try {
      return reading.get();
    } catch (LostObjectException _) {
      return null;
    }
  }
}
