package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Restores;
import dev.furrow.catalog.ShardStall;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LagCause;
import dev.furrow.core.Level;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.models.Feeds;
import dev.furrow.server.node.Watermarks;
import dev.furrow.store.WatermarkHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Which lag is the cluster's fault, for gates and monitors. A feed that was within its tolerance
 * when an outage, failover, restore or {@link ShardStall} began has a time to catch up. Only the
 * registry's record and the stored watermarks decide, so every node says the same.
 */
public final class Interruptions {
  private static final String NOTE = " (the cluster itself was just interrupted)";

  /** A failover is recorded as an instant, and holds up rows for this long on either side. */
  private static final long FAILOVER = 5 * Times.SECOND;

  /** A feed gets as long to catch up as the cluster was down, within these bounds. */
  private static final long LEAST_GRACE = 30 * Times.SECOND;

  private static final long MOST_GRACE = 300 * Times.SECOND;

  private Interruptions() {}

  /**
   * An entity's lag, excused if they are why it was more than is tolerated at {@code asOf}. Only a
   * copy of that entity's shard can tell.
   */
  static Feeds.Lag judge(
      Catalog catalog,
      WatermarkHistory store,
      EntityKey entity,
      long asOf,
      Feeds.Lag lag,
      long tolerated) {
    boolean isExcused =
        Staleness.isTooStale(lag.micros(), tolerated)
            && catalog.findTable(lag.table()) instanceof Table table
            && explain(
                recorded(interruptionsOf(catalog, table, entity, asOf), catalog.restores()),
                time -> Watermarks.of(catalog, table, store, entity, time),
                asOf,
                lag.micros(),
                tolerated);
    return isExcused ? lag.excused() : lag;
  }

  /**
   * Whether the worst lag of a request is excused, on a copy of its subject's shard.
   *
   * @param worst of all its entities
   * @param others of those but its subject, as their copies have judged it
   */
  public static boolean excuse(
      Catalog catalog,
      WatermarkHistory store,
      EntityKey subject,
      long asOf,
      Feeds.Lag worst,
      Feeds.Lag others,
      long tolerated) {
    boolean isOfAPart = others.micros() >= worst.micros();
    // A copy on an earlier release gives no verdict.
    if (isOfAPart && (others.isExcused() || catalog.cluster().level().isAtLeast(Level.V0_7))) {
      return others.isExcused();
    }
    return judge(catalog, store, subject, asOf, worst, tolerated).isExcused();
  }

  /** The outages, and the stalls that held up this entity's rows. In the order of their ends. */
  static List<TimeRange> interruptionsOf(
      Catalog catalog, Table table, EntityKey entity, long asOf) {
    ShardMap map = catalog.shardMap();
    int shard = map.shardOf(entity);
    // Under ranges, every shard's watermark waits for the slowest.
    boolean waitsForAll = catalog.isRanged(table);
    List<ShardStall> stalls = catalog.cluster().stalls();
    if (stalls.isEmpty()) {
      return catalog.cluster().outages();
    }
    List<TimeRange> all = new ArrayList<>(catalog.cluster().outages());
    for (ShardStall stall : stalls) {
      if (stall.from() < asOf && (waitsForAll || stall.heldUp(shard, map))) {
        all.add(new TimeRange(stall.from(), Math.min(stall.to(), asOf)));
      }
    }
    all.sort(Comparator.comparingLong(TimeRange::to));
    return all;
  }

  static boolean explain(
      List<TimeRange> recorded,
      LongUnaryOperator watermarkAt,
      long asOf,
      long lag,
      long tolerated) {
    long reached = asOf - lag;
    long since = asOf;
    long upFor = 0;
    for (TimeRange one : recorded.reversed()) {
      long margin = one.from() == one.to() ? FAILOVER : 0;
      long began = one.from() - margin;
      if (began > asOf) {
        continue;
      }
      upFor += Math.max(0, since - one.to());
      since = Math.min(since, one.from());
      if (upFor > MOST_GRACE) {
        return false;
      }
      long grace = Math.clamp(asOf - since - upFor, LEAST_GRACE, MOST_GRACE);
      // A stopped view has reached less than its watermark claims.
      if (upFor <= grace
          && Math.min(reached, watermarkAt.applyAsLong(began)) >= began - tolerated) {
        boolean hadCaughtUp =
            reached - margin > one.to() && watermarkAt.applyAsLong(reached + tolerated) >= reached;
        return !hadCaughtUp;
      }
    }
    return false;
  }

  /** In the order of their ends. No topic is read, and no old token works, until a confirmation. */
  static List<TimeRange> recorded(List<TimeRange> outages, Restores restores) {
    if (restores.all().isEmpty()) {
      return outages;
    }
    List<TimeRange> all = new ArrayList<>(outages);
    restores.all().forEach(one -> all.add(new TimeRange(one.backupAsOf(), one.confirmedAt())));
    all.sort(Comparator.comparingLong(TimeRange::to));
    return all;
  }

  public static FurrowException blamedIn(FurrowException stale) {
    return FurrowException.stale(LagCause.INTERRUPTION, stale.getMessage() + NOTE);
  }
}
