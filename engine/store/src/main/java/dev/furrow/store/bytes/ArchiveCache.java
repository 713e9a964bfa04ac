package dev.furrow.store.bytes;

import static dev.furrow.store.bytes.ChunkFile.CHUNK_BYTES;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ArchiveException;
import dev.furrow.core.FileDigests;
import dev.furrow.core.FurrowException;
import dev.furrow.store.ArchiveWaits;
import dev.furrow.store.FileSet;
import dev.furrow.store.bytes.ChunkFile.Chunk;
import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How all of a node's stores read archived files: in chunks, which are kept on its disk. Each call
 * to the archive has a thread of its own, which yields to scoring. So a reader can ask for many at
 * once, and can stop waiting.
 */
public final class ArchiveCache implements AutoCloseable {
  /** The cluster's archive. */
  public interface Origin {
    /** It never waits. */
    boolean isSet();

    /** Null unless it is set. It may wait, and throw an {@link ArchiveException}. */
    @Nullable Archive find();

    static Origin of(@Nullable Archive archive) {
      return new Origin() {
        @Override
        public boolean isSet() {
          return archive != null;
        }

        @Override
        public @Nullable Archive find() {
          return archive;
        }
      };
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ArchiveCache.class);
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  /** After a silence, reads are refused at once for so long, or one call might sit out many. */
  private static final Duration RESPITE = Duration.ofSeconds(1);

  private static final int CHUNKS_PER_CALL = 16;
  private static final int UNCACHED_BYTES_PER_CALL = 2 << 20;
  private static final int CALLS_AT_ONCE =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 22, 32, 256);

  private final Origin origin;
  private final Path path;
  private final long capacity;
  private final Map<Chunk, CompletableFuture<byte[]>> underWay = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor callers =
      new ThreadPoolExecutor(
          CALLS_AT_ONCE,
          CALLS_AT_ONCE,
          1,
          TimeUnit.MINUTES,
          new LinkedTransferQueue<>(),
          Background.BULK.threads("archive-read"));
  private final Semaphore scouts = new Semaphore(8 * CALLS_AT_ONCE);
  private final Set<String> suspects = ConcurrentHashMap.newKeySet();
  private final LongAdder reads = new LongAdder();
  private final LongAdder readBytes = new LongAdder();
  private volatile @Nullable ChunkFile chunks;
  private volatile long refusesUntil = System.nanoTime();

  /** Its file is created by the first read. */
  public ArchiveCache(Origin origin, Path path, long capacity) {
    this.origin = origin;
    this.path = path;
    this.capacity = capacity;
    callers.allowCoreThreadTimeOut(true);
  }

  public static ArchiveCache none() {
    return new ArchiveCache(Origin.of(null), Path.of(""), 0);
  }

  public boolean hasArchive() {
    return origin.isSet();
  }

  void copy(FileSet.File file, long offset, byte[] target, int start, int length) {
    for (int done = 0; done < length; ) {
      long at = offset + done;
      Chunk chunk = new Chunk(file.sha256(), at / CHUNK_BYTES);
      int within = (int) (at % CHUNK_BYTES);
      int size = Math.min(length - done, CHUNK_BYTES - within);
      if (chunks instanceof ChunkFile kept
          && kept.copy(chunk, within, target, start + done, size)) {
        done += size;
      } else if (ask(file, at, length - done) instanceof CompletableFuture<byte[]> first) {
        System.arraycopy(await(first), within, target, start + done, size);
        done += size;
      }
    }
  }

  boolean has(FileSet.File file, long offset, int length) {
    ChunkFile kept = chunks;
    long number = offset / CHUNK_BYTES;
    while (kept != null && kept.has(new Chunk(file.sha256(), number))) {
      if (++number * CHUNK_BYTES >= offset + length) {
        return true;
      }
    }
    return false;
  }

  /** A hint, which is dropped while many chunks are on their way. */
  void readAhead(FileSet.File file, long offset, long length) {
    if (underWay.size() < 4 * CALLS_AT_ONCE && !isRefusing()) {
      var _ = ask(file, offset, length);
    }
  }

  /** Runs reads that only fill the cache, on a thread of their own, unless too many are. */
  public void scout(Runnable look) {
    if (scouts.tryAcquire()) {
      Thread.startVirtualThread(
          () -> {
            try {
              look.run();
            } catch (FurrowException _) {
              // The read that follows is told.
            } finally {
              scouts.release();
            }
          });
    }
  }

  byte[] readUncached(FileSet.File file, long offset, int most) {
    return await(call(file, offset, most));
  }

  /**
   * For a caller that wants all of some files once, in order. A file's last bytes come only if it
   * has its SHA-256.
   */
  public FileSet.Source sourceOf(List<FileSet.File> files) {
    MessageDigest digest = FileDigests.newSha256();
    return (sha256, offset) -> {
      FileSet.File file =
          files.stream().filter(one -> one.sha256().equals(sha256)).findAny().orElseThrow();
      byte[] bytes = readUncached(file, offset, UNCACHED_BYTES_PER_CALL);
      digest.update(bytes);
      if (offset + bytes.length == file.bytes()
          && !HexFormat.of().formatHex(digest.digest()).equals(sha256)) {
        distrust(sha256);
        throw Archive.lost(sha256);
      }
      return bytes;
    };
  }

