package dev.furrow.server.node;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Rations the races of one copy against another. When all are slow for being busy, racing each call
 * would triple their work, and keep them so.
 */
final class HedgeBudget {
  private static final int CALLS_PER_RACE = 10;
  private static final int RESERVE = 100 * CALLS_PER_RACE;

  private final AtomicInteger balance = new AtomicInteger(RESERVE);

  void earn() {
    add(1);
  }

  boolean spend() {
    return balance.getAndUpdate(left -> left < CALLS_PER_RACE ? left : left - CALLS_PER_RACE)
        >= CALLS_PER_RACE;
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
