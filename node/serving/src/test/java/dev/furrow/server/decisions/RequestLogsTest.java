package dev.furrow.server.decisions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.net.LocalNode;
import dev.furrow.registry.Command;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.replication.Shards;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestLogsTest {
  private final Registry registry = new Registry();

  /** What a node submits is never committed. */
  private final Timeline timeline =
      (Timeline)
          Proxy.newProxyInstance(
              Timeline.class.getClassLoader(),
              new Class<?>[] {Timeline.class},
              (_, method, _) ->
                  switch (method.getName()) {
                    case "catalog" -> registry.catalog();
                    case "shardMap" -> registry.catalog().shardMap();
                    case "time" -> registry.time();
                    case "processId" -> 7L;
                    case "submit" -> new CompletableFuture<>();
                    default -> throw new UnsupportedOperationException(method.getName());
                  });

  @Test
  void aNodeDecidesNothingUntilTheRegistryKnowsOneOfItsProcesses(@TempDir Path folder) {
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 10, "", false));
    commit(new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
    LocalNode self = new LocalNode(null, "a", null, "localhost", "", null);

    Shards idle =
        (Shards)
            Proxy.newProxyInstance(
                Shards.class.getClassLoader(), new Class<?>[] {Shards.class}, (_, _, _) -> null);

    try (var logs = new RequestLogs(self, folder, timeline, idle, new SimpleMeterRegistry())) {
      assertThat(logs.decisions().hasRoom(0)).isFalse();

      commit(new Command.StartLogging("a", 6, false, List.of()));

      assertThat(logs.decisions().hasRoom(0)).isTrue();
    }
  }

  private void commit(Command command) {
    var _ =
        registry
            .apply(Math.max(registry.time(), 0) + 1, Actor.CLUSTER, null, command)
            .result(Result.class);
  }
}
