package dev.furrow.store.engine;

import dev.furrow.core.Times;
import dev.furrow.store.Loads;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.EntityCache;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.read.LatestRows;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.summary.SummaryRun;
import dev.furrow.store.table.Edition;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Brings into memory, in a few long reads, what scores would otherwise fetch with two short ones
 * for each entity and table. It belongs to one thread.
 */
public final class CacheFiller {
  /** A summary's index is read this long before its turn. */
  private static final long AHEAD = 10 * Times.MINUTE;

  private record View(FolderStore store, StoreTable table, Edition edition, Sight sight) {}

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
        StoreTable table = ((FolderStore) store).tableAt(id, sight);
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
      long owner = view.edition.owner();
      if (!filled.containsKey(owner)
          && view.table.archivedRuns().stream().noneMatch(newestParts(view))
          && bytesOf(view) < room) {
        long taken = fill(view, room);
        filled.put(owner, taken);
        room -= taken;
      }
      if (filled.containsKey(owner)) {
        // A small file that was read whole would have the same rows in memory twice.
        segmentsAmong(Stream.of(view.table.parts()).filter(part -> !part.isArchived()))
            .forEach(segment -> ((LocalFile) segment.file()).dropCopy());
      }
    }
  }

  /** Roughly. A sliver of a large view would only push out rows that are wanted. */
  private static long bytesOf(View view) {
    return Stream.of(view.table.parts())
        .filter(newestParts(view))
        .mapToLong(CacheFiller::bytesOfOneRowEach)
        .sum();
  }

  /** A row takes about as much in the cache as in a file, or else half a word for each column. */
  private static long bytesOfOneRowEach(Part part) {
    return part instanceof Run run
        ? run.files().stream()
            .map(SegmentFile::info)
            .mapToLong(file -> file.bytes() / Math.max(1, file.rows()) * file.entities())
            .sum()
        : part.rows() * part.width() * Integer.BYTES;
  }

  private static Stream<SegmentFile> segmentsAmong(Stream<Part> parts) {
    return parts.flatMap(part -> part instanceof Run run ? run.files().stream() : Stream.empty());
  }

  private static Predicate<Part> newestParts(View view) {
    long from = view.edition.newestRangeFrom();
    Visibility visibility = new Visibility().reset(view.table, view.sight);
    return part -> part.maxTime() >= from && visibility.maySee(part);
  }

  private long fill(View view, long room) {
    try (StoreTable.Pinned pinned = view.table.pin(view.store.health(), newestParts(view))) {
      long from = view.edition.newestRangeFrom();
      return new LatestRows(cache).putAll(view.table, view.edition, pinned, from, view.sight, room);
    }
  }
}
