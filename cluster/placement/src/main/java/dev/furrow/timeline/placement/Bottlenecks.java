package dev.furrow.timeline.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Which of the {@linkplain SlowNodes slow nodes} must give up their partitions and primaries.
 * Requests leave a slow node at no cost, but a hand-over takes CPU from the nodes that have just
 * got those requests. So it waits until the streams need it, or the slowness has lasted.
 */
final class Bottlenecks {
  /** A hand-over adds about as much again, of the 5 s that scores allow. */
  private static final Duration MOST_LAG = Duration.ofSeconds(1);

  /** A write wakes a dozen threads on its primary, whose reports would not show that wait. */
  private static final Duration LONGEST_WAKING = Duration.ofMillis(40);

  /** Until then, events may show later than they should. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Map<String, Duration> slowSince = new HashMap<>();
  private final Set<String> found = new HashSet<>();

  boolean contains(String node) {
    return found.contains(node);
  }

  /** Forgets all nodes but these. */
  void retain(Set<String> slow) {
    slowSince.keySet().retainAll(slow);
    found.retainAll(slow);
  }

  /**
   * Looks at a slow node. Once it is found, it stays so until it is no longer slow.
   *
   * @param copiesLag of the one that is furthest behind
   */
  void review(
      Duration now, String node, Symptom verdict, Map<Symptom, Wait> waits, Duration copiesLag) {
    Duration since = slowSince.computeIfAbsent(node, _ -> now);
    Wait none = Wait.of(Duration.ZERO);
    if (!verdict.growsWithRequests()
        || now.minus(since).compareTo(PATIENCE) >= 0
        || copiesLag.compareTo(MOST_LAG) > 0
        || waits.getOrDefault(Symptom.STREAMS, none).high().compareTo(MOST_LAG) > 0
        || waits.getOrDefault(Symptom.SYNCS, none).usual().compareTo(Symptom.SYNCS.floor()) > 0
        || waits.getOrDefault(Symptom.CPU, none).usual().compareTo(LONGEST_WAKING) > 0) {
      found.add(node);
    }
  }
}
