package dev.furrow.faults;

import dev.furrow.client.ClientConfig;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.faults.check.Checker;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.history.Recorder;
import dev.furrow.faults.nemesis.Backups;
import dev.furrow.faults.nemesis.Brokers;
import dev.furrow.faults.nemesis.Eviction;
import dev.furrow.faults.nemesis.FaultKind;
import dev.furrow.faults.nemesis.Nemesis;
import dev.furrow.faults.nemesis.RestoreFault;
import dev.furrow.faults.nemesis.SmallDisk;
import dev.furrow.faults.workload.Intensity;
import dev.furrow.faults.workload.Workload;
import dev.furrow.local.Cables;
import dev.furrow.local.KafkaBroker;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.Ports;
import dev.furrow.local.SmallMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workload and the nemesis on a cluster and a broker of their own.
 *
 * @param port the first of the ports to use; 0 for free ones
 */
record LocalRun(
    Path dir,
    long seed,
    int nodes,
    int port,
    List<FaultKind> kinds,
    int faults,
    Intensity intensity) {
  private static final String RUN = "faults";
  private static final String BACKUPS = "backups";
  private static final int PORTS_PER_NODE = 10;
  private static final int RESTORED_NODES = 3;

  /** A purge waits out the restore window. */
  private static final Duration PURGING_WINDOW = Duration.ofSeconds(10);

  /** Writes the history, and leaves the nodes' data and logs beside it. */
  void record(Path history, Consumer<String> log) throws IOException {
    record(history, List.of(), log);
  }

  /** The clients go on after the last fault until each premise is met, as the checker's own are. */
  void record(Path history, List<Predicate<Op<?>>> premises, Consumer<String> log)
      throws IOException {
    SmallMachine.stopOptimising();
    Path home = Files.createDirectories(dir.resolve("cluster"));
    boolean small = kinds.contains(FaultKind.FULL_DISK);
    var options =
        LocalCluster.Options.defaults()
            .nodes(nodes)
            .port(port)
            .jvmOptions(nodeJvm())
            .archive(archiveSettings());
    try (SmallDisk _ = small ? SmallDisk.mount(home.resolve(Nemesis.ON_SMALL_DISK)) : null;
        Cables cables = new Cables();
        Brokers brokers = startBrokers()) {
      LocalCluster cluster =
          LocalCluster.start(home, options, kinds.contains(FaultKind.CUT_LINK) ? cables : null);
      Runnable killAll =
          () -> {
            cluster.nodes().forEach(node -> cluster.kill(node.name()));
            brokers.kill();
          };
      Thread onExit = new Thread(killAll);
      Runtime.getRuntime().addShutdownHook(onExit);
      try {
        strike(cluster, cables, brokers, history, premises, log);
      } finally {
        killAll.run();
        Runtime.getRuntime().removeShutdownHook(onExit);
      }
    }
  }

  private List<String> nodeJvm() {
    List<String> options = new ArrayList<>();
    // A small heap makes the stores flush and compact within a run.
    options.add("-Xmx384m");
    options.add("-Dfurrow.replaceAfter=" + Nemesis.REPLACE_AFTER.toSeconds() + "s");
    if (intensity.wide()) {
      // The least that there is, so that scores use direct reads and the cache keeps turning over.
      options.add("-Dfurrow.cacheBytes=262144");
      // A mapped page can't be evicted. This also has files shut while they are being read.
      options.add("-Dfurrow.maxMappings=24");
    }
    if (kinds.contains(FaultKind.ARCHIVE_AWAY)) {
      // Days pass in seconds, and the smallest runs are worth archiving.
      options.add("-Dfurrow.fasterRounds=10000");
      options.add("-Dfurrow.miniature=100000");
    }
    options.addAll(SmallMachine.jvmOptions());
    return options;
  }

  private Brokers startBrokers() throws IOException {
    Path home = dir.resolve("broker");
    int first = port == 0 ? Ports.freeRange(KafkaBroker.PORTS) : port + nodes * PORTS_PER_NODE;
    return kinds.contains(FaultKind.DEPOSED_BROKER)
        ? Brokers.two(home, first)
        : Brokers.one(home, first);
  }

  private void strike(
      LocalCluster cluster,
      Cables cables,
      Brokers brokers,
      Path history,
      List<Predicate<Op<?>>> premises,
      Consumer<String> log)
      throws IOException {
    ClientConfig config = ClientConfig.of(String.join(",", cluster.urls()), cluster.token());
    try (Recorder recorder = new Recorder(history, RUN, seed, true, intensity.wide());
        FurrowClient operator = new FurrowClient(config);
        Workload workload =
            new Workload(RUN, config, brokers.first().address(), seed, intensity, recorder)) {
      recorder.expect(Checker.premises(true, intensity.wide()));
      recorder.expect(premises);
      workload.startGovernance(() -> folders(cluster));
      workload.start();
      Backups backups = new Backups(cluster, dir.resolve(BACKUPS));
      Nemesis nemesis =
          new Nemesis(cluster, cables, brokers, operator, backups, recorder, workload, seed, log);
      try (Eviction _ = intensity.wide() ? new Eviction(cluster.dir(), recorder) : null) {
        nemesis.run(kinds, faults);
      }
      workload.finishGovernance();
      if (intensity.governance()) {
        setRestoreWindow(operator, ArchiveSettings.USUAL_WINDOW);
        nemesis.awaitRestorePoint();
      }
      workload.finish();
      backups.newest().ifPresent(backup -> restore(backup, workload, recorder));
    }
  }

  private @Nullable ArchiveSettings archiveSettings() {
    if (intensity.governance()) {
      return new ArchiveSettings(archive(), PURGING_WINDOW);
    }
    return kinds.contains(FaultKind.ARCHIVE_AWAY) ? Backups.archiveIn(dir.resolve(BACKUPS)) : null;
  }

  private ArchiveUrl archive() {
    return Backups.archiveIn(dir.resolve(BACKUPS)).url();
  }

  private List<Path> folders(LocalCluster cluster) {
    return Stream.concat(
            cluster.nodes().stream().map(node -> Path.of(node.dataDir())),
            Stream.of(archive().folder()))
        .toList();
  }

  private void setRestoreWindow(FurrowClient operator, Duration window) {
    operator.post(
        "/v1/archive", Map.of("url", archive().text(), "restore_window", Durations.format(window)));
  }

  private void restore(Backups.Backup backup, Workload workload, Recorder recorder) {
    // Wrong clocks may have dated the backup ahead, and the new cluster would wait for that time.
    long ahead = Math.max(0, Math.ceilDiv(backup.instant() - Times.wallClock(), Times.SECOND));
    List<String> jvm = new ArrayList<>(nodeJvm());
    jvm.add("-Dfurrow.clockSkewSeconds=" + ahead);
    var options =
        LocalCluster.Options.defaults()
            .nodes(Math.min(nodes, RESTORED_NODES))
            .jvmOptions(jvm)
            .restore(backup.from());
    try {
      LocalCluster restored = LocalCluster.create(dir.resolve("restored"), options, null);
      try {
        if (intensity.governance()) {
          RestoreFault.strike(restored, new SplittableRandom(seed), recorder);
        }
        restored.startMissing();
        workload.tryRestored(
            ClientConfig.of(String.join(",", restored.urls()), restored.token()), backup.instant());
      } finally {
        restored.nodes().forEach(node -> restored.kill(node.name()));
      }
    } catch (FurrowException e) {
      recorder.note(new Fact.Incident(backup + " could not be restored: " + e.getMessage()));
    }
  }
}
