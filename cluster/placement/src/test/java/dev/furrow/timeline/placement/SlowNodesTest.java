package dev.furrow.timeline.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.ShardReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The real roster and windows in simulated time, with nodes whose waits are drawn from a seed. */
class SlowNodesTest {
  private static final int SECOND = 1_000;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("furrow.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStarvedNodeIsFoundInAboutASecondAndClearedOnceItIsWell(int seed) {
    for (int usualMillis : List.of(20, 150)) {
      Cluster cluster = new Cluster(seed);
      Node starved = cluster.any();
      starved.wakesLate = () -> usualMillis * (0.5 + cluster.random.nextDouble());
      cluster.run(1_600);
      assertThat(cluster.roster.slowNodes()).containsOnlyKeys(starved.name);

      cluster.run(30 * SECOND);
      starved.wakesLate = cluster::calm;
      cluster.run(2 * SECOND);
      assertThat(cluster.changes).hasSize(1);
      cluster.run(2 * SECOND);
      assertThat(cluster.roster.slowNodes()).isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soIsASlowDiskOrAFrozenNode(int seed) {
    Cluster cluster = new Cluster(seed);
    Node node = cluster.any();
    long since = cluster.now;
    node.syncs = () -> (double) ((cluster.now - since) % SECOND);
    cluster.run(1_300);
    assertThat(cluster.roster.slowNodes()).isEqualTo(Map.of(node.name, Symptom.SYNCS));

    Cluster other = new Cluster(seed);
    Node frozen = other.any();
    frozen.pause(60 * SECOND);
    other.run(1_700);
    assertThat(other.roster.slowNodes()).isEqualTo(Map.of(frozen.name, Symptom.SILENCE));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void briefPausesOfOneNodeAndLongOnesOfAllAreNotHeldAgainstAny(int seed) {
    Cluster cluster = new Cluster(seed);
    Node pausing = cluster.any();
    for (int i = 0; i < 100; i++) {
      pausing.pause(i % 10 == 0 ? 400 : 50);
      cluster.run(i % 10 == 0 ? SECOND : 200);
    }
    for (int i = 0; i < 10; i++) {
      int length = cluster.random.nextInt(3 * SECOND);
      cluster.nodes.forEach(node -> node.pause(length + cluster.random.nextInt(100)));
      cluster.run(length + 2 * SECOND);
    }
    assertThat(cluster.changes).isEmpty();
  }

  /** A thread that wakes there either gets a core at once, or waits for many others. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aBusyMachineConvictsNobody(int seed) {
    Cluster cluster = new Cluster(seed);
    Random random = cluster.random;
    for (int phase = 0; phase < 30; phase++) {
      double queued = random.nextDouble();
      double mean = 50 * random.nextDouble();
      double syncs = random.nextInt(4) == 0 ? 500 * random.nextDouble() : 1;
      for (Node node : cluster.nodes) {
        node.wakesLate = () -> random.nextDouble() < queued ? mean * random.nextExponential() : 0.1;
        node.syncs = () -> syncs * random.nextDouble();
      }
      cluster.run(random.nextInt(5 * SECOND));
    }
    assertThat(cluster.changes).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theSlowAndTheDeadTogetherStayAMinority(int seed) {
    Cluster cluster = new Cluster(seed);
    int minority = (cluster.nodes.size() - 1) / 2;
    cluster.nodes.subList(0, minority).forEach(node -> node.wakesLate = () -> 50);
    cluster.run(3 * SECOND);
    assertThat(cluster.roster.slowNodes()).hasSize(minority);

    Node oneMore = cluster.nodes.getLast();
    if (seed % 2 == 0) {
      oneMore.pause(60 * SECOND);
    } else {
      oneMore.syncs = () -> SECOND;
    }
    cluster.run(4 * SECOND);
    assertThat(cluster.roster.slowNodes().keySet()).allMatch(cluster.roster::isDead);
    assertThat(cluster.changes).allMatch(slow -> slow.size() <= minority);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aVerdictDoesNotPassToTheNodeThatGotTheRequests(int seed) {
    Cluster cluster = new Cluster(seed);
    List<Node> first = cluster.nodes.subList(0, (cluster.nodes.size() - 1) / 2);
    Node busy = cluster.nodes.getLast();
    first.forEach(node -> node.wakesLate = () -> 50);
    cluster.run(2 * SECOND);

    first.forEach(node -> node.wakesLate = cluster::calm);
    busy.wakesLate = () -> first.stream().anyMatch(n -> cluster.roster.isSlow(n.name)) ? 50 : 0.1;
    cluster.run(10 * SECOND);

    assertThat(cluster.changes).noneMatch(slow -> slow.contains(busy.name));
    assertThat(cluster.roster.slowNodes()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNodeThatDoesAColdOnesWorkIsJudgedOnlyByWhatRequestsDoNotCause(int seed) {
    Cluster cluster = new Cluster(seed);
    List<Node> cold = cluster.nodes.subList(0, (cluster.nodes.size() - 1) / 2);
    Node busy = cluster.nodes.getLast();
    cold.forEach(node -> node.isCold = seed % 4 < 2);
    cold.forEach(node -> node.lagMillis = node.isCold ? 0 : 20 * SECOND);
    busy.wakesLate = () -> 50;
    cluster.run(10 * SECOND);
    assertThat(cluster.changes).isEmpty();

    if (seed % 2 == 0) {
      cold.forEach(node -> node.isCold = false);
      cold.forEach(node -> node.lagMillis = 0);
    } else {
      busy.syncs = () -> SECOND;
    }
    cluster.run(3 * SECOND);
    assertThat(cluster.roster.slowNodes()).containsOnlyKeys(busy.name);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNodeThatIsSlowOnlyWithWorkIsSeldomTriedUntilItRestarts(int seed) {
    Cluster cluster = new Cluster(seed);
    Node weak = cluster.any();
    weak.wakesLate = () -> cluster.roster.isSlow(weak.name) ? cluster.calm() : 30;
    cluster.run(280 * SECOND);
    assertThat(cluster.changes).filteredOn(Set::isEmpty).hasSizeBetween(10, 19);
    while (cluster.roster.isSlow(weak.name)) {
      cluster.run(100);
    }
    cluster.run(2 * SECOND);
    assertThat(cluster.roster.isSlow(weak.name)).isTrue();

    weak.process++;
    weak.wakesLate = cluster::calm;
    cluster.run(SECOND / 2);
    assertThat(cluster.roster.slowNodes()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void howeverOftenANodeHasPausedItIsSoonBack(int seed) {
    Cluster cluster = new Cluster(seed);
    Node node = cluster.any();
    for (int pause = 0; pause < 8; pause++) {
      node.pause(2 * SECOND);
      cluster.run(2 * SECOND);
      assertThat(cluster.roster.isSlow(node.name)).isTrue();
      cluster.run(17 * SECOND);
      assertThat(cluster.roster.slowNodes()).isEmpty();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theVerdictNamesWhatAilsANodeNowAndAFailedLinkAboveAll(int seed) {
    Cluster cluster = new Cluster(seed);
    Node node = cluster.any();
    node.pause(2 * SECOND);
    cluster.run(2 * SECOND);
    assertThat(cluster.roster.slowNodes()).isEqualTo(Map.of(node.name, Symptom.SILENCE));

    node.wakesLate = () -> 50;
    cluster.run(2 * SECOND);
    assertThat(cluster.roster.slowNodes()).isEqualTo(Map.of(node.name, Symptom.CPU));

    cluster.roster.blameLink(node.name);
    cluster.run(200);
    assertThat(cluster.roster.slowNodes()).isEqualTo(Map.of(node.name, Symptom.LINK));
  }

  /** Times are in milliseconds. */
  private static final class Cluster {
    final Random random;
    final Roster roster = new Roster();
    final List<Node> nodes = new ArrayList<>();
    final List<Set<String>> changes = new ArrayList<>();
    long now;

    Cluster(int seed) {
      random = new Random(seed);
      IntStream.range(0, 3 + seed / 2 % 6).forEach(i -> nodes.add(new Node("n" + i, this)));
      run(2 * SECOND + random.nextInt(SECOND));
    }

    Node any() {
      return nodes.get(random.nextInt(nodes.size()));
    }

    double calm() {
      return random.nextInt(8) == 0 ? 3 * random.nextDouble() : 0.1;
    }

    void run(int millis) {
      for (long end = now + millis; now < end; ) {
        now += 5;
        roster.advance(Duration.ofMillis(5));
        nodes.forEach(Node::step);
        if (now % 100 == 0) {
          Set<String> before = roster.slowNodes().keySet();
          roster.review(nodes.stream().map(node -> node.name).toList());
          if (!roster.slowNodes().keySet().equals(before)) {
            changes.add(roster.slowNodes().keySet());
          }
        }
      }
    }
  }

  /** One thread samples its waits and sends its heartbeats, so both are late when it is. */
  private static final class Node {
    final String name;
    final Cluster cluster;
    long process = 1;
    boolean isCold;
    long lagMillis;
    DoubleSupplier wakesLate;
    DoubleSupplier syncs = () -> 0;
    private final Map<Symptom, RecentWaits> recent =
        Map.of(Symptom.CPU, new RecentWaits(), Symptom.SYNCS, new RecentWaits());
    private double dueAt;
    private double wakesAt;
    private long beatsAt;

    Node(String name, Cluster cluster) {
      this.name = name;
      this.cluster = cluster;
      wakesLate = cluster::calm;
    }

    void pause(int millis) {
      wakesAt = Math.max(wakesAt, (double) cluster.now + millis);
    }

    void step() {
      long now = cluster.now;
      if (now < wakesAt) {
        return;
      }
      recent.get(Symptom.CPU).add(Duration.ofMillis(now), millis(wakesAt - dueAt));
      recent.get(Symptom.SYNCS).add(Duration.ofMillis(now), millis(syncs.getAsDouble()));
      dueAt = now + 20 + cluster.random.nextInt(40);
      wakesAt = dueAt + wakesLate.getAsDouble();
      if (now >= beatsAt) {
        beatsAt = now + 180;
        Map<Symptom, Wait> waits = new EnumMap<>(Symptom.class);
        recent.forEach((symptom, its) -> waits.compute(symptom, (_, _) -> its.summary()));
        waits.compute(Symptom.COLD, (_, _) -> isCold ? Wait.of(Duration.ofSeconds(1)) : null);
        var copy = new ShardReport(0, 1, 0, 0, 0, lagMillis, true, false);
        cluster.roster.heard(name, process, 0, true, List.of(copy));
        cluster.roster.heard(name, waits);
      }
    }

    private static Duration millis(double millis) {
      return Duration.ofNanos((long) (millis * 1e6));
    }
  }
}
