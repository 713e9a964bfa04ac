package dev.furrow.core.rows;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.KeyField;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Says that a {@link KeyField} of an entity's rows at one event time has lost an erased key. It is
 * a row of a system table in that entity's shard, so all copies have it from the same instant on.
 * From then on reads see a null there, whether or not a purge has rewritten the file.
 *
 * @param erasedBy it is for the erasures up to this instant. {@link Times#BEGINNING} if the row
 *     arrived after the erasure, and was stored without the key.
 * @param storedBy and for the rows that were accepted, or staged, by this one. For a stored note
 *     that is its own acceptance, since a mirror may have copied the row during the search.
 * @param seenFrom no read as of an earlier instant has seen what it takes
 */
public record NulledKey(
    int tableId,
    KeyField field,
    @Micros long eventTime,
    @Micros long erasedBy,
    @Micros long storedBy,
    long seenFrom) {

  // The places of the fields.
  public static final int TABLE = 0;
  public static final int FIELD = 1;
  public static final int FIELD_TYPE = 2;
  public static final int ENTITY_TYPE = 3;
  public static final int ERASED_BY = 4;
  public static final int SEEN_FROM = 5;

  public static final TableSchema SCHEMA =
      TableSchema.source(
          TableSchema.NULLED_KEYS_ID,
          "(nulled keys)",
          "entity",
          List.of(
              new Field("table", FieldType.LONG),
              new Field("field", FieldType.LONG),
              new Field("field_type", FieldType.STRING),
              new Field("entity_type", FieldType.STRING),
              new Field("erased_by", FieldType.LONG),
              new Field("seen_from", FieldType.LONG)));

  /** Whether reads may have seen the key there. */
  public boolean changesStoredRows() {
    return erasedBy != Times.BEGINNING;
  }

  /** The one rule of which values go, given one version of a row at its event time. */
  public boolean takes(ErasedKeys keys, @Nullable Object value, long storedAt) {
    // A mirror's view may store an old version once more, after the search that led to this note.
    return (storedAt <= storedBy || (changesStoredRows() && eventTime <= erasedBy))
        && ErasedRows.covers(field.erasedAt(keys, value, erasedBy), eventTime, storedAt);
  }

  public NulledKey of(KeyField other) {
    return new NulledKey(tableId, other, eventTime, erasedBy, storedBy, seenFrom);
  }

  /** Its id is new, since a note that replaced another would change what earlier instants see. */
  public Row toRow(EntityKey entity) {
    return new Row(SCHEMA.fields().size())
        .entity(entity)
        .time(eventTime)
        .id(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE))
        .set(TABLE, tableId)
        .set(FIELD, field.index())
        .setString(FIELD_TYPE, field.type().toString())
        .setString(ENTITY_TYPE, field.entityType())
        .set(ERASED_BY, erasedBy)
        .set(SEEN_FROM, seenFrom);
  }
}
