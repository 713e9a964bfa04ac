package dev.furrow.store.engine;

import dev.furrow.core.Repeated;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.Heritage;
import dev.furrow.store.Loads;
import dev.furrow.store.Rounds;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.ShardStore;
import dev.furrow.store.StoreListener;
import dev.furrow.store.Upkeep;
import dev.furrow.store.bytes.ArchiveCache;
import dev.furrow.store.compaction.Merge;
import dev.furrow.store.manifest.Spills;
import dev.furrow.store.memory.MemoryBudget;
import dev.furrow.store.pacing.Background;
import dev.furrow.store.table.LoadCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the stores of one node share: a memory budget, and threads that flush and compact. */
public final class Storage implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
  private static final Duration MAINTENANCE_PAUSE = Duration.ofMillis(250);

  /** Longer merges have a thread of their own, so that small segments never pile up behind them. */
  private static final long LONG_MERGE_BYTES = 256L << 20;

  private static final long FILE_BYTES = 2L << 30;

  private volatile Runnable beforeManifests = () -> {};
  private volatile BooleanSupplier mayMerge = () -> true;
  private volatile Consumer<Runnable> merger = Runnable::run;
  private volatile boolean mergesArePaused;
  private final long fileBytes;
  private final MemoryBudget budget;
  private final SegmentHook hook;
  private final Upkeep upkeep = new Upkeep();
  private final Set<FolderStore> stores = ConcurrentHashMap.newKeySet();
  private final Map<Integer, LoadCache> loadCaches = new ConcurrentHashMap<>();
  private volatile ArchiveCache archive = ArchiveCache.none();
  private final ThreadPoolExecutor flushThreads;
  private final FlushLine flushLine;
  private final ExecutorService mergeThreads;
  private final ExecutorService longMergeThreads;

  /** Only one, since such a merge needs as much free disk as the history that it rewrites. */
  private final ExecutorService ageingThread;

  private final ScheduledExecutorService timer;

  /**
   * @param memoryBytes for rows that are in no run yet, which may all be on the heap. Tails get as
   *     much again outside it, or what {@code -Dfurrow.tailBytes} says.
   * @param threads for flushes, and as many again for compaction, which yields to other work
   */
  public Storage(long memoryBytes, int threads, SegmentHook hook) {
    this(memoryBytes, threads, hook, FILE_BYTES);
  }

  /**
   * @param fileBytes the size at which a run goes on in another file
   */
  public Storage(long memoryBytes, int threads, SegmentHook hook, long fileBytes) {
    this.fileBytes = fileBytes;
    this.budget = new MemoryBudget(memoryBytes, Long.getLong("furrow.tailBytes", memoryBytes));
    this.hook = hook;
    flushThreads =
        new ThreadPoolExecutor(
            threads, threads, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), daemons("flush"));
    // One that a yielding thread started would yield too, for good.
    flushThreads.prestartAllCoreThreads();
    flushLine = new FlushLine(flushThreads);
    mergeThreads = Background.UPKEEP.pool("store-merge", threads);
    longMergeThreads = Background.UPKEEP.pool("store-long-merge", (threads + 1) / 2);
    ageingThread = Background.BULK.pool("store-ageing", 1);
    timer = Executors.newSingleThreadScheduledExecutor(daemons("timer"));
    var _ = Repeated.on(timer, "store-maintenance", MAINTENANCE_PAUSE, this::maintain);
  }

  /** Call it before a store is opened. */
  public void useArchive(ArchiveCache cache) {
    archive = cache;
  }

  ArchiveCache archive() {
    return archive;
  }

  /**
   * Opens the store in a folder, or creates one if the folder is empty or missing.
   *
   * @throws CorruptStoreException if it is damaged; the listener hears only of later damage
   */
  public ShardStore open(
      Path folder, Loads loads, Rounds rounds, Heritage heritage, StoreListener listener) {
    return budget.restoring(
        Spills.bytesIn(folder), () -> openNow(folder, loads, rounds, heritage, listener));
  }

  /** Has stores that open from now on wait for this before each change of their manifests. */
  public void beforeManifestsChange(Runnable step) {
    beforeManifests = step;
  }

  /**
   * Lets the node pause merges, and see which are under way.
   *
   * @param mayStart whether merges that nobody has asked for may start now
   * @param runner runs each merge on the thread that calls it
   */
  public void guardMerges(BooleanSupplier mayStart, Consumer<Runnable> runner) {
    mayMerge = mayStart;
    merger = runner;
  }

  private record Owner(StoreListener listener, Runnable step) implements StoreListener {
    @Override
    public void corrupted(CorruptStoreException cause) {
      listener.corrupted(cause);
    }

    @Override
    public void beforeManifestChanges() {
      step.run();
    }
  }

  private ShardStore openNow(
      Path folder, Loads loads, Rounds rounds, Heritage heritage, StoreListener listener) {
    try {
      FolderStore store =
          new FolderStore(
              this, folder, loads, rounds, heritage, new Owner(listener, beforeManifests));
      stores.add(store);
      flushIfFull();
      return store;
    } catch (IOException e) {
      throw new UncheckedIOException("Could not open the store in " + folder, e);
    }
  }

  /** Opens the store of a shard that has no parent. */
  public ShardStore open(Path folder, Loads loads, Rounds rounds, StoreListener listener) {
    return open(folder, loads, rounds, Heritage.NONE, listener);
  }

  /** Opens a store that has no other copies. */
  public ShardStore open(Path folder, Loads loads, StoreListener listener) {
    return open(folder, loads, Rounds.NONE, listener);
  }

  /** Whether flushes have fallen so far behind that {@link ShardStore#apply} would wait. */
  public boolean isOverBudget() {
    return budget.isExceeded();
  }

  /** What the rows that are not flushed yet take. */
  public long memoryTableBytes() {
    return budget.rowBytes();
  }

  /** The disk that they may yet need. A flushed tail gives back about as much in spills. */
  public long unwrittenBytes() {
    return budget.others.bytes()
        + stores.stream().mapToLong(FolderStore::tailBytes).max().orElse(0);
  }

  public Upkeep upkeep() {
    return upkeep;
  }

  /** Starts the upkeep that is due, and says whether there is none. */
  public boolean isIdle() {
    boolean wasIdle = upkeep.unfinishedJobs() == 0;
    maintain();
    return wasIdle && upkeep.unfinishedJobs() == 0;
  }

  /** Closes every store that is still open. */
  @Override
  public void close() {
    List.copyOf(stores).forEach(FolderStore::close);
    List.of(timer, flushThreads, mergeThreads, longMergeThreads, ageingThread)
        .forEach(ExecutorService::shutdown);
  }

  /** Flushing the largest store frees the most, and makes the fewest segments. */
  void flushIfFull() {
    if (budget.tails.wantsFlush()
        && largestBy(FolderStore::tailBytes) instanceof FolderStore store) {
      var _ = store.flush();
    }
    if (budget.others.wantsFlush()
        && largestBy(FolderStore::otherBytes) instanceof FolderStore store) {
      store.relieve();
    }
  }

  private @Nullable FolderStore largestBy(ToLongFunction<FolderStore> bytes) {
    return stores.stream().max(Comparator.comparingLong(bytes)).orElse(null);
  }

  private void maintain() {
    mergesArePaused = !mayMerge.getAsBoolean();
    for (FolderStore store : stores) {
      try {
        store.maintain();
      } catch (RuntimeException e) {
        LOG.error("Could not plan compaction", e);
      }
    }
  }

  boolean mergesArePaused() {
    return mergesArePaused;
  }

  void forget(FolderStore store) {
    stores.remove(store);
  }

  LoadCache loadCache(int tableId) {
    return loadCaches.computeIfAbsent(tableId, _ -> new LoadCache());
  }

  MemoryBudget budget() {
    return budget;
  }

  SegmentHook hook() {
    return hook;
  }

  Executor flushThreads(BooleanSupplier isAwaited) {
    Executor threads = upkeep.counting(flushLine.entrance(isAwaited));
    return job -> threads.execute(() -> Background.UPKEEP.run(budget::isRunningOut, job));
  }

  long fileBytes() {
    return fileBytes;
  }

  Executor threadsFor(Merge merge) {
    Executor threads =
        merge.purpose() == Merge.Purpose.AGEING
            ? upkeep.counting(ageingThread)
            : compactionThreads(merge.bytes());
    return job -> threads.execute(() -> merger.accept(job));
  }

  Executor compactionThreads(long bytes) {
    return upkeep.counting(bytes < LONG_MERGE_BYTES ? mergeThreads : longMergeThreads);
  }

  private static ThreadFactory daemons(String job) {
    return Thread.ofPlatform().daemon().name("store-" + job + "-", 1).factory();
  }
}
