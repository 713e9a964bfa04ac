package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.views.Feature;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.TableSchema;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Marks the values that read a field while it was {@linkplain UnnamedFields#suspected suspected}.
 */
final class SuspectFields {
  private record Suspect(int index, TimeRange instants) {}

  /** Weak, or each idle plan would keep another catalog alive. */
  private final WeakReference<Catalog> madeFor;

  private final Suspect[] suspects;

  SuspectFields(Catalog catalog, List<Availability.Subject> subjects) {
    madeFor = new WeakReference<>(catalog);
    List<Suspect> found = new ArrayList<>();
    for (Availability.Subject subject : subjects) {
      Feature feature = catalog.feature(subject.ref());
      int tableId = feature.view().tableId();
      catalog
          .unnamedFields(tableId)
          .suspected()
          .forEach(
              (field, instants) -> {
                TableSchema schema = catalog.table(tableId).schema();
                if (feature.reads(schema.fields().get(field).name(), schema)) {
                  found.add(new Suspect(subject.index(), instants));
                }
              });
    }
    suspects = found.toArray(Suspect[]::new);
  }

  boolean isFor(Catalog catalog) {
    return madeFor.refersTo(catalog);
  }

  void mark(Values values, long asOf) {
    for (Suspect one : suspects) {
      if (one.instants().contains(asOf) && values.status(one.index()) != Status.NOT_AVAILABLE) {
        values.markDegraded(one.index());
      }
    }
  }
}
