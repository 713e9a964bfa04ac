package dev.furrow.server.node;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Rations the further attempts at calls, whether they race a slow copy or follow a refusal. When
 * all copies are busy or behind, asking each of them would triple their work, and keep them so.
 */
final class HedgeBudget {
  private static final int CALLS_PER_RACE = 10;
  private static final int RESERVE = 400 * CALLS_PER_RACE;

  /** A race only saves time, but a call that can't be retried fails. */
  private static final int KEPT_FOR_RETRIES = 300 * CALLS_PER_RACE;

  /** Many a stall ends by itself, so racing those must leave some for calls that are overdue. */
  private static final int KEPT_FROM_EARLY_RACES = 350 * CALLS_PER_RACE;

  private final AtomicInteger balance = new AtomicInteger(RESERVE);

  void earn() {
    add(1);
  }

  boolean spendOnRace() {
    return spend(KEPT_FOR_RETRIES + CALLS_PER_RACE);
  }

  boolean spendOnEarlyRace() {
    return spend(KEPT_FROM_EARLY_RACES + CALLS_PER_RACE);
  }

  boolean spendOnRetry() {
    return spend(CALLS_PER_RACE);
  }

  private boolean spend(int needed) {
    return balance.getAndUpdate(left -> left < needed ? left : left - CALLS_PER_RACE) >= needed;
  }

  /** For a further copy that answered promptly, and so had time to spare. */
  void refund() {
    add(CALLS_PER_RACE);
  }

  private void add(int calls) {
    // It is nearly always full, and a store would take the cache line from the other loops.
    if (balance.get() < RESERVE) {
      balance.addAndGet(calls);
    }
  }
}
