package dev.furrow.timeline.leader;

import dev.furrow.core.Bytes;
import dev.furrow.core.Times;
import dev.furrow.timeline.wire.Bookmark;
import java.util.Map;
import java.util.TreeMap;

/**
 * The first and last entry time of each leader. That is enough to tell whether any entry is part of
 * this history, long after the log has been purged: one leader's entries form one line, and two
 * leaders don't begin in the same microsecond.
 */
final class Reigns {
  private static final int KEPT = 4_096;

  private final TreeMap<Long, Long> lastByFirst = new TreeMap<>();
  private final long history;
  private long term;

  Reigns(long history) {
    this.history = history;
  }

  void add(long entryTerm, long time) {
    lastByFirst.put(entryTerm == term ? lastByFirst.lastKey() : time, time);
    term = entryTerm;
    if (lastByFirst.size() > KEPT) {
      lastByFirst.pollFirstEntry();
    }
  }

  /** Of the oldest entry that is still known of. */
  long firstTime() {
    return lastByFirst.isEmpty() ? 0 : lastByFirst.firstKey();
  }

  long endOf(long reign) {
    return lastByFirst.getOrDefault(reign, Times.BEGINNING);
  }

  boolean spans(long time) {
    Map.Entry<Long, Long> reign = lastByFirst.floorEntry(time);
    return reign != null && reign.getValue() >= time;
  }

  Bookmark newest() {
    Map.Entry<Long, Long> reign = lastByFirst.lastEntry();
    return reign == null ? Bookmark.NONE : new Bookmark(history, reign.getKey(), reign.getValue());
  }

  /** Meaningful only once an entry proposed after the node saw {@code seen} has been added. */
  boolean contradicts(Bookmark seen) {
    if (seen.equals(Bookmark.NONE)) {
      return false;
    }
    boolean forgotten = lastByFirst.size() == KEPT && seen.reign() < lastByFirst.firstKey();
    Long last = lastByFirst.get(seen.reign());
    return seen.history() != history || (!forgotten && (last == null || last < seen.time()));
  }

  /**
   * The time through which that entry proves this history to be committed. A leader's entries form
   * one line, so it may be later than this history's part of them.
   */
  long provedBy(Bookmark committed) {
    Long last = committed.history() == history ? lastByFirst.get(committed.reign()) : null;
    return last == null ? Times.BEGINNING : Math.min(last, committed.time());
  }

  /** Where this history stopped before an entry that it contradicts. */
  long lastBefore(Bookmark seen) {
    return lastByFirst.headMap(seen.reign(), true).descendingMap().entrySet().stream()
        .filter(reign -> reign.getKey() == seen.reign() || reign.getValue() < seen.reign())
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(Times.BEGINNING);
  }

  void writeTo(Bytes.Writer out) {
    out.varint(term).varint(lastByFirst.size());
    lastByFirst.forEach((first, last) -> out.int64(first).int64(last));
  }

  void restore(Bytes.Reader in) {
    term = in.varint();
    lastByFirst.clear();
    for (int left = in.count(); left > 0; left--) {
      lastByFirst.put(in.int64(), in.int64());
    }
  }
}
