package dev.furrow.local;

import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.ArchiveSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Creates the identity and the {@code cluster.json} of a new local cluster. */
final class ClusterFounder {
  /** A node listens on its own port and the next. */
  static final int PORTS_IN_USE = 2;

  private static final int PORT_STRIDE = 10;
  private static final int HIGHEST_PORT = 65_535;
  private static final String HOST = "127.0.0.1";

  private ClusterFounder() {}

  static Path identity(Path dir) {
    return dir.resolve("identity");
  }

  static void found(Path dir, LocalCluster.Options options) {
    if (Files.exists(identity(dir))) {
      throw FurrowException.badInput(
          dir + " holds a cluster's identity but no cluster.json; restore it, or use a new folder");
    }
    int ports = options.nodes() * PORT_STRIDE;
    if (options.nodes() < 1 || options.port() < 0 || options.port() + ports > HIGHEST_PORT) {
      throw FurrowException.badInput("a cluster needs at least one node, and ports up to 65535");
    }
    int firstPort = options.port() == 0 ? Ports.freeRange(ports) : options.port();
    List<LocalNode> nodes = new ArrayList<>();
    List<String> founders = new ArrayList<>();
    for (int i = 0; i < options.nodes(); i++) {
      String name = "n" + (i + 1);
      int port = firstPort + i * PORT_STRIDE;
      if (!Ports.areFree(port, PORTS_IN_USE)) {
        throw portsTaken(port, "choose others with --port");
      }
      String address = HOST + ":" + port;
      String zone = options.zones() > 0 ? "@zone" + (i % options.zones() + 1) : "";
      founders.add(name + "=" + address + zone);
      nodes.add(node(dir, name, port, options.tls()));
    }
    List<String> init =
        new ArrayList<>(List.of("--dir=" + identity(dir), "--nodes=" + String.join(",", founders)));
    if (options.shards() != 0) {
      init.add("--shards=" + options.shards());
    }
    if (options.copies() != 0) {
      init.add("--copies=" + options.copies());
    }
    if (options.tls()) {
      init.add("--tls");
    }
    if (options.restore() != null) {
      init.addAll(options.restore().asArguments());
    }
    if (options.archive() instanceof ArchiveSettings archive) {
      init.add("--archive=" + archive.url());
      if (archive.restoreWindow() != null) {
        init.add("--restore-window=" + Durations.format(archive.restoreWindow()));
      }
    }
    List<String> properties =
        options.jvmOptions().stream().filter(option -> option.startsWith("-D")).toList();
    String token = ClusterInit.run(properties, init);
    new ClusterFile(ClusterFile.FORMAT, token, nodes, options.jvmOptions()).write(dir);
  }

  static LocalNode node(Path dir, String name, int port, boolean tls) {
    String log = dir.resolve("logs").resolve(name + ".log").toString();
    String url = (tls ? "https://" : "http://") + HOST + ":" + port;
    return new LocalNode(name, url, 0, "", dir.resolve(name).toString(), log);
  }

  static FurrowException portsTaken(int port, String advice) {
    return FurrowException.unavailable(
        "another program uses one of the ports %d-%d; %s"
            .formatted(port, port + PORTS_IN_USE - 1, advice));
  }
}
