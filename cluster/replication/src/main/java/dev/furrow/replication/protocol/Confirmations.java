package dev.furrow.replication.protocol;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides from the members' syncs how far an epoch's log may be accepted: never beyond a majority,
 * and for a short while not beyond the other members either. A member that misses that wait is
 * late, and is not waited for again until it confirms something in time.
 */
final class Confirmations {
  static final long WAIT_MILLIS = 50;

  private record Reached(long position, long at) {}

  private final List<String> members;
  private final Map<String, Long> synced = new HashMap<>();
  private final Set<String> late = new TreeSet<>();

  /** The positions that reached a majority within the last wait, oldest first. */
  private final Deque<Reached> recent = new ArrayDeque<>();

  private Reached overdue;
  private long onMajority;
  private long durable;

  Confirmations(List<String> members, long start) {
    this.members = members;
    overdue = new Reached(start, 0);
    onMajority = durable = start;
  }

  long syncedAt(String member) {
    return synced.getOrDefault(member, 0L);
  }

  long onMajority() {
    return onMajority;
  }

  /** The position that may be reported to the registry. */
  long durable() {
    return durable;
  }

  void confirm(String member, long position, long now) {
    expire(now);
    if (position <= syncedAt(member)) {
      return;
    }
    synced.put(member, position);
    if (position > overdue.position()) {
      late.remove(member);
    }
    long[] sorted = members.stream().mapToLong(this::syncedAt).sorted().toArray();
    if (sorted[(sorted.length - 1) / 2] > onMajority) {
      onMajority = sorted[(sorted.length - 1) / 2];
      recent.add(new Reached(onMajority, now));
    }
    raiseDurable();
  }

  /** Ends the waits that are over. */
  void expire(long now) {
    while (!recent.isEmpty() && now - recent.getFirst().at() >= WAIT_MILLIS) {
      overdue = recent.removeFirst();
      for (String member : members) {
        if (syncedAt(member) < overdue.position()) {
          late.add(member);
        }
      }
      raiseDurable();
    }
  }

  /** When the wait that holds {@link #durable} back is over, or never. */
  long waitEndsAt() {
    for (Reached reached : recent) {
      if (reached.position() > durable) {
        return reached.at() + WAIT_MILLIS;
      }
    }
    return Long.MAX_VALUE;
  }

  /** The members that writes have gone without since a time. */
  List<String> lateSince(long time) {
    return overdue.at() < time ? List.of() : List.copyOf(late);
  }

  /** Whether a late member lacks more than so many entries, or has not said what it has. */
  boolean isAnyBehindBy(long entries) {
    return late.stream()
        .anyMatch(member -> !synced.containsKey(member) || onMajority - syncedAt(member) > entries);
  }

  private void raiseDurable() {
    long everywhere = onMajority;
    for (String member : members) {
      if (!late.contains(member)) {
        everywhere = Math.min(everywhere, syncedAt(member));
      }
    }
    durable = Math.max(durable, everywhere);
  }
}
