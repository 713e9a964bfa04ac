package dev.furrow.client;

import dev.furrow.core.Outliers;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One node's address, and what all event loops have learned of its health. */
final class Endpoint {
  /** To a client with few calls, every node that is a little late is silent too. */
  static final Duration FROZEN_AFTER = Duration.ofMillis(100);

  private static final long PROBE_EVERY = TimeUnit.MILLISECONDS.toNanos(250);

  /** Until a node that is cut off has noticed, and fails its probes. */
  private static final long LAPSE_COUNTS_FOR = TimeUnit.SECONDS.toNanos(5);

  final URI url;

  /** How it has served lookups. */
  final Outliers.Node standing;

  final Throttle throttle = new Throttle(System.nanoTime());

  private volatile long answeredAt = System.nanoTime();
  private volatile long succeededAt = answeredAt;
  private volatile boolean avoided;
  private volatile long avoidedAt;
  private volatile long lapsedAt = System.nanoTime() - LAPSE_COUNTS_FOR;
  private final AtomicLong nextProbe = new AtomicLong(System.nanoTime());

  Endpoint(URI url, Outliers.Node standing) {
    this.url = url;
    this.standing = standing;
  }

  boolean secure() {
    return url.getScheme().equals("https");
  }

  /** An avoided node is asked only after all others. */
  boolean avoided() {
    return avoided;
  }

  /**
   * Not just avoided, as after a moment's silence: nothing has succeeded for a probe's time. What
   * came before {@code askedAt} does not count, since the client may have been idle.
   */
  boolean seemsDown(long askedAt) {
    long now = System.nanoTime();
    return avoided
        && Math.min(now - succeededAt, now - askedAt) >= Dispatcher.PROBE_TIMEOUT.toNanos();
  }

  /** Until then it has probably just stalled, and its late answer will clear it without a probe. */
  boolean isLongAvoided(long now) {
    return avoided && now - avoidedAt > FROZEN_AFTER.toNanos();
  }

  void avoid() {
    if (!avoided) {
      avoidedAt = System.nanoTime();
      avoided = true;
    }
  }

  /** The node held a write and then failed it. No probe clears that, and lookups ignore it. */
  void lapsed() {
    lapsedAt = System.nanoTime();
  }

  boolean lapsedLately() {
    return System.nanoTime() - lapsedAt < LAPSE_COUNTS_FOR;
  }

  void answered(int status) {
    answeredAt = System.nanoTime();
    if (status / 100 == 2) {
      succeededAt = answeredAt;
      avoided = false;
    }
  }

  /** Tells a frozen node from one that is slow on a single request. */
  boolean silentSince(long nanos) {
    return answeredAt - nanos < 0;
  }

  /** True for one caller at a time, a few times a second. */
  boolean claimProbe() {
    long now = System.nanoTime();
    long due = nextProbe.get();
    return now - due >= 0 && nextProbe.compareAndSet(due, now + PROBE_EVERY);
  }
}
