package dev.furrow.server.node;

import dev.furrow.core.Patience;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Rations the further attempts at calls, whether they race a slow copy or follow a refusal. When
 * all copies are busy or behind, asking each of them would triple their work, and keep them so.
 */
final class HedgeBudget {
  private static final int CALLS_PER_RETRY = 10;
  private static final int CALLS_PER_RACE = 20;

  /** A race only saves time, but a call that can't be retried fails. */
  private static final int KEPT_FOR_RETRIES = 300 * CALLS_PER_RETRY;

  /** As much again may be saved, so that one stall's races all start on time. */
  private static final int RESERVE_FOR_RACES = 50 * CALLS_PER_RACE;

  private static final int MOST = KEPT_FOR_RETRIES + 2 * RESERVE_FOR_RACES;

  private final AtomicInteger balance = new AtomicInteger(MOST);

  void earn() {
    add(1);
  }

  /** See {@link Patience#nanosWith}. */
  double leftForRaces() {
    return (double) (balance.get() - KEPT_FOR_RETRIES) / RESERVE_FOR_RACES;
  }

  boolean spendOnRace() {
    return spend(CALLS_PER_RACE, KEPT_FOR_RETRIES);
  }

  boolean spendOnRetry() {
    return spend(CALLS_PER_RETRY, 0);
  }

  private boolean spend(int price, int kept) {
    return balance.getAndUpdate(left -> left - price < kept ? left : left - price) - price >= kept;
  }

  /** For a further copy that answered promptly, and so had time to spare. */
  void refund(boolean wasRace) {
    add(wasRace ? (int) (Patience.REFUND * CALLS_PER_RACE) : CALLS_PER_RETRY);
  }

  private void add(int calls) {
    // It is nearly always full, and a store would take the cache line from the other loops.
    if (balance.get() < MOST) {
      balance.addAndGet(calls);
    }
  }
}
