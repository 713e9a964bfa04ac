package dev.furrow.timeline.feed;

import dev.furrow.timeline.placement.RecentWaits;
import dev.furrow.timeline.placement.Symptom;
import dev.furrow.timeline.placement.Wait;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Samples this node's waits for its heartbeats, on their thread. It judges nothing: only the leader
 * knows how the other nodes do.
 */
public final class Vitals {
  /** At random, since a quota of CPU has a period that a fixed one could fall in with. */
  private static final long SHORTEST_GAP_NANOS = Duration.ofMillis(20).toNanos();

  private static final long LONGEST_GAP_NANOS = Duration.ofMillis(60).toNanos();

  /** A new process is slow until it has compiled its code, and is given no work for as long. */
  private static final Duration START = Duration.ofSeconds(10);

  private record Gauge(Symptom symptom, Supplier<@Nullable Duration> reading) {}

  private final List<Gauge> gauges = new CopyOnWriteArrayList<>();
  private final Map<Symptom, RecentWaits> recent = new EnumMap<>(Symptom.class);
  private final long startedAt = System.nanoTime();
  private long dueAt = startedAt;

  /** Of several gauges of one symptom, the longest wait counts. */
  public void watch(Symptom symptom, Supplier<@Nullable Duration> reading) {
    gauges.add(new Gauge(symptom, reading));
  }

  /** Returns when to call it again. */
  Duration sample() {
    long nanos = System.nanoTime();
    Map<Symptom, Duration> waits = new EnumMap<>(Symptom.class);
    waits.put(Symptom.CPU, Duration.ofNanos(Math.max(0, nanos - dueAt)));
    for (Gauge gauge : gauges) {
      if (gauge.reading().get() instanceof Duration wait) {
        waits.merge(gauge.symptom(), wait, (one, other) -> one.compareTo(other) > 0 ? one : other);
      }
    }
    Duration age = Duration.ofNanos(nanos - startedAt);
    recent.keySet().retainAll(waits.keySet());
    waits.keySet().removeIf(kind -> kind != Symptom.COLD && age.compareTo(START) <= 0);
    waits.forEach(
        (kind, wait) -> recent.computeIfAbsent(kind, _ -> new RecentWaits()).add(age, wait));
    long gap = ThreadLocalRandom.current().nextLong(SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
    dueAt = System.nanoTime() + gap;
    return Duration.ofNanos(gap);
  }

  public Map<Symptom, Wait> summary() {
    Map<Symptom, Wait> summary = new EnumMap<>(Symptom.class);
    recent.forEach(
        (symptom, waits) -> {
          if (waits.summary() instanceof Wait wait) {
            summary.put(symptom, wait);
          }
        });
    return summary;
  }
}
