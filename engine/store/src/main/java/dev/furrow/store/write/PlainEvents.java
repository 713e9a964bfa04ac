package dev.furrow.store.write;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Postmark;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.ProvenanceColumn;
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
import dev.furrow.store.memory.MemoryBudget;
import dev.furrow.store.read.RecentVersions;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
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
  private final MemoryBudget budget;
  private final Health health;

  PlainEvents(Tables tables, Appender appender, MemoryBudget budget, Health health) {
    this.budget = budget;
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
    ProvenanceColumn records = rows.provenances();
    BitSet plain = records == null ? null : records.rowsWith(Provenance::isOfPlainSource);
    if (records == null || plain == null || plain.isEmpty()) {
      return rows;
    }
    BitSet contested = contested(table, entry, records, plain, acceptedAt);
    if (contested.isEmpty()) {
      return postmarked(rows, acceptedAt);
    }
    Map<Place, Map<RowId, Event>> events = new HashMap<>();
    for (int row = contested.nextSetBit(0); row >= 0; row = contested.nextSetBit(row + 1)) {
      events
          .computeIfAbsent(new Place(rows.entity(row), rows.eventTime(row)), _ -> new HashMap<>(2))
          .computeIfAbsent(RowId.of(rows, row), _ -> new Event());
    }
    long from = Times.NEVER;
    for (int row = plain.nextSetBit(0); row >= 0; row = plain.nextSetBit(row + 1)) {
      from = Math.min(from, rivalsAcceptedFrom(records, row, acceptedAt));
    }
    NotedWrite write = new NotedWrite(table, health, rows, acceptedAt);
    recall(write, events, from);
    RowBatch kept = judge(write, events);
    write.appendTo(tables, appender);
    return postmarked(kept, acceptedAt);
  }

  void close() {
    routings.values().forEach(Routing::dropPlaces);
  }

  /** Those of the plain rows that need a look-up. */
  private BitSet contested(
      StoreTable table, ShardWrite entry, ProvenanceColumn records, BitSet plain, long now) {
    RowBatch rows = entry.rows();
    Routing routing = routings.computeIfAbsent(table.id(), _ -> new Routing(table, budget, health));
    BitSet contested = routing.admit(entry, records, plain, now);
    if (!contested.isEmpty()) {
      keepRivalled(contested, rows, records, new RecentVersions(table, health, now), now);
    }
    contested.or(records.rowsWith(Provenance::isOutOfTurn));
    // A posted row comes after whatever the shard has had.
    for (int row = contested.nextSetBit(0); row >= 0; row = contested.nextSetBit(row + 1)) {
      contested.set(row, records.partition(row) >= 0);
    }
    contested.or(mayBlank(table, rows, records.rowsWith(Provenance::isPartial), now));
    Part[] doubts = table.companion(Companion.DOUBTED).parts();
    for (int row = 0; doubts.length > 0 && row < rows.size(); row++) {
      if (overlap(doubts, rows.eventTime(row))) {
        contested.set(row);
      }
    }
    contested.and(plain);
    return contested;
  }

  /** Those of the partial rows whose entity has another row at their time. Few are corrections. */
  private BitSet mayBlank(StoreTable table, RowBatch rows, BitSet partial, long now) {
    if (partial.isEmpty()) {
      return partial;
    }
    BitSet found = SharedPlaces.repeated(rows);
    found.and(partial);
    RecentVersions recent = new RecentVersions(table, health, now);
    partial.stream()
        .forEach(
            row ->
                recent.visit(
                    rows.entity(row),
                    new TimeRange(rows.eventTime(row), rows.eventTime(row) + 1),
                    now - LONGEST_SAY,
                    (_, _) -> found.set(row)));
    return found;
  }

  /**
   * Clears the rows whose entity and time have had only earlier records of their own partition.
   * Those are nearly all, even of a backlog, and judging one costs several times as much.
   */
  private static void keepRivalled(
      BitSet contested, RowBatch rows, ProvenanceColumn records, RecentVersions recent, long now) {
    BitSet unordered = SharedPlaces.outOfOrder(rows, contested);
    for (int row = contested.nextSetBit(0); row >= 0; row = contested.nextSetBit(row + 1)) {
      int partition = records.partition(row);
      if (unordered.get(row)) {
        continue;
      }
      int own = row;
      contested.clear(row);
      recent.visit(
          rows.entity(row),
          new TimeRange(rows.eventTime(row), rows.eventTime(row) + 1),
          rivalsAcceptedFrom(records, row, now),
          (stored, at) -> {
            if (postmarkOf(stored, at) instanceof Postmark mark && mark.partition() != partition) {
              contested.set(own);
            }
          });
    }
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
    long hashBits = 0;
    for (Place place : events.keySet()) {
      hashBits |= 1L << (place.entity().hash() + place.time());
    }
    BitSet overtaken = new BitSet();
    for (int row = 0; row < rows.size(); row++) {
      if ((hashBits >>> (rows.entityHash(row) + rows.eventTime(row)) & 1) == 0) {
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

  private static RowBatch postmarked(RowBatch rows, long acceptedAt) {
    if (!(rows.provenances() instanceof ProvenanceColumn records)) {
      return rows;
    }
    BitSet plain = records.rowsWith(Provenance::isOfPlainSource);
    BitSet trusted = records.rowsWith(record -> record.clock() == Provenance.Clock.TRUSTED);
    long[] cells = new long[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      cells[row] =
          plain.get(row)
              ? Postmark.cellOf(
                  records.partition(row), records.writtenAt(row), trusted.get(row), acceptedAt)
              : Times.NEVER;
    }
    BitSet others = records.rowsWith(record -> record.kind() != Provenance.Kind.EVENT);
    return rows.with(cells, others.isEmpty() ? null : records.of(others));
  }

  private static @Nullable Provenance recordOf(RowBatch rows, int row) {
    return rows.provenance(row) instanceof Provenance record && record.isOfPlainSource()
        ? record
        : null;
  }

  /** Whatever was accepted earlier precedes the record. */
  static long rivalsAcceptedFrom(Provenance record, long now) {
    return rivalsAcceptedFrom(record.partition(), record.writtenAt(), now);
  }

  static long rivalsAcceptedFrom(ProvenanceColumn records, int row, long now) {
    return rivalsAcceptedFrom(records.partition(row), records.writtenAt(row), now);
  }

  private static long rivalsAcceptedFrom(int partition, long writtenAt, long now) {
    return partition < 0 ? now : Math.min(writtenAt, now);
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
