package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.core.Times;
import dev.furrow.replication.AcceptedLog;
import dev.furrow.store.Progress;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hands a copy's accepted entries to the archive, and keeps them for a while until it has them. */
final class LogTap {
  /** Whatever room there is. Beyond that, it is up to {@link UnshippedLog}. */
  private static final long KEPT = 5 * Times.MINUTE;

  private static final int RECENT_ENTRIES = 1_024;

  private final ShardLog log;

  /**
   * Spares most reads of the journal. The references are weak, so no collection copies a payload.
   */
  private final Map<Long, WeakReference<Entry>> recent = new HashMap<>();

  private long shipped = Long.MAX_VALUE;

  LogTap(ShardLog log) {
    this.log = log;
  }

  void onWrite(Entry entry) {
    if (shipped != Long.MAX_VALUE) {
      if (recent.size() == RECENT_ENTRIES) {
        recent.clear();
      }
      recent.put(entry.position(), new WeakReference<>(entry));
    }
  }

  private AcceptedLog.Payload payloadOf(ShardLog.Logged logged) {
    return recent.remove(logged.position()) instanceof WeakReference<Entry> reference
            && reference.get() instanceof Entry entry
            && entry.epoch() == logged.epoch()
        ? entry::payload
        : logged.slot()::read;
  }

  /** See {@link AcceptedLog.Source#after}. */
  AcceptedLog after(long position, long time, long maxBytes, Progress accepted, long flushed) {
    // What a store has flushed is never fetched again.
    if (position == AcceptedLog.NO_POSITION
        || (position < flushed && wholeCutAfter(position) == null)) {
      shipped = accepted.position();
      return new AcceptedLog(false, List.of(), accepted);
    }
    shipped = position;
    List<AcceptedLog.Entry> entries = new ArrayList<>();
    Progress end = new Progress(position, 0);
    for (long bytes = 0; end.position() < accepted.position(); ) {
      Cut cut = wholeCutAfter(end.position());
      if (cut == null || bytes >= maxBytes) {
        return new AcceptedLog(true, entries, end);
      }
      if (cut.time() > time) {
        break;
      }
      for (ShardLog.Logged entry : log.entriesIn(end.position(), cut.to(), Long.MAX_VALUE)) {
        entries.add(new AcceptedLog.Entry(cut.time(), payloadOf(entry)));
        bytes += entry.slot().size();
      }
      end = new Progress(cut.to(), cut.time());
    }
    return new AcceptedLog(
        true, entries, new Progress(end.position(), Math.min(time, accepted.time())));
  }

  private @Nullable Cut wholeCutAfter(long position) {
    return log.cutAfter(position) instanceof Cut cut
            && log.entriesIn(position, cut.to(), Long.MAX_VALUE).size() == cut.to() - position
        ? cut
        : null;
  }

  /** The position after which the journal should be kept, or {@link Long#MAX_VALUE}. */
  long keptAfter(long now) {
    if (shipped != Long.MAX_VALUE
        && log.cutAfter(shipped) instanceof Cut next
        && now - next.time() > KEPT) {
      shipped = Long.MAX_VALUE;
    }
    return shipped;
  }
}
