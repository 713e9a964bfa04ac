package dev.furrow.store;

import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Where a store learns of loads. It must be at least as new as any time applied or read. */
@FunctionalInterface
public interface Loads {
  Loads NONE = tableId -> List.of();

  /**
   * Every load, import and patch of a table, in any state and order. This is called for each read,
   * so return the same immutable list for as long as nothing in it changes.
   */
  List<LoadState> of(int tableId);

  /** When a source with a stream was upgraded to release 0.4.0; never for any other table. */
  default long upgradeOf(int tableId) {
    return Times.NEVER;
  }

  /** For a store that applies a log. */
  static Loads withUpgrades(Loads loads, IntToLongFunction upgrades) {
    return new Loads() {
      @Override
      public List<LoadState> of(int tableId) {
        return loads.of(tableId);
      }

      @Override
      public long upgradeOf(int tableId) {
        return upgrades.applyAsLong(tableId);
      }
    };
  }
}
