package dev.furrow.store;

import dev.furrow.core.EntityKey;
import java.nio.file.Path;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntFunction;

/**
 * The runs that a store has only in the archive. They stay in its manifest, and are read like any
 * other, through the node's cache. Moving a run changes no row.
 */
public interface ArchivedRuns {
  /** Whoever answers for the archive. */
  interface Custodian {
    /**
     * Whether the archive is proven to hold these files, and will for as long as they are among the
     * store's {@link #files}. It may wait, and throw.
     */
    boolean takes(SequencedMap<FileSet.File, Path> files);
  }

  /** Only a hint, which costs nothing. */
  boolean isEmpty();

  /** Their segments and checkpoints. */
  List<FileSet.File> files();

  /** The first event time from which none of them has a row of the table. */
  long localFrom(int tableId);

  /**
   * About how many bytes {@link #fetch} has to read for a table; 0 only if it has nothing to do.
   */
  long lacking(int tableId, LocalNeed need);

  /** Brings back what is needed. {@code beforeRun} may throw to end that. */
  void fetch(IntFunction<LocalNeed> needs, Runnable beforeRun);

  /** Deletes from the disk what is not needed, as far as the custodian takes it. */
  void shed(IntFunction<LocalNeed> needs, Custodian custodian);

  /** Starts to fetch what {@link StoreReader#events} will need of them. It never waits. */
  void expectEvents(int tableId, EntityKey entity, long from, long to, Sight sight);

  /** The same for {@link StoreReader#latest}. */
  void expectLatest(int tableId, EntityKey entity, long eventTime, Sight sight);
}
