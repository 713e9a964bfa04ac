package dev.furrow.replication.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.core.StreamBeat;
import dev.furrow.replication.protocol.Entry;
import dev.furrow.replication.protocol.Journal;
import dev.furrow.replication.wal.LogRecord.Payload;
import dev.furrow.replication.wal.LogRecord.Unwritten;
import dev.furrow.replication.wal.LogRecord.UnwrittenCut;
import dev.furrow.replication.wal.LogRecord.UnwrittenEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one log of a node, shared by all its shards so that they share each sync. One thread at a
 * time appends and trims, without waiting; the log's own thread writes and syncs whatever has
 * gathered.
 *
 * <p>A failed sync is never retried, since the kernel may already have thrown the pages away. The
 * records stay in memory and go to a new file, for as long as it takes.
 */
public final class WriteAheadLog implements Journal, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);

  /** So much would not be synced within one beat, and does not wait for it. */
  private static final long HURRY_BYTES = 8 << 20;

  /** Payloads stay in memory until applied. Any longer, and each collection would copy them. */
  private static final long RECENT_BYTES =
      Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 128);

  /** No writer waits for a cut's record, so it rides along with the next entry if there is one. */
  private static final long CUT_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** The kernel copies this much in about one step of a burst. */
  private static final int WRITE_BYTES = 512 << 10;

  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final long HUNG_NANOS = SECONDS.toNanos(5);
  private static final long LATELY_NANOS = SECONDS.toNanos(2);
  private static final long MAX_BACKLOG_BYTES = 32 << 20;
  private static final int FILES_RETAINED = 16;

  /** Each retained record has an entry in memory, so a small one counts as this many bytes. */
  private static final int RECORD_WEIGHT = 4096;

  private final Path folder;
  private final long retainedBytes;
  private final Disk disk;
  private final Beat beat;
  private final Runnable afterSync;
  private final Thread writer = Thread.ofPlatform().name("wal").daemon().unstarted(this::run);
  private final Queue<Unwritten> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger entriesWaiting = new AtomicInteger();
  private final AtomicLong backlogBytes = new AtomicLong();
  private final Deque<LogFile> finished = new ConcurrentLinkedDeque<>();

  /** Each file until it is deleted, with the sequence number of its first record. */
  private final Map<LogFile, Long> onDisk = new ConcurrentHashMap<>();

  private volatile long unwantedThrough;
  private volatile long syncedThrough;
  private volatile long busySinceNanos;
  private volatile boolean busy;
  private volatile boolean failed;
  private volatile boolean closed;
  private long lastSequence;

  // Owned by the writer.
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(WRITE_BYTES);
  private @Nullable LogFile current;
  private long lastFileNumber;
  private final Queue<Payload> recent = new ArrayDeque<>();
  private long recentBytes;

  /**
   * @param retainedBytes how much to keep, so that a peer can catch up without copying a store
   * @param tick the shortest time between two cuts
   * @param afterSync must not block
   */
  public WriteAheadLog(
      Path folder, long retainedBytes, Duration tick, Disk disk, Runnable afterSync) {
    this.beat = new Beat(tick, StreamBeat::beatAfter, System.nanoTime());
    this.folder = folder;
    this.retainedBytes = retainedBytes;
    this.disk = disk;
    this.afterSync = afterSync;
  }

  /** Hands over what is on disk, and then starts writing. */
  public void start(Recovery recovery) throws IOException {
    Files.createDirectories(folder);
    Disk.syncFolder(folder);
    Disk.syncFolder(folder.resolve(".."));
    try (Stream<Path> listing = Files.list(folder)) {
      for (Path path : listing.sorted().toList()) {
        String name = path.getFileName().toString();
        if (name.matches("\\d{16}\\.log")) {
          lastFileNumber = Long.parseLong(name.substring(0, 16));
          finished.add(LogFile.recover(path, lastSequence, recovery, disk));
          onDisk.put(finished.getLast(), lastSequence + 1);
          lastSequence = finished.getLast().lastSequence();
        }
      }
    }
    syncedThrough = lastSequence;
    writer.start();
  }

  @Override
  public Slot append(int shard, Entry entry) {
    Payload payload = new Payload(++lastSequence, entry.payload().length, entry.payload());
    long backlog = backlogBytes.addAndGet(backlogOf(payload));
    queue.add(new UnwrittenEntry(shard, entry, payload));
    if (entriesWaiting.getAndIncrement() == 0 || backlog > HURRY_BYTES) {
      LockSupport.unpark(writer);
    }
    return payload;
  }

  @Override
  public long append(Cut cut) {
    queue.add(new UnwrittenCut(++lastSequence, cut));
    if (beat.onCut(System.nanoTime()) && entriesWaiting.get() > 0) {
      LockSupport.unpark(writer);
    }
    return lastSequence;
  }

  private static long backlogOf(Payload payload) {
    return payload.size() + 256L;
  }

  @Override
  public long syncedThrough() {
    return syncedThrough;
  }

  /** Whether streams wrote on the last two beats. A sync just before the next then waits for it. */
  public boolean isOnTheBeat() {
    return beat.hadLastTwoBeats(System.nanoTime());
  }

  @Override
  public boolean isCongested() {
    return backlogBytes.get() > MAX_BACKLOG_BYTES;
  }

  @Override
  public boolean hasSlack() {
    return backlogBytes.get() < MAX_BACKLOG_BYTES / 4;
  }

  @Override
  public boolean isFailing() {
    return failed || (busy && System.nanoTime() - busySinceNanos > HUNG_NANOS);
  }

  /** How long the sync under way has taken, or null if there has been none lately. */
  public @Nullable Duration syncWait() {
    boolean isBusy = busy;
    long nanos = System.nanoTime() - busySinceNanos;
    return isBusy ? Duration.ofNanos(nanos) : nanos < LATELY_NANOS ? Duration.ZERO : null;
  }

  @Override
  public long excessThrough() {
    // On a full disk, room to write matters more than peers that may want to catch up.
    long room = failed ? -1 : retainedBytes;
    for (LogFile file : finished.reversed()) {
      room -= weightOf(file);
      if (room < 0 || isUnwanted(file)) {
        return file.lastSequence();
      }
    }
    return 0;
  }

  @Override
  public boolean isExcessAwaited() {
    return finished.stream().anyMatch(this::isUnwanted);
  }

  public long lastSequence() {
    return lastSequence;
  }

  /**
   * Counts the records up to a sequence number as excess, and says whether all have left the disk.
   */
  public boolean dropThrough(long sequence) {
    unwantedThrough = sequence;
    return syncedThrough >= sequence && onDisk.keySet().stream().noneMatch(this::isUnwanted);
  }

  private boolean isUnwanted(LogFile file) {
    return onDisk.getOrDefault(file, Long.MAX_VALUE) <= unwantedThrough;
  }

  @Override
  public List<Stretch> trim(long sequence, long[] needed) {
    List<LogFile> redundant = new ArrayList<>();
    List<Stretch> gone = new ArrayList<>();
    long previous = 0;
    for (LogFile file : finished) {
      Stretch records = new Stretch(previous, file.lastSequence());
      previous = records.through();
      if (records.through() <= sequence && !records.containsAny(needed)) {
        redundant.add(file);
        gone.add(records);
      }
    }
    if (!redundant.isEmpty()) {
      finished.removeAll(redundant);
      Thread.startVirtualThread(() -> redundant.forEach(this::delete));
    }
    return gone;
  }

  private static long weightOf(LogFile file) {
    return Math.max(file.bytes(), (long) RECORD_WEIGHT * file.records());
  }

  private void delete(LogFile file) {
    try {
      file.delete();
      onDisk.remove(file);
    } catch (IOException e) {
      LOG.warn("Can't delete a finished log file", e);
    }
  }

  private void run() {
    List<Unwritten> batch = new ArrayList<>();
    while (!closed) {
      if (entriesWaiting.get() == 0 && batch.isEmpty()) {
        LockSupport.parkNanos(CUT_DELAY_NANOS);
      }
      awaitBeat();
      entriesWaiting.set(0);
      for (Unwritten next; (next = queue.poll()) != null; ) {
        batch.add(next);
      }
      if (!batch.isEmpty() && !trySync(batch)) {
        pauseUntil(busySinceNanos + RETRY_NANOS);
      }
      if (current != null && isUnwanted(current)) {
        finished.add(current);
        current = null;
      }
    }
  }

  private void awaitBeat() {
    if (entriesWaiting.get() == 0) {
      return;
    }
    for (long left;
        !closed
            && backlogBytes.get() <= HURRY_BYTES
            && (left = beat.nextSync(System.nanoTime()) - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
    beat.onSync(System.nanoTime(), entriesWaiting.get());
  }

  private void pauseUntil(long nanos) {
    for (long left; !closed && (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  /** Empties the batch if it is now on disk. */
  private boolean trySync(List<Unwritten> batch) {
    busySinceNanos = System.nanoTime();
    busy = true;
    try {
      if (current == null) {
        current = LogFile.create(folder.resolve("%016d.log".formatted(++lastFileNumber)));
        onDisk.put(current, batch.getFirst().sequence());
      }
      current.append(batch, buffer, disk);
      if (weightOf(current) >= retainedBytes / FILES_RETAINED) {
        finished.add(current);
        current = null;
      }
    } catch (IOException | RuntimeException e) {
      if (!failed) {
        LOG.error("Can't write the log in {}. This node confirms nothing until it can", folder, e);
      }
      failed = true;
      abandonCurrent();
      return false;
    } finally {
      busy = false;
    }
    confirm(batch);
    return true;
  }

  private void confirm(List<Unwritten> batch) {
    if (failed) {
      LOG.info("The log in {} can be written again", folder);
      failed = false;
    }
    for (Unwritten record : batch) {
      if (record instanceof UnwrittenEntry entry) {
        recent.add(entry.payload());
        recentBytes += backlogOf(entry.payload());
        backlogBytes.addAndGet(-backlogOf(entry.payload()));
      }
    }
    while (recentBytes > RECENT_BYTES || (!recent.isEmpty() && recent.element().isRetired())) {
      Payload oldest = recent.remove();
      recentBytes -= backlogOf(oldest);
      oldest.leaveMemory();
    }
    syncedThrough = batch.getLast().sequence();
    batch.clear();
    afterSync.run();
  }

  private void abandonCurrent() {
    LogFile file = current;
    current = null;
    if (file != null && file.records() == 0) {
      delete(file);
    } else if (file != null) {
      finished.add(file);
      try {
        file.dropUnsynced();
      } catch (IOException e) {
        LOG.warn("Can't cut the unsynced end off a log file", e);
      }
    }
  }

  /** Stops without a last sync: whatever is unsynced was never confirmed to anyone. */
  @Override
  public void close() throws IOException {
    closed = true;
    LockSupport.unpark(writer);
    try {
      writer.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (current != null) {
      current.close();
    }
    for (LogFile file : finished) {
      file.close();
    }
  }
}
