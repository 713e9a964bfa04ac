package dev.furrow.store.bytes;

import java.lang.foreign.MemorySegment;
import java.util.Objects;

/**
 * A node's own cache. Only serving fills it, so no scan or merge evicts anything.
 *
 * <p>Nearly all of it holds small things, which save the most reads for their size: the latest rows
 * of stored views, small extents, and where entities are in files. A sixteenth holds large extents
 * that were wanted twice in a short time.
 */
public final class ExtentCache {
  public static final long LEAST_BYTES = 256 * 1024;

  private static final int SMALL_BYTES = 768;
  private static final int USUAL_LARGE_BYTES = 16 << 10;

  // An extent's entry starts with its record's offset over its lead and a flag, and then its size.
  private static final int LEAD_BITS = 24;
  private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;

  private final long capacity;
  private final EntityCache small;
  private final EntityCache large;

  /** Marks of the large extents that were last read. Threads may race on them. */
  private final int[] sightings;

  public ExtentCache(long capacity) {
    this.capacity = capacity;
    small = new EntityCache(capacity - capacity / 16);
    large = new EntityCache(capacity / 16);
    sightings = new int[Math.clamp(large.room() / USUAL_LARGE_BYTES, 1, 1 << 18)];
  }

  /** The page cache has about twice its size for as long as it stays unused. */
  public boolean isNeeded() {
    return isNeeded(capacity);
  }

  static boolean isNeeded(long capacity) {
    return LocalFile.totalBytes() > 2 * capacity;
  }

  public long usedBytes() {
    return small.usedBytes() + large.usedBytes();
  }

  /** The part for small things. */
  public EntityCache small() {
    return small;
  }

  /** Fills in what is known of an extent, and copies its bytes to its request if they are here. */
  public void find(EntitySpan span, Extents request) {
    LocalFile file = Objects.requireNonNull(span.file);
    long at = request.claim(0, 1);
    int length = large.find(file.serial, span.entity, request.memory, at);
    if (length == EntityCache.MISS && !file.holdsIndex()) {
      length = small.find(file.serial, span.entity, request.memory, at);
    }
    if (length != EntityCache.MISS) {
      long recordAndLead = request.memory.get(Mapping.WORD, at);
      span.record = recordAndLead >>> LEAD_BITS;
      span.isWhole = (recordAndLead & 1) != 0;
      span.start = span.record - ((recordAndLead & Buffer.lowBits(LEAD_BITS)) >>> 1);
      span.end = span.start + (request.memory.get(Mapping.WORD, at + Integer.BYTES) >>> 32);
      span.place = length > HEAD_BYTES ? request.claim(length, 1) + HEAD_BYTES : -1;
    }
  }

  /** Takes an extent that is absent, or that its request has just read. */
  public void put(EntitySpan span, Extents request) {
    LocalFile file = Objects.requireNonNull(span.file);
    int size = span.record == EntitySpan.ABSENT ? 0 : span.size();
    boolean isSmall = size <= SMALL_BYTES && !file.holdsIndex();
    if (!file.holdsIndex()) {
      put(small, span, request, isSmall ? size : 0);
    }
    if (!isSmall && (!large.isFull() || isWantedAgain(file.serial + span.entity.hash()))) {
      put(large, span, request, size);
    }
  }

  private static void put(EntityCache part, EntitySpan span, Extents request, int bytes) {
    boolean isAbsent = span.record == EntitySpan.ABSENT;
    long lead = (span.record - span.start) << 1 | (span.isWhole ? 1 : 0);
    Buffer head = new Buffer();
    head.fixed(isAbsent ? EntitySpan.ABSENT : span.record << LEAD_BITS | lead, Long.BYTES);
    head.fixed(isAbsent ? 0 : span.size(), Integer.BYTES);
    MemorySegment body = request.memory.asSlice(Math.max(0, span.place), bytes);
    part.put(Objects.requireNonNull(span.file).serial, span.entity, head, body);
  }

  private boolean isWantedAgain(long mark) {
    int slot = Math.floorMod(mark, sightings.length);
    boolean isRecent = sightings[slot] == (int) mark;
    sightings[slot] = (int) mark;
    return isRecent;
  }
}
