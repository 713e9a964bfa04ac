package dev.furrow.store;

import dev.furrow.core.LoadState;
import java.util.List;

/** Where a store learns of loads. It must be at least as new as any time applied or read. */
@FunctionalInterface
public interface Loads {
  Loads NONE = tableId -> List.of();

  /**
   * Every load, import and patch of a table, in any state and order. This is called for each read,
   * so return the same immutable list for as long as nothing in it changes.
   */
  List<LoadState> of(int tableId);
}
