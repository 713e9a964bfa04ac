package dev.furrow.catalog.parse;

import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.monitors.MonitorDefinition;
import dev.furrow.core.Durations;
import java.time.Duration;
import java.util.List;

/** Reads one monitor. */
final class MonitorParser {
  private static final Duration DEFAULT_EVERY = Duration.ofHours(1);
  private static final Duration DEFAULT_WINDOW = Duration.ofDays(1);
  private static final Duration LONGEST = Duration.ofDays(31);

  private MonitorParser() {}

  static MonitorDefinition parse(Element monitor) {
    monitor.allowing(
        "name", "model", "team", "alias", "every", "window", "checks", "on_fail", "retired");
    boolean retired = monitor.optional("retired").map(Element::flag).orElse(false);
    return new MonitorDefinition(
        monitor.required("name").name(),
        monitor.required("model").name(),
        monitor.required("team").name(),
        monitor.optional("alias").map(Element::name).orElse(Alias.CHAMPION),
        monitor.optional("every").map(MonitorParser::span).orElse(DEFAULT_EVERY),
        monitor.optional("window").map(MonitorParser::span).orElse(DEFAULT_WINDOW),
        retired ? List.of() : checks(monitor.required("checks")),
        monitor
            .optional("on_fail")
            .map(choice -> choice.oneOf(MonitorDefinition.OnFail.class))
            .orElse(MonitorDefinition.OnFail.ALERT));
  }

  private static Duration span(Element given) {
    Duration span = given.duration();
    if (span.toSeconds() < 1 || span.compareTo(LONGEST) > 0) {
      throw given.error("must be from 1s to " + Durations.format(LONGEST));
    }
    return span;
  }

  private static List<Check> checks(Element declared) {
    if (declared.allowing("drift", "null_rate", "shadow").entries().isEmpty()) {
      throw declared.error("a monitor needs at least one of drift, null_rate and shadow");
    }
    return declared.entries().entrySet().stream()
        .map(entry -> GateParser.check(entry.getKey(), entry.getValue()))
        .toList();
  }
}
