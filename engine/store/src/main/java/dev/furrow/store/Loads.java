package dev.furrow.store;

import dev.furrow.core.Cutoff;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Where a store learns of loads. It must be at least as new as any time applied or read. */
@FunctionalInterface
public interface Loads {
  Loads NONE = tableId -> List.of();

  /**
   * Every load, import and patch of a table, in any state and order. This is called for each read,
   * so return the same immutable list for as long as nothing in it changes.
   */
  List<LoadState> of(int tableId);

  /** By the newest erasures that the node knows of. They only ever grow. */
  default ErasedRows erased(int tableId) {
    return ErasedRows.NONE;
  }

  /** All that the node knows of, oldest first. They too only grow. */
  default List<Cutoff> cutoffs(int tableId) {
    return List.of();
  }

  /** The cluster's, as far as the node knows. It only rises. */
  default Level level() {
    return Level.NEWEST;
  }

  /** For a store that has erasures and retentions too. */
  static Loads withRemovals(
      Loads loads, IntFunction<ErasedRows> erased, IntFunction<List<Cutoff>> cutoffs) {
    return ofCluster(loads, erased, cutoffs, loads::level);
  }

  /** The same, in a cluster that may be in the middle of an upgrade. */
  static Loads ofCluster(
      Loads loads,
      IntFunction<ErasedRows> erased,
      IntFunction<List<Cutoff>> cutoffs,
      Supplier<Level> level) {
    return new Loads() {
      @Override
      public Level level() {
        return level.get();
      }

      @Override
      public List<LoadState> of(int tableId) {
        return loads.of(tableId);
      }

      @Override
      public ErasedRows erased(int tableId) {
        return erased.apply(tableId);
      }

      @Override
      public List<Cutoff> cutoffs(int tableId) {
        return cutoffs.apply(tableId);
      }
    };
  }
}
