package dev.furrow.catalog.gates;

import dev.furrow.catalog.models.Alias;
import dev.furrow.core.Micros;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The result of one check for one model version.
 *
 * @param policy whose check it is; null for the model's own gate
 * @param champion the champion's version when it was measured, or {@link Alias#NONE}
 * @param evidence what was measured and found, or a link to it
 * @param metrics the numbers behind the verdict
 * @param limits the check as it then stood; null if recorded by hand, or by release 0.2.0
 * @param holdout the digest of the rows that it was measured on, if there were enough of them
 * @param callers the tokens whose live requests it was measured on, with how many of each
 */
public record GateResult(
    String model,
    int version,
    String digest,
    String check,
    @Nullable String policy,
    int gateVersion,
    int champion,
    boolean passed,
    String author,
    String team,
    String evidence,
    Map<String, Double> metrics,
    List<Chart> charts,
    @Nullable Check limits,
    @Nullable String holdout,
    Map<String, Integer> callers,
    @Micros long recordedAt,
    @Micros long expiresAt) {
  public GateResult {
    metrics = Collections.unmodifiableMap(new TreeMap<>(metrics));
    charts = charts == null ? List.of() : List.copyOf(charts);
    callers = callers == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(callers));
  }

  public boolean isOf(Gate gate, String name) {
    return check.equals(name) && Objects.equals(policy, gate.policy());
  }
}
