package dev.furrow.faults.nemesis;

import dev.furrow.core.DataPlace;
import dev.furrow.core.FurrowException;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Recorder;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import dev.furrow.local.Waiting;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Kills nodes of a new cluster as they begin to fetch the backup. */
public final class RestoreFault {
  public static final String KIND = "KILL_DURING_RESTORE";

  private static final Duration LIMIT = Duration.ofMinutes(3);

  private RestoreFault() {}

  /** Starts all nodes, and leaves one or all of them dead. */
  public static void strike(LocalCluster restoring, RandomGenerator random, Recorder recorder) {
    List<LocalNode> nodes = restoring.nodes();
    LocalNode watched = nodes.get(random.nextInt(nodes.size()));
    List<String> victims =
        (random.nextBoolean() ? nodes : List.of(watched)).stream().map(LocalNode::name).toList();
    nodes.forEach(node -> restoring.launch(node.name()));
    if (!Waiting.until(() -> !shardFolders(watched).isEmpty(), LIMIT)) {
      throw FurrowException.unavailable(watched.name() + " never began to fetch a shard");
    }
    long start = recorder.now();
    victims.parallelStream().forEach(restoring::kill);
    String detail = victims + ", when " + watched.name() + " had " + shardFolders(watched);
    recorder.add(start, new Fact.Fault(KIND, detail, false));
  }

  private static List<String> shardFolders(LocalNode node) {
    File shards = DataPlace.SHARDS.in(Path.of(node.dataDir())).toFile();
    return shards.list() instanceof String[] names ? List.of(names) : List.of();
  }
}
