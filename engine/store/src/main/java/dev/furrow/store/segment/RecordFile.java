package dev.furrow.store.segment;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.EntitySpan;
import dev.furrow.store.bytes.Extents;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.segment.ExtentFinder.Want;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An immutable file with a record for each entity, in hash order, then a {@link HashIndex} and a
 * footer. A record is its length and checksum, the entity's hash and key, and what the file's own
 * format puts there. The footer's length and checksum end the file.
 */
public final class RecordFile {
  public static final long ON_ITS_WAY = -1;

  static final int RECORD_HEADER = 8;

  /** The most that is read from disk before a record, and from its start, on the chance of need. */
  private static final int BODIES_AHEAD = 8192;

  static final int RECORD_AHEAD = 1280;

  private static final int MOST_BODIES_CHECKED = 128 << 10;

  private final ByteSource file;
  private final HashIndex index;

  public RecordFile(ByteSource file, HashIndex index) {
    this.file = file;
    this.index = index;
  }

  public static Bytes.Reader readFooter(ByteSource file) {
    long end = file.size() - Long.BYTES;
    long trailer = file.word(end);
    int length = (int) trailer;
    if (length <= 0) {
      throw file.damaged("no footer");
    }
    Buffer bytes = new Buffer();
    file.copyVerified(end - length, length, (int) (trailer >>> 32), bytes, false);
    return new Bytes.Reader(ByteBuffer.wrap(bytes.bytes(), 0, length));
  }

  /** Copies an entity's record, if there is one, to the set, whose cursor is then past its key. */
  public boolean find(EntityKey entity, BlockSet blocks) {
    int place = blocks.keptRecord(this, entity);
    if (place == BlockSet.NOT_READ) {
      place = lookUp(entity, blocks) ? blocks.cursor.position() : BlockSet.NO_RECORD;
      blocks.keepRecord(this, entity, place);
    } else {
      blocks.cursor.at(blocks.records.bytes(), place);
    }
    return place != BlockSet.NO_RECORD;
  }

  private boolean lookUp(EntityKey entity, BlockSet blocks) {
    long hash = entity.hash();
    EntitySpan fetched = Extents.in(file);
    if (fetched != null && fetched.entity.hash() == hash && fetched.record != EntitySpan.UNKNOWN) {
      if (fetched.record == EntitySpan.ABSENT) {
        return false;
      } else if (isRecordOf(entity, fetched.record, blocks)) {
        return true;
      }
    }
    long[] slots = blocks.indexLine;
    for (long line = index.home(hash); line < index.lines(); line++) {
      if (blocks.residentOnly()) {
        file.require(index.lineOffset(line), HashIndex.LINE_BYTES, true);
      }
      index.readLine(file, line, slots);
      for (int i = 0; i < HashIndex.SLOTS; i++) {
        if (HashIndex.matches(slots[i], hash)
            && isRecordOf(entity, HashIndex.recordOffset(slots[i]), blocks)) {
          return true;
        }
      }
      if (slots[HashIndex.SLOTS - 1] == 0) {
        break;
      }
    }
    return false;
  }

  /** False if a look at what is in memory shows that a hash has no record. It is only a hint. */
  public boolean mayHave(long hash) {
    long line = index.home(hash);
    if (line == index.lines()) {
      return false;
    }
    long at = index.lineOffset(line);
    boolean mayHave =
        !file.isResident(at, HashIndex.LINE_BYTES) || slotAt(at, HashIndex.SLOTS - 1) != 0;
    for (int slot = 0; !mayHave && slot < HashIndex.SLOTS; slot++) {
      mayHave = HashIndex.matches(slotAt(at, slot), hash);
    }
    return mayHave;
  }

