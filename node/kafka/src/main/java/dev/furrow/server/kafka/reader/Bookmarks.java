package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.server.kafka.client.LogSampler;
import dev.furrow.server.kafka.client.PinnedConsumer;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.Prints;
import dev.furrow.server.kafka.client.Unpacker;
import dev.furrow.server.kafka.legacy.ShortPrints;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Where a cursor stands in each partition. It passes no offset without either its record or a gap
 * in the catalog, and notices when the log is no longer the one that the shards have read.
 */
final class Bookmarks implements AutoCloseable {
  private final Cursor.Context context;
  private final Consumer<ByteBuffer, ByteBuffer> consumer;
  private final List<ShardFeed> feeds;
  private final LaneClocks clocks;

  /** Those that some feed takes. */
  private final List<Integer> partitions = new ArrayList<>();

  private final long[] offsets;
  private final int[] epochs;
  private final long[] prints;

  /** The last record of this poll, until its print is needed. */
  private final List<@Nullable ConsumerRecord<ByteBuffer, ByteBuffer>> unprinted;

  private final boolean hasLongPrints;

  /** Where the brokers last said that the partitions start, and those yet to be looked at. */
  private Map<Integer, Long> logStarts = Map.of();

  private final Deque<Integer> unreviewed = new ArrayDeque<>();

  /** By partition of a topic without an id, the place at the last review. */
  private final Map<Integer, Position> anchors = new HashMap<>();

  private final Continuity continuity;
  private boolean isInTouch = true;

  /** The epochs of the last leaders that were asked, and agreed, that their logs lead here. */
  private final int[] askedLeaders;

  private final int[] agreedLeaders;

  /** By partition, the last start that was looked behind. Most shards have the same. */
  private final Map<Integer, Long> checkedStarts = new HashMap<>();

  /** {@code feeds} are the cursor's, which it keeps changing. */
  Bookmarks(
      Cursor.Context context,
      Consumer<ByteBuffer, ByteBuffer> consumer,
      List<ShardFeed> feeds,
      LaneClocks clocks) {
    this.context = context;
    this.consumer = consumer;
    this.feeds = feeds;
    this.clocks = clocks;
    offsets = new long[context.topic().partitionCount()];
    Arrays.fill(offsets, Long.MAX_VALUE);
    epochs = new int[offsets.length];
    Arrays.fill(epochs, Position.NO_EPOCH);
    prints = new long[offsets.length];
    unprinted = new ArrayList<>(Collections.nCopies(offsets.length, null));
    hasLongPrints = context.assignment().level().isAtLeast(Level.V0_6);
    continuity = new Continuity(context.sampler());
    askedLeaders = epochs.clone();
    agreedLeaders = epochs.clone();
  }

  List<Integer> partitions() {
    return partitions;
  }

  /** Call this when feeds have left. */
  void dropUnfed() {
    List<Integer> unfed =
        partitions.stream().filter(at -> feeds.stream().noneMatch(feed -> feed.takes(at))).toList();
    partitions.removeAll(unfed);
    unfed.forEach(partition -> offsets[partition] = Long.MAX_VALUE);
    assign();
  }

  /**
   * A pause would not do: it sets a half-read fetch aside, and there is only one {@link Unpacker}.
   */
  private void assign() {
    consumer.assign(partitions.stream().map(this::named).toList());
  }

  /** How many records lie between here and those offsets, in the partitions that both read. */
  long distanceTo(List<Integer> theirPartitions, IntToLongFunction theirOffsets) {
    return theirPartitions.stream()
        .filter(partitions::contains)
        .mapToLong(partition -> Math.abs(offsets[partition] - theirOffsets.applyAsLong(partition)))
        .sum();
  }

  /** By partition. */
  long[] offsets() {
    return offsets;
  }

  int[] epochs() {
    return epochs;
  }

  long print(int partition) {
    if (unprinted.set(partition, null) instanceof ConsumerRecord<ByteBuffer, ByteBuffer> last) {
      prints[partition] = hasLongPrints ? Prints.of(last) : ShortPrints.of(last);
    }
    return prints[partition];
  }

  /** Whether a feed at the same offset may take this print for its own. */
  boolean vouchesForPrint(int partition) {
    return hasLongPrints
        && print(partition) != Position.NO_PRINT
        && !continuity.isDoubted(partition);
  }

  /** How many records the broker had beyond here, when it last said. */
  long backlog() {
    return partitions.stream()
        .mapToLong(partition -> consumer.currentLag(named(partition)).orElse(0))
        .sum();
  }

