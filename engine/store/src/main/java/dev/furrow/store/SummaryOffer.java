package dev.furrow.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The summaries that one copy wrote of a table, for the others to take.
 *
 * @param rowDigest of all the rows that they were made from. Release 0.4.0 gives none.
 * @param purged the last purge that its copy had ended
 * @param sample the keys of some of its entities, chosen at random
 */
public record SummaryOffer(
    FileSet files, long asOf, @Nullable Long rowDigest, long purged, List<byte[]> sample) {}
