package dev.furrow.store.engine;

import dev.furrow.core.Times;
import dev.furrow.store.Loads;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.bytes.EntityCache;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.read.LatestRows;
import dev.furrow.store.segment.Run;
import dev.furrow.store.summary.SummaryRun;
import dev.furrow.store.table.Edition;
import dev.furrow.store.table.Table;
import dev.furrow.store.table.Visibility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Brings into memory, in a few long reads, what scores would otherwise fetch with two short ones
 * for each entity and table. It belongs to one thread.
 */
public final class CacheFiller {
  /** A summary's index is read this long before its turn. */
  private static final long AHEAD = 10 * Times.MINUTE;

  private record View(FolderStore store, Table table, Edition edition, Sight sight) {}

  private final EntityCache cache;

  /** The room that each edition was given, for as long as it is the present one. */
  private final Map<Long, Long> filled = new HashMap<>();

  public CacheFiller(EntityCache cache) {
    this.cache = cache;
  }

  /** Has the summaries of some sources keep their indexes in memory. */
  public void holdIndexes(List<ShardStore> stores, int[] sourceIds, Loads loads, long asOf) {
    for (ShardStore store : stores) {
      for (int id : sourceIds) {
        for (long time : new long[] {asOf, asOf + AHEAD}) {
          if (store.summary(id, time, Sight.at(asOf, loads)) instanceof SummaryRun summary) {
            summary.holdIndexes();
          }
        }
      }
    }
  }

  /**
   * Caches the latest rows of those views that have changed since the last call, as far as they fit
   * beside the others'.
   *
   * @param asOf a time that the loads have reached
   */
  public void fillRows(List<ShardStore> stores, int[] viewIds, Loads loads, long asOf) {
    List<View> views = new ArrayList<>();
    for (int id : viewIds) {
      for (ShardStore store : stores) {
        long now = Math.min(asOf, store.readableAt());
        Sight sight = Sight.at(now, loads);
        Table table = ((FolderStore) store).tableAt(id, sight);
        if (table.edition(now, sight) instanceof Edition edition) {
          views.add(new View((FolderStore) store, table, edition, sight));
        }
      }
    }
    filled
        .keySet()
        .retainAll(views.stream().map(view -> view.edition.owner()).collect(Collectors.toSet()));
    long room = cache.room() - filled.values().stream().mapToLong(Long::longValue).sum();
    for (View view : views) {
      if (room > 0 && !filled.containsKey(view.edition.owner())) {
        long taken = fill(view, room);
        filled.put(view.edition.owner(), taken);
        room -= taken;
      }
    }
  }

  private long fill(View view, long room) {
    long from = view.edition.newestRangeFrom();
    Visibility visibility = new Visibility().reset(view.table, view.sight);
    try (Table.Pinned pinned =
        view.table.pin(
            view.store.health(), part -> part.maxTime() >= from && visibility.maySee(part))) {
      long taken =
          new LatestRows(cache).putAll(view.table, view.edition, pinned, from, view.sight, room);
      for (var part : pinned.parts()) {
        if (part instanceof Run run) {
          run.files().forEach(segment -> ((LocalFile) segment.file()).dropCopy());
        }
      }
      return taken;
    }
  }
}
