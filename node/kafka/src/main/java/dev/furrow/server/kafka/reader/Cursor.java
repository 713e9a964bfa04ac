package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.shards.FeedKey;
import dev.furrow.core.Bursts;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Erasure;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.Unlinkings;
import dev.furrow.server.ingest.WriterHeartbeat;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.client.Fetches;
import dev.furrow.server.kafka.client.LogSampler;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.Topic;
import dev.furrow.server.kafka.formats.ChangeDecoder;
import dev.furrow.server.kafka.formats.FieldWatch;
import dev.furrow.server.kafka.formats.Provenances;
import dev.furrow.server.kafka.formats.Provenances.Form;
import dev.furrow.server.kafka.formats.RecordDecoder;
import dev.furrow.server.kafka.formats.UnappliedDeletionException;
import dev.furrow.server.kafka.legacy.SnapshotWatch;
import dev.furrow.server.node.Watermarks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One place in a node's partitions, and the feeds of the shards that are at or near that place. */
final class Cursor implements AutoCloseable {
  /** What the cursors of one reader share. */
  record Context(
      Assignment assignment,
      TopicFacts watch,
      RecordDecoder decoder,
      LogSampler sampler,
      Holes holes,
      Destination destination,
      ReaderStatus status) {
    Topic topic() {
      return watch.topic();
    }

    /** For every record whose entity can be read. */
    void checkPlace(EntityKey entity, int partition) {
      if (assignment.kafka().keyedByEntity()
          && !assignment.kafka().hasRanges()
          && Watermarks.partitionOf(entity, topic().partitionCount()) != partition) {
        status.noteMisKeying();
      }
    }
  }

  /** Looking at the clock for each record would add a fiftieth to its cost. */
  private static final int RECORDS_PER_LOOK = 16;

  private final Context context;
  private final Topic topic;
  private final LaneClocks clocks;

  private final List<ShardFeed> feeds = new ArrayList<>();
  private final Bookmarks place;
  private final Fetches fetches;
  private final long[] watermarks;
  private final @Nullable Position[] stops;

  /** Null unless the table is a mirror. */
  private final @Nullable ChangeGate changes;

  private final BadRecords bad;
  private final FieldWatch fields;
  private final SnapshotWatch snapshots;

  /** By partition, the last row's key if Debezium had deleted that row. */
  private final @Nullable ByteBuffer[] deletedKeys;

  /** The same if that row was rejected. */
  private final @Nullable ByteBuffer[] rejectedKeys;

  /** By partition, the offset of the last record that was taken. */
  private final long[] lastRead;

  /** The partitions whose last row had a key other than its entity, such as a wrapped one. */
  private final BitSet otherKeys = new BitSet();

  /** The partitions in which a row has shown that. */
  private final BitSet keysSeen = new BitSet();

  private boolean hasFlattenedGap;
  private ShardMap map;
  private @Nullable ShardFeed[] byShard;

  Cursor(
      Context context, Consumer<ByteBuffer, ByteBuffer> consumer, Fetches fetches, ShardMap map) {
    this.fetches = fetches;
    this.context = context;
    topic = context.topic();
    clocks =
        new LaneClocks(
            context.assignment().rule(), topic.partitionCount(), context.watch().confirmations());
    place = new Bookmarks(context, consumer, feeds, clocks);
    this.map = map;
    byShard = new ShardFeed[map.idLimit()];
    watermarks = new long[topic.partitionCount()];
    stops = new Position[topic.partitionCount()];
    deletedKeys = new ByteBuffer[topic.partitionCount()];
    rejectedKeys = new ByteBuffer[topic.partitionCount()];
    lastRead = new long[topic.partitionCount()];
    Arrays.fill(lastRead, Long.MAX_VALUE);
    bad = new BadRecords(context, place, this::feedOf);
    snapshots =
        new SnapshotWatch(
            context.decoder(),
            context.sampler(),
            topic.partitionCount(),
            context.destination()::lose);
    fields =
        new FieldWatch(
            context.assignment().table(),
            context.decoder(),
            context.destination()::unnamedFields,
            context.destination()::noteNamed);
    changes =
        context.assignment().table().isMirror()
            ? new ChangeGate(context, place, feeds, stops, new ToFeeds())
            : null;
  }

  Fetches fetches() {
    return fetches;
  }

  List<ShardFeed> feeds() {
    return feeds;
  }

  /** That of an entity's shard, if it is this cursor's and has yet to get the record. */
  private @Nullable ShardFeed feedOf(long hash, ConsumerRecord<?, ?> record) {
    if (context.assignment().isRanged()
        && EntityKey.shardOf(hash, topic.partitionCount()) != record.partition()) {
      context.destination().noteStray();
      return null;
    }
    ShardFeed feed = byShard[map.shardOf(hash)];
    return feed != null && feed.lacks(record.partition(), record.offset()) ? feed : null;
  }

