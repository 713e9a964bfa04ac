package dev.furrow.timeline;

import static dev.furrow.timeline.TestCluster.PATIENCE;
import static dev.furrow.timeline.TestCluster.assertNoneLeadsOnceStarted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.ClusterRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every member's machine is put back to an old copy, and a node without a seat knows better. */
class WitnessesTest {
  private static final List<String> MEMBERS = List.of("n1", "n2", "n3");

  @TempDir Path root;
  private final Map<String, Path> newest = new HashMap<>();
  private long forgottenAt;

  /**
   * Leaves all nodes stopped. The witness has seen two notes, and the members' disks have one. They
   * are from while it was down, so they don't wait for it.
   */
  private void putBack(TestCluster cluster, List<String> members, String witness)
      throws IOException {
    cluster.startAll().awaitOpenGates();
    awaitKnownToAll(cluster, witness, true);
    cluster.stop(witness);
    awaitKnownToAll(cluster, witness, false);
    cluster.node("n1").noteInTheEnd("old");
    cluster.stopAll();
    Map<String, Path> old = new HashMap<>();
    for (String member : members) {
      old.put(member, cluster.backUp(member));
    }
    cluster.startAll().awaitOpenGates();
    forgottenAt = cluster.node(witness).note("forgotten");
    cluster.stopAll();
    for (String member : members) {
      newest.put(member, cluster.backUp(member));
      cluster.restoreMachine(member, old.get(member));
    }
  }

  private static void awaitKnownToAll(TestCluster cluster, String name, boolean isUp) {
    for (TestNode node : cluster.nodes()) {
      await().atMost(PATIENCE).until(() -> node.timeline.liveNodes().contains(name) == isUp);
    }
  }

  /** Only the member that has the most takes it for leave to go on alone. */
  private static void vouchForAll(TestCluster cluster, List<String> members) throws IOException {
    for (String member : members) {
      Files.writeString(cluster.folder(member).resolve("disk-is-intact"), "these are all we have");
    }
  }

  private void assertLossIsRecorded(TestCluster cluster) {
    TestNode member = cluster.node("n1").awaitCurrent();
    assertThat(member.audit("recover_registry")).isNotEmpty();
    ClusterRecord recovered = member.timeline.catalog().cluster();
    assertThatThrownBy(() -> recovered.requireKnown(forgottenAt)).hasMessageContaining("history");
    recovered.requireKnown(member.audit("test").getFirst().time());
  }

  @Test
  void theyWaitUntilADiskWithTheWitnesssEntryReturns() throws Exception {
    try (var cluster = new TestCluster(root, 4)) {
      putBack(cluster, MEMBERS, "n4");
      TestNode witness = cluster.start("n4");
      MEMBERS.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());
      assertThat(witness.haltReason).isNotDone();
      cluster.stopAll();
      MEMBERS.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());

      for (String member : List.of("n2", "n3")) {
        cluster.stop(member);
        cluster.restore(member, newest.get(member));
        cluster.start(member);
      }
      cluster.start("n4");

      assertThat(cluster.node("n1").awaitCurrent().notes()).containsExactly("old", "forgotten");
      assertThat(cluster.node("n4").awaitCurrent().haltReason).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anOperatorsWordGoesOnWithoutThatEntryAndRecordsTheLoss(int seats) throws Exception {
    try (var cluster = new TestCluster(root, seats + 1)) {
      List<String> members = MEMBERS.subList(0, seats);
      String name = "n" + (seats + 1);
      putBack(cluster, members, name);
      TestNode witness = cluster.start(name);
      members.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());
      assertThat(witness.haltReason).isNotDone();

      vouchForAll(cluster, members);

      assertLossIsRecorded(cluster);
      assertThat(witness.haltReason).succeedsWithin(PATIENCE).asString().contains("folder away");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWitnessThatComesLateStopsTheRegistryForGood(boolean emptied) throws Exception {
    try (var cluster = new TestCluster(root, 4)) {
      putBack(cluster, MEMBERS, "n4");
      if (emptied) {
        cluster.wipe("n4");
      }
      MEMBERS.forEach(cluster::start);
      MEMBERS.forEach(member -> cluster.node(member).awaitCurrent());
      cluster.node("n1").noteInTheEnd("on the old disks");

      TestNode witness = cluster.start("n4");
      cluster.restartOnceHalted("n1", "n2", "n3");
      assertThat(witness.haltReason).isNotDone();
      cluster.stopAll();
      MEMBERS.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());

      vouchForAll(cluster, MEMBERS);
      assertLossIsRecorded(cluster);
      assertThat(cluster.node("n1").notes()).containsExactly("old", "on the old disks");
      cluster.awaitVoters("n1", "n2", "n3");
      cluster.awaitOpenGates();
      cluster.stopAll();
      MEMBERS.forEach(cluster::start);
      assertThat(cluster.node("n2").awaitCurrent().audit("recover_registry")).hasSize(1);
    }
  }

