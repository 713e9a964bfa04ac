package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.HashRange;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows that are to leave a store for good. No read may depend on them any more. */
@FunctionalInterface
public interface Removal {
  /** Null if the table loses nothing. The notes on a table's rows go by the same rule. */
  @Nullable Rule of(int tableId);

  /** Whether a table's rows may have the erased keys of other entities. */
  default boolean mayNameErased(int tableId) {
    return false;
  }

  /** What one table loses. */
  @FunctionalInterface
  interface Rule {
    /** Which of an entity's rows go; null if none does. */
    @Nullable Predicate<Row> of(EntityKey entity);

    /** What the entity's rows that stay lose. */
    default NulledKeys nulledKeys(EntityKey entity) {
      return NulledKeys.NONE;
    }

    /** The fields whose texts may have to be {@linkplain #mend mended}, in any entity's rows. */
    default List<Integer> mendedFields() {
      return List.of();
    }

    /** What takes the place of such a text; null if it stays. */
    default @Nullable String mend(String text, long eventTime) {
      return null;
    }

    /** No entity outside these loses a row, so other files are not read. */
    default List<HashRange> hashes() {
      return List.of(HashRange.ALL);
    }

    /** No row from this event time on goes. */
    default long before() {
      return Times.NEVER;
    }

    /** Whether every row of such a file goes, so that it need not be read. */
    default boolean takesAll(long maxTime, long maxAccepted, long[] loadIds) {
      return false;
    }
  }

  /** One version of a row. It is valid only during a test. */
  interface Row {
    long eventTime();

    /** For a row of a load, when it was staged. */
    long acceptedAt();

    long loadId();

    /** A {@code Long} or a {@code String}. */
    Object id();

    /** As in a {@link RowVersion}. */
    @Nullable Object value(int field);

    /** A copy of its first so many fields, as if it were current. */
    default RowVersion copy(EntityKey entity, int fields) {
      List<@Nullable Object> values = new ArrayList<>();
      for (int field = 0; field < fields; field++) {
        values.add(value(field));
      }
      return new RowVersion(
          entity,
          eventTime(),
          id(),
          acceptedAt(),
          loadId(),
          false,
          RowVersion.Standing.CURRENT,
          values);
    }
  }
}