  /** Drops the feeds of the shards that have split. */
  void follow(ShardMap next) {
    map = next;
    feeds.removeIf(feed -> !next.has(feed.shard()));
    byShard = new ShardFeed[next.idLimit()];
    feeds.forEach(feed -> byShard[feed.shard()] = feed);
    place.dropUnfed();
  }

  /** How many records lie between this cursor and the feed. */
  long distanceTo(ShardFeed feed) {
    return place.distanceTo(feed.partitions(), feed::nextOffset);
  }

  long distanceTo(Cursor other) {
    return place.distanceTo(other.place.partitions(), at -> other.place.offsets()[at]);
  }

  /**
   * Steps back to where the feed is, if need be. The feeds that are further on skip the repeats.
   */
  void add(ShardFeed feed, long now) {
    stepBackTo(feed, now);
    feeds.add(feed);
    byShard[feed.shard()] = feed;
    lookBehind(feed, now);
  }

  /** Has one of its feeds take the partitions of another to the same shard too. */
  void extend(ShardFeed feed, ShardFeed further, long now) {
    stepBackTo(further, now);
    feed.adopt(further);
    lookBehind(further, now);
  }

  private void stepBackTo(ShardFeed feed, long now) {
    if (feed.isWithinRound() || feeds.stream().anyMatch(ShardFeed::isWithinRound)) {
      throw new IllegalStateException("a feed whose round has not ended would take its rows twice");
    }
    for (int partition : feed.partitions()) {
      // A watermark may be the beginning of time, and one from ahead says nothing.
      long watermark = feed.watermark(partition);
      place.stepBackTo(
          partition,
          feed.position(partition),
          watermark > now + Times.SECOND ? Long.MAX_VALUE : now - Math.max(0, watermark));
    }
  }

  private void lookBehind(ShardFeed feed, long now) {
    for (int partition : feed.partitions()) {
      if (feed.takeFoundByTime(partition)) {
        place.lookBehind(partition, feed.nextOffset(partition), now);
      }
    }
  }

  /** Moves every feed's writes along, and drops the broken feeds. Returns those. */
  List<ShardFeed> pump() {
    List<ShardFeed> broken = new ArrayList<>();
    long nanos = System.nanoTime();
    for (ShardFeed feed : feeds) {
      Bursts.giveWay();
      feed.pump(nanos);
      if (feed.isBroken()) {
        byShard[feed.shard()] = null;
        broken.add(feed);
      }
    }
    if (feeds.removeIf(ShardFeed::isBroken)) {
      place.dropUnfed();
    }
    return broken;
  }

  /** How many records the broker had beyond this cursor, when it last said. */
  long backlog() {
    return place.backlog();
  }

  boolean holdsMuch() {
    return changes != null && changes.holdsMuch();
  }

  boolean isAtEnd() {
    return place.isAtEnd();
  }

  boolean hasRoom() {
    return feeds.stream().noneMatch(ShardFeed::isFull);
  }

  /** Whether writes are held back for the quarantine, and so need prompt pumping. */
  boolean awaitsQuarantine() {
    return bad.stored().state() != CompletableFuture.State.SUCCESS;
  }

  ConsumerRecords<ByteBuffer, ByteBuffer> poll(Duration wait) {
    place.checkLeaders();
    return place.poll(wait);
  }

