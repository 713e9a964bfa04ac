package dev.furrow.server.kafka;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.Stamp;
import dev.furrow.server.ingest.Watermarks;
import dev.furrow.server.kafka.Deletions.Deletion;
import dev.furrow.server.kafka.Deletions.Nulls;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Gathers a cursor's deletions in a view, so that many take one call to each shard. */
final class PendingDeletions {
  /** Keeps each call short, since scoring may be waiting for its thread. */
  private static final int MOST = 2_048;

  private record Pending(Deletion deletion, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    Stamp.Kind kind() {
      if (!deletion.isAtItsRow()) {
        return Stamp.Kind.TOMBSTONE;
      }
      return deletion.wholeEntity() ? Stamp.Kind.ENTITY_DELETED : Stamp.Kind.ROW_DELETED;
    }

    /** Whether its nulls at that time just take the place of the row that it names. */
    boolean names(long time) {
      return deletion.isAtItsRow() && time == deletion.time();
    }
  }

  private final Cursor.Context context;
  private final Table table;
  private final boolean isAllFromTheTopic;
  private final BadRecords bad;
  private final Map<ShardFeed, List<Pending>> byFeed = new LinkedHashMap<>();
  private final LongSet entities = new LongOpenHashSet();
  private int count;
  private long now;

  PendingDeletions(Cursor.Context context, BadRecords bad) {
    this.context = context;
    this.bad = bad;
    table = context.assignment().table();
    // A table that gains a topic gets a former rule without partitions, or a restart.
    isAllFromTheTopic =
        !table.takesHttpRows()
            && requireNonNull(table.stream()).restarts().isEmpty()
            && table.formerRules().stream().allMatch(former -> former.partitions() > 0);
  }

  /** Call this before taking a row with values, which must follow its entity's deletions. */
  void makeWayFor(Row row) {
    if (!entities.isEmpty() && entities.contains(row.entityHash())) {
      settle();
    }
  }

  void add(
      Row row,
      boolean wholeEntity,
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      ShardFeed feed,
      long now) {
    this.now = now;
    EntityKey entity = row.entityKey();
    long writtenAt = Math.min(now, feed.earliestWriteOf(record));
    long rowTime = record.value() == null ? Times.NEVER : row.eventTime();
    // An entity is gone at once, though the row that its record names is dated ahead.
    long time = wholeEntity && row.eventTime() > now ? writtenAt : row.eventTime();
    // Outside its own partition, it may be from before the topic grew.
    boolean inOrder =
        isAllFromTheTopic
            && Watermarks.partitionOf(entity, context.topic().partitionCount())
                == record.partition();
    Deletion deletion =
        new Deletion(entity.toString(), time, writtenAt, rowTime, wholeEntity, inOrder);
    byFeed.computeIfAbsent(feed, _ -> new ArrayList<>()).add(new Pending(deletion, record));
    entities.add(row.entityHash());
    if (++count >= MOST) {
      settle();
    }
  }

  /** Waits for the shards, and hands the feeds their rows of nulls. */
  void settle() {
    Map<ShardFeed, CompletableFuture<List<Nulls>>> answers = new LinkedHashMap<>();
    byFeed.forEach(
        (feed, own) ->
            answers.put(
                feed,
                context
                    .destination()
                    .nullsFor(own.stream().map(Pending::deletion).toList(), feed)));
    byFeed.forEach(
        (feed, own) -> {
          try {
            List<Nulls> nulls = Futures.await(requireNonNull(answers.get(feed)));
            for (int i = 0; i < own.size(); i++) {
              apply(own.get(i), nulls.get(i), feed);
            }
          } catch (FurrowException e) {
            // The shard does not answer, and must not hold up the others.
            feed.abandon();
          }
        });
    byFeed.clear();
    entities.clear();
    count = 0;
  }

  private void apply(Pending pending, Nulls nulls, ShardFeed feed) {
    Row row =
        new Row(table.schema().fields().size()).entity(EntityKey.of(pending.deletion().entity()));
    long stamp = feed.stamp(pending.kind(), row, pending.record());
    for (long time : nulls.times()) {
      feed.addNulls(row.time(time).stamp(pending.names(time) ? Stamp.ofRowNamedBy(stamp) : stamp));
    }
    if (nulls.sparedInDoubt() != Times.BEGINNING) {
      bad.addDeletion(
          pending.record(),
          "its entity has a later row, which may or may not be the newer",
          nulls.sparedInDoubt(),
          now);
    }
  }
}
