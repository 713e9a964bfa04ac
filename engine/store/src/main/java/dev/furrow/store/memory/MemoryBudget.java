package dev.furrow.store.memory;

import dev.furrow.core.FurrowException;
import dev.furrow.store.Dictionary;
import dev.furrow.store.block.StringDictionary;
import dev.furrow.store.bytes.Health;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Counts the memory that a node's stores have for rows that are in no run, and for dictionaries.
 */
public final class MemoryBudget {
  private static final long RECHECK_MILLIS = 100;
  private static final long PATIENCE_MILLIS = 60_000;
  private static final int RESTORING_TURNS = 64;
  private static final long SMALL_SPILLS = 4 << 20;
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** The rows of tails, which only a flush frees. */
  public final RowAllowance tails;

  /** All other memory tables, and what tails keep on the heap. */
  public final RowAllowance others;

  private final Semaphore restoring = new Semaphore(RESTORING_TURNS);
  private final long bytesPerTurn;
  private final long dictionaryLimit;
  private final AtomicLong dictionaries = new AtomicLong();
  private final AtomicLong filters = new AtomicLong();

  /** Dictionaries may take half as much again as the others. */
  public MemoryBudget(long otherBytes, long tailBytes) {
    tails = new RowAllowance(tailBytes, tailBytes + tailBytes / 8);
    others = new RowAllowance(otherBytes / 4 * 3, otherBytes);
    bytesPerTurn = 1 + tailBytes / 4 / RESTORING_TURNS;
    dictionaryLimit = otherBytes / 2;
  }

  public long rowBytes() {
    return tails.bytes() + others.bytes();
  }

  public void dictionariesGrew(long bytes) {
    dictionaries.addAndGet(bytes);
  }

  public void filtersGrew(long bytes) {
    filters.addAndGet(bytes);
  }

  /** What filters of recent rows may still take. They only save work, so they get little. */
  public long roomForFilters() {
    return dictionaryLimit / 4 - filters.get();
  }

  /** Whether dictionaries may take any value, and be furnished. */
  public boolean haveDictionariesRoom() {
    return dictionaries.get() < dictionaryLimit / 3 * 2;
  }

  /** The size up to which a dictionary may grow now. The last of the room is for small ones. */
  public int maxDictionarySize() {
    if (haveDictionariesRoom()) {
      return Dictionary.MAX_SIZE;
    }
    return dictionaries.get() < dictionaryLimit ? StringDictionary.FEW_VALUES : 0;
  }

  /** Call it after freeing frozen memory. */
  public synchronized void wakeWriters() {
    notifyAll();
  }

  /** Whether applying will soon have to wait, unless flushes go as fast as they can. */
  public boolean isRunningOut() {
    return tails.isRunningOut() || others.isRunningOut();
  }

  public boolean isExceeded() {
    return tails.isExceeded() || others.isExceeded();
  }

  public void awaitRoom(Health health) {
    while (isExceeded()) {
      health.check();
      awaitFlush();
    }
  }

  /**
   * Lets a store bring its tails back. They may come from a node with more memory, so they take
   * turns, and wait for those before to be flushed; but not for long, since the disk may be full.
   */
  public <T> T restoring(long spilledBytes, Supplier<T> opening) {
    // More threads than cores would keep the compiler from making them fast.
    int least = spilledBytes < SMALL_SPILLS ? 0 : Math.ceilDiv(RESTORING_TURNS, CORES);
    int turns = Math.clamp(Math.ceilDiv(spilledBytes, bytesPerTurn), least, RESTORING_TURNS);
    restoring.acquireUninterruptibly(turns);
    try {
      for (long waited = 0;
          turns > 0 && waited < PATIENCE_MILLIS && isExceeded();
          waited += RECHECK_MILLIS) {
        awaitFlush();
      }
      return opening.get();
    } finally {
      restoring.release(turns);
    }
  }

  @SuppressWarnings("WaitNotInLoop") // the loop is the caller's, which also watches for closing
  private synchronized void awaitFlush() {
    try {
      if (isExceeded()) {
        wait(RECHECK_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw FurrowException.unavailable("interrupted while waiting for memory");
    }
  }
}
