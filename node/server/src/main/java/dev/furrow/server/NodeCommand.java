package dev.furrow.server;

import ch.qos.logback.classic.LoggerContext;
import dev.furrow.core.DataPlace;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.net.Certificates;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.ClusterIdentity.Founder;
import dev.furrow.net.LocalNode;
import dev.furrow.net.NodeAddress;
import dev.furrow.server.scheduling.CrashGuard;
import dev.furrow.server.scheduling.SharedPools;
import dev.furrow.store.pacing.CompilersFirst;
import dev.furrow.timeline.TimelineSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", mixinStandardHelpOptions = true, description = "Runs one node.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class NodeCommand implements Callable<Integer> {
  private static final Duration SHUTDOWN_LIMIT = Duration.ofSeconds(10);

  @Option(
      names = "--identity",
      required = true,
      description = "The folder that `furrow init` made.")
  Path identityFolder;

  @Option(names = "--data", required = true, description = "The folder for this node's data.")
  Path dataFolder;

  @Option(
      names = "--name",
      required = true,
      description = "A founder's name, or a new one to join.")
  String name;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach this node. Default: its address in `furrow init`.")
  @Nullable String advertise;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      description = "Any running node, through which to find the cluster. Default: the founders.")
  @Nullable String join;

  @Option(names = "--listen", description = "The interface to bind. Default: the advertised host.")
  @Nullable String listenHost;

  @Option(names = "--zone", description = "This node's failure domain.")
  @Nullable String zone;

  @Option(
      names = "--nightly-at",
      defaultValue = "00:30",
      description = "When the nightly job starts, in UTC. Default: ${DEFAULT-VALUE}.")
  LocalTime nightlyAt;

  @Override
  public Integer call() throws IOException {
    CompletableFuture<Node> started = new CompletableFuture<>();
    // Off by default, since the node stays nicer than its neighbours for good, and a restart under
    // load gains only about 3 s of 30. Turn it on for a node with two cores or more and a cgroup of
    // its own. See journal/restart.md.
    if (Boolean.getBoolean("furrow.compilersFirst")) {
      CompilersFirst.until(() -> started.isDone() && started.join().isWarm());
    }
    CompletableFuture<String> halted = new CompletableFuture<>();
    // A node without one of its threads could look alive and do nothing; a dead one is replaced.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          LoggerFactory.getLogger(Node.class).error("Thread {} died", thread.getName(), failure);
          CrashGuard.OF_PROCESS.markCrash();
          halted.complete("a thread died");
        });
    TimelineSettings settings = TestRig.OF_PROCESS.withClock(timelineSettings(halted), dataFolder);
    SharedPools.fill();
    Node node = new Node(localNode(), dataFolder, settings, nightlyAt);
    started.complete(node);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node)));
    LoggerFactory.getLogger(Node.class).error("This node must stop: {}", halted.join());
    return 1;
  }

  private static void stop(Node node) {
    Thread closing = Thread.ofPlatform().daemon().start(node::close);
    try {
      closing.join(SHUTDOWN_LIMIT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  }

  static NodeAddress addressOf(ClusterIdentity cluster, String name, @Nullable String advertise) {
    if (!name.matches(InitCommand.NAME)) {
      throw FurrowException.badInput("--name takes letters, digits, '.', '_' and '-'");
    }
    return Optional.ofNullable(advertise)
        .map(NodeAddress::parse)
        .or(() -> cluster.founder(name).map(Founder::address))
        .orElseThrow(
            () ->
                FurrowException.badInput(
                    name + " is a new node, so it needs --advertise HOST:PORT"));
  }

  private LocalNode localNode() throws IOException {
    ClusterIdentity cluster = ClusterIdentity.read(identityFolder);
    NodeAddress address = addressOf(cluster, name, advertise);
    return LocalNode.of(
        cluster,
        name,
        address,
        listenHost == null ? address.host() : listenHost,
        zone != null ? zone : cluster.founder(name).map(Founder::zone).orElse(""),
        new Certificates(identityFolder, Instant.now()).suppliedFor(cluster, name, address.host()));
  }

  /** The system properties are for experiments and fault tests; see docs/internals/settings.md. */
  private TimelineSettings timelineSettings(CompletableFuture<String> halted) {
    TimelineSettings settings =
        TimelineSettings.of(identityFolder, DataPlace.TIMELINE.in(dataFolder), halted::complete);
    if (join != null) {
      settings = settings.withContact(NodeAddress.parse(join));
    }
    if (System.getProperty("furrow.tick") instanceof String tick) {
      settings = settings.withTick(Durations.parse(tick));
    }
    if (System.getProperty("furrow.replaceAfter") instanceof String wait) {
      settings = settings.withReplaceAfter(Durations.parse(wait));
    }
    return settings;
  }
}
