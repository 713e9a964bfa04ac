package dev.furrow.features.fold;

import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.RadixSort;
import java.util.Arrays;

/**
 * A reusable bag of longs. They wait in a list until their counts are asked for or it is full,
 * since finding a rank is several times faster than counting.
 */
final class ValueCounts {
  private static final int MAX_WAITING = 32 << 10;
  private static final int FIRST_CAPACITY = 64;
  private static final int PLACES_PER_KEY = 4;
  private static final int KEY_BYTES = Long.BYTES + Integer.BYTES * (1 + PLACES_PER_KEY);

  /** Up to here the table grows sixteenfold, which spares time, and then twofold. */
  private static final int SMALL_CAPACITY = 16 << 10;

  private static final int MAX_DIGIT_BITS = 11;

  /** Putting so many keys into the table takes about as long as one search without it. */
  private static final int KEYS_PER_SEARCH = 3;

  /** A key, and how many of the bag are less than it. */
  record Ranked(long key, long less) {}

  private final FoldAllowance allowance;
  private long[] waiting = {};
  private int waitingCount;
  private int[] tallies = new int[FIRST_CAPACITY];

  // The counted keys are numbered from 1. Open addressing finds a key's number, or else 0.
  private long[] keys = new long[1 + FIRST_CAPACITY];
  private int[] counts = new int[1 + FIRST_CAPACITY];
  private int[] numbers = new int[PLACES_PER_KEY * FIRST_CAPACITY];
  private int size;

  /** So many first keys ascend, and are searched for in place, since most never are. */
  private int sorted;

  private int searchesLeft;

  /** How much of the table is in use, so that a small bag is quick to clear after a large one. */
  private int capacity = FIRST_CAPACITY;

  private long total;

  ValueCounts(FoldAllowance allowance) {
    this.allowance = allowance;
  }

  void clear() {
    Arrays.fill(counts, 0, size + 1, 0);
    waitingCount = 0;
    size = 0;
    sorted = 0;
    total = 0;
    resize(FIRST_CAPACITY);
  }

  void addAll(long[] added, int count) {
    if (waitingCount + count > MAX_WAITING) {
      countWaiting();
    }
    if (waitingCount + count > waiting.length) {
      int length = Math.clamp(2L * waiting.length, waitingCount + count, MAX_WAITING);
      allowance.take((long) Long.BYTES * (length - waiting.length));
      waiting = Arrays.copyOf(waiting, length);
    }
    System.arraycopy(added, 0, waiting, waitingCount, count);
    waitingCount += count;
    total += count;
  }

  /** A negative count takes away what was added. The key then stays, with a count of 0. */
  void add(long key, int count) {
    enter(key, count);
    total += count;
  }

  /** Saves how many some counted keys are, and then those as {@link #addSaved} takes them. */
  void save(int[] chosen, Buffer out) {
    RadixSort.byKeys(chosen, keys);
    out.varint(chosen.length);
    long last = 0;
    for (int number : chosen) {
      out.varint(keys[number] - last);
      out.varint(counts[number]);
      last = keys[number];
    }
  }

  /** Adds so many ascending keys, each saved as its distance from the last and then its count. */
  void addSaved(Buffer.Cursor saved, int length) {
    long key = 0;
    if (size > 0) {
      for (int left = length; left > 0; left--) {
        key += saved.varint();
        add(key, saved.count());
      }
      return;
    }
    makeRoom(length + capacity);
    for (int number = 1; number <= length; number++) {
      key += saved.varint();
      keys[number] = key;
      counts[number] = saved.count();
      total += counts[number];
    }
    size = length;
    sorted = length;
    searchesLeft = length / KEYS_PER_SEARCH;
  }

  long total() {
    return total;
  }

  /** Counts what is waiting, and returns the number of the last key. */
  int countWaiting() {
    for (int i = 0; i < waitingCount; i++) {
      enter(waiting[i], 1);
    }
    waitingCount = 0;
    return size;
  }

  long key(int number) {
    return keys[number];
  }

  int count(int number) {
    return counts[number];
  }

  /** The number of the last key that is counted. */
  int size() {
    return size;
  }

  /**
   * Counts at least the commonest keys in full, and returns their count. A tally by hash alone is
   * quick, and never too low, so it rules out most of the others.
   */
  int countCommonest() {
    if (waitingCount <= size) {
      var _ = countWaiting(); // A tally would rule out hardly any.
      return greatestCount();
    }
    int mask = Integer.highestOneBit(2 * waitingCount + FIRST_CAPACITY) - 1;
    if (tallies.length <= mask) {
      allowance.take((long) Integer.BYTES * (mask + 1 - tallies.length));
      tallies = new int[mask + 1];
    }
    Arrays.fill(tallies, 0, mask + 1, 0);
    for (int number = 1; number <= size; number++) {
      tallies[hash(keys[number], mask)] += counts[number];
    }
    int highest = 0;
    for (int i = 0; i < waitingCount; i++) {
      highest = Math.max(highest, ++tallies[hash(waiting[i], mask)]);
    }
    countTallied(highest, mask);
    countTallied(greatestCount(), mask);
    return greatestCount();
  }

