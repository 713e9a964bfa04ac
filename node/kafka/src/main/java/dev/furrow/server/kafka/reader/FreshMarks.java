package dev.furrow.server.kafka.reader;

import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The marks of one feed that its shard has not confirmed. A row that is sent again right after its
 * reject may be accepted in the same instant, and a read could not tell which came first. So the
 * feed clears such a mark itself.
 */
final class FreshMarks {
  private record Keyed(RejectMark mark, long key, @Nullable ChangeStamp stamp) {}

  private final Map<RejectMark.Identity, List<Keyed>> byRow = new HashMap<>();

  /** For each unconfirmed write that changes marks, those that it puts. */
  private final Deque<List<Keyed>> byWrite = new ArrayDeque<>();

  private List<Keyed> put = new ArrayList<>();
  private RowBatch.Builder changes = RowBatch.builder(RejectMark.SCHEMA);

  /**
   * @param key the hash of its record's
   * @param stamp its record's, in a mirror
   */
  void put(RejectMark mark, long key, @Nullable ChangeStamp stamp) {
    changes.add(mark.toRow());
    if (mark.row() != null) {
      Keyed keyed = new Keyed(mark, key, stamp);
      byRow.computeIfAbsent(mark.row(), _ -> new ArrayList<>()).add(keyed);
      put.add(keyed);
    }
  }

  void clearFor(Row row) {
    if (!byRow.isEmpty() && byRow.get(RejectMark.Identity.of(row)) instanceof List<Keyed> marks) {
      Provenance record = row.provenance();
      for (Keyed one : List.copyOf(marks)) {
        // Another partition may have an older change, which the shard will drop.
        if (makesUp(record, one)
            && (one.stamp() == null || row.stamp().replaces(one.stamp(), false))) {
          RejectMark mark = one.mark();
          changes.add(RejectMark.retraction(mark.entity(), mark.latest(), mark.recordId()));
          forget(one);
        }
      }
    }
  }

  /** A plain row moves nothing, and another key's record does not bring a deleted entity back. */
  private static boolean makesUp(@Nullable Provenance record, Keyed one) {
    RejectMark mark = one.mark();
    if (record == null || record.kind() == Provenance.Kind.RETRACTION) {
      return mark.earliest() == mark.latest();
    }
    return (record.kind() == Provenance.Kind.EVENT
            ? mark.earliest() == mark.latest()
            : record.isOfPlainSource() || record.key() == one.key())
        && (mark.record() == null || mark.record().precedes(Times.NEVER, record, Times.NEVER));
  }

  private void forget(Keyed one) {
    if (byRow.get(one.mark().row()) instanceof List<Keyed> marks
        && marks.remove(one)
        && marks.isEmpty()) {
      byRow.remove(one.mark().row());
    }
  }

  boolean hasChanges() {
    return changes.size() > 0;
  }

  /** For the next write. */
  RowBatch takeChanges() {
    if (!hasChanges()) {
      return RowBatch.EMPTY;
    }
    RowBatch taken = changes.build();
    byWrite.add(put);
    put = new ArrayList<>();
    changes = RowBatch.builder(RejectMark.SCHEMA);
    return taken;
  }

  /** Call this when a write that has changes is confirmed. */
  void confirmOldest() {
    byWrite.removeFirst().forEach(this::forget);
  }
}
