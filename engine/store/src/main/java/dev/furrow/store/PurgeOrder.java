package dev.furrow.store;

import java.util.Map;
import java.util.function.IntFunction;

/**
 * What a store needs for one purge.
 *
 * @param instant the removal takes no row that was accepted later
 * @param removal the same on every copy, and including that of every earlier purge
 * @param horizons those of the tables whose {@linkplain Loads#cutoffs cutoffs} it carries out
 * @param custodian takes the files that replace archived ones
 * @param renewSummaries runs once the rows have gone. Earlier summaries are then deleted.
 */
public record PurgeOrder(
    long instant,
    Removal removal,
    Map<Integer, Long> horizons,
    IntFunction<LocalNeed> needs,
    ArchivedRuns.Custodian custodian,
    Runnable renewSummaries) {}
