package dev.furrow.store.segment;

import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.DirectFiles;
import dev.furrow.store.bytes.DirectScan;

/** Visits a segment's entities by way of its index, verifying both as it goes. */
final class SegmentCursor implements Part.Cursor {
  private static final int READ_AHEAD_BYTES = 128 * 1024;

  /** A look-up reads a few records, and should not fetch the ones after them. */
  private static final int RECORDS_BEFORE_READ_AHEAD = 32;

  /** With less for each entity, one long read costs less than a short one for each record. */
  private static final int SPARSE_BYTES = 16 * 1024;

  /** In the place of the last record's end, which a scan should not read on from. */
  private static final long SKIPPED = -1;

  private final SegmentFile segment;
  private final long[] slots = new long[HashIndex.LINE_WORDS];
  private final Buffer record = new Buffer();
  private final Buffer.Cursor reader = new Buffer.Cursor();
  private final Buffer key = new Buffer();
  private ByteSource lines;
  private RecordFile records;
  private long recordEnd;
  private long nextLine;
  private long endLine = Long.MAX_VALUE;
  private int nextSlot = HashIndex.SLOTS;
  private long hash;
  private int directoryAt;
  private long visited;
  private boolean isSparse;
  private long indexFetchedTo;
  private long recordsFetchedTo;

  SegmentCursor(SegmentFile segment, long firstLine) {
    this.segment = segment;
    this.nextLine = firstLine;
    lines = segment.file();
    records = segment.records();
  }

  /** One that is to visit every entity, and read most of the bodies. */
  static SegmentCursor scanning(SegmentFile segment) {
    SegmentCursor cursor = new SegmentCursor(segment, 0);
    if (segment.bytes() > READ_AHEAD_BYTES && !segment.isArchived() && DirectFiles.areWanted()) {
      cursor.lines = new DirectScan(segment.file(), READ_AHEAD_BYTES);
      cursor.records =
          new RecordFile(
              new DirectScan(segment.file(), 3 * READ_AHEAD_BYTES), segment.records().index());
    }
    return cursor;
  }

  @Override
  public boolean next() {
    HashIndex index = records.index();
    while (nextSlot == HashIndex.SLOTS || slots[nextSlot] == 0) {
      if (nextLine >= Math.min(endLine, index.lines())) {
        return false;
      }
      long at = index.lineOffset(nextLine);
      if (lines instanceof DirectScan scan) {
        scan.hold(at, at + HashIndex.LINE_BYTES);
      } else {
        indexFetchedTo = fetchAround(at, indexFetchedTo);
      }
      index.readLine(lines, nextLine++, slots);
      nextSlot = 0;
      for (int i = 0; isSparse && i < HashIndex.SLOTS && slots[i] != 0; i++) {
        segment.file().request(HashIndex.recordOffset(slots[i]), RecordFile.RECORD_AHEAD);
      }
    }
    long offset = HashIndex.recordOffset(slots[nextSlot++]);
    visited++;
    if (records.file() instanceof DirectScan scan) {
      recordEnd = recordEnd == SKIPPED ? offset : recordEnd;
      // The entity's bodies lie between the last record and its own.
      scan.hold(recordEnd, offset + RecordFile.RECORD_HEADER);
      scan.hold(recordEnd, offset + RecordFile.RECORD_HEADER + (int) scan.word(offset));
    } else if (!isSparse) {
      recordsFetchedTo = fetchAround(offset, recordsFetchedTo);
    }
    moveTo(offset);
    return true;
  }

  /** Goes on to the entities in some later lines of the index, and ends after them. */
  void keepTo(long fromLine, long toLine) {
    nextLine = fromLine;
    endLine = toLine;
    nextSlot = HashIndex.SLOTS;
    visited = 0;
    recordEnd = SKIPPED;
  }

  /** Reads the record at an offset. */
  void moveTo(long offset) {
    record.truncate(0);
    records.readRecord(offset, record, reader, false);
    recordEnd = offset + RecordFile.RECORD_HEADER + record.size();
    hash = reader.int64();
    int keyLength = reader.count();
    key.truncate(0);
    key.append(record.bytes(), reader.skip(keyLength), keyLength);
    directoryAt = reader.position();
  }

  @Override
  public void skipBodies() {
    isSparse = records.meanBytes() >= SPARSE_BYTES;
    records = isSparse ? segment.records() : records;
  }

  @Override
  public void skipTowards(long least) {
    usePageCache(); // A direct scan reads on from the file's start.
    HashIndex index = records.index();
    nextLine = Long.compareUnsigned(least, index.minHash()) < 0 ? 0 : index.home(least);
  }

  @Override
  public void usePageCache() {
    lines = segment.file();
    records = segment.records();
  }

  /** Keeps the disk ahead of the cursor, and returns how far it has been asked to read. */
  private long fetchAround(long offset, long fetchedTo) {
    if (visited < RECORDS_BEFORE_READ_AHEAD) {
      return offset;
    }
    long step = segment.isArchived() ? 8 * READ_AHEAD_BYTES : READ_AHEAD_BYTES;
    long end = fetchedTo;
    for (; end < offset + 2 * step; end += step) {
      segment.file().readAhead(end, step);
    }
    return end;
  }

  @Override
  public long hash() {
    return hash;
  }

  @Override
  public Buffer key() {
    return key;
  }

  @Override
  public void addBlocks(BlockSet blocks) {
    int first = blocks.size();
    segment.addBlocks(reader.at(record.bytes(), directoryAt), blocks);
    for (int i = first; records.file() instanceof DirectScan scan && i < blocks.size(); i++) {
      blocks.get(i).readThrough(scan);
    }
  }
}
