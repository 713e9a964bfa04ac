package dev.furrow.store.bytes;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.furrow.core.EntityKey;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;

/**
 * Bytes outside the heap, each under an entity and an owner: something that never changes, such as
 * a file. An entry costs about 13 bytes beside its key. No call waits for another thread: it
 * misses, or stores nothing.
 *
 * <p>A stripe's entries lie end to end, and a hand goes round them to make room. It spares those
 * that were read since it last came by, so the entries of an owner that is gone leave first.
 */
public final class EntityCache {
  public static final int MISS = -1;

  // An entry is a word with its owner, its key's length less one and its own; the key; the bytes.
  private static final int LENGTH_BITS = 19;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  // A slot is 0, or a tag from the hash, whether the entry was read, and its offset in the stripe.
  private static final int STRIPE_BYTES = 1 << 22;
  private static final int OFFSET = STRIPE_BYTES - 1;
  private static final int WAS_READ = STRIPE_BYTES;
  private static final int TAG = -2 * STRIPE_BYTES;
  private static final VarHandle SLOT = ValueLayout.JAVA_INT.varHandle();

  private static final long BOTH_HALVES = (1L << Integer.SIZE) | 1;
  private static final int SLOTS = 16;
  private static final int BUCKET_BYTES = SLOTS * Integer.BYTES;

  /** A slot for each 80 bytes, which leaves a third free if the entries are rows of 20 values. */
  private static final int BYTES_PER_BUCKET = 1280;

  /** The most that the hand moves for one new entry. After that it spares none. */
  private static final int MAX_SPARED_BYTES = 64 << 10;

  private static final int TRIES = 64;
  private static final long MIXER = 0x9E3779B97F4A7C15L;
  private static final AtomicLong OWNERS = new AtomicLong();

  private final MemorySegment memory;
  private final Stripe[] stripes;
  private final int stripeBytes;
  private final int buckets;
  private volatile boolean isFull;

  public EntityCache(long capacity) {
    stripes = new Stripe[(int) Math.ceilDiv(capacity, STRIPE_BYTES)];
    stripeBytes = (int) (capacity / stripes.length) & -BUCKET_BYTES;
    buckets = stripeBytes / BYTES_PER_BUCKET;
    memory = Libc.reserve(capacity);
    Arrays.setAll(stripes, i -> new Stripe((long) i * stripeBytes));
  }

  /** A positive number that no other owner has in this process. */
  public static long newOwner() {
    return OWNERS.incrementAndGet();
  }

  public long usedBytes() {
    return Arrays.stream(stripes).mapToLong(stripe -> stripe.used).sum();
  }

  /** Whether it has had to make room. */
  boolean isFull() {
    return isFull;
  }

  /** What entries may take in all. */
  public long room() {
    return (long) stripes.length * (stripeBytes - buckets * BUCKET_BYTES);
  }

  /**
   * Brings some owners' entries into the processor's cache all at once. Returns a bit for each of
   * the first 64 that it has seen. That is only a hint, and others may be there too.
   */
  public long touch(long[] owners, int count, EntityKey entity) {
    int touchedCount = Math.min(count, Long.SIZE);
    long[] places = new long[touchedCount];
    // The loops that wait for memory are short, so that the processor waits for all at once.
    long sum = 0;
    for (int i = 0; i < touchedCount; i++) {
      long mixed = mix(owners[i], entity.hash());
      places[i] = startOf(mixed) + bucketOf(mixed, 0);
      sum += slotAt(places[i]) + stripes[stripeOf(mixed)].lock.tryOptimisticRead();
    }
    for (int i = 0; i < touchedCount; i++) {
      long mixed = mix(owners[i], entity.hash());
      int likely = Integer.numberOfTrailingZeros(tagged(places[i], tagOf(mixed))) & (SLOTS - 1);
      int offset = slotAt(places[i] + (long) Integer.BYTES * likely) & OFFSET;
      places[i] = startOf(mixed) + Math.min(offset, stripeBytes - 2 * BUCKET_BYTES);
    }
    for (long entry : places) {
      sum +=
          headerAt(entry)
              + headerAt(entry + BUCKET_BYTES)
              + headerAt(entry + 2 * BUCKET_BYTES - Long.BYTES);
    }
    long seen = 0;
    for (int i = 0; i < touchedCount; i++) {
      seen |= headerAt(places[i]) >>> LENGTH_BITS == nameOf(owners[i], entity) ? 1L << i : 0;
    }
    return sum == Long.MIN_VALUE ? 0 : seen; // The sum is used so that its loads are kept.
  }

