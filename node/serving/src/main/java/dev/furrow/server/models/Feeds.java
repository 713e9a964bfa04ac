package dev.furrow.server.models;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.ClockHistory;
import dev.furrow.catalog.models.Staleness;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.Bytes;
import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.features.Evaluator;
import dev.furrow.features.Plan;
import dev.furrow.server.node.Watermarks;
import dev.furrow.store.ShardStore;
import dev.furrow.store.WatermarkHistory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables behind some features, and how far they lag. Scores, reads and training ask here. */
public final class Feeds {
  /**
   * The lag of the feed that is furthest behind. A batch feed counts only once past its max lag.
   *
   * @param table empty if the cluster's time is further from the clocks than any feed is behind
   * @param micros {@code Long.MAX_VALUE} if the feed has never delivered
   * @param missedLoad the age of a batch table that has no max lag and has missed a load, or else
   *     0. Its team set no limit, so that marks an answer but refuses none.
   * @param stream the stream that is furthest behind, from release 0.5.0 on; or else empty
   * @param streamMicros by how much
   * @param otherPartition the lag of another partition than the entity's. It marks an answer, but
   *     is no part of its lag.
   * @param isExcused whether the table is so far behind only because the cluster was interrupted
   * @param sinceEnd how much of {@code streamMicros} has only come about since a stream was retired
   *     or stopped
   */
  public record Lag(
      String table,
      long micros,
      boolean clocksLeapt,
      long missedLoad,
      String stream,
      long streamMicros,
      long otherPartition,
      boolean isExcused,
      long sinceEnd) {
    public static final Lag NONE = new Lag("", 0, false, 0);

    private static final int CLOCKS_LEAPT = 1;
    private static final int HAS_STREAM = 2;
    private static final int HAS_OTHER_PARTITION = 4;

    /** It adds no bytes, so earlier releases overlook it. */
    private static final int EXCUSED = 8;

    /** From level 7. */
    private static final int HAS_ENDED = 16;

    public Lag(
        String table,
        long micros,
        boolean clocksLeapt,
        long missedLoad,
        String stream,
        long streamMicros,
        long otherPartition) {
      this(table, micros, clocksLeapt, missedLoad, stream, streamMicros, otherPartition, false, 0);
    }

    private Lag(String table, long micros, boolean clocksLeapt, long missedLoad) {
      this(table, micros, clocksLeapt, missedLoad, "", 0, 0);
    }

    private static Lag ofOtherPartition(long lag) {
      return new Lag("", 0, false, 0, "", 0, lag);
    }

    public Lag excused() {
      return new Lag(
          table,
          micros,
          clocksLeapt,
          missedLoad,
          stream,
          streamMicros,
          otherPartition,
          true,
          sinceEnd);
    }

    /** What the slowest stream has yet to deliver, which may change any earlier time. */
    private long unread() {
      return streamMicros - sinceEnd;
    }

    /** The lag that marks an answer but refuses none. */
    public long late() {
      return Math.max(missedLoad, otherPartition);
    }

    public String describe() {
      if (table.isEmpty()) {
        return ClockHistory.describe(clocksLeapt ? -micros : micros);
      }
      return micros == Long.MAX_VALUE
          ? table + " has delivered nothing yet"
          : table + " is " + Durations.formatMicros(micros) + " behind";
    }

    /** That of the feeds of both. */
    public Lag worse(Lag other) {
      if (other.micros <= micros
          && other.missedLoad <= missedLoad
          && other.streamMicros <= streamMicros
          && other.unread() <= unread()
          && other.otherPartition <= otherPartition) {
        return this;
      }
      Lag worst = other.micros > micros ? other : this;
      Lag slowest = other.streamMicros > streamMicros ? other : this;
      return new Lag(
          worst.table,
          worst.micros,
          worst.clocksLeapt,
          Math.max(missedLoad, other.missedLoad),
          slowest.stream,
          slowest.streamMicros,
          Math.max(otherPartition, other.otherPartition),
          worst.isExcused,
          slowest.streamMicros - Math.max(unread(), other.unread()));
    }

    /** Without what a stream may yet change of earlier times. */
    private Lag less(long ago) {
      long rest = micros == Long.MAX_VALUE ? micros : Math.max(0, micros - ago);
      return new Lag(
          table,
          rest,
          clocksLeapt,
          Math.max(0, missedLoad - ago),
          "",
          0,
          Math.max(0, otherPartition - ago),
          isExcused,
          0);
    }

    /**
     * That of values which are read so long {@code ago}. A stream's counts in full, since what it
     * has yet to deliver may be late rows, corrections and deletions of any time.
     */
    public Lag ago(long ago) {
      return new Lag(
              stream,
              streamMicros,
              false,
              0,
              stream,
              streamMicros,
              otherPartition,
              isExcused && stream.equals(table),
              sinceEnd)
          .worse(less(ago));
    }

    /**
     * That of values at an event time. As under {@link #ago} a stream's counts, but only up to its
     * end. Instants before release 0.7.0 keep their marks.
     */
    public Lag at(long eventTime, long asOf, Catalog catalog) {
      long earlier = Math.max(0, asOf - eventTime);
      Lag ofStreams =
          new Lag(stream, unread(), false, 0, "", 0, Math.max(0, otherPartition - sinceEnd));
      return catalog.cluster().follows(Level.V0_7, asOf)
          ? less(earlier).worse(ofStreams)
          : less(earlier);
    }

    public void writeTo(Bytes.Writer out) {
      int flags =
          (clocksLeapt ? CLOCKS_LEAPT : 0)
              | (streamMicros > 0 ? HAS_STREAM : 0)
              | (otherPartition > 0 ? HAS_OTHER_PARTITION : 0)
              | (isExcused ? EXCUSED : 0)
              | (sinceEnd > 0 ? HAS_ENDED : 0);
      out.string(table).varint(micros).int8(flags).varint(missedLoad);
      if (otherPartition > 0) {
        out.varint(otherPartition);
      }
      if (streamMicros > 0) {
        out.string(stream).varint(streamMicros);
      }
      if (sinceEnd > 0) {
        out.varint(sinceEnd);
      }
    }

    public static Lag readFrom(Bytes.Reader in) {
      String table = in.string();
      long micros = in.varint();
      int flags = in.int8();
      long missedLoad = in.varint();
      boolean clocksLeapt = (flags & CLOCKS_LEAPT) != 0;
      long otherPartition = (flags & HAS_OTHER_PARTITION) == 0 ? 0 : in.varint();
      boolean hasStream = (flags & HAS_STREAM) != 0;
      return new Lag(
          table,
          micros,
          clocksLeapt,
          missedLoad,
          hasStream ? in.string() : "",
          hasStream ? in.varint() : 0,
          otherPartition,
          (flags & EXCUSED) != 0,
          (flags & HAS_ENDED) == 0 ? 0 : in.varint());
    }
  }

