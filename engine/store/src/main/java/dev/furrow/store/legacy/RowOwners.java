package dev.furrow.store.legacy;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.ErasedChanges;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Provenance.KeyRole;
import dev.furrow.core.rows.Provenance.Kind;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.Unlinkings;
import dev.furrow.store.Note;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.LongReads;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Keeps a flattened feed's {@link Companion#OWNERS} for one write, and turns its {@link Unlinkings}
 * into deletions. Where it can't be sure that two records are of one row, it notes a doubt.
 */
public final class RowOwners {
  /** An entity's last version of a row. */
  private record Holding(long time, long acceptedAt, Provenance record) {
    boolean precedes(Holding other) {
      return record.precedes(acceptedAt, other.record, other.acceptedAt);
    }

    Holding then(Holding next) {
      // A load may never be published, or be reverted, and the streamed row then counts.
      if (next.record.equals(LOADED) && !record.equals(LOADED) && !record.isDeletion()) {
        return this;
      }
      return next.precedes(this) && !precedes(next) ? this : next;
    }
  }

  private record Link(long handle, String entity) {}

  /** What a loaded row is noted with. */
  private static final Provenance LOADED = Provenance.POSTED_NOW.as(Kind.ROW);

  private final StoreTable table;
  private final LongReads scans;
  private final ShardWrite write;
  private final RowBatch rows;
  private final long acceptedAt;
  private final RowBatch.Builder resolved;
  private final RowBatch.Builder notes =
      new RowBatch.Builder(Collections.nCopies(Provenance.CELLS, FieldType.LONG));

  /** By entity, for the rows that this write unlinks. */
  private final Map<Long, Map<String, Holding>> holdings = new HashMap<>();

  private final Map<Link, Row> doubts = new LinkedHashMap<>();

  public RowOwners(StoreTable table, Health health, ShardWrite write, long acceptedAt) {
    this.table = table;
    this.write = write;
    this.acceptedAt = acceptedAt;
    scans = new LongReads(table, health);
    rows = write.rows();
    resolved = new RowBatch.Builder(rows.types());
  }

  public static boolean areNoted(StoreTable table, RowBatch rows) {
    return Unlinkings.areAmong(rows) || (rows.hasProvenances() && table.has(Companion.OWNERS));
  }

  public ShardWrite resolve() {
    for (int row = 0; row < rows.size(); row++) {
      if (Unlinkings.isOne(rows, row) && !recordOf(row).isPosted()) {
        holdings.computeIfAbsent(handleOf(row), this::recall);
      }
    }
    for (int row = 0; row < rows.size(); row++) {
      if (!Unlinkings.isOne(rows, row)) {
        keep(row);
      } else if (!recordOf(row).isPosted()) {
        unlink(row);
      }
    }
    RowBatch kept = resolved.size() == 0 ? RowBatch.EMPTY : resolved.build();
    return write.with(new ErasedChanges(kept, RowBatch.EMPTY));
  }

  /** Call it after the rows are appended, since they would end its doubts. */
  public void appendTo(Tables tables, BiConsumer<StoreTable, RowBatch> appender) {
    if (!table.has(Companion.OWNERS)) {
      // No purge takes this one, so the table outlives a restart.
      note(new Link(0, "" + Long.MIN_VALUE), 0, LOADED.as(Kind.ROW_DELETED));
    }
    RowBatch.Builder doubted = new RowBatch.Builder(List.of(FieldType.LONG));
    doubts.values().forEach(doubted::add);
    for (Companion kind : List.of(Companion.OWNERS, Companion.DOUBTED)) {
      RowBatch.Builder batch = kind == Companion.OWNERS ? notes : doubted;
      if (batch.size() > 0) {
        StoreTable target = tables.getOrCreate(kind.idFor(table.id()));
        appender.accept(target, batch.build());
      }
    }
  }

