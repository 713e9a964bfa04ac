package dev.furrow.server.archive;

import dev.furrow.archive.Archive;
import dev.furrow.core.FurrowException;
import dev.furrow.store.FileSet;
import dev.furrow.store.Rounds;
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
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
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
  private final Set<String> suspects;
  private final Path scratch;
  private final IntFunction<List<FileSet.Source>> otherCopies;
  private final Map<Integer, Long> lastRounds = new ConcurrentHashMap<>();
  private final Set<String> lost = ConcurrentHashMap.newKeySet();

  /**
   * @param suspects the files that reads have failed on
   * @param otherCopies by shard
   */
  ArchiveScrub(
      String self,
      Set<String> suspects,
      Path scratch,
      IntFunction<List<FileSet.Source>> otherCopies) {
    this.self = self;
    this.suspects = suspects;
    this.scratch = scratch;
    this.otherCopies = otherCopies;
  }

  /** Checks the files whose turn has come, and those that a read has failed on. */
  void checkDue(Archive archive, int shard, List<FileSet.File> files, long time) {
    long round = time / Rounds.LENGTH;
    long passed = round - lastRounds.getOrDefault(shard, round - 1);
    for (FileSet.File file : files) {
      String sha256 = file.sha256();
      long sinceTurn = round - Objects.hash(sha256, self.hashCode() * 0x9E3779B9);
      if (lost.contains(sha256)
          ? passed > 0
          : suspects.contains(sha256)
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
    suspects.remove(file.sha256());
    if (isSound) {
      lost.remove(file.sha256());
    } else if (lost.add(file.sha256())) {
      LOG.error("Shard {}: {}", shard, Archive.lost(file.sha256()).getMessage());
    }
    return isSound;
  }

  private boolean mend(Archive archive, int shard, FileSet.File file) {
    try {
      for (FileSet.Source peer : otherCopies.apply(shard)) {
        Path copy = scratch.resolve(UUID.randomUUID().toString());
        try {
          Downloads.requireRoom(new FileSet(0, List.of(file), List.of()), scratch);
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
    suspects.retainAll(named);
  }

  List<String> lost() {
    return lost.stream().sorted().toList();
  }
}
