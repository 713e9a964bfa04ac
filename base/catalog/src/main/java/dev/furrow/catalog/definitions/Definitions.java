package dev.furrow.catalog.definitions;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.catalog.gates.GateDefinition;
import dev.furrow.catalog.gates.PolicyDefinition;
import dev.furrow.catalog.monitors.MonitorDefinition;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a set of definition files declares.
 *
 * @param policies written only if there are any, so that earlier releases' requests keep their
 *     fingerprints
 * @param readers of the sources and views that declare them; written likewise, as are the next
 *     three
 * @param descriptions by {@link Annotation#subject}; an empty one removes it
 * @param retention of the sources and stored views that declare it
 * @param locations file and line by subject: a source's name, {@code source.field}, {@code
 *     view@vN}, {@code view@vN:feature}, {@code gate MODEL} , {@code policy NAME} or {@code monitor
 *     NAME}
 */
public record Definitions(
    List<SourceDefinition> sources,
    List<ViewDefinition> views,
    List<GateDefinition> gates,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<PolicyDefinition> policies,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<MonitorDefinition> monitors,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> readers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Boolean> retired,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> descriptions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Duration> retention,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SignOnDefinition oidc,
    Map<String, String> locations) {
  public Definitions {
    sources = List.copyOf(sources);
    views = List.copyOf(views);
    gates = List.copyOf(gates);
    policies = policies == null ? List.of() : List.copyOf(policies);
    monitors = monitors == null ? List.of() : List.copyOf(monitors);
    readers = readers == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(readers));
    retired = retired == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(retired));
    descriptions =
        descriptions == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(descriptions));
    retention =
        retention == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(retention));
    locations = Collections.unmodifiableMap(new TreeMap<>(locations));
  }

  public Definitions(
      List<SourceDefinition> sources,
      List<ViewDefinition> views,
      List<GateDefinition> gates,
      Map<String, String> locations) {
    this(
        sources, views, gates, List.of(), List.of(), Map.of(), Map.of(), Map.of(), Map.of(), null,
        locations);
  }

  /** Whether a table's definition spells out a setting that has a default. */
  public boolean declares(String table, String key) {
    return locations.containsKey(table + " " + key);
  }

  /** Prefixes a problem with its subject and the place where that is declared. */
  public String locate(Object subject, String problem) {
    String location = locations.get(subject.toString());
    return (location == null ? "" : location + ": ") + subject + ": " + problem;
  }
}
