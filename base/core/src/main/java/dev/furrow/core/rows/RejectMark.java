package dev.furrow.core.rows;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says that an entity lacks a row, because its record was rejected. It is a row of a system table
 * in the entity's own shard, so it is replicated, backed up and read at an instant like any other.
 *
 * <p>The log entry that moves the offset past the record puts it. A replay or a discard retracts
 * it. A read passes over it once the row has been sent again.
 *
 * @param recordId tells the table's records apart
 * @param earliest the least event time that the record may affect
 * @param latest the greatest, which is also the mark's own event time
 * @param isDeletion whether the record may have been meant to delete rows
 * @param row the identity of the row, if that could be read
 * @param writtenAt as in the record's {@link Provenance}
 * @param acceptedAt {@link Times#NEVER} until it is stored
 * @param record null before level 5
 */
public record RejectMark(
    int tableId,
    EntityKey entity,
    long recordId,
    long earliest,
    long latest,
    boolean isDeletion,
    @Nullable Identity row,
    long writtenAt,
    long acceptedAt,
    @Nullable Provenance record) {

  /** A row's identity, with a hash in place of an id that is text. */
  public record Identity(long entityHash, long time, long id) {
    public static Identity of(Row row) {
      Row.Text text = row.textId;
      long id =
          text.length == 0 ? row.numericId : EntityKey.hash(text.bytes, text.offset, text.length);
      return new Identity(row.entityHash, row.eventTime, id);
    }
  }

  // The places of the fields.
  public static final int TABLE = 0;
  public static final int EARLIEST = 1;
  public static final int DELETION = 2;
  public static final int ROW_TIME = 3;
  public static final int ROW_ID = 4;
  public static final int WRITTEN_AT = 5;

  /** The first of the record's {@link Provenance#cells}. */
  public static final int RECORD = 6;

  public static final TableSchema SCHEMA =
      TableSchema.source(
          TableSchema.REJECT_MARKS_ID,
          "reject_marks",
          "entity",
          Stream.concat(
                  Stream.of("table", "earliest", "deletion", "row_time", "row_id", "written_at"),
                  IntStream.range(0, Provenance.CELLS).mapToObj(cell -> "record_" + cell))
              .map(name -> new Field(name, FieldType.LONG))
              .toList());

  /** The row that takes a mark away. */
  public static Row retraction(EntityKey entity, long latest, long recordId) {
    return place(entity, latest, recordId).retract();
  }

  /** Notes that its record came after an erasure, so that its shard keeps it. */
  public RejectMark sentAfter(long erasedAt) {
    long from = Math.max(writtenAt, erasedAt + 1);
    return record == null
        ? this
        : new RejectMark(
            tableId,
            entity,
            recordId,
            earliest,
            latest,
            isDeletion,
            row,
            from,
            acceptedAt,
            record.writtenFrom(from));
  }

  public Row toRow() {
    Row mark =
        place(entity, latest, recordId)
            .set(TABLE, tableId)
            .set(EARLIEST, earliest)
            .set(WRITTEN_AT, writtenAt)
            .set(DELETION, isDeletion ? 1 : 0);
    if (row != null) {
      mark.set(ROW_TIME, row.time()).set(ROW_ID, row.id());
    }
    long[] cells = record == null ? new long[0] : record.cells();
    for (int cell = 0; cell < cells.length; cell++) {
      mark.set(RECORD + cell, cells[cell]);
    }
    return mark;
  }

  private static Row place(EntityKey entity, long latest, long recordId) {
    return new Row(SCHEMA.fields().size()).entity(entity).time(latest).id(recordId);
  }
}
