package dev.furrow.timeline.leader;

import dev.furrow.timeline.wire.Update.EntryChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest changes to the catalog. Every member keeps them, so that a new leader need not send
 * each node the whole catalog.
 */
final class RecentChanges {
  private static final long MAX_BYTES = 4 << 20;

  private final Deque<EntryChanges> entries = new ArrayDeque<>();
  private long bytes;
  private long completeAfter;

  RecentChanges(long completeAfter) {
    this.completeAfter = completeAfter;
  }

  void add(EntryChanges entry) {
    entries.addLast(entry);
    bytes += entry.encoded().length;
    while (bytes > MAX_BYTES && entries.size() > 1) {
      EntryChanges oldest = entries.removeFirst();
      bytes -= oldest.encoded().length;
      completeAfter = oldest.time();
    }
  }

  long completeAfter() {
    return completeAfter;
  }

  /** Oldest first; null if some of them are no longer kept. */
  @Nullable List<EntryChanges> after(long time) {
    if (time < completeAfter) {
      return null;
    }
    List<EntryChanges> later = new ArrayList<>();
    for (EntryChanges entry : entries.reversed()) {
      if (entry.time() <= time) {
        break;
      }
      later.add(entry);
    }
    return later.reversed();
  }
}
