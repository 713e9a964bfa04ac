package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.views.View;
import dev.furrow.core.Level;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.StoreReader;
import java.lang.ref.WeakReference;
import java.util.stream.Stream;

/**
 * Marks a mirror's values while a truncation or snapshot replaces its rows, since the shard then
 * has old ones beside the new, and while the shard has only a part of some transaction.
 */
final class ResetEffect {
  static final ResetEffect NONE = new ResetEffect(Catalog.EMPTY, new Availability.Group[0]);

  /** Weak, or each idle plan would keep another catalog alive. */
  private final WeakReference<Catalog> madeFor;

  private final Availability.Group[] ofMirrors;

  ResetEffect(Catalog catalog, Availability.Group[] groups) {
    madeFor = new WeakReference<>(catalog);
    ofMirrors =
        Stream.of(groups)
            .filter(group -> group.need().tableId() != View.NO_TABLE)
            .filter(group -> catalog.table(group.need().tableId()).isMirror())
            .toArray(Availability.Group[]::new);
  }

  boolean isFor(Catalog catalog) {
    return madeFor.refersTo(catalog);
  }

  void mark(
      Values values,
      Modes modes,
      Catalog catalog,
      StoreReader reader,
      ShardStore store,
      Sight sight) {
    for (Availability.Group group : ofMirrors) {
      if (reader.isAmidReset(store, group.need().tableId(), sight)
          && modes.of(group.indexes()[0]) == Modes.AS_SERVED
          && catalog.cluster().follows(Level.V0_7, sight.acceptedBy())) {
        values.markDegraded(group.indexes());
      }
    }
  }
}
