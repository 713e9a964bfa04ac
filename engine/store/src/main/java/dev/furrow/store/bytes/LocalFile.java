package dev.furrow.store.bytes;

import dev.furrow.core.FurrowException;
import dev.furrow.store.CorruptStoreException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A file on this node's disk. It opens at the first read, and is shut again when {@link OpenFiles}
 * needs the room. Readers take no lock: one that meets a mapping just shut opens the file again.
 */
public final class LocalFile implements ByteSource {
  /** Smaller files are read whole, because a process may have only about 65,000 mappings. */
  private static final int MIN_MAPPED_BYTES = 16 * 1024;

  /** Unmapping another file stops every thread, and costs as much as this many plain reads. */
  private static final int READS_TO_MAP = 64;

  private static final AtomicLong INDEX_BYTES = new AtomicLong();
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  /** A copy of the file's index, outside the heap. */
  private record Index(long start, long end, MemorySegment bytes) {
    boolean covers(long offset, long length) {
      return offset >= start && offset + length <= end;
    }
  }

  final long serial = EntityCache.newOwner();

  /** Whether any request has had an {@link EntitySpan} in it. Until then, no read looks for one. */
  boolean hasExtents;

  private final Path path;
  private final long size;
  private final Health health;
  private final boolean isMapped;
  private volatile @Nullable Contents contents;
  private volatile @Nullable Index index;
  private int unmappedReads;
  private boolean isHeld;
  private boolean isClosed;

  /** Threads race on this. A lost update only means that the file is shut a little early. */
  private boolean wasUsed;

  /** Does not touch the disk. */
  public LocalFile(Path path, long size, Health health) {
    this(path, size, health, size >= MIN_MAPPED_BYTES);
  }

  private LocalFile(Path path, long size, Health health, boolean isMapped) {
    this.isMapped = isMapped;
    this.path = path;
    this.size = size;
    this.health = health;
    TOTAL_BYTES.addAndGet(size);
  }

  /** For a file whose size is not known. */
  public static LocalFile at(Path path, Health health) throws IOException {
    return new LocalFile(path, Files.size(path), health);
  }

  /** For a file that no scrub visits: mapped however small, its damage is seen by its readers. */
  public static LocalFile mapped(Path path, Health health) throws IOException {
    return new LocalFile(path, Files.size(path), health, true);
  }

  /** The size of all files that are not closed. */
  static long totalBytes() {
    return TOTAL_BYTES.get();
  }

  /** The memory that small files and held indexes take. */
  public static long copiedBytes() {
    return OpenFiles.COPIED.weight() + INDEX_BYTES.get();
  }

  /**
   * Reads, only to bring them into the processor's cache all at once, some cache lines from an
   * offset in each file. It leaves no offset's page.
   */
  public static long touchAll(ByteSource[] files, long[] offsets, int count, int lines) {
    @Nullable Mapping[] mappings = new Mapping[count];
    for (int i = 0; i < count; i++) {
      if (files[i] instanceof LocalFile file && file.contents instanceof Mapping mapping) {
        mappings[i] = mapping;
      }
    }
    return Mapping.touchAll(mappings, offsets, count, lines);
  }

  /** Keeps a range in memory until the file is closed, for {@link #words} to read. */
  public void holdIndex(long start, long end) {
    if (holdsIndex()) {
      return;
    }
    require(start, Math.toIntExact(end - start), /* residentOnly= */ false);
    MemorySegment bytes = Libc.reserve(end - start);
    byte[] piece = new byte[(int) Math.min(end - start, DirectFiles.MAX_BYTES / 4)];
    DirectScan scan = new DirectScan(this, piece.length);
    for (long at = start; at < end; at += piece.length) {
      int length = (int) Math.min(piece.length, end - at);
      scan.hold(at, at + length);
      scan.copy(at, piece, 0, length);
      MemorySegment.copy(piece, 0, bytes, ValueLayout.JAVA_BYTE, at - start, length);
    }
    synchronized (this) {
      if (!isClosed && !holdsIndex()) {
        index = new Index(start, end, bytes);
        INDEX_BYTES.addAndGet(end - start);
      }
    }
  }

  public boolean holdsIndex() {
    return index != null;
  }

  /** Frees the memory of a small file, until it is next read. */
  public void dropCopy() {
    if (!isMapped) {
      shutUnlessHeld();
    }
  }