  /** False until the broker has said where each partition ends. */
  boolean isAtEnd() {
    return partitions.stream().allMatch(one -> consumer.currentLag(named(one)).orElse(1) == 0);
  }

  void stepBackTo(int partition, Position position, long unseenFor) {
    continuity.doubt(partition, position, unseenFor);
    if (!partitions.contains(partition)) {
      partitions.add(partition);
      assign();
    }
    if (position.offset() < offsets[partition]) {
      clocks.forget(partition);
      moveTo(partition, position);
    }
  }

  ConsumerRecords<ByteBuffer, ByteBuffer> poll(Duration wait) {
    ConsumerRecords<ByteBuffer, ByteBuffer> records;
    try {
      records = consumer.poll(wait);
    } catch (OffsetOutOfRangeException e) {
      recover(e);
      return ConsumerRecords.empty();
    }
    records.partitions().forEach(at -> checkFeedsAhead(at.partition(), records.records(at)));
    return records;
  }

  /** Call this before taking the record. */
  void reach(ConsumerRecord<?, ?> record, long now) {
    if (continuity.isDoubted(record.partition())) {
      report(continuity.checkUpTo(record.partition(), record.offset()), record.partition());
    }
    if (record.offset() != offsets[record.partition()]) {
      crossHole(
          record.partition(),
          offsets[record.partition()],
          record.offset(),
          LogSampler.appendedAt(record),
          now);
    }
  }

  private void report(Continuity.Verdict verdict, int partition) {
    long offset = offsets[partition];
    switch (verdict) {
      case SAME -> {}
      case UNKNOWN ->
          context
              .destination()
              .lose(
                  new Loss(
                      Gap.Cause.UNCHECKED, partition, offset, watermark(partition), Times.NEVER));
      // Nobody can say where the logs part.
      case BROKEN ->
          context
              .destination()
              .lose(
                  new Loss(Gap.Cause.TRUNCATION, partition, offset, Times.BEGINNING, Times.NEVER));
    }
  }

  /** Looks at one partition a poll, each time that their leaders have said where they start. */
  @SuppressWarnings("ReferenceEquality") // An equal answer is still a new sign of life.
  private void reviewNext() {
    Map<Integer, Long> seen = context.watch().logStarts();
    if (seen != logStarts) {
      logStarts = seen;
      unreviewed.clear();
      unreviewed.addAll(partitions);
    }
    if (unreviewed.poll() instanceof Integer partition
        && partitions.contains(partition)
        && seen.get(partition) instanceof Long oldest) {
      review(partition, oldest);
    }
  }

  /**
   * Checks a silent partition's place while its last record is still there, and keeps its print
   * current, so that a later reader seldom finds nothing to compare.
   */
  private void review(int partition, long oldest) {
    LogSampler sampler = context.sampler();
    if (continuity.isDoubted(partition)) {
      report(continuity.checkUpTo(partition, sampler.endOffset(partition)), partition);
    }
    if (continuity.isDoubted(partition)) {
      return;
    }
    long offset = offsets[partition];
    boolean lacksPrint = print(partition) == Position.NO_PRINT || Prints.isShort(print(partition));
    if (offset == oldest) {
      prints[partition] = Prints.LOG_START;
    } else if (lacksPrint && oldest < offset && offset <= sampler.endOffset(partition)) {
      sampler.printsBefore(partition, offset).forEach(found -> prints[partition] = found);
    }
    // Before Kafka 2.8 only its records show that a topic was made again.
    if (context.topic().id().equals(Uuid.ZERO_UUID)
        && anchors.put(partition, position(partition)) instanceof Position anchor
        && anchor.print() != Position.NO_PRINT
        && anchor.offset() <= sampler.endOffset(partition)
        && continuity.check(partition, anchor) == Continuity.Verdict.BROKEN) {
      report(Continuity.Verdict.BROKEN, partition);
    }
  }

  /**
   * A search by time finds the first record that is left. If compaction took those just before it,
   * they too may have been from after that time.
   */
  void lookBehind(int partition, long start, long now) {
    if (Objects.equals(checkedStarts.put(partition, start), start)) {
      return;
    }
    LogSampler sampler = context.sampler();
    long from = sampler.startOfHoleBefore(partition, start);
    if (from < start) {
      crossHole(partition, from, start, sampler.appendedFrom(partition, start), now);
    }
  }

  void pass(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    offsets[record.partition()] = record.offset() + 1;
    epochs[record.partition()] = epochOf(record);
    unprinted.set(record.partition(), record);
  }

