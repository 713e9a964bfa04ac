package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.ShardMap;
import dev.furrow.core.StreamBeat;
import dev.furrow.replication.Shards;
import dev.furrow.server.ingest.DefinitionLease;
import dev.furrow.server.ingest.Present;
import dev.furrow.server.kafka.client.Clients;
import dev.furrow.server.kafka.client.Fetches;
import dev.furrow.server.kafka.client.PinnedConsumer;
import dev.furrow.server.kafka.client.ReaderRoom;
import dev.furrow.server.scheduling.Backlog;
import dev.furrow.server.scheduling.Governor;
import dev.furrow.timeline.Timeline;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.jspecify.annotations.Nullable;

/**
 * Reads one assignment, round after round, on one thread.
 *
 * <p>Usually one cursor feeds all its shards. A shard that stops taking writes is left behind, so
 * it delays no other. When it returns, it gets a cursor of its own until that has nearly caught up.
 */
final class Session implements AutoCloseable {
  /** Between rounds while shards are opening, catching up or holding the reader back. */
  private static final long SHORT_REST_NANOS = Duration.ofMillis(15).toNanos();

  /**
   * How long a round waits for records that have probably come since the last, or only possibly.
   */
  private static final long LIKELY_WAIT_NANOS = Duration.ofMillis(30).toNanos();

  private static final long UNLIKELY_WAIT_NANOS = Duration.ofMillis(6).toNanos();

  private static final long STALE_FETCH_NANOS = Duration.ofMillis(4).toNanos();

  private static final long SLEEP_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

  /** After a round with so many records, the next is likely to have some. */
  private static final int STEADY_RECORDS = 16;

  /** A partition that joined a fetch under way would wait as long as the broker holds that. */
  private static final long OPENING_NANOS = Duration.ofMillis(200).toNanos();

  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  /** Shards that take longer are short of time, and get fewer and larger writes. */
  private static final long SLOW_WRITE_NANOS = Duration.ofMillis(200).toNanos();

  private static final long LONGEST_REST_NANOS = Duration.ofMillis(300).toNanos();

  private static final long SETTLING_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MOST_CURSORS = 3;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Timeline timeline;
  private final Shards shards;
  private final Cursor.Context context;
  private final Clients clients;
  private final FetchRounds rounds = new FetchRounds();
  private final Nearness near = new Nearness(THREADS.getCurrentThreadCpuTime());
  private final List<Cursor> cursors = new ArrayList<>();
  private final Queue<ShardFeed> opened = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;
  private final Recipients recipients;
  private final ReaderProgress progress;
  private final GainedPartitions gained;
  private final @Nullable Scout scout;
  private volatile ShardMap map;
  private List<Integer> fed;
  private @Nullable Recipients next;

  private final long beganAt = System.nanoTime();
  private final Backlog backlog = new Backlog(Governor.OF_PROCESS, beganAt);
  private long dueAt = beganAt;
  private long caughtUpAt = beganAt;

  /** How many records the current round has taken, and the one before. */
  private long taken;

  private long takenBefore;
  private boolean hurries;
  private long unhurriedAt = beganAt;
  private long writingCpuNanos;

  /** When it last took a record, or had trouble with a shard. */
  private long stirredAt = dueAt;

  Session(
      Timeline timeline,
      Shards shards,
      Cursor.Context context,
      Clients clients,
      Recipients recipients) {
    this.timeline = timeline;
    this.shards = shards;
    this.context = context;
    this.clients = clients;

    this.recipients = recipients;
    gained = new GainedPartitions(context, near);
    map = timeline.shardMap();
    fed = recipients.shards(context.topic(), map);
    boolean tellsOfStraysOnly = context.assignment().level().isAtLeast(Level.V0_6);
    progress = new ReaderProgress(tableId(), context.topic(), recipients, tellsOfStraysOnly);
    scout =
        tellsOfStraysOnly && recipients == Recipients.HOMES && !context.assignment().onTrial()
            ? new Scout(timeline, context, clients, progress, map)
            : null;
    progress.follow(map, fed);
    fed.forEach(this::open);
  }

  ReaderProgress progress() {
    return progress;
  }

  /** Says that the topic's own partitions have become more, which it has yet to catch up with. */
  void noteGain() {
    caughtUpAt = beganAt;
  }

  /** Those of the session that should take this one's place, if any. */
  @Nullable Recipients next() {
    return next;
  }

