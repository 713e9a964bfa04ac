package dev.furrow.archive;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.furrow.archive.ObjectStore.Listed;
import dev.furrow.core.FileDigests;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Files in an object store, known by their SHA-256 alone, so that copies, shards, restore points
 * and restored clusters share them.
 *
 * <pre>
 * files/SHA/CLUSTER.UUID           an object with that content; no name is used twice
 * roots/CLUSTER/NAME               a root: the files that a store, restore point or lease needs
 * condemned/SHA/CLUSTER.UUID/TIME  the {@link Collector} found the object in no root
 * uploading/SHA                    a node is uploading it; no safety rests on this
 * </pre>
 *
 * An object is <b>standing</b>, then <b>condemned</b>, then <b>deleted</b>, and never goes back.
 *
 * <ol>
 *   <li>Whoever needs a file first writes a root, and only then looks for a standing object.
 *   <li>A collector first condemns an object, and only then reads the roots that decide.
 * </ol>
 *
 * So one of the two sees the other, whatever their clocks say and however long either pauses.
 * <b>Invariant:</b> once {@link #has} or {@link #upload} has succeeded under a root, the file stays
 * until that root is released.
 */
public final class Archive implements AutoCloseable {
  static final String FILES = "files/";
  static final String ROOTS = "roots/";
  static final String CONDEMNED = "condemned/";
  static final String UPLOADING = "uploading/";
  private static final int KEYS_REMEMBERED = 10_000;

  /** A lock for each file, or a base and the shedding of a run could both upload it. */
  private final LoadingCache<String, Object> uploading =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build(_ -> new Object());

  private final ObjectStore objects;
  private final String cluster;
  private final Path scratch;
  private final Cache<String, String> lastRead =
      Caffeine.newBuilder().maximumSize(KEYS_REMEMBERED).executor(Runnable::run).build();

  /**
   * @param scratch a folder with room for one file
   */
  public Archive(ObjectStore objects, String cluster, Path scratch) {
    this.objects = objects;
    this.cluster = cluster;
    this.scratch = scratch;
  }

  public ObjectStore objects() {
    return objects;
  }

  /**
   * Writes a root, under a name that was never released and has named no other files. Those of them
   * that another root keeps until this returns need no {@link #has}.
   */
  public void hold(String root, Set<String> files) {
    objects.putIfAbsent(rootKey(root), Roots.encode(files));
    if (!files.equals(held(root))) {
      throw new ArchiveException("the archive's root " + root + " names other files", null);
    }
    for (String mark : objects.keys(CONDEMNED)) {
      String sha256 = sha256Of(mark);
      if (files.contains(sha256) && !has(sha256)) {
        rescue(sha256);
      }
    }
  }

  /** A collector that misses both the old root and the new one would delete a condemned object. */
  private boolean rescue(String sha256) {
    Path copy = scratch.resolve(UUID.randomUUID().toString());
    try {
      try {
        boolean isSound = tryDownload(sha256, copy);
        if (isSound) {
          put(sha256, copy);
        }
        return isSound;
      } finally {
        Files.deleteIfExists(copy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Ends the mark of an object whose file a root names. A collector may have decided on the object
   * already, so it can't stand again. It goes, once the file has an intact standing one.
   */
  public void heal(String mark) {
    String sha256 = sha256Of(mark);
    String condemned = objectOf(mark);
    synchronized (uploading.get(sha256)) {
      if (standing(sha256).stream().anyMatch(key -> !key.equals(condemned) && isIntact(key))
          || rescue(sha256)) {
        objects.delete(condemned);
        objects.delete(mark);
      }
    }
  }

  /** Null if this cluster has no such root. */
  public @Nullable Set<String> held(String root) {
    return objects.read(rootKey(root), 0, ObjectStore.TO_THE_END, Roots::decode);
  }

  /** This cluster's roots in a folder such as {@code points/}, sorted. */
  public List<String> roots(String folder) {
    return roots(objects, cluster, folder);
  }

  public static List<String> roots(ObjectStore objects, String cluster, String folder) {
    String all = ROOTS + cluster + "/";
    return objects.keys(all + folder).stream().map(key -> key.substring(all.length())).toList();
  }

  public void release(String root) {
    objects.delete(rootKey(root));
  }

  /** Whether the file has a standing object. Its bytes are not read. */
  public boolean has(String sha256) {
    return !standing(sha256).isEmpty();
  }

  /** Uploads a file and reads it back, unless the archive {@link #has} it. */
  public void upload(String sha256, Path file) {
    synchronized (uploading.get(sha256)) {
      if (!has(sha256)) {
        putInTurn(sha256, file, () -> has(sha256));
      }
    }
  }

  /**
   * Like {@link #upload}, but an object that is there already is read back too, and replaced if it
   * is damaged.
   */
  public void secure(String sha256, Path file) {
    synchronized (uploading.get(sha256)) {
      BooleanSupplier isSecure = () -> standing(sha256).stream().anyMatch(this::isIntact);
      if (!isSecure.getAsBoolean()) {
        List<String> former = objectsOf(sha256);
        putInTurn(sha256, file, isSecure);
        former.stream().filter(this::isDamaged).forEach(objects::delete);
      }
    }
  }

  private void putInTurn(String sha256, Path file, BooleanSupplier isDone) {
    try (var _ = UploadTurn.take(objects, UPLOADING + sha256, file.toFile().length())) {
      if (!isDone.getAsBoolean()) {
        put(sha256, file);
      }
    }
  }

  /** Whether the file has an object of its size, condemned or not. */
  public static boolean lists(ObjectStore objects, String sha256, long bytes) {
    return find(objects, sha256, object -> object.bytes() == bytes) != null;
  }

  /** Whether the file has an intact object. If so, any damaged ones are deleted. */
  public boolean scrub(String sha256) {
    String sound = find(objects, sha256, object -> isIntact(object.key()));
    if (sound != null) {
      objectsOf(sha256).stream()
          .filter(key -> !key.equals(sound) && isDamaged(key))
          .forEach(objects::delete);
    }
    return sound != null;
  }

  private void put(String sha256, Path file) {
    try {
      // Others take an object's name for its content as soon as it is there.
      if (!FileDigests.of(file).equals(sha256)) {
        throw new IOException(file + " is damaged: its SHA-256 is not " + sha256);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String key = FILES + sha256 + "/" + cluster + "." + UUID.randomUUID();
    objects.putIfAbsent(key, file);
    if (!isIntact(key)) {
      // Another copy may have read it and let its own file go.
      if (isDamaged(key)) {
        objects.delete(key);
      }
      throw new ArchiveException("the archive did not give back what was put at " + key, null);
    }
  }

  /** Writes the whole file, verified but not synced, over whatever is at {@code to}. */
  public void download(String sha256, Path to) {
    if (!tryDownload(sha256, to)) {
      throw lost(sha256);
    }
  }

  private boolean tryDownload(String sha256, Path to) {
    ObjectStore.Reading<String> saving = bytes -> copy(bytes, Files.newOutputStream(to));
    Predicate<Listed> isSaved =
        object -> sha256.equals(objects.read(object.key(), 0, ObjectStore.TO_THE_END, saving));
    return find(objects, sha256, isSaved) != null;
  }

  /** Exactly these bytes of a file, unverified: the caller's format has its own checksums. */
  public byte[] read(String sha256, long offset, int length) {
    byte[] bytes = new byte[length];
    if (lastRead.getIfPresent(sha256) instanceof String key && fills(bytes, key, offset)) {
      return bytes;
    }
    if (find(objects, sha256, object -> fills(bytes, object.key(), offset)) instanceof String key) {
      lastRead.put(sha256, key);
      return bytes;
    }
    throw lost(sha256);
  }

  private boolean fills(byte[] bytes, String key, long offset) {
    int length = bytes.length;
    Integer read = objects.read(key, offset, length, in -> in.readNBytes(bytes, 0, length));
    return read != null && read == length;
  }

  /**
   * The key of a file's first object that serves. That none does takes a second listing, which also
   * has the successor of an object that was {@linkplain #heal healed} meanwhile.
   */
  private static @Nullable String find(
      ObjectStore objects, String sha256, Predicate<Listed> serves) {
    for (int listing = 0; listing < 2; listing++) {
      for (Listed object : listed(objects, sha256)) {
        if (serves.test(object)) {
          return object.key();
        }
      }
    }
    return null;
  }

  public static ArchiveException lost(String sha256) {
    return new ArchiveException(
        "the archive has lost or damaged %s%s/; put it back from a copy of the archive"
            .formatted(FILES, sha256),
        null);
  }

  /** The marks are read first, since a collector deletes them last. */
  private List<String> standing(String sha256) {
    Set<String> condemned = new HashSet<>();
    objects.listTwice(CONDEMNED + sha256 + "/", mark -> condemned.add(objectOf(mark.key())));
    return objectsOf(sha256).stream().filter(key -> !condemned.contains(key)).toList();
  }

  /** By one listing, so only for callers to whom a missed object costs no more than an upload. */
  private List<String> objectsOf(String sha256) {
    return listed(objects, sha256).stream().map(Listed::key).toList();
  }

  private static List<Listed> listed(ObjectStore objects, String sha256) {
    List<Listed> listed = new ArrayList<>();
    objects.list(FILES + sha256 + "/", listed::add);
    listed.sort(Comparator.comparing(Listed::key));
    return listed;
  }

  private boolean isIntact(String key) {
    return sha256Of(key).equals(digestOf(key));
  }

  /** One read that went wrong must not cost an object. */
  private boolean isDamaged(String key) {
    return digestOf(key) instanceof String found
        && !found.equals(sha256Of(key))
        && found.equals(digestOf(key));
  }

  private @Nullable String digestOf(String key) {
    ObjectStore.Reading<String> hashing = bytes -> copy(bytes, OutputStream.nullOutputStream());
    return objects.read(key, 0, ObjectStore.TO_THE_END, hashing);
  }

  /** Closes {@code to}, and returns the SHA-256 of what was copied. */
  private static String copy(InputStream from, OutputStream to) throws IOException {
    try (var hashing = new DigestOutputStream(to, FileDigests.newSha256())) {
      from.transferTo(hashing);
      return HexFormat.of().formatHex(hashing.getMessageDigest().digest());
    }
  }

  public String rootKey(String root) {
    return ROOTS + cluster + "/" + root;
  }

  /** Of an object's key, or a mark's. */
  static String sha256Of(String key) {
    return key.split("/", -1)[1];
  }

  static String objectOf(String mark) {
    return FILES + mark.substring(CONDEMNED.length(), mark.lastIndexOf('/'));
  }

  @Override
  public void close() {
    objects.close();
  }
}
