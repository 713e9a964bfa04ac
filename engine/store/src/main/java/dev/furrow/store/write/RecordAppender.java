package dev.furrow.store.write;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Provenance.Kind;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.Note;
import dev.furrow.store.block.RowId;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.IdFinder;
import dev.furrow.store.read.IdFinder.Places;
import dev.furrow.store.read.MovedRows;
import dev.furrow.store.read.MovedRows.Move;
import dev.furrow.store.read.Scans;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.Table;
import dev.furrow.store.table.Tables;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores one write's rows that have a {@link Provenance}, with a note for each in a {@link
 * Companion}.
 *
 * <p>A change feed's event first retracts its id at every other time, so that no read, summary or
 * checkpoint needs to know of change feeds. No streamed row beats a batch, so each move is noted
 * too, for {@link MovedRows}.
 */
final class RecordAppender {
  private static final List<FieldType> NOTE = Collections.nCopies(Provenance.CELLS, FieldType.LONG);

  private final Tables tables;
  private final Appender appender;
  private final Table table;
  private final RowBatch rows;
  private final Health health;
  private final IdFinder finder;
  private final Map<Companion, RowBatch.Builder> notes = new EnumMap<>(Companion.class);

  RecordAppender(
      Tables tables,
      Appender appender,
      Table table,
      RowBatch rows,
      Health health,
      LongUnaryOperator publishedAt,
      long now) {
    this.tables = tables;
    this.appender = appender;
    this.table = table;
    this.rows = rows;
    this.health = health;
    finder = new IdFinder(health, publishedAt, now);
  }

  /**
   * @param isReplay whether the shard may have later records already. The rows are in their order.
   */
  void stream(boolean isReplay, long acceptedAt) {
    Map<EntityKey, Map<RowId, Places>> places = new HashMap<>();
    Map<EntityKey, Map<RowId, List<Note>>> known = new HashMap<>();
    idsOf(row -> rows.provenance(row) instanceof Provenance one && one.kind() == Kind.CHANGE)
        .forEach(
            (entity, ids) -> {
              places.put(entity, finder.places(table, entity, ids));
              known.put(entity, isReplay ? changes(entity, ids) : Map.of());
            });
    RowBatch.Builder stored = RowBatch.Builder.like(rows);
    for (int row = 0; row < rows.size(); row++) {
      Provenance record = rows.provenance(row);
      if (record == null) {
        stored.add(rows, row);
      } else if (record.kind() == Kind.CHANGE) {
        EntityKey entity = rows.entity(row);
        RowId id = RowId.of(rows, row);
        if (!isOvertaken(record, requireNonNull(known.get(entity)).getOrDefault(id, List.of()))) {
          replace(row, requireNonNull(requireNonNull(places.get(entity)).get(id)), stored);
        }
        note(Companion.CHANGES, row, record);
      } else {
        if (!isReplay || !isOvertaken(record, notesAtTimeOf(row, acceptedAt))) {
          stored.add(rows, row, record.link());
        }
        note(record.isDeletion() ? Companion.DELETIONS : Companion.RECORDS, row, record);
      }
    }
    if (stored.size() > 0) {
      appender.append(table, LoadState.STREAMED, stored.build(), acceptedAt);
    }
    appendNotes(acceptedAt);
  }

  /** Notes those of a load's rows that the change feed has moved already. */
  void checkStaged(long acceptedAt) {
    Map<EntityKey, Map<RowId, List<Note>>> known = new HashMap<>();
    Map<EntityKey, Map<RowId, Places>> places = new HashMap<>();
    idsOf(_ -> true).forEach((entity, ids) -> known.put(entity, changes(entity, ids)));
    for (int row = 0; row < rows.size(); row++) {
      EntityKey entity = rows.entity(row);
      RowId id = RowId.of(rows, row);
      long time = rows.eventTime(row);
      Map<RowId, List<Note>> changes = requireNonNull(known.get(entity));
      if (changes.getOrDefault(id, List.of()).stream().anyMatch(note -> note.time() != time)) {
        Map<RowId, Places> byId =
            places.computeIfAbsent(entity, _ -> finder.places(table, entity, changes.keySet()));
        if (!requireNonNull(byId.get(id)).streamed().contains(time)) {
          noteMove(row, time, Move.FROM);
        }
      }
    }
    appendNotes(acceptedAt);
  }

  private void replace(int row, Places places, RowBatch.Builder stored) {
    long time = rows.eventTime(row);
    boolean isMove =
        Stream.concat(places.streamed().stream(), places.published().stream())
            .anyMatch(other -> other != time);
    for (long other : places.streamed()) {
      if (other != time) {
        stored.add(identity(row, other, rows.fieldCount()).retract());
        noteMove(row, other, null);
      }
    }
    stored.add(rows, row);
    if (isMove && !rows.isRetraction(row)) {
      noteMove(row, time, Move.TO);
    } else if (isMove
        || (rows.isRetraction(row)
            && (table.has(Companion.MOVED) || notes.containsKey(Companion.MOVED)))
        || (places.streamed().isEmpty() && places.batched().contains(time))) {
      noteMove(row, time, null);
    }
    for (long other : places.batched()) {
      if (other != time) {
        noteMove(row, other, Move.FROM);
      }
    }
    places.streamed().clear();
    if (!rows.isRetraction(row)) {
      places.streamed().add(time);
    }
  }

  /**
   * @param move null to end any earlier note
   */
  private void noteMove(int row, long time, @Nullable Move move) {
    Row note = identity(row, time, 1);
    builder(Companion.MOVED).add(move == null ? note.retract() : note.set(0, move.cell));
  }

  private static boolean isOvertaken(Provenance record, List<Note> ofItsRow) {
    return ofItsRow.stream().anyMatch(note -> note.covers(record));
  }

  private List<Note> notesAtTimeOf(int row, long acceptedAt) {
    TimeRange instant = new TimeRange(rows.eventTime(row), rows.eventTime(row) + 1);
    return new Scans(table, health).notes(rows.entity(row), instant, acceptedAt);
  }

  private Map<RowId, List<Note>> changes(EntityKey entity, Set<RowId> ids) {
    return finder.notes(table.companion(Companion.CHANGES), entity, ids).stream()
        .collect(Collectors.groupingBy(Note::id));
  }

  private Map<EntityKey, Set<RowId>> idsOf(IntPredicate wanted) {
    Map<EntityKey, Set<RowId>> ids = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      if (wanted.test(row)) {
        ids.computeIfAbsent(rows.entity(row), _ -> new HashSet<>()).add(RowId.of(rows, row));
      }
    }
    return ids;
  }

  private void note(Companion kind, int row, Provenance record) {
    Row note = identity(row, rows.eventTime(row), Provenance.CELLS);
    long[] cells = record.cells();
    for (int cell = 0; cell < cells.length; cell++) {
      note.set(cell, cells[cell]);
    }
    builder(kind).add(note);
  }

  private Row identity(int row, long time, int fields) {
    Row copy = new Row(fields).entity(rows.entity(row)).time(time);
    return rows.hasTextId(row) ? copy.id(rows.idText(row)) : copy.id(rows.numericId(row));
  }

  private RowBatch.Builder builder(Companion kind) {
    return notes.computeIfAbsent(
        kind, _ -> new RowBatch.Builder(kind == Companion.MOVED ? List.of(FieldType.LONG) : NOTE));
  }

  private void appendNotes(long acceptedAt) {
    notes.forEach(
        (kind, batch) ->
            appender.append(
                tables.getOrCreate(kind.idFor(table.id())),
                LoadState.STREAMED,
                batch.build(),
                acceptedAt));
  }
}
