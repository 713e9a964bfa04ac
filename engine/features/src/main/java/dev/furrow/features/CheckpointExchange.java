package dev.furrow.features;

import dev.furrow.core.FurrowException;
import dev.furrow.store.FileSet;
import dev.furrow.store.SharedSegment;
import dev.furrow.store.bytes.DirectFiles;
import dev.furrow.store.bytes.FileOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the first copy that has a segment build its checkpoints, and the others take them.
 *
 * <p>A copy asks the others before it builds. It waits for one that is building, or for one that is
 * asking too and goes first by name, so no wait is circular. Any failure costs only a build.
 */
public final class CheckpointExchange {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointExchange.class);

  /** More segments than one copy's merges are ever ahead of another's. */
  private static final int MOST_REMEMBERED = 4096;

  /**
   * Another copy of a segment's shard. It waits, and throws if it fails. Its file of checkpoints
   * goes by the SHA-256 of the segment.
   */
  public interface Peer extends FileSet.Source {
    Optional<FileSet> offerFor(String sha256);
  }

  /** One segment's checkpoints on this node. */
  private static final class Work {
    final Path path;
    final CompletableFuture<Optional<FileSet>> offer = new CompletableFuture<>();
    volatile boolean isBuilding;

    Work(Path path) {
      this.path = path;
    }
  }

  private final SequencedMap<String, Work> bySegment = new LinkedHashMap<>();
  private volatile LongFunction<List<Peer>> peersOfHash = _ -> List.of();

  /** Takes what finds the other copies of the shard that has a hash. */
  public void joinPeers(LongFunction<List<Peer>> peers) {
    peersOfHash = peers;
  }

  /**
   * What this node has for a segment, once the asker has waited as long as it should.
   *
   * @param askerGoesFirst whether it is the one to build, of two that have yet to start
   */
  public CompletableFuture<Optional<FileSet>> offerFor(String sha256, boolean askerGoesFirst) {
    return find(sha256)
        .filter(work -> work.offer.isDone() || work.isBuilding || !askerGoesFirst)
        .map(work -> work.offer.copy())
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /** A piece of an offered file. */
  public byte[] read(String sha256, long offset) {
    Work work = find(sha256).orElseThrow(() -> FurrowException.unavailable("the offer has lapsed"));
    try {
      return DirectFiles.readChunk(work.path, offset, DirectFiles.CHUNK_BYTES);
    } catch (IOException e) {
      throw FurrowException.unavailable("the checkpoints can't be read: " + e.getMessage());
    }
  }

  /**
   * Gives a segment its first file of checkpoints, and offers that to the others.
   *
   * @param adopt checks a peer's file, and returns whether the segment now has it
   * @return whether it is a peer's
   */
  boolean takeOrBuild(SharedSegment shared, Predicate<Path> adopt, Runnable build) {
    Work work = new Work(Sidecars.path(shared.segment(), 0));
    remember(shared.sha256(), work);
    try {
      boolean isTaken =
          peersOfHash.apply(shared.someHash()).stream().anyMatch(peer -> take(shared, peer, adopt));
      if (!isTaken) {
        work.isBuilding = true;
        build.run();
      }
      var file = new FileSet.File(shared.sha256(), work.path.toFile().length());
      work.offer.complete(
          Optional.of(new FileSet(shared.segment().tableId(), List.of(file), shared.codes()))
              .filter(files -> files.bytes() > 0));
      return isTaken;
    } finally {
      work.offer.complete(Optional.empty());
    }
  }

  private static boolean take(SharedSegment shared, Peer peer, Predicate<Path> adopt) {
    Path draft = Sidecars.draftPath(shared.segment());
    try {
      Optional<FileSet> offer = peer.offerFor(shared.sha256());
      if (offer.isEmpty()) {
        return false;
      }
      shared.prepareFor(offer.get());
      try {
        download(peer, shared.sha256(), offer.get().bytes(), draft);
        return adopt.test(draft);
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (FurrowException | IOException | UncheckedIOException e) {
      LOG.info("This copy does without another's checkpoints: {}", e.getMessage());
      return false;
    }
  }

  /** The file needs no sync or digest, since every read of it is verified. */
  private static void download(Peer peer, String sha256, long bytes, Path path) throws IOException {
    try (FileOutput out = new FileOutput(path)) {
      while (out.position() < bytes) {
        byte[] chunk = peer.read(sha256, out.position());
        if (chunk.length == 0) {
          throw FurrowException.unavailable("the file has been replaced");
        }
        out.write(chunk, 0, chunk.length);
      }
      out.finish();
    }
  }

  private synchronized Optional<Work> find(String sha256) {
    return Optional.ofNullable(bySegment.get(sha256));
  }

  private synchronized void remember(String sha256, Work work) {
    bySegment.putLast(sha256, work);
    if (bySegment.size() > MOST_REMEMBERED) {
      bySegment.pollFirstEntry();
    }
  }
}
