package dev.furrow.catalog.monitors;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.Model;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A monitor and its recent results.
 *
 * @param byAdministrator whether one last defined it, so that it may move another team's alias
 * @param results newest first. Only those of the last run are whole.
 * @param attempt the last run that was begun, unless it has given results
 */
public record Monitor(
    MonitorDefinition definition,
    @Micros long changedAt,
    boolean byAdministrator,
    List<MonitorResult> results,
    @Nullable MonitorAttempt attempt) {
  public static final int RESULTS_KEPT = 100;

  /** No token's name starts so. */
  private static final String AUTHOR = "(monitor ";

  /** How the versions that serve now stood at the last run. */
  public enum Status {
    PASSING,
    FAILING,
    /** Nothing failed, but some check has not been measured, or the last run gave no results. */
    UNMEASURED,
    /** No version holds the alias. */
    IDLE
  }

  public Monitor plus(List<MonitorResult> run) {
    return new Monitor(
        definition,
        changedAt,
        byAdministrator,
        Stream.concat(run.stream(), results.stream().map(MonitorResult::abridged))
            .limit(RESULTS_KEPT)
            .toList(),
        null);
  }

  public Monitor with(@Nullable MonitorAttempt last) {
    return new Monitor(definition, changedAt, byAdministrator, results, last);
  }

  /** Why its last run gave no results, if so. */
  public @Nullable String trouble() {
    return attempt == null ? null : attempt.trouble();
  }

  /** When it last ran or changed. A run counts only if that is still so when it is recorded. */
  public long touchedAt() {
    return results.isEmpty() ? changedAt : Math.max(changedAt, results.getFirst().measuredAt());
  }

  public long dueAt() {
    return touchedAt() == changedAt ? changedAt : touchedAt() + Times.of(definition.every());
  }

  /** The versions that it watches now. */
  public List<Integer> versions(Catalog catalog) {
    return catalog.findModel(definition.model()) instanceof Model model
        ? model.alias(definition.alias()).serving()
        : List.of();
  }

  public Status status(Catalog catalog) {
    List<Integer> versions = versions(catalog);
    List<MonitorResult> last =
        results.stream()
            .filter(
                result -> result.measuredAt() == touchedAt() && versions.contains(result.version()))
            .toList();
    if (versions.isEmpty()) {
      return Status.IDLE;
    }
    if (last.stream().anyMatch(MonitorResult::failed)) {
      return Status.FAILING;
    }
    long passed = last.stream().filter(result -> result.passed() != null).count();
    return trouble() == null && passed == (long) versions.size() * definition.checks().size()
        ? Status.PASSING
        : Status.UNMEASURED;
  }

  /** Whether the last move of its alias is its own. */
  public boolean hasRolledBack(Catalog catalog) {
    return !versions(catalog).isEmpty()
        && catalog
            .model(definition.model())
            .alias(definition.alias())
            .moves()
            .getLast()
            .author()
            .equals(actor().name());
  }

  /** In whose name it moves an alias. */
  public Actor actor() {
    return new Actor(
        AUTHOR + definition.name() + ")",
        definition.team(),
        Set.of(byAdministrator ? Role.ADMINISTRATOR : Role.MODEL_OWNER));
  }

  public static boolean made(AliasMove move) {
    return move.author().startsWith(AUTHOR);
  }
}
