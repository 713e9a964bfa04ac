package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.views.Feature;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Level;
import dev.furrow.registry.PinsInUse.Pin;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the catalog as a command would leave it against what the versions in use need. */
final class HolderGuard {
  private final Catalog before;
  private final Catalog after;
  private final List<Pin> pins;

  private HolderGuard(Deliberation deliberation, Set<Integer> tableIds) {
    before = deliberation.catalog;
    after = deliberation.soFar();
    pins =
        PinsInUse.of(after, after.models()).stream()
            .filter(pin -> tableIds.contains(pin.feature().view().tableId()))
            .toList();
  }

  /** Throws if the command may not stand. Returns its result, with what its caller must hear. */
  static Result review(Deliberation deliberation, Result result) {
    Set<Integer> tableIds = weakened(deliberation);
    // Below that level the log has commands, which must be decided as they were.
    if (tableIds.isEmpty() || !deliberation.since(Level.V0_4)) {
      return result;
    }
    long time = deliberation.time;
    HolderGuard guard = new HolderGuard(deliberation, tableIds);
    Deliberation.failFor(
        ErrorCode.REFUSED,
        "nothing was changed, since windows would move back past a retention (load the right rows up to the present instead)",
        guard.newly((catalog, feature) -> RetentionRules.gone(catalog, feature, time)));
    List<String> stopped =
        guard.newly(
            List.of(
                (catalog, feature) -> new FeatureHealth(catalog, time).unavailable(feature),
                (catalog, feature) -> new FeatureHealth(catalog, time).holeAhead(feature)));
    // Wrong rows must be revertible at once, even if scores are refused until the next load.
    if (!(result instanceof Result.Applied applied)) {
      return deliberation.since(Level.V0_5) ? warning(result, stopped) : result;
    }
    Deliberation.failFor(ErrorCode.REFUSED, "nothing was applied", stopped);
    Stream<String> lags =
        guard
            .newly(
                (catalog, feature) ->
                    new FeatureHealth(catalog, time).overdue(feature.view().tableId()))
            .stream()
            .map(lag -> "this makes scores STALE: " + lag);
    return new Result.Applied(
        time, Stream.concat(applied.changes().stream(), lags).toList(), applied.backfilling());
  }

  private static Result warning(Result result, List<String> warnings) {
    return switch (result) {
      case Result.Done done -> new Result.Done(done.acceptedAt(), warnings);
      case Result.LoadChanged load ->
          new Result.LoadChanged(load.id(), load.acceptedAt(), warnings);
      default -> result;
    };
  }

  /** The tables that were there, and may now give less. */
  private static Set<Integer> weakened(Deliberation deliberation) {
    Set<Integer> ids = new HashSet<>();
    for (Change change : deliberation.changes()) {
      switch (change) {
        case Change.PutTable(var table) -> ids.add(table.id());
        case Change.PutRetention(var retention) -> ids.add(retention.tableId());
        case Change.PutLoad(var load) when load.status() == Load.Status.REVERTED ->
            ids.add(load.tableId());
        case Change.PutGap(var gap) -> ids.add(gap.tableId());
        default -> {}
      }
    }
    ids.removeIf(id -> deliberation.catalog.findTable(id) == null);
    return ids;
  }

  private List<String> newly(BiFunction<Catalog, Feature, @Nullable String> problemOf) {
    return newly(List.of(problemOf));
  }

  /**
   * For each table, the first problem that the command would bring, of the first kind that it has.
   */
  private List<String> newly(List<BiFunction<Catalog, Feature, @Nullable String>> kinds) {
    Map<Integer, String> problems = new LinkedHashMap<>();
    kinds.forEach(problemOf -> addNew(problemOf, problems));
    return List.copyOf(problems.values());
  }

  private void addNew(
      BiFunction<Catalog, Feature, @Nullable String> problemOf, Map<Integer, String> problems) {
    for (Pin pin : pins) {
      int tableId = pin.feature().view().tableId();
      if (!problems.containsKey(tableId)
          && problemOf.apply(after, pin.feature()) instanceof String problem
          && problemOf.apply(before, pin.feature()) == null) {
        problems.put(
            tableId,
            "%s is serving or a rollback target, and then %s".formatted(pin.version(), problem));
      }
    }
  }
}
