package dev.furrow.store.purge;

import dev.furrow.core.EntityKey;
import dev.furrow.core.HashRange;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.Removal;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.NulledKeyFinder;
import dev.furrow.store.table.StoreTable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a table loses to erasures, and also the keys that its {@link NulledKey}s take. */
final class NullingRule implements Removal.Rule {
  /** The notes that were accepted after one purge's instant and by another's. */
  record Due(StoreTable notes, long after, long by) {
    /** By table, the hashes of the entities that have some. */
    Map<Integer, LongSet> hashes(Health health) {
      Map<Integer, LongSet> byTable = new HashMap<>();
      try (StoreTable.Pinned pinned = notes.pin(health, part -> part.maxAccepted() > after)) {
        EntityWalk walk = new EntityWalk(pinned.parts(), notes.dictionaries(), TimeRange.ALL);
        while (walk.next()) {
          for (int i = 0; i < walk.blocks().size(); i++) {
            BlockView block = walk.blocks().get(i);
            for (int row = 0; row < block.rows; row++) {
              if (block.columns().cell(Columns.ACCEPTED, row) > after) {
                int table = (int) block.value(NulledKey.TABLE, row);
                byTable.computeIfAbsent(table, _ -> new LongOpenHashSet()).add(walk.hash());
              }
            }
          }
        }
      }
      return byTable;
    }
  }

  private final Removal.@Nullable Rule rows;
  private final StoreTable table;
  private final boolean isForCompanion;
  private final Due due;
  private final LongSet noted;
  private final List<HashRange> hashes;
  private final NulledKeyFinder finder = new NulledKeyFinder(false);

  /**
   * @param isForCompanion whether it is for a companion of that table, which has its ids but not
   *     its fields
   */
  NullingRule(
      Removal.@Nullable Rule rows,
      StoreTable table,
      boolean isForCompanion,
      Due due,
      LongSet noted) {
    this.isForCompanion = isForCompanion;
    this.rows = rows;
    this.table = table;
    this.due = due;
    this.noted = noted;
    hashes =
        Stream.concat(
                rows == null ? Stream.empty() : rows.hashes().stream(),
                noted.longStream().mapToObj(hash -> new HashRange(hash, hash)))
            .toList();
  }

  @Override
  public @Nullable Predicate<Removal.Row> of(EntityKey entity) {
    return rows == null ? null : rows.of(entity);
  }

  @Override
  public NulledKeys nulledKeys(EntityKey entity) {
    NulledKeys all =
        noted.contains(entity.hash())
            ? finder
                .find(due.notes, table, entity, TimeRange.ALL, due.after)
                .between(due.after, due.by)
            : NulledKeys.NONE;
    return isForCompanion ? all.ofIds() : all;
  }

  @Override
  public List<HashRange> hashes() {
    return hashes;
  }
}
