package dev.furrow.catalog.gates;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every model must pass beside its own gate. The settings are a {@link GateDefinition}'s.
 *
 * @param checks none if it is retired
 */
public record PolicyDefinition(
    String name,
    List<Check> checks,
    Duration resultsValidFor,
    HoldoutRule holdout,
    @Nullable String runBy,
    List<String> callers) {
  public PolicyDefinition {
    checks = checks.stream().sorted(Comparator.comparing(Check::name)).toList();
    callers = callers.stream().distinct().sorted().toList();
  }

  public static PolicyDefinition retired(String name) {
    return new PolicyDefinition(
        name, List.of(), GateDefinition.DEFAULT_VALIDITY, HoldoutRule.DEFAULT, null, List.of());
  }

  public GateDefinition asGateOf(String model, String team) {
    return new GateDefinition(model, team, checks, resultsValidFor, holdout, runBy, callers);
  }
}
