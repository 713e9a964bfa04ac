package dev.furrow.timeline.leader;

import dev.furrow.core.Bytes;
import dev.furrow.timeline.wire.Update.EntryChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest changes to the catalog. Every member keeps them, so that a new leader need not send
 * each node the whole catalog.
 */
final class RecentChanges {
  private static final long MAX_BYTES = 4 << 20;

  private final Deque<EntryChanges> entries = new ArrayDeque<>();
  private final long maxBytes;
  private long bytes;
  private long completeAfter;

  RecentChanges(long completeAfter) {
    this(completeAfter, MAX_BYTES);
  }

  RecentChanges(long completeAfter, long maxBytes) {
    this.maxBytes = Math.max(MAX_BYTES, maxBytes);
    this.completeAfter = completeAfter;
  }

  void add(EntryChanges entry) {
    entries.addLast(entry);
    bytes += entry.encoded().length;
    while (bytes > maxBytes && entries.size() > 1) {
      forgetOldest();
    }
  }

  void forgetThrough(long time) {
    while (!entries.isEmpty() && entries.getFirst().time() <= time) {
      forgetOldest();
    }
  }

  private void forgetOldest() {
    EntryChanges oldest = entries.removeFirst();
    bytes -= oldest.encoded().length;
    completeAfter = oldest.time();
  }

  /** As they are now, for another thread to write. */
  Consumer<Bytes.Writer> freeze() {
    long since = completeAfter;
    List<EntryChanges> frozen = List.copyOf(entries);
    return out -> {
      out.int64(since).varint(frozen.size());
      frozen.forEach(entry -> out.int64(entry.time()).sized(entry.encoded()));
    };
  }

  static RecentChanges readFrom(Bytes.Reader in, long maxBytes) {
    RecentChanges read = new RecentChanges(in.int64(), maxBytes);
    for (int left = in.count(); left > 0; left--) {
      read.add(new EntryChanges(in.int64(), in.sized()));
    }
    return read;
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
