package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.WindowLength;
import dev.furrow.catalog.views.View;
import dev.furrow.catalog.views.Window;
import dev.furrow.features.fold.SummaryLayout;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.Summary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scans of one read, each with the summary to try first. They are the plan's own, one for each
 * source, unless a view is newer than its source's summary. It belongs to one thread.
 */
final class Scans {
  private Plan.Scan[] scans = {};
  private int[] tableIds = {};
  private @Nullable Summary[] summaries = {};
  private long start;
  private boolean areWhole;

  /** Where a scan's windows end, for a read at {@code time}. */
  static long end(Catalog catalog, Plan.Scan scan, long time, Sight sight) {
    return scan.end(time, loadedTo(catalog, scan.tableId(), time, sight));
  }

  static long loadedTo(Catalog catalog, int tableId, long time, Sight sight) {
    return catalog.history(tableId).loadedTo(time, sight.acceptedBy(), sight.importsBy());
  }

  /** The one to try for a read at {@code time}, whose windows end at {@code end}. */
  static @Nullable Summary summaryFor(
      ShardStore store, Plan.Scan scan, long time, long end, Sight sight) {
    Window window = scan.windows().getFirst();
    if (window.kind() != WindowLength.Kind.WHOLE_MONTHS) {
      return store.summary(scan.tableId(), end, sight);
    }
    // One that is older than the view may serve across the start of a month.
    return store.summary(scan.tableId(), time, sight) instanceof Summary summary
            && SummaryLayout.pagesEnd(window, summary.serves()) == end
        ? summary
        : null;
  }

  void choose(Plan plan, Catalog catalog, ShardStore store, long time, Sight sight) {
    scans = plan.scans;
    tableIds = plan.sourceIds;
    if (summaries.length < scans.length) {
      summaries = new Summary[scans.length];
    }
    start = time;
    areWhole = true;
    for (int i = 0; i < scans.length; i++) {
      long end = end(catalog, scans[i], time, sight);
      start = Math.min(start, scans[i].fold().start(end));
      Summary summary = plan.hasTimes ? null : summaryFor(store, scans[i], time, end, sight);
      summaries[i] = summary;
      boolean isNew = summary != null && !scans[i].fold().hasMet(summary);
      areWhole &= summary == null || scans[i].fold().canUse(summary);
      if (isNew) {
        plan.renewFootprint();
      }
    }
    if (!areWhole) {
      divide(plan);
    }
  }

  private void divide(Plan plan) {
    List<Plan.Scan> parts = new ArrayList<>();
    List<@Nullable Summary> chosen = new ArrayList<>();
    for (int i = 0; i < scans.length; i++) {
      List<Summary> all =
          summaries[i] instanceof Summary base ? Division.withSupplements(base) : List.of();
      for (Division.Share<Plan.Scan> share : plan.divisions.get(i).among(all)) {
        parts.add(share.compiled());
        chosen.add(share.summary() < all.size() ? all.get(share.summary()) : null);
      }
    }
    scans = parts.toArray(Plan.Scan[]::new);
    tableIds = parts.stream().mapToInt(Plan.Scan::tableId).toArray();
    summaries = chosen.toArray(new Summary[0]);
  }

  /** Whether they are the plan's own. */
  boolean areWhole() {
    return areWhole;
  }

  /** Says that a scan needs nothing fetched. */
  void spare(int index) {
    tableIds = tableIds.clone();
    tableIds[index] = View.NO_TABLE;
    summaries[index] = null;
  }

  int size() {
    return scans.length;
  }

  Plan.Scan get(int index) {
    return scans[index];
  }

  int[] tableIds() {
    return tableIds;
  }

  /** It may be longer than the scans. */
  @Nullable Summary[] summaries() {
    return summaries;
  }

  /** The earliest event time that any of them needs. */
  long start() {
    return start;
  }
}
