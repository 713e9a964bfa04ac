package dev.furrow.replication.node;

import dev.furrow.catalog.Purge;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.Lease;
import dev.furrow.store.FileTrees;
import dev.furrow.store.Snapshot;
import dev.furrow.store.bytes.ArchivedFile;
import dev.furrow.store.bytes.DirectFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * The files behind one lease. They are hard links outside the copy's folder, so they outlast its
 * compaction, its repair and its move to another node.
 */
final class Loan {
  final Lease lease;
  final long keepsLogAfter;
  final long purged;
  private final Path folder;
  private final Map<String, ArchivedFile> archived;
  private volatile long renewedAt = System.nanoTime();

  /**
   * Takes the snapshot's files into a new folder under {@code parent}, and closes it.
   *
   * @param isWhole whether it has the archived files too, as a backup must. A peer needs none.
   */
  Loan(
      String node, int shard, Snapshot snapshot, long keepsLogAfter, boolean isWhole, Path parent) {
    String id = UUID.randomUUID().toString();
    this.keepsLogAfter = keepsLogAfter;
    folder = parent.resolve(id);
    purged = snapshot.purged();
    List<Lease.File> files = new ArrayList<>();
    archived = isWhole ? snapshot.archived() : Map.of();
    archived.forEach(
        (name, file) -> files.add(new Lease.File(name, file.size(), file.file().sha256())));
    try (snapshot) {
      Files.createDirectories(folder);
      for (Path file : snapshot.files()) {
        String name = file.getFileName().toString();
        long bytes = Files.size(Files.createLink(folder.resolve(name), file));
        files.add(new Lease.File(name, bytes, snapshot.sha256(file)));
      }
    } catch (IOException e) {
      release();
      throw FurrowException.unavailable("%s can't lend shard %d: %s".formatted(node, shard, e));
    }
    var progress = snapshot.progress();
    lease = new Lease(node, id, shard, progress.position(), progress.time(), files);
  }

  byte[] read(int index, long offset, int most) {
    List<Lease.File> files = lease.files();
    if (index >= files.size() || offset < 0 || offset >= files.get(index).bytes()) {
      throw FurrowException.notFound("the lease has no byte " + offset + " in a file " + index);
    }
    Lease.File file = files.get(index);
    if (archived.get(file.name()) instanceof ArchivedFile away) {
      return away.readUncached(offset, most);
    }
    try {
      byte[] chunk = DirectFiles.readChunk(folder.resolve(file.name()), offset, most);
      if (chunk.length != Math.min(most, file.bytes() - offset)) {
        throw new EOFException(file.name());
      }
      return chunk;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Verifies the archived files, and hands out a passing folder with the others, since an open
   * store adds and deletes some.
   */
  void inspect(Consumer<Path> inspector) throws IOException {
    Path twin = Files.createTempDirectory(folder, "inspected-");
    try {
      for (Lease.File file : lease.files()) {
        if (archived.get(file.name()) instanceof ArchivedFile away) {
          away.verify();
        } else {
          Files.createLink(twin.resolve(file.name()), folder.resolve(file.name()));
        }
      }
      inspector.accept(twin);
    } finally {
      FileTrees.delete(twin);
    }
  }

  void renew() {
    renewedAt = System.nanoTime();
  }

  /** One that may hold up a purge may miss only one renewal. */
  boolean hasLapsed(Purge purge) {
    return System.nanoTime() - renewedAt
        > Lease.TERM.toNanos() / (purged < purge.instant() || !purge.hasLeftNodes() ? 3 : 1);
  }

  void release() {
    try {
      FileTrees.delete(folder);
    } catch (IOException | UncheckedIOException e) {
      LoggerFactory.getLogger(Loan.class).warn("Can't delete a lent store's links", e);
    }
  }
}