  @Override
  public Path path() {
    return path;
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public long word(long offset) {
    Extents fetched = fetched();
    long place = fetched == null ? -1 : fetched.placeOf(this, offset, Long.BYTES);
    if (fetched != null && place >= 0) {
      return fetched.memory.get(Mapping.WORD, place);
    }
    Contents open = contents;
    try {
      if (open != null) {
        return open.word(offset);
      }
    } catch (IllegalStateException _) {
      // It was shut meanwhile.
    } catch (IndexOutOfBoundsException | InternalError _) {
      throw unreadable(offset);
    }
    byte[] word = new byte[Long.BYTES];
    copy(offset, word, 0, word.length);
    return Buffer.longAt(word, 0);
  }

  @Override
  public void words(long offset, long[] target) {
    if (index instanceof Index held && held.covers(offset, (long) Long.BYTES * target.length)) {
      MemorySegment.copy(held.bytes, Mapping.WORD, offset - held.start, target, 0, target.length);
      return;
    }
    try {
      if (fetched() == null && contents instanceof Mapping mapping) {
        mapping.words(offset, target);
        return;
      }
    } catch (IllegalStateException _) {
      // It was shut meanwhile.
    } catch (IndexOutOfBoundsException | InternalError _) {
      throw unreadable(offset);
    }
    ByteSource.super.words(offset, target);
  }

  @Override
  public void copy(long offset, byte[] target, int start, int length) {
    noteUse();
    Extents fetched = fetched();
    long place = fetched == null ? -1 : fetched.placeOf(this, offset, length);
    if (fetched != null && place >= 0) {
      MemorySegment.copy(fetched.memory, ValueLayout.JAVA_BYTE, place, target, start, length);
      return;
    }
    while (contents != null || !copyUnmapped(offset, target, start, length)) {
      try {
        contents().copy(offset, target, start, length);
        return;
      } catch (IllegalStateException _) {
        // It was shut meanwhile.
      } catch (IndexOutOfBoundsException | InternalError _) {
        throw unreadable(offset);
      }
    }
  }

  @Override
  public boolean isResident(long offset, int length) {
    noteUse();
    Extents fetched = fetched();
    if (fetched != null && fetched.placeOf(this, offset, length) >= 0) {
      return true;
    }
    Contents open = contents;
    try {
      return open != null && open.isResident(offset, length);
    } catch (IllegalStateException _) {
      return false;
    }
  }

  /** Like {@link #isResident}, for a mapped file and a caller that can read the bytes otherwise. */
  public boolean isSurelyResident(long offset, int length) {
    noteUse();
    try {
      return contents instanceof Mapping mapping
          && contains(offset, length)
          && mapping.isSurelyResident(offset, length);
    } catch (IllegalStateException _) {
      return false;
    }
  }

  @Override
  public void readAhead(long offset, long length) {
    if (contents instanceof Mapping mapping
        && !(Extents.current() instanceof Extents request && request.ask(this, offset, length))) {
      mapping.readAhead(offset, length);
    }
  }

  void expectExtents() {
    if (!hasExtents) {
      hasExtents = true;
    }
  }

  private void noteUse() {
    if (!wasUsed) {
      wasUsed = true; // A store for each read would take the cache line from other threads.
    }
  }

  private @Nullable Extents fetched() {
    return hasExtents ? Extents.current() : null;
  }

  /** If not, it is small, or opening it might wait for the disk. */
  public boolean isMappedNow() {
    return contents instanceof Mapping;
  }

  /**
   * For {@link DirectReads}, which must {@linkplain Mapping#leave leave} it. Null if it has none.
   */
  @Nullable Mapping holdMapping() {
    return contents instanceof Mapping mapping && mapping.tryEnter() ? mapping : null;
  }

  private Contents contents() {
    Contents open = contents;
    return open != null ? open : open();
  }

  private Contents open() {
    Contents open;
    synchronized (this) {
      if (isClosed) {
        throw FurrowException.unavailable("a read outlasted the file that it used; try again");
      }
      open = contents;
      if (open == null) {
        open = load();
        contents = open;
        pool().add(this);
      }
    }
    pool().makeRoom();
    return open;
  }

  /** Returns false if the file should be opened instead. The lock keeps it from being deleted. */
  private synchronized boolean copyUnmapped(long offset, byte[] target, int start, int length) {
    if (isClosed || isHeld || !isMapped || !pool().isFull() || ++unmappedReads > READS_TO_MAP) {
      return false;
    }
    if (!contains(offset, length)) {
      throw unreadable(offset);
    }
    try (FileChannel channel = FileChannel.open(path)) {
      DiskReads.fill(ByteBuffer.wrap(target, start, length), channel, offset, path, health);
      return true;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private Contents load() {
    unmappedReads = 0;
    try (FileChannel channel = FileChannel.open(path)) {
      if (channel.size() != size) {
        throw damaged("it has the wrong size");
      }
      return isMapped ? new Mapping(channel) : new Contents.Copy(DiskReads.whole(path, health));
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private FurrowException failure(IOException cause) {
    health.check(); // A closed store's folder may be gone.
    return cause instanceof NoSuchFileException
        ? damaged("it is missing")
        : FurrowException.unavailable("could not read " + path + ": " + cause);
  }

  private OpenFiles pool() {
    return isMapped ? OpenFiles.MAPPED : OpenFiles.COPIED;
  }

  @Override
  public void holdOpen() {
    synchronized (this) {
      isHeld = true;
    }
    try {
      open();
    } catch (FurrowException _) {
      // Whoever still reads the file is told.
    }
  }

  /** Whether it was read since the last call. */
  boolean takeUse() {
    boolean answer = wasUsed;
    wasUsed = false;
    return answer;
  }

  synchronized void shutUnlessHeld() {
    if (!isHeld) {
      shut();
    }
  }

  private void shut() {
    Contents open = contents;
    contents = null;
    if (open != null) {
      pool().remove(this);
      open.close();
    }
  }

  @Override
  public synchronized void close() {
    TOTAL_BYTES.addAndGet(isClosed ? 0 : -size);
    isClosed = true;
    INDEX_BYTES.addAndGet(index instanceof Index held ? held.start - held.end : 0);
    index = null;
    shut();
  }

  @Override
  public CorruptStoreException damaged(String problem) {
    return health.damaged(path, problem);
  }

  private CorruptStoreException unreadable(long offset) {
    return damaged("byte " + offset + " cannot be read");
  }
}
