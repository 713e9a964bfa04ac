package dev.furrow.catalog.gates;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Shared;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.legacy.KeyedEvidence;
import dev.furrow.catalog.legacy.QuotedValues;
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
 * @param annex the page of the annex that has its evidence, metrics and charts, once they have
 *     moved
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
    @Micros long expiresAt,
    @Nullable String annex) {
  private static final int QUOTED_CHARS = 300;

  public GateResult {
    evidence = KeyedEvidence.withoutKey(QuotedValues.cutFrom(evidence));
    model = Shared.of(model);
    digest = Shared.of(digest);
    policy = policy == null ? null : Shared.of(policy);
    check = Shared.of(check);
    author = Shared.of(author);
    team = Shared.of(team);
    metrics = sorted(metrics);
    charts = charts == null ? List.of() : List.copyOf(charts);
    limits = limits == null ? null : Shared.of(limits);
    holdout = holdout == null ? null : Shared.of(holdout);
    callers = callers == null ? Map.of() : sorted(callers);
    annex = annex == null ? null : Shared.of(annex);
  }

  /** As much of a failure's evidence as a refusal gives. That much stays in the catalog. */
  public String quotedEvidence() {
    String shown = KeyedEvidence.shown(evidence);
    return shown.substring(0, Math.min(shown.length(), QUOTED_CHARS));
  }

  /** All that the registry's rules read. */
  public GateResult annexed(String page) {
    return with(passed ? "" : quotedEvidence(), Map.of(), List.of(), page);
  }

  /** Without what {@link KeyedEvidence} keeps for purges. */
  public GateResult shown() {
    return with(KeyedEvidence.shown(evidence), metrics, charts, annex);
  }

  private GateResult with(
      String words, Map<String, Double> numbers, List<Chart> drawn, @Nullable String page) {
    return new GateResult(
        model,
        version,
        digest,
        check,
        policy,
        gateVersion,
        champion,
        passed,
        author,
        team,
        words,
        numbers,
        drawn,
        limits,
        holdout,
        callers,
        recordedAt,
        expiresAt,
        page);
  }

  private static <V> Map<String, V> sorted(Map<String, V> map) {
    return map.size() < 2 ? Map.copyOf(map) : Collections.unmodifiableMap(new TreeMap<>(map));
  }

  public boolean isOf(Gate gate, String name) {
    return check.equals(name) && Objects.equals(policy, gate.policy());
  }

  /** The charts of drift have the features' deciles, which are values. */
  public static List<GateResult> shownTo(Actor actor, Catalog catalog, List<GateResult> results) {
    return results.stream()
        .map(
            one ->
                one.check.equals("drift")
                        && !Restrictions.on(
                                catalog,
                                catalog.model(one.model).version(one.version).spec().refs())
                            .admit(actor)
                    ? one.with(one.evidence, one.metrics, List.of(), null)
                    : one)
        .map(GateResult::shown)
        .toList();
  }
}
