package dev.furrow.timeline.placement;

import static java.time.Duration.ofSeconds;
import static java.util.Collections.frequency;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.shards.Demand;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.core.Level;
import dev.furrow.registry.Command;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConsumersTest {
  private final Roster roster = new Roster();
  private final Set<String> behind = new HashSet<>();
  private final Set<String> restarted = new HashSet<>();
  private Catalog catalog = Catalog.EMPTY;

  @Test
  void aNodeThatReturnsGetsItsShareOnlyAfterATrial() {
    Partitions first = start(6, "a", "b", "c");
    assertThat(shares(first.owners(), "a", "b", "c")).containsExactly(2, 2, 2);

    Partitions without = after(first, "a", "b");
    assertThat(shares(without.owners(), "a", "b")).containsExactly(3, 3);
    first.owners().forEach((at, owner) -> assertThat(owner).isIn("c", without.owners().get(at)));

    behind.add("c");
    assertThat(after(without, "a", "b", "c")).isEqualTo(without);
    behind.clear();
    Partitions trying = after(without, "a", "b", "c");
    assertThat(trying.owners()).isEqualTo(without.owners());
    assertThat(trying.triedBy("c")).hasSize(2);

    Partitions even = after(trying.withTrialPassedBy("c", 1), "a", "b", "c");
    assertThat(even.ownedBy("c")).isEqualTo(trying.triedBy("c"));
    assertThat(shares(even.owners(), "a", "b", "c")).containsExactly(2, 2, 2);
    assertThat(even.trials()).isEmpty();
  }

  @Test
  void aSlowReadersPartitionsMoveOnceItLagsAndItNeedsATrialToGetAnyBack() {
    Partitions first = start(6, "a", "b", "c");
    List<String> all = List.of("a", "b", "c");
    roster.presumeSlow("c", Symptom.CPU);
    roster.review(all);
    assertThat(assign(first)).as("while its streams keep up").isEqualTo(first);
    roster.heard("c", Map.of(Symptom.STREAMS, Wait.of(ofSeconds(2))));
    roster.review(all);
    Partitions without = after(first, "a", "b", "c");
    assertThat(shares(without.owners(), "a", "b")).containsExactly(3, 3);
    assertThat(after(without, "a", "b", "c").trials()).isEmpty();

    roster.review(all);
    Partitions trying = after(without, "a", "b", "c");
    assertThat(trying.owners()).isEqualTo(without.owners());
    assertThat(trying.triedBy("c")).hasSize(2);
  }

  @Test
  void aDeadReadersPartitionGoesToAnotherReaderAndNotToAnIdleNode() {
    Partitions next = after(start(2, "a", "b", "c", "d"), "b", "c", "d");

    assertThat(next.ownedBy("b")).hasSize(2);
    assertThat(next.trials().values()).containsExactly("c");
  }

  @Test
  void aLoneReaderHasASpareWhichIsForgottenWhenItDies() {
    Partitions trying = after(start(1, "a", "b", "c"), "a", "b", "c");
    Partitions covered = after(trying.withTrialPassedBy("b", 1), "a", "b", "c");
    assertThat(covered.ownedBy("a")).hasSize(1);
    assertThat(covered.proven()).containsOnlyKeys("a", "b");
    assertThat(covered.trials()).isEmpty();

    Partitions uncovered = after(covered, "a", "c");
    assertThat(uncovered.proven()).containsOnlyKeys("a");
    Partitions again = after(uncovered.withTrialPassedBy("c", 1), "a", "b", "c");
    assertThat(after(again, "b", "c").ownedBy("c")).hasSize(1);
  }

  @Test
  void aDrainingReaderKeepsItsPartitionsUntilAnotherNodeIsProven() {
    Partitions first = start(2, "a");
    join("b");
    catalog = catalog.with(List.of(new Change.PutNode(catalog.node("a").withDraining(true))));

    Partitions trying = after(first, "a", "b");
    assertThat(trying.owners()).isEqualTo(first.owners());
    assertThat(after(trying.withTrialPassedBy("b", 1), "a", "b").ownedBy("b")).hasSize(2);
  }

  @Test
  void aReaderThatRestartsUnnoticedLosesItsPartitionsUnlessAllDid() {
    Partitions first = start(6, "a", "b", "c");

    restarted.add("c");
    Partitions next = after(first, "a", "b", "c");
    assertThat(shares(next.owners(), "a", "b", "c")).containsExactly(3, 3, 0);
    assertThat(next.triedBy("c")).hasSize(2);

    restarted.addAll(List.of("a", "b"));
    assertThat(after(first, "a", "b", "c").owners()).isEqualTo(first.owners());
  }

  @Test
  void aReaderThatCannotReachTheBrokersLosesItsPartitionsUnlessNoneCan() {
    Partitions first = start(2, "a", "b", "c", "d");

    Partitions oneCut = after(first.withReach("a", false, 1), "a", "b", "c", "d");
    assertThat(oneCut.ownedBy("b")).hasSize(2);
    assertThat(oneCut.trials().values()).containsExactly("c");

    Partitions allCut =
        after(oneCut.withReach("b", false, 2).withReach("c", false, 3), "a", "b", "c", "d");
    assertThat(allCut.owners()).isEqualTo(oneCut.owners());
    assertThat(allCut.trials().values()).containsExactly("d");
    assertThat(after(allCut.withTrialPassedBy("d", 1), "a", "b", "c", "d").ownedBy("d")).hasSize(2);
  }

  @Test
  void aTopicHasAsManyReadersAsItsLoadNeeds() {
    String[] all = {"a", "b", "c", "d", "e", "f"};
    Partitions wide = start(12, all);
    assertThat(after(wide.withLoad("a", 1, Level.NEWEST), all).owners()).isEqualTo(wide.owners());
    assertThat(after(loaded(wide, 12), all).owners()).isEqualTo(wide.owners());

    Partitions narrow = after(loaded(wide, 5), all);
    assertThat(shares(narrow.owners(), all)).containsExactlyInAnyOrder(6, 6, 0, 0, 0, 0);
    assertThat(shares(after(loaded(narrow, 30), all).owners(), all))
        .containsExactlyInAnyOrder(4, 4, 4, 0, 0, 0);
    String reader = narrow.owners().values().iterator().next();
    assertThat(
            shares(
                after(narrow.withLoad(reader, Demand.SATURATED, Level.NEWEST), all).owners(), all))
        .containsOnly(2);

    String[] rest = Stream.of(all).filter(name -> !name.equals(reader)).toArray(String[]::new);
    assertThat(shares(after(narrow, rest).owners(), rest)).containsExactlyInAnyOrder(6, 6, 0, 0, 0);
  }

  @Test
  void aLargeClusterStartsATopicOnEightNodesAndDoublesThemForEachSurge() {
    String[] all = IntStream.range(0, 40).mapToObj(i -> "n" + i).toArray(String[]::new);
    Partitions topic = start(160, all);
    assertThat(Set.copyOf(topic.owners().values())).hasSize(8);

    for (int readers : List.of(16, 32, 40)) {
      // Every reader says so, and that still counts once.
      topic = after(loaded(topic, Demand.SATURATED), all);
      for (String tried : Set.copyOf(topic.trials().values())) {
        topic = topic.withTrialPassedBy(tried, 1);
      }
      topic = after(topic, all);
      assertThat(Set.copyOf(topic.owners().values())).hasSize(readers);
    }
  }

  @Test
  void aQuietTopicWithManyPartitionsAndShardsKeepsEnoughReadersForItsMarks() {
    IntStream.range(0, 1_000)
        .forEach(
            shard ->
                catalog =
                    catalog.with(List.of(new Change.PutPlacement(ShardPlacement.unplaced(shard)))));
    String[] all = IntStream.range(0, 40).mapToObj(i -> "n" + i).toArray(String[]::new);

    Partitions quiet = after(loaded(start(800, all), 1), all);

    assertThat(Set.copyOf(quiet.owners().values())).hasSize(20);
  }

  @Test
  void aChangeFeedHasOneReaderThroughGrowthAndADeath() {
    var cluster = new PlacedCluster(4, 3, 4);
    cluster.defineTopic(
        6,
        """
        format: debezium, table: public.s, connector: {topic.prefix: db, heartbeat.interval.ms: 1000, \
        heartbeat.action.query: 'SELECT furrow.heartbeat()', notification.enabled.channels: sink, \
        exactly.once.support: required, producer.override.transactional.id: furrow, \
        notification.sink.topic.name: notes, skipped.operations: none, decimal.handling.mode: string, \
        event.converting.failure.handling.mode: fail, value.converter.replace.null.with.default: false, \
        value.converter: org.apache.kafka.connect.json.JsonConverter}""");
    Supplier<Partitions> topic = () -> cluster.catalog().partitions().iterator().next();
    cluster.afterEachChange =
        () -> assertThat(Set.copyOf(topic.get().owners().values())).hasSizeLessThan(2);
    cluster.run(ofSeconds(2));
    cluster.apply(new Command.ReportPartitions(topic.get().tableId(), 9));
    cluster.run(ofSeconds(2));
    String first = requireNonNull(topic.get().owners().get(0));
    assertThat(topic.get().ownedBy(first)).hasSize(9);

    cluster.kill(first);
    cluster.run(ofSeconds(5));
    assertThat(topic.get().owners()).hasSize(9).doesNotContainValue(first);
  }

  @Test
  void theAssignmentSettlesWhateverHasHappened() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      String[] nodes =
          Stream.of("a", "b", "c", "d", "e").limit(random.nextInt(2, 6)).toArray(String[]::new);
      Partitions topic = start(random.nextInt(1, 25), nodes);
      for (int step = 1; step <= 30; step++) {
        String node = nodes[random.nextInt(nodes.length)];
        Partitions disturbed =
            switch (random.nextInt(5)) {
              case 0 -> topic.withReach(node, false, step);
              case 1 -> topic.withReach(node, true, step);
              case 2 -> topic.withTrialPassedBy(node, 1);
              case 3 -> loaded(topic, random.nextInt(1, 60));
              default -> topic.keeping(other -> !other.equals(node));
            };
        topic = after(disturbed, nodes);
      }
    }
  }

  private static Partitions loaded(Partitions topic, int percentEach) {
    Partitions told = topic;
    for (String owner : topic.owners().values()) {
      told = told.withLoad(owner, percentEach, Level.NEWEST);
    }
    return told;
  }

  private Partitions start(int partitions, String... nodes) {
    Stream.of(nodes).forEach(this::join);
    return after(Partitions.unowned(16, partitions, Level.NEWEST), nodes);
  }

  private void join(String name) {
    catalog = catalog.with(List.of(new Change.PutNode(new NodeRecord(name, "h", 1, "", false))));
  }

  /** The assignment, which must have settled, once only these nodes have been up for a while. */
  private Partitions after(Partitions topic, String... up) {
    for (int second = 0; second < 10; second++) {
      roster.advance(ofSeconds(1));
      Stream.of(up)
          .forEach(
              name -> roster.heard(name, restarted.contains(name) ? 2 : 1, 0, true, List.of()));
    }
    Partitions settled = assign(assign(topic));
    assertThat(assign(settled)).isEqualTo(settled);
    return settled;
  }

  private Partitions assign(Partitions topic) {
    return new Consumers(catalog, roster, name -> !behind.contains(name)).assign(topic);
  }

  private static List<Integer> shares(Map<Integer, String> owners, String... nodes) {
    return Stream.of(nodes).map(name -> frequency(owners.values(), name)).toList();
  }
}
