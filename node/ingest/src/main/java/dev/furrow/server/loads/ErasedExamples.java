package dev.furrow.server.loads;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.server.node.Annex;
import dev.furrow.store.Removal;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;

/** What a purge does about the examples in loads' {@link Reports}. */
public final class ErasedExamples {
  private ErasedExamples() {}

  public static Removal.Rule rule(Catalog catalog, Purge purge) {
    return key -> {
      if (!(catalog.findLoad(Long.parseLong(key.text())) instanceof Load load)) {
        return null;
      }
      ErasedRows erased = catalog.erased(load.tableId());
      return row ->
          row.value(0) instanceof String json
              && erased.erasedAt(entityOf(Reports.exampleIn(json)), purge.through())
                  >= load.begunAt();
    };
  }

  /**
   * The times of the erasures whose key is in an example from release 0.3.0 or earlier. Those are
   * in the registry's log and the annex, which no purge rewrites.
   */
  public static Set<Long> heldUp(Catalog catalog, Annex annex) {
    Set<Long> times = new HashSet<>();
    for (Load load : catalog.loads()) {
      if (!catalog.cluster().follows(Level.V0_4, load.begunAt())
          && annex.detailsOf(load).report() instanceof LoadReport report) {
        report.fields().stream()
            .flatMap(field -> field.examples().stream())
            .forEach(
                example ->
                    times.add(
                        catalog.erased(load.tableId()).erasedAt(entityOf(example), Times.NEVER)));
      }
    }
    return times;
  }

  static EntityKey entityOf(LoadReport.Example example) {
    return EntityKey.ofCanonical(example.entity().getBytes(StandardCharsets.UTF_8));
  }
}
