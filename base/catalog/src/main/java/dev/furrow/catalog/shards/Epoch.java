package dev.furrow.catalog.shards;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.TimeRange;
import org.jspecify.annotations.Nullable;

/**
 * One term of a shard's primary.
 *
 * @param epoch counts from 1, and skips the numbers that a recovery or restore may have lost
 * @param processId the random id of the primary's process, so that a restart needs a new epoch
 * @param start the shard's cut position when the epoch began; its first entry is {@code start + 1}
 * @param lost if a recovery of the registry began it, the times whose cuts no longer count
 * @param late the cut that this recovery gave to entries whose own it lacked
 */
public record Epoch(
    int epoch,
    String primary,
    long processId,
    long start,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TimeRange lost,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Cut late) {
  /** Nobody leads such an epoch, so another soon follows. */
  public static final long NO_PROCESS = 0;

  public Epoch(int epoch, String primary, long processId, long start) {
    this(epoch, primary, processId, start, null, null);
  }

  /** Whether a shard's reaching this position by this time was lost before the epoch. */
  public boolean undoes(long position, long time) {
    boolean isWithinLateCut = late != null && position > late.from() && position < start;
    return lost != null && (position > start || isWithinLateCut) && lost.contains(time);
  }

  /** The same, or whether the late cut has taken its place. */
  public boolean undoes(Cut cut) {
    return undoes(cut.to(), cut.time())
        || (late != null && cut.to() == start && cut.time() != late.time());
  }
}
