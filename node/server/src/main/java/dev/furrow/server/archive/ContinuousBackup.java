package dev.furrow.server.archive;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ObjectStore;
import dev.furrow.backup.Bases;
import dev.furrow.backup.PointScrub;
import dev.furrow.backup.PointWriter;
import dev.furrow.backup.Pruner;
import dev.furrow.backup.Shipped;
import dev.furrow.backup.Shipper;
import dev.furrow.catalog.Catalog;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.registry.RegistryNews;
import dev.furrow.replication.node.ShardHost;
import dev.furrow.server.node.Addresses;
import dev.furrow.server.scheduling.CrashGuard;
import dev.furrow.server.scheduling.Job;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.store.ShardStore;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.NodeTimeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's {@link Shipper}, and on the leader the {@link PointWriter}, {@link Pruner} and
 * {@link PointScrub}.
 */
public final class ContinuousBackup implements AutoCloseable {
  private static final Job JOB = Job.named("restore-points");
  private static final Duration BEAT = Duration.ofSeconds(1);
  private static final Duration TO_SHIP = Duration.ofMinutes(1);
  private static final Duration TO_STOP = Duration.ofSeconds(3);

  /**
   * The newest instant that can be restored.
   *
   * @param asOf absent while the leader knows of none
   * @param ageMs in that case, how long it has tried
   */
  public record Standing(@Nullable String asOf, @Nullable Long ageMs, @Nullable String problem) {}

  /** A node's time as the leader. */
  private record Turn(PointWriter writer, PointScrub scrub, long began) {}

  private final Transport transport;
  private final NodeTimeline timeline;
  private final ShardHost shards;
  private final NodeArchive archive;
  private final ExecutorService uploads = Background.BULK.pool("backup", 2);
  private final ArchiveWitness witness;
  private final BackupScrub fullScrub;
  private final Periodic recording;
  private final Periodic pruning;
  private final Periodic withdrawing;
  private volatile @Nullable Turn turn;
  private volatile boolean closed;
  private @Nullable Shipper shipper;
  private long prunedAt;
  private long scrubbedAt;

  public ContinuousBackup(
      Transport transport,
      NodeTimeline timeline,
      ShardHost shards,
      NodeArchive archive,
      MeterRegistry metrics)
      throws IOException {
    this.transport = transport;
    this.timeline = timeline;
    this.shards = shards;
    this.archive = archive;
    witness = new ArchiveWitness(timeline);
    transport.on(
        MessageType.SHIP_LOGS,
        (_, order) -> CompletableFuture.supplyAsync(() -> ship(order), Thread::startVirtualThread));
    transport.on(
        MessageType.LOGS_SHIPPED,
        (_, body) -> {
          Shipped shipped = Json.read(body, Shipped.class);
          shards.onShipped(shipped.positions());
          timeline.onShipped(shipped.registryTime());
          return CompletableFuture.completedFuture(Transport.EMPTY);
        });
    Gauge.builder(
            "furrow.restore.point.age.seconds",
            () ->
                (double) (turn instanceof Turn own ? age(own) : timeWithoutBackups())
                    / Times.SECOND)
        .register(metrics);
    Gauge.builder(
            "furrow.restore.points.damaged",
            () -> turn instanceof Turn own && own.scrub.problem() != null ? 1 : 0)
        .register(metrics);
    fullScrub =
        new BackupScrub(
            transport,
            timeline,
            shards,
            this::connection,
            () -> turn instanceof Turn own ? own.scrub : null);
    recording = Periodic.guardingItself(JOB.name(), Duration.ZERO, BEAT, this::record);
    transport.on(MessageType.RECORD_POINT_NOW, (_, _) -> recordNow());
    pruning = new Periodic("pruner", BEAT, this::tendIfDue);
    withdrawing = new Periodic("lost-withdrawals", BEAT.multipliedBy(5), this::withdrawIfOwed);
  }

  /** Null on any node but the leader, and without an archive. */
  public @Nullable Standing standing() {
    if (!timeline.isLeader()
        || !(timeline.catalog().archive() instanceof ArchiveSettings settings)) {
      return null;
    }
    if (settings.restoreWindow() == null) {
      return new Standing(
          null,
          null,
          "this restored cluster is not backed up; unless it is a drill, run `furrow archive set "
              + settings.url()
              + "`");
    }
    if (!(turn instanceof Turn own)) {
      return new Standing(null, 0L, null);
    }
    long through = own.writer.promised();
    String holdUp = whyPaused() instanceof String pause ? pause : own.writer.problem();
    return new Standing(
        through == 0 ? null : Times.format(through),
        age(own) / Times.MILLISECOND,
        holdUp != null ? holdUp : own.scrub.problem());
  }

  private static @Nullable String whyPaused() {
    return CrashGuard.OF_PROCESS.whyPaused(List.of(JOB));
  }

  /** Reads all that the restore points need, and returns what stays lost or damaged. */
  List<String> scrub() {
    return fullScrub.run();
  }

  /** So that the alert fires for a restored cluster that was not told to write restore points. */
  private long timeWithoutBackups() {
    var lost =
        timeline.catalog().created() ? timeline.catalog().cluster().lost() : List.<TimeRange>of();
    return timeline.isLeader()
            && timeline.catalog().archive() instanceof ArchiveSettings settings
            && settings.restoreWindow() == null
            && !lost.isEmpty()
        ? timeline.now() - lost.getLast().to()
        : 0;
  }

