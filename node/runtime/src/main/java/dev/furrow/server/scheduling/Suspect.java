package dev.furrow.server.scheduling;

import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A job that was under way when a node crashed.
 *
 * @param crashes how many it has been at; none once it has been cleared
 * @param at when that was found. Of two nodes' records, the later counts.
 */
record Suspect(Job job, int crashes, @Micros long at) {
  /** The first is short, since most suspects only happened to be there. */
  private static final List<Long> PAUSES =
      List.of(10 * Times.SECOND, Times.MINUTE, 5 * Times.MINUTE, 30 * Times.MINUTE);

  /** Twice the longest pause. */
  private static final long REMEMBERED_FOR = 2 * Times.HOUR;

  /** Up to twice as long, by the name, so that the innocent don't resume along with the guilty. */
  long pause() {
    if (crashes == 0) {
      return 0;
    }
    long least = PAUSES.get(Math.min(crashes, PAUSES.size()) - 1);
    return least + new SplittableRandom(31L * job.name().hashCode() + crashes).nextLong(least);
  }

  /** Also if it is that far ahead, as a wrong clock would make it. */
  boolean isForgottenAt(long now) {
    return Math.abs(now - at) > REMEMBERED_FOR;
  }

  Suspect with(int newCrashes, long now) {
    return new Suspect(job, newCrashes, Math.max(now, at + 1));
  }
}
