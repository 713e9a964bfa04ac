package dev.furrow.server.purge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Purge;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.registry.Command;
import dev.furrow.registry.Proposal;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.store.Loads;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.ShardStore;
import dev.furrow.store.engine.Storage;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemovalsTest {
  private static final EntityKey KEY = EntityKey.of(4711);

  private final Registry registry = new Registry();
  private Level level = Level.V0_4;
  private long now = Times.parse("2027-01-01T00:00:00Z");

  @Test
  void theFirstPurgeAfterTheUpgradeLooksForAPurgedKeysDecisionsAgain(@TempDir Path folder) {
    List<NodeRecord> founders = List.of(new NodeRecord("n1", "localhost", 1, "a", false));
    submit(new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
    String yaml =
        "sources: [{name: taps, team: cards, entity: borrower, id: i, time: t, feed: batch}]";
    submit(
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("t.yaml", yaml))), null));
    submit(Command.Erase.of(registry.catalog().cluster(), "borrower", KEY, "asked", 0));
    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE, 1 << 20);
        ShardStore store = storage.open(folder, Loads.NONE, _ -> {})) {
      assertThat(purgeLooksForDecisions(store)).isTrue();
      assertThat(purgeLooksForDecisions(store)).isFalse();

      level = Level.V0_5;
      submit(new Command.ReportLevels(Map.of("n1", level.number())));
      submit(new Command.RaiseLevel(level.number()));

      assertThat(purgeLooksForDecisions(store)).as("after the upgrade").isTrue();
      assertThat(purgeLooksForDecisions(store)).isFalse();
    }
  }

  private boolean purgeLooksForDecisions(ShardStore store) {
    submit(new Command.Tick(List.of()));
    Purge purge = new Purge(now, now, List.of(), Map.of(), Times.NEVER);
    submit(new Command.BeginPurge(purge));
    store.advance(now);
    Removals removals = new Removals(registry.catalog(), purge, store);
    store.purge(
        new PurgeOrder(
            purge.instant(), removals, Map.of(), _ -> LocalNeed.EVERYTHING, _ -> false, () -> {}));
    submit(new Command.NodesPurged(purge.instant()));
    return removals.of(TableSchema.DECISIONS_ID).hashes().stream()
        .anyMatch(hashes -> hashes.contains(KEY.hash()));
  }

  private void submit(Command command) {
    var outcome = registry.apply(new Proposal(now + 1, Actor.CLUSTER, null, command, level));
    outcome.result(Result.class);
    now = outcome.time();
  }
}