  /** Transaction markers and aborted records take offsets too. */
  void passRest(ConsumerRecords<?, ?> records, long now) {
    records
        .nextOffsets()
        .forEach(
            (at, next) -> {
              // Taken now, since the next poll may reuse the record's bytes.
              long print = print(at.partition());
              // An empty fetch names no epoch, and without ours a truncation would go unseen.
              if (next.offset() != offsets[at.partition()]) {
                crossHole(at.partition(), offsets[at.partition()], next.offset(), Times.NEVER, now);
                prints[at.partition()] =
                    hasLongPrints
                        ? PinnedConsumer.printBefore(consumer, at.partition(), next.offset())
                        : ShortPrints.afterHole(print, next.offset() - offsets[at.partition()]);
                offsets[at.partition()] = next.offset();
                epochs[at.partition()] = Position.of(next).epoch();
              }
            });
  }

  /**
   * Finds out, without waiting, whether each new leader has all that was read from the old. Call it
   * between polls.
   */
  void checkLeaders() {
    boolean wasInTouch = isInTouch;
    isInTouch = context.watch().isSameTopic();
    for (int partition : partitions) {
      if (wasInTouch && !isInTouch) {
        continuity.doubt(partition, position(partition), Long.MAX_VALUE);
      }
      Position end = context.watch().confirmations().end(partition);
      if (end == null) {
        continue;
      }
      if (!isAgreed(partition, end)) {
        askLeader(partition, end);
      } else if (offsets[partition] >= end.offset() && hasDoubtfulFeed(partition, end)) {
        // That feed is beyond the log's end.
        rewind(partition, position(partition), Times.NEVER, end.epoch() - 1);
      }
    }
    if (hasLongPrints && isInTouch) {
      reviewNext();
    }
  }

  /** Whether the partition's watermark may move. A shortened log's end would pass for reached. */
  boolean isSound(int partition) {
    Position end = context.watch().confirmations().end(partition);
    return end == null || (isAgreed(partition, end) && !hasDoubtfulFeed(partition, end));
  }

