package dev.furrow.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.timeline.recovery.Voter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One member of three is down, and a second restarts. */
class SecondRestartTest {
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, 3).startAll();
    cluster.awaitVoters("n1", "n2", "n3");
    cluster.awaitOpenGates();
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void theTwoCarryOnAfterPlannedStopsOfTheLeaderAndTheFollower() {
    cluster.stop("n3");
    for (boolean leads : new boolean[] {true, false}) {
      cluster.node("n1").noteInTheEnd("before " + leads);
      TestNode leader = cluster.leader();
      String name = (leads ? leader : cluster.nodesBut(leader).getFirst()).name;

      stopAsPlanned(name);

      assertThat(cluster.start(name).awaitCurrent().notes()).contains("before " + leads);
    }
  }

  @Test
  void aLeaderTakesLeaveOfTheMemberThatIsUpAndNotOfOneThatJustWentDown() {
    TestNode leader = cluster.leader();
    leader.noteInTheEnd("with all three");
    cluster.stop(
        Voter.nodesOf(leader.timeline.voters()).stream()
            .filter(name -> !name.equals(leader.name))
            .findFirst()
            .orElseThrow());

    stopAsPlanned(leader.name);

    assertThat(cluster.start(leader.name).awaitCurrent().notes()).contains("with all three");
  }

  @Test
  void aPlannedStopVouchesForNoOlderDisk() throws IOException {
    cluster.stop("n2");
    Path older = cluster.backUp("n2");
    cluster.start("n2").awaitCurrent();
    cluster.awaitOpenGates();
    cluster.stop("n3");
    cluster.node("n1").noteInTheEnd("without n3");

    stopAsPlanned("n2");
    cluster.restoreMachine("n2", older);
    cluster.start("n2");

    TestCluster.assertNoneLeadsOnceStarted(List.of(cluster.node("n2")));
    assertThat(cluster.node("n2").isCurrent()).isFalse();
  }

  /** To n1 and n2 this looks like a crash of n2 on an intact disk, so that has to wait too. */
  @Test
  void whatTwoCommittedWithoutTheThirdOutlastsAMachineThatIsPutBackToItsPlannedStop()
      throws IOException {
    String keeper = cluster.leader().name;
    List<String> others =
        cluster.nodesBut(cluster.leader()).stream().map(node -> node.name).toList();
    String second = others.getFirst();
    stopAsPlanned(second);
    Path older = cluster.backUp(second);
    cluster.start(second).awaitCurrent();
    cluster.awaitOpenGates();
    cluster.isolate(keeper);
    cluster.node(second).noteInTheEnd("without the keeper");
    others.forEach(cluster::stop);
    cluster.heal();

    cluster.restoreMachine(second, older);
    cluster.start(second);

    TestCluster.assertNever("a registry", cluster.node(second)::isCurrent);
    cluster.start(others.getLast());
    assertThat(cluster.node(second).awaitCurrent().notes()).contains("without the keeper");
  }

  private void stopAsPlanned(String name) {
    cluster.node(name).timeline.takeLeave();
    cluster.stop(name);
  }
}
