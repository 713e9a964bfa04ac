package dev.furrow.server.kafka.reader;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.Level;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.LocalNode;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Transport;
import dev.furrow.registry.Command;
import dev.furrow.registry.PlacementStep;
import dev.furrow.registry.Proposal;
import dev.furrow.registry.Registry;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.store.ResetProgress;
import dev.furrow.store.ShardStore;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@SuppressWarnings("FutureReturnValueIgnored") // The stubs return them.
class SweeperTest {
  private static final long NOW = OneShardNode.START;
  private static final int SCANNED_BYTES = 1_234;

  @AutoClose private final Workers workers = new Workers();
  private final CompletableFuture<Long> chargedToUpkeep = new CompletableFuture<>();

  @Test
  void aShardIsSweptAsUpkeepEvenAsASplitEnds() throws Exception {
    Catalog catalog = withAMirrorInOneShard();
    ShardMap afterTheSplit = new ShardMap(1, 1);
    Timeline timeline =
        stub(Timeline.class, Map.of("catalog", () -> catalog, "shardMap", () -> afterTheSplit));
    ShardStore store = dueForASweep();
    Shards shards =
        stub(
            Shards.class,
            Map.of("local", () -> store, "write", () -> completedFuture(new Receipt(NOW, true))));
    ClusterIdentity identity = ClusterIdentity.generate(List.of(), 1, 1, "", false);
    LocalNode self = LocalNode.of(identity, "a", new NodeAddress("127.0.0.1", 1), "127.0.0.1", "");
    Accounts accounts = new Accounts(new SimpleMeterRegistry());
    ShardCalls calls =
        new ShardCalls(self, stub(Transport.class, Map.of()), timeline, shards, workers, accounts);

    new Sweeper("a", timeline, shards, calls).startDue();

    assertThat(chargedToUpkeep.get()).isEqualTo(SCANNED_BYTES);
  }

  private ShardStore dueForASweep() {
    ChangeStamp reset = ChangeStamp.unlogged(ChangeStamp.Kind.SWEEP, false, NOW, 0);
    ResetProgress due =
        new ResetProgress(
            reset, Set.of(0), 1, Times.BEGINNING, 1, NOW, List.of(NOW), ResetProgress.Tears.NONE);
    Supplier<?> scan =
        () -> {
          Background.paceDisk(SCANNED_BYTES);
          return chargedToUpkeep.complete(Background.UPKEEP.disk().takeUsed());
        };
    return stub(
        ShardStore.class,
        Map.of("resetProgress", () -> due, "readableAt", () -> NOW, "scanOutdated", scan));
  }

  static Catalog withAMirrorInOneShard() {
    String yaml =
        """
        sources: [{name: s, team: t, entity: borrower_id, id: id, time: at, fields: {amount: long},
                   kafka: {brokers: 'b:1', topic: s, format: debezium, table: public.payments, connector: %s}}]
        """
            .formatted(Connectors.JSON);
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 1, "a", false));
    Registry registry = new Registry();
    for (Command command :
        List.of(
            new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)),
            new Command.Apply(
                DefinitionParser.parse(List.of(new SourceFile("s.yaml", yaml))), null),
            new Command.Place(List.of(new PlacementStep.NewEpoch(0, 0, "a", 1, List.of("a")))))) {
      var _ = registry.apply(new Proposal(NOW, Actor.CLUSTER, null, command, Level.NEWEST));
    }
    return registry.catalog();
  }

  static <T> T stub(Class<T> type, Map<String, Supplier<?>> answers) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> answers.getOrDefault(method.getName(), () -> null).get()));
  }
}