  /** Whether a read of a hash would probably not wait. It is only a hint. */
  boolean isAtHand(long hash) {
    long line = index.home(hash);
    if (line == index.lines()) {
      return true;
    }
    if (!file.isResident(index.lineOffset(line), HashIndex.LINE_BYTES)) {
      return false;
    }
    long[] slots = new long[HashIndex.SLOTS];
    file.words(index.lineOffset(line), slots);
    return Arrays.stream(slots)
        .filter(slot -> HashIndex.matches(slot, hash))
        .map(HashIndex::recordOffset)
        .allMatch(this::isResidentWithBodies);
  }

  /** A record may have come with its neighbour's bodies, and without its own. */
  private boolean isResidentWithBodies(long record) {
    int before = (int) Math.min(record, Math.min(meanBytes(), MOST_BODIES_CHECKED));
    return file.isResident(record - before, before + RECORD_HEADER);
  }

  private boolean isRecordOf(EntityKey entity, long offset, BlockSet blocks) {
    Buffer.Cursor record = blocks.cursor;
    readRecord(offset, blocks.records, record, blocks.residentOnly());
    record.skip(Long.BYTES);
    int length = record.count();
    int start = record.skip(length);
    byte[] key = entity.bytes();
    return Arrays.equals(key, 0, key.length, record.bytes(), start, start + length);
  }

  /** Appends a verified record to a buffer, and points a cursor at its hash. */
  void readRecord(long offset, Buffer target, Buffer.Cursor record, boolean residentOnly) {
    if (residentOnly) {
      file.require(offset, RECORD_HEADER, true);
    }
    long header = file.word(offset);
    if ((int) header <= 0 || offset + (int) header > index.offset()) {
      throw file.damaged("a bad record at byte " + offset);
    }
    int start =
        file.copyVerified(
            offset + RECORD_HEADER, (int) header, (int) (header >>> 32), target, residentOnly);
    record.at(target.bytes(), start);
  }

  /**
   * Where the record of a hash probably is, 0 if there is none, or {@link #ON_ITS_WAY} from disk.
   * Nothing is verified, so it is only a hint.
   *
   * @param slots room for those of a line
   */
  public long requestRecord(long hash, long lineOffset, Want want, long[] slots) {
    file.words(lineOffset, slots);
    int slot = 0;
    while (slot < HashIndex.SLOTS && !HashIndex.matches(slots[slot], hash)) {
      slot++;
    }
    long offset = recordIn(slots, slot);
    if (offset == 0 || offset >= index.offset()) {
      return 0;
    }
    if (file.isResident(offset, RECORD_HEADER)) {
      return offset;
    }
    // The entity lies between its neighbours' records, and one read can fetch its bodies as well.
    long previous = recordIn(slots, slot - 1);
    long next = recordIn(slots, slot + 1);
    boolean isAlone = want == Want.RECORD;
    long start =
        previous == 0 || isAlone ? offset : Math.clamp(previous, offset - BODIES_AHEAD, offset);
    long most = isAlone ? ExtentFinder.MAX_RECORD_BYTES : RECORD_AHEAD;
    long end = offset + Math.clamp(next == 0 ? meanBytes() : next - offset, 1, most);
    file.readAhead(start, end - start);
    return ON_ITS_WAY;
  }

  /** 0 if the line has no such slot. */
  private static long recordIn(long[] slots, int slot) {
    return slot < 0 || slot >= HashIndex.SLOTS ? 0 : HashIndex.recordOffset(slots[slot]);
  }

  /** A slot of an index line, unverified. */
  private long slotAt(long lineOffset, int slot) {
    return file.word(lineOffset + (long) Long.BYTES * slot);
  }

  /** Of an entity, roughly. */
  long meanBytes() {
    return index.offset() / (4 * index.homeLines());
  }

  /** Keeps the index in memory until the file is closed. */
  public void holdIndex() {
    if (file instanceof LocalFile local) {
      local.holdIndex(index.offset(), index.lineOffset(index.lines()));
    }
  }

  public ByteSource file() {
    return file;
  }

  public HashIndex index() {
    return index;
  }
}