  /** Hands each record to its shard's feed, and returns how many rows were new. */
  int take(ConsumerRecords<ByteBuffer, ByteBuffer> records, long now) {
    int taken = 0;
    int seen = 0;
    fields.refresh();
    for (TopicPartition at : records.partitions()) {
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(at)) {
        if (++seen % RECORDS_PER_LOOK == 0) {
          Bursts.giveWay();
        }
        taken += (changes != null ? takeChange(changes, record, now) : take(record, now)) ? 1 : 0;
      }
    }
    place.passRest(records, now);
    return taken;
  }

  private boolean take(ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    place.reach(record, now);
    if (record.offset() <= lastRead[record.partition()]) {
      rejectedKeys[record.partition()] = null;
      deletedKeys[record.partition()] = null;
      if (record.value() == null) {
        recallDeletionBefore(record, now);
      }
    }
    lastRead[record.partition()] = record.offset();
    snapshots.check(record);
    if (!hasFlattenedGap && FlattenedGap.isCalledFor(record)) {
      hasFlattenedGap = context.destination().openFlattenedGap();
    }
    Row row = decode(record, now);
    place.pass(record);
    if (row == null) {
      if (bad.isFull()) {
        // A flood of bad records is read only as fast as the quarantine takes it.
        endRound();
        bad.awaitStored();
      }
      return false;
    }
    bad.countGood(record);
    // A tombstone has no event time to show how far its producer has got.
    if (record.value() != null) {
      clocks.event(record.partition(), row.eventTime(), record.timestamp(), now);
    }
    ShardFeed feed = feedOf(row.entityHash(), record);
    if (feed == null) {
      return false;
    }
    boolean isNew = give(feed, row, record, now);
    if (feed.holdsLargeWrite()) {
      endRound();
    }
    return isNew;
  }

  /** Returns false, since its rows are counted once they are given to the feeds. */
  private boolean takeChange(
      ChangeGate gate, ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    place.reach(record, now);
    // Debezium's tombstones only serve compaction.
    if (record.value() != null) {
      FeedKey usual = context.destination().feedKey();
      ChangeDecoder.Decoded change =
          context
              .decoder()
              .change(
                  record.key(),
                  usual == null ? null : usual.columns(),
                  record.value(),
                  now,
                  row -> fields.check(row, LogSampler.timeOf(record)));
      gate.hold(record, change, now);
      if (change.isUntraced()) {
        // Its gap opens at once, since only a snapshot that begins afterwards closes that.
        bad.add(record, Objects.requireNonNull(change.fault()), null, now);
      } else {
        bad.countGood(record);
      }
    }
    place.pass(record);
    if (gate.isFull() || bad.isFull()) {
      endRound();
    }
    return false;
  }

  /** Takes the changes that a mirror's gate lets through. */
  private final class ToFeeds implements ChangeGate.Outlet {
    @Override
    public boolean give(HeldChanges.Change change) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = change.record();
      boolean isNew = false;
      boolean holdsLargeWrite = false;
      for (Row row : change.rows()) {
        if (feedOf(row.entityHash(), record) instanceof ShardFeed feed) {
          isNew |= Cursor.this.give(feed, row, record, change.readAt());
          holdsLargeWrite |= feed.holdsLargeWrite();
        }
      }
      context.destination().count(isNew ? 1 : 0);
      if (change.stamp().isOfWholeTable()) {
        feeds.stream()
            .filter(feed -> feed.lacks(record.partition(), record.offset()))
            .forEach(feed -> feed.add(change.stamp().asRow()));
      }
      if (change.fault() instanceof ChangeDecoder.Fault fault) {
        bad.add(record, fault, change.stamp(), change.readAt());
      }
      return holdsLargeWrite || bad.isFull();
    }

    @Override
    public void write(long[] marks) {
      endWrites(marks);
      if (bad.isFull()) {
        bad.awaitStored();
      }
    }
  }

  /** Returns false if an erasure has taken the row. */
  private boolean give(
      ShardFeed feed, Row row, ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    long writtenFrom = feed.watermark(record.partition());
    long readAt = now;
    if (lastErasureOf(row) instanceof Erasure erasure) {
      // A row that is dated up to its erasure is for the shard to drop.
      if (row.eventTime() > erasure.at()
          && context.destination().isTakenBy(erasure, record, row.eventTime(), writtenFrom)) {
        return false;
      }
      // A shard turns down whatever seems to come from a reader that has not heard of the erasure,
      // even the deletion that stands in for a dropped row.
      writtenFrom = Math.max(writtenFrom, erasure.at() + 1);
      readAt = Math.max(now, erasure.at() + 1);
    }
    if (!context.destination().siftKeys(row, record, feed)) {
      return false;
    }
    if (changes != null) {
      // It serves only to tell whether an erasure has overtaken the row.
      row.provenance(
          Provenances.of(record, topic.identity(), Math.max(0, writtenFrom), readAt)
              .inTurn(true)
              .as(Provenance.Kind.EVENT));
    } else if (Provenances.isNeeded(context.assignment(), row)) {
      Provenance source =
          Provenances.of(record, topic.identity(), writtenFrom, readAt)
              .inTurn(context.assignment().level().isAtLeast(Level.V0_5));
      Form form =
          record.value() == null ? Form.TOMBSTONE : Form.of(row, context.decoder().saidDeleted());
      Provenances.give(context.decoder(), row, source, LogSampler.timeOf(record), form, now);
    }
    if (!feed.isWithinRound() && context.assignment().sendsUnlinkings()) {
      feed.add(Unlinkings.announcement(context.assignment().table().schema().fields().size()));
    }
    feed.add(row);
    return true;
  }

  private @Nullable Erasure lastErasureOf(Row row) {
    ErasedRows erased = context.destination().erased();
    return erased.mayHave(row.entityHash()) ? erased.findLast(row.entityKey()) : null;
  }

  /** Turns what was taken into one write for each shard. */
  void endRound() {
    boolean sameTopic = context.watch().isSameTopic();
    for (int partition : place.partitions()) {
      watermarks[partition] =
          sameTopic && place.isSound(partition)
              ? clocks.watermark(partition, place.offsets()[partition])
              : Times.BEGINNING;
    }
    if (changes == null) {
      endWrites(watermarks);
    } else {
      changes.endRound(watermarks);
    }
  }

  private void endWrites(long[] marks) {
    fields.settle();
    bad.file();
    long nanos = System.nanoTime();
    for (ShardFeed feed : feeds) {
      feed.endRound(place, stops, marks, bad.stored(), nanos);
    }
  }

  boolean lostRejects() {
    return bad.stored().isCompletedExceptionally();
  }

  @Override
  public void close() {
    place.close();
  }

  /** Null for a heartbeat, a needless tombstone or a bad record. */
  private @Nullable Row decode(ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    ByteBuffer value = record.value();
    try {
      WriterHeartbeat beat = context.decoder().heartbeat(value, now);
      if (beat != null) {
        clocks.heartbeat(record.partition(), beat, record.timestamp());
        return null;
      }
      if (value == null) {
        // Debezium sends a tombstone after each deletion, only for compaction's sake.
        if (isKeyOf(record, deletedKeys)) {
          return null;
        }
        Row nulls = context.decoder().tombstone(record, hasOtherKeys(record.partition()), now);
        context.checkPlace(nulls.entityKey(), record.partition());
        return nulls;
      }
      rejectedKeys[record.partition()] = null;
      deletedKeys[record.partition()] = null;
      Row row = context.decoder().row(value, now);
      deletedKeys[record.partition()] = context.decoder().saidDeleted() ? record.key() : null;
      if (context.decoder().isSkipped()) {
        if (context.assignment().sendsUnlinkings()) {
          unlink(record, now);
        }
        // It still shows how far its producer has got.
        if (row.eventTime() != Times.NEVER) {
          clocks.event(record.partition(), row.eventTime(), record.timestamp(), now);
        }
        return null;
      }
      if (context.assignment().kafka().keyedByEntity()) {
        checkKeying(row, record);
      }
      fields.check(row, LogSampler.timeOf(record));
      return row;
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      if (value == null && isKeyOf(record, rejectedKeys)) {
        return null; // The deletion before it is a reject already, which a replay can apply.
      }
      boolean isDeletion = value != null && e instanceof UnappliedDeletionException;
      rejectedKeys[record.partition()] = isDeletion ? record.key() : null;
      bad.add(record, e.getMessage(), now);
      return null;
    }
  }

  /** Any shard may have the row of a change whose entity is null. */
  private void unlink(ConsumerRecord<ByteBuffer, ByteBuffer> record, long now) {
    Provenance source =
        Provenances.of(record, topic.identity(), place.watermark(record.partition()), now)
            .inTurn(true);
    Row unlinking =
        context.decoder().unlinking(record.value(), source, LogSampler.timeOf(record), now);
    if (unlinking == null) {
      return;
    }
    if (context.assignment().isRanged()) {
      context.destination().noteStray();
      return;
    }
    for (ShardFeed feed : feeds) {
      if (feed.lacks(record.partition(), record.offset())) {
        feed.add(unlinking);
      }
    }
  }

  private static boolean isKeyOf(
      ConsumerRecord<ByteBuffer, ByteBuffer> record, @Nullable ByteBuffer[] byPartition) {
    return record.key() != null && record.key().equals(byPartition[record.partition()]);
  }

  /** Reading may start between Debezium's two records. */
  private void recallDeletionBefore(ConsumerRecord<?, ?> tombstone, long now) {
    ConsumerRecord<ByteBuffer, ByteBuffer> before =
        context.sampler().recordBefore(tombstone.partition(), tombstone.offset());
    if (before == null || before.value() == null) {
      return;
    }
    try {
      var _ = context.decoder().row(before.value(), now);
      deletedKeys[before.partition()] = context.decoder().saidDeleted() ? before.key() : null;
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      rejectedKeys[before.partition()] =
          e instanceof UnappliedDeletionException ? before.key() : null;
    }
  }

  private boolean hasOtherKeys(int partition) {
    return keysSeen.get(partition)
        ? otherKeys.get(partition)
        : context.destination().hasOtherKeys();
  }

  private void checkKeying(Row row, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    int partition = record.partition();
    keysSeen.set(partition);
    otherKeys.set(partition, !isKeyedBy(row, record));
    if (otherKeys.get(partition) && record.key() != null && !context.destination().hasOtherKeys()) {
      context.destination().noteOtherKey();
    }
    context.checkPlace(row.entityKey(), partition);
  }

  private static boolean isKeyedBy(Row row, ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    return ByteBuffer.wrap(row.entityKey().bytes()).equals(record.key());
  }
}
