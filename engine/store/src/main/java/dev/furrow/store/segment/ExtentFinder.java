package dev.furrow.store.segment;

import dev.furrow.store.bytes.EntitySpan;

/**
 * Works out from the index alone which bytes to read for an entity, so that one read fetches them.
 * The index lists records in file order, so an entity lies between its neighbours' records.
 */
public final class ExtentFinder {
  private static final int LINES_BEFORE = 2;
  private static final int LINES_AFTER = 6;

  /** An entity with more in one file is read through its checkpoints and the page cache. */
  private static final int MAX_BODY_BYTES = 96 * 1024;

  private static final int NEWEST_BODY_BYTES = 4096;
  private static final int LIKELY_DIRECTORY_BYTES = 2048;
  static final int MAX_RECORD_BYTES = 192 * 1024;

  /** What a request reads of an entity. */
  public enum Want {
    /** Its record, in a file that has nothing between the records. */
    RECORD,
    NEWEST_BLOCK,
    /** The same, for a row that will be cached by itself, so that its extent need not be. */
    NEWEST_BLOCK_ONCE,
    ALL_BLOCKS;

    public boolean isNewest() {
      return this == NEWEST_BLOCK || this == NEWEST_BLOCK_ONCE;
    }
  }

  private final long[] slots = new long[HashIndex.LINE_WORDS];

  /** Sets an extent's range to the lines that {@link #locate} may read. */
  public static void coverIndex(RecordFile records, EntitySpan span) {
    HashIndex index = records.index();
    long home = index.home(span.entity.hash());
    span.start = index.lineOffset(Math.max(0, home - LINES_BEFORE));
    span.end = index.lineOffset(Math.min(index.lines(), home + LINES_AFTER));
  }

  /** Sets an extent's record and range, unless its hash may have overflowed beyond those lines. */
  public void locate(RecordFile records, Want want, EntitySpan span) {
    HashIndex index = records.index();
    long home = index.home(span.entity.hash());
    long first = want == Want.RECORD ? home : Math.max(0, home - LINES_BEFORE);
    long last = Math.min(index.lines(), home + LINES_AFTER) - 1;
    long previous = 0;
    long record = 0;
    for (long line = first; line <= last; line++) {
      index.readLine(records.file(), line, slots);
      for (int i = 0; i < HashIndex.SLOTS && slots[i] != 0; i++) {
        long offset = HashIndex.recordOffset(slots[i]);
        if (record != 0) {
          bound(span, want, previous, record, offset);
          return;
        } else if (line >= home && HashIndex.matches(slots[i], span.entity.hash())) {
          record = offset;
        } else {
          previous = offset;
        }
      }
      boolean overflows = slots[HashIndex.SLOTS - 1] != 0 && line + 1 < index.lines();
      if (record == 0 && line >= home && !overflows) {
        span.record = EntitySpan.ABSENT;
        span.place = -1;
        return;
      }
    }
    if (record != 0) {
      bound(span, want, previous, record, index.offset());
    }
  }

  private static void bound(EntitySpan span, Want want, long previous, long record, long next) {
    span.record = record;
    span.place = -1;
    span.isWhole = want == Want.ALL_BLOCKS && record - previous <= MAX_BODY_BYTES;
    boolean isNear = want.isNewest() && record - previous <= NEWEST_BODY_BYTES;
    span.start =
        span.isWhole || isNear ? previous : record - (want.isNewest() ? NEWEST_BODY_BYTES : 0);
    span.end =
        Math.min(next, record + (want == Want.RECORD ? MAX_RECORD_BYTES : LIKELY_DIRECTORY_BYTES));
  }

  /**
   * Cuts the neighbours off an extent that has been read, by the lengths of the records. Those are
   * unverified, but a wrong one only sends later reads to the file.
   *
   * @return false if the record is longer than was guessed, and the extent must be read again
   */
  public static boolean trim(RecordFile records, EntitySpan span) {
    if (span.start > 0 && span.start + RecordFile.RECORD_HEADER <= span.record) {
      boolean startsWithRecord = span.isWhole || span.record - span.start < NEWEST_BODY_BYTES;
      long start = startsWithRecord ? endOfRecord(records, span.start) : span.start;
      if (start > span.start && start <= span.record) {
        span.place += start - span.start;
        span.start = start;
      }
    }
    long end = endOfRecord(records, span.record);
    if (end <= span.record
        || end > Math.min(records.index().offset(), span.record + MAX_RECORD_BYTES)) {
      return true;
    }
    boolean isRead = end <= span.end;
    span.end = end;
    return isRead;
  }

  private static long endOfRecord(RecordFile records, long offset) {
    return offset + RecordFile.RECORD_HEADER + (int) records.file().word(offset);
  }
}
