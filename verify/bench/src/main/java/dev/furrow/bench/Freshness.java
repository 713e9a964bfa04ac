package dev.furrow.bench;

import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.bench.workload.Dice;
import dev.furrow.bench.workload.LiveStream;
import dev.furrow.bench.workload.Outage;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.ReadRequest;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Measures how long after its own time an event can be read, by polling for a sample of them. */
final class Freshness {
  private static final double PROBES_PER_SECOND = 10;
  private static final long POLL_EVERY = 3 * Times.MILLISECOND;

  /** Polls thin out to this share of the wait so far, so that they add little to a backlog. */
  private static final int POLL_FRACTION = 20;

  private static final long GIVE_UP_AFTER = 2 * Times.MINUTE;

  private final FurrowClient client;
  private final Dataset data;
  private final LiveStream stream;
  private final Outage outage;
  private final Map<Integer, CompletableFuture<Long>> polls = new ConcurrentHashMap<>();
  private final Latencies sampled = new Latencies();
  private final Latencies lastEvents = new Latencies();

  Freshness(FurrowClient client, Dataset data, LiveStream stream, Outage outage) {
    this.client = client;
    this.data = data;
    this.stream = stream;
    this.outage = outage;
  }

  /** Returns once the last event of each of this driver's partitions can be read. */
  void run(TimeRange measured) {
    SplittableRandom random = Dice.REQUESTS.roll(data.seed(), stream.start(), -1);
    try (ExecutorService probes = Executors.newVirtualThreadPerTaskExecutor()) {
      long meanGap = (long) Math.ceil(stream.rate() / PROBES_PER_SECOND);
      for (long number = 0; number < stream.count(); number += 1 + random.nextLong(2 * meanGap)) {
        long event = number;
        if (stream.writes(partitionOf(event)) && isPunctual(event)) {
          Clock.sleepUntil(stream.time(event));
          Latencies into = measured.contains(stream.time(event)) ? sampled : new Latencies();
          probes.execute(() -> into.record(awaitVisible(event)));
        }
      }
      Set<Integer> seen = new HashSet<>();
      for (long number = stream.count() - 1;
          number >= 0 && seen.size() < data.partitions();
          number--) {
        long event = number;
        if (isPunctual(event)
            && seen.add(partitionOf(event))
            && stream.writes(partitionOf(event))) {
          probes.execute(() -> lastEvents.record(awaitVisible(event)));
        }
      }
    }
  }

  /** Only such an event is sure to become its borrower's newest, and is sent at its own time. */
  private boolean isPunctual(long event) {
    long due = stream.time(event);
    return stream.event(data, event).time() == due
        && !stream.retracts(data, event)
        && outage.sendTime(due) == due;
  }

  private int partitionOf(long event) {
    return data.partition(stream.borrower(data, event));
  }

  private long awaitVisible(long event) {
    long time = stream.time(event);
    int borrower = stream.borrower(data, event);
    long waited = 0;
    do {
      Clock.sleepUntil(time + waited + Math.max(POLL_EVERY, waited / POLL_FRACTION));
      // A borrower's events are accepted in order, so a later one vouches for this one.
      boolean visible = newestEventTime(borrower) >= time;
      waited = Clock.now() - time;
      if (visible) {
        break;
      }
    } while (waited < GIVE_UP_AFTER);
    return waited;
  }

  /**
   * Probes of one borrower share a poll. Otherwise a hot one's would multiply as the stream fell
   * behind, and take the CPU that it needs to catch up.
   */
  private long newestEventTime(int borrower) {
    CompletableFuture<Long> poll = polls.computeIfAbsent(borrower, this::poll);
    long newest = poll.join();
    polls.remove(borrower, poll);
    return newest;
  }

  private CompletableFuture<Long> poll(int borrower) {
    return client
        .readAsync(ReadRequest.of(data.key(borrower), List.of(Definitions.PULSE)))
        .thenApply(reading -> reading.values().getFirst().eventTime())
        .handle((time, failure) -> failure != null || time == Times.NEVER ? Times.BEGINNING : time);
  }

  double p99Millis() {
    return sampled.millisAt(99);
  }

  double p50Millis() {
    return sampled.millisAt(50);
  }

  /** How long the stream's last events waited. */
  double backlogMillis() {
    return lastEvents.millisAt(100);
  }
}