  /** The lags of the tables without a stream, by id, which are alike for all models and shards. */
  private static final class Moment {
    private static final int MOST_TABLES = 1 << 10;

    final @Nullable Catalog catalog;
    final long asOf;

    /** Threads race on this, harmlessly. */
    final @Nullable Known[] lags = new Known[MOST_TABLES];

    Moment(@Nullable Catalog catalog, long asOf) {
      this.catalog = catalog;
      this.asOf = asOf;
    }

    @Nullable Lag find(int tableId) {
      Known known = lags[tableId & (MOST_TABLES - 1)];
      return known != null && known.tableId() == tableId ? known.lag() : null;
    }

    void keep(int tableId, Lag lag) {
      lags[tableId & (MOST_TABLES - 1)] = new Known(tableId, lag);
    }
  }

  private record Known(int tableId, Lag lag) {}

  private static volatile Moment newest = new Moment(null, Times.BEGINNING);

  private final int[] tableIds;

  /** Null for a source. */
  private final @Nullable ViewId[] storedViews;

  private Feeds(List<Table> tables) {
    tableIds = tables.stream().mapToInt(Table::id).toArray();
    storedViews =
        tables.stream()
            .map(table -> table.kind() == Table.Kind.SOURCE ? null : ViewId.parse(table.name()))
            .toArray(ViewId[]::new);
  }

