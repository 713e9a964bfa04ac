package dev.furrow.store;

import dev.furrow.store.bytes.ArchivedFile;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Immutable files that make up a store. They stay in place until this is closed.
 *
 * <p>To install it, copy the files under their own names into an empty folder, sync them, rename
 * the folder into place and open it. {@link ShardStore#scrub()} verifies the copy.
 */
public interface Snapshot extends AutoCloseable {
  Progress progress();

  /** The last purge that its store had ended. */
  long purged();

  /**
   * Its other files, which are in the archive, by name. A folder that is given them too needs no
   * archive.
   */
  SortedMap<String, ArchivedFile> archived();

  /** The manifest comes last. A folder with segments but no manifest does not open. */
  List<Path> files();

  /**
   * Null where the store has recorded none. Apart from the manifest, such a file has a random name,
   * which never stands for other bytes, or is a sidecar, of which any version will do.
   */
  @Nullable String sha256(Path file);

  @Override
  void close();
}
