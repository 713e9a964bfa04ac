package dev.furrow.core.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.Micros;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's promise to keep the files of one store as they are, for a peer or a backup to copy.
 *
 * @param position the store holds the shard's log through here, which is all of it at {@code time}
 */
public record Lease(
    String node, String id, int shard, long position, @Micros long time, List<File> files) {
  /** A lease ends this long after it was last renewed. */
  public static final Duration TERM = Duration.ofMinutes(2);

  /** A file is read in parts of this size. */
  public static final int CHUNK_BYTES = 1 << 20;

  /** One file of the store. The manifest comes last. */
  public record File(
      String name, long bytes, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sha256) {
    public File {
      Backup.requirePlainName(name);
    }
  }

  public long totalBytes() {
    return files.stream().mapToLong(File::bytes).sum();
  }
}
