package dev.furrow.store.bytes;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Sorts without comparing, which would mispredict half of its branches. The library's radix sorts
 * compare below a thousand items, and go through all eight bytes of small keys.
 */
public final class RadixSort {
  private static final int RADIX = 1 << Byte.SIZE;

  /** Fewer items don't pay for a pass over all digits. */
  private static final int LEAST_ITEMS = 32;

  private RadixSort() {}

  /** A stable sort without sign. It may return the array that it was given, and spoils that. */
  public static long[] byHighHalves(long[] given) {
    long usedBits = 0;
    for (long entry : given) {
      usedBits |= entry;
    }
    long[] entries = given;
    long[] sorted = new long[entries.length];
    int[] starts = new int[RADIX + 1];
    for (int shift = Integer.SIZE;
        shift < Long.SIZE && usedBits >>> shift != 0;
        shift += Byte.SIZE) {
      Arrays.fill(starts, 0);
      for (long entry : entries) {
        starts[((int) (entry >>> shift) & (RADIX - 1)) + 1]++;
      }
      for (int digit = 1; digit < RADIX; digit++) {
        starts[digit] += starts[digit - 1];
      }
      for (long entry : entries) {
        sorted[starts[(int) (entry >>> shift) & (RADIX - 1)]++] = entry;
      }
      long[] spare = entries;
      entries = sorted;
      sorted = spare;
    }
    return entries;
  }

  /** Puts some indexes into the order of their keys. */
  public static void byKeys(int[] indexes, long[] keys) {
    if (indexes.length < LEAST_ITEMS) {
      IntArrays.quickSort(indexes, (a, b) -> Long.compare(keys[a], keys[b]));
      return;
    }
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (int index : indexes) {
      least = Math.min(least, keys[index]);
      greatest = Math.max(greatest, keys[index]);
    }
    for (int shift = 0;
        shift < Long.SIZE && (greatest - least) >>> shift != 0;
        shift += Integer.SIZE) {
      long[] entries = new long[indexes.length];
      for (int i = 0; i < indexes.length; i++) {
        entries[i] = (keys[indexes[i]] - least) >>> shift << Integer.SIZE | indexes[i];
      }
      entries = byHighHalves(entries);
      for (int i = 0; i < indexes.length; i++) {
        indexes[i] = (int) entries[i];
      }
    }
  }
}
