package dev.furrow.store.write;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Postmark;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.Note;
import dev.furrow.store.Rivals;
import dev.furrow.store.Rivals.Verdict;
import dev.furrow.store.Rounds;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.RowId;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.RecentVersions;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Judges a plain source's records against their {@link Rivals}. They are too many to be noted, so
 * each row keeps a {@link Postmark}.
 */
final class PlainEvents {
  /** Two days. A feed may have only partial rows, and not all can wait for the archive. */
  private static final long LONGEST_SAY = 8 * Rounds.LENGTH;

  private record Place(EntityKey entity, long time) {
    TimeRange instant() {
      return new TimeRange(time, time + 1);
    }
  }

  /** What the shard has had of one event. */
  private static final class Event {
    /** The last of each partition. */
    final Map<Integer, Postmark> stored = new TreeMap<>();

    final Rivals ofWrite = new Rivals();
    boolean isInDoubt;
    @Nullable Integer lastRow;

    Verdict judge(Note note) {
      Rivals rivals = rivalsOf(note, stored.values());
      rivals.addAll(ofWrite);
      ofWrite.add(note);
      return rivals.judge(note);
    }
  }

  /** Copies find an instant's versions in different orders, so the least delay counts. */
  private static final Comparator<Postmark> AS_ACCEPTED =
      Comparator.comparingLong(Postmark::acceptedAt).thenComparingLong(mark -> -mark.cell());

  private final Map<Integer, Routing> routings = new HashMap<>();
  private final Tables tables;
  private final Appender appender;
  private final Health health;

  PlainEvents(Tables tables, Appender appender, Health health) {
    this.tables = tables;
    this.appender = appender;
    this.health = health;
  }

  /**
   * Notes a write's doubts, and returns the rows that are not overtaken. Only deletions keep their
   * provenance. Any other table's rows pass as they are.
   */
  RowBatch settle(StoreTable table, ShardWrite entry, long acceptedAt) {
    RowBatch rows = entry.rows();
    if (!hasRecords(rows)) {
      return rows;
    }
    Routing routing = routings.computeIfAbsent(table.id(), _ -> new Routing(table));
    long bytesBefore = routing.bytes();
    routing.admit(entry, acceptedAt);
    Part[] doubts = table.companion(Companion.DOUBTED).parts();
    Map<Place, Map<RowId, Event>> events = new HashMap<>();
    long from = Times.NEVER;
    for (int row = 0; row < rows.size(); row++) {
      if (recordOf(rows, row) instanceof Provenance record) {
        long rivalsFrom = rivalsAcceptedFrom(record, acceptedAt);
        from = Math.min(from, rivalsFrom);
        if ((routing.mayHaveRivals(rows, row, rivalsFrom) && !record.isPosted())
            || record.isOutOfTurn()
            || record.isPartial()
            || overlap(doubts, rows.eventTime(row))) {
          events
              .computeIfAbsent(
                  new Place(rows.entity(row), rows.eventTime(row)), _ -> new HashMap<>(2))
              .computeIfAbsent(RowId.of(rows, row), _ -> new Event());
        }
      }
    }
    appender.chargeLookUps(routing.bytes() - bytesBefore);
    if (events.isEmpty()) {
      return postmarked(rows, acceptedAt);
    }
    NotedWrite write = new NotedWrite(table, health, rows, acceptedAt);
    recall(write, events, from);
    RowBatch kept = judge(write, events);
    write.appendTo(tables, appender);
    return postmarked(kept, acceptedAt);
  }

  private void recall(NotedWrite write, Map<Place, Map<RowId, Event>> events, long acceptedFrom) {
    var doubts =
        new RecentVersions(write.table.companion(Companion.DOUBTED), health, write.acceptedAt);
    events.forEach(
        (place, byId) -> {
          write.recent.visit(
              place.entity(),
              place.instant(),
              acceptedFrom,
              (stored, row) -> {
                if (postmarkOf(stored, row) instanceof Postmark mark
                    && byId.get(RowId.of(stored, row)) instanceof Event event) {
                  event.stored.merge(mark.partition(), mark, BinaryOperator.maxBy(AS_ACCEPTED));
                }
              });
          // To end a doubt once more does no harm.
          doubts.visit(
              place.entity(),
              place.instant(),
              Times.BEGINNING,
              (notes, row) -> {
                if (byId.get(RowId.of(notes, row)) instanceof Event event) {
                  event.isInDoubt = true;
                }
              });
        });
  }

