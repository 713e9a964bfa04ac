package dev.furrow.store;

import dev.furrow.core.HashRange;
import java.util.function.LongSupplier;

/**
 * What a store has of a shard that split. It shows only its own entities. It keeps its sibling's
 * too until it has saved the last entry that they share, since any row may decide such an entry's
 * verdict.
 *
 * @param sharedThrough the position of that entry, or Long.MAX_VALUE while the parent takes writes
 * @param givenUpThrough the position up to which an ancestor left its counts to a lower half
 */
public record Heritage(
    HashRange hashes, Birth birth, LongSupplier sharedThrough, long givenUpThrough) {
  public static final long NOTHING_GIVEN_UP = -1;
  public static final Heritage NONE = ofFounder(HashRange.ALL);

  public enum Birth {
    FOUNDER,
    LOWER_HALF,
    UPPER_HALF
  }

  public Heritage(HashRange hashes, Birth birth, LongSupplier sharedThrough) {
    this(hashes, birth, sharedThrough, NOTHING_GIVEN_UP);
  }

  public static Heritage ofFounder(HashRange hashes) {
    return new Heritage(hashes, Birth.FOUNDER, () -> 0);
  }

  public boolean hasSibling() {
    return birth != Birth.FOUNDER;
  }

  public boolean isWholeAt(long position) {
    return position >= sharedThrough.getAsLong();
  }

  /** Only the lower half goes on with the parent's counts of rows. */
  public boolean countsAt(long position) {
    return position > (birth == Birth.UPPER_HALF ? sharedThrough.getAsLong() : givenUpThrough);
  }
}
