package dev.furrow.server.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.tables.LagRules;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Murmur2;
import dev.furrow.core.Times;
import dev.furrow.store.ShardStore;
import dev.furrow.store.WatermarkHistory;
import java.util.List;

/** How complete a stream is, as its writers work it out and as readers ask for it. */
public final class Watermarks {
  /** How far a writer's clock may run ahead before its times count as future-dated. */
  public static final long CLOCK_SKEW = 2 * Times.SECOND;

  private Watermarks() {}

  /**
   * How far a shard's copy of a stream was complete at {@code asOf}; {@link TableHistory#lag} adds
   * loads to that.
   */
  public static long of(Catalog catalog, int tableId, WatermarkHistory store, long asOf) {
    return ofAllLanes(catalog.table(tableId), store, asOf);
  }

  /** The same for one entity, which needs only its own partition if the topic was keyed then. */
  public static long of(
      Catalog catalog, Table table, WatermarkHistory store, EntityKey entity, long asOf) {
    if (table.hadRangesAt(asOf) || mayLackStrays(table, store, asOf)) {
      return ofAllLanes(table, store, asOf);
    }
    int partitions = catalog.keyedPartitions(table, asOf);
    long own =
        partitions == 0
            ? ShardStore.NO_WATERMARK
            : ofOwnPartitions(table, store, entity, partitions, asOf);
    return own == ShardStore.NO_WATERMARK
        ? ofAllLanes(table, store, asOf)
        : unlessVoid(table, own, asOf);
  }

  /** Whether some partition has yet to be read past the time when the keying was declared. */
  private static boolean mayLackStrays(Table table, WatermarkHistory store, long asOf) {
    long since = table.keyedSince(asOf);
    return since != Times.BEGINNING && kept(store.watermark(table.id(), asOf), asOf) <= since;
  }

  /** What a copy keeps of a watermark. A verdict on an instant that goes by it never changes. */
  private static long kept(long watermark, long asOf) {
    return Math.min(watermark, asOf - ShardStore.LEAST_KEPT_LAG);
  }

  private static long unlessVoid(Table table, long watermark, long asOf) {
    StreamSettings stream = table.stream();
    long kept = kept(watermark, asOf);
    return stream == null || kept > stream.voidThrough(asOf) ? watermark : ShardStore.NO_WATERMARK;
  }

  private static long ofAllLanes(Table table, WatermarkHistory store, long asOf) {
    List<Integer> lanes =
        table.stream() instanceof StreamSettings stream ? stream.lanesAt(asOf) : List.of();
    long least = lanes.isEmpty() ? store.watermark(table.id(), asOf) : Times.NEVER;
    for (int i = 0; i < lanes.size(); i++) {
      least = Math.min(least, store.watermark(table.id(), lanes.get(i), asOf));
    }
    return unlessVoid(table, least, asOf);
  }

  /** An entity's partitions from before the topic grew count while they may hold its records. */
  private static long ofOwnPartitions(
      Table table, WatermarkHistory store, EntityKey entity, int partitions, long asOf) {
    long least = store.watermark(table.id(), partitionOf(entity, partitions), asOf);
    for (LagRules former : table.formerRules()) {
      if (former.grew() && former.until() <= asOf && former.partitions() < partitions) {
        long old = store.watermark(table.id(), partitionOf(entity, former.partitions()), asOf);
        least = former.mayHoldBack(old) ? Math.min(least, old) : least;
      }
    }
    return least;
  }

  /** Where Kafka's Java producer puts a record whose key is the entity's text. */
  public static int partitionOf(EntityKey entity, int partitions) {
    return Murmur2.partitionOf(entity.bytes(), 0, entity.bytes().length, partitions);
  }

  /** What an event shows about its stream. A future-dated one shows nothing, so it hides no lag. */
  public static long shownBy(long eventTime, long now) {
    return eventTime > now + CLOCK_SKEW ? Times.BEGINNING : Math.min(eventTime, now);
  }
}
