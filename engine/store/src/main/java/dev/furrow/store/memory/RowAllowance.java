package dev.furrow.store.memory;

import java.util.concurrent.atomic.AtomicLong;

/** One kind of a node's memory for rows: what is being added to, and what is being written. */
public final class RowAllowance {
  private final long flushAt;
  private final long limit;
  private final AtomicLong filling = new AtomicLong();
  private final AtomicLong frozen = new AtomicLong();

  /** The difference of the two is slack, for what arrives while flushes run. */
  RowAllowance(long flushAt, long limit) {
    this.flushAt = flushAt;
    this.limit = limit;
  }

  public long bytes() {
    return filling.get() + frozen.get();
  }

  public boolean wantsFlush() {
    return filling.get() > flushAt;
  }

  /** Whether half of the slack is gone. */
  boolean isRunningOut() {
    return bytes() > (flushAt + limit) / 2;
  }

  /** False while nothing is being flushed, since waiting would then free nothing. */
  boolean isExceeded() {
    long flushing = frozen.get();
    return flushing > 0 && flushing + filling.get() > limit;
  }

  public Share newShare() {
    return new Share();
  }

  /** What one store has of it. */
  public final class Share {
    private final AtomicLong ownFrozen = new AtomicLong();
    private volatile long ownFilling;

    private Share() {}

    /** For one thread at a time. */
    public void fillTo(long bytes) {
      if (bytes != ownFilling) {
        filling.addAndGet(bytes - ownFilling);
        ownFilling = bytes;
      }
    }

    /** Counts all but so many bytes as being written, and returns how many those are. */
    public long freezeAllBut(long kept) {
      long bytes = ownFilling - kept;
      ownFrozen.addAndGet(bytes);
      frozen.addAndGet(bytes);
      fillTo(kept);
      return bytes;
    }

    public void free(long frozenBytes) {
      ownFrozen.addAndGet(-frozenBytes);
      frozen.addAndGet(-frozenBytes);
    }

    public long fillingBytes() {
      return ownFilling;
    }

    public long bytes() {
      return ownFilling + ownFrozen.get();
    }
  }
}
