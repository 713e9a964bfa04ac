package dev.furrow.replication.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.LaneMark;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.net.MessageType;
import dev.furrow.registry.Command;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.simulation.Events;
import dev.furrow.replication.wal.FaultyDisk.Fault;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that share a message or a log entry, between hosts with real sockets and stores. */
class PackedWritesTest {
  private static final int TABLE = Events.SCHEMA.id();
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path folder;

  private HostCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new HostCluster(folder);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void eachWriteOfAnEntryHasItsOwnVerdictOnEveryCopyAndAfterARestart() throws IOException {
    cluster.found(1, 3, "a", "b", "c", "d");
    warmUp("d", 0);
    long before = storeOf("a").position();

    List<CompletableFuture<Receipt>> answers = new ArrayList<>();
    ShardHost reader = cluster.host("d");
    reader.together(
        () -> {
          answers.add(reader.write(0, row(0, LaneMark.NO_OFFSET, 10)));
          answers.add(reader.write(0, row(1, 9, 20)));
          answers.add(reader.write(0, row(2, 10, 20).withDeadline(Times.BEGINNING)));
          answers.add(reader.write(0, row(3, 10, 20)));
        });

    assertThat(Futures.awaitAll(answers))
        .extracting(Receipt::applied)
        .containsExactly(true, false, false, true);
    assertThat(storeOf("a").position()).isEqualTo(before + 1);
    cluster.stop("c");
    cluster.start("c");
    for (String node : List.of("a", "b", "c")) {
      assertThat(amountsOn(node)).as(node).containsExactly(0L, 3L);
    }
  }

  @Test
  void aNodeGetsOneMessageForAllTheShardsThatItLeads() throws IOException {
    cluster.found(12, 1, "a", "b");
    IntStream.range(0, 12).forEach(shard -> warmUp("b", shard));
    long before = cluster.received("a", MessageType.Lane.DATA);

    Futures.awaitAll(writeToEach("b", 12));

    assertThat(cluster.received("a", MessageType.Lane.DATA)).isEqualTo(before + 1);
  }

  @Test
  void aStalledShardHoldsUpNoOtherOfItsBundle() throws IOException {
    cluster.found(2, 2, "a", "b", "c", "d");
    cluster.addLearner(1, "c");
    cluster.startEpoch(1, "a", List.of("a", "c"));
    warmUp("d", 0);
    warmUp("d", 1);
    cluster.disk("c").set(Fault.FULL);

    List<CompletableFuture<Receipt>> answers = writeToEach("d", 2);

    await().atMost(Duration.ofSeconds(8)).until(answers.getFirst()::isDone);
    assertThat(answers.getFirst().resultNow().applied()).isTrue();
    assertThat(answers.getLast()).isNotDone();
    cluster.disk("c").set(Fault.NONE);
    assertThat(Futures.await(answers.getLast()).applied()).isTrue();
  }

  @Test
  void aPrimaryThatWasReplacedRefusesOnlyThatShardsWritesAndTheyAreStoredOnce() throws IOException {
    cluster.found(2, 3, "a", "b", "c", "d");
    cluster.makePrimary(1, "a");
    warmUp("d", 0);
    warmUp("d", 1);
    cluster.deaf.add("d");
    cluster.makePrimary(0, "b");

    List<CompletableFuture<Receipt>> answers = new ArrayList<>();
    ShardHost reader = cluster.host("d");
    reader.together(
        () -> {
          answers.add(
              reader.write(0, ShardWrite.streamed(TABLE, ShardHostTest.rows(0, 1), List.of())));
          answers.add(
              reader.write(0, ShardWrite.streamed(TABLE, ShardHostTest.rows(1, 1), List.of())));
          answers.add(reader.write(1, nothing()));
        });

    assertThat(Futures.await(answers.getLast()).applied()).isTrue();
    assertThat(answers.getFirst()).isNotDone();
    cluster.deaf.clear();
    assertThat(Futures.awaitAll(answers)).allMatch(Receipt::applied);
    assertThat(amountsOn("c")).containsExactly(0L, 1L);
  }

