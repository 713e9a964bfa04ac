package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.rows.RowBatch;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a row, copied out of the store.
 *
 * @param id a {@code Long} or a {@code String}; 0 in a stored view
 * @param acceptedAt for a row of a load, when the load was published
 * @param loadId 0 if streamed
 * @param values by field index: null, a {@code String}, or a {@code Long} in the encoding of the
 *     field's type. Trailing fields may be left out.
 */
public record RowVersion(
    EntityKey entity,
    long eventTime,
    Object id,
    long acceptedAt,
    long loadId,
    boolean retraction,
    Standing standing,
    List<@Nullable Object> values)
    implements RowCells {

  /** How a version stands in the sight that it was read with. */
  public enum Standing {
    /** The winning version of its identity. It is visible unless it is a retraction. */
    CURRENT,
    /** Another version of its identity wins. */
    SUPERSEDED,
    /** A load owns its event time. */
    HIDDEN,
    /** Its load was reverted. */
    REVERTED
  }

  public RowVersion with(Standing other) {
    return new RowVersion(entity, eventTime, id, acceptedAt, loadId, retraction, other, values);
  }

  /** Without trailing nulls, of which two reads of one row may have different numbers. */
  public RowVersion trimmed() {
    int size = values.size();
    while (size > 0 && values.get(size - 1) == null) {
      size--;
    }
    return new RowVersion(
        entity, eventTime, id, acceptedAt, loadId, retraction, standing, values.subList(0, size));
  }

  /** Whether a row of its entity and id says anything else. */
  public boolean differsFrom(RowBatch rows, int row) {
    return eventTime != rows.eventTime(row)
        || retraction != rows.isRetraction(row)
        || IntStream.range(0, rows.fieldCount())
            .anyMatch(field -> !Objects.equals(value(field), asStored(rows, field, row)));
  }

  private static @Nullable Object asStored(RowBatch rows, int field, int row) {
    boolean isBits = !rows.isNull(field, row) && !rows.types().get(field).equals(FieldType.STRING);
    return isBits ? (Object) rows.value(field, row) : rows.boxed(field, row);
  }

  @Override
  public boolean isNull(int field) {
    return value(field) == null;
  }

  @Override
  public long bits(int field) {
    return (Long) Objects.requireNonNull(value(field));
  }

  @Override
  public String text(int field) {
    return (String) Objects.requireNonNull(value(field));
  }

  @Override
  public RowVersion copy() {
    return this;
  }

  /** A field's value, or null. */
  public @Nullable Object value(int field) {
    return field < values.size() ? values.get(field) : null;
  }
}
