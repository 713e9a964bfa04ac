package dev.furrow.replication.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;

/**
 * Spreads out the flushes that the journal asks for. Shards share its files, so they would all
 * flush at once, and then merge at once, time after time. Once apart, they stay apart.
 */
final class FlushTurns {
  /** The journal's old end moves about this many times while it is written through once. */
  private static final int STEPS = 16;

  private static final long LONGEST_WAIT_MILLIS = 2_000;

  private long lastExcess;
  private long dueAt;
  private int lastShard = -1;

  /**
   * The shards that should flush now.
   *
   * @param waiting those that need the journal's old end
   * @param excess where that ends
   * @param isAwaited has all flush together, since their turns would take half a minute
   */
  List<Integer> take(
      NavigableSet<Integer> waiting,
      int shardCount,
      long excess,
      boolean isAwaited,
      long nowMillis) {
    List<Integer> taken = new ArrayList<>();
    if (!waiting.isEmpty() && (excess != lastExcess || nowMillis >= dueAt)) {
      lastExcess = excess;
      dueAt = nowMillis + LONGEST_WAIT_MILLIS;
      int atOnce = isAwaited ? shardCount : Math.ceilDiv(shardCount, STEPS);
      // By turns, so that one which can't flush does not hold up the others.
      while (taken.size() < Math.min(waiting.size(), atOnce)) {
        Integer next = waiting.higher(lastShard);
        lastShard = next == null ? waiting.first() : next;
        taken.add(lastShard);
      }
    }
    return taken;
  }
}
