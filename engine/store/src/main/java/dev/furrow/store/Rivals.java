package dev.furrow.store;

import dev.furrow.core.rows.Provenance;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records that one row has had, against which the next is judged, however it arrives. */
public final class Rivals {
  /** Where a record stands among them. */
  public enum Verdict {
    NEWEST,
    /** The row has had this very record, or one that is known to be later. */
    OVERTAKEN,
    IN_DOUBT
  }

  private final List<Note> heads = new ArrayList<>(1);

  public static Rivals of(Collection<Note> notes) {
    Rivals rivals = new Rivals();
    notes.stream().sorted(Note.AS_ACCEPTED).forEach(rivals::add);
    return rivals;
  }

  public void add(Note note) {
    Note head = headOf(note);
    if (head == null || head.precedes(note)) {
      heads.remove(head);
      heads.add(note);
    }
  }

  public void addAll(Rivals later) {
    later.heads.forEach(this::add);
  }

  /** The last of each partition, and the last that was posted. */
  public List<Note> heads() {
    return List.copyOf(heads);
  }

  public Verdict judge(Note note) {
    Note own = headOf(note);
    if (own != null && !own.precedes(note)) {
      return Verdict.OVERTAKEN;
    }
    Verdict verdict = Verdict.NEWEST;
    for (Note head : heads) {
      if (!head.precedes(note)) {
        // A timestamp that has gone back in its own partition proves nothing.
        if (note.precedes(head) && (own == null || own.precedes(head))) {
          return Verdict.OVERTAKEN;
        }
        verdict = Verdict.IN_DOUBT;
      }
    }
    return verdict;
  }

  /** Whether each does what that record does, under the same key. */
  public boolean areLike(Provenance record) {
    return heads.stream()
        .map(Note::provenance)
        .allMatch(head -> head.kind() == record.kind() && head.key() == record.key());
  }

  /** Whether any is known to be later than one of their own. */
  public boolean haveReplaced(Note note) {
    return heads.stream().anyMatch(note::precedes);
  }

  private @Nullable Note headOf(Note note) {
    Provenance record = note.provenance();
    for (Note head : heads) {
      if (head.provenance().partition() == record.partition()
          && head.provenance().topic() == record.topic()) {
        return head;
      }
    }
    return null;
  }
}
