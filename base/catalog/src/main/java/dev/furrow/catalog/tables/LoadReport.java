package dev.furrow.catalog.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.Micros;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a load's rows differ from those that were visible before it.
 *
 * @param hiddenPatches rows of earlier patches that the load hides
 * @param streamed how many of the rows that were visible in the range had come from the stream
 * @param streamMismatches streamed rows that the load changes or removes, and rows that it adds
 *     where the stream claimed to be complete
 * @param fields the fields in which some changed row differs
 * @param conflictingDuplicates staged rows that lost to a different row of the same identity
 */
public record LoadReport(
    long added,
    long changed,
    long removed,
    long unchanged,
    long hiddenPatches,
    long streamed,
    long streamMismatches,
    List<FieldDifference> fields,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long conflictingDuplicates) {

  public static final LoadReport EMPTY = new LoadReport(0, 0, 0, 0, 0, 0, 0, List.of(), 0);

  /** The most examples that are kept for a field. */
  public static final int MAX_EXAMPLES = 3;

  /** The changed rows that differ in one field. */
  public record FieldDifference(String field, long changed, List<Example> examples) {
    public FieldDifference {
      examples = List.copyOf(examples.subList(0, Math.min(examples.size(), MAX_EXAMPLES)));
    }
  }

  /** One changed value, as text. */
  public record Example(
      String entity, @Micros long eventTime, @Nullable String before, @Nullable String after) {}

  public LoadReport {
    fields = List.copyOf(fields);
  }

  public LoadReport withFields(List<FieldDifference> others) {
    return new LoadReport(
        added,
        changed,
        removed,
        unchanged,
        hiddenPatches,
        streamed,
        streamMismatches,
        others,
        conflictingDuplicates);
  }

  /** The share of the rows that were visible before which the load removes. */
  public double removedShare() {
    return removed == 0 ? 0 : (double) removed / (removed + changed + unchanged);
  }
}
