package dev.furrow.store.write;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ErasedChanges;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.Sight;
import dev.furrow.store.read.Scans;
import dev.furrow.store.table.Table;
import java.util.HashMap;
import java.util.Map;

/** Opens those of a write's {@link ErasedChanges} whose rows have come since the erasure. */
final class SealedChanges {
  private final Table table;
  private final Scans scans;
  private final Sight sight;
  private final Map<EntityKey, Map<Long, Object>> idsByHash = new HashMap<>();

  SealedChanges(Table table, Scans scans, Sight sight) {
    this.table = table;
    this.scans = scans;
    this.sight = sight;
  }

  ShardWrite open(ShardWrite write) {
    RowBatch sealed = write.sealedChanges();
    RowBatch.Builder rows = new RowBatch.Builder(sealed.types());
    for (int row = 0; row < write.rows().size(); row++) {
      rows.add(write.rows(), row);
    }
    for (int row = 0; row < sealed.size(); row++) {
      long hash = ErasedChanges.hashOfKey(sealed, row);
      for (EntityKey entity : scans.entitiesWithHash(hash, TimeRange.ALL)) {
        if (table.hashes().contains(hash)
            && erasedAt(entity) != Times.BEGINNING
            && idsByHash.computeIfAbsent(entity, this::findIds).get(sealed.numericId(row))
                instanceof Object id) {
          Row deletion =
              ErasedChanges.deletion(requireNonNull(sealed.provenance(row)), sealed.fieldCount())
                  .entity(entity)
                  .time(erasedAt(entity) + 1);
          rows.add(id instanceof Long number ? deletion.id(number) : deletion.id(id.toString()));
        }
      }
    }
    return rows.size() == 0 ? write : write.with(new ErasedChanges(rows.build(), RowBatch.EMPTY));
  }

  private long erasedAt(EntityKey entity) {
    return table.erased().erasedAt(entity, sight.acceptedBy());
  }

  private Map<Long, Object> findIds(EntityKey entity) {
    Map<Long, Object> ids = new HashMap<>();
    scans.history(
        entity,
        new TimeRange(erasedAt(entity) + 1, Times.NEVER),
        sight,
        version -> {
          ids.put(ErasedChanges.hashOfId(version.id().toString()), version.id());
          return true;
        });
    return ids;
  }
}
