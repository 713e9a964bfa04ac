package dev.furrow.server.archive;

import dev.furrow.archive.Archive;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.features.LocalNeeds;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Shards;
import dev.furrow.server.jobs.PeerFiles;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.server.scheduling.SharedJobs;
import dev.furrow.store.ArchivedRuns;
import dev.furrow.store.FileSet;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.Removal;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the runs of this node's copies to the archive and back, as its {@link Pins} say. It has
 * threads of its own, so nothing else waits while the archive does.
 */
public final class ArchiveKeeper implements AutoCloseable {
  static final Duration PAUSE =
      Duration.of(Math.min(30 * Times.SECOND, Rounds.LENGTH / 4), ChronoUnit.MICROS);
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveKeeper.class);
  private static final Duration CATCH_UP = Duration.ofSeconds(2);
  private static final int STORES_AT_ONCE = 3;

  private interface Step {
    void run(Archive archive, int shard, ShardStore store);
  }

  /** One kind of work, on every copy that is current. */
  private final class Pass implements AutoCloseable {
    private final Step step;
    private final ExecutorService threads = Background.UPKEEP.pool("archive", STORES_AT_ONCE);
    private final Periodic schedule;
    volatile @Nullable String problem;

    Pass(String name, Step step) {
      this.step = step;
      schedule = new Periodic(name, Duration.ZERO, PAUSE, this::run);
    }

    synchronized void run() {
      try {
        if (node.findLabelled() instanceof Archive archive) {
          long time = Futures.await(timeline.barrier());
          CompletableFuture.allOf(
                  shards.status().stream()
                      .map(copy -> start(archive, copy.shard(), time))
                      .toArray(CompletableFuture[]::new))
              .join();
        }
        problem = null;
      } catch (RuntimeException e) {
        String message = FurrowException.of(e).getMessage();
        if (problem == null && !threads.isShutdown()) {
          LOG.warn("Work with the archive has failed, and will be tried again: {}", message);
        }
        problem = message;
      }
      takeStock();
    }

    private CompletableFuture<?> start(Archive archive, int shard, long time) {
      return shards
          .awaitReadable(shard, time, CATCH_UP)
          .handleAsync(
              (store, isBehind) -> {
                if (isBehind == null) {
                  step.run(archive, shard, store);
                }
                return shard;
              },
              threads);
    }

    @Override
    public void close() {
      schedule.close();
      threads.shutdown();
    }
  }

  private final String self;
  private final Timeline timeline;
  private final Shards shards;
  private final NodeArchive node;
  private final StaleStores stale;
  private final Pins pins;
  private final ArchiveScrub scrub;
  private final Map<Integer, Custody> custodies = new ConcurrentHashMap<>();
  private final Pass fetching;
  private final Pass shedding;

  /** An operator waits for these, and a pass that sheds a backlog may take hours. */
  private final ExecutorService scrubbing = Background.UPKEEP.pool("archive-scrub", STORES_AT_ONCE);

  private final SharedJobs<ShardStore, Scrubbed> scrubs = new SharedJobs<>(scrubbing);
  private volatile long archivedBytes;
  private volatile long lackingBytes;

  public ArchiveKeeper(
      String self,
      Timeline timeline,
      Shards shards,
      NodeArchive node,
      PeerFiles peers,
      StaleStores stale,
      MeterRegistry metrics) {
    this.self = self;
    this.timeline = timeline;
    this.shards = shards;
    this.node = node;
    this.stale = stale;
    pins = new Pins(timeline::catalog, timeline::time);
    scrub = new ArchiveScrub(self, node.cache().suspects(), node.scratch(), peers::ofOtherMembers);
    fetching =
        new Pass("archive-fetch", (_, shard, store) -> pins.prepare(shard, () -> fetch(store)));
    shedding = new Pass("archive-shed", this::shed);
    Gauge.builder("furrow.archive.bytes", () -> archivedBytes).register(metrics);
    Gauge.builder("furrow.archive.lacking.bytes", () -> lackingBytes).register(metrics);
    Gauge.builder("furrow.archive.lost.files", () -> scrub.lost().size()).register(metrics);
    Gauge.builder("furrow.archive.failing", () -> problem() == null ? 0 : 1).register(metrics);
    Gauge.builder("furrow.archive.cache.bytes", node.cache()::usedBytes).register(metrics);
    FunctionCounter.builder("furrow.archive.reads", node, _ -> node.cache().reads())
        .register(metrics);
    FunctionCounter.builder("furrow.archive.read.bytes", node, _ -> node.cache().readBytes())
        .register(metrics);
  }

  /** Does all that is due, and waits for it. */
  public void tend() {
    fetching.run();
    shedding.run();
  }

  private void fetch(ShardStore store) {
    store
        .archived()
        .fetch(
            pins.of(store),
            () -> {
              if (timeline.catalog().node(self).disk() != DiskRoom.AMPLE) {
                throw FurrowException.unavailable(
                    "the disk is too full to fetch old history; add nodes, or stop the view that needs it");
              }
            });
  }

  private void shed(Archive archive, int shard, ShardStore store) {
    unlessBusy(
        custodyOf(archive, shard, store),
        custody -> {
          custody.renew();
          for (FileSet.File file : custody.takeUnheld()) {
            if (!Archive.lists(archive.objects(), file.sha256(), file.bytes())) {
              node.cache().suspects().add(file.sha256());
            }
          }
          scrub.checkDue(archive, shard, store.archived().files(), store.readableAt());
          if (!stale.replaces(shard, store, scrub.lost())) {
            store.archived().shed(pins.of(store), custody);
          }
        });
  }

  private static void unlessBusy(Custody custody, Consumer<Custody> work) {
    if (custody.turn.tryLock()) {
      try {
        work.accept(custody);
      } finally {
        custody.turn.unlock();
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private Custody custodyOf(Archive archive, int shard, ShardStore store) {
    return custodies.compute(
        shard,
        (_, known) ->
            known != null && known.store == store
                ? known
                : new Custody(archive, new StoreRoot.Copy(self, shard), store, () -> leads(shard)));
  }

  /** Has the copies write new roots before their time, so that the old ones can be released. */
  public void renewRoots() {
    custodies.values().forEach(custody -> unlessBusy(custody, Custody::renewNow));
  }

  /** Purges a copy. None of its runs leaves for the archive meanwhile. */
  public void purge(
      int shard,
      ShardStore store,
      long instant,
      Removal removal,
      Map<Integer, Long> horizons,
      Runnable renewSummaries) {
    if (!(node.find() instanceof Archive archive)) {
      store.purge(
          new PurgeOrder(instant, removal, horizons, pins.of(store), _ -> false, renewSummaries));
      return;
    }
    Custody custody = custodyOf(archive, shard, store);
    ArchivedRuns.Custodian custodian =
        files -> node.findLabelled() != null && custody.takesAtOnce(files);
    custody.turn.lock();
    try {
      store.purge(
          new PurgeOrder(instant, removal, horizons, pins.of(store), custodian, renewSummaries));
    } finally {
      custody.turn.unlock();
    }
  }

  private boolean leads(int shard) {
    return shards.status().stream()
        .anyMatch(copy -> copy.shard() == shard && copy.role() == CopyStatus.Role.PRIMARY);
  }

  /** Starts to fetch what some features need here. Returns how many bytes they still lack. */
  long prepareFor(List<FeatureRef> features) {
    Map<Integer, ShardStore> unprepared = stores();
    unprepared.keySet().removeAll(pins.expect(features));
    LocalNeeds needs = LocalNeeds.only(timeline.catalog(), features);
    List<Integer> tables =
        timeline.catalog().tablesBehind(features).stream().map(Table::id).toList();
    long lacking = 0;
    for (ShardStore store : unprepared.values()) {
      for (int table : tables) {
        lacking += store.archived().lacking(table, needs.of(table, store.readableAt()));
      }
    }
    if (lacking > 0) {
      fetching.schedule.wake();
    }
    return lacking;
  }

  /** The same for all of one table. */
  long prepareWhole(int tableId) {
    pins.expectWhole(tableId);
    long lacking =
        stores().values().stream()
            .mapToLong(store -> store.archived().lacking(tableId, LocalNeed.EVERYTHING))
            .sum();
    if (lacking > 0) {
      fetching.schedule.wake();
    }
    return lacking;
  }

  /** Reads all of a copy's archived files. */
  CompletableFuture<Scrubbed> scrub(int shard, ShardStore store) {
    return scrubs.run(store, () -> scrubNow(shard, store));
  }

  private Scrubbed scrubNow(int shard, ShardStore store) {
    List<FileSet.File> files = store.archived().files();
    return new Scrubbed(
        files.size(),
        files.stream()
            .filter(
                file ->
                    node.find() instanceof Archive archive && !scrub.check(archive, shard, file))
            .map(FileSet.File::sha256)
            .toList());
  }

  record Scrubbed(long files, List<String> lost) {}

  private void takeStock() {
    if (!node.isSet()) {
      return;
    }
    Map<Integer, ShardStore> stores = stores();
    custodies.keySet().retainAll(stores.keySet());
    List<FileSet.File> files =
        stores.values().stream().flatMap(store -> store.archived().files().stream()).toList();
    archivedBytes = files.stream().mapToLong(FileSet.File::bytes).sum();
    if (!scrub.lost().isEmpty()) {
      scrub.retain(files.stream().map(FileSet.File::sha256).collect(Collectors.toSet()));
    }
    long lacking = 0;
    for (ShardStore store : stores.values()) {
      for (Table table : timeline.catalog().tables()) {
        lacking += store.archived().lacking(table.id(), pins.of(store).apply(table.id()));
      }
    }
    lackingBytes = lacking;
  }

  private Map<Integer, ShardStore> stores() {
    Map<Integer, ShardStore> stores = new TreeMap<>();
    for (CopyStatus copy : shards.status()) {
      if (shards.local(copy.shard()) instanceof ShardStore store) {
        stores.put(copy.shard(), store);
      }
    }
    return stores;
  }

  private @Nullable String problem() {
    return shedding.problem instanceof String text ? text : fetching.problem;
  }

  /** It never waits. */
  public ArchiveReport report() {
    List<String> lost = scrub.lost().stream().limit(ArchiveReport.MOST_NAMED).toList();
    return new ArchiveReport(archivedBytes, lackingBytes, problem(), lost);
  }

  @Override
  public void close() {
    fetching.close();
    shedding.close();
    scrubbing.shutdown();
  }
}