  private void countTallied(int atLeast, int mask) {
    for (int i = lastTallied(waitingCount, atLeast, mask);
        i >= 0;
        i = lastTallied(i, atLeast, mask)) {
      enter(waiting[i], 1);
      waiting[i] = waiting[--waitingCount];
    }
  }

  private int lastTallied(int end, int atLeast, int mask) {
    int i = end - 1;
    while (i >= 0 && tallies[hash(waiting[i], mask)] < atLeast) {
      i--;
    }
    return i;
  }

  private int greatestCount() {
    int greatest = 0;
    for (int number = 1; number <= size; number++) {
      greatest = Math.max(greatest, counts[number]);
    }
    return greatest;
  }

  long bytes() {
    return (long) Long.BYTES * waiting.length
        + (long) Integer.BYTES * tallies.length
        + (long) KEY_BYTES * keys.length;
  }

  private void enter(long key, int count) {
    int number = sorted == 0 ? 0 : search(key);
    if (number == 0) {
      number = numbers[placeOf(key)];
    }
    if (number == 0) {
      number = enterNew(key);
    }
    counts[number] += count;
  }

  /** The number of a key among the sorted ones, or 0. It may move them all to the table. */
  private int search(long key) {
    if (searchesLeft-- > 0) {
      return Math.max(0, Arrays.binarySearch(keys, 1, sorted + 1, key));
    }
    int wanted = Math.max(FIRST_CAPACITY, 2 * Integer.highestOneBit(size));
    makeRoom(wanted);
    sorted = 0;
    resize(wanted);
    return 0;
  }

  private int enterNew(long key) {
    if (size - sorted == capacity) {
      resize(capacity * (capacity < SMALL_CAPACITY ? 16 : 2));
    }
    numbers[placeOf(key)] = ++size;
    keys[size] = key;
    return size;
  }

  private int placeOf(long key) {
    int mask = PLACES_PER_KEY * capacity - 1;
    int place = hash(key, mask);
    while (numbers[place] != 0 && keys[numbers[place]] != key) {
      place = (place + 1) & mask;
    }
    return place;
  }

  private static int hash(long key, int mask) {
    return (int)
        (((key ^ (key >>> 32)) * 0x9E37_79B9_7F4A_7C15L) >>> Long.numberOfLeadingZeros(mask));
  }

  private void resize(int wanted) {
    makeRoom(sorted + wanted);
    capacity = wanted;
    Arrays.fill(numbers, 0, PLACES_PER_KEY * capacity, 0);
    for (int number = sorted + 1; number <= size; number++) {
      numbers[placeOf(keys[number])] = number;
    }
  }

  private void makeRoom(int forKeys) {
    if (forKeys >= keys.length) {
      allowance.take((long) KEY_BYTES * (forKeys + 1 - keys.length));
      keys = Arrays.copyOf(keys, forKeys + 1);
      counts = Arrays.copyOf(counts, forKeys + 1);
      numbers = Arrays.copyOf(numbers, PLACES_PER_KEY * forKeys);
    }
  }

  /**
   * The key at a rank from 1 to {@link #total}. Each round counts the keys in equal parts of a
   * range, and goes on with the part that has the rank.
   */
  Ranked at(long rank) {
    int bits =
        Math.clamp(
            Integer.SIZE - Integer.numberOfLeadingZeros(size + waitingCount), 2, MAX_DIGIT_BITS);
    int[] parts = new int[1 << bits];
    KeyRange range = new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE);
    int candidates = waitingCount;
    long less = 0;
    for (range = tighten(range, candidates);
        !range.isOneKey();
        range = tighten(range, candidates)) {
      int shift = range.shiftFor(bits);
      countParts(range, shift, candidates, parts);
      int part = 0;
      for (; less + parts[part] < rank; part++) {
        less += parts[part];
      }
      range = range.part(part, shift);
      candidates = moveToFront(range, candidates);
    }
    return new Ranked(range.low(), less);
  }

  private KeyRange tighten(KeyRange range, int candidates) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = 0; i < candidates; i++) {
      low = Math.min(low, waiting[i]);
      high = Math.max(high, waiting[i]);
    }
    for (int number = 1; number <= size; number++) {
      if (range.contains(keys[number])) {
        low = Math.min(low, keys[number]);
        high = Math.max(high, keys[number]);
      }
    }
    return new KeyRange(low, high);
  }

  private void countParts(KeyRange range, int shift, int candidates, int[] parts) {
    Arrays.fill(parts, 0);
    for (int i = 0; i < candidates; i++) {
      parts[(int) range.partOf(waiting[i], shift)]++;
    }
    for (int number = 1; number <= size; number++) {
      if (range.contains(keys[number])) {
        parts[(int) range.partOf(keys[number], shift)] += counts[number];
      }
    }
  }

  private int moveToFront(KeyRange range, int candidates) {
    int kept = 0;
    for (int i = 0; i < candidates; i++) {
      long key = waiting[i];
      if (range.contains(key)) {
        waiting[i] = waiting[kept];
        waiting[kept++] = key;
      }
    }
    return kept;
  }
}
