package dev.furrow.store;

import dev.furrow.core.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What publishing a load would change in one shard, counted in identities.
 *
 * @param staged the identities that the load has a row for, retractions included
 * @param corrections an import's further versions of those, each available at another time
 * @param duplicates staged rows that a later one replaces, with the same identity and availability
 * @param conflictingDuplicates those among them that differ from the row that replaces them
 * @param patchedRows identities last corrected or retracted by a patch that the load would hide
 * @param hiddenPatches the ids of those patches
 * @param streamedCompared identities changed or unchanged whose visible row was streamed
 * @param streamedChanged changed identities whose visible row was streamed
 * @param streamedRemoved removed identities whose visible row was streamed
 * @param addedWhereStreamed added identities with no visible version, not even a retraction, at a
 *     time for which the stream should have had them
 * @param fields the fields that differ in some changed row
 */
public record LoadComparison(
    long staged,
    long corrections,
    long added,
    long changed,
    long removed,
    long unchanged,
    long duplicates,
    long conflictingDuplicates,
    long patchedRows,
    List<Long> hiddenPatches,
    long streamedCompared,
    long streamedChanged,
    long streamedRemoved,
    long addedWhereStreamed,
    List<FieldDifference> fields) {

  /**
   * How one field differs.
   *
   * @param streamedChanged the part of {@code changed} whose visible row was streamed
   * @param newestErased when the newest value that would become null was accepted or published, or
   *     {@link Times#BEGINNING} if none would
   */
  public record FieldDifference(
      int field, long changed, long streamedChanged, long newestErased, List<Example> examples) {}

  /** A changed value. The id and values are as in {@link RowVersion}. */
  public record Example(
      String entity, long eventTime, Object id, @Nullable Object before, @Nullable Object after) {}
}
