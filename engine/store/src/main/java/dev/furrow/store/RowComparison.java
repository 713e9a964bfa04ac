package dev.furrow.store;

import java.util.List;
import java.util.Set;

/**
 * Asks whether another copy has the same rows of a table, in the runs that a summary is made from.
 * Most runs are the same files on both, so that neither copy reads a row.
 *
 * @param from the earliest event time that the summary takes account of
 * @param runs those of the asker's runs that are known by their files
 */
public record RowComparison(int tableId, long from, long asOf, List<Print> runs) {
  /**
   * What is known of a run without reading it.
   *
   * @param files a hash of its files
   * @param origin the sum of that hash over the runs that it was merged from, as far back as this
   *     process knows
   */
  public record Print(long files, long origin) {}

  /**
   * What the other copy says.
   *
   * @param matched the asker's runs whose rows it has too, by the hash of their files
   * @param digestOfRest of all its other rows
   */
  public record Answer(Set<Long> matched, long digestOfRest) {}

  /** The other copy. It waits, and throws if it fails. */
  @FunctionalInterface
  public interface Peer {
    Answer compare(RowComparison asked);
  }
}
