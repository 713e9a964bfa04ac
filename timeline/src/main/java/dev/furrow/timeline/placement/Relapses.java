package dev.furrow.timeline.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The processes that failed soon after balancing gave them a primary. One whose link is slow keeps
 * up for as long as it leads nothing. Only leading shows whether the link bears that load, and each
 * try holds up writes, so the tries get rarer.
 */
final class Relapses {
  private static final Duration SOON = Duration.ofSeconds(30);

  /** No longer than any node waits that fell behind, since one failure may be chance. */
  private static final Duration FIRST_REST = Duration.ofSeconds(15);

  private static final Duration LONGEST_REST = Duration.ofMinutes(16);

  private record Rest(Duration length, Duration end) {}

  private final Roster roster;
  private final Map<Long, Duration> triedAt = new HashMap<>();
  private final Map<Long, Rest> rests = new HashMap<>();

  Relapses(Roster roster) {
    this.roster = roster;
  }

  void noteTried(String node) {
    triedAt.put(roster.processId(node), roster.now());
  }

  void noteFailed(long process) {
    if (triedAt.remove(process) instanceof Duration tried && isWithin(SOON, tried)) {
      rests.values().removeIf(rest -> !isWithin(LONGEST_REST, rest.end()));
      Duration length =
          rests.get(process) instanceof Rest last ? last.length().multipliedBy(2) : FIRST_REST;
      length = length.compareTo(LONGEST_REST) < 0 ? length : LONGEST_REST;
      rests.put(process, new Rest(length, roster.now().plus(length)));
    }
  }

  boolean isResting(String node) {
    return rests.get(roster.processId(node)) instanceof Rest rest
        && roster.now().compareTo(rest.end()) < 0;
  }

  private boolean isWithin(Duration span, Duration since) {
    return roster.now().minus(since).compareTo(span) < 0;
  }
}