  /** Serves from the old disks until their term is past the newest disks', and stops. */
  private static void outlastTheNewest(TestCluster cluster, List<String> members) {
    for (int start = 0; start < 2; start++) {
      members.forEach(cluster::start);
      cluster.nodes().forEach(TestNode::awaitCurrent);
      awaitKnownToAll(cluster, "n" + (members.size() + 1), false);
      cluster.node("n1").noteInTheEnd("on the old disks");
      cluster.stopAll();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aWitnessThatIsFirstHeardAtALaterStartStopsItToo(int seats) throws Exception {
    try (var cluster = new TestCluster(root, seats + 1)) {
      List<String> members = MEMBERS.subList(0, seats);
      String witness = "n" + (seats + 1);
      putBack(cluster, members, witness);
      outlastTheNewest(cluster, members);

      cluster.start(witness);
      members.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());
      cluster.stopAll();
      members.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());

      vouchForAll(cluster, members);
      assertLossIsRecorded(cluster);
    }
  }

  /** Leaves all stopped, and n4 with a dispute. Returns an instant that the old disks served. */
  private long followOldDisksUntilANewerReturns(TestCluster cluster) throws IOException {
    putBack(cluster, MEMBERS, "n4");
    cluster.wipe("n4");
    Files.delete(root.resolve("identity/seen-by-n4"));
    outlastTheNewest(cluster, MEMBERS);
    cluster.startAll().awaitOpenGates();
    cluster.node("n4").noteInTheEnd("served");
    long served = cluster.node("n4").timeline.time();
    cluster.stop("n3");
    cluster.restore("n3", newest.get("n3"));
    cluster.start("n3");
    assertThat(cluster.node("n4").haltReason).succeedsWithin(PATIENCE);
    cluster.stopAll();
    for (String member : List.of("n1", "n2")) {
      cluster.restore(member, newest.get(member));
    }
    return served;
  }

