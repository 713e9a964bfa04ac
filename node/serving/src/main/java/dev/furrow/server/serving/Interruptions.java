package dev.furrow.server.serving;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.furrow.core.FurrowException;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.timeline.Timeline;
import java.time.Duration;

/**
 * The last time that the cluster could not take rows, as this node saw it: it was down or out of
 * touch, or a node failed. Feeds lag for a while afterwards through no fault of theirs. A refusal
 * says so, and gates and monitors read that in the decision log.
 */
public final class Interruptions {

  private static final String NOTE = " (the cluster itself was just interrupted)";
  private static final long SHORTEST = Duration.ofSeconds(2).toNanos();
  private static final long FAILOVER = Duration.ofSeconds(5).toNanos();

  /** A feed gets as long to catch up as the interruption lasted, within these bounds. */
  private static final long LEAST_GRACE = Duration.ofSeconds(30).toNanos();

  private static final long MOST_GRACE = Duration.ofMinutes(5).toNanos();

  /** By the steady clock. */
  private record Span(long from, long to) {}

  private volatile Span last;
  private volatile long wellAt;
  private int liveNodes;

  /** Nothing says for how long a node that starts has been down. */
  Interruptions(long nanos) {
    wellAt = nanos - Ticket.FOREVER.toNanos();
    last = new Span(wellAt, wellAt);
  }

  void lookAt(Timeline timeline) {
    if (CatalogFreshness.isCurrent(timeline)) {
      noteWell(System.nanoTime(), timeline.liveNodes().size());
    }
  }

  void noteWell(long nanos, int live) {
    long failover = live < liveNodes ? FAILOVER : 0;
    long from = wellAt - failover;
    if (nanos - from > SHORTEST) {
      last =
          new Span(
              from - last.to < LEAST_GRACE ? Math.min(from, last.from) : from, nanos + failover);
    }
    liveNodes = live;
    wellAt = nanos;
  }

  /** Whether a feed kept up until the interruption, and has yet to get past it. */
  boolean explain(long nanos, long lagMicros, long toleratedMicros) {
    long well = wellAt;
    Span span = nanos - well > SHORTEST ? new Span(well, nanos) : last;
    long lag = MICROSECONDS.toNanos(lagMicros);
    return nanos - span.to
            <= Math.min(lag, Math.clamp(span.to - span.from, LEAST_GRACE, MOST_GRACE))
        && lag - MICROSECONDS.toNanos(toleratedMicros) <= nanos - span.from;
  }

  static FurrowException blamedIn(FurrowException stale) {
    return new FurrowException(stale.code(), stale.getMessage() + NOTE);
  }

  public static boolean areBlamedBy(String refusal) {
    return refusal.endsWith(NOTE);
  }
}
