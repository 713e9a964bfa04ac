package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.views.Feature;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.KeyField;
import dev.furrow.core.rows.TableSchema;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Those of a plan's values that read a {@link KeyField}, and so may lack an erased key. */
final class KeyReaders {
  /** A value's place, the field that it reads, and its window if it is an aggregate. */
  record Use(int index, int field, @Nullable Window window) {}

  static final KeyReaders NONE = new KeyReaders(Catalog.EMPTY, List.of(), false);

  /** Weak, or each idle plan would keep another catalog alive. */
  private final WeakReference<Catalog> madeFor;

  private final boolean doubtsAll;
  private final Map<Integer, List<Use>> byTable = new HashMap<>();

  /**
   * @param doubtsAll whether any field may be one, since the store follows a later catalog
   */
  KeyReaders(Catalog catalog, List<Availability.Subject> subjects, boolean doubtsAll) {
    madeFor = new WeakReference<>(catalog);
    this.doubtsAll = doubtsAll;
    Map<Integer, int[]> fields = new HashMap<>();
    for (Availability.Subject subject : subjects) {
      Feature feature = catalog.feature(subject.ref());
      int tableId = feature.view().tableId();
      for (int field : fields.computeIfAbsent(tableId, _ -> fieldsOf(catalog, tableId))) {
        TableSchema schema = catalog.table(tableId).schema();
        if (field < 0 || feature.reads(schema.fields().get(field).name(), schema)) {
          byTable
              .computeIfAbsent(tableId, _ -> new ArrayList<>())
              .add(new Use(subject.index(), field, subject.window()));
        }
      }
    }
  }

  private int[] fieldsOf(Catalog catalog, int tableId) {
    return doubtsAll && catalog.findTable(tableId) != null
        ? IntStream.range(KeyField.VIEW_ID, catalog.table(tableId).schema().fields().size())
            .toArray()
        : KeyFields.everIn(catalog, tableId);
  }

  boolean isFor(Catalog catalog, boolean doubtingAll) {
    return madeFor.refersTo(catalog) && doubtsAll == doubtingAll;
  }

  List<Use> of(int tableId) {
    return byTable.isEmpty() ? List.of() : byTable.getOrDefault(tableId, List.of());
  }
}
