package dev.furrow.client;

import java.util.concurrent.TimeUnit;

/**
 * Pays for a client's retries and hedges, so that a cluster in trouble gets little more work than
 * one that is well. Each call earns a share of a retry. The balance drifts back to a reserve, so
 * old earnings lapse, and a client with few calls can still retry.
 */
final class RetryBudget {
  private static final double RETRIES_PER_CALL = 0.05;
  private static final double RESERVE = 60;
  private static final long MEMORY = TimeUnit.SECONDS.toNanos(10);

  /** What a purpose must leave, so that a flood of it can't starve the more urgent ones. */
  enum Purpose {
    HEDGE(40),
    LOOKUP(10),
    OTHER(0);

    private final int leaves;

    Purpose(int leaves) {
      this.leaves = leaves;
    }
  }

  private double balance = RESERVE;
  private long driftedAt = System.nanoTime();

  synchronized void earn() {
    drift();
    balance += RETRIES_PER_CALL;
  }

  synchronized boolean spend(Purpose purpose) {
    drift();
    if (balance < 1 + purpose.leaves) {
      return false;
    }
    balance--;
    return true;
  }

  /** The share that is left of the hedges' part of the reserve. It is over 1 after a calm. */
  synchronized double leftForHedges() {
    drift();
    return (balance - Purpose.HEDGE.leaves) / (RESERVE - Purpose.HEDGE.leaves);
  }

  /** For attempts that led to an answer, and so were no waste. */
  synchronized void refund(double retries) {
    balance += retries;
  }

  private void drift() {
    long now = System.nanoTime();
    balance = RESERVE + (balance - RESERVE) * Math.exp((double) (driftedAt - now) / MEMORY);
    driftedAt = now;
  }
}
