package dev.furrow.catalog.monitors;

import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A monitor's run that has given no results yet. It is stored, so that a run which ends its node is
 * not taken up at once by the next leader.
 *
 * @param unended how many runs in a row have begun and not been heard of again, this one included
 * @param trouble why this run, or the one before it, gave no results
 */
public record MonitorAttempt(@Micros long at, int unended, @Nullable String trouble) {
  /** By the number of unended runs. The first may have met any crash or change of leader. */
  private static final List<Duration> PAUSES =
      List.of(
          Duration.ofSeconds(10),
          Duration.ofSeconds(30),
          Duration.ofMinutes(10),
          Duration.ofHours(2),
          Duration.ofDays(1));

  public static MonitorAttempt begunAfter(@Nullable MonitorAttempt last, long time) {
    return last == null
        ? new MonitorAttempt(time, 1, null)
        : new MonitorAttempt(time, last.unended + 1, last.trouble);
  }

  /** Its node lived to tell. */
  public static MonitorAttempt failed(long time, String why) {
    return new MonitorAttempt(time, 0, "its last run failed: %.300s".formatted(why));
  }

  /** As another leader finds it. */
  public MonitorAttempt lost() {
    return new MonitorAttempt(
        at,
        unended,
        "its last run never ended, and may have ended its node; it waits until %s, or until its definition changes"
            .formatted(Times.format(nextAt())));
  }

  /** When the next run may begin. */
  public long nextAt() {
    return at + Times.of(PAUSES.get(Math.min(unended, PAUSES.size() - 1)));
  }
}
