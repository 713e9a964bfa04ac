package dev.furrow.store.memory;

import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Postmark;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Collection;

/**
 * The entities of a memory table. One thread adds while any number read.
 *
 * <p>An entity is known by the address of its record: its {@link EntityHead}; a word with the low
 * half of its hash, its {@link #origin} and the length of its key; and the key.
 */
final class MemEntities {
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int SHAPE = Long.BYTES;
  private static final int LENGTH_BITS = 15;
  private static final int LENGTH = (1 << LENGTH_BITS) - 1;
  private static final long ORIGIN = 0xFFFFL << LENGTH_BITS;
  private static final long HAD_OTHER_ORIGIN = 1L << 31;
  private static final int KEY = 2 * Long.BYTES;
  private static final int LEAST_BYTES = KEY + Long.BYTES;

  /** An entity beyond so many is not fetched ahead, and costs two cache misses in a row. */
  private static final int LIKELY_SLOTS = 4;

  private static final int PIECE_SLOTS = 1024;
  private static final long HIGH_HALF = 0xFFFFFFFF00000000L;

  private final Slabs slabs;

  /** Open addressing. A slot is the high half of a hash, and the address of a record. */
  private volatile long[] slots = new long[16];

  private int count;

  MemEntities(Slabs slabs) {
    this.slabs = slabs;
  }

  /** The entity, or a negative number. */
  int find(long hash, byte[] key, int keyOffset, int keyLength) {
    long[] table = slots;
    for (int slot = home(hash, table); ; slot = (slot + 1) & (table.length - 1)) {
      long entry = (long) SLOTS.getAcquire(table, slot);
      if (entry == 0) {
        return ~slot;
      }
      if (((entry ^ hash) & HIGH_HALF) == 0 && hasKey((int) entry, key, keyOffset, keyLength)) {
        return (int) entry;
      }
    }
  }

  private boolean hasKey(int entity, byte[] key, int offset, int length) {
    long record = slabs.locate(entity);
    boolean has = (NativeMemory.word(record + SHAPE) & LENGTH) == length;
    for (int i = 0; has && i < length; i += Long.BYTES) {
      has = NativeMemory.word(record + KEY + i) == Buffer.paddedLongAt(key, offset + i, length - i);
    }
    return has;
  }

  /**
   * @param absence what {@link #find} has just returned for it
   */
  int add(int absence, long head, long hash, int origin, byte[] key, int keyOffset, int keyLength) {
    assert keyLength <= LENGTH;
    int entity = slabs.allocate(Math.max(LEAST_BYTES, KEY + keyLength));
    long record = slabs.locate(entity);
    NativeMemory.setWord(record, head);
    NativeMemory.setWord(
        record + SHAPE, hash << Integer.SIZE | (long) origin << LENGTH_BITS | keyLength);
    for (int i = 0; i < keyLength; i += Long.BYTES) {
      NativeMemory.setWord(
          record + KEY + i, Buffer.paddedLongAt(key, keyOffset + i, keyLength - i));
    }
    long[] table = slots;
    SLOTS.setRelease(table, ~absence, (hash & HIGH_HALF) | entity);
    if (2 * ++count > table.length) {
      slots = doubled(table);
    }
    return entity;
  }

  private static int home(long hash, long[] table) {
    return ((int) (hash >>> 32) * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(table.length - 1);
  }

  private static long[] doubled(long[] table) {
    long[] grown = new long[2 * table.length];
    long[] entries = new long[Math.min(table.length, PIECE_SLOTS) + 1];
    for (int from = 0; from < table.length; from += PIECE_SLOTS) {
      int found = compact(table, from, Math.min(table.length, from + PIECE_SLOTS), entries);
      for (int i = 0; i < found; i++) {
        int slot = home(entries[i], grown);
        while (grown[slot] != 0) {
          slot = (slot + 1) & (grown.length - 1);
        }
        grown[slot] = entries[i];
      }
    }
    return grown;
  }

  /** Copies and counts the slots in use. A branch on each would be mispredicted half the time. */
  private static int compact(long[] table, int from, int to, long[] entries) {
    int found = 0;
    for (int slot = from; slot < to; slot++) {
      long entry = (long) SLOTS.getAcquire(table, slot);
      entries[found] = entry;
      found += -(int) entry >>> 31;
    }
    return found;
  }

  long head(int entity) {
    return NativeMemory.publishedWord(slabs.locate(entity));
  }

  void publish(int entity, long head) {
    NativeMemory.publish(slabs.locate(entity), head);
  }

  /** The {@linkplain Postmark#originOf origin} of its newest row. */
  int origin(int entity) {
    return (int) (NativeMemory.word(slabs.locate(entity) + SHAPE) & ORIGIN) >>> LENGTH_BITS;
  }

  boolean hadOtherOrigin(int entity) {
    return (NativeMemory.word(slabs.locate(entity) + SHAPE) & HAD_OTHER_ORIGIN) != 0;
  }

  void changeOrigin(int entity, int origin) {
    long shape = slabs.locate(entity) + SHAPE;
    long others = NativeMemory.word(shape) & ~ORIGIN;
    NativeMemory.setWord(shape, others | HAD_OTHER_ORIGIN | (long) origin << LENGTH_BITS);
  }

  /** Reads a hash's slot, only to bring it into the processor's cache. */
  long touchSlot(long hash) {
    long[] table = slots;
    return table[home(hash, table)];
  }

  /** The same for several, and for the slots that a probe may go on to. */
  long touchSlots(long[] hashes, int hashCount) {
    long[] table = slots;
    long touched = 0;
    for (int i = 0; i < hashCount; i++) {
      int slot = home(hashes[i], table);
      touched += table[slot] + table[(slot + LIKELY_SLOTS - 1) & (table.length - 1)];
    }
    return touched;
  }

  /**
   * Replaces entities with their heads. It also reads the start of each key, only to bring it into
   * the processor's cache. The loops are short, so their cache misses overlap.
   */
  long toHeads(long[] entities, int count) {
    for (int i = 0; i < count; i++) {
      entities[i] = slabs.locate((int) entities[i]);
    }
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += NativeMemory.word(entities[i] + LEAST_BYTES - Long.BYTES);
      entities[i] = NativeMemory.publishedWord(entities[i]);
    }
    return touched;
  }

