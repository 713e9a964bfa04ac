package dev.furrow.bench;

import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Event;
import dev.furrow.bench.workload.LiveStream;
import dev.furrow.bench.workload.Outage;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** Sends this driver's share of the live events through Kafka, each no sooner than its own time. */
final class EventFeed {
  private static final double EVENTS_PER_THREAD = 100_000;
  private static final int TIMED_EVERY = 256;
  private static final long NOTABLE_DELAY = 500 * Times.MILLISECOND;

  private final String brokers;
  private final Dataset data;
  private final LiveStream stream;
  private final Outage outage;
  private final LongAdder measuredEvents = new LongAdder();
  private final LongAccumulator longestDelay = new LongAccumulator(Math::max, 0);
  private final LongAccumulator recentDelay = new LongAccumulator(Math::max, 0);

  EventFeed(String brokers, Dataset data, LiveStream stream, Outage outage) {
    this.brokers = brokers;
    this.data = data;
    this.stream = stream;
    this.outage = outage;
  }

  void run(TimeRange measured) {
    int threads = (int) Math.ceil(stream.rate() / stream.drivers() / EVENTS_PER_THREAD);
    Tasks.forEach(threads, threads, thread -> send((int) thread, threads, measured));
  }

  /** Each partition belongs to one thread, which keeps it in order. */
  private void send(int thread, int threads, TimeRange measured) {
    try (Topic topic = new Topic(brokers)) {
      long now = Clock.now();
      long sent = 0;
      for (long number = 0; number < stream.count(); number++) {
        int borrower = stream.borrower(data, number);
        int partition = data.partition(borrower);
        if (!stream.writes(partition) || partition / stream.drivers() % threads != thread) {
          continue;
        }
        long time = outage.sendTime(stream.time(number));
        if (time > now) {
          // Waking once a millisecond is cheap, and the producer lingers for longer anyway.
          Clock.sleepUntil(Math.max(time, now + Times.MILLISECOND));
          now = Clock.now();
        }
        long id = data.id(borrower);
        Event event = stream.event(data, number);
        byte[] record = stream.retracts(data, number) ? event.retraction(id) : event.json(id);
        if (sent++ % TIMED_EVERY == 0) {
          topic.sendAndThen(partition, id, record, () -> noteStored(time, measured));
        } else {
          topic.send(partition, id, record);
        }
        measuredEvents.add(measured.contains(time) ? 1 : 0);
      }
    }
  }

  private void noteStored(long dueAt, TimeRange measured) {
    long delay = Clock.now() - dueAt;
    recentDelay.accumulate(delay);
    longestDelay.accumulate(measured.contains(dueAt) ? delay : 0);
  }

  /** A slow driver or broker makes scores stale too, so a line of progress tells of it. */
  String describeRecent() {
    long delay = recentDelay.getThenReset();
    return delay < NOTABLE_DELAY
        ? ""
        : " (events reached the broker up to %.1f s late)".formatted(Clock.seconds(delay));
  }

  double longestDelayMillis() {
    return Clock.millis(longestDelay.get());
  }

  long measuredEvents() {
    return measuredEvents.sum();
  }
}
