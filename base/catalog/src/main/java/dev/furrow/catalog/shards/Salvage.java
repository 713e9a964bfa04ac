package dev.furrow.catalog.shards;

import dev.furrow.catalog.Catalog;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What the last disk of a registry has beyond that registry's log.
 *
 * @param catalog the image of a later one than the log's, or null
 * @param cutAt the acceptance time for the entries whose own never reached the disk
 * @param partialLoads those that the later catalog published, and of which a shard may lack rows
 */
public record Salvage(
    byte @Nullable [] catalog, List<Copy> copies, long cutAt, List<Long> partialLoads) {
  /**
   * One shard's entries.
   *
   * @param timed the position through which their acceptance times are there
   * @param time by which the shard had reached just that position
   * @param held the position through which the entries themselves are there
   */
  public record Copy(int shard, long timed, long time, long held) {}

  public interface Source {
    /**
     * Reads the disk. Null where other nodes' copies might disagree with it.
     *
     * @param proved the time through which the log is known to be committed
     * @param logEnd the time of its last entry
     * @param endOfReign the time of its last entry from a leader, by that of the leader's first
     */
    @Nullable Salvage beyond(
        Catalog logged, long proved, long logEnd, LongUnaryOperator endOfReign);
  }
}
