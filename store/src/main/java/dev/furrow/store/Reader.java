package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import org.jspecify.annotations.Nullable;

/** The one {@link StoreReader}. */
final class Reader implements StoreReader {
  private final Visibility visibility = new Visibility();
  private final Prefetcher prefetcher;
  private final EventFinder events;
  private final LatestFinder latest;
  private final boolean residentOnly;

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long touched;

  Reader(boolean residentOnly) {
    this.residentOnly = residentOnly;
    prefetcher = new Prefetcher(!residentOnly);
    events = new EventFinder(residentOnly);
    latest = new LatestFinder(residentOnly);
  }

  @Override
  public boolean isResidentOnly() {
    return residentOnly;
  }

  @Override
  public int events(
      ShardStore store, int tableId, EntityKey entity, long from, long to, Sight sight) {
    return events.find(((FolderStore) store).tableAt(tableId, sight), entity, from, to, sight);
  }

  @Override
  public void prefetch(
      ShardStore store,
      int[] latestOf,
      int[] eventsOf,
      EntityKey entity,
      long from,
      long to,
      Sight sight) {
    FolderStore folder = (FolderStore) store;
    prefetcher.clear();
    // A loop of its own, and a short one, so that the processor waits for all the tables at once.
    for (int tableId : latestOf) {
      touched += folder.tableAt(tableId, sight).touch();
    }
    for (int tableId : eventsOf) {
      expect(folder.tableAt(tableId, sight), from, to, sight, Integer.MAX_VALUE);
    }
    for (int tableId : latestOf) {
      expect(folder.tableAt(tableId, sight), Times.BEGINNING, to, sight, 1);
    }
    prefetcher.fetch(entity.hash());
  }

  /** Hands the prefetcher the memory tables, and at most so many segments from the newest. */
  private void expect(Table table, long from, long to, Sight sight, int most) {
    int left = most;
    for (Part part : table.parts(visibility.reset(table, sight))) {
      if (visibility.mayRead(part, from, to)) {
        prefetcher.add(part);
        if (part instanceof SegmentFile && --left == 0) {
          return;
        }
      }
    }
  }

  @Override
  public Slice slice(int index) {
    return events.slice(index);
  }

  @Override
  public @Nullable Slice latest(
      ShardStore store, int tableId, EntityKey entity, long eventTime, Sight sight) {
    return latest.find(((FolderStore) store).tableAt(tableId, sight), entity, eventTime, sight);
  }
}
