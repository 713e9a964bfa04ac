package dev.furrow.store.memory;

import static dev.furrow.store.memory.NativeMemory.SLAB_BYTES;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Append-only space outside the heap. One thread allocates; others may read whatever it has
 * published an address to, while they {@linkplain #retain hold} it. An address is a positive int:
 * the number of a slab, above that of a word in it.
 */
final class Slabs {
  private static final int WORD_BITS = Integer.numberOfTrailingZeros(SLAB_BYTES / Long.BYTES);
  private static final int MAX_SLABS = 1 << (Integer.SIZE - 1 - WORD_BITS);

  /** Slabs start small, because most memory tables stay small. */
  private static final int FIRST_BYTES = 512;

  private final AtomicInteger holders = new AtomicInteger(1);
  private final IntArrayList sizes = IntArrayList.of(0);
  private volatile long[] locations = new long[2];
  private int nextAddress;
  private int freeWords;
  private long bytes;

  long locate(int address) {
    return locations[address >>> WORD_BITS]
        + (long) Long.BYTES * (address & ((1 << WORD_BITS) - 1));
  }

  int allocate(int length) {
    int words = Math.ceilDiv(length, Long.BYTES);
    if (words > freeWords) {
      if (length > SLAB_BYTES / 4) {
        return addSlab(words * Long.BYTES);
      }
      int size = Math.clamp(bytes + (long) words * Long.BYTES, FIRST_BYTES, SLAB_BYTES);
      nextAddress = addSlab(size);
      freeWords = size / Long.BYTES;
    }
    freeWords -= words;
    nextAddress += words;
    return nextAddress - words;
  }

  private int addSlab(int size) {
    int number = sizes.size();
    int address = Math.multiplyExact(number, 1 << WORD_BITS);
    long[] all = number == locations.length ? Arrays.copyOf(locations, 2 * number) : locations;
    all[number] = NativeMemory.allocate(size);
    locations = all;
    sizes.add(size);
    bytes += size;
    return address;
  }

  long bytes() {
    return bytes;
  }

  /** Whether it has used three quarters of its addresses. */
  boolean isNearlyFull() {
    return sizes.size() > MAX_SLABS / 4 * 3;
  }

  /** Keeps the memory until {@link #release}, unless it is gone. Its maker is the first holder. */
  boolean retain() {
    return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  void release() {
    if (holders.decrementAndGet() == 0) {
      for (int number = sizes.size() - 1; number > 0; number--) {
        NativeMemory.free(locations[number], sizes.getInt(number));
      }
    }
  }
}
