package dev.furrow.backup;

import dev.furrow.core.backup.Backup;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files of one copy's store, which had the shard's log through {@code position} at {@code
 * time}.
 *
 * @param takenAt it serves from then on, since its merges may rest on any change until then
 */
record Base(String id, int shard, long position, long time, long takenAt) {
  /**
   * @param archived the runs that the store kept only in the archive
   */
  record Contents(List<Backup.File> files, List<Backup.File> archived) {
    List<Backup.File> all() {
      return Stream.concat(archived.stream(), files.stream()).toList();
    }

    Set<String> digests() {
      return all().stream().map(Backup.File::sha256).collect(Collectors.toSet());
    }
  }

  String name() {
    return time + "_" + id;
  }
}
