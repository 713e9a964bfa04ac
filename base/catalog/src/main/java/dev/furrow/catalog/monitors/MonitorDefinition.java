package dev.furrow.catalog.monitors;

import dev.furrow.catalog.gates.Check;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * Checks that are repeated on the live traffic of each version that serves an alias.
 *
 * @param window how far back requests count
 * @param checks none if the monitor is to be removed
 */
public record MonitorDefinition(
    String name,
    String model,
    String team,
    String alias,
    Duration every,
    Duration window,
    List<Check> checks,
    OnFail onFail) {

  /** What follows a failed check. */
  public enum OnFail {
    ALERT,
    ROLLBACK
  }

  public MonitorDefinition {
    checks = checks.stream().sorted(Comparator.comparing(Check::name)).toList();
  }
}
