package dev.furrow.replication.protocol;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.backup.ArchiveSettings;
import java.util.Map;

/**
 * Keeps the part of a node's journal that the archive lacks, for as long as there is room. Every
 * copy does, and from its start, since any may be the primary when the archive returns.
 */
final class UnshippedLog {
  /** Each has about a hundred bytes on the heap, and together they may take a tenth of it. */
  static final long MOST_RECORDS = Runtime.getRuntime().maxMemory() / 1_000;

  private static final long NO_RECORD = Long.MAX_VALUE;

  private final Map<Integer, Replica> replicas;
  private Map<Integer, Long> shipped = Map.of();
  private long oldest = NO_RECORD;
  private boolean hasGivenUp;

  UnshippedLog(Map<Integer, Replica> replicas) {
    this.replicas = replicas;
  }

  void onShipped(Map<Integer, Long> positions) {
    if (!positions.equals(shipped)) {
      shipped = positions;
      oldest = NO_RECORD;
      hasGivenUp = false;
    }
  }

  /** The newest record that may go, of those up to {@code excess}. */
  long allowsTrimThrough(long excess, Catalog catalog, boolean mayGrow) {
    if (hasGivenUp || !isWantedBy(catalog)) {
      return excess;
    }
    if (oldest == NO_RECORD) {
      oldest =
          replicas.entrySet().stream()
              .filter(copy -> copy.getValue().takesWrites())
              .flatMapToLong(
                  copy ->
                      copy.getValue()
                          .log()
                          .recordsAfter(shipped.getOrDefault(copy.getKey(), 0L), Long.MAX_VALUE))
              .min()
              .orElse(NO_RECORD);
    }
    boolean hasRoom = mayGrow && excess - oldest < MOST_RECORDS;
    // What follows a hole is of no use.
    hasGivenUp = oldest <= excess && !hasRoom;
    return hasGivenUp ? excess : Math.min(excess, oldest - 1);
  }

  private static boolean isWantedBy(Catalog catalog) {
    return catalog.archive() instanceof ArchiveSettings settings
        && settings.restoreWindow() != null;
  }
}
