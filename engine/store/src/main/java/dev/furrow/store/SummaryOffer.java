package dev.furrow.store;

import java.util.List;

/**
 * The summaries that one copy wrote of a table, for the others to take.
 *
 * @param purged the last purge that its copy had ended
 * @param sample the keys of some of its entities, chosen at random
 */
public record SummaryOffer(FileSet files, long asOf, long purged, List<byte[]> sample) {}
