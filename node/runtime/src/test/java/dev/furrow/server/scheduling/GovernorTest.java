package dev.furrow.server.scheduling;

import static dev.furrow.server.scheduling.SimulatedCluster.CAPACITY;
import static dev.furrow.server.scheduling.SimulatedCluster.MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.server.scheduling.SimulatedCluster.Callers;
import dev.furrow.server.scheduling.SimulatedCluster.Node;
import dev.furrow.server.scheduling.SimulatedCluster.Tally;
import dev.furrow.store.pacing.Allowance;
import dev.furrow.testing.KnownBug;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Governors, doors and windows together, in a {@link SimulatedCluster}. */
class GovernorTest {
  private static final double USUAL = 0.6 * CAPACITY;

  @ParameterizedTest
  @CsvSource({"1, 2, 1", "60, 2, 2", "1, 1.5, 3", "60, 1.5, 4"})
  void overloadIsRefusedPromptlyAndIsForgottenOnceItEnds(int teams, double times, long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed);
    Callers all = cluster.add("team", teams, times * CAPACITY);

    cluster.run(ofMillis(600));
    Tally onset = all.takeTally();
    assertThat(onset.refused).isPositive();
    assertThat(onset.late()).isLessThan(0.1);
    cluster.run(ofSeconds(4));
    Tally during = all.takeTally();
    assertThat(during.answered()).isGreaterThan(4 * CAPACITY * 9 / 10);
    assertThat(during.p99Millis()).isLessThan(25);

