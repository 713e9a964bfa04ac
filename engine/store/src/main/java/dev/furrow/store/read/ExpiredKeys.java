package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.store.Sight;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Keeps a purge from shortening a view's list of keys. */
public record ExpiredKeys(Table table, Health health) {
  /**
   * Adds those that may have a visible row which is gone, to a page that was listed before this
   * call.
   */
  public List<EntityKey> addedTo(
      List<EntityKey> kept, TimeRange range, Sight sight, long leastHash, int limit) {
    if (range.from() >= table.expiredBefore()) {
      return kept;
    }
    List<EntityKey> all =
        Stream.concat(kept.stream(), list(range, sight, leastHash, limit).stream())
            .distinct()
            .sorted(Comparator.comparing(EntityKey::hash, Long::compareUnsigned))
            .toList();
    int end = Math.min(limit, all.size());
    while (end < all.size() && all.get(end).hash() == all.get(end - 1).hash()) {
      end++;
    }
    return all.subList(0, end);
  }

  private List<EntityKey> list(TimeRange range, Sight sight, long leastHash, int limit) {
    try (Table.Pinned notes = table.companion(Companion.EXPIRED).pin(health, _ -> true)) {
      EntityWalk walk =
          new EntityWalk(notes.parts(), table.dictionaries(), range).within(table.hashes());
      walk.skipTowards(leastHash);
      List<EntityKey> keys = new ArrayList<>();
      while (walk.next() && (keys.size() < limit || walk.hash() == keys.getLast().hash())) {
        health.check();
        EntityKey entity = EntityWalk.toEntity(walk.key());
        if (Long.compareUnsigned(walk.hash(), leastHash) >= 0
            && Expired.of(walk.blocks().get(0), table, entity, sight) instanceof Expired gone
            && gone.seenBy(sight, table, /* isView= */ true) != Expired.Seen.NO) {
          keys.add(entity);
        }
      }
      return keys;
    }
  }
}