  private static RowBatch judge(NotedWrite write, Map<Place, Map<RowId, Event>> events) {
    RowBatch rows = write.rows;
    LongSet times = new LongOpenHashSet();
    events.keySet().forEach(place -> times.add(place.time()));
    BitSet overtaken = new BitSet();
    for (int row = 0; row < rows.size(); row++) {
      if (!times.contains(rows.eventTime(row))) {
        continue;
      }
      Place place = new Place(rows.entity(row), rows.eventTime(row));
      if (recordOf(rows, row) instanceof Provenance record
          && events.getOrDefault(place, Map.of()).get(RowId.of(rows, row)) instanceof Event event) {
        long from = rivalsAcceptedFrom(record, write.acceptedAt);
        Verdict verdict = event.judge(write.noteOf(row, record));
        if (verdict == Verdict.NEWEST
            && write.blanks(row, event.lastRow, write.acceptedAt - LONGEST_SAY)) {
          write.doubt(row, place.time());
          event.isInDoubt = true;
        } else if (verdict == Verdict.NEWEST && event.isInDoubt && !record.isPartial()) {
          write.endNote(Companion.DOUBTED, row, place.time());
          event.isInDoubt = false;
        } else if (verdict != Verdict.NEWEST && !write.repeats(row, event.lastRow, from)) {
          if (verdict == Verdict.OVERTAKEN) {
            overtaken.set(row);
            continue;
          }
          write.doubt(row, place.time());
          event.isInDoubt = true;
        }
        event.lastRow = row;
      }
    }
    if (overtaken.isEmpty()) {
      return rows;
    }
    RowBatch.Builder kept = new RowBatch.Builder(rows.types(), rows.size());
    for (int row = overtaken.nextClearBit(0); row < rows.size(); ) {
      kept.add(rows, row);
      row = overtaken.nextClearBit(row + 1);
    }
    return kept.build();
  }

  private static boolean hasRecords(RowBatch rows) {
    for (int row = 0; rows.hasProvenances() && row < rows.size(); row++) {
      if (recordOf(rows, row) != null) {
        return true;
      }
    }
    return false;
  }

  private static RowBatch postmarked(RowBatch rows, long acceptedAt) {
    long[] cells = new long[rows.size()];
    @Nullable Provenance[] others = null;
    for (int row = 0; row < rows.size(); row++) {
      cells[row] =
          recordOf(rows, row) instanceof Provenance plain
              ? Postmark.cellOf(plain, acceptedAt)
              : Times.NEVER;
      if (rows.provenance(row) instanceof Provenance record
          && record.kind() != Provenance.Kind.EVENT) {
        others = others == null ? new Provenance[rows.size()] : others;
        others[row] = record;
      }
    }
    return rows.with(cells, others);
  }

  private static @Nullable Provenance recordOf(RowBatch rows, int row) {
    return rows.provenance(row) instanceof Provenance record && record.isOfPlainSource()
        ? record
        : null;
  }

  /** Whatever was accepted earlier precedes the record. */
  static long rivalsAcceptedFrom(Provenance record, long now) {
    return record.isPosted() ? now : Math.min(record.writtenAt(), now);
  }

  static @Nullable Postmark postmarkOf(Columns stored, int row) {
    return stored.isPresent(Columns.AVAILABLE, row)
        ? new Postmark(stored.cell(Columns.AVAILABLE, row), stored.cell(Columns.ACCEPTED, row))
        : null;
  }

  static Rivals rivalsOf(Note note, Collection<Postmark> marks) {
    long from = rivalsAcceptedFrom(note.provenance(), note.acceptedAt());
    Rivals rivals = new Rivals();
    // Each partition's first stays, since a postmark has no offset.
    marks.stream()
        .filter(mark -> mark.acceptedAt() >= from)
        .sorted(AS_ACCEPTED.reversed())
        .map(
            mark ->
                new Note(
                    note.time(),
                    note.id(),
                    mark.acceptedAt(),
                    mark.nearest(note.provenance(), false)))
        .forEach(rivals::add);
    return rivals;
  }

  private static boolean overlap(Part[] parts, long time) {
    for (Part part : parts) {
      if (part.overlaps(time, time + 1)) {
        return true;
      }
    }
    return false;
  }
}