  /** Whether {@link #find} would hit just now. It is only a hint. */
  public boolean has(long owner, EntityKey entity) {
    long mixed = mix(owner, entity.hash());
    return slotOf(mixed, nameOf(owner, entity), entity.bytes()) >= 0;
  }

  /** Copies an entry and returns its length, or {@link #MISS} if there is none that fits. */
  public int find(long owner, EntityKey entity, MemorySegment target, long at) {
    long mixed = mix(owner, entity.hash());
    Stripe stripe = stripes[stripeOf(mixed)];
    for (int tries = 0; tries < TRIES; tries++, Thread.onSpinWait()) {
      long stamp = stripe.lock.tryOptimisticRead();
      long place = slotOf(mixed, nameOf(owner, entity), entity.bytes());
      int slot = place < 0 ? 0 : slotAt(place);
      long entry = stripe.start + (slot & OFFSET);
      int length = (int) headerAt(entry) & LENGTH_MASK;
      if (!stripe.lock.validate(stamp)) {
        continue;
      }
      if (slot == 0 || length > target.byteSize() - at) {
        return MISS;
      }
      MemorySegment.copy(memory, entry + Long.BYTES + entity.bytes().length, target, at, length);
      if (stripe.lock.validate(stamp)) {
        if ((slot & WAS_READ) == 0) {
          SLOT.compareAndSet(memory, place, slot, slot | WAS_READ);
        }
        return length;
      }
    }
    return MISS;
  }

  /** Stores a head followed by a body, in place of any earlier entry. Returns the room it took. */
  public int put(long owner, EntityKey entity, Buffer head, MemorySegment body) {
    byte[] key = entity.bytes();
    long length = head.size() + body.byteSize();
    int size = (int) (Long.BYTES + key.length + length);
    long mixed = mix(owner, entity.hash());
    Stripe stripe = stripes[stripeOf(mixed)];
    long stamp = length > LENGTH_MASK || size > stripeBytes / 4 ? 0 : stripe.lock.tryWriteLock();
    if (stamp == 0) {
      return 0;
    }
    try {
      int offset = stripe.claim(size);
      long known = slotOf(mixed, nameOf(owner, entity), key);
      long at = stripe.start + offset;
      memory.set(JAVA_LONG_UNALIGNED, at, nameOf(owner, entity) << LENGTH_BITS | length);
      at += Long.BYTES;
      MemorySegment.copy(key, 0, memory, JAVA_BYTE, at, key.length);
      MemorySegment.copy(head.bytes(), 0, memory, JAVA_BYTE, at + key.length, head.size());
      MemorySegment.copy(body, 0, memory, at + key.length + head.size(), body.byteSize());
      setSlot(known >= 0 ? known : spareSlot(stripe, mixed), tagOf(mixed) | offset);
      return size;
    } finally {
      stripe.lock.unlockWrite(stamp);
    }
  }

  /** Where an entry's slot is, or -1. Without the lock it may be wrong, but stays in bounds. */
  private long slotOf(long mixed, long name, byte[] key) {
    long start = startOf(mixed);
    for (int choice = 0; choice < 2; choice++) {
      long bucket = start + bucketOf(mixed, choice);
      for (int rest = tagged(bucket, tagOf(mixed)); rest != 0; rest &= rest - 1) {
        long place = bucket + (long) Integer.BYTES * Integer.numberOfTrailingZeros(rest);
        if (isEntryOf(start + (slotAt(place) & OFFSET), name, key)) {
          return place;
        }
      }
    }
    return -1;
  }

  /** A bit for each of a bucket's slots that has a tag, found without a branch. */
  private int tagged(long bucket, int tag) {
    long tags = Integer.toUnsignedLong(tag) * BOTH_HALVES;
    long found = 0;
    for (int pair = 0; pair < SLOTS / 2; pair++) {
      long differences =
          (headerAt(bucket + (long) Long.BYTES * pair) ^ tags)
              & (Integer.toUnsignedLong(TAG) * BOTH_HALVES);
      // Only a half that is zero leaves its top bit standing.
      found |= ((((BOTH_HALVES << 31) - (differences >>> 1)) >>> 31) & BOTH_HALVES) << (2 * pair);
    }
    return (int) (found | (found >>> 31)) & ((1 << SLOTS) - 1);
  }

