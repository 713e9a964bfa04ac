package dev.furrow.catalog.parse;

import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.GateDefinition;
import dev.furrow.catalog.gates.HoldoutRule;
import dev.furrow.catalog.gates.PolicyDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads one gate or policy. */
final class GateParser {
  private static final Duration DEFAULT_MISMATCH_WINDOW = Duration.ofDays(7);
  private static final int DEFAULT_SHADOW_REQUESTS = 100;
  private static final int MAX_RECORDED = 100;

  /** The four-fifths rule. */
  private static final double DEFAULT_IMPACT_RATIO = 0.8;

  private GateParser() {}

  static GateDefinition parse(Element gate) {
    gate.allowing("model", "team", "checks", "results_valid_for", "holdout", "run_by", "callers");
    return settings(gate, "model")
        .asGateOf(gate.required("model").name(), gate.required("team").name());
  }

  static PolicyDefinition parsePolicy(Element policy) {
    policy.allowing(
        "name", "checks", "results_valid_for", "holdout", "run_by", "callers", "retired");
    return policy.optional("retired").map(Element::flag).orElse(false)
        ? PolicyDefinition.retired(policy.required("name").name())
        : settings(policy, "name");
  }

  /** All that a gate has in common with a policy. */
  private static PolicyDefinition settings(Element gate, String nameKey) {
    Element declared =
        gate.required("checks")
            .allowing(
                "auc",
                "ks",
                "log_loss",
                "brier",
                "rmse",
                "drift",
                "new_texts",
                "null_rate",
                "mismatch",
                "shadow",
                "adverse_impact",
                "forbidden",
                "recorded");
    Map<String, Check> checks = new HashMap<>();
    declared
        .entries()
        .forEach(
            (kind, settings) -> {
              for (Check check :
                  kind.equals("recorded")
                      ? settings.items(MAX_RECORDED).stream().map(GateParser::recorded).toList()
                      : List.of(check(kind, settings))) {
                if (checks.put(check.name(), check) != null) {
                  throw settings.error("two checks are named " + check.name());
                }
              }
            });
    if (checks.isEmpty()) {
      throw declared.error("a gate needs at least one check, and so does a policy");
    }
    return new PolicyDefinition(
        gate.required(nameKey).name(),
        List.copyOf(checks.values()),
        gate.optional("results_valid_for")
            .map(Element::positiveDuration)
            .orElse(GateDefinition.DEFAULT_VALIDITY),
        gate.optional("holdout").map(GateParser::holdout).orElse(HoldoutRule.DEFAULT),
        gate.orNull("run_by", Element::name),
        gate.itemsOf("callers").stream()
            .map(caller -> caller.text(DefinitionParser.MAX_TEXT))
            .toList());
  }

  private static HoldoutRule holdout(Element rule) {
    rule.allowing("digest", "min_entities", "min_each");
    return new HoldoutRule(
        rule.orNull("digest", GateParser::digest),
        rule.optional("min_entities")
            .map(count -> count.integer(1))
            .orElse(HoldoutRule.DEFAULT.minEntities()),
        rule.optional("min_each")
            .map(count -> count.integer(1))
            .orElse(HoldoutRule.DEFAULT.minEach()));
  }

  private static String digest(Element digest) {
    if (!digest.text().matches("[0-9a-f]{" + HoldoutRule.DIGEST_LENGTH + "}")) {
      throw digest.error("give the digest that `furrow gate run` prints for the holdout");
    }
    return digest.text();
  }

  static Check check(String kind, Element check) {
    return switch (kind) {
      case "drift" ->
          new Check.Drift(
              limits(check, "max_psi", "max_score_psi").orNull("max_psi", Element::atLeastZero),
              check.orNull("max_score_psi", Element::atLeastZero));
      case "new_texts" ->
          new Check.NewTexts(check.allowing("max_increase").required("max_increase").share());
      case "null_rate" ->
          new Check.NullRate(
              limits(check, "max", "max_increase").orNull("max", Element::share),
              check.orNull("max_increase", Element::share));
      case "mismatch" ->
          new Check.Mismatch(
              check.allowing("max", "window").required("max").share(),
              check
                  .optional("window")
                  .map(Element::positiveDuration)
                  .orElse(DEFAULT_MISMATCH_WINDOW));
      case "shadow" -> shadow(check);
      case "adverse_impact" -> adverseImpact(check);
      case "forbidden" -> forbidden(check);
      default -> quality(Check.Metric.valueOf(kind.toUpperCase(Locale.ROOT)), check);
    };
  }

  private static Check quality(Check.Metric metric, Element check) {
    limits(check, "min", "max", "max_drop");
    Function<Element, Double> bound =
        metric.higherIsBetter() ? Element::share : Element::atLeastZero;
    return new Check.Quality(
        metric,
        check.orNull("min", bound),
        check.orNull("max", bound),
        check.orNull("max_drop", Element::atLeastZero));
  }

  private static Check shadow(Element check) {
    check.allowing("min_requests", "max_error_rate", "max_p99", "max_shift");
    return new Check.Shadow(
        check
            .optional("min_requests")
            .map(count -> count.integer(1))
            .orElse(DEFAULT_SHADOW_REQUESTS),
        check.optional("max_error_rate").map(Element::share).orElse(0.0),
        check.orNull("max_p99", Element::positiveDuration),
        check.orNull("max_shift", Element::atLeastZero));
  }

  private static Check adverseImpact(Element check) {
    check.allowing("column", "min_ratio", "threshold", "favourable");
    return new Check.AdverseImpact(
        TableParser.column(check.required("column")),
        check.optional("min_ratio").map(Element::share).orElse(DEFAULT_IMPACT_RATIO),
        check.required("threshold").number(),
        check
            .optional("favourable")
            .map(side -> side.oneOf(Check.AdverseImpact.Side.class))
            .orElse(Check.AdverseImpact.Side.BELOW));
  }

  private static Check forbidden(Element check) {
    if (check.items().isEmpty()) {
      throw check.error("name at least one view, feature, source or field");
    }
    return new Check.Forbidden(
        check.items(DefinitionParser.MAX_COLUMNS).stream()
            .map(item -> item.text(DefinitionParser.MAX_TEXT))
            .distinct()
            .sorted()
            .toList());
  }

  private static Check recorded(Element check) {
    if (check.isText()) {
      return new Check.Recorded(check.name(), null);
    }
    return new Check.Recorded(
        check.allowing("name", "by").required("name").name(), check.orNull("by", Element::name));
  }

  /** A check with no limit could never fail. */
  private static Element limits(Element check, String... keys) {
    if (Stream.of(keys).noneMatch(key -> check.allowing(keys).optional(key).isPresent())) {
      throw check.error("give at least one of " + String.join(", ", keys));
    }
    return check;
  }
}
