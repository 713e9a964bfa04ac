package dev.furrow.store.read;

import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.store.Note;
import dev.furrow.store.Rivals;
import dev.furrow.store.table.LoadIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entity's deletion takes a row of any time, unless that was written after it. Without
 * timestamps, both orders of {@link Steps} may be wrong about that.
 */
final class UntimedDeletions {
  private UntimedDeletions() {}

  /**
   * @param notes the entity's deletions, and at least its records from the served row's time on
   */
  static boolean castDoubtOn(
      @Nullable BlockSlice served, List<Note> notes, LoadIndex loads, long asOf) {
    List<Note> deletions = notes.stream().filter(UntimedDeletions::takesEntity).toList();
    for (Note deletion : Rivals.of(deletions).heads()) {
      List<Note> rivals =
          notes.stream()
              .filter(note -> note.provenance().kind() == Provenance.Kind.ROW)
              .filter(deletion::isUntimedBeside)
              .toList();
      if (rivals.isEmpty()) {
        continue;
      }
      List<Note> lastWords = Rivals.of(notes).heads();
      long servedTime = ValueFinder.timeOf(served);
      long postedAt = acceptanceUnlessRecord(served, notes);
      for (Note row : rivals) {
        long bothAt = Math.max(row.acceptedAt(), deletion.acceptedAt());
        boolean isCovered =
            servedTime > Math.max(row.time(), deletion.time())
                || (servedTime >= row.time() && postedAt > bothAt);
        if (!isCovered
            && lastWords.stream().noneMatch(last -> settles(last, row, deletion))
            && loads.ownersOf(row.time(), asOf).noneMatch(load -> load.publishedAt() > bothAt)) {
          return true;
        }
      }
    }
    return false;
  }

  /** That of a row from a post or a batch. */
  private static long acceptanceUnlessRecord(@Nullable BlockSlice row, List<Note> notes) {
    if (row == null) {
      return Times.BEGINNING;
    }
    long at = row.acceptedAt(row.from());
    return notes.stream().anyMatch(note -> note.acceptedAt() == at) ? Times.BEGINNING : at;
  }

  private static boolean settles(Note last, Note row, Note deletion) {
    return row.precedes(last)
        && (takesEntity(last)
            || (deletion.precedes(last)
                && (last.time() == row.time()
                    || last.provenance().role() == Provenance.KeyRole.ROW)));
  }

  private static boolean takesEntity(Note note) {
    return note.provenance().kind() == Provenance.Kind.ENTITY_DELETED;
  }
}
