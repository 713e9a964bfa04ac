package dev.furrow.timeline.recovery;

import java.security.SecureRandom;

/** Names for processes, disks and histories, which must differ even between cloned machines. */
public final class RandomIds {
  private static final SecureRandom RANDOM = new SecureRandom();

  private RandomIds() {}

  /** Positive, so that 0 can mean none. */
  public static long next() {
    return RANDOM.nextLong(1, Long.MAX_VALUE);
  }
}