  /** The least that any feed has stored or is storing. */
  long watermark(int partition) {
    long least = Times.NEVER;
    for (ShardFeed feed : feeds) {
      least = feed.takes(partition) ? Math.min(least, feed.watermark(partition)) : least;
    }
    return least;
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private boolean isAgreed(int partition, Position end) {
    return (epochs[partition] == Position.NO_EPOCH && end.hasEpoch())
        ? offsets[partition] <= end.offset()
        : Math.max(epochs[partition], agreedLeaders[partition]) >= end.epoch();
  }

  private boolean hasDoubtfulFeed(int partition, Position end) {
    for (ShardFeed feed : feeds) {
      if (feed.takes(partition)
          && feed.nextOffset(partition) > offsets[partition]
          && feed.epoch(partition) < end.epoch()) {
        return true;
      }
    }
    return false;
  }

  private void askLeader(int partition, Position end) {
    if (epochs[partition] == Position.NO_EPOCH) {
      return; // There is nothing to ask, and a fetch past the end fails.
    }
    if (askedLeaders[partition] < end.epoch()) {
      askedLeaders[partition] = end.epoch();
      // The first seek only makes the consumer drop any older leader.
      consumer.seek(named(partition), end.forSeek());
      consumer.seek(named(partition), position(partition).forSeek());
    }
    try {
      consumer.position(named(partition), Duration.ZERO);
      agreedLeaders[partition] = end.epoch();
    } catch (TimeoutException e) {
      // No answer yet.
    } catch (OffsetOutOfRangeException e) {
      recover(e);
    }
  }

  /** A feed that is further on skips these records, which is right only if it has had them. */
  private void checkFeedsAhead(
      int partition, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
    for (ShardFeed feed : feeds) {
      int epoch = feed.takes(partition) ? feed.epoch(partition) : Position.NO_EPOCH;
      for (ConsumerRecord<?, ?> record : records) {
        if (epoch == Position.NO_EPOCH || record.offset() >= feed.nextOffset(partition)) {
          break;
        }
        if (epochOf(record) > epoch) {
          recordTruncation(partition, record.offset(), LogSampler.appendedAt(record));
          feed.rewind(partition, new Position(record.offset(), epochOf(record)));
        }
      }
    }
  }

  private void recover(OffsetOutOfRangeException failure) {
    LogSampler sampler = context.sampler();
    Map<TopicPartition, OffsetAndMetadata> forks =
        failure instanceof LogTruncationException known ? known.divergentOffsets() : Map.of();
    for (TopicPartition at : failure.partitions()) {
      int partition = at.partition();
      long oldest = sampler.oldestOffset(partition);
      OffsetAndMetadata fork = forks.get(at);
      if (fork != null) {
        long time = sampler.appendedFrom(partition, Math.max(oldest, fork.offset()));
        rewind(partition, Position.of(fork), time, epochs[partition]);
      } else if (offsets[partition] < oldest) {
        // No record may follow to bring an epoch, and a truncation would then go unseen.
        Position start = context.watch().oldest(partition);
        context.watch().requireSameTopic();
        long time = sampler.appendedFrom(partition, start.offset());
        context.destination().lose(removal(Gap.Cause.RETENTION, partition, start.offset(), time));
        continuity.forget(partition);
        moveTo(partition, start);
      } else {
        // Nobody can say where the logs part, so the gap runs up to now.
        long end = Math.min(offsets[partition], sampler.endOffset(partition));
        rewind(partition, new Position(end, Position.NO_EPOCH), Times.NEVER, Integer.MAX_VALUE);
      }
    }
  }

  /**
   * Goes back to where the broker's log parts from what was read.
   *
   * @param lostEpoch a feed with a later one may be on the new log already, and is checked apart
   */
  private void rewind(int partition, Position fork, long nextWrittenAt, int lostEpoch) {
    recordTruncation(partition, fork.offset(), nextWrittenAt);
    feeds.stream()
        .filter(feed -> feed.takes(partition) && feed.epoch(partition) <= lostEpoch)
        .forEach(feed -> feed.rewind(partition, fork));
    moveTo(partition, fork.offset() <= offsets[partition] ? fork : position(partition));
  }

  private void recordTruncation(int partition, long fork, long nextWrittenAt) {
    context.watch().requireSameTopic();
    continuity.forget(partition);
    anchors.remove(partition);
    // A shard that was left behind may lack everything after the fork.
    long since = Math.min(watermark(partition), context.sampler().timeBefore(partition, fork));
    context
        .destination()
        .lose(new Loss(Gap.Cause.TRUNCATION, partition, fork, since, nextWrittenAt));
  }

  private void crossHole(int partition, long from, long to, long nextWrittenAt, long now) {
    if (PinnedConsumer.sawTransactions(consumer, partition, from, to)) {
      return;
    }
    boolean leavesLast =
        context.assignment().table().kind() == Table.Kind.STORED_VIEW
            && !mayLackTombstone(watermark(partition), now);
    Loss loss = removal(Gap.Cause.COMPACTION, partition, to, nextWrittenAt).leavingLast(leavesLast);
    if (context.destination().minds(loss) && context.holes().isCompaction(partition, from, to)) {
      long time = context.sampler().appendedFrom(partition, to);
      context
          .destination()
          .lose(removal(Gap.Cause.COMPACTION, partition, to, time).leavingLast(leavesLast));
    }
  }

  private Loss removal(Gap.Cause cause, int partition, long resumesAt, long nextWrittenAt) {
    long writtenBefore = Math.min(nextWrittenAt, context.watch().reachedBy(partition, resumesAt));
    return new Loss(cause, partition, resumesAt, watermark(partition), writtenBefore);
  }

  /**
   * Compaction keeps each key's last record, which is usually the one that a view serves. But it
   * keeps a tombstone only for a while, and a value that was read before it would then stay.
   */
  private boolean mayLackTombstone(long watermark, long now) {
    long unreadSince = Math.max(watermark, context.assignment().table().createdAt());
    return watermark != Times.BEGINNING
        && context.holes().outlivesTombstones(Duration.of(now - unreadSince, ChronoUnit.MICROS));
  }

  private void moveTo(int partition, Position position) {
    offsets[partition] = position.offset();
    epochs[partition] = position.epoch();
    prints[partition] = position.print();
    unprinted.set(partition, null);
    askedLeaders[partition] = Position.NO_EPOCH;
    agreedLeaders[partition] = Position.NO_EPOCH;
    consumer.seek(named(partition), position.forSeek());
  }

  Position position(int partition) {
    return new Position(offsets[partition], epochs[partition], print(partition));
  }

  private static int epochOf(ConsumerRecord<?, ?> record) {
    return record.leaderEpoch().orElse(Position.NO_EPOCH);
  }

  private TopicPartition named(int partition) {
    return context.assignment().topicPartition(partition);
  }
}
