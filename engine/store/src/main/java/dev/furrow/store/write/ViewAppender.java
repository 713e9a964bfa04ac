package dev.furrow.store.write;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Provenance.KeyRole;
import dev.furrow.core.rows.Provenance.Kind;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.Note;
import dev.furrow.store.Rivals;
import dev.furrow.store.Rivals.Verdict;
import dev.furrow.store.read.Scans;
import dev.furrow.store.table.Companion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Stores one write of a view's topic.
 *
 * <p>A view serves its latest row by event time. So where a database's row is dated back, or
 * deleted, its versions at later times are retracted here, and no read needs to know of keys.
 */
final class ViewAppender {
  /** The records under one key. */
  private static final class Keyed {
    final Rivals rivals = new Rivals();

    /** Those that may undo a version at a later time. */
    final List<Note> undoing = new ArrayList<>();

    /** By event time, the rows that none has undone. */
    final NavigableMap<Long, Note> standing = new TreeMap<>();
  }

  /** What the shard has had of one entity. */
  private static final class History {
    private final Map<Long, Rivals> byTime = new HashMap<>();
    private final Map<Long, Keyed> byKey = new HashMap<>();

    Rivals at(long time) {
      return byTime.computeIfAbsent(time, _ -> new Rivals());
    }

    /** A key that spells the entity is only some row's id, if other rows have other keys. */
    Provenance withItsReach(Provenance record) {
      if (record.kind() != Kind.ENTITY_DELETED || record.role() == KeyRole.NONE) {
        return record;
      }
      return byKey.keySet().stream()
              .allMatch(key -> key == record.key() || key == Provenance.NO_KEY)
          ? record.judged(record.clock(), KeyRole.NONE)
          : record.as(Kind.ROW_DELETED);
    }

    Keyed keyOf(Note note) {
      return byKey.computeIfAbsent(note.provenance().key(), _ -> new Keyed());
    }

    void add(Note note) {
      at(note.time()).add(note);
      Keyed key = keyOf(note);
      key.rivals.add(note);
      if (note.provenance().role().mayNameRow()) {
        key.undoing.add(note);
      }
      if (note.provenance().kind() == Kind.ROW) {
        key.standing.merge(note.time(), note, (held, _) -> note.precedes(held) ? held : note);
      } else if (note.provenance().role() != KeyRole.ROW) {
        // These are gone whatever the key means.
        key.standing.headMap(note.time(), true).values().removeIf(held -> held.precedes(note));
      }
    }
  }

  private final NotedWrite write;
  private final RowBatch rows;
  private final Scans scans;

  ViewAppender(NotedWrite write, Scans scans) {
    this.write = write;
    this.scans = scans;
    rows = write.rows;
  }

  /**
   * @param isReplay only then did level 4 ask whether the shard had later records
   */
  void stream(boolean isJudged, boolean isReplay) {
    Map<EntityKey, History> histories = isJudged ? histories() : Map.of();
    for (int row = 0; row < rows.size(); row++) {
      if (!(rows.provenance(row) instanceof Provenance given)) {
        write.stored.add(rows, row);
        if (isJudged) {
          write.endNote(Companion.DOUBTED, row, rows.eventTime(row));
        }
        continue;
      }
      Provenance record = given;
      if (isJudged) {
        History history = requireNonNull(histories.get(rows.entity(row)));
        record = history.withItsReach(given);
        apply(row, write.noteOf(row, record), history);
      } else if (!isReplay
          || scans.notes(rows.entity(row), instantOf(row), write.acceptedAt).stream()
              .noneMatch(note -> note.covers(given))) {
        write.stored.add(rows, row, record.link());
      }
      Companion kind = record.isDeletion() ? Companion.DELETIONS : Companion.RECORDS;
      write.note(kind, row, rows.eventTime(row), record.cells());
    }
  }

  private void apply(int row, Note note, History history) {
    Verdict verdict = history.at(note.time()).judge(note);
    if (verdict != Verdict.OVERTAKEN) {
      write.stored.add(rows, row, note.provenance().link());
    }
    if (verdict == Verdict.IN_DOUBT) {
      write.doubt(row, note.time());
    } else if (verdict == Verdict.NEWEST
        && write.has(Companion.DOUBTED)
        && !history.at(note.time()).isEmpty()) {
      write.endNote(Companion.DOUBTED, row, note.time());
    }
    Keyed key = history.keyOf(note);
    boolean isLastOfKey = key.rivals.judge(note) == Verdict.NEWEST;
    history.add(note);
    if (note.provenance().role().mayNameRow()) {
      for (Note version : List.copyOf(key.standing.tailMap(note.time(), false).values())) {
        undo(row, version, note, history);
      }
    }
    for (Note other : isLastOfKey ? List.<Note>of() : key.undoing) {
      if (other.time() < note.time() && note.equals(key.standing.get(note.time()))) {
        undo(row, note, other, history);
      }
    }
  }

  /** Settles a version against a record under its key that is dated earlier. */
  private void undo(int row, Note version, Note record, History history) {
    long time = version.time();
    if (record.precedes(version) || history.at(time).haveReplaced(version)) {
      return;
    }
    if (record.provenance().role() == KeyRole.ROW && version.precedes(record)) {
      Provenance retraction = record.provenance().as(Kind.RETRACTION);
      write.stored.add(write.retraction(row, time).availableAt(retraction.link()));
      write.note(Companion.RECORDS, row, time, retraction.cells());
    } else {
      write.doubt(row, time);
    }
    history.keyOf(version).standing.remove(time);
  }

  private Map<EntityKey, History> histories() {
    Map<EntityKey, TimeRange> spans = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      boolean mayMove =
          rows.provenance(row) instanceof Provenance record && record.role().mayNameRow();
      spans.merge(
          rows.entity(row),
          mayMove ? TimeRange.ALL : instantOf(row),
          (a, b) -> new TimeRange(Math.min(a.from(), b.from()), Math.max(a.to(), b.to())));
    }
    Map<EntityKey, History> histories = new HashMap<>();
    spans.forEach((entity, span) -> histories.put(entity, historyOf(entity, span)));
    return histories;
  }

  private History historyOf(EntityKey entity, TimeRange span) {
    History history = new History();
    TimeRange upToSpan = new TimeRange(Times.BEGINNING, span.to());
    List<Note> notes =
        new ArrayList<>(scans.notes(Companion.RECORDS, entity, span, write.acceptedAt));
    notes.addAll(scans.notes(Companion.DELETIONS, entity, upToSpan, write.acceptedAt));
    // Copies find them in different orders, and must decide alike.
    notes.sort(
        Comparator.comparingLong(Note::acceptedAt)
            .thenComparing(Note::provenance, Provenance.BY_PARTITION));
    Map<Boolean, List<Note>> byRetraction =
        notes.stream()
            .collect(
                Collectors.partitioningBy(note -> note.provenance().kind() == Kind.RETRACTION));
    requireNonNull(byRetraction.get(false)).forEach(history::add);
    for (Note retraction : requireNonNull(byRetraction.get(true))) {
      history
          .keyOf(retraction)
          .standing
          .computeIfPresent(
              retraction.time(), (_, held) -> held.precedes(retraction) ? null : held);
    }
    return history;
  }

  private TimeRange instantOf(int row) {
    return new TimeRange(rows.eventTime(row), rows.eventTime(row) + 1);
  }
}
