package dev.furrow.server.scheduling;

import java.time.Duration;

/**
 * How much of an event loop the requests that now come would take, at what a request usually costs
 * it. That tells too many requests from a loop that is slow for the moment. It reads no clock.
 */
final class Inflow {
  private static final double USUAL_OVER_NANOS = Duration.ofSeconds(5).toNanos();

  private static final double RECENT_KEPT = 0.75;

  /** Requests in a queue cost about a fifth less than those that come one by one. */
  private static final double IN_A_QUEUE = 0.8;

  private double usualServed;
  private double usualBusyNanos;
  private double recentArrivals;
  private double recentNanos;

  /**
   * Takes the counts of one span of time. One in which the loop mostly lacked a core is not usual.
   */
  void note(int arrivals, int served, CoreTimes ofLoop, long spanNanos) {
    if (ofLoop.waited() < ofLoop.ran()) {
      double kept = Math.exp(-spanNanos / USUAL_OVER_NANOS);
      usualServed = kept * usualServed + served;
      usualBusyNanos = kept * usualBusyNanos + ofLoop.ran() + ofLoop.waited();
    }
    // By spans and not by time, since what came during a pause is read after it.
    recentArrivals = RECENT_KEPT * recentArrivals + arrivals;
    recentNanos = RECENT_KEPT * recentNanos + spanNanos;
  }

  /** Over 1, a queue would grow even at the loop's usual pace. */
  double share() {
    double nanosOfEach = IN_A_QUEUE * usualBusyNanos / Math.max(1, usualServed);
    return nanosOfEach * recentArrivals / Math.max(1, recentNanos);
  }
}
