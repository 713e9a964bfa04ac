package dev.furrow.features.fold;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.features.exact.Limbs;
import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;

/**
 * Saves some measures of a finished fold, so that {@link Pages} can add them to another. A page is
 * a word for each measure and a tail of bytes; the {@link Accumulator}s say what is in them.
 *
 * <p>Words lie in groups of eight, which all take as many bytes as the largest needs. The page
 * starts with where the tail is, in 32 bits, and then for each group 16 bits: where it is, times
 * 16, plus that width.
 */
final class Page {
  /** So many words end within the 4,096 bytes that a group's 12 bits can point to. */
  static final int MAX_WORDS = 480;

  private static final int GROUP_BITS = 3;
  private static final int GROUP = 1 << GROUP_BITS;

  private final Buffer tail = new Buffer();
  private final Buffer whole = new Buffer();
  private final long[] words = new long[MAX_WORDS];

  /**
   * Appends a page with at most {@link #MAX_WORDS} measures.
   *
   * @param steps as {@link PackedSlots#readingInOrder} gives them
   */
  void write(Fold fold, PackedSlots steps, Buffer out) {
    int count = steps.slots().size();
    tail.truncate(0);
    for (int run = 0; run < steps.end(); run = steps.end(run)) {
      steps.accumulator(run).save(fold, steps, run, words, tail);
    }
    int groups = Math.ceilDiv(count, GROUP);
    int header = Integer.BYTES + Short.BYTES * groups;
    int start = out.claim(header + Long.BYTES * count);
    int at = start + header;
    for (int first = 0; first < count; first += GROUP) {
      int end = Math.min(count, first + GROUP);
      int width = pack(first, end, out.bytes(), at);
      out.overwrite(groupAt(start, first), (long) (at - start) << 4 | width, Short.BYTES);
      at += (end - first) * width;
    }
    out.overwrite(start, at - start, Integer.BYTES);
    out.truncate(at);
    out.append(tail.bytes(), 0, tail.size());
  }

  /** Returns the width of each word. */
  private int pack(int first, int end, byte[] target, int at) {
    long bits = 0;
    for (int i = first; i < end; i++) {
      bits |= words[i];
    }
    int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(bits)) >>> 3;
    for (int i = first; i < end; i++) {
      Buffer.setLong(target, at + (i - first) * width, words[i]);
    }
    return width;
  }

  byte[] write(Fold fold, PackedSlots steps) {
    whole.truncate(0);
    write(fold, steps, whole);
    return Arrays.copyOf(whole.bytes(), whole.size());
  }

  static long word(byte[] bytes, int page, int index) {
    int group = (int) Buffer.longAt(bytes, groupAt(page, index)) & 0xFFFF;
    int width = group & 0xF;
    int at = page + (group >>> 4) + (index & (GROUP - 1)) * width;
    return Buffer.lowBytesAt(bytes, at, width);
  }

  static int tailAt(byte[] bytes, int page) {
    return page + (int) Buffer.longAt(bytes, page);
  }

  private static int groupAt(int page, int index) {
    return page + Integer.BYTES + Short.BYTES * (index >>> GROUP_BITS);
  }

  static void saveText(String text, Buffer tail) {
    byte[] bytes = text.getBytes(UTF_8);
    tail.varint(bytes.length);
    tail.append(bytes, 0, bytes.length);
  }

  static String readText(Buffer.Cursor saved) {
    int length = saved.count();
    return new String(saved.bytes(), saved.skip(length), length, UTF_8);
  }

  /** Appends a wide sum without its outer zeros, and returns where. */
  static long saveLimbs(long[] cells, int cell, int length, Buffer tail) {
    long start = tail.size();
    int end = Limbs.significantLength(cells, cell, length);
    int first = Limbs.lowZeros(cells, cell, end);
    tail.varint(first);
    tail.varint(end - first);
    for (int limb = first; limb < end; limb++) {
      tail.varint(Buffer.zigzag(cells[cell + limb]));
    }
    return start;
  }

  static void mergeLimbs(Buffer.Cursor saved, long[] cells, int cell) {
    int first = cell + saved.count();
    for (int limb = 0, count = saved.count(); limb < count; limb++) {
      cells[first + limb] += Buffer.unzigzag(saved.varint());
    }
  }
}
