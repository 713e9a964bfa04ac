package dev.furrow.core.rows;

import dev.furrow.core.Field;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fields that a table's rows may leave out. A row names every other one, if only as null.
 *
 * @param optional those that the definition says so of
 * @param awaited those that were added later, and that no row has named yet
 * @param presumed the optional ones that only an upgrade made so. A posted row may lack them only
 *     where that erases no value. The same holds for all {@linkplain #inLoad in a load}.
 * @param checksNames whether {@link UndeclaredNames} are refused, as they are from level 6 on
 */
public record Omissible(
    List<String> optional, List<String> awaited, List<String> presumed, boolean checksNames) {
  /** The same, where no optional field may be left out if that erases a value. */
  public Omissible erasingNothing() {
    return new Omissible(optional, awaited, optional, checksNames);
  }

  /**
   * A load's nulls stand for the truth throughout its range, so it awaits no field, and may leave
   * out only those that the definition says so of, where that erases no value.
   *
   * @param covered how many fields the table had when it began
   */
  public Omissible inLoad(TableSchema schema, int covered) {
    Stream<String> declared = optional.stream().filter(name -> !presumed.contains(name));
    Stream<String> later = schema.fields().stream().skip(covered).map(Field::name);
    List<String> all = Stream.concat(declared, later).toList();
    return new Omissible(all, List.of(), all, checksNames);
  }
}