  private void keep(int row) {
    resolved.add(rows, row);
    if (rows.provenance(row) instanceof Provenance record
        && (record.kind() == Kind.CHANGE
            || (record.role().mayNameRow() && record.key() != Provenance.NO_KEY))) {
      Provenance live = write.loadId() == LoadState.STREAMED ? inOrder(record, row) : LOADED;
      Link link = new Link(handleOf(row), rows.entity(row).text());
      if (doubts.get(link) instanceof Row doubt
          && (record.isOfSource() || doubt.eventTime() == rows.eventTime(row))) {
        doubts.remove(link);
      }
      note(
          link,
          rows.eventTime(row),
          rows.isRetraction(row) && !live.equals(LOADED) ? live.as(Kind.ROW_DELETED) : live);
    }
  }

  /** One post's rows share an acceptance time, so their places in it stand in for offsets. */
  private static Provenance inOrder(Provenance record, int row) {
    return record.isPosted() ? record.at(row) : record;
  }

  private void unlink(int row) {
    Provenance record = recordOf(row);
    boolean isOfView = record.role().mayNameRow();
    long handle = handleOf(row);
    for (var each : new TreeMap<>(requireNonNull(holdings.get(handle))).entrySet()) {
      Holding held = each.getValue();
      if (held.record.isDeletion()
          || !Unlinkings.reaches(rows, row, held.time)
          || new Holding(0, acceptedAt, record).precedes(held)) {
        continue;
      }
      Link link = new Link(handle, each.getKey());
      // Ids may be unique only within an entity, and a topic may be keyed by the entity.
      boolean isSameRow =
          isOfView
              ? record.role() == KeyRole.ROW
              : (held.record.equals(LOADED)
                  || (record.key() != Provenance.NO_KEY && held.record.key() == record.key()));
      if (isSameRow) {
        Provenance change = record.as(isOfView ? Kind.ROW : Kind.CHANGE);
        resolved.add(place(ErasedChanges.deletion(change, rows.fieldCount()), link, held, row));
      } else {
        doubts.put(link, place(new Row(1).set(0, 0), link, held, row));
      }
      note(link, held.time, record.as(Kind.ROW_DELETED));
    }
  }

  private Row place(Row target, Link link, Holding held, int row) {
    target.entity(EntityKey.of(link.entity)).time(held.time);
    return rows.hasTextId(row) ? target.id(rows.idText(row)) : target.id(rows.numericId(row));
  }

  private void note(Link link, long time, Provenance record) {
    Row note = new Row(Provenance.CELLS).entity(EntityKey.of(link.handle)).time(time);
    long[] cells = record.cells();
    for (int cell = 0; cell < cells.length; cell++) {
      note.set(cell, cells[cell]);
    }
    notes.add(note.id(link.entity));
    if (holdings.get(link.handle) instanceof Map<String, Holding> byEntity) {
      byEntity.merge(link.entity, new Holding(time, acceptedAt, record), Holding::then);
    }
  }

  /** Copies purge and split at different moments, and must find the same. */
  private Map<String, Holding> recall(long handle) {
    Map<String, Holding> byEntity = new HashMap<>();
    List<Note> all = scans.notes(Companion.OWNERS, EntityKey.of(handle), TimeRange.ALL, acceptedAt);
    for (Note note : all.stream().sorted(Note.AS_ACCEPTED).toList()) {
      EntityKey entity = EntityKey.of(note.id().asText());
      long erasedAt = table.erased().erasedAt(entity, acceptedAt);
      if (table.hashes().contains(entity.hash())
          && !ErasedRows.covers(erasedAt, note.time(), note.acceptedAt())) {
        Holding held = new Holding(note.time(), note.acceptedAt(), note.provenance());
        byEntity.merge(entity.text(), held, Holding::then);
      }
    }
    return byEntity;
  }

  private long handleOf(int row) {
    Provenance record = recordOf(row);
    return record.role().mayNameRow() ? record.key() : ErasedChanges.hashOfId(rows.idText(row));
  }

  private Provenance recordOf(int row) {
    return requireNonNull(rows.provenance(row));
  }
}