  private long startOf(long mixed) {
    return (long) stripeOf(mixed) * stripeBytes;
  }

  private boolean isEntryOf(long entry, long name, byte[] key) {
    boolean isSame =
        headerAt(entry) >>> LENGTH_BITS == name
            && entry + Long.BYTES + key.length <= memory.byteSize();
    for (int i = 0; isSame && i < key.length; i += Long.BYTES) {
      // Each word ends within the key, so the first may start in the header.
      int length = Math.min(Long.BYTES, key.length - i);
      long word = memory.get(Mapping.WORD, entry + i + length);
      isSame = word >>> -(Byte.SIZE * length) == Buffer.paddedLongAt(key, i, length);
    }
    return isSame;
  }

  /** An empty one, or else one whose entry has not been read, or else any. */
  private long spareSlot(Stripe stripe, long mixed) {
    long spare = stripe.start + bucketOf(mixed, 0);
    for (int choice = 0; choice < 2; choice++) {
      long bucket = stripe.start + bucketOf(mixed, choice);
      for (long place = bucket; place < bucket + BUCKET_BYTES; place += Integer.BYTES) {
        if (slotAt(place) == 0) {
          return place;
        }
        spare = (slotAt(place) & WAS_READ) == 0 ? place : spare;
      }
    }
    return spare;
  }

  /** A shard's hashes share their leading bits, so they are mixed again. */
  private static long mix(long owner, long hash) {
    return (Long.rotateLeft(hash, Integer.SIZE) ^ owner * MIXER ^ hash) * MIXER;
  }

  private static long nameOf(long owner, EntityKey entity) {
    return owner << Byte.SIZE | (entity.bytes().length - 1);
  }

  private int stripeOf(long mixed) {
    return (int) Math.unsignedMultiplyHigh(mixed, stripes.length);
  }

  private int bucketOf(long mixed, int choice) {
    long again = Long.rotateLeft(mixed, 17 + 23 * choice) * MIXER;
    return (int) Math.unsignedMultiplyHigh(again, buckets) * BUCKET_BYTES;
  }

  /** Never that of an empty slot. */
  private static int tagOf(long mixed) {
    int tag = (int) mixed & TAG;
    return tag == 0 ? TAG : tag;
  }

  private int slotAt(long place) {
    return memory.get(JAVA_INT_UNALIGNED, place);
  }

  private void setSlot(long place, int slot) {
    memory.set(JAVA_INT_UNALIGNED, place, slot);
  }

  private long headerAt(long entry) {
    return memory.get(JAVA_LONG_UNALIGNED, entry);
  }

  /**
   * Buckets, the entries of this round up to {@code head}, a gap, and those of the last round from
   * {@code hand} to {@code end}. Each slot names one of those entries. An entry may have lost its
   * slot.
   */
  private final class Stripe {
    final StampedLock lock = new StampedLock();
    final long start;
    volatile int used;
    private int head = buckets * BUCKET_BYTES;
    private int hand;
    private int end;

    Stripe(long start) {
      this.start = start;
    }

    int claim(int size) {
      for (int spared = 0; (hand < end ? hand : stripeBytes) - head < size; ) {
        if (hand < end) {
          spared += pass(spared < MAX_SPARED_BYTES);
        } else {
          isFull = true;
          end = head;
          head = buckets * BUCKET_BYTES;
          hand = head;
        }
      }
      head += size;
      used = Math.max(used, head);
      return head - size;
    }

    /** Moves the hand past an entry, and returns its size if it stays. */
    private int pass(boolean maySpare) {
      long entry = start + hand;
      long name = headerAt(entry) >>> LENGTH_BITS;
      byte[] key = memory.asSlice(entry + Long.BYTES, (name & 0xFF) + 1).toArray(JAVA_BYTE);
      int size = Long.BYTES + key.length + ((int) headerAt(entry) & LENGTH_MASK);
      long place = slotOf(mix(name >>> Byte.SIZE, EntityKey.hash(key, 0, key.length)), name, key);
      boolean hasSlot = place >= 0 && (slotAt(place) & OFFSET) == hand;
      boolean stays = hasSlot && maySpare && (slotAt(place) & WAS_READ) != 0;
      hand += size;
      if (hasSlot) {
        setSlot(place, stays ? (slotAt(place) & TAG) | head : 0);
      }
      if (!stays) {
        return 0;
      }
      MemorySegment.copy(memory, entry, memory, start + head, size);
      head += size;
      return size;
    }
  }
}