  @Test
  void aReaderThatHasLostAPartitionMovesItsOffsetsNoFurther() throws IOException {
    cluster.found(1, 1, "a", "old", "new");
    String source =
        """
        sources:
          - {name: payments, team: cards, entity: card, id: id, time: at, fields: {amount: long},
             complete_from: 2020-01-01T00:00:00Z, watermark: event_time,
             kafka: {brokers: 'localhost:1', topic: payments}}
        """;
    cluster.commit(
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("p.yaml", source))), null));
    int table = cluster.catalog().table("payments").id();
    cluster.commit(new Command.ReportPartitions(table, 2));
    cluster.commit(
        new Command.AssignPartitions(table, Map.of(0, "old", 1, "old"), Map.of(), Map.of()));
    assertThat(moves("old", table, 0, LaneMark.NO_OFFSET, 10)).isTrue();

    cluster.commit(
        new Command.AssignPartitions(table, Map.of(0, "new", 1, "old"), Map.of(), Map.of()));
    warmUp("new", 0);

    assertThat(moves("old", table, 0, 10, 20)).as("a late write").isFalse();
    assertThat(moves("old", table, 1, LaneMark.NO_OFFSET, 5)).as("of what it kept").isTrue();
    assertThat(moves("new", table, 0, 10, 15)).isTrue();
  }

  private boolean moves(String reader, int table, int partition, long from, long to) {
    List<LaneMark> marks = List.of(new LaneMark(partition, 2, from, to, 0));
    ShardWrite write = ShardWrite.streamed(table, RowBatch.EMPTY, marks);
    return Futures.await(cluster.host(reader).write(0, write)).applied();
  }

  @Test
  void anEntryGivesBackItsWritesAndADamagedOneIsRefused() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      List<byte[]> writes =
          random.ints(random.nextInt(1, 5), 0, 9).mapToObj(n -> row(n, n, 9).encode()).toList();
      byte[] entry = PackedEntry.of(writes);
      assertThat(writesOf(entry)).containsExactlyElementsOf(writes);

      byte[] damaged = Arrays.copyOf(entry, random.nextInt(1, entry.length + 1));
      damaged[random.nextInt(Math.min(6, damaged.length))] = (byte) random.nextInt();
      try {
        assertThat(PackedEntry.of(writesOf(damaged))).isEqualTo(damaged);
      } catch (FurrowException refusal) {
        assertThat(refusal.code()).isEqualTo(ErrorCode.BAD_INPUT);
      }
    }
  }

  private static List<byte[]> writesOf(byte[] entry) {
    return PackedEntry.writesOf(entry).stream()
        .map(write -> new Bytes.Reader(write).raw(write.remaining()))
        .toList();
  }

  private static ShardWrite row(long amount, long fromOffset, long toOffset) {
    LaneMark mark = new LaneMark(0, 1, fromOffset, toOffset, 0);
    return ShardWrite.streamed(TABLE, ShardHostTest.rows(amount, 1), List.of(mark));
  }

  private static ShardWrite nothing() {
    return ShardWrite.streamed(TABLE, RowBatch.EMPTY, List.of());
  }

  private void warmUp(String writer, int shard) {
    Futures.await(cluster.host(writer).write(shard, nothing()));
  }

  private List<CompletableFuture<Receipt>> writeToEach(String writer, int shards) {
    List<CompletableFuture<Receipt>> answers = new ArrayList<>();
    ShardHost host = cluster.host(writer);
    host.together(
        () ->
            IntStream.range(0, shards).forEach(shard -> answers.add(host.write(shard, nothing()))));
    return answers;
  }

  private ShardStore storeOf(String node) {
    return Futures.await(cluster.host(node).awaitReadable(0, cluster.time(), PATIENCE));
  }

  private List<Long> amountsOn(String node) {
    ShardStore store = storeOf(node);
    List<Long> amounts = new ArrayList<>();
    Sight sight = Sight.at(store.readableAt(), cluster.catalog()::loadStates);
    store.scan(TABLE, TimeRange.ALL, sight, row -> amounts.add((Long) row.value(0)));
    return amounts.stream().sorted().toList();
  }
}
