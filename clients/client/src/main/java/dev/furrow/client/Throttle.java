package dev.furrow.client;

import java.util.concurrent.TimeUnit;

/**
 * Sends a node that sheds reads and scores little more than it answers. A refusal costs a node a
 * third of an answer, so at three times its capacity it would have no time left for answers.
 *
 * <p>While it is on, each attempt costs a token, and each one that the node takes in earns a little
 * more than one. So the pace keeps rising until some are shed, and needs no figure for the
 * capacity.
 */
final class Throttle {
  static final double EARNED_PER_ANSWER = 1.1;
  static final long ON_FOR_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final double MOST_TOKENS = 50;

  /** Few, since a node's callers are many. Without answers nothing else would be earned. */
  private static final double TOKENS_PER_SECOND = 4;

  private static final double FIRST_TOKENS = 2;

  private volatile long offAt;
  private double tokens;
  private long filledAt;

  Throttle(long now) {
    offAt = now;
  }

  /** Whether the node has lately shed a request. */
  boolean isOn(long now) {
    return now - offAt < 0;
  }

  /** Whether an attempt may be sent. */
  boolean take(long now) {
    return !isOn(now) || spend(now);
  }

  void answered(long now) {
    if (isOn(now)) {
      add(EARNED_PER_ANSWER);
    }
  }

  synchronized void shed(long now) {
    if (!isOn(now)) {
      tokens = FIRST_TOKENS;
      filledAt = now;
    }
    offAt = now + ON_FOR_NANOS;
  }

  private synchronized boolean spend(long now) {
    add(TOKENS_PER_SECOND * (now - filledAt) / 1e9);
    filledAt = now;
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }

  private synchronized void add(double more) {
    tokens = Math.min(MOST_TOKENS, tokens + more);
  }
}
