package dev.furrow.archive;

import dev.furrow.core.backup.ArchiveUrl;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Immutable objects under keys such as {@code a/b/c}. An object appears whole, and every call that
 * starts after a put or a delete has returned sees it. No key is also the folder of another.
 *
 * <p>Calls block, and fail with an {@link ArchiveException}. A put or delete that failed may still
 * take effect, at any later time.
 *
 * <p>That an object is absent decides deletions, purges and restores, and no checksum covers it. So
 * it takes two answers of the store: conclude it from {@link #keys}, {@link #listTwice} or {@link
 * #read}, and never from one {@link #list}.
 */
public interface ObjectStore extends AutoCloseable {
  long TO_THE_END = Long.MAX_VALUE;

  /** The key of an empty object that every archive has. */
  String LABEL = "furrow-archive";

  record Listed(String key, long bytes) {
    private static final Pattern LITTER =
        Pattern.compile("(^|/)(\\.[^/]*|[^/]*_\\$folder\\$|Thumbs\\.db|desktop\\.ini)?$");

    /** Tools that copy, mount or browse an archive leave markers of folders, and hidden files. */
    boolean isLitter() {
      return LITTER.matcher(key).find();
    }
  }

  interface Reading<T> {
    T from(InputStream bytes) throws IOException;
  }

  static ObjectStore at(ArchiveUrl url) {
    return url.isFolder()
        ? new FolderObjects(url, /* isLabelled= */ false)
        : new S3Objects(url, S3Client.builder());
  }

  /** The same, but every call fails while a folder lacks the {@link #LABEL}. */
  static ObjectStore labelledAt(ArchiveUrl url) {
    return url.isFolder() ? new FolderObjects(url, /* isLabelled= */ true) : at(url);
  }

  /** False if the key is taken, which an earlier attempt of this same call may have done. */
  boolean putIfAbsent(String key, byte[] bytes);

  boolean putIfAbsent(String key, Path file);

  /**
   * Reads up to {@code length} bytes from an offset inside an object. Null if there is no such
   * object. {@code reading} may be run again after a failure.
   */
  <T> @Nullable T read(String key, long offset, long length, Reading<T> reading);

  /**
   * Gives every object but litter under a folder, which ends in a slash, in no particular order.
   */
  void list(String folder, Consumer<Listed> each);

  /** Does nothing if there is no such object. */
  void delete(String key);

  /** Deletes what puts have left untouched for so long. One that is still under way then fails. */
  default void discardUnfinished(Duration idle) {}

  default byte @Nullable [] get(String key) {
    return read(key, 0, TO_THE_END, InputStream::readAllBytes);
  }

  /** Gives all that either of two listings has, and so most objects twice. */
  default void listTwice(String folder, Consumer<Listed> each) {
    list(folder, each);
    list(folder, each);
  }

  /** The keys that either of two listings of a folder has, sorted. */
  default List<String> keys(String folder) {
    Set<String> keys = new TreeSet<>();
    listTwice(folder, object -> keys.add(object.key()));
    return List.copyOf(keys);
  }

  @Override
  default void close() {}
}
