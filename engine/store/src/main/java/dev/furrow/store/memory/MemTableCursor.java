package dev.furrow.store.memory;

import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.LoneRows;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.RadixSort;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Visits the entities that a memory table had when the cursor was made, and perhaps later ones. */
final class MemTableCursor implements Part.Cursor {
  private static final long END = 1L << Integer.SIZE;

  /** One that has skipped wants only a page of keys, and sorts so many at first. */
  private static final int FIRST_STRETCH = 1 << 14;

  private final MemTable table;
  private final MemEntities entities;
  private final Chunks chunks;
  private final LoneRows lone;

  /** Each is the high half of a hash, and an entity. */
  private long[] entries = {};

  /** The least high half that comes after those. */
  private long restFrom;

  private final Buffer key = new Buffer();
  private final long[] upcoming = new long[32];
  private final long[] links = new long[upcoming.length];
  private int index = -1;

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long prefetched;

  MemTableCursor(MemTable table, MemEntities entities, Chunks chunks) {
    this.table = table;
    this.entities = entities;
    this.chunks = chunks;
    lone = new LoneRows(table, table.loadIds()[0]);
  }

  private void takeStretch() {
    long end =
        restFrom == 0 ? END : entities.endOfRange(restFrom, FIRST_STRETCH + 2L * entries.length);
    entries = restFrom == 0 ? entities.entries() : entities.entriesBetween(restFrom, end);
    restFrom = end;
    index = 0;
    entries = RadixSort.byHighHalves(entries);
    orderTies();
  }

  private void orderTies() {
    Buffer other = new Buffer();
    for (int from = 0, to = 1; to <= entries.length; to++) {
      if (to == entries.length || (entries[to] ^ entries[from]) >>> 32 != 0) {
        if (to - from > 1) {
          LongArrays.quickSort(entries, from, to, (a, b) -> compare(a, b, other));
        }
        from = to;
      }
    }
  }

  private int compare(long entry, long otherEntry, Buffer otherKey) {
    readKey(entry, key);
    readKey(otherEntry, otherKey);
    int byHash = Long.compareUnsigned(entities.hashOf(entry), entities.hashOf(otherEntry));
    return byHash != 0 ? byHash : EntityWalk.compareKeys(key, otherKey);
  }

  private void readKey(long entry, Buffer target) {
    target.truncate(0);
    entities.appendKey((int) entry, target);
  }

  @Override
  public boolean next() {
    for (index++; index >= entries.length; takeStretch()) {
      if (restFrom == END) {
        return false;
      }
    }
    if (index % upcoming.length == 0) {
      prefetch(Math.min(upcoming.length, entries.length - index));
    }
    readKey(entries[index], key);
    return true;
  }

  @Override
  public void skipTowards(long hash) {
    restFrom = hash >>> Integer.SIZE;
  }

  /** Walks the next entities' chunks abreast, so that the processor waits for many at once. */
  private void prefetch(int count) {
    for (int i = 0; i < count; i++) {
      upcoming[i] = (int) entries[index + i];
    }
    prefetched = entities.toHeads(upcoming, count);
    prefetched += chunks.touchFirstRows(upcoming, count);
    for (int left = count; left > 0; ) {
      chunks.stepBack(upcoming, left, links);
      int linked = 0;
      for (int i = 0; i < left; i++) {
        long head = upcoming[i];
        upcoming[linked] = head;
        linked += Math.min(1, EntityHead.rows(head));
      }
      left = linked;
    }
  }

  @Override
  public long hash() {
    return entities.hashOf(entries[index]);
  }

  @Override
  public Buffer key() {
    return key;
  }

  @Override
  public void addBlocks(BlockSet blocks) {
    int entity = (int) entries[index];
    // A tail's rows have marks.
    if (table.isTail() || !chunks.offerIfLone(entities.head(entity), lone, blocks)) {
      table.addBlocks(entity, blocks);
    }
  }
}
