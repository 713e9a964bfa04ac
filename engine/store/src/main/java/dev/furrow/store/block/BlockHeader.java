package dev.furrow.store.block;

import dev.furrow.core.Times;

/** What is known of a block without reading its body. Mutable, so that readers can reuse it. */
public class BlockHeader {
  /** Some identity has several versions in the block. */
  public static final int REPEATS = 1;

  /** It may share an identity with an earlier block of the same part and load. */
  public static final int CONTINUES = 2;

  public static final int RETRACTIONS = 4;

  /** Some row has an {@code available_at} of its own. */
  public static final int AVAILABILITY = 8;

  /** No row shares an identity with a streamed row of a part that was accepted earlier. */
  public static final int SETTLED = 16;

  /** The role of rows that replace none in an earlier part, or are of a stored view. */
  public static final int MAIN = 0;

  /** The role of rows that may replace others. */
  public static final int CORRECTION = 32;

  /** The role of rows that no read sees once it sees all of their part, but for its echoes. */
  public static final int SUPERSEDED = 64;

  /** The role of rows that have the same values as the version before them. */
  public static final int ECHO = 96;

  public static final int FLAG_BITS = 7;

  private static final int ROLE_BITS = CORRECTION | SUPERSEDED | ECHO;

  /** A block ends with the row that takes its texts past this. */
  public static final int MAX_TEXT_BYTES = 256 * 1024;

  /** A row is late if it happened this long before its part began to be accepted. */
  public static final long LATE = Times.MINUTE;

  public long loadId;
  public int rows;
  public int flags;
  public long minTime;
  public long maxTime;
  public long maxAccepted;

  /** Describes some sorted rows. */
  public final void describe(Rows source, int from, int to, long load) {
    loadId = load;
    rows = to - from;
    minTime = source.cell(Columns.TIME, from);
    maxTime = source.cell(Columns.TIME, to - 1);
    maxAccepted = source.greatest(Columns.ACCEPTED, from, to);
    flags = flagsOf(source.union(Columns.KIND, from, to), source.union(source.width(), from, to));
    for (int row = from + 1; row < to; row++) {
      flags |= source.sameIdentity(row - 1, row) ? REPEATS : 0;
    }
  }

  /** Takes the unions of the rows' kinds, and of their first words of presence bits. */
  static int flagsOf(long kinds, long present) {
    return ((kinds & Columns.RETRACTION) != 0 ? RETRACTIONS : 0)
        | ((present & (1L << Columns.AVAILABLE)) != 0 ? AVAILABILITY : 0);
  }

  public final void copyFrom(BlockHeader other) {
    loadId = other.loadId;
    rows = other.rows;
    flags = other.flags;
    minTime = other.minTime;
    maxTime = other.maxTime;
    maxAccepted = other.maxAccepted;
  }

  public final boolean isSettled() {
    return has(SETTLED);
  }

  public final int role() {
    return flags & ROLE_BITS;
  }

  /** Whether the values that a read of now sees are the same without it. */
  public final boolean isRedundant() {
    return role() == SUPERSEDED || role() == ECHO;
  }

  public final boolean has(int flag) {
    return (flags & flag) != 0;
  }
}
