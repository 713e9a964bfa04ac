package dev.furrow.store;

import java.util.Map;
import java.util.function.IntFunction;

/**
 * What a store needs for one purge.
 *
 * @param instant no row that was accepted later goes
 * @param removal the same on every copy, and including that of every earlier purge
 * @param cutoffs by table, likewise
 * @param custodian takes the files that replace archived ones
 * @param renewSummaries runs once the rows have gone. Earlier summaries are then deleted.
 */
public record PurgeOrder(
    long instant,
    Removal removal,
    Map<Integer, Cutoff> cutoffs,
    IntFunction<LocalNeed> needs,
    ArchivedRuns.Custodian custodian,
    Runnable renewSummaries) {}
