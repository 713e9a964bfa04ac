package dev.furrow.store.segment;

import dev.furrow.core.Bytes;
import dev.furrow.store.bytes.ByteSource;

/**
 * Finds an entity's record in a segment, usually by reading one cache line.
 *
 * <p>A line is seven slots and a check word. A slot is 24 bits of a hash and a 40-bit file offset,
 * or 0. Hashes are spread over the lines in order, and overflow into the next, so the index also
 * lists the records in order.
 *
 * @param homeLines the lines that hashes are spread over
 * @param lines those, and any that the last overflowed into
 */
public record HashIndex(long offset, long homeLines, long lines, long minHash, long maxHash) {
  public static final int SLOTS = 7;
  public static final int LINE_BYTES = 64;
  public static final int LINE_WORDS = SLOTS + 1;
  private static final int OFFSET_BITS = 40;

  public static HashIndex read(Bytes.Reader in) {
    return new HashIndex(in.varint(), in.varint(), in.varint(), in.int64(), in.int64());
  }

  public void write(Bytes.Writer out) {
    out.varint(offset).varint(homeLines).varint(lines).int64(minHash).int64(maxHash);
  }

  static long slot(long hash, long recordOffset) {
    return hash << OFFSET_BITS | recordOffset;
  }

  static boolean matches(long slot, long hash) {
    return slot != 0 && (slot ^ hash << OFFSET_BITS) >>> OFFSET_BITS == 0;
  }

  static long recordOffset(long slot) {
    return slot & ((1L << OFFSET_BITS) - 1);
  }

  /** Every step is a bijection, so a change to any one word always changes the result. */
  static long check(long line, long[] slots) {
    long check = ~line;
    for (int i = 0; i < SLOTS; i++) {
      check = Long.rotateLeft((check ^ slots[i]) * 0x9E3779B97F4A7C15L, 29);
    }
    return check;
  }

  /** The first line that may list a hash, or {@link #lines} if none can. */
  public long home(long hash) {
    if (Long.compareUnsigned(hash - minHash, maxHash - minHash) > 0) {
      return lines;
    }
    double share = (double) ((hash - minHash) >>> 12) / (((maxHash - minHash) >>> 12) + 1);
    return Math.min(homeLines - 1, (long) (share * homeLines));
  }

  public long lineOffset(long line) {
    return offset + line * LINE_BYTES;
  }

  /** Fills {@link #LINE_WORDS} words: the slots, and their check. */
  void readLine(ByteSource file, long line, long[] slots) {
    long start = lineOffset(line);
    file.words(start, slots);
    if (slots[SLOTS] != check(line, slots)) {
      throw file.damaged("a bad index line at byte " + start);
    }
  }
}
