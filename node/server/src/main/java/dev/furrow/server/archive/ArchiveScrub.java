package dev.furrow.server.archive;

import dev.furrow.archive.Archive;
import dev.furrow.core.FurrowException;
import dev.furrow.server.jobs.PeerFiles;
import dev.furrow.store.FileSet;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import dev.furrow.store.bytes.Downloads;
import dev.furrow.store.bytes.Health;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds lost and damaged objects, and mends those that some copy still has. A file's turn follows
 * from its SHA-256 and the time, so a restart loses no place.
 */
final class ArchiveScrub {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveScrub.class);
  private static final int ROUNDS_TO_LIST_ALL = 4 * 7;

  /** For each copy, so three read every byte once in 90 days. */
  private static final int ROUNDS_TO_READ_ALL = 4 * 270;

  private final String self;
  private final NodeArchive node;
  private final PeerFiles peers;
  private final Map<Integer, Long> lastRounds = new ConcurrentHashMap<>();
  private final Set<String> lost = ConcurrentHashMap.newKeySet();

  ArchiveScrub(String self, NodeArchive node, PeerFiles peers) {
    this.self = self;
    this.node = node;
    this.peers = peers;
  }

  /** Checks the files whose turn has come, and those that a read has failed on. */
  void checkDue(Archive archive, int shard, ShardStore store) {
    long round = store.readableAt() / Rounds.LENGTH;
    long passed = round - lastRounds.getOrDefault(shard, round - 1);
    for (FileSet.File file : store.archived().files()) {
      String sha256 = file.sha256();
      long sinceTurn = round - Objects.hash(sha256, self.hashCode() * 0x9E3779B9);
      if (lost.contains(sha256)
          ? passed > 0
          : node.cache().suspects().contains(sha256)
              || Math.floorMod(sinceTurn, ROUNDS_TO_READ_ALL) < passed
              || (Math.floorMod(sinceTurn, ROUNDS_TO_LIST_ALL) < passed
                  && !Archive.lists(archive.objects(), sha256, file.bytes()))) {
        var _ = check(archive, shard, file);
      }
    }
    lastRounds.put(shard, round);
  }

  /** Reads all of a file. Returns whether it is sound, or has been mended. */
  boolean check(Archive archive, int shard, FileSet.File file) {
    boolean isSound = archive.scrub(file.sha256()) || mend(archive, shard, file);
    node.cache().suspects().remove(file.sha256());
    if (isSound) {
      lost.remove(file.sha256());
    } else if (lost.add(file.sha256())) {
      LOG.error("Shard {}: {}", shard, Archive.lost(file.sha256()).getMessage());
    }
    return isSound;
  }

  private boolean mend(Archive archive, int shard, FileSet.File file) {
    try {
      for (FileSet.Source peer : peers.ofOtherMembers(shard)) {
        Path copy = node.scratchFile();
        try {
          Downloads.requireRoom(new FileSet(0, List.of(file), List.of()), copy.resolveSibling(""));
          var _ = Downloads.fetch(file, peer, copy, new Health());
          archive.secure(file.sha256(), copy);
          LOG.warn("Shard {}: the archive had lost {}, and has it again", shard, file.sha256());
          return true;
        } catch (FurrowException _) {
          // That copy has let the file go too.
        } finally {
          Files.deleteIfExists(copy);
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Forgets the files that no store here names. */
  void retain(Set<String> named) {
    lost.retainAll(named);
    node.cache().suspects().retainAll(named);
  }

  List<String> lost() {
    return lost.stream().sorted().toList();
  }
}
