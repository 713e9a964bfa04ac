package dev.furrow.server.scheduling;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What one team, or one model, has used of this node, and how its requests have fared. */
public final class Account {
  private final String name;
  private final LongAdder busyNanos = new LongAdder();
  private final LongAdder diskWaits = new LongAdder();
  private final Map<Room, AtomicLong> held = new ConcurrentHashMap<>();
  private final Latencies answers = new Latencies();
  private final Timer refused;

  /**
   * @param kind {@code team} or {@code model}, which names its meters and their tag
   */
  Account(String kind, String name, MeterRegistry meters) {
    this.name = name;
    String prefix = "furrow." + kind;
    Tags tags = Tags.of(kind, name);
    FunctionCounter.builder(prefix + ".busy", busyNanos, nanos -> nanos.sum() / 1e9)
        .baseUnit("seconds")
        .tags(tags)
        .register(meters);
    FunctionCounter.builder(prefix + ".disk.waits", diskWaits, LongAdder::sum)
        .tags(tags)
        .register(meters);
    refused = meters.timer(prefix + ".refusals", tags);
  }

  public String name() {
    return name;
  }

  public void record(boolean wasAnswered, long nanos) {
    if (wasAnswered) {
      answers.record(nanos);
    } else {
      refused.record(nanos, TimeUnit.NANOSECONDS);
    }
  }

  public Latencies answers() {
    return answers;
  }

  void charge(long nanos) {
    busyNanos.add(nanos);
  }

  void countDiskWait() {
    diskWaits.increment();
  }

  AtomicLong heldIn(Room room) {
    AtomicLong known = held.get(room);
    return known != null ? known : held.computeIfAbsent(room, _ -> new AtomicLong());
  }

  long heldBytes() {
    return held.values().stream().mapToLong(AtomicLong::get).sum();
  }
}
