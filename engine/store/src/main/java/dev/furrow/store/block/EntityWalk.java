package dev.furrow.store.block;

import dev.furrow.core.EntityKey;
import dev.furrow.core.HashRange;
import dev.furrow.core.TimeRange;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.pacing.Background;
import java.util.Arrays;
import java.util.List;

/**
 * Visits the entities of several parts in order, each with its blocks from all of them. It finds
 * the next by a plain pass over the parts: an entity is often in many, and a heap's branches cost
 * more.
 */
public final class EntityWalk {
  /** A cursor that reads past the page cache holds about half a MiB of the heap. */
  private static final long MAX_DIRECT_CURSORS = Runtime.getRuntime().maxMemory() / (16 << 20);

  /** Room for a large block of each of many runs, whose rows a merge takes in turns. */
  private static final long HEAVY_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 64, 2 << 20, 32 << 20);

  private static final int STEPS_PER_PACE = 16;

  private final Part.Cursor[] cursors;

  /** Each cursor's hash with its top bit flipped, so that signed comparison orders them. */
  private final long[] ranks;

  private final boolean[] ended;
  private final int[] current;
  private final BlockSet blocks = new BlockSet(HEAVY_BYTES);
  private final Dictionaries dictionaries;
  private final TimeRange range;
  private HashRange hashes = HashRange.ALL;
  private int currentCount;
  private int steps;

  public EntityWalk(List<? extends Part> parts, Dictionaries dictionaries, TimeRange range) {
    this.cursors = parts.stream().map(Part::cursor).toArray(Part.Cursor[]::new);
    this.ranks = new long[cursors.length];
    this.ended = new boolean[cursors.length];
    this.current = new int[cursors.length];
    this.dictionaries = dictionaries;
    this.range = range;
    Arrays.setAll(current, i -> i);
    currentCount = cursors.length;
    if (cursors.length > MAX_DIRECT_CURSORS) {
      Arrays.stream(cursors).forEach(Part.Cursor::usePageCache);
    }
  }

  /** Has it pass over all other entities. */
  public EntityWalk within(HashRange wanted) {
    hashes = wanted;
    return this;
  }

  /** See {@link Part.Cursor#skipBodies}. */
  public void skipBodies() {
    Arrays.stream(cursors).forEach(Part.Cursor::skipBodies);
  }

  /** See {@link Part.Cursor#skipTowards}. */
  public void skipTowards(long hash) {
    Arrays.stream(cursors).forEach(cursor -> cursor.skipTowards(hash));
  }

  public static int compareKeys(Buffer key, Buffer other) {
    return Arrays.compareUnsigned(key.bytes(), 0, key.size(), other.bytes(), 0, other.size());
  }

  public static EntityKey toEntity(Buffer key) {
    return EntityKey.ofCanonical(Arrays.copyOf(key.bytes(), key.size()));
  }

  /** Moves to the next entity that has blocks in the range. */
  public boolean next() {
    do {
      if (++steps % STEPS_PER_PACE == 0) {
        Background.pace();
      }
      for (int i = 0; i < currentCount; i++) {
        int part = current[i];
        ended[part] = !cursors[part].next();
        ranks[part] = ended[part] ? Long.MAX_VALUE : cursors[part].hash() ^ Long.MIN_VALUE;
      }
      selectLeastHash();
      selectLeastKey();
      blocks.reset(dictionaries, range.from(), range.to());
      if (currentCount > 0 && !hashes.contains(hash())) {
        currentCount = hashes.endsBefore(hash()) ? 0 : currentCount;
        continue;
      }
      for (int i = 0; i < currentCount; i++) {
        cursors[current[i]].addBlocks(blocks);
      }
    } while (blocks.size() == 0 && currentCount > 0);
    return currentCount > 0;
  }

  private void selectLeastHash() {
    long least = Long.MAX_VALUE;
    for (long rank : ranks) {
      least = Math.min(least, rank);
    }
    int count = 0;
    for (int part = 0; part < ranks.length; part++) {
      current[count] = part;
      count += ranks[part] == least ? 1 : 0;
    }
    currentCount = count;
  }

  /** Two entities may share a hash. */
  private void selectLeastKey() {
    int count = 0;
    for (int i = 0; i < currentCount; i++) {
      int part = current[i];
      if (!ended[part]) {
        int order = count == 0 ? 0 : compareKeys(cursors[part].key(), key());
        if (order <= 0) {
          count = order < 0 ? 0 : count;
          current[count++] = part;
        }
      }
    }
    currentCount = count;
  }

  public long hash() {
    return ranks[current[0]] ^ Long.MIN_VALUE;
  }

  public Buffer key() {
    return cursors[current[0]].key();
  }

  public BlockSet blocks() {
    return blocks;
  }
}