  /**
   * Returns false, having stored nothing further, once the table's definition has changed or there
   * is a {@link #next}.
   */
  boolean round() {
    regroup();
    if (recipients == Recipients.ALL) {
      gained.bringTo(cursors, fed.size(), timeline.now());
    }
    if (recipients == Recipients.CLEARING) {
      clearOnceLevel();
    }
    if (next != null) {
      return false;
    }
    for (Cursor cursor : cursors) {
      if (cursor.hasRoom()) {
        boolean isSilent = taken + takenBefore == 0 && isSteady();
        if (!isSilent && !takeUpToNow(cursor)) {
          return false;
        }
        asWriting(cursor::endRound);
      }
    }
    asWriting(() -> shards.together(this::pump));
    if (scout != null) {
      scout.round(map, fed, this::feedOf);
    }
    ReaderRoom.wantSpare(cursors.stream().anyMatch(Session::needsSpareRoom));
    context.status().undeclared(context.decoder().undeclared());
    long now = System.nanoTime();
    backlog.note(taken, cursors.isEmpty() ? 0 : cursors.getFirst().backlog(), now);
    near.note(taken, THREADS.getCurrentThreadCpuTime());
    stirredAt = taken > 0 || !isSteady() || !opened.isEmpty() ? now : stirredAt;
    cursors.forEach(cursor -> cursor.fetches().expectSilence(isAsleep()));
    hurries =
        taken > 0 && cursors.stream().anyMatch(cursor -> cursor.hasRoom() && cursor.backlog() > 0);
    unhurriedAt = hurries ? unhurriedAt : now;
    if (hurries) {
      dueAt = now;
    } else if (usualWait(now) > SLOW_WRITE_NANOS) {
      dueAt = now + Math.min(usualWait(now) / 2, LONGEST_REST_NANOS);
    } else if (!isSteady() && !context.topic().own().isEmpty()) {
      dueAt = now + SHORT_REST_NANOS;
    } else if (isAsleep() && context.watch().isSettled()) {
      dueAt = context.watch().answerTimeAfter(now);
    } else {
      dueAt = rounds.next(dueAt, now);
    }
    return true;
  }

  private void pump() {
    for (Cursor cursor : cursors) {
      cursor.pump().forEach(feed -> open(feed.shard(), feed.hasUnstoredRows()));
    }
  }

  private void asWriting(Runnable work) {
    long before = THREADS.getCurrentThreadCpuTime();
    work.run();
    writingCpuNanos += THREADS.getCurrentThreadCpuTime() - before;
  }

  /** The thread's CPU time, but for what this session spent on its writes. */
  long readingCpuNanos() {
    return THREADS.getCurrentThreadCpuTime() - writingCpuNanos;
  }

  private @Nullable ShardFeed feedOf(int shard) {
    for (Cursor cursor : cursors) {
      for (ShardFeed feed : cursor.feeds()) {
        if (feed.shard() == shard) {
          return feed;
        }
      }
    }
    return null;
  }

  private static boolean needsSpareRoom(Cursor cursor) {
    return cursor.backlog() > 0
        || cursor.holdsMuch()
        || cursor.feeds().stream().anyMatch(ShardFeed::needsSpareRoom);
  }

  /** How long the shards keep writes waiting, but for the few that one failure would stop. */
  private long usualWait(long now) {
    long[] waits =
        cursors.stream()
            .flatMap(cursor -> cursor.feeds().stream())
            .mapToLong(feed -> feed.waitedNanos(now))
            .sorted()
            .toArray();
    return waits.length == 0 ? 0 : waits[(waits.length - 1) / 2];
  }

  /** A {@code nanoTime} whose records it has read, and most shards have stored. */
  long currentAt() {
    long now = System.nanoTime();
    return now - Math.max(now - unhurriedAt, usualWait(now));
  }

  /** Whether the topic has been silent for so long that it has a round only for each watermark. */
  boolean isAsleep() {
    return taken == 0 && System.nanoTime() - stirredAt > SLEEP_AFTER_NANOS;
  }

  private boolean isSteady() {
    return cursors.size() == 1
        && !gained.areAwaited()
        && !cursors.getFirst().feeds().isEmpty()
        && cursors.getFirst().hasRoom()
        && !cursors.getFirst().awaitsQuarantine();
  }