  public static Feeds of(Catalog catalog, Plan plan) {
    return new Feeds(plan.tableIds().mapToObj(catalog::table).toList());
  }

  /** At a copy's newest instant. */
  public Lag lag(Catalog catalog, ShardStore store, @Nullable EntityKey entity, long asOf) {
    return lag(catalog, store, entity, asOf, false);
  }

  /** As it stood at {@code asOf}, which may be long ago. It never changes. */
  public Lag replayedLag(Catalog catalog, ShardStore store, EntityKey entity, long asOf) {
    return lag(
        catalog, store.keptWatermarks(), entity, asOf, catalog.cluster().follows(Level.V0_3, asOf));
  }

  private Lag lag(
      Catalog catalog,
      WatermarkHistory store,
      @Nullable EntityKey entity,
      long asOf,
      boolean lasting) {
    Lag worst = ofClocks(catalog, asOf);
    Moment moment = momentAt(catalog, asOf);
    for (int feed = 0; feed < tableIds.length; feed++) {
      Lag own = moment == null ? null : moment.find(tableIds[feed]);
      if (own == null) {
        Extent extent = catalog.history(tableIds[feed]).at(asOf);
        long watermark = watermark(catalog, extent.table(), store, entity, asOf, lasting);
        own = judge(catalog, feed, extent, extent.lag(watermark, asOf), asOf, asOf);
        own = own.worse(ofOtherPartitions(catalog, extent, store, watermark, asOf, asOf));
        if (moment != null && extent.table().stream() == null) {
          moment.keep(tableIds[feed], own);
        }
      }
      worst = worst.worse(own);
    }
    return worst;
  }

  /** Null for an instant before the newest that was asked for. */
  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Moment momentAt(Catalog catalog, long asOf) {
    Moment moment = newest;
    if (asOf < moment.asOf) {
      return null;
    }
    if (asOf > moment.asOf || catalog != moment.catalog) {
      moment = new Moment(catalog, asOf);
      newest = moment;
    }
    return moment;
  }

  /**
   * That of the training row which the evaluator has just made. An import makes a feed current only
   * for the values that have its rows, which are the simulated ones.
   */
  public Lag ofTrainingRow(
      Evaluator evaluator,
      Catalog catalog,
      ShardStore store,
      EntityKey entity,
      long time,
      long snapshot) {
    Lag worst = ofClocks(catalog, time);
    // No feed could deliver meanwhile, whatever its watermark claims.
    long down = catalog.cluster().clock().realLag(catalog.cluster().downFor(time), time);
    boolean upgraded = catalog.cluster().follows(Level.V0_3, snapshot);
    for (int feed = 0; feed < tableIds.length; feed++) {
      TableHistory history = catalog.history(tableIds[feed]);
      Extent served = history.inHindsight(time, snapshot);
      long watermark =
          watermark(catalog, served.table(), store.keptWatermarks(), entity, time, upgraded);
      long age = served.lag(watermark, time);
      if (!upgraded) {
        age = Math.min(age, sinceLaterImport(history, time, snapshot));
        worst = worst.worse(judge(catalog, feed, served, age, time, snapshot));
        continue;
      }
      if (evaluator.tookAsServed(tableIds[feed])) {
        worst =
            worst.worse(
                ofOtherPartitions(
                    catalog, served, store.keptWatermarks(), watermark, time, snapshot));
        worst = worst.worse(judge(catalog, feed, served, age, time, snapshot));
      }
      if (down > 0
          && (evaluator.tookAsServed(tableIds[feed])
              || !history.simulated(time, snapshot).loaded().contains(time))) {
        worst =
            worst.worse(
                new Lag(history.table().name(), down, false, 0, history.table().name(), down, 0));
      }
      if (evaluator.tookSimulated(tableIds[feed])) {
        Extent simulated = history.simulated(time, snapshot);
        worst =
            worst.worse(
                judge(catalog, feed, simulated, simulated.lag(watermark, time), time, snapshot));
      }
    }
    return worst;
  }

