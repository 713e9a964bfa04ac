package dev.furrow.store.pacing;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How much of one resource some threads may use in a second, together. They pay after using it, by
 * waiting. It reads no clock, and takes no lock that a thread could hold while it lacks a core.
 */
public final class Allowance {
  /** A limit that nobody renews ends, as when the requests stop. */
  static final long LIMIT_HOLDS_NANOS = Duration.ofMillis(300).toNanos();

  /** A long step could not have been shorter, and must not be paid for with a standstill. */
  static final long LONGEST_DEBT_NANOS = Duration.ofMillis(500).toNanos();

  private record Limit(double perSecond, long endsAt) {}

  private static final Limit NONE = new Limit(Double.POSITIVE_INFINITY, 0);

  private final AtomicLong used = new AtomicLong();
  private final AtomicLong paidAt = new AtomicLong();
  private volatile Limit limit = NONE;

  public void limitTo(double perSecond, long now) {
    limitTo(perSecond, now, LIMIT_HOLDS_NANOS);
  }

  void limitTo(double perSecond, long now, long holdsNanos) {
    if (!isLimited(now)) {
      paidAt.set(now);
    }
    limit = new Limit(perSecond, now + holdsNanos);
  }

  public boolean isLimited(long now) {
    Limit known = limit;
    return Double.isFinite(known.perSecond()) && now - known.endsAt() < 0;
  }

  /** Counts what was used between two times. Returns when its user may go on. */
  public long charge(long amount, long began, long now) {
    used.addAndGet(amount);
    if (!isLimited(now)) {
      return now;
    }
    long price = (long) (1e9 * amount / limit.perSecond());
    return paidAt.updateAndGet(
        paid -> now + Math.min(Math.max(paid - now, began - now) + price, LONGEST_DEBT_NANOS));
  }

  /** What was charged since the last call. */
  public long takeUsed() {
    return used.getAndSet(0);
  }
}
