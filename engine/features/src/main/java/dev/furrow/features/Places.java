package dev.furrow.features;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Some places among a plan's values, as the words of a bitmap that have any, and their bits. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Places(int size, int[] words, long[] masks) {
  static Places of(int[] indexes) {
    BitSet set = new BitSet();
    Arrays.stream(indexes).forEach(set::set);
    long[] all = set.toLongArray();
    int[] words = IntStream.range(0, all.length).filter(word -> all[word] != 0).toArray();
    return new Places(
        indexes.length, words, Arrays.stream(words).mapToLong(word -> all[word]).toArray());
  }

  boolean contains(int index) {
    int place = Arrays.binarySearch(words, index >>> 6);
    return place >= 0 && (masks[place] & (1L << index)) != 0;
  }

  /** Sets or clears their bits. */
  void setIn(long[] bitmap, boolean isSet) {
    for (int i = 0; i < words.length; i++) {
      bitmap[words[i]] = isSet ? bitmap[words[i]] | masks[i] : bitmap[words[i]] & ~masks[i];
    }
  }
}
