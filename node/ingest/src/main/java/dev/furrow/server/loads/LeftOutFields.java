package dev.furrow.server.loads;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.tables.Load;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.server.ingest.Blankings;
import dev.furrow.server.ingest.RowBodies;
import dev.furrow.store.LoadComparison;
import dev.furrow.timeline.Timeline;
import java.util.List;

/**
 * Keeps a batch from erasing a value by leaving its optional field out. {@link Blankings} looks up
 * the rows as they are staged. The comparison at publishing answers for the values that it did not
 * see, and goes by the fields that the registry has been told of.
 */
final class LeftOutFields {
  private LeftOutFields() {}

  private static boolean areReported(Catalog catalog) {
    return catalog.cluster().level().isAtLeast(Level.V0_7);
  }

  /** A first load of a range is spared the look-ups, and so is every batch below level 6. */
  static boolean areLookedUp(Catalog catalog, Load load, long time) {
    LoadState own = load.state();
    return catalog.cluster().level().isAtLeast(Level.V0_6)
        && (!own.ownsRange()
            || catalog.loadStates(load.tableId()).stream()
                .anyMatch(
                    other ->
                        other.ownsRange()
                            && other.visibleAt(time)
                            && other.range().overlaps(own.range())));
  }

  /** Call this before the rows are stored. It waits only if they are the first to lack a field. */
  static void report(Timeline timeline, Load load, RowBodies.Rows rows) {
    Catalog catalog = timeline.catalog();
    List<Integer> known = catalog.unnamedFields(load.tableId()).leftOutBy(load.id());
    List<Integer> news =
        rows.leftOut(null).stream()
            .filter(field -> !load.lacks(field) && !known.contains(field))
            .toList();
    // A mirror's batches are only compared.
    if (!news.isEmpty() && areReported(catalog) && !catalog.table(load.tableId()).isMirror()) {
      Command report = new Command.ReportLeftOut(load.id(), news);
      Futures.await(timeline.submit(Actor.CLUSTER, null, report)).result(Result.Done.class);
    }
  }

  /**
   * A value that a patch's look-ups saw, and let go, is erased by a null that its writer meant. A
   * load's pass over the fields that only some rows lack.
   */
  static List<Integer> erasedBy(Catalog catalog, Load load, LoadComparison found) {
    List<Integer> leftOut = catalog.unnamedFields(load.tableId()).leftOutBy(load.id());
    boolean sawEarlierValues =
        !load.state().ownsRange()
            && areLookedUp(catalog, load, load.begunAt())
            && catalog.loadStates(load.tableId()).stream()
                .map(LoadState::revertedAt)
                .noneMatch(reverted -> reverted != Times.NEVER && reverted > load.begunAt());
    long seenUntil = sawEarlierValues ? load.begunAt() : Times.BEGINNING;
    return found.fields().stream()
        .filter(field -> leftOut.contains(field.field()) && field.newestErased() > seenUntil)
        .map(LoadComparison.FieldDifference::field)
        .toList();
  }

  static void requireNoneErased(Catalog catalog, Load load, List<Integer> erased) {
    if (!erased.isEmpty()) {
      List<Field> fields = catalog.table(load.tableId()).schema().fields();
      List<String> names = erased.stream().map(field -> fields.get(field).name()).toList();
      throw FurrowException.refused(
          "load %d was not published: it does not name '%s', so it would erase what is stored: rows are replaced whole. Abandon it, and send the values that are to stay, or null for those that are to go (for a file, --null-column %s)"
              .formatted(load.id(), String.join("' or '", names), String.join(",", names)));
    }
  }
}