  private long age(Turn own) {
    long through = own.writer.promised();
    return Math.max(0, timeline.now() - (through == 0 ? own.began : through));
  }

  private @Nullable Duration window() {
    return !closed
            && timeline.isLeader()
            && timeline.catalog().archive() instanceof ArchiveSettings settings
        ? settings.restoreWindow()
        : null;
  }

  private void record() {
    while (window() instanceof Duration window) {
      Turn own = turn;
      if (own == null) {
        // A leader that carries on from one disk first says what was lost.
        long began = Futures.await(timeline.barrier());
        var writer = new PointWriter(this::objectsForPoints, cluster(), new Calls(), BEAT);
        turn = own = new Turn(writer, new PointScrub(writer, cluster()), began);
      }
      // Only now, since the turn counts the age that raises the alert.
      if (whyPaused() != null) {
        return;
      }
      PointWriter points = own.writer;
      boolean hasMore = CrashGuard.OF_PROCESS.call(List.of(JOB), () -> points.step(window));
      if (own.writer.shipped() instanceof Shipped shipped) {
        announce(shipped);
      }
      if (!hasMore) {
        return;
      }
    }
    turn = null;
  }

  private void announce(Shipped shipped) {
    Catalog catalog = timeline.catalog();

    shipped
        .byNode(catalog)
        .forEach(
            (node, part) -> {
              if (timeline.liveNodes().contains(node)) {
                var _ =
                    transport.call(
                        Addresses.of(catalog.node(node)),
                        MessageType.LOGS_SHIPPED,
                        Json.bytes(part),
                        BEAT);
              }
            });
  }

  private void withdrawIfOwed() {
    if (timeline.isLeader() && timeline.catalog().created()) {
      new RecoveryConfirmation(timeline, archive).catchUp();
    }
  }

  private void tendIfDue() {
    long now = timeline.time();
    if (!(window() instanceof Duration window)) {
      return;
    }
    if (now >= prunedAt + PointWriter.period(window)) {
      prunedAt = now;
      Pruner.prune(connection(), timeline.catalog(), now, window);
    } else if (now >= scrubbedAt + PointScrub.pause(window) && turn instanceof Turn own) {
      scrubbedAt = now;
      own.scrub.step(connection().objects(), now, window);
    }
  }

  /** A base of a store that has missed a purge would bring its rows back into the archive. */
  private @Nullable ShardStore purgedStore(int shard) {
    return shards.local(shard) instanceof ShardStore store
            && !timeline.catalog().purges().haveLeftBehind(store.purgeMark().ended())
        ? store
        : null;
  }

  /** The leader's order is part of its job, so a crash here pauses that. */
  private byte[] ship(byte[] order) {
    return CrashGuard.OF_PROCESS.call(List.of(JOB), () -> shipper(connection()).ship(order));
  }

  private synchronized Shipper shipper(Archive to) {
    if (shipper == null) {
      Executor noted =
          upload -> uploads.execute(() -> CrashGuard.OF_PROCESS.run(List.of(JOB), upload));
      Bases bases = new Bases(to, cluster(), this::purgedStore, timeline::time, noted);
      shipper = new Shipper(to, cluster(), shards::acceptedAfter, bases, archive.scratch());
    }
    return shipper;
  }

  /** Checked at each use, or points would name what a node has put into an unmounted folder. */
  private Archive connection() {
    if (archive.findLabelled() instanceof Archive found) {
      return found;
    }
    throw FurrowException.unavailable("it has not heard of the archive yet");
  }

  private ObjectStore objectsForPoints() {
    ObjectStore objects = connection().objects();
    witness.requireAgreement();
    return objects;
  }

  private String cluster() {
    return timeline.catalog().cluster().id();
  }

  /** Waits a moment for the archive to get what has been acknowledged. The node still serves. */
  public void shipTheRest() {
    Catalog catalog = timeline.catalog();
    if (!closed
        && catalog.archive() instanceof ArchiveSettings settings
        && settings.restoreWindow() != null
        && timeline.leader() instanceof String leader) {
      Futures.attempt(
              () ->
                  transport.call(
                      Addresses.of(catalog.node(leader)),
                      MessageType.RECORD_POINT_NOW,
                      Transport.EMPTY,
                      TO_STOP))
          .exceptionally(_ -> Transport.EMPTY)
          .join();
    }
  }

  private CompletableFuture<byte[]> recordNow() {
    long deadline = System.nanoTime() + TO_STOP.toNanos();
    return timeline
        .barrier()
        .thenApplyAsync(
            time -> {
              while (turn instanceof Turn own
                  && own.writer.through() < time
                  && System.nanoTime() - deadline < 0) {
                recording.wake();
                LockSupport.parkNanos(BEAT.toNanos() / 20);
              }
              return Transport.EMPTY;
            },
            Thread::startVirtualThread);
  }

  @Override
  public void close() {
    closed = true;
    witness.close();
    recording.close();
    pruning.close();
    withdrawing.close();
    uploads.shutdownNow();
  }

  private final class Calls implements PointWriter.Cluster {
    @Override
    public RegistryNews newsAfter(long time, boolean withSnapshot) {
      return Futures.await(timeline.newsAfter(time, withSnapshot));
    }

    @Override
    public String witness() {
      return timeline.outsideWitness().toRecord();
    }

    @Override
    public CompletableFuture<byte[]> ship(String node, byte[] request) {
      return transport.call(
          Addresses.of(timeline.catalog().node(node)), MessageType.SHIP_LOGS, request, TO_SHIP);
    }
  }
}
