package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.store.NotResidentException;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.EntitySpan;
import dev.furrow.store.bytes.Extents;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.memory.MemTable;
import dev.furrow.store.segment.ExtentFinder.Want;
import dev.furrow.store.segment.HashIndex;
import dev.furrow.store.segment.RecordFile;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.SegmentFile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Fetches an entity's places in the indexes of several parts, and then its rows. Each is a cache
 * miss, or even a read from disk, that costs more than the rest of the look-up. Here they overlap
 * instead of adding up.
 */
public final class Prefetcher {
  private static final int MAX_PARTS = 64;
  private static final int RECORD_LINES = 3;

  private final boolean mayWait;

  /** Null where the file is a summary. */
  private final @Nullable Run[] runs = new Run[MAX_PARTS];

  private final RecordFile[] segments = new RecordFile[MAX_PARTS];
  private final Want[] wants = new Want[MAX_PARTS];
  private final ByteSource[] files = new ByteSource[MAX_PARTS];
  private final long[] offsets = new long[MAX_PARTS];
  private final MemTable[] memTables = new MemTable[MAX_PARTS];
  private final long[] slots = new long[HashIndex.SLOTS];
  private @Nullable Fetch fetch;
  private int count;
  private int inMemory;
  private boolean hasRuns;
  private boolean isOnDisk;

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long touched;

  public Prefetcher(boolean mayWait) {
    this.mayWait = mayWait;
  }

  public void begin() {
    clear();
    fetch = Extents.current() instanceof Fetch current ? current : null;
    if (fetch != null) {
      fetch.takeRanges(!mayWait);
    }
  }

  /** Whether this thread's request has already fetched all that it needs. */
  public boolean isComplete() {
    return fetch != null && fetch.isComplete();
  }

  /** Says that the request expects to need nothing from the disk but the records just added. */
  public void expectOnlyRecords() {
    if (fetch != null) {
      fetch.noteOnlyRecords();
    }
  }

  /** Whether it said so, and this is its first try. If it was wrong, the next lists everything. */
  public boolean takeOnlyRecords() {
    return fetch != null && fetch.takeOnlyRecords() && !mayWait;
  }

  public void clear() {
    count = 0;
    hasRuns = false;
    Arrays.fill(memTables, 0, inMemory, null); // or a flushed one would stay alive
    inMemory = 0;
  }

  /** Adds a summary, unless it is already known to have no record of the entity. */
  public boolean addSummary(RecordFile records, EntityKey entity) {
    EntitySpan span = fetch == null ? null : extentIn(fetch, records, Want.RECORD, entity);
    boolean mayHave =
        span == null ? records.mayHave(entity.hash()) : span.record != EntitySpan.ABSENT;
    if (mayHave && count < MAX_PARTS) {
      runs[count] = null;
      wants[count] = Want.RECORD;
      segments[count++] = records;
    }
    return mayHave;
  }

  public void add(Part part, Want want) {
    if (part instanceof Run run && !run.isArchived() && count < MAX_PARTS) {
      wants[count] = want;
      runs[count++] = run;
      hasRuns = true;
    } else if (part instanceof MemTable memTable && inMemory < MAX_PARTS) {
      memTables[inMemory++] = memTable;
    }
  }

  /**
   * Fetches what was added, forgets it, and returns whether there was a run among it.
   *
   * @throws NotResidentException if this may not wait, and the read is sure to need the disk
   */
  public boolean fetch(EntityKey entity) {
    try {
      findFiles(entity.hash());
      if (fetch != null) {
        leaveTo(fetch, entity);
      }
      if (count > 0 || inMemory > 1) {
        touch(entity.hash());
      }
      if (fetch != null) {
        fetch.noteAllListed();
      }
      return hasRuns;
    } finally {
      clear();
    }
  }

  /** Whether the last {@link #fetch} had to ask the disk. */
  public boolean wasOnDisk() {
    return isOnDisk;
  }

  private void findFiles(long hash) {
    for (int i = 0; i < count; i++) {
      if (runs[i] instanceof Run run) {
        SegmentFile segment = run.fileOf(hash);
        if (!mayWait && !segment.isOpen()) {
          throw new NotResidentException();
        }
        segments[i] = segment.records();
      }
    }
  }

  /** Keeps only the files in which the fetch cannot find the entity. */
  private void leaveTo(Fetch own, EntityKey entity) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      EntitySpan span = extentIn(own, segments[i], wants[i], entity);
      if (span == null) {
        wants[kept] = wants[i];
        segments[kept++] = segments[i];
      }
    }
    count = kept;
    if (!mayWait && own.mustWait()) {
      throw new NotResidentException();
    }
  }

  /** Null unless the fetch knows where the entity is in a file, or is about to find out. */
  private @Nullable EntitySpan extentIn(
      Fetch own, RecordFile records, Want want, EntityKey entity) {
    if (!mayWait) {
      own.expect(records, want, entity);
    }
    EntitySpan span = own.find(records.file());
    return span != null && (span.record != EntitySpan.UNKNOWN || own.lacksBytes()) ? span : null;
  }

  /** The loops that touch memory are short, so that the processor runs far ahead in them. */
  private void touch(long hash) {
    isOnDisk = false;
    int lines = requestLines(hash);
    long sum = LocalFile.touchAll(files, offsets, lines, 1);
    for (int i = 0; i < inMemory; i++) {
      sum += memTables[i].touch(hash);
    }
    int records = requestRecords(hash, lines);
    touched = sum + LocalFile.touchAll(files, offsets, records, RECORD_LINES);
    if (isOnDisk && !mayWait) {
      throw new NotResidentException();
    }
  }

  /** Keeps the segments whose line can be read, and returns how many they are. */
  private int requestLines(long hash) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      RecordFile segment = segments[i];
      HashIndex index = segment.index();
      long line = index.home(hash);
      if (line == index.lines()) {
        continue;
      }
      boolean isResident = segment.file().request(index.lineOffset(line), HashIndex.LINE_BYTES);
      isOnDisk |= !isResident;
      if (isResident || mayWait) {
        segments[kept] = segment;
        wants[kept] = wants[i];
        files[kept] = segment.file();
        offsets[kept++] = index.lineOffset(line);
      }
    }
    return kept;
  }

  /** Keeps the files whose record is in memory, and returns how many they are. */
  private int requestRecords(long hash, int lines) {
    int kept = 0;
    for (int i = 0; i < lines; i++) {
      long record = segments[i].requestRecord(hash, offsets[i], wants[i], slots);
      isOnDisk |= record == RecordFile.ON_ITS_WAY;
      if (record > 0) {
        files[kept] = files[i];
        offsets[kept++] = record;
      }
    }
    return kept;
  }
}
