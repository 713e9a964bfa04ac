package dev.furrow.server.decisions;

import dev.furrow.core.rows.ShardWrite;
import dev.furrow.timeline.wire.CheckedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entries that a stopping node could not store, kept on its disk for its next start. */
final class Leftovers {
  private static final Logger LOG = LoggerFactory.getLogger(Leftovers.class);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Write(int shard, byte[] encoded) {
    ShardWrite decode() {
      return ShardWrite.decode(encoded);
    }
  }

  record Saved(List<Write> writes) {}

  private final CheckedFile<Saved> file;

  Leftovers(Path path) {
    file = new CheckedFile<>(path, Saved.class);
  }

  List<Write> read() {
    try {
      Saved saved = file.read();
      return saved == null ? List.of() : saved.writes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** False if the disk refused. */
  boolean replace(List<Write> writes) {
    try {
      if (writes.isEmpty()) {
        file.delete();
      } else {
        file.write(new Saved(writes));
        LOG.warn("Some entries are not stored yet, and wait in {} for the next start", file.path());
      }
      return true;
    } catch (IOException e) {
      LOG.error("Can't keep {} batches in {}", writes.size(), file.path(), e);
      return false;
    }
  }
}
