package dev.furrow.cli;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.Json;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.LocalNode;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "cluster",
    description = "Start and stop a cluster on this machine.",
    footer = {"  furrow cluster start --dir my-cluster", "  furrow cluster stop --dir my-cluster"})
final class ClusterCommand extends Subcommand {
  /** Names a cluster that exists. */
  static final class Existing {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description = "The cluster's folder. Default: the cluster that was started last.")
    @Nullable Path dir;

    LocalCluster open(Session session) {
      return dir == null ? session.lastLocalCluster() : LocalCluster.open(dir);
    }
  }

  /** Ignored when the cluster exists already. */
  static final class Shape {
    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3.")
    @Nullable Integer nodes;

    @Option(names = "--port", description = "The first port; each node takes 10. Default: 7400.")
    int port = 7400;

    @Option(names = "--shards", paramLabel = "N", description = "How many shards.")
    int shards;

    @Option(names = "--copies", paramLabel = "N", description = "Copies of each shard.")
    int copies;

    @Option(names = "--zones", paramLabel = "N", description = "Spread the nodes over N zones.")
    int zones;

    @Mixin Restoring restoring = new Restoring();

    @Option(names = "--archive", paramLabel = "URL", description = InitCommand.ARCHIVE)
    @Nullable String archive;

    @Option(
        names = "--restore-window",
        paramLabel = "DURATION",
        description = InitCommand.RESTORE_WINDOW)
    @Nullable String restoreWindow;

    LocalCluster.Options options() {
      LocalCluster.Options options =
          LocalCluster.Options.defaults()
              .port(port)
              .shards(shards)
              .copies(copies)
              .zones(zones)
              .archive(ArchiveSettings.parse(archive, restoreWindow))
              .restore(restoring.options());
      return nodes == null ? options : options.nodes(nodes);
    }
  }

  @Command(
      name = "start",
      sortOptions = false,
      description = {
        "Create a cluster, or start those of its nodes that are down.",
        "Returns when all are ready. DIR/cluster.json lists them, with an administrator's token."
      })
  void start(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Its folder.")
          Path dir,
      @Mixin Shape shape) {
    LocalCluster cluster = LocalCluster.start(dir, shape.options());
    if (shape.nodes != null && shape.nodes != cluster.nodes().size()) {
      output().note("The cluster in " + dir + " exists already, and keeps its number of nodes.");
    }
    session().remember(cluster);
    show(cluster);
    shape.restoring.advise(output(), shape.archive, cluster.identityFolder());
  }

  @Command(name = "stop", description = "Shut the nodes down. Their data stays.")
  void stop(@Mixin Existing existing) {
    LocalCluster cluster = existing.open(session());
    cluster.stop();
    show(cluster);
  }

  @Command(name = "status", description = "Show which nodes are running.")
  void status(@Mixin Existing existing) {
    show(existing.open(session()));
  }

  @Command(
      name = "env",
      description = "Print FURROW_URL and FURROW_TOKEN, for: eval \"$(furrow cluster env)\"")
  void env(@Mixin Existing existing) {
    LocalCluster cluster = existing.open(session());
    ObjectNode variables =
        object("FURROW_URL", String.join(",", cluster.urls()), "FURROW_TOKEN", cluster.token());
    String script =
        variables
            .propertyStream()
            .map(pair -> "export " + pair.getKey() + "=" + shellWord(pair.getValue().asString()))
            .collect(joining("\n"));
    output().result(variables, script);
  }

  private static String shellWord(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }

  private void show(LocalCluster cluster) {
    ArrayNode nodes = Json.MAPPER.createArrayNode();
    for (LocalNode node : cluster.nodes()) {
      nodes.add(
          object(
              "name", node.name(),
              "url", node.url(),
              "running", cluster.process(node.name()).isAlive(),
              "pid", node.pid(),
              "data_dir", node.dataDir(),
              "log", node.log()));
    }
    output()
        .result(
            object("dir", cluster.dir().toString(), "nodes", nodes),
            Layout.table(nodes, "name", "url", "running", "pid", "log"));
  }
}