    all.rate = USUAL;
    cluster.run(ofMillis(100));
    all.takeTally();
    cluster.run(ofSeconds(2));
    Tally after = all.takeTally();
    assertThat(after.refused).isZero();
    assertThat(after.p99Millis()).isLessThan(5);
  }

  /** Other threads take the core at each of the streams' beats. */
  @Test
  void anOverloadThatIsKnownEarnsNoPatienceWithEachStall() {
    SimulatedCluster cluster = new SimulatedCluster(3);
    Callers all = cluster.add("team", 60, 1.5 * CAPACITY);
    cluster.run(ofSeconds(1));
    all.takeTally();

    for (int beat = 0; beat < 30; beat++) {
      cluster.nodes.forEach(node -> node.crowdedUntil = cluster.now + 4 * MS);
      cluster.run(ofMillis(64));
    }

    assertThat(all.takeTally().p99Millis()).isLessThan(12);
  }

  /** A pause falls into some team's turn, which then seems to have had far more than all others. */
  @Test
  void pausesDuringAnOverloadDelayOnlyTheRequestsThatMeetThem() {
    SimulatedCluster cluster = new SimulatedCluster(10);
    Callers all = cluster.add("team", 60, 1.5 * CAPACITY);
    cluster.run(ofSeconds(1));

    for (int pause = 0; pause < 5; pause++) {
      cluster.nodes.forEach(node -> node.pausedUntil = cluster.now + 100 * MS);
      cluster.run(ofMillis(400));
      all.takeTally();
      cluster.run(ofMillis(300));
      assertThat(all.takeTally().p99Millis()).isLessThan(25);
    }
  }

  /** Its doors can't see how many come, or not at first, so they bear it for two seconds. */
  @ParameterizedTest
  @CsvSource({"1.2, 1000000", "1.2, 500", "1.5, 500", "1.5, 2000", "3, 500", "3, 2000"})
  void aMildOrHiddenOverloadIsShedAndLeavesNoPenalty(double times, int connections) {
    SimulatedCluster cluster = new SimulatedCluster(21);
    Callers all = cluster.add("team", 60, USUAL);
    all.connections = connections;
    cluster.run(ofSeconds(1));

    all.rate = times * CAPACITY;
    cluster.runWithStalls(ofSeconds(4));
    all.takeTally();
    cluster.run(ofSeconds(2));
    Tally during = all.takeTally();
    assertThat(during.answered()).isGreaterThan(2 * CAPACITY * 8 / 10);
    assertThat(during.p99Millis()).isLessThan(25);

    all.rate = 0.8 * CAPACITY;
    cluster.runWithStalls(ofSeconds(1));
    all.takeTally();
    cluster.runWithStalls(ofSeconds(4));
    assertThat(all.takeTally().missed()).isZero();
  }

  /** As when one of three machines is lost, and the others' hosts stop their cores now and then. */
  @ParameterizedTest
  @ValueSource(ints = {500, 2_000, 1_000_000})
  void halfAsManyRequestsAgainCostNoMissWhileThereIsRoomForThem(int connections) {
    SimulatedCluster cluster = new SimulatedCluster(22);
    Callers all = cluster.add("team", 60, 0.55 * CAPACITY);
    all.connections = connections;
    cluster.runWithStalls(ofSeconds(2));

    all.rate *= 1.5;
    cluster.nodes.forEach(node -> node.pausedUntil = cluster.now + 150 * MS);
    cluster.runWithStalls(ofSeconds(10));

    assertThat(all.takeTally().missed()).isZero();
  }

  @Test
  void aClusterThatIsAlmostFullRefusesLittleWhenStallsComeFasterThanItRecovers() {
    Tally tally = almostFullWithFrequentStalls();

    assertThat(tally.missed()).isLessThan(tally.answered() / 10);
  }

  @Test
  @KnownBug(failsWith = "answers that took over 25 ms")
  void aClusterThatIsAlmostFullStaysPromptWhenStallsComeFasterThanItRecovers() {
    assertThat(almostFullWithFrequentStalls().late())
        .as("answers that took over 25 ms")
        .isLessThan(0.03);
  }

  private static Tally almostFullWithFrequentStalls() {
    SimulatedCluster cluster = new SimulatedCluster(11);
    Callers all = cluster.add("team", 60, 0.92 * CAPACITY);
    for (int stall = 0; stall < 12; stall++) {
      if (stall == 4) {
        all.takeTally();
      }
      cluster.run(ofMillis(700));
      cluster.nodes.forEach(node -> node.pausedUntil = cluster.now + 40 * MS);
    }
    return all.takeTally();
  }

  @Test
  void aClusterThatIsAlmostFullAnswersWhatStallsLeaveBehind() {
    SimulatedCluster cluster = new SimulatedCluster(11);
    Callers all = cluster.add("team", 60, 0.92 * CAPACITY);

    for (int stall = 0; stall < 4; stall++) {
      cluster.run(ofMillis(1_500));
      cluster.nodes.forEach(node -> node.pausedUntil = cluster.now + 40 * MS);
    }

    assertThat(all.takeTally().missed()).isZero();
  }

  @Test
  void stallsAtOrdinaryLoadDoNotKeepAnOverloadAlive() {
    SimulatedCluster cluster = new SimulatedCluster(12);
    Callers all = cluster.add("team", 60, 1.5 * CAPACITY);
    cluster.run(ofSeconds(1));
    all.rate = 0.3 * CAPACITY;
    cluster.run(ofMillis(500));
    all.takeTally();

    for (int stall = 0; stall < 4; stall++) {
      for (int step = 0; step < 30; step++) {
        cluster.nodes.forEach(node -> node.crowdedUntil = cluster.now + 8 * MS);
        cluster.run(ofMillis(10));
      }
      cluster.run(ofMillis(700));
    }

    assertThat(all.takeTally().refused).isZero();
  }

  @Test
  void aFloodThatCannotEvenBeRefusedLeavesOtherTeamsTheirTurns() {
    SimulatedCluster cluster = new SimulatedCluster(13);
    Callers light = cluster.add("light", 1, 0.01 * CAPACITY);
    cluster.add("flood", 1, 20 * CAPACITY);
    cluster.run(ofMillis(500));
    light.takeTally();

    cluster.run(ofSeconds(1));

    Tally tally = light.takeTally();
    assertThat(tally.refused).isZero();
    assertThat(tally.answered()).isGreaterThan(CAPACITY / 200);
    assertThat(tally.p99Millis()).isLessThan(15);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void pausesAndBurstsAtOrdinaryLoadLoseNoRequest(int teams) {
    SimulatedCluster cluster = new SimulatedCluster(teams);
    Callers all = cluster.add("team", teams, 0.7 * CAPACITY);
    Random random = new Random(teams);

    for (int trouble = 0; trouble < 30; trouble++) {
      long until = cluster.now + (trouble % 10 == 0 ? 200 : 50) * MS;
      switch (trouble % 3) {
        case 0 -> cluster.nodes.get(random.nextInt(SimulatedCluster.NODES)).pausedUntil = until;
        case 1 -> cluster.nodes.forEach(node -> node.pausedUntil = until);
        default -> all.burst(Overload.SMALL_BURST);
      }
      cluster.run(ofMillis(800));
    }

    assertThat(all.takeTally().refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_500})
  void aSlowdownRefusesNoCallerThatHasSaidThatItCanWait(int millis) {
    SimulatedCluster cluster = new SimulatedCluster(17);
    Callers all = cluster.add("team", 60, USUAL);
    all.timeout = ofSeconds(5);
    cluster.run(ofSeconds(2));

    for (int step = 0; step < millis / 10; step++) {
      cluster.nodes.forEach(node -> node.crowdedUntil = cluster.now + 8 * MS);
      cluster.run(ofMillis(10));
    }
    cluster.run(ofSeconds(4));

    assertThat(all.takeTally().refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.5, 3})
  void suchCallersAreStillRefusedPromptlyIfTheyAreTooMany(double times) {
    SimulatedCluster cluster = new SimulatedCluster(18);
    Callers all = cluster.add("team", 60, USUAL);
    all.timeout = ofSeconds(5);
    cluster.run(ofSeconds(2));

    all.rate = times * CAPACITY;
    cluster.run(ofMillis(700));
    assertThat(all.takeTally().refused).isPositive();
    cluster.run(ofSeconds(1));
    assertThat(all.takeTally().p99Millis()).isLessThan(25);
  }

  @Test
  void scoresThatWaitWithoutWorkingAreNotHeldBack() {
    SimulatedCluster cluster = new SimulatedCluster(5);
    Callers durable = cluster.add("team", 60, USUAL);
    durable.idleNanos = 80 * MS;

    cluster.run(ofSeconds(1));
    cluster.nodes.getFirst().pausedUntil = cluster.now + 50 * MS;
    cluster.run(ofSeconds(1));
    assertThat(durable.takeTally().refused).isZero();
    cluster.run(ofSeconds(1));
    assertThat(durable.takeTally().p99Millis()).isLessThan(85);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void teamsWithinTheirShareLoseNothingToThoseThatAreOverIt(int greedyTeams) {
    SimulatedCluster cluster = new SimulatedCluster(greedyTeams);
    Callers light = cluster.add("light", 50, 0.3 * CAPACITY);
    Callers greedy = cluster.add("greedy", greedyTeams, 1.5 * CAPACITY);

    cluster.run(ofSeconds(5));

    Tally ofLight = light.takeTally();
    assertThat(ofLight.refused).isZero();
    assertThat(ofLight.p99Millis()).isLessThan(15);
    assertThat(greedy.takeTally().answered()).isGreaterThan(5 * CAPACITY / 2);
  }

  /** With one thread's share it would get half of the core, and be 5 s behind after 17. */
  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void aReaderThatNeedsMostOfItsCoreStaysFreshWhileScoresGoOn(int teams) {
    SimulatedCluster cluster = new SimulatedCluster(teams);
    Callers all = cluster.add("team", teams, 0.8 * CAPACITY);
    Node reader = cluster.nodes.getFirst();
    reader.streamNeeds = 0.7;

    for (int second = 0; second < 20; second++) {
      cluster.run(ofSeconds(1));
      assertThat(reader.streamLagMillis()).isLessThan(1_500);
      Tally tally = all.takeTally();
      assertThat(tally.answered()).isGreaterThan(CAPACITY / 8);
      // The doors are overloaded one after another, and each first lets its callers wait.
      assertThat(tally.p99Millis()).as("second %d", second).isLessThan(second < 5 ? 1_000 : 25);
    }
  }

  /** Between two fetches the backlog seems to shrink, however fast it grows. */
  @Test
  void aReaderThatHearsOfItsBacklogOnlyWithEachLargeFetchCatchesUp() {
    SimulatedCluster cluster = new SimulatedCluster(15);
    cluster.add("team", 60, 0.8 * CAPACITY);
    Node reader = cluster.nodes.getFirst();
    reader.streamNeeds = 0.7;
    reader.fetchNanos = 800 * MS;
    reader.pausedUntil = 1_500 * MS;

    cluster.run(ofSeconds(9));

    assertThat(reader.streamLagMillis()).isLessThan(1_000);
  }

  /** As after a node's loss, when readers wait for shards and copies for their disks. */
  @Test
  void aStreamThatIsBehindBesideIdleCoresCostsTheLoopsNothing() {
    Governor governor = new SimulatedCluster(0).nodes.getFirst().governor;
    AtomicLong readerWaited = new AtomicLong();
    Backlog reader = new Backlog(governor, readerWaited::get, 0);
    governor.watch(() -> new Governor.Delays(0, 3_000 * MS));

    for (long now = 0; now < 3_000 * MS; now += 100 * MS) {
      readerWaited.addAndGet(10 * MS);
      reader.note(10_000, 300_000 + now / MS, now);
      governor.noteLoop(160 * MS, 60 * MS, now);
      assertThat(governor.loopShare()).isOne();
    }
  }

  @Test
  void partitionsThatAreTakenOverCostTheLoopsNothing() {
    assertThat(leastShareBeside(30_000, 30_000, 450_000, 430_000, 410_000)).isOne();
    assertThat(leastShareBeside(30_000, 30_000, 450_000, 470_000, 490_000))
        .as("a backlog that goes on growing")
        .isLessThan(0.9);
  }

  @Test
  void aReaderThatFallsBehindTakesNoTimeFromLoopsThatLeaveItTwoCores() {
    assertThat(shareOnEightCores(5, 35)).isOne();
    assertThat(shareOnEightCores(7, 35)).as("they leave one").isLessThan(0.9);
    assertThat(shareOnEightCores(2, 70)).as("other programs take the rest").isLessThan(0.9);
  }

  private static double shareOnEightCores(int usedByLoops, int readerQueuesPercent) {
    Governor governor =
        new Governor(
            8,
            Leftovers.ofCores(8, new Allowance(), new Allowance()),
            Leftovers.ofDisk(8, new Allowance(), new Allowance()));
    AtomicLong readerWaited = new AtomicLong();
    Backlog reader = new Backlog(governor, readerWaited::get, 0);
    for (long now = 0; now < 3_000 * MS; now += 100 * MS) {
      readerWaited.addAndGet(readerQueuesPercent * MS);
      reader.note(25_000, 500_000 + 50 * now / MS, now);
      governor.noteLoop(100 * MS * usedByLoops, 50 * MS * usedByLoops, now);
    }
    return governor.loopShare();
  }

  @Test
  void aShortBacklogThatSwingsWithEachFetchCostsTheLoopsNothing() {
    assertThat(leastShareBeside(5_000, 5_000, 30_000, 60_000, 5_000, 30_000, 5_000)).isOne();
  }

  /**
   * @param backlogs as a reader hears every 400 ms, which reads 150,000 records a second and queues
   *     for a core a third of its time
   */
  private static double leastShareBeside(long... backlogs) {
    Governor governor = new SimulatedCluster(0).nodes.getFirst().governor;
    AtomicLong readerWaited = new AtomicLong();
    Backlog reader = new Backlog(governor, readerWaited::get, 0);
    double least = 1;
    long now = 0;
    for (long left : backlogs) {
      now += 400 * MS;
      readerWaited.addAndGet(133 * MS);
      reader.note(60_000, left, now);
      for (long at = now; at < now + 400 * MS; at += 100 * MS) {
        governor.noteLoop(200 * MS, 100 * MS, at);
        least = Math.min(least, governor.loopShare());
      }
    }
    return least;
  }

  @Test
  void theLoopsHaveTheirTimeBackHalfASecondAfterAStreamHasCaughtUp() {
    Governor governor = new SimulatedCluster(0).nodes.getFirst().governor;
    AtomicLong readerWaited = new AtomicLong();
    Backlog reader = new Backlog(governor, readerWaited::get, 0);
    long now = 0;
    for (; now < 3_000 * MS; now += 100 * MS) {
      readerWaited.addAndGet(50 * MS);
      reader.note(10_000, 100_000 + 50 * now / MS, now);
      governor.noteLoop(50 * MS, 50 * MS, now);
    }
    assertThat(governor.loopShare()).isEqualTo(Governor.LEAST_SHARE);

    for (int review = 0; review < 5; review++, now += 100 * MS) {
      reader.note(1_000, 0, now);
      governor.noteLoop(50 * MS, 50 * MS, now);
    }

    assertThat(governor.loopShare()).isOne();
  }

  /** With one thread's share of its core, it would fall further behind for good. */
  @Test
  void aStreamThatIsFarBehindStillComesFirstIfItCanCatchUp() {
    SimulatedCluster cluster = new SimulatedCluster(20);
    Callers all = cluster.add("team", 60, 0);
    Node reader = cluster.nodes.getFirst();
    reader.streamNeeds = 0.6;
    reader.pausedUntil = 20_000 * MS;
    cluster.run(ofSeconds(20));

    all.rate = CAPACITY;
    cluster.run(ofSeconds(10));

    assertThat(reader.streamLagMillis()).isLessThan(19_500);
  }

  @Test
  void aNodeIsCrowdedOnlyIfItsLoopsStarveWhileItUsesLittle() {
    assertThat(crowdingAt(10, 90, 34)).isPositive();
    assertThat(crowdingAt(10, 90, 100)).as("its own threads take the core").isZero();
    assertThat(crowdingAt(30, 65, 54)).as("it has been given much to do").isZero();
    assertThat(crowdingAt(30, 10, 34)).as("it has little to do").isZero();
  }

  private static Duration crowdingAt(int ranPercent, int waitedPercent, int usedPercent) {
    Governor governor = new SimulatedCluster(0).nodes.getFirst().governor;
    AtomicLong used = new AtomicLong();
    Crowding crowding = new Crowding(governor, used::get, 0);
    for (long now = 100 * MS; now <= 500 * MS; now += 100 * MS) {
      used.addAndGet(usedPercent * MS);
      governor.noteLoop(ranPercent * MS, waitedPercent * MS, now);
    }
    return crowding.reading(500 * MS);
  }

  /** In a JVM of its own, since real loops report to that governor. */
  @Test
  void theProcessesOwnGovernorGoesOnCuttingWhileAStreamLosesGround() throws Exception {
    Process jvm =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                GovernorTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  static void main() {
    Governor governor = Governor.OF_PROCESS;
    Backlog reader = new Backlog(governor, 0);
    for (long now = 0; now < 2_000 * MS; now += 100 * MS) {
      governor.noteStream(reader, 1_000 * MS, 0.5, 2, now);
      governor.noteLoop(50 * MS, 50 * MS, now);
    }
    assertThat(governor.loopShare()).isEqualTo(Governor.LEAST_SHARE);
  }

  /** Each loop's part is no more than a burst, and few can join it while the node is full. */
  @Test
  void aFloodThatIsSpreadOverManyLoopsIsShed() {
    Governor governor = new SimulatedCluster(0).nodes.getFirst().governor;
    List<Door> doors = Stream.generate(() -> new Door(governor, 0)).limit(32).toList();
    Account team = new Accounts(new SimpleMeterRegistry()).ofTeam("cards");
    int shed = 0;

    for (long now = 0; now < 3_000 * MS; now += 100 * MS) {
      for (Door door : doors) {
        while (door.queue.length() < 180) {
          door.queue.add(Ticket.forRead(team, now + Ticket.FOREVER.toNanos()), () -> {}, now);
        }
        shed += door.poll(now).ticket().wasShed() ? 1 : 0;
      }
    }

    assertThat(shed).isPositive();
  }

  @Test
  void aLoopThatFallsBehindRefusesNothingWhileOthersAreInReserve() {
    Door door = new Door(new SimulatedCluster(0).nodes.getFirst().governor, 0);
    Account team = new Accounts(new SimpleMeterRegistry()).ofTeam("cards");

    for (long now = 0; now < 600 * MS; now += MS / 5) {
      if (now % Governor.REVIEW_NANOS == 0) {
        door.report(new CoreTimes(80 * MS, 20 * MS), true, now);
      }
      long deadline = System.nanoTime() + Ticket.FOREVER.toNanos();
      door.queue.add(Ticket.forRead(team, deadline), () -> {}, now);
      if (now % MS == 0 && door.poll(now) instanceof FairQueue.Job job) {
        assertThat(job.ticket().wasShed()).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.6})
  void backgroundWorkGetsMostOfWhatScoresLeaveAndDelaysThemLittle(double load) {
    SimulatedCluster cluster = new SimulatedCluster(8);
    Callers all = cluster.add("team", 60, load * CAPACITY);
    cluster.run(ofSeconds(1));
    cluster.nodes.forEach(node -> node.bulk.hasWork = true);

    cluster.run(ofSeconds(5));

    Tally tally = all.takeTally();
    assertThat(tally.refused).isZero();
    assertThat(tally.p99Millis()).isLessThan(15);
    assertThat(cluster.nodes.getFirst().bulk.ran / 5e9).isGreaterThan((1 - load) / 2);
  }

  @Test
  void underOverloadUpkeepKeepsItsShareAndBulkWorkASmallerOne() {
    SimulatedCluster cluster = new SimulatedCluster(9);
    Callers all = cluster.add("team", 60, 1.5 * CAPACITY);
    cluster.run(ofSeconds(1));
    cluster.nodes.forEach(node -> node.upkeep.hasWork = node.bulk.hasWork = true);
    cluster.run(ofMillis(200));
    cluster.nodes.forEach(node -> node.upkeep.ran = node.bulk.ran = 0);
    all.takeTally();

    cluster.run(ofSeconds(3));

    assertThat(all.takeTally().answered()).isGreaterThan(3 * CAPACITY * 7 / 10);
    assertThat(cluster.nodes.getFirst().upkeep.ran / 3e9).isBetween(0.12, 0.14);
    assertThat(cluster.nodes.getFirst().bulk.ran / 3e9).isBetween(0.06, 0.07);
  }

  @Test
  void aFullLoopBesideIdleCoresHoldsNoBackgroundWorkBack() {
    Allowance bulk = new Allowance();
    Governor governor =
        new Governor(
            4,
            Leftovers.ofCores(4, new Allowance(), bulk),
            Leftovers.ofDisk(4, new Allowance(), new Allowance()));
    Door door = new Door(governor, 0);
    Ticket ticket = Ticket.CLUSTER;

    long now = 0;
    for (int review = 0; review < 30; review++) {
      for (int job = 0; job < 20; job++) {
        door.queue.add(ticket, () -> {}, now);
        now += 5 * MS;
        assertThat(door.poll(now)).isNotNull();
      }
      var _ = bulk.charge(100 * MS, now - 100 * MS, now);
      door.report(new CoreTimes(90 * MS, MS), true, now);
    }

    assertThat(bulk.charge(MS, now - MS, now)).isLessThanOrEqualTo(now);
  }

  @Test
  void aLoneLongScoreOnACalmNodeIsNotHeldBack() {
    SimulatedCluster cluster = new SimulatedCluster(14);
    cluster.add("team", 60, 0.1 * CAPACITY);
    cluster.run(ofSeconds(1));
    SimulatedCluster.Worker slow = cluster.nodes.getFirst().bulk;

    slow.hasWork = true;
    cluster.run(ofMillis(30));

    assertThat(slow.ran).isGreaterThan(20 * MS);
  }

  @Test
  void aStreamThatCannotBeSavedIsGivenUp() {
    SimulatedCluster cluster = new SimulatedCluster(6);
    Callers all = cluster.add("team", 60, 0.3 * CAPACITY);
    cluster.nodes.getFirst().streamNeeds = 3;

    cluster.run(ofSeconds(10));
    all.takeTally();
    cluster.run(ofSeconds(2));

    assertThat(all.takeTally().refused).isZero();
  }

  @Test
  void writesGoFirstOnlyWhileTheNodeIsBothStarvedAndBehindTheRegistry() {
    Governor governor = new SimulatedCluster(0).nodes.getFirst().governor;
    governor.noteLoop(MS, 9 * MS, 0);
    assertThat(governor.loopShare()).isOne();

    governor.watch(() -> new Governor.Delays(1_000 * MS, 0));
    governor.noteLoop(MS, MS, 100 * MS);
    assertThat(governor.loopShare()).isOne();
    governor.noteLoop(MS, 9 * MS, 200 * MS);
    assertThat(governor.loopShare()).isLessThan(Governor.LEAST_SHARE);

    governor.noteLoop(MS, MS, 2_000 * MS);
    assertThat(governor.loopShare()).isOne();
  }

  @Test
  void aStarvedNodeHoldsReadsBrieflyAndRefusesNoCallerThatWaits() {
    SimulatedCluster cluster = new SimulatedCluster(7);
    Callers all = cluster.add("team", 1, 0);
    for (Node node : cluster.nodes) {
      node.governor.watch(() -> new Governor.Delays(1_000 * MS, 0));
    }
    all.burst(400);
    int answered = 0;

    for (int round = 0; round < 1_000; round++) {
      cluster.nodes.forEach(node -> node.governor.noteLoop(0, 1_000 * MS, cluster.now));
      cluster.run(ofMillis(10));
      Tally tally = all.takeTally();
      assertThat(tally.refused).isZero();
      assertThat(tally.latencies.longStream()).allMatch(nanos -> nanos < 1_000 * MS);
      answered += tally.answered();
      all.burst(tally.answered());
    }

    assertThat(answered).isBetween(1_000, 10 * CAPACITY / 4);
  }
}