  /** Whatever {@code keyed_by_entity} says, any partition may hold a misplaced record. */
  private static Lag ofOtherPartitions(
      Catalog catalog, Extent extent, WatermarkHistory store, long own, long asOf, long knownAt) {
    Table table = extent.table();
    if (table.hadRangesAt(asOf)
        || !catalog.isKeyedByEntity(table, asOf)
        || !catalog.cluster().follows(Level.V0_5, knownAt)) {
      return Lag.NONE;
    }
    long least = Watermarks.of(catalog, table.id(), store, asOf);
    long lag = catalog.cluster().clock().realLag(extent.lag(least, asOf), asOf);
    return least < own && Staleness.isTooStale(lag) ? Lag.ofOtherPartition(lag) : Lag.NONE;
  }

  private static Lag ofClocks(Catalog catalog, long asOf) {
    long ahead = catalog.cluster().clock().farAhead(asOf);
    return ahead == 0 ? Lag.NONE : new Lag("", Math.abs(ahead), ahead < 0, 0);
  }

  /**
   * A {@code lasting} one lags by at least a second, since a step that has not ended may yet be
   * forgotten. Those from before the upgrade are all kept or forgotten by now: a restart lies
   * between.
   */
  private long watermark(
      Catalog catalog,
      Table table,
      WatermarkHistory store,
      @Nullable EntityKey entity,
      long asOf,
      boolean lasting) {
    if (table.stream() == null) {
      return Times.BEGINNING;
    }
    long watermark =
        entity == null
            ? Watermarks.of(catalog, table.id(), store, asOf)
            : Watermarks.of(catalog, table, store, entity, asOf);
    return lasting ? Math.min(watermark, asOf - ShardStore.LEAST_KEPT_LAG) : watermark;
  }

  /** That of a feed whose watermark is {@code age} behind, by the rules of {@code knownAt}. */
  private Lag judge(Catalog catalog, int feed, Extent extent, long age, long asOf, long knownAt) {
    ClockHistory clock = catalog.cluster().clock();
    Table table = extent.table();
    long real = clock.realLag(age, asOf);
    boolean streams = table.stream() != null;
    long lag = streams || extent.isOverdue(real, asOf) ? real : 0;
    if (storedViews[feed] instanceof ViewId view
        && (streams || catalog.cluster().follows(Level.V0_3, asOf))) {
      // A stopped view is not current, whatever its watermark claims.
      lag = Math.max(lag, clock.realLag(catalog.view(view).stoppedFor(asOf), asOf));
    }
    long late = extent.isLate(real, asOf) ? real : 0;
    if (lag == 0 && late == 0) {
      return Lag.NONE;
    }
    if (!streams || !catalog.cluster().follows(Level.V0_5, knownAt)) {
      return new Lag(table.name(), lag, false, late);
    }
    // A current stream is spared the search.
    long sinceEnd =
        lag > ShardStore.LEAST_KEPT_LAG && catalog.cluster().follows(Level.V0_7, knownAt)
            ? Math.min(lag, clock.realLag(endedFor(catalog, feed, asOf), asOf))
            : 0;
    return new Lag(table.name(), lag, false, late, table.name(), lag, 0, false, sinceEnd);
  }

  /** For how long a feed had been retired or stopped, or else 0. A retired view is stopped. */
  private long endedFor(Catalog catalog, int feed, long asOf) {
    if (storedViews[feed] instanceof ViewId view) {
      return catalog.view(view).stoppedFor(asOf);
    }
    for (Gap gap : catalog.history(tableIds[feed]).gaps()) {
      if (gap.cause() == Gap.Cause.RETIRED
          && gap.at(asOf) instanceof Gap.Version then
          && then.range().to() == Times.NEVER) {
        return asOf - then.range().from();
      }
    }
    return 0;
  }

  /** What a snapshot from before the upgrade took for the lag. */
  private static long sinceLaterImport(TableHistory history, long asOf, long snapshot) {
    long least = Long.MAX_VALUE;
    for (LoadState load : history.loadStates()) {
      if (load.kind() == LoadState.Kind.IMPORT
          && load.publishedAt() > asOf
          && load.visibleAt(snapshot)
          && load.range().from() <= asOf) {
        least = Math.min(least, Math.max(0, asOf - load.range().to()));
      }
    }
    return least;
  }
}
