package dev.furrow.core.rows;

import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.KeyField;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A write without the erased keys that its rows name, for rows dated up to the erasure.
 *
 * @param notes the {@link NulledKey}s, which must be stored first, or a value would lack its mark
 */
public record NulledOnArrival(ShardWrite notes, ShardWrite rest) {
  /**
   * Null if it names none.
   *
   * @param loadBegunAt {@link Times#NEVER} for streamed rows. Later erasures leave a load's ids, or
   *     a chunk that is sent again would count twice.
   */
  public static @Nullable NulledOnArrival of(
      ShardWrite write, List<KeyField> fields, ErasedRows erased, long loadBegunAt) {
    RowBatch rows = write.rows();
    RowBatch.Builder notes = null;
    for (KeyField field : fields) {
      BitSet named = namingErased(rows, field, erased, field.isId() ? loadBegunAt : Times.NEVER);
      if (named.isEmpty()) {
        continue;
      }
      notes = notes == null ? RowBatch.builder(NulledKey.SCHEMA) : notes;
      for (int row = named.nextSetBit(0); row >= 0; row = named.nextSetBit(row + 1)) {
        note(notes, write.tableId(), field, rows.entity(row), rows.eventTime(row), erased);
      }
      rows =
          field.isId()
              ? without(rows, named, write.loadId())
              : rows.withNulls(field.index(), named);
    }
    return notes == null
        ? null
        : new NulledOnArrival(
            ShardWrite.streamed(TableSchema.NULLED_KEYS_ID, notes.build(), List.of()),
            write.with(new ErasedChanges(rows, write.sealedChanges())));
  }

  /**
   * Does the same for a row that is dated after an erasure, but was sent before it. A shard can't
   * tell that, so whoever read the record must. Returns false if the whole row goes.
   *
   * @param cameBefore whether the record was sent before the erasure at an instant
   * @param store returns once the notes are stored
   */
  public static boolean siftDatedAhead(
      Row row,
      int tableId,
      List<KeyField> fields,
      ErasedRows erased,
      LongPredicate cameBefore,
      Consumer<ShardWrite> store) {
    if (fields.isEmpty() || !cameBefore.test(erased.keys().newestAt())) {
      return true;
    }
    boolean stays = true;
    for (KeyField field : fields) {
      long erasedAt = field.erasedAt(erased.keys(), valueOf(row, field), Times.NEVER);
      if (erasedAt != Times.BEGINNING && row.eventTime > erasedAt && cameBefore.test(erasedAt)) {
        RowBatch.Builder notes = RowBatch.builder(NulledKey.SCHEMA);
        note(notes, tableId, field, row.entityKey(), row.eventTime, erased);
        store.accept(ShardWrite.streamed(TableSchema.NULLED_KEYS_ID, notes.build(), List.of()));
        if (field.isId()) {
          stays = false;
        } else {
          row.present[field.index()] = false;
        }
      }
    }
    return stays;
  }

  private static @Nullable Object valueOf(Row row, KeyField field) {
    if (field.isId()) {
      return field.index() == KeyField.ID || row.stamp != null ? row.idText() : null;
    }
    int index = field.index();
    if (index >= row.present.length || !row.present[index]) {
      return null;
    }
    return field.type().numeric() ? row.values[index] : row.texts[index].toString();
  }

  private static void note(
      RowBatch.Builder notes,
      int tableId,
      KeyField field,
      EntityKey entity,
      long time,
      ErasedRows erased) {
    // A note would keep the key of a row that goes with its own entity.
    if (!ErasedRows.covers(erased.erasedAt(entity, Times.NEVER), time, Times.NEVER)) {
      var note = new NulledKey(tableId, field, time, Times.BEGINNING, Times.BEGINNING, Times.NEVER);
      notes.add(note.toRow(entity));
    }
  }

  /** A load is published only with as many identities as were sent, so it gets retractions. */
  private static RowBatch without(RowBatch rows, BitSet named, long loadId) {
    RowBatch.Builder kept = new RowBatch.Builder(rows.types());
    for (int row = 0; row < rows.size(); row++) {
      if (!named.get(row)) {
        kept.add(rows, row);
      } else if (loadId != LoadState.STREAMED) {
        long digest = EntityKey.of(loadId + "/" + ErasedChanges.hashOfId(rows.idText(row))).hash();
        Row blank = new Row(rows.fieldCount()).entity(rows.entity(row)).time(rows.eventTime(row));
        kept.add(
            blank
                .id(Entities.ERASED + Long.toHexString(digest))
                .availableAt(rows.availableAt(row))
                .retract());
      }
    }
    return kept.size() == 0 ? RowBatch.EMPTY : kept.build();
  }

  private static BitSet namingErased(RowBatch rows, KeyField field, ErasedRows erased, long asOf) {
    BitSet named = new BitSet();
    int index = field.index();
    for (int row = 0; row < rows.size(); row++) {
      long time = rows.eventTime(row);
      if (time <= erased.keys().newestAt() && hasValue(rows, field, row)) {
        Object value =
            field.isId()
                ? rows.idText(row)
                : rows.columns[index].textual
                    ? rows.texts(index).string(row)
                    : rows.value(index, row);
        long erasedAt = field.erasedAt(erased.keys(), value, asOf);
        named.set(row, ErasedRows.covers(erasedAt, time, Times.NEVER));
      }
    }
    return named;
  }

  /** A view's rows have ids only as a mirror's changes. */
  private static boolean hasValue(RowBatch rows, KeyField field, int row) {
    return switch (field.index()) {
      case KeyField.ID -> true;
      case KeyField.VIEW_ID ->
          rows.hasStamps()
              && !rows.stamp(row).isOfWholeTable()
              && rows.stamp(row).kind() != ChangeStamp.Kind.SWEEP;
      default -> !rows.isNull(field.index(), row);
    };
  }
}