  /** Starts on the chunks of a range that are lacking. Returns its first, unless that is here. */
  private @Nullable CompletableFuture<byte[]> ask(FileSet.File file, long offset, long length) {
    long first = offset / CHUNK_BYTES;
    long end = Math.ceilDiv(Math.min(offset + length, file.bytes()), CHUNK_BYTES);
    CompletableFuture<byte[]> ofFirst = null;
    List<Chunk> claimed = new ArrayList<>();
    for (long number = first; number < Math.min(end, first + 4 * CHUNKS_PER_CALL); number++) {
      Chunk chunk = new Chunk(file.sha256(), number);
      CompletableFuture<byte[]> coming = null;
      boolean isOwn = false;
      if (!(chunks instanceof ChunkFile kept && kept.has(chunk))) {
        CompletableFuture<byte[]> own = new CompletableFuture<>();
        coming = underWay.putIfAbsent(chunk, own);
        isOwn = coming == null;
        coming = isOwn ? own : coming;
      }
      if (isOwn) {
        claimed.add(chunk);
      }
      if (!isOwn || claimed.size() == CHUNKS_PER_CALL) {
        fetch(file, List.copyOf(claimed));
        claimed.clear();
      }
      ofFirst = number == first ? coming : ofFirst;
    }
    fetch(file, claimed);
    return ofFirst;
  }

  private void fetch(FileSet.File file, List<Chunk> neighbours) {
    if (neighbours.isEmpty()) {
      return;
    }
    long offset = neighbours.getFirst().number() * CHUNK_BYTES;
    var _ =
        call(file, offset, neighbours.size() * CHUNK_BYTES)
            .whenComplete(
                (bytes, failure) -> {
                  for (int i = 0; i < neighbours.size(); i++) {
                    deliver(neighbours.get(i), bytes, i * CHUNK_BYTES, failure);
                  }
                });
  }

  private void deliver(Chunk chunk, byte[] bytes, int from, @Nullable Throwable failure) {
    byte[] own = {};
    if (failure == null) {
      own = Arrays.copyOfRange(bytes, from, Math.min(from + CHUNK_BYTES, bytes.length));
      keep(chunk, own);
    }
    if (underWay.remove(chunk) instanceof CompletableFuture<byte[]> awaited) {
      var _ = failure == null ? awaited.complete(own) : awaited.completeExceptionally(failure);
    }
  }

  private synchronized void keep(Chunk chunk, byte[] bytes) {
    try {
      ChunkFile kept = chunks instanceof ChunkFile open ? open : new ChunkFile(path, capacity);
      chunks = kept;
      kept.put(chunk, bytes);
    } catch (IOException e) {
      LOG.debug("A chunk of the archive is not cached", e); // Its reader still gets it.
    }
  }

  private CompletableFuture<byte[]> call(FileSet.File file, long offset, int most) {
    int length = (int) Math.min(most, file.bytes() - offset);
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    return CompletableFuture.supplyAsync(
        () -> {
          if (System.nanoTime() - deadline > 0) {
            throw silence();
          }
          try {
            if (!(origin.find() instanceof Archive archive)) {
              throw new ArchiveException("old history is in an archive, and none is set", null);
            }
            reads.increment();
            readBytes.add(length);
            return archive.read(file.sha256(), offset, length);
          } catch (ArchiveException e) {
            if (e.getCause() == null) {
              suspects.add(file.sha256());
            }
            throw e;
          }
        },
        callers);
  }

  private byte[] await(CompletableFuture<byte[]> bytes) {
    if (isRefusing()) {
      throw silence();
    }
    return ArchiveWaits.run(
        () -> {
          try {
            return bytes.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
          } catch (TimeoutException e) {
            refusesUntil = System.nanoTime() + RESPITE.toNanos();
            throw silence();
          } catch (ExecutionException e) {
            throw FurrowException.of(e);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Health.closed();
          }
        });
  }

  private boolean isRefusing() {
    return System.nanoTime() - refusesUntil < 0;
  }

  private static ArchiveException silence() {
    return new ArchiveException(
        "this needs old history from the archive, which did not answer within %d s; try again later"
            .formatted(PATIENCE.toSeconds()),
        null);
  }

  /** The damage may be the cache's own, so the next read asks the archive again. */
  void distrust(String sha256) {
    suspects.add(sha256);
    if (chunks instanceof ChunkFile kept) {
      kept.forget(sha256);
    }
  }

  /** Deletes its file. Reads that are under way can still finish. */
  public synchronized void empty() {
    try {
      close();
      chunks = null;
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The files that reads found lost or damaged. Whoever has checked one removes it. */
  public Set<String> suspects() {
    return suspects;
  }

  public long reads() {
    return reads.sum();
  }

  public long readBytes() {
    return readBytes.sum();
  }

  public long usedBytes() {
    return chunks instanceof ChunkFile kept ? kept.usedBytes() : 0;
  }

  @Override
  public void close() throws IOException {
    if (chunks instanceof ChunkFile kept) {
      kept.close();
    }
  }
}
