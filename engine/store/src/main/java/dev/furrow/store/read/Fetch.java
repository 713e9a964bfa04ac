package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.Extents;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.segment.ExtentFinder.Want;
import dev.furrow.store.segment.RecordFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gets one request what it will read, from the cache or with direct reads.
 *
 * <p>A resident-only reader that prefetches in {@link #prepare} lists what is missing. After {@link
 * #read} the request finds its bytes here. If it then lacks others, it lists those and gives up, to
 * start again after another batch. Whatever cannot be fetched is read through the page cache.
 */
public final class Fetch extends Extents {
  private static final int MAX_PIECES = 64;

  /** What follows a small range, such as a record after its header, is mostly wanted next. */
  private static final int LEAST_RANGE_BYTES = 2048;

  private static final int MAX_RANGE_BYTES = 64 * 1024;

  final boolean hasHugePages;
  private final Fetcher fetcher;
  private final List<EntityPiece> pool = new ArrayList<>();
  private final List<Piece> missing = new ArrayList<>();
  private @Nullable Runnable done;
  private int unfinished;
  private boolean isPreparing;
  private boolean takesRanges;

  /** Whether everything that the request will read was listed, so that it need not list again. */
  private boolean isComplete;

  /** Whether it was prepared with only summaries' records, and has not been tried since. */
  private boolean hasOnlyRecords;

  Fetch(Fetcher fetcher, MemorySegment memory, boolean hasHugePages) {
    super(memory);
    this.hasHugePages = hasHugePages;
    this.fetcher = fetcher;
  }

  /** Runs a request's prefetch, which then lists what is missing, and does not give up for that. */
  public void prepare(Runnable prefetch) {
    isPreparing = true;
    try {
      using(
          () -> {
            prefetch.run();
            return this;
          });
    } finally {
      isPreparing = false;
    }
  }

  void noteAllListed() {
    isComplete |= isPreparing;
  }

  void noteOnlyRecords() {
    hasOnlyRecords = isPreparing;
  }

  /** True once after that, for the request's first try. */
  boolean takeOnlyRecords() {
    boolean answer = hasOnlyRecords && !isPreparing;
    hasOnlyRecords = false;
    return answer;
  }

  boolean isComplete() {
    return isComplete;
  }

  boolean mustWait() {
    return !isPreparing && lacksBytes();
  }

  void expect(RecordFile records, Want want, EntityKey entity) {
    if (records.file() instanceof LocalFile file
        && file.isMappedNow()
        && count() < MAX_PIECES
        && records.index().home(entity.hash()) < records.index().lines()
        && find(file) == null) {
      if (count() == pool.size()) {
        pool.add(new EntityPiece(this, fetcher));
      }
      EntityPiece piece = pool.get(count());
      add(piece, file, entity);
      if (piece.begin(records, want)) {
        list(piece);
      }
    }
  }

  /**
   * Says whether the request's reader gives up rather than wait, so that another batch can follow.
   */
  void takeRanges(boolean takes) {
    takesRanges = takes;
  }

  @Override
  protected boolean ask(LocalFile file, long offset, long length) {
    if (!takesRanges || length > MAX_RANGE_BYTES || !file.contains(offset, length)) {
      return false;
    }
    for (Piece piece : missing) {
      if (piece.covers(file, offset, length)) {
        return true;
      }
    }
    Piece range = new Piece(this);
    range.file = file;
    range.start = offset & -ByteSource.PAGE_BYTES;
    long last = offset + Math.max(length, LEAST_RANGE_BYTES) - 1;
    range.end = Math.min(file.size(), (last | (ByteSource.PAGE_BYTES - 1)) + 1);
    if (missing.size() >= MAX_PIECES || fetcher.isWantedAgain(range) || !list(range)) {
      return false;
    }
    addRange(range, file);
    return true;
  }

  private boolean list(Piece piece) {
    boolean hasRoom = piece.makeRoom();
    if (hasRoom) {
      missing.add(piece);
      fetcher.noteNeed();
    }
    return hasRoom;
  }

  public boolean lacksBytes() {
    return !missing.isEmpty();
  }

  /** Reads what is missing. Call it on the event loop, where {@code then} also runs. */
  public void read(Runnable then) {
    done = then;
    unfinished = missing.size();
    missing.forEach(fetcher.reads::add);
    missing.clear();
    fetcher.submitSoon();
  }

  int sectorBytes() {
    return fetcher.reads.sectorBytes();
  }

  void readAgain(Piece piece) {
    fetcher.reads.add(piece);
  }

  void finished(Piece piece) {
    isComplete &= piece.suffices();
    if (--unfinished == 0) {
      Objects.requireNonNull(done).run();
    }
  }

  /** Call it once, on any thread, when the request is over and no {@link #read} is unfinished. */
  public void release() {
    clear();
    missing.clear();
    isComplete = false;
    hasOnlyRecords = false;
    takesRanges = false;
    done = null;
    fetcher.takeBack(this);
  }
}
