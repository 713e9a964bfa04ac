package dev.furrow.store;

/** The rows {@code [from, to)} of a block, of which at least one is visible. */
public interface Slice {
  Block block();

  int from();

  int to();

  /** Whether this is every row of the block, all visible. Only then does a checkpoint apply. */
  boolean isWhole();

  /** If true, some rows in the range are not visible, and {@link #liveMask()} says which are. */
  boolean isMasked();

  /** If masked: bit {@code row % 64} of word {@code row / 64} is set for each visible row. */
  long[] liveMask();

  /** Whether a row in the range is visible. */
  default boolean isLive(int row) {
    return !isMasked() || (liveMask()[row >>> 6] & (1L << row)) != 0;
  }

  /** When a row became visible: its acceptance, its load's publication, or the simulated time. */
  long acceptedAt(int row);

  /** The greatest {@link #acceptedAt} in the block. Does not read the block, unless simulated. */
  long maxAcceptedAt();

  /** Whether the rows belong to an import that was not published yet at the time read at. */
  boolean isSimulated();
}
