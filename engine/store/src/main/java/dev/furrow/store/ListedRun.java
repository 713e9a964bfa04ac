package dev.furrow.store;

import java.util.List;

/** A run that every copy of the shard comes to have, and keeps for days at least. */
public record ListedRun(Contents contents, FileSet files) {
  /**
   * Which rows it has, in terms that all copies share.
   *
   * @param loadIds 0 for the stream
   */
  public record Contents(
      int tableId, List<Long> loadIds, long firstAccepted, long lastAccepted, long rows) {}
}