  /**
   * Waits until a round is due, and returns as that does. A silent topic's reader rests in its
   * poll, to wake only once.
   */
  boolean rest() {
    takenBefore = taken;
    taken = 0;
    if (takenBefore == 0 && isSteady()) {
      Cursor cursor = cursors.getFirst();
      cursor.fetches().beginRound(/* limited= */ false);
      do {
        if (!take(cursor, cursor.poll(timeUntil(dueAt)))) {
          return false;
        }

      } while (taken == 0 && dueAt - System.nanoTime() > 0);
      if (taken > 0) {
        // These may be from a fetch that outlasted a round, with more waiting behind it.
        long now = System.nanoTime();
        dueAt =
            cursor.backlog() > Clients.POLL_RECORDS ? now : Math.min(dueAt, rounds.startAfter(now));
        cursor.endRound();
      }
    }
    for (long left; (left = dueAt - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
    return true;
  }

  /** Rounded up, since Kafka's client counts in whole milliseconds. */
  private static Duration timeUntil(long nanos) {
    return Duration.ofNanos(Math.max(0, nanos - System.nanoTime())).plusMillis(2);
  }

  /**
   * Takes what each broker has now, since whatever is missed waits a whole round. A fetch that took
   * long to read is followed by another. A reader that is far behind stops when the round's time is
   * up.
   */
  private boolean takeUpToNow(Cursor cursor) {
    long start = System.nanoTime();
    long fetchedAt = start;
    boolean hasMore = false;
    Fetches fetches = cursor.fetches();
    fetches.beginRound(/* limited= */ !hurries);
    for (long waitEnds = start + UNLIKELY_WAIT_NANOS; ; ) {
      var records = cursor.poll(timeUntil(waitEnds));
      fetchedAt = hasMore ? fetchedAt : System.nanoTime();
      if (!take(cursor, records)) {
        return false;
      }
      long now = System.nanoTime();
      hasMore = records.count() == Clients.POLL_RECORDS;
      // While another cursor is behind, the thread has no time to wait for this one's next records.
      boolean mayWait = !hurries || cursors.size() == 1 || cursor.backlog() > 0;
      boolean isLikely = mayWait && takenBefore >= STEADY_RECORDS && fetches.awaitsLively();
      waitEnds = start + (isLikely ? LIKELY_WAIT_NANOS : UNLIKELY_WAIT_NANOS);
      if (now - start > (hasMore ? StreamBeat.PERIOD_NANOS : LIKELY_WAIT_NANOS)) {
        return true;
      } else if (!hasMore && taken >= Clients.POLL_RECORDS && now - fetchedAt > STALE_FETCH_NANOS) {
        fetches.beginRound(/* limited= */ !hurries);
        waitEnds = now + UNLIKELY_WAIT_NANOS;
      } else if (!hasMore && (!fetches.awaitsAny() || now - waitEnds >= 0)) {
        return true;
      }
    }
  }

  /** Whether writes get to at least half of the shards in time. */
  boolean reachesShards() {
    long nanos = System.nanoTime();
    long prompt =
        cursors.stream()
            .flatMap(cursor -> cursor.feeds().stream())
            .filter(feed -> feed.isPrompt(nanos))
            .count();
    return 2 * prompt >= fed.size();
  }

  /** Whether it is behind, though the shards take its writes as fast as they come. */
  boolean isBehindAtReading() {
    return isBehind()
        && cursors.stream().anyMatch(Cursor::hasRoom)
        && usualWait(System.nanoTime()) <= SLOW_WRITE_NANOS;
  }

  /** Whether even the foremost cursor has much left to read. */
  private boolean isBehind() {
    return cursors.stream().mapToLong(Cursor::backlog).min().orElse(0) > Nearness.LEAST_RECORDS;
  }

  /**
   * Whether it has read all that there is, and had done so a second or more ago too. What it read
   * then has ended no node.
   */
  boolean hasCaughtUpAgain() {
    long now = System.nanoTime();
    if (now - caughtUpAt < SETTLING_NANOS
        || !isSteady()
        || cursors.getFirst().feeds().size() < fed.size()
        || !cursors.getFirst().isAtEnd()) {
      return false;
    }
    boolean isAgain = caughtUpAt != beganAt;
    caughtUpAt = now;
    return isAgain;
  }

  /** An old schema would drop a new field from events that are meant to have it. */
  private boolean take(Cursor cursor, ConsumerRecords<ByteBuffer, ByteBuffer> records) {
    Catalog catalog = records.isEmpty() ? timeline.catalog() : DefinitionLease.catalog(timeline);
    if (!catalog.table(tableId()).equals(context.assignment().table())) {
      return false;
    }
    taken += records.count();
    context.destination().count(cursor.take(records, Present.undisputed(timeline)));
    return true;
  }

  private int tableId() {
    return context.assignment().table().id();
  }

  /** Children have their parent's offsets, so they open like shards that were left behind. */
  private void followSplits() {
    ShardMap before = map;
    map = timeline.shardMap();
    if (!map.equals(before)) {
      fed = recipients.shards(context.topic(), map);
      progress.follow(map, fed);
      cursors.forEach(cursor -> cursor.follow(map));
      fed.stream().filter(shard -> !before.has(shard)).forEach(this::open);
    }
  }

  private void regroup() {
    followSplits();
    long now = timeline.now();
    for (int i = cursors.size() - 1; i >= 0; i--) {
      Cursor cursor = cursors.get(i);
      if (cursor.lostRejects()) {
        throw FurrowException.unavailable("no shard can store the topic's bad records");
      }
      // Offsets must not pass bad records that are still on their way to the quarantine.
      Cursor ahead =
          cursors.subList(0, i).stream()
              .filter(
                  other -> !cursor.awaitsQuarantine() && other.distanceTo(cursor) < near.records())
              .findFirst()
              .orElse(null);
      if (ahead != null) {
        cursor.feeds().forEach(feed -> ahead.add(feed, now));
      }
      if (ahead != null || cursor.feeds().isEmpty()) {
        cursors.remove(i).close();
      }
    }
    if (cursors.isEmpty()
        && opened.size() < fed.size()
        && System.nanoTime() - beganAt < OPENING_NANOS) {
      return;
    }
    for (ShardFeed feed = opened.poll(); feed != null; feed = opened.poll()) {
      if (recipients == Recipients.HOMES) {
        if (!feed.wasCleared()) {
          next = Recipients.CLEARING;
          return;
        }
        feed.clear();
      }
      if (map.has(feed.shard())) {
        cursorFor(feed).add(feed, now);
        progress.add(feed);
      }
    }
  }

  /** Each shard has what came before its feed's start, and the cursor has checked the rest. */
  private void clearOnceLevel() {
    if (cursors.size() == 1 && cursors.getFirst().feeds().size() == fed.size()) {
      Cursor cursor = cursors.getFirst();
      if (cursor.feeds().stream().allMatch(ShardFeed::isCleared)) {
        next = Recipients.HOMES;
      } else if (cursor.feeds().stream().allMatch(feed -> cursor.distanceTo(feed) == 0)) {
        cursor.feeds().forEach(ShardFeed::clear);
      }
    }
  }

  private Cursor cursorFor(ShardFeed feed) {
    Cursor nearest =
        cursors.stream()
            .min(Comparator.comparingLong(cursor -> cursor.distanceTo(feed)))
            .orElse(null);
    if (nearest != null
        && (nearest.distanceTo(feed) < near.records() || cursors.size() == MOST_CURSORS)) {
      return nearest;
    }
    PinnedConsumer consumer = clients.consumer(context.topic());
    cursors.add(new Cursor(context, consumer, consumer.fetches(), map));
    return cursors.getLast();
  }

  private void open(int shard) {
    open(shard, /* needsRoom= */ false);
  }

  /**
   * @param needsRoom whether rows are waiting. To read them in vain would file their bad records
   *     each time.
   */
  private void open(int shard, boolean needsRoom) {
    String subject = "shard " + shard;
    var part =
        new ShardFeed.Part(shard, recipients.partOf(context.topic(), map, shard), fed.size());
    Thread.startVirtualThread(
        () -> {
          while (!closed && map.has(shard)) {
            try {
              Catalog catalog = timeline.catalog();
              if (needsRoom && catalog.lacksRoom(catalog.placement(shard), DiskRoom.LOW)) {
                throw FurrowException.unavailable("its disks have no room");
              }
              opened.add(context.destination().open(part));
              break;
            } catch (RuntimeException e) {
              if (!closed && timeline.shardMap().has(shard)) {
                context
                    .status()
                    .problem(
                        subject, subject + " is left behind for now: " + ReaderStatus.explain(e));
              }
              LockSupport.parkNanos(RETRY_PAUSE.toNanos());
            }
          }
          if (!closed) {
            context.status().solved(subject);
          }
        });
  }

  @Override
  public void close() {
    closed = true;
    ReaderRoom.wantSpare(false);
    cursors.forEach(Cursor::close);
    if (scout != null) {
      scout.close();
    }
  }
}
