package dev.furrow.server.serving;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.node.CatalogFreshness;
import dev.furrow.server.node.Watermarks;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * The last times that the cluster could not take rows, as this node saw them: it was down or out of
 * touch, or a node failed. Feeds lag for a while afterwards through no fault of theirs. A refusal
 * or a replay says so, for gates and monitors.
 */
public final class Interruptions {

  private static final String NOTE = " (the cluster itself was just interrupted)";
  private static final long SHORTEST = Duration.ofSeconds(2).toNanos();
  private static final long FAILOVER = Duration.ofSeconds(5).toNanos();

  /** A feed gets as long to catch up as the interruption lasted, within these bounds. */
  private static final long LEAST_GRACE = Duration.ofSeconds(30).toNanos();

  private static final long MOST_GRACE = Duration.ofMinutes(5).toNanos();
  private static final int REMEMBERED = 64;

  /** Enough to go back through the longest grace. */
  private static final int MOST_STEPS_BACK = 128;

  /** By the steady clock. */
  record Span(long from, long to, boolean isOutage) {
    static Span failover(long nanos) {
      return new Span(nanos - FAILOVER, nanos + FAILOVER, false);
    }

    static Span recorded(long from, long to) {
      return from == to ? failover(to) : new Span(from, to, true);
    }

    /** Before that, this node can't know whether the others were well. */
    boolean wasSeenBy(long nanos) {
      return to - nanos <= SHORTEST + (isOutage ? 0 : FAILOVER);
    }
  }

  /** Oldest first. */
  private volatile List<Span> spans = List.of();

  private volatile long wellAt;
  private int liveNodes;

  /** Nothing says for how long a node that starts has been down. */
  Interruptions(long nanos) {
    wellAt = nanos - Ticket.FOREVER.toNanos();
  }

  void lookAt(Timeline timeline) {
    if (CatalogFreshness.isCurrent(timeline)) {
      noteWell(System.nanoTime(), timeline.liveNodes().size());
    }
  }

  void noteWell(long nanos, int live) {
    List<Span> seen = spansAt(nanos);
    spans = live < liveNodes ? plus(seen, Span.failover(nanos)) : seen;
    liveNodes = live;
    wellAt = nanos;
  }

  private List<Span> spansAt(long nanos) {
    long well = wellAt;
    return nanos - well > SHORTEST ? plus(spans, new Span(well, nanos, true)) : spans;
  }

  private static List<Span> plus(List<Span> earlier, Span next) {
    return Stream.concat(earlier.stream().skip(earlier.size() / REMEMBERED), Stream.of(next))
        .toList();
  }

  /** Whether they are why an entity's feed lagged by more than is tolerated at {@code asOf}. */
  public boolean explain(
      Timeline timeline,
      ShardStore store,
      EntityKey entity,
      long asOf,
      Feeds.Lag lag,
      long tolerated) {
    long nanos = System.nanoTime() - MICROSECONDS.toNanos(timeline.now() - asOf);
    Catalog catalog = timeline.catalog();
    List<Span> known = knownAt(nanos, asOf, catalog.cluster().outages());
    if (lag.micros() == Long.MAX_VALUE
        || known.isEmpty()
        || nanos - known.getLast().to > MOST_GRACE
        || !(catalog.findTable(lag.table()) instanceof Table table)) {
      return false;
    }
    LongUnaryOperator watermarkAt = time -> Watermarks.of(catalog, table, store, entity, time);
    // One that is catching up has passed the point at which it stopped, so follow it back.
    long point = asOf - lag.micros();
    for (int step = 0; step < MOST_STEPS_BACK && point != ShardStore.NO_WATERMARK; step++) {
      if (explain(known, nanos, asOf - point, tolerated)
          && watermarkAt.applyAsLong(point + tolerated) >= point) {
        return true;
      }
      long earlier = watermarkAt.applyAsLong(point + tolerated / 2);
      if (earlier >= point) {
        break;
      }
      point = earlier;
    }
    return false;
  }

  /** For a moment that this node missed or has forgotten, the registry's record stands in. */
  List<Span> knownAt(long nanos, long asOf, List<TimeRange> outages) {
    List<Span> own = spansAt(nanos);
    boolean wasAway =
        own.stream()
            .anyMatch(span -> span.isOutage && nanos - span.from > 0 && !span.wasSeenBy(nanos));
    if (!wasAway && !own.isEmpty() && own.getFirst().wasSeenBy(nanos)) {
      return own;
    }
    LongUnaryOperator steady = time -> nanos + MICROSECONDS.toNanos(time - asOf);
    return outages.stream()
        .map(one -> Span.recorded(steady.applyAsLong(one.from()), steady.applyAsLong(one.to())))
        .filter(span -> span.wasSeenBy(nanos))
        .toList();
  }

  /** Whether a feed kept up until an interruption, and has not had its time to recover since. */
  static boolean explain(List<Span> known, long nanos, long behindForMicros, long toleratedMicros) {
    long behindFor = MICROSECONDS.toNanos(behindForMicros);
    long excess = behindFor - MICROSECONDS.toNanos(toleratedMicros);
    long downSince = 0;
    for (Span span : known.reversed()) {
      if (span.wasSeenBy(nanos)) {
        if (nanos - span.to > behindFor) {
          return false;
        }
        long length = span.to - span.from;
        long grace = Math.clamp(length + downSince, LEAST_GRACE, MOST_GRACE);
        if (excess <= nanos - span.from && nanos - span.to - downSince <= grace) {
          return true;
        }
        downSince += span.isOutage ? length : 0;
      }
    }
    return false;
  }

  static FurrowException blamedIn(FurrowException stale) {
    return new FurrowException(stale.code(), blamedIn(String.valueOf(stale.getMessage())));
  }

  public static String blamedIn(String lag) {
    return lag + NOTE;
  }

  public static boolean areBlamedBy(String refusal) {
    return refusal.endsWith(NOTE);
  }
}
