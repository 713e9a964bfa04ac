package dev.furrow.cli;

import static dev.furrow.client.Request.escape;

import dev.furrow.local.NodeJvm;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "node",
    description = {
      "Run one node in the foreground, or drain or remove one.",
      "The JVM is sized to the machine; FURROW_NODE_JAVA_OPTS overrides its options."
    },
    footer = {
      "  furrow node --identity identity --data /var/lib/furrow --name a",
      "  furrow node --identity identity --data /var/lib/furrow --name d \\",
      "      --advertise 10.0.1.6:7400 --zone z1 --join 10.0.1.5:7400",
      "  furrow node drain d"
    })
final class NodeCommand extends Subcommand implements Runnable {
  // These are the node's own options, handed over as they are. `drain` and `remove` need none.
  @Option(names = "--identity", paramLabel = "DIR", description = "The folder that init made.")
  @Nullable String identity;

  @Option(names = "--data", paramLabel = "DIR", description = "Where this node keeps its data.")
  @Nullable String data;

  @Option(names = "--name", description = "This node's name, which it keeps for good.")
  @Nullable String name;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach it, if init did not name it.")
  @Nullable String advertise;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      description = "Any running node, if those that init named may be gone.")
  @Nullable String join;

  @Option(names = "--listen", paramLabel = "HOST", description = "The address to bind to.")
  @Nullable String listen;

  @Option(names = "--zone", description = "Its zone, if init did not name it.")
  @Nullable String zone;

  @Option(
      names = "--nightly-at",
      paramLabel = "HH:MM",
      description = "When the nightly job starts, in UTC.")
  @Nullable String nightlyAt;

  @Override
  public void run() {
    if (identity == null || data == null || name == null) {
      throw new ParameterException(
          spec.commandLine(), "A node needs --identity, --data and --name");
    }
    List<String> arguments = new ArrayList<>(List.of("node"));
    arguments.addAll(givenOptions());
    Exec.replaceThisProcess(NodeJvm.command(Path.of(data), arguments));
  }

  @Command(name = "drain", description = "Move every shard off a node, which keeps running.")
  void drain(
      @Parameters(paramLabel = "NAME") String node,
      @Option(names = "--cancel", description = "Let it hold shards again.") boolean cancel) {
    JsonNode answer =
        client().post("/v1/nodes/" + escape(node) + "/drain", object("cancel", cancel));
    output()
        .result(
            answer,
            cancel
                ? node + " may hold shards again."
                : "Draining " + node + ". Follow it with: furrow status");
  }

  @Command(name = "remove", description = "Forget a node that is drained or gone for good.")
  void remove(@Parameters(paramLabel = "NAME") String node) {
    JsonNode answer = client().post("/v1/nodes/" + escape(node) + "/remove", object());
    if (session().isLocal()) {
      session().lastLocalCluster().forget(node);
    }
    output().result(answer, "Removed " + node + ".");
  }
}
