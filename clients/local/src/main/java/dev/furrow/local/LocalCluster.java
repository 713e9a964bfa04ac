package dev.furrow.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestoreOptions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes are processes on this machine, listening on loopback. All of its state is
 * in one folder, so any program can {@link #open} it; the nodes run until they are stopped.
 */
public final class LocalCluster {
  private static final Duration READY_LIMIT = Duration.ofMinutes(3);
  private static final Duration READY_LIMIT_PER_NODE = Duration.ofSeconds(2);
  private static final Duration PORT_RELEASE_LIMIT = Duration.ofSeconds(10);
  private static final int PROBE_TIMEOUT_MILLIS = 2000;
  private static final int LOG_TAIL_BYTES = 4000;
  private static final int LOG_TAIL_LINES = 5;

  /** File locks belong to a whole process, so its threads must take turns. */
  private static final Object FOLDER_LOCK = new Object();

  private final Path dir;
  private final @Nullable Cables cables;
  private final Map<String, Daemon> childrenByTag = new ConcurrentHashMap<>();
  private final Map<String, Path> builds = new ConcurrentHashMap<>();

  /**
   * The shape of a new cluster. Zero means free ports, the server's default number of shards or
   * copies, and no zones.
   */
  public record Options(
      int nodes,
      int port,
      int shards,
      int copies,
      int zones,
      List<String> jvmOptions,
      @Nullable RestoreOptions restore,
      boolean tls,
      @Nullable ArchiveSettings archive) {
    public static Options defaults() {
      return new Options(3, 0, 0, 0, 0, List.of(), null, false, null);
    }

    public Options nodes(int count) {
      return new Options(count, port, shards, copies, zones, jvmOptions, restore, tls, archive);
    }

    public Options port(int first) {
      return new Options(nodes, first, shards, copies, zones, jvmOptions, restore, tls, archive);
    }

    public Options shards(int count) {
      return new Options(nodes, port, count, copies, zones, jvmOptions, restore, tls, archive);
    }

    public Options copies(int count) {
      return new Options(nodes, port, shards, count, zones, jvmOptions, restore, tls, archive);
    }

    public Options zones(int count) {
      return new Options(nodes, port, shards, copies, count, jvmOptions, restore, tls, archive);
    }

    public Options restore(Path backup) {
      return restore(backup, null);
    }

    /** With a reason, the restore is confirmed from the start. */
    public Options restore(Path backup, @Nullable String reason) {
      return restore(new RestoreOptions(backup.toString(), null, null, reason));
    }

    public Options restore(@Nullable RestoreOptions from) {
      return new Options(nodes, port, shards, copies, zones, jvmOptions, from, tls, archive);
    }

    public Options jvmOptions(List<String> options) {
      return new Options(
          nodes, port, shards, copies, zones, List.copyOf(options), restore, tls, archive);
    }

    public Options archive(@Nullable ArchiveSettings settings) {
      return new Options(nodes, port, shards, copies, zones, jvmOptions, restore, tls, settings);
    }

    public Options tls(boolean on) {
      return new Options(nodes, port, shards, copies, zones, jvmOptions, restore, on, archive);
    }
  }

  private LocalCluster(Path dir, @Nullable Cables cables) {
    this.cables = cables;
    this.dir = dir.toAbsolutePath().normalize();
  }

  /**
   * Creates a cluster in {@code dir} unless one is there, starts the nodes that are down, and
   * returns when all are ready. If a new cluster does not get ready, its nodes are stopped again.
   */
  public static LocalCluster start(Path dir, Options options) {
    return start(dir, options, null);
  }

  /** The same, with any node that this object starts behind {@code cables}. */
  public static LocalCluster start(Path dir, Options options, @Nullable Cables cables) {
    boolean isNew = !exists(dir);
    LocalCluster cluster = create(dir, options, cables);
    try {
      cluster.startMissing();
    } catch (RuntimeException e) {
      if (isNew) {
        cluster.stop();
      }
      throw e;
    }
    return cluster;
  }

  /** Creates a cluster in {@code dir} unless one is there, and starts no node. */
  public static LocalCluster create(Path dir, Options options, @Nullable Cables cables) {
    LocalCluster cluster = new LocalCluster(dir, cables);
    if (exists(dir) && options.restore() != null) {
      throw FurrowException.refused(dir + " holds a cluster already; restore into a new folder");
    }
    cluster.locked(
        () -> {
          if (!exists(dir)) {
            ClusterFounder.found(cluster.dir, options);
          }
        });
    return cluster;
  }

  /** The cluster in {@code dir}, running or not. */
  public static LocalCluster open(Path dir) {
    LocalCluster cluster = new LocalCluster(dir, null);
    ClusterFile.read(cluster.dir);
    return cluster;
  }

  public static boolean exists(Path dir) {
    return Files.exists(ClusterFile.in(dir));
  }

  public Path dir() {
    return dir;
  }

  /** The first administrator's token. */
  public String token() {
    return ClusterFile.read(dir).token();
  }

  public Path identityFolder() {
    return ClusterFounder.identity(dir);
  }

  /** The certificate that signed the nodes' own, or null if they do without TLS. */
  public @Nullable Path caFile() {
    return urls().getFirst().startsWith("https:")
        ? ClusterFounder.identity(dir).resolve("ca.pem")
        : null;
  }

  public List<LocalNode> nodes() {
    return ClusterFile.read(dir).nodes();
  }

  public List<String> urls() {
    return nodes().stream().map(LocalNode::url).toList();
  }

  public LocalNode node(String name) {
    return nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> FurrowException.notFound("no node is named " + name));
  }

  /** The process that last ran the node. */
  public Daemon process(String name) {
    return process(node(name));
  }

  public void kill(String name) {
    process(name).kill();
  }

  public void pause(String name) {
    process(name).pause();
  }

  public void resume(String name) {
    process(name).resume();
  }

  /**
   * Starts one node if it is down, without waiting for it to get ready. The options hold for this
   * start only.
   */
  public void launch(String name, String... jvmOptions) {
    locked(
        () -> {
          ClusterFile file = ClusterFile.read(dir);
          LocalNode node = node(name);
          if (!process(node).isAlive()) {
            file.with(node.runBy(spawn(file, node, jvmOptions))).write(dir);
          }
        });
  }

  /**
   * Makes this object start a node from another build's {@code lib}, or if null from this one's.
   */
  public void useBuild(String name, @Nullable Path lib) {
    builds.compute(name, (_, _) -> lib);
  }

  /** Starts the nodes that are down, with or without their data, and waits until all are ready. */
  public void startMissing() {
    Set<String> launched = new HashSet<>();
    List<LocalNode> waitingFor = new ArrayList<>();
    Duration limit = READY_LIMIT.plus(READY_LIMIT_PER_NODE.multipliedBy(nodes().size()));
    boolean ready =
        Waiting.until(
            () -> {
              // Checked on every round: a node killed a moment ago can still look alive.
              nodes().forEach(node -> ensureRunning(node, launched));
              waitingFor.clear();
              nodes().stream().filter(node -> !isReady(node)).limit(1).forEach(waitingFor::add);
              return waitingFor.isEmpty();
            },
            limit);
    if (!ready) {
      throw failure(waitingFor.getFirst(), "was not ready after " + limit.toSeconds() + " s");
    }
  }

  /** Shuts every node down and returns when they are gone. The data stays. */
  public void stop() {
    locked(() -> nodes().parallelStream().map(this::process).forEach(Daemon::stop));
  }

  /** Starts one more node, on free ports, and waits until it has joined. */
  public LocalNode add(String name) {
    locked(
        () -> {
          ClusterFile file = ClusterFile.read(dir);
          if (file.nodes().stream().anyMatch(node -> node.name().equals(name))) {
            throw FurrowException.refused("a node is named " + name + " already");
          }
          int port = Ports.freeRange(ClusterFounder.PORTS_IN_USE);
          file.plus(ClusterFounder.node(dir, name, port, caFile() != null)).write(dir);
        });
    startMissing();
    return node(name);
  }

  /** Stops a node that was removed from the cluster, and never starts it again. */
  public void forget(String name) {
    locked(
        () -> {
          nodes().stream()
              .filter(node -> node.name().equals(name))
              .map(this::process)
              .forEach(Daemon::stop);
          ClusterFile.read(dir).without(name).write(dir);
        });
  }

  private void ensureRunning(LocalNode node, Set<String> launched) {
    if (process(node).isAlive()) {
      return;
    }
    if (!launched.add(node.name())) {
      throw failure(node, "stopped while starting");
    }
    launch(node.name());
  }

  private Daemon spawn(ClusterFile file, LocalNode node, String... jvmOptions) {
    int port = node.port();
    if (cables != null) {
      cables.lay(port);
    } else if (!Waiting.until(
        () -> Ports.areFree(port, ClusterFounder.PORTS_IN_USE), PORT_RELEASE_LIMIT)) {
      throw ClusterFounder.portsTaken(port, "stop it so that " + node.name() + " can start");
    }
    String identity = ClusterFounder.identity(dir).toString();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "node",
                "--identity",
                identity,
                "--data",
                node.dataDir(),
                "--name",
                node.name(),
                "--advertise",
                URI.create(node.url()).getAuthority()));
    if (cables != null) {
      arguments.add("--listen=" + Cables.BEHIND.getHostAddress());
    }
    // The first founder is always among those that a new node asks by itself.
    if (file.nodes().stream().noneMatch(other -> other.name().equals("n1"))) {
      file.nodes().stream()
          .filter(other -> !other.name().equals(node.name()) && process(other).isAlive())
          .findFirst()
          .ifPresent(other -> arguments.add("--join=" + URI.create(other.url()).getAuthority()));
    }
    List<String> options = new ArrayList<>(file.jvmOptions());
    options.addAll(List.of(jvmOptions));
    if (builds.get(node.name()) instanceof Path lib) {
      options.add(Program.fromBuild(lib));
    }
    List<String> command =
        NodeJvm.command(file.nodes().size(), Path.of(node.dataDir()), options, arguments);
    Daemon process = Daemon.start(command, Path.of(node.log()));
    childrenByTag.put(process.tag(), process);
    return process;
  }

  private Daemon process(LocalNode node) {
    return childrenByTag.getOrDefault(
        node.processTag(), Daemon.recorded(node.pid(), node.processTag()));
  }

  private boolean isReady(LocalNode node) {
    try {
      var probe =
          (HttpURLConnection)
              URI.create(node.url() + "/ready").toURL().openConnection(Proxy.NO_PROXY);
      if (probe instanceof HttpsURLConnection secure && caFile() instanceof Path ca) {
        secure.setSSLSocketFactory(Trust.of(ca));
      }
      probe.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
      probe.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      try {
        return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        probe.disconnect();
      }
    } catch (IOException e) {
      return false;
    }
  }

  private static FurrowException failure(LocalNode node, String what) {
    try (var log = new RandomAccessFile(node.log(), "r")) {
      byte[] tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
      log.seek(log.length() - tail.length);
      log.readFully(tail);
      List<String> lines = new String(tail, UTF_8).lines().toList();
      List<String> last = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
      return FurrowException.unavailable(
          "node %s %s. The end of %s:%n%s"
              .formatted(node.name(), what, node.log(), String.join("\n", last)));
    } catch (IOException e) {
      return FurrowException.unavailable("node " + node.name() + " " + what);
    }
  }

  private interface FolderChange {
    void run() throws IOException;
  }

  /** Keeps two commands that run at once from starting the same node twice. */
  private void locked(FolderChange change) {
    synchronized (FOLDER_LOCK) {
      try {
        Files.createDirectories(
            dir,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        try (FileChannel channel = FileChannel.open(dir.resolve("cluster.lock"), CREATE, WRITE);
            var _ = channel.lock()) {
          change.run();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
