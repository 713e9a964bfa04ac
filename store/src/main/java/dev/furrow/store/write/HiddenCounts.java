package dev.furrow.store.write;

import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.Loads;
import dev.furrow.store.RowVersion;
import dev.furrow.store.Sight;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.Scans;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.Table;
import dev.furrow.store.table.Visibility;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Counts the streamed rows that a batch keeps from every read. One thread counts. */
final class HiddenCounts {
  private final Loads loads;
  private final Health health;
  private final Visibility visibility = new Visibility();

  /** By load, the rows that came for its range between its sealing and its publication. */
  private final Map<Long, Long> whileSealed;

  HiddenCounts(Map<Long, Long> whileSealed, Loads loads, Health health) {
    this.whileSealed = new ConcurrentHashMap<>(whileSealed);
    this.loads = loads;
    this.health = health;
  }

  void count(Table table, RowBatch rows, long acceptedAt) {
    LoadIndex index = table.loads(loads);
    List<LoadState> sealed = index.sealedOwnersAt(acceptedAt);
    if (!index.hasOwners() && !index.hasPatches() && sealed.isEmpty()) {
      return;
    }
    visibility.reset(index, acceptedAt, acceptedAt);
    Part[] patched = index.hasPatches() ? partsWithPatches(table, acceptedAt) : new Part[0];
    int hidden = 0;
    for (int row = 0; row < rows.size(); row++) {
      long time = rows.eventTime(row);
      if (visibility.isHidden(null, time)
          || (reach(patched, time) && isPatched(table, rows, row, acceptedAt))) {
        hidden++;
        continue;
      }
      for (LoadState load : sealed) {
        if (load.range().contains(time)) {
          whileSealed.merge(load.id(), 1L, Long::sum);
        }
      }
    }
    table.hiddenRows.addAndGet(hidden);
  }

  Map<Long, Long> whileSealed() {
    return whileSealed;
  }

  private Part[] partsWithPatches(Table table, long at) {
    return Arrays.stream(table.parts())
        .filter(part -> Arrays.stream(part.loadIds()).anyMatch(id -> isPatch(id, at)))
        .toArray(Part[]::new);
  }

  private boolean isPatch(long loadId, long at) {
    return visibility.load(loadId) instanceof LoadState load
        && !load.ownsRange()
        && load.visibleAt(at);
  }

  private static boolean reach(Part[] parts, long time) {
    for (Part part : parts) {
      if (part.overlaps(time, time + 1)) {
        return true;
      }
    }
    return false;
  }

  private boolean isPatched(Table table, RowBatch rows, int row, long at) {
    Object id = rows.hasTextId(row) ? rows.idText(row) : (Object) rows.numericId(row);
    AtomicBoolean found = new AtomicBoolean();
    new Scans(table, health)
        .history(
            rows.entity(row),
            new TimeRange(rows.eventTime(row), rows.eventTime(row) + 1),
            Sight.at(at, loads),
            version -> {
              found.set(
                  version.standing() == RowVersion.Standing.CURRENT
                      && version.id().equals(id)
                      && isPatch(version.loadId(), at));
              return !found.get();
            });
    return found.get();
  }
}
