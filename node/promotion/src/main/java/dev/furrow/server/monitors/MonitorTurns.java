package dev.furrow.server.monitors;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which monitors run: a few at once, and one of each team's. A run that has taken far longer than a
 * waiting monitor is known to need gives way to it. The oldest run never does, so slow ones end
 * too.
 */
final class MonitorTurns {
  private static final long LEAST_TURN = Duration.ofSeconds(10).toNanos();
  private static final int FAR_LONGER = 4;

  /** A monitor that has stopped asking loses the place that was made for it. */
  private static final long PROMISE_LASTS = Duration.ofSeconds(5).toNanos();

  private record Run(String team, long began, Runnable giveWay) {}

  private final int atOnce;
  private final SequencedMap<String, Run> running = new LinkedHashMap<>();
  private final Map<String, Long> lastLengths = new HashMap<>();
  private @Nullable String promisedTo;
  private long promisedAt;

  MonitorTurns(int atOnce) {
    this.atOnce = atOnce;
  }

  synchronized Set<String> running() {
    return Set.copyOf(running.keySet());
  }

  /** Says whether the run may begin. If not, ask again soon. */
  synchronized boolean begin(String name, String team, long nanos, Runnable giveWay) {
    boolean isAnothers =
        promisedTo != null && !name.equals(promisedTo) && nanos - promisedAt < PROMISE_LASTS;
    if (isAnothers || running.values().stream().anyMatch(run -> run.team.equals(team))) {
      return false;
    }
    if (running.size() < atOnce) {
      promisedTo = null;
      running.put(name, new Run(team, nanos, giveWay));
      return true;
    }
    Run youngest = running.lastEntry().getValue();
    if (nanos - youngest.began > LEAST_TURN + FAR_LONGER * lastLengths.getOrDefault(name, 0L)) {
      promisedTo = name;
      promisedAt = nanos;
      youngest.giveWay.run();
    }
    return false;
  }

  /** A run without results shows only the least that its monitor needs. */
  synchronized void end(String name, long nanos, boolean hasResults) {
    long length = nanos - Objects.requireNonNull(running.remove(name)).began;
    lastLengths.merge(name, length, (before, now) -> hasResults ? now : Math.max(before, now));
  }
}
