package dev.furrow.store;

import dev.furrow.core.ErasedKeys;
import dev.furrow.core.FurrowException;
import dev.furrow.core.KeyField;
import dev.furrow.core.Times;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.RowId;
import dev.furrow.store.block.Rows;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NulledKey}s of one entity in one table, by event time.
 *
 * <p>A read at or after a note's acceptance sees its nulls on every copy. An earlier one sees the
 * keys until its copy begins the purge that takes them, and is gone from then on.
 */
public record NulledKeys(ErasedKeys keys, List<Noted> notes) {
  public static final NulledKeys NONE = new NulledKeys(ErasedKeys.NONE, List.of());

  /** A note, and when the shard accepted it. */
  public record Noted(NulledKey key, long acceptedAt) {}

  public boolean isEmpty() {
    return notes.isEmpty();
  }

  public NulledKeys only(Predicate<Noted> wanted) {
    return isEmpty() ? this : new NulledKeys(keys, notes.stream().filter(wanted).toList());
  }

  /** Those that change stored rows, and were accepted after one instant and by another. */
  public NulledKeys between(long after, long by) {
    return only(
        note -> note.key.changesStoredRows() && note.acceptedAt > after && note.acceptedAt <= by);
  }

  /** Those that a read as of an instant needs, and that a purge which has begun takes. */
  public NulledKeys goneFor(long asOf, long purgeBegun) {
    return between(asOf, purgeBegun).only(note -> note.key.seenFrom() <= asOf);
  }

  /** The last event time of one for a field, or {@link Times#BEGINNING}. */
  public long newestIn(int field) {
    for (Noted note : notes.reversed()) {
      if (note.key.field().index() == field) {
        return note.key.eventTime();
      }
    }
    return Times.BEGINNING;
  }

  /** Whether one lies between two event times, both included. */
  public boolean anyWithin(long first, long last) {
    int next = firstFrom(first);
    return next < notes.size() && notes.get(next).key.eventTime() <= last;
  }

  /** Nulls in one version of a row what they take, and says whether that was anything. */
  public boolean applyTo(Rows rows, int row) {
    long time = rows.cell(Columns.TIME, row);
    boolean hasChanged = false;
    for (int i = firstFrom(time); i < notes.size() && notes.get(i).key.eventTime() == time; i++) {
      NulledKey note = notes.get(i).key;
      int column = Columns.FIRST_FIELD + note.field().index();
      if (!note.field().isId()
          && column < rows.width()
          && note.takes(keys, rows.value(column, row), rows.cell(Columns.ACCEPTED, row))) {
        rows.setNull(column, row);
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  /**
   * Whether a mirrored view's rows of a time lose their links to their ids. A number can be worked
   * out from its link, and nothing tells whose link a version has.
   */
  public boolean takesLinksAt(long time) {
    for (int i = firstFrom(time); i < notes.size() && notes.get(i).key.eventTime() == time; i++) {
      NulledKey note = notes.get(i).key;
      if (note.field().index() == KeyField.VIEW_ID && note.changesStoredRows()) {
        return true;
      }
    }
    return false;
  }

  /** Whether one version of a row goes whole, since its id is such a key. */
  public boolean takesRow(Columns rows, int row) {
    long time = rows.cell(Columns.TIME, row);
    for (int i = firstFrom(time); i < notes.size() && notes.get(i).key.eventTime() == time; i++) {
      NulledKey note = notes.get(i).key;
      if (note.field().index() == KeyField.ID
          && note.takes(keys, RowId.of(rows, row).asText(), rows.cell(Columns.ACCEPTED, row))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a null in a field at a time may stand for this value, which is an erased key. */
  public boolean mayHaveTaken(int field, long time, @Nullable Object value) {
    return notes.stream()
        .map(Noted::key)
        .filter(note -> note.eventTime() == time && note.field().index() == field)
        .anyMatch(note -> note.field().erasedAt(keys, value, Times.NEVER) != Times.BEGINNING);
  }

  /** As they concern a table's companions, whose notes have its ids and none of its fields. */
  public NulledKeys ofIds() {
    return isEmpty()
        ? this
        : new NulledKeys(
            keys,
            notes.stream()
                .filter(note -> note.key.field().isId())
                .map(note -> new Noted(note.key.of(asId(note.key.field())), note.acceptedAt))
                .toList());
  }

  private static KeyField asId(KeyField field) {
    return new KeyField(KeyField.ID, field.type(), field.entityType());
  }

  private int firstFrom(long time) {
    int low = 0;
    for (int high = notes.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (notes.get(middle).key.eventTime() < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** For a read of an instant at which the key was still there. */
  public static FurrowException gone() {
    return FurrowException.gone("this needs the key of another entity, which has been erased");
  }
}
