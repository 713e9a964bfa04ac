package dev.furrow.features.fold;

import dev.furrow.features.expr.Expr;
import dev.furrow.store.Block;
import dev.furrow.store.Slice;
import dev.furrow.store.block.RowCopier;
import dev.furrow.store.block.RowCopy;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LatestPerValue}, as copies of each key's newest row. They are packed in blocks, so that
 * a read folds many thousands with few misses of the cache.
 */
final class LiveLatest extends LiveMeasure {
  /** So many blocks that are under half full are packed together. */
  private static final int MOST_SPARSE = 16;

  /** Copied rows, and which of them are still their key's newest. */
  private static final class Pack {
    final int number;
    final RowCopy rows;
    final long[] mask = new long[Block.MAX_ROWS / Long.SIZE];
    int live;

    Pack(int number, RowCopy rows) {
      this.number = number;
      this.rows = rows;
      live = rows.to();
      Bits.set(mask, 0, live);
    }
  }

  private record Kept(Pack pack, int row) {}

  private final Expr.Variable field;
  private final Stretches stretches;
  private final long maxBytes;
  private final GroupKeys keys = new GroupKeys();

  /** The number of each key's pack, and below that its row. */
  private final GroupMap latest = new GroupMap();

  private final Int2ObjectMap<Pack> packs = new Int2ObjectLinkedOpenHashMap<>();
  private int lastPack;

  /**
   * Keys whose newest row went, with that row. They have none that is as new, but may have older.
   */
  private final Map<Object, Kept> lost = new HashMap<>();

  private Predicate<Object> isWanted = _ -> true;
  private long bytes;
  private long groups;

  LiveLatest(Expr.Variable field, Stretches stretches, long maxBytes) {
    this.field = field;
    this.stretches = stretches;
    this.maxBytes = maxBytes;
  }

  @Override
  void take(BatchFolder folder, PackedSlots steps, int run, int step, Selection rows, int sign) {
    Fold fold = folder.fold();
    RowCopier gained = new RowCopier();
    keys.forEachNewest(
        folder,
        steps,
        run,
        folder.passing(steps, step, rows),
        (key, place) -> {
          Slice slice = fold.sliceAt(place);
          int row = Fold.rowAt(place);
          if (sign == LOST) {
            lose(key, slice.block(), row);
          } else if (isWanted.test(key) && isNewest(key, slice.block(), row)) {
            gained.add(slice, row, row + 1);
          }
        });
    keep(gained);
  }

  private void lose(Object key, Block block, int row) {
    if (keptAt(latest.get(key)) instanceof Kept kept && compare(block, row, kept) == 0) {
      lost.put(key, kept);
      forget(key, latest.remove(key));
    }
  }

  private boolean isNewest(Object key, Block block, int row) {
    Kept rival = keptAt(latest.get(key)) instanceof Kept kept ? kept : lost.get(key);
    return rival == null || compare(block, row, rival) >= 0;
  }

  private static int compare(Block block, int row, Kept other) {
    Block others = other.pack.rows.block();
    int byTime = Long.compare(block.time(row), others.time(other.row));
    return byTime != 0 ? byTime : block.compareIds(row, others, other.row);
  }

  private void keep(RowCopier copier) {
    addPacks(copier);
    packSparse();
    if (bytes > maxBytes) {
      throw new FoldAllowance.Exceeded();
    }
  }

  /** The copies come oldest first, so of one key's the last stays. */
  private void addPacks(RowCopier copier) {
    for (RowCopy rows : copier.finish()) {
      Pack pack = new Pack(unusedNumber(), rows);
      packs.put(pack.number, pack);
      bytes += rows.bytes();
      for (int row = 0; row < rows.to(); row++) {
        Object key = GroupKeys.of(field, rows.block(), row);
        lost.remove(key);
        forget(key, latest.put(key, (long) pack.number << Integer.SIZE | row));
        bytes += GroupMap.bytesOf(key);
        groups += GroupKeys.weightOf(key);
      }
    }
  }

  private int unusedNumber() {
    do {
      lastPack = (lastPack + 1) & Integer.MAX_VALUE;
    } while (packs.containsKey(lastPack));
    return lastPack;
  }

  private @Nullable Kept keptAt(long place) {
    return place == GroupMap.ABSENT
        ? null
        : new Kept(packs.get((int) (place >> Integer.SIZE)), (int) place);
  }

  private void forget(Object key, long formerPlace) {
    if (keptAt(formerPlace) instanceof Kept(Pack pack, int row)) {
      pack.mask[row >> 6] &= ~(1L << row);
      pack.live--;
      bytes -= GroupMap.bytesOf(key);
      groups -= GroupKeys.weightOf(key);
    }
  }

  private void packSparse() {
    List<Pack> sparse =
        packs.values().stream().filter(pack -> pack.live < Block.MAX_ROWS / 2).toList();
    if (sparse.size() >= MOST_SPARSE) {
      sparse.forEach(pack -> bytes -= pack.rows.bytes());
      addPacks(copyOf(sparse));
      sparse.forEach(pack -> packs.remove(pack.number));
    }
  }

  private static RowCopier copyOf(Collection<Pack> packs) {
    RowCopier copier = new RowCopier();
    packs.forEach(pack -> copier.addVisible(new ChosenRows(pack.rows, pack.mask), Block.MAX_ROWS));
    return copier;
  }

  /** Reads back from the newest row that went, until each such key has one or the window begins. */
  @Override
  boolean repair(Rereader rows) {
    if (lost.isEmpty()) {
      return true;
    }
    long end =
        1
            + lost.values().stream()
                .mapToLong(one -> one.pack.rows.block().time(one.row))
                .max()
                .orElseThrow();
    LiveLatest found = new LiveLatest(field, stretches, maxBytes);
    found.isWanted = lost::containsKey;
    for (int at = stretches.at(end - 1); at >= 0 && found.latest.size() < lost.size(); at--) {
      rows.feed(found, stretches.from(at), Math.min(end, stretches.to(at)));
    }
    lost.clear();
    keep(copyOf(found.packs.values()));
    return true;
  }

  /** The fold outlasts this read's turn, so it gets masks of its own. */
  @Override
  void writeTo(Fold fold, int cell) {
    ((LatestPerValue) fold.partials().at(cell))
        .keep(
            packs.values().stream()
                .filter(pack -> pack.live > 0)
                .map(pack -> new ChosenRows(pack.rows, pack.mask.clone()))
                .toList(),
            groups);
  }

  @Override
  long bytes() {
    return bytes;
  }
}
