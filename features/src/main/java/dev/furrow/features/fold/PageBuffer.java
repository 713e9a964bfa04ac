package dev.furrow.features.fold;

import java.util.Arrays;

/** Reusable room for pages of a {@link Checkpoint}, end to end. */
public final class PageBuffer {
  private byte[] bytes = new byte[4096];
  private int size;

  /** Makes room for the caller to fill, and returns where it starts. May replace the array. */
  public int claim(int length) {
    int start = size;
    size = Math.addExact(start, length);
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, 2 * start));
    }
    return start;
  }

  public byte[] bytes() {
    return bytes;
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }
}
