package dev.furrow.store;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An immutable file with some rows of one table. */
public interface Segment {
  /** Blocks with this many rows have an {@linkplain Block#ordinal() ordinal}. */
  int LARGE_BLOCK_ROWS = 32;

  /** The sidecar of this name goes to the archive with its segment. */
  String ARCHIVED_SIDECAR = "checkpoints";

  int tableId();

  /** A hash of its rows' bytes. Put it in a sidecar to bind the two. */
  long uid();

  long minTime();

  long maxTime();

  int largeBlockCount();

  /**
   * Visits the large blocks, as runs in which each {@linkplain Block#follows follows} the one
   * before. A run is valid only during its visit.
   */
  void forEachRun(Consumer<List<Block>> visitor);

  /**
   * Visits enough runs for a random share of the large blocks, without reading all of a large file.
   * Each comes with the chance at which the visitor should take each of its blocks.
   */
  void sampleRuns(double share, RandomGenerator random, ObjDoubleConsumer<List<Block>> visitor);

  /**
   * Names a file of derived data. It is deleted with the segment, and left out of backups.
   *
   * @param name letters, digits, dots and hyphens
   */
  Path sidecar(String name);

  /** Whether the store has let go of it. Its last readers keep its rows, but not its sidecars. */
  boolean isRetired();

  @Nullable Object attachment();

  /** Keeps an object with the segment. If it is {@link AutoCloseable}, it is closed with it. */
  void attach(Object attachment);
}
