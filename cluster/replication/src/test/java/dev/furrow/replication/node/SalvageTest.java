package dev.furrow.replication.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.ModelParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.DataPlace;
import dev.furrow.core.Futures;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.replication.simulation.Events;
import dev.furrow.store.FileTrees;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two disks of three are lost, and the registry goes on from a log that is behind a's shards. */
class SalvageTest {
  private static final int TABLE = Events.SCHEMA.id();
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path folder;

  private HostCluster cluster;
  private byte[] log;
  private long rowsWritten;

  @BeforeEach
  void stallTheLog() throws IOException {
    cluster = new HostCluster(folder);
    cluster.found(1, 3, "a", "b", "c");
    write("a");
    log = cluster.snapshot();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void flushedAndLoggedRowsOfALostEpochAreKept() throws IOException {
    cluster.makePrimary(0, "b");
    write("b");
    Futures.await(store("a", 0).flush());
    write("b");
    awaitOnDisk(3);

    recover();

    assertEveryCopyGoesOnWithAllRows();
  }

  @Test
  void anAcknowledgedWriteWhoseCutNeverArrivedIsKeptThoughItsDeadlineHasPassed()
      throws IOException {
    cluster.makePrimary(0, "b");
    write("b");
    cluster.stop("c");
    cluster.deaf.add("a");
    long deadline = cluster.time() + Times.MINUTE;
    Futures.await(cluster.host("b").write(0, next().withDeadline(deadline)));
    cluster.clockAhead.set(5 * Times.MINUTE);

    recover();

    assertThat(cluster.catalog().placement(0).currentEpoch().late()).isNotNull();
    assertEveryCopyGoesOnWithAllRows();
  }

  @Test
  void aLogThatIsAheadOfTheKeptCatalogLosesNoChangeThoughItIsNotProvedCommitted()
      throws IOException {
    long proved = cluster.time();
    cluster.makePrimary(0, "b");
    write("b");
    awaitOnDisk(2);
    Futures.await(store("a", 0).flush());
    cluster.deaf.add("a");
    cluster.commit(new Command.Note("only in the log", "", "", null));
    cluster.stopAll();
    cluster.deaf.clear();

    cluster.recoverFrom(cluster.snapshot(), "a", proved);

    assertThat(cluster.catalog().audit())
        .extracting(entry -> entry.action())
        .contains("only in the log", "recover_registry");
    assertEveryCopyGoesOnWithAllRows();
  }

  @Test
  void aLostSplitIsKept() throws IOException {
    Stream.of(new Command.SplitShards(2), new Command.BeginSplit(0), new Command.CommitSplit(0))
        .forEach(cluster::commit);
    write("a");
    for (int child : List.of(1, 2)) {
      Futures.await(store("a", child).flush());
    }

    recover();

    assertThat(cluster.catalog().placements()).hasSize(2);
    assertEveryCopyGoesOnWithAllRows();
  }

  @Test
  void aSecondRecoveryKeepsTheFirst() throws IOException {
    cluster.makePrimary(0, "b");
    write("b");
    Futures.await(store("a", 0).flush());
    cluster.stopAll();
    cluster.deaf.add("a");
    cluster.recoverFrom(log, "a");
    log = cluster.snapshot();

    recover();

    assertThat(cluster.catalog().cluster().lost()).hasSize(2);
    assertEveryCopyGoesOnWithAllRows();
  }

  @Test
  void aCatalogIsNotKeptWithoutTheRowsThatItRestsOn() throws IOException {
    cluster.makePrimary(0, "b");
    awaitOnDisk(1);
    cluster.stop("a");
    Path wal = DataPlace.LOG.in(cluster.dataOf("a"));
    Path older = Files.move(wal, folder.resolve("older"));
    cluster.start("a");
    Futures.await(
        cluster
            .host("b")
            .write(0, ShardWrite.streamed(TABLE, ShardHostTest.rows(-5, 5), List.of())));
    cluster.commit(new Command.Note("later", "", "", null));
    cluster.stop("a");
    FileTrees.delete(wal);
    FileTrees.delete(DataPlace.SHARDS.in(cluster.dataOf("a")));
    Files.move(older, wal);

    recover();

    assertThat(cluster.catalog().placement(0).epochs())
        .noneMatch(epoch -> epoch.primary().equals("b"));
    assertEveryCopyGoesOnWithAllRows();
  }

  @Test
  void aShardThatFlushedUnderSuchACatalogGoesOn() throws IOException {
    goOnAfterFlushingUnder(() -> cluster.commit(new Command.Note("later", "", "", null)));

    cluster.makePrimary(0, "b");
    write("b");
    assertThat(store("a", 0).position()).as("writes in the shard that lost one").isEqualTo(1);
  }

  @Test
  void soDoesAShardWhoseLastEpochBeganAfterRowsThatAreLost() throws IOException {
    goOnAfterFlushingUnder(() -> cluster.makePrimary(0, "c"));

    cluster.makePrimary(0, "b");
    write("b");
    write("b");
    cluster.stop("a");
    cluster.start("a");
    for (String node : List.of("a", "b", "c")) {
      assertThat(store(node, 0).position()).as(node).isEqualTo(2);
    }
  }

  @Test
  void soItDoesIfThatCatalogPublishedALoad() throws IOException {
    goOnAfterFlushingUnder(this::publishAPatch);

    assertThat(cluster.catalog().loads())
        .extracting(Load::status)
        .containsExactly(Load.Status.REVERTED);
    assertThat(cluster.catalog().audit())
        .extracting(entry -> entry.action())
        .contains("revert_load");
  }

  @Test
  void aLoadOfWhichTheDiskHasHalfShowsNoRowAndAWholeOneStands() throws IOException {
    cluster.close();
    cluster = new HostCluster(folder.resolve("two shards"));
    cluster.found(2, 3, "a", "b", "c");
    cluster.makePrimary(0, "b");
    log = cluster.snapshot();
    rowsWritten = 20;
    long whole = beginAPatch();
    stage(whole, 0, 0);
    stage(whole, 1, 10);
    publish(whole);
    write("b");
    long half = beginAPatch();
    stage(half, 1, 1_000);
    awaitOnDisk(2);
    Futures.await(store("a", 1).flush());
    cluster.stop("a");
    stage(half, 0, 2_000);
    publish(half);
    cluster.stopAll();
    cluster.start("a");
    Futures.await(store("a", 1).flush());

    recover();

    assertEveryCopyGoesOnWithAllRows();
  }

  @Test
  void soItDoesIfThatCatalogOrderedASplit() throws IOException {
    goOnAfterFlushingUnder(() -> cluster.commit(new Command.SplitShards(4)));
  }

  @Test
  void orHasAModelAndItsResult() throws IOException {
    goOnAfterFlushingUnder(this::registerAndReviewAModel);

    assertThat(cluster.catalog().model("risk").results()).hasSize(1);
  }

  @Test
  @KnownBug(failsWith = "a is stopping")
  void orHasSplitTheShardThatLacksRows() throws IOException {
    goOnAfterFlushingUnder(
        () ->
            Stream.of(
                    new Command.SplitShards(3),
                    new Command.BeginSplit(0),
                    new Command.CommitSplit(0))
                .forEach(cluster::commit));
  }

  private void registerAndReviewAModel() {
    String definitions =
        """
        views: [{name: v, version: 1, team: t, source: events, features: {n: {agg: count, window: 1d}}}]
        gates: [{model: risk, team: t, checks: {recorded: [review]}}]
        """;
    String model = "{name: risk, team: t, features: ['v@v1:n'], model: {kind: external}}";
    cluster
        .commit(
            new Command.Apply(
                DefinitionParser.parse(List.of(new SourceFile("d.yaml", definitions))), null))
        .result(Result.Applied.class);
    cluster
        .commit(
            new Command.RegisterModel(
                ModelParser.parse(new SourceFile("m.yaml", model), null, cluster.catalog())))
        .result(Result.Registered.class);
    cluster
        .commit(new Command.RecordResult("risk", 1, "review", true, ""))
        .result(Result.Recorded.class);
  }

  private void publishAPatch() {
    publish(beginAPatch());
  }

  private long beginAPatch() {
    var begin =
        new Command.BeginLoad(
            Events.SCHEMA.name(),
            LoadState.Kind.PATCH,
            new TimeRange(0, Times.DAY),
            null,
            List.of(),
            "a slip");
    return cluster.commit(begin).result(Result.LoadChanged.class).id();
  }

  private void stage(long load, int shard, long first) {
    Futures.await(
        cluster
            .host("b")
            .write(shard, ShardWrite.staged(TABLE, load, ShardHostTest.rows(first, 10))));
  }

  private void publish(long load) {
    cluster.commit(new Command.SealLoad(load));
    cluster
        .commit(new Command.PublishLoad(load, cluster.time(), LoadReport.EMPTY, 0, true))
        .result(Result.LoadChanged.class);
  }

  @Test
  @KnownBug(failsWith = "writes after the recovery")
  void aLargerClusterKeepsTheRowsThatItsLogLacks() throws IOException {
    cluster.close();
    cluster = new HostCluster(folder.resolve("four nodes"));
    cluster.found(1, 3, "a", "b", "c", "d");
    log = cluster.snapshot();
    write("a");
    awaitOnDisk(1);

    recover();

    assertThat(cluster.catalog().placement(0).currentEpoch().start())
        .as("writes after the recovery")
        .isEqualTo(1);
  }

  private void goOnAfterFlushingUnder(Runnable lostChange) throws IOException {
    cluster.close();
    cluster = new HostCluster(folder.resolve("two shards"));
    cluster.found(2, 3, "a", "b", "c");
    cluster.makePrimary(0, "b");
    log = cluster.snapshot();
    Futures.await(cluster.host("b").write(1, next()));
    assertThat(store("a", 1).hasStreamedRows(TABLE)).isTrue();
    cluster.stop("a");
    write("b"); // Shard 0's rows, which a never gets.
    lostChange.run();
    cluster.stopAll();
    cluster.start("a");
    Futures.await(store("a", 1).flush());

    recover();

    cluster.start("b");
    cluster.start("c");
    cluster.makePrimary(1, "b");
    Futures.await(cluster.host("b").write(1, next()));
    assertThat(store("a", 1).position()).as("writes in the last disk's copy").isEqualTo(2);
  }

  @Test
  void rowsOfATableThatNoCatalogOnTheDiskHasAreDropped() throws IOException {
    var _ =
        cluster
            .host("a")
            .write(0, ShardWrite.streamed(TABLE + 1, ShardHostTest.rows(0, 5), List.of()));
    awaitOnDisk(2);

    recover();

    assertEveryCopyGoesOnWithAllRows();
    assertThat(store("a", 0).hasStreamedRows(TABLE + 1)).isFalse();
  }

  private void recover() throws IOException {
    cluster.stopAll();
    cluster.deaf.clear();
    FileTrees.delete(cluster.dataOf("b"));
    FileTrees.delete(cluster.dataOf("c"));
    cluster.recoverFrom(log, "a");
  }

  private void assertEveryCopyGoesOnWithAllRows() throws IOException {
    cluster.start("b");
    cluster.start("c");
    cluster.catalog().placements().forEach(shard -> cluster.makePrimary(shard.shard(), "b"));
    write("b");
    List.of("a", "b", "c").forEach(this::assertHasAllRows);
    cluster.stop("a");
    cluster.start("a");
    assertHasAllRows("a");
  }

  private void assertHasAllRows(String node) {
    Sight sight = Sight.at(cluster.time(), cluster.catalog()::loadStates);
    List<Long> amounts = new ArrayList<>();
    for (var shard : cluster.catalog().placements()) {
      store(node, shard.shard())
          .scan(TABLE, TimeRange.ALL, sight, row -> amounts.add((Long) row.value(0)));
    }
    assertThat(amounts)
        .as(node)
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, rowsWritten).boxed().toList());
  }

  private void awaitOnDisk(long position) {
    await()
        .atMost(PATIENCE)
        .until(() -> cluster.host("a").reports().getFirst().heldThrough() >= position);
  }

  private ShardStore store(String node, int shard) {
    return Futures.await(cluster.host(node).awaitReadable(shard, cluster.time(), PATIENCE));
  }

  private void write(String node) {
    Futures.await(cluster.host(node).write(0, next()));
  }

  private ShardWrite next() {
    rowsWritten += 10;
    return ShardWrite.streamed(TABLE, ShardHostTest.rows(rowsWritten - 10, 10), List.of());
  }
}