  /**
   * For the writer: replaces hashes with the entities that probably have them, and counts those.
   */
  int toLikely(long[] hashes, int hashCount) {
    int known = 0;
    for (int i = 0; i < hashCount; i++) {
      int entity = likely(hashes[i]);
      hashes[known] = entity;
      known += -entity >>> 31;
    }
    return known;
  }

  private int likely(long hash) {
    long[] table = slots;
    int slot = home(hash, table);
    int entity = 0;
    for (int step = 0; step < LIKELY_SLOTS; step++) {
      entity = Math.max(entity, entityIfOf(hash, table[(slot + step) & (table.length - 1)]));
    }
    return entity;
  }

  private static int entityIfOf(long hash, long entry) {
    return (int) (entry & (((entry ^ hash) >>> Integer.SIZE) - 1) >> 63);
  }

  void findKeys(long hash, Collection<EntityKey> keys) {
    long[] table = slots;
    for (int slot = home(hash, table); ; slot = (slot + 1) & (table.length - 1)) {
      long entry = (long) SLOTS.getAcquire(table, slot);
      if (entry == 0) {
        return;
      }
      if (hashOf(entry) == hash) {
        keys.add(keyOf((int) entry));
      }
    }
  }

  /** The slots in use, in no order. */
  long[] entries() {
    long[] table = slots;
    long[] entries = new long[table.length / 2 + 1];
    return Arrays.copyOf(entries, compact(table, 0, table.length, entries));
  }

  long hashOf(long entry) {
    return (entry & HIGH_HALF)
        | NativeMemory.word(slabs.locate((int) entry) + SHAPE) >>> Integer.SIZE;
  }

  private int keyLength(int entity) {
    return (int) NativeMemory.word(slabs.locate(entity) + SHAPE) & LENGTH;
  }

  void appendKey(int entity, Buffer target) {
    long key = slabs.locate(entity) + KEY;
    int length = keyLength(entity);
    int start = target.claim(length);
    for (int i = 0; i < length; i += Long.BYTES) {
      Buffer.setLong(target.bytes(), start + i, NativeMemory.word(key + i));
    }
  }

  EntityKey keyOf(int entity) {
    Buffer key = new Buffer();
    appendKey(entity, key);
    return EntityWalk.toEntity(key);
  }

  /** The slots in use whose high halves are in {@code [from, to)}, in no order. */
  long[] entriesBetween(long from, long to) {
    long[] table = slots;
    LongArrayList entries = new LongArrayList();
    for (int slot = 0; slot < table.length; slot++) {
      long entry = (long) SLOTS.getAcquire(table, slot);
      if (Long.compareUnsigned((entry >>> Integer.SIZE) - from, to - from) < 0 && entry != 0) {
        entries.add(entry);
      }
    }
    return entries.toLongArray();
  }

  /** Where a range of high halves ends that has about so many entities. Slots are a fair sample. */
  long endOfRange(long from, long entities) {
    long[] table = slots;
    int sampled = Math.min(table.length, 1 << 14);
    return Arrays.stream(table, 0, sampled)
        .map(entry -> entry >>> Integer.SIZE)
        .filter(half -> half > from)
        .sorted()
        .skip(entities * sampled / table.length)
        .findFirst()
        .orElse(1L << Integer.SIZE);
  }

  int count() {
    return count;
  }

  long heapBytes() {
    return (long) Long.BYTES * slots.length;
  }
}
