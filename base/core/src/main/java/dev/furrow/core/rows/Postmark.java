package dev.furrow.core.rows;

import dev.furrow.core.Times;

/**
 * What a plain source's event keeps of its {@link Provenance}, in the cell of an import's {@code
 * available_at}. From the lowest bit: whether its timestamp counts, its partition, and the whole
 * seconds until it was accepted. So it takes no room while an entity's records come promptly from
 * one partition.
 */
public record Postmark(long cell, long acceptedAt) {
  private static final int PARTITION_MASK = (1 << 16) - 1;
  private static final int DELAY_SHIFT = 17;

  /** Takes those parts of a {@link Provenance}. */
  public static long cellOf(int partition, long writtenAt, boolean isTrusted, long acceptedAt) {
    long delay = partition < 0 ? 0 : Math.max(0, acceptedAt - Math.max(0, writtenAt));
    return (delay / Times.SECOND) << DELAY_SHIFT
        | (long) originOfPartition(partition) << 1
        | (isTrusted ? 1 : 0);
  }

  /** Negative for a posted row. */
  public int partition() {
    return originOf(cell) - 1;
  }

  /** A cell's partition, as a number of 16 bits. */
  public static int originOf(long cell) {
    return (int) (cell >>> 1) & PARTITION_MASK;
  }

  public static int originOfPartition(int partition) {
    return (partition + 1) & PARTITION_MASK;
  }

  /**
   * Of the records that it may stand for, the one that was written nearest to a rival, so that an
   * order between them holds for all.
   *
   * @param wasReadLater which decides within a partition
   */
  public Provenance nearest(Provenance rival, boolean wasReadLater) {
    if (partition() < 0) {
      return Provenance.POSTED_NOW;
    }
    boolean isTrusted = (cell & 1) != 0;
    long latest = acceptedAt - (cell >>> DELAY_SHIFT) * Times.SECOND;
    long earliest = latest - Times.SECOND + 1;
    return new Provenance(
        Provenance.Kind.EVENT,
        rival.topic(),
        partition(),
        wasReadLater ? Integer.MAX_VALUE : Integer.MIN_VALUE,
        0,
        isTrusted ? Math.min(Math.max(earliest, rival.writtenAt()), latest) : earliest,
        Provenance.NO_KEY,
        isTrusted ? Provenance.Clock.TRUSTED : Provenance.Clock.DOUBTED,
        Provenance.KeyRole.SHARED,
        false,
        false);
  }
}
