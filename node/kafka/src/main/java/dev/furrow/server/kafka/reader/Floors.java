package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.Json;
import dev.furrow.core.StreamBeat;
import dev.furrow.core.Times;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.Addresses;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells every shard a ranged topic's <em>floor</em>, the least watermark of all its partitions. A
 * shard's own partitions can't speak for it, since any other may hold a misplaced record.
 *
 * <p>Readers report to the registry's leader, which answers with the floor. Each reader stores that
 * in a few shards, so none has to reach them all.
 *
 * <ul>
 *   <li>A report says that some partitions owe no shard but their homes any record up to a
 *       watermark. That stays true, so a late report, a former reader and a former leader do no
 *       harm.
 *   <li>A shard counts the floor only as far as its own lanes have come. So one that takes no
 *       writes holds back no other, while a {@link Scout} reads its partitions.
 *   <li>A leader that has no report of a partition knows no floor.
 *   <li>A floor is written after the receipts of the rows that it covers, so it is accepted later.
 * </ul>
 */
@SuppressWarnings("FutureReturnValueIgnored") // What fails is done again on a later beat.
public final class Floors {

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** The last beat's receipts have come by then, and the answer is in time for the next. */
  private static final long LEAD_NANOS = StreamBeat.PERIOD_NANOS / 2;

  private static final int BEATS_PER_WRITE = 3;

  /** Each so many nodes space a node's reports out by a further beat, for the leader's sake. */
  private static final int NODES_PER_BEAT = 64;

  /** A reader that has no news still reports this often, for a new leader's sake. */
  private static final int BEATS_PER_REMINDER = 16;

  record Lanes(int tableId, int count) {}

  /**
   * @param ofStraysOnly false below level 6, where the homes have their records too
   */
  record Report(Lanes of, List<Integer> partitions, long storedThrough, boolean ofStraysOnly) {}

  /** The two kinds of report must not mix while a level begins. */
  private record Kind(Lanes of, boolean ofStraysOnly) {}

  /** How far each partition is reported. It looks at all only when the hindmost has moved. */
  private static final class Reported {
    private final long[] through;
    private int hindmost;

    Reported(int count) {
      through = new long[count];
      Arrays.fill(through, Times.BEGINNING);
    }

    long floorAfter(Report report) {
      long before = through[hindmost];
      report
          .partitions()
          .forEach(one -> through[one] = Math.max(through[one], report.storedThrough()));
      if (through[hindmost] > before) {
        for (int partition = 0; partition < through.length; partition++) {
          hindmost = through[partition] < through[hindmost] ? partition : hindmost;
        }
      }
      return through[hindmost];
    }
  }

  private static final class Reader {
    final ReaderProgress progress;
    volatile long written = Times.BEGINNING;
    long restsUntilBeat;

    Reader(ReaderProgress progress) {
      this.progress = progress;
    }
  }

  private final Transport transport;
  private final Timeline timeline;
  private final LaneMarkPool pool;
  private final List<Reader> readers = new ArrayList<>();

  /** What this node has been told as the leader, by partition. */
  private final Map<Kind, Reported> reported = new HashMap<>();

  private long beat;
  private long reportedOnBeat;
  private boolean isScheduled;

  public Floors(Transport transport, Timeline timeline, Shards shards) {
    this.transport = transport;
    this.timeline = timeline;
    pool = LaneMarkPool.of(shards);
    transport.on(
        MessageType.FLOOR_REPORT,
        (_, body) ->
            CompletableFuture.completedFuture(
                Json.bytes(
                    Arrays.stream(Json.read(body, Report[].class))
                        .mapToLong(this::floorAfter)
                        .toArray())));
  }

  synchronized void add(ReaderProgress progress) {
    readers.add(new Reader(progress));
    if (!isScheduled) {
      schedule();
    }
  }

  synchronized void remove(ReaderProgress progress) {
    readers.removeIf(reader -> reader.progress.equals(progress));
  }

  private long floorAfter(Report report) {
    synchronized (reported) {
      return reported
          .computeIfAbsent(
              new Kind(report.of(), report.ofStraysOnly()), kind -> new Reported(kind.of().count()))
          .floorAfter(report);
    }
  }

  private void schedule() {
    isScheduled = !readers.isEmpty();
    if (isScheduled) {
      long now = System.nanoTime();
      long wait = StreamBeat.beforeBeat(now + StreamBeat.DELIVERY_NANOS, LEAD_NANOS) - now;
      CompletableFuture.delayedExecutor(wait, TimeUnit.NANOSECONDS, Thread::startVirtualThread)
          .execute(this::report);
    }
  }

  private synchronized void report() {
    schedule();
    boolean reminds = ++beat % BEATS_PER_REMINDER == 0;
    List<Reader> due =
        readers.stream()
            .filter(one -> beat >= one.restsUntilBeat)
            .filter(one -> reminds || one.written < one.progress.through())
            .toList();
    if (!due.isEmpty()
        && (reminds || beat - reportedOnBeat > timeline.catalog().nodes().size() / NODES_PER_BEAT)
        && timeline.leader() instanceof String name
        && timeline.catalog().findNode(name) instanceof NodeRecord leader) {
      reportedOnBeat = beat;
      byte[] reports = Json.bytes(due.stream().map(one -> one.progress.report()).toList());
      transport
          .call(Addresses.of(leader), MessageType.FLOOR_REPORT, reports, CALL_TIMEOUT)
          .thenAcceptAsync(
              floors -> write(due, Json.read(floors, long[].class)), Thread::startVirtualThread);
    }
  }

  private synchronized void write(List<Reader> asked, long[] floors) {
    for (int i = 0; i < floors.length; i++) {
      Reader reader = asked.get(i);
      if (floors[i] > reader.written) {
        reader.written = floors[i];
        reader.restsUntilBeat = beat + BEATS_PER_WRITE;
        int tableId = reader.progress.tableId();
        for (Map.Entry<Integer, LaneMark> to : reader.progress.marksOf(floors[i]).entrySet()) {
          pool.write(
                  to.getKey(), ShardWrite.streamed(tableId, RowBatch.EMPTY, List.of(to.getValue())))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      reader.written = Times.BEGINNING;
                    }
                  });
        }
      }
    }
  }
}
