package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Sight;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.RevertedLoads;
import dev.furrow.store.table.StoreTable;

/** See {@link dev.furrow.store.ShardStore#needsExpiredWithout}. */
public final class RevertTrial {
  private final StoreTable table;
  private final long loadId;
  private final Sight now;
  private final Sight reverted;
  private final Health health;
  private final ValueFinder values = new ValueFinder(false);

  public RevertTrial(StoreTable table, long loadId, Sight now, Health health) {
    this.table = table;
    this.loadId = loadId;
    this.now = now;
    this.health = health;
    long instant = now.acceptedBy();
    reverted = Sight.at(instant, new RevertedLoads(now.loads().of(table.id()), loadId, instant));
  }

  /** Rows come first, since a purge notes an entity before it takes the batch's rows from it. */
  public boolean losesAnyValue() {
    return losesAnyIn(table) || losesAnyIn(table.companion(Companion.EXPIRED));
  }

  private boolean losesAnyIn(StoreTable source) {
    boolean areNotes = !source.equals(table);
    try (StoreTable.Pinned pinned = source.pin(health, part -> areNotes || part.holds(loadId))) {
      EntityWalk walk =
          new EntityWalk(pinned.parts(), source.dictionaries(), TimeRange.ALL)
              .within(table.hashes());
      while (walk.next()) {
        health.check();
        EntityKey entity = EntityWalk.toEntity(walk.key());
        if (isGone(entity, reverted) && !isGone(entity, now)) {
          return true;
        }
      }
      return false;
    }
  }

  private boolean isGone(EntityKey entity, Sight sight) {
    return values.isGone(table, entity, Times.NEVER, sight, health::check);
  }
}
