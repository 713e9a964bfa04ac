package dev.furrow.server.kafka.reader;

import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.Receipt;
import dev.furrow.server.kafka.client.Position;
import dev.furrow.server.kafka.client.Prints;
import dev.furrow.server.kafka.client.ReaderRoom;
import dev.furrow.server.kafka.client.Topic;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pipeline of writes from one reader to one shard.
 *
 * <p>Each write's marks start where the previous write's ended, and the shard stores a write only
 * if they match its own offsets. So once a write is lost, or another node has taken the partition,
 * all later ones are turned down. The feed is then {@link #isBroken broken} for good, and a new one
 * starts from the offsets that the shard really has.
 */
final class ShardFeed {
  /** How long a full feed may hold up the others before it is left behind. */
  private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Writes that take longer keep scores near their limit. */
  private static final long PROMPT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A shard keeps each step of a watermark that lags by a second, which should stay rare. */
  private static final long BUSY_MARK_NANOS = Duration.ofMillis(400).toNanos();

  private static final int MOST_WRITES = 256;

  /** A round ends early once it has this much for one write. */
  static final long LARGE_WRITE = 4 << 20;

  private record Waiting(
      ShardWrite write, long bytes, long since, long through, Future<?> rejectsStored) {}

  private record Sent(
      CompletableFuture<Receipt> receipt, boolean hasMarks, long bytes, long since) {}

  /**
   * What a feed is for.
   *
   * @param topic with the partitions that go to this shard
   * @param among how many feeds its session has
   */
  record Part(int shard, Topic topic, int among) {}

  /** Where a feed stands in one partition. */
  private static final class Lane {
    final int partition;

    /** The tagged offset that the shard will hold after the writes made so far. */
    long marked;

    long markedWatermark;

    /** The first offset that the feed has not taken yet. */
    long next;

    int epoch;
    long print;
    boolean isFoundByTime;

    /** Whether it needs a mark even if its offset stays the same. */
    boolean isAltered;

    /** Whether the next write may hold something of its records, and so must move its offset. */
    boolean hasGiven;

    Lane(int partition) {
      this.partition = partition;
    }

    void moveTo(Position position) {
      next = position.offset();
      epoch = position.epoch();
      print = position.print();
    }
  }

  /** Only those of its own partitions, since a reader has a feed for each of a thousand shards. */
  static final class Lanes {
    private int[] partitions;
    private Lane[] all;
    private boolean wereCleared;

    Lanes(List<Integer> own) {
      partitions = own.stream().mapToInt(Integer::intValue).sorted().toArray();
      all = Arrays.stream(partitions).mapToObj(Lane::new).toArray(Lane[]::new);
    }

    private void adopt(Lanes others) {
      all =
          Stream.concat(Arrays.stream(all), Arrays.stream(others.all))
              .sorted(Comparator.comparingInt(lane -> lane.partition))
              .toArray(Lane[]::new);
      partitions = Arrays.stream(all).mapToInt(lane -> lane.partition).toArray();
    }

    private Lane of(int partition) {
      return all[Arrays.binarySearch(partitions, partition)];
    }

    /** Says that the partition starts at the first record that the broker found for a time. */
    void noteFoundByTime(int partition) {
      of(partition).isFoundByTime = true;
    }

    void noteCleared() {
      wereCleared = true;
    }

    void set(int partition, long stored, Position start, long watermark) {
      Lane lane = of(partition);
      lane.marked = stored;
      lane.markedWatermark = watermark;
      lane.moveTo(start);
    }
  }

  private final Function<ShardWrite, CompletableFuture<Receipt>> writer;
  private final int shard;
  private final TableSchema schema;

  private final Topic topic;
  private final int fedShards;
  private final long markNanos;
  private final Lanes lanes;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Deque<Sent> sent = new ArrayDeque<>();

  private final FreshMarks rejectMarks = new FreshMarks();

  private final long openedAt = System.nanoTime();
  private RowBatch.Builder rows;
  private @Nullable ChangeStamp announced;
  private long unconfirmedBytes;
  private long allMarkedAt;
  private boolean hasAlteredLane;
  private boolean broken;
  private boolean clears;
  private long clearsSince;
  private boolean isCleared;
  private final AtomicLong storedThrough = new AtomicLong();

  /** Whether all the writes that were sent are stored. */
  private CompletableFuture<Boolean> areStored = CompletableFuture.completedFuture(true);

  ShardFeed(
      Function<ShardWrite, CompletableFuture<Receipt>> writer,
      Part part,
      TableSchema schema,
      Lanes lanes) {
    this.writer = writer;
    this.shard = part.shard();
    this.schema = schema;
    this.topic = part.topic();
    this.lanes = lanes;
    fedShards = part.among();
    markNanos = markInterval(part.among()).toNanos();
    allMarkedAt = System.nanoTime() - markNanos;
    rows = RowBatch.builder(schema);
    storedThrough.set(markedThrough());
  }

  /**
   * How often a shard still hears of the progress of partitions that give it no rows. A reader that
   * has many shards tells them less often, though still well within the lag that scoring allows.
   */
  private static Duration markInterval(int shardCount) {
    return Duration.ofMillis(Math.clamp(shardCount, 200, 1_000));
  }

  int shard() {
    return shard;
  }

  List<Integer> partitions() {
    return Arrays.stream(lanes.partitions).boxed().toList();
  }

  int partitionCount() {
    return lanes.all.length;
  }

  /** Takes over the partitions of a feed to the same shard, which has written nothing. */
  void adopt(ShardFeed unused) {
    if (unused.shard != shard || unused.partitions().stream().anyMatch(this::takes)) {
      throw new IllegalStateException("a feed would take a partition twice");
    }
    lanes.adopt(unused.lanes);
  }

  boolean takes(int partition) {
    return Arrays.binarySearch(lanes.partitions, partition) >= 0;
  }

  /** Whether the shard's lanes were {@linkplain Recipients cleared} when the feed was opened. */
  boolean wasCleared() {
    return lanes.wereCleared;
  }

  /** Has every write from now on say that they are. */
  void clear() {
    if (!clears) {
      clears = true;
      clearsSince = System.nanoTime();
      Arrays.stream(lanes.all).forEach(this::alter);
    }
  }

  /** Whether the shard has stored such a write. */
  boolean isCleared() {
    return isCleared;
  }

  /**
   * The least watermark that the shard is known to have stored for these partitions. It moves
   * between rounds too.
   */
  LongSupplier storedThrough() {
    return storedThrough::get;
  }

  private long markedThrough() {
    long least = Times.NEVER;
    for (Lane lane : lanes.all) {
      least = Math.min(least, lane.markedWatermark);
    }
    return least;
  }

  private void alter(Lane lane) {
    lane.isAltered = hasAlteredLane = true;
  }

  /** This and the next few are only for the partitions that it {@link #takes}. */
  long nextOffset(int partition) {
    return lanes.of(partition).next;
  }

  int epoch(int partition) {
    return lanes.of(partition).epoch;
  }

  Position position(int partition) {
    Lane lane = lanes.of(partition);
    return new Position(lane.next, lane.epoch, lane.print);
  }

  long watermark(int partition) {
    return lanes.of(partition).markedWatermark;
  }

  /** Whether the feed stands where a search by time put it. True only once. */
  boolean takeFoundByTime(int partition) {
    Lane lane = lanes.of(partition);
    boolean found = lane.isFoundByTime;
    lane.isFoundByTime = false;
    return found;
  }

  /** From {@code fork} on, the broker's records are not those that this feed has taken. */
  void rewind(int partition, Position fork) {
    Lane lane = lanes.of(partition);
    if (fork.offset() <= lane.next) {
      lane.moveTo(fork);
      alter(lane);
    }
  }

  /**
   * Whether the shard has yet to get the record. Ask before giving the feed anything of it, since
   * that is what has the next write move the partition's offset.
   */
  boolean lacks(int partition, long offset) {
    int at = Arrays.binarySearch(lanes.partitions, partition);
    boolean lacks = !broken && at >= 0 && offset >= lanes.all[at].next;
    if (lacks) {
      lanes.all[at].hasGiven = true;
    }
    return lacks;
  }

  /** Takes a row of a record that it {@link #lacks}. */
  void add(Row row) {
    rows.add(row);
    rejectMarks.clearFor(row);
  }

  /** Stores notes that a row needs before it is added, and waits for that. */
  void storeAtOnce(ShardWrite notes) {
    var _ = Futures.await(writer.apply(notes));
  }

  /** Tells the shard of a mirror's snapshot, in its next write. */
  void announce(ChangeStamp snapshot) {
    if (!snapshot.equals(announced)) {
      announced = snapshot;
      rows.add(snapshot.asRow());
      Arrays.stream(lanes.all).forEach(this::alter);
    }
  }

  /** Takes the mark of a rejected record that it {@link #lacks}. */
  void mark(RejectMark mark, long key, @Nullable ChangeStamp stamp) {
    rejectMarks.put(mark, key, stamp);
  }

  /** Whether it has rows that its offsets do not cover yet. */
  boolean isWithinRound() {
    return rows.size() > 0;
  }

  boolean holdsLargeWrite() {
    return rows.bytes() > LARGE_WRITE;
  }

  /**
   * Ends a round in which every record before the cursor's place was offered.
   *
   * @param stops by partition, the place from which the cursor has held its records back, if any
   * @param rejectsStored completes once the bad records so far are in quarantine; no offset may
   *     pass them sooner
   */
  void endRound(
      Bookmarks place,
      @Nullable Position[] stops,
      long[] watermarks,
      Future<?> rejectsStored,
      long nanos) {
    for (Lane lane : lanes.all) {
      Position stop = stops[lane.partition];
      if (stop == null) {
        follow(place, lane);
      } else if (stop.offset() > lane.next) {
        lane.moveTo(stop);
      }
    }
    // A mark of every partition in every write would grow with the square of the cluster.
    boolean hasRows = rows.size() > 0 || rejectMarks.hasChanges();
    long interval = hasRows ? Math.min(markNanos, BUSY_MARK_NANOS) : markNanos;
    boolean marksAll = hasAlteredLane || nanos - allMarkedAt >= interval;
    if (!hasRows && !marksAll) {
      return;
    }
    List<LaneMark> marks = new ArrayList<>();
    for (Lane lane : lanes.all) {
      if ((marksAll || lane.hasGiven) && markOf(lane, watermarks) instanceof LaneMark mark) {
        marks.add(mark);
        lane.marked = mark.toOffset();
        lane.markedWatermark = mark.watermark();
        lane.isAltered = lane.hasGiven = false;
      }
    }
    hasAlteredLane = false;
    if (!marks.isEmpty()) {
      ShardWrite write =
          ShardWrite.streamed(schema.id(), rows.size() == 0 ? RowBatch.EMPTY : rows.build(), marks)
              .readBy(schema)
              .marking(rejectMarks.takeChanges());
      waiting.add(new Waiting(write, rows.bytes(), nanos, markedThrough(), rejectsStored));
      unconfirmedBytes += rows.bytes();
      rows = rows.size() == 0 ? rows : RowBatch.Builder.like(write.rows());
      allMarkedAt = marksAll || marks.size() == lanes.all.length ? nanos : allMarkedAt;
    }
  }

  private void follow(Bookmarks place, Lane lane) {
    int partition = lane.partition;
    if (place.offsets()[partition] > lane.next) {
      lane.next = place.offsets()[partition];
      lane.epoch = place.epochs()[partition];
      lane.print = place.print(partition);
    } else if (place.offsets()[partition] == lane.next
        && place.print(partition) != lane.print
        && place.vouchesForPrint(partition)) {
      lane.print = place.print(partition);
      alter(lane);
    }
  }

  /** Null if the shard would learn nothing from it. */
  private @Nullable LaneMark markOf(Lane lane, long[] watermarks) {
    long to = topic.tagged(lane.next);
    long watermark = Math.max(watermarks[lane.partition], lane.markedWatermark);
    if (to == lane.marked && watermark == lane.markedWatermark && !lane.isAltered) {
      return null;
    }
    int epoch = Topic.epochWithPrint(lane.epoch, lane.print);
    long lineage = clears ? topic.clearedLineage(epoch) : topic.lineage(epoch);
    long print = Prints.isShort(lane.print) ? LaneMark.NO_PRINT : lane.print;
    return new LaneMark(
        lane.partition, topic.partitionCount(), lane.marked, to, watermark, lineage, false, print);
  }

  /** Sends what may be sent, and takes in the receipts that have come. */
  void pump(long nanos) {
    while (!broken && !waiting.isEmpty() && waiting.getFirst().rejectsStored().isDone()) {
      Waiting first = waiting.removeFirst();
      broken = first.rejectsStored().state() != Future.State.SUCCESS;
      if (!broken) {
        send(first);
      }
    }
    while (!broken && !sent.isEmpty() && sent.getFirst().receipt().isDone()) {
      Sent first = sent.removeFirst();
      broken = first.receipt().isCompletedExceptionally() || !first.receipt().join().applied();
      unconfirmedBytes -= broken ? 0 : first.bytes();
      isCleared = clears && !broken && first.since() - clearsSince >= 0;
      if (first.hasMarks()) {
        rejectMarks.confirmOldest();
      }
    }
    broken |= isFull() && !sent.isEmpty() && nanos - sent.getFirst().since() > STALL_NANOS;
  }

  private void send(Waiting next) {
    CompletableFuture<Receipt> receipt = writer.apply(next.write());
    sent.add(new Sent(receipt, next.write().rejectMarks().size() > 0, next.bytes(), next.since()));
    long through = next.through();
    areStored =
        areStored.thenCombine(
            receipt,
            (earlier, its) -> {
              boolean all = earlier && its.applied();
              if (all) {
                storedThrough.set(through);
              }
              return all;
            });
  }

  /** Whether its writes get through in time. A new one has yet to show that. */
  boolean isPrompt(long nanos) {
    return nanos - openedAt > PROMPT_NANOS
        && (sent.isEmpty() || nanos - sent.getFirst().since() < PROMPT_NANOS);
  }

  /** How long its oldest unconfirmed write has waited, or 0. */
  long waitedNanos(long nanos) {
    return sent.isEmpty() ? 0 : nanos - sent.getFirst().since();
  }

  boolean isFull() {
    return unconfirmedBytes > ReaderRoom.pipelineBytes(fedShards)
        || waiting.size() + sent.size() > MOST_WRITES;
  }

  boolean needsSpareRoom() {
    return unconfirmedBytes > ReaderRoom.pipelineBytesWithoutSpare(fedShards);
  }

  boolean hasUnstoredRows() {
    return unconfirmedBytes > 0;
  }

  /** Its cursor drops it at the next pumping. */
  void abandon() {
    broken = true;
  }

  boolean isBroken() {
    return broken;
  }
}
