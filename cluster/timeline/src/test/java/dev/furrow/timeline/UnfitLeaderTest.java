package dev.furrow.timeline;

import static dev.furrow.timeline.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.net.MessageType;
import dev.furrow.timeline.leader.RegistryReplica;
import dev.furrow.timeline.placement.Symptom;
import dev.furrow.timeline.recovery.Voter;
import dev.furrow.timeline.threads.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Leaders that are up, and can't do their job or misjudge who else is. */
class UnfitLeaderTest {
  @TempDir Path root;

  @Test
  void aLeaderWhoseRegistryThreadHangsGivesWay() throws Exception {
    try (var cluster = new TestCluster(root, 3).startAll()) {
      cluster.awaitOpenGates();
      TestNode hung = cluster.leader();
      var replica =
          (RegistryReplica) assertThat(hung.timeline).extracting("member.replica").actual();
      Loop thread = (Loop) assertThat(replica).extracting("loop").actual();
      CompletableFuture<Void> release = new CompletableFuture<>();
      try {
        thread.execute(release::join);
        await("another leader")
            .atMost(PATIENCE)
            .until(() -> cluster.nodesBut(hung).stream().anyMatch(one -> one.timeline.isLeader()));
        cluster.nodesBut(hung).getFirst().noteInTheEnd("without it");
        await().atMost(PATIENCE).until(() -> !hung.timeline.isLeader() && hung.isCurrent());
      } finally {
        release.complete(null);
      }
      cluster.awaitOpenGates();
    }
  }

  @Test
  void aSlowLeaderIsReplacedAndEveryNodeKnowsUntilItIsWell() throws Exception {
    try (var cluster = new TestCluster(root, 3).startAll()) {
      cluster.awaitOpenGates();
      TestNode slow = cluster.leader();
      AtomicReference<Duration> syncs = new AtomicReference<>(Duration.ofMinutes(1));
      slow.timeline.watch(Symptom.SYNCS, syncs::get);

      await().atMost(PATIENCE).until(() -> !slow.timeline.isLeader());
      for (TestNode node : List.of(slow, cluster.nodesBut(slow).getFirst())) {
        await().atMost(PATIENCE).until(() -> node.timeline.slowNodes().containsKey(slow.name));
      }
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  slow.timeline.catalog().placements().stream()
                      .noneMatch(shard -> slow.name.equals(shard.primary())));

      syncs.set(Duration.ZERO);
      await().atMost(PATIENCE).until(() -> slow.timeline.slowNodes().isEmpty());
    }
  }

  /** The others sync in time, so entries are committed, and only its own log shows the fault. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void soIsOneWhoseOwnSyncsTakeASecond() throws Exception {
    try (var cluster = new TestCluster(root, 3).startAll()) {
      cluster.awaitOpenGates();
      TestNode slow = cluster.leader();
      TestNode other = cluster.nodesBut(slow).getFirst();
      Voter member =
          slow.timeline.voters().stream()
              .filter(voter -> voter.node().equals(slow.name))
              .findAny()
              .orElseThrow();
      Process tracer = delaySyncsOf(member);
      try {
        await().atMost(PATIENCE).until(() -> !slow.timeline.isLeader() || !tracer.isAlive());
        assumeTrue(tracer.isAlive(), "this needs strace, and the right to trace");
        await().atMost(PATIENCE).until(() -> other.timeline.slowNodes().containsKey(slow.name));
      } finally {
        tracer.destroy();
      }
      await().atMost(PATIENCE).until(() -> other.timeline.slowNodes().isEmpty());
    }
  }

  /** Ratis names its threads for the member, and Linux keeps the start of each name. */
  private Process delaySyncsOf(Voter member) throws IOException {
    String script =
        """
        threads=$(grep -lxF "$1" /proc/$PPID/task/*/comm | cut -d/ -f5)
        exec strace --attach="$threads" --trace=fsync,fdatasync --inject=fsync,fdatasync:delay_exit=1s
        """;
    String name = (member + "@").substring(0, 15);
    return new ProcessBuilder("sh", "-c", script, "sh", name)
        .redirectError(root.resolve("strace.log").toFile())
        .start();
  }

  @Test
  void aLeaderThatNobodyCanConnectToGivesWay() throws Exception {
    try (var cluster = new TestCluster(root, 3).startAll()) {
      cluster.awaitOpenGates();
      TestNode unreachable = cluster.leader();
      cluster.filter((from, to, _) -> from.equals(to) || !to.equals(unreachable.name));

      cluster.nodesBut(unreachable).getFirst().noteInTheEnd("without it");
      await().atMost(PATIENCE).until(() -> !unreachable.isCurrent());
    }
  }

  @Test
  void aNodeThatHungUpIsAskedAgainIfThePingIsLost() throws Exception {
    try (var cluster = new TestCluster(root, 2).startAll()) {
      AtomicInteger heartbeats = new AtomicInteger();
      AtomicInteger pings = new AtomicInteger();
      cluster.filter(
          (from, _, type) ->
              !from.equals("twin")
                  || !type.equals(MessageType.HEARTBEAT)
                  || heartbeats.incrementAndGet() < 2);
      // A connection in n2's name that ends while n2 is well.
      TestNode twin = cluster.start("twin", "n2");
      await().atMost(PATIENCE).until(() -> heartbeats.get() > 10);
      cluster.filter(
          (from, to, type) ->
              !from.equals("twin")
                  && (!type.equals(MessageType.WHICH_PROCESS)
                      || !to.equals("n2")
                      || pings.incrementAndGet() > 1));
      cluster.stop("twin");

      await().atMost(PATIENCE).until(() -> pings.get() > 1);
      assertThat(twin.timeline.catalog().created()).isFalse();
    }
  }
}
