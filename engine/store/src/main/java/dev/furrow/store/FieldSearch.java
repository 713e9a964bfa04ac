package dev.furrow.store;

import dev.furrow.core.Micros;
import java.util.List;
import java.util.Set;

/**
 * Asks which erased keys, of any type, stand in fields that are not declared to hold any. A value
 * counts if a purge would take it from a field that is.
 *
 * @param erasedBy it is for the erasures up to this instant
 */
public record FieldSearch(
    int tableId, List<Integer> textFields, List<Integer> numberFields, @Micros long erasedBy) {
  /** A number of fewer digits, or a text of fewer characters, matches too easily to look at. */
  public static final int SHORTEST = 6;

  /** The {@link Tally#digits} of the texts that are no numbers. */
  public static final int TEXT = 0;

  /**
   * Of one field's values with so many digits.
   *
   * @param values how many there were; one that repeats may count once
   * @param erasures the instants of those whose key is among them
   */
  public record Tally(int field, int digits, long values, Set<Long> erasures) {}
}