  @Test
  void theNewestDisksAreRecoveredAndANodeWithADisputeThenStopsOnlyItself() throws Exception {
    try (var cluster = new TestCluster(root, 4)) {
      long served = followOldDisksUntilANewerReturns(cluster);
      MEMBERS.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());

      vouchForAll(cluster, MEMBERS);
      TestNode member = cluster.node("n1").awaitCurrent();
      assertThat(member.notes()).containsExactly("old", "forgotten");
      assertThatThrownBy(() -> member.timeline.catalog().cluster().requireKnown(served))
          .hasMessageContaining("history");
      cluster.awaitVoters("n1", "n2", "n3");

      TestNode stray = cluster.start("n4");

      await().atMost(PATIENCE).until(() -> !halted(cluster).isEmpty());
      assertThat(halted(cluster)).containsExactly(stray.name);
      member.noteInTheEnd("after");
    }
  }

  @Test
  void aRegistryThatAStrayHasStoppedGoesOnWholeOnceItsWordIsDeleted() throws Exception {
    try (var cluster = new TestCluster(root, 4)) {
      followOldDisksUntilANewerReturns(cluster);
      deleteWhatIsKeptOfOtherHistories(cluster, MEMBERS);
      MEMBERS.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());
      vouchForAll(cluster, MEMBERS);
      MEMBERS.forEach(member -> cluster.node(member).awaitCurrent());
      cluster.node("n1").noteInTheEnd("since");
      cluster.start("n4");
      cluster.restartOnceHalted("n1", "n2", "n3");
      assertNoneLeadsOnceStarted(cluster.nodes());

      cluster.stopAll();
      deleteWhatIsKeptOfOtherHistories(cluster, List.of("n1", "n2", "n3", "n4"));
      cluster.wipe("n4");

      TestNode stray = cluster.startAll().node("n4");
      assertThat(stray.notes()).containsExactly("old", "forgotten", "since");
      assertThat(stray.audit("recover_registry")).isEmpty();
    }
  }

  private void deleteWhatIsKeptOfOtherHistories(TestCluster cluster, List<String> nodes)
      throws IOException {
    for (String node : nodes) {
      Files.deleteIfExists(cluster.folder(node).resolve("disputed"));
      Files.delete(root.resolve("identity/seen-by-" + node));
    }
  }

  private static List<String> halted(TestCluster cluster) {
    return cluster.nodes().stream().filter(n -> n.haltReason.isDone()).map(n -> n.name).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"returns", "is replaced", "is vouched away"})
  void afterAStopOfAllMembersWaitForEveryNodeThatWasUp(String spare) throws Exception {
    try (var cluster = new TestCluster(root, 4)) {
      cluster.startAll().awaitOpenGates();
      awaitKnownToAll(cluster, "n4", true);
      cluster.node("n1").noteInTheEnd("kept");
      String led = cluster.leader().name;
      MEMBERS.stream().filter(name -> !name.equals(led)).forEach(cluster::stop);
      Thread.sleep(500);
      cluster.stopAll();

      MEMBERS.forEach(cluster::start);
      assertNoneLeadsOnceStarted(cluster.nodes());

      if (spare.equals("is replaced")) {
        cluster.wipe("n4");
        Files.delete(root.resolve("identity/seen-by-n4"));
      }
      boolean isVouched = spare.equals("is vouched away");
      if (isVouched) {
        // The last leader often has the longest log, and so must be the one to be elected.
        vouchForAll(cluster, MEMBERS.stream().filter(name -> !name.equals(led)).toList());
      } else {
        cluster.start("n4");
      }
      for (String name : MEMBERS) {
        TestNode member = cluster.node(name).awaitCurrent();
        assertThat(member.notes()).containsExactly("kept");
        assertThat(member.audit("recover_registry")).isEmpty();
        if (isVouched) {
          // The third member needs no word once two others work.
          await().atMost(PATIENCE).until(() -> member.audit("trust_registry_disk").size() >= 2);
        } else {
          assertThat(member.audit("trust_registry_disk")).isEmpty();
        }
      }
    }
  }

  @Test
  void theyWaitForNoneIfANodeHasStayedUp() throws Exception {
    try (var cluster = new TestCluster(root, 5)) {
      cluster.startAll().awaitVoters("n1", "n2", "n3", "n4", "n5");
      cluster.start("n6").awaitCurrent();
      cluster.awaitOpenGates();
      awaitKnownToAll(cluster, "n6", true);
      cluster.node("n1").noteInTheEnd("kept");
      cluster.filter((_, _, _) -> false);
      Stream.of("n1", "n2", "n3", "n4", "n6").forEach(cluster::stop);
      cluster.heal();

      Stream.of("n1", "n2", "n3", "n4").forEach(cluster::start);

      cluster.node("n1").awaitCurrent().noteInTheEnd("after");
      assertThat(cluster.node("n1").notes()).containsExactly("kept", "after");
    }
  }

  /** Stops the founder, and gives a copy of its disk from before two more members joined. */
  private static Path outgrowTheFounder(TestCluster cluster) throws IOException {
    cluster.startAll().stopAll();
    Path alone = cluster.backUp("n1");
    cluster.startAll();
    Stream.of("n2", "n3").forEach(cluster::start);
    cluster.awaitVoters("n1", "n2", "n3");
    cluster.awaitOpenGates();
    cluster.node("n1").noteInTheEnd("kept");
    cluster.stop("n1");
    return alone;
  }

  @Test
  void aFoundersDiskFromWhenItWasAloneServesNothingAndCatchesUp() throws Exception {
    try (var cluster = new TestCluster(root, 1)) {
      cluster.restore("n1", outgrowTheFounder(cluster));
      cluster.isolate("n1");
      TestNode founder = cluster.start("n1");
      assertNoneLeadsOnceStarted(List.of(founder));

      cluster.heal();

      cluster.awaitVoters("n1", "n2", "n3");
      assertThat(founder.awaitCurrent().notes()).containsExactly("kept");
      assertThat(cluster.nodes()).noneMatch(node -> node.haltReason.isDone());
    }
  }

  @Test
  void aDisputeOverAFounderThatWasAloneStopsNoLargerRegistry() throws Exception {
    try (var cluster = new TestCluster(root, 1)) {
      Path alone = outgrowTheFounder(cluster);
      List<String> apart = List.of("n1", "n4");
      apart.forEach(name -> cluster.start(name).awaitCurrent());
      cluster.awaitOpenGates();
      apart.forEach(cluster::stop);
      cluster.restoreMachine("n1", alone);
      cluster.filter((from, to, _) -> apart.contains(from) == apart.contains(to));
      cluster.start("n1").awaitCurrent();
      cluster.start("n4");
      cluster.restartOnceHalted("n1");

      cluster.heal();

      await().atMost(PATIENCE).until(() -> !halted(cluster).isEmpty());
      assertThat(halted(cluster)).containsExactly("n1");
      assertThat(cluster.node("n4").awaitCurrent().notes()).containsExactly("kept");
    }
  }

  @Test
  void aFoundersWholeMachineFromThenStopsNobodyElse() throws Exception {
    try (var cluster = new TestCluster(root, 1)) {
      cluster.restoreMachine("n1", outgrowTheFounder(cluster));
      cluster.isolate("n1");
      TestNode stray = cluster.start("n1").awaitCurrent();

      cluster.heal();

      assertThat(stray.haltReason).succeedsWithin(PATIENCE);
      cluster.stop("n1");
      cluster.node("n2").noteInTheEnd("after");
      assertThat(cluster.nodes()).noneMatch(node -> node.haltReason.isDone());

      cluster.stopAll();
      cluster.wipe("n1");
      Stream.of("n1", "n2", "n3").forEach(cluster::start);
      assertThat(cluster.node("n1").awaitCurrent().notes()).containsExactly("kept", "after");
      assertThat(cluster.nodes()).noneMatch(node -> node.haltReason.isDone());
    }
  }
}
