package dev.furrow.replication.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs more with {@code -Dfurrow.seeds=N}, starting at {@code -Dfurrow.firstSeed=S}. */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("furrow.firstSeed", 1);
  private static final long SEEDS = Long.getLong("furrow.seeds", 500);

  @Test
  void everyInvariantHoldsThroughFaults() {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .parallel()
        .forEach(seed -> run(seed).forEach((what, count) -> totals.merge(what, count, Long::sum)));

    System.out.println(SEEDS + " seeds: " + totals);
    if (SEEDS >= 100) {
      assertThat(totals)
          .as("the runs must reach the hard cases")
          .containsKeys(
              "children split",
              "copies retired",
              "deadlines missed",
              "disks hurt",
              "loads published",
              "majorities lost",
              "shards re-formed",
              "stores copied",
              "stores forked");
    }
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    assertThat(run(7)).isEqualTo(run(7)).isNotEqualTo(run(8));
  }

  @Test
  void aNodeStopsIfItHoldsEntriesThatTheRegistryNeverAccepted() {
    Cluster cluster = new Cluster(1, Bug.NONE);
    var foreign =
        new SimulatedDisk.Flushed(List.of(new Write.Accepted(new Write(1, 0, 5, 1), 5, true)), 5);
    cluster.node("n0").disk.stores.put(0, foreign);
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.leader.found(1, cluster.copies);

    assertThatIllegalStateException()
        .isThrownBy(() -> cluster.world.run(1_000))
        .withMessageContaining("has 1 entries, but the registry knows of only 0");
  }

  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGE_BEFORE_SYNC, ACCEPTED_ONLY_ON_A_MAJORITY",
    "PROCESS_ID_SURVIVES_RESTART, ONE_WRITE_PER_POSITION",
    "PROCESS_ID_SURVIVES_RESTART, WRITERS_ARE_TOLD_THE_TRUTH",
    "OLD_EPOCHS_ARE_HEARD, ACCEPTED_ONLY_ON_A_MAJORITY",
    "RETIRE_AT_ONCE, NOTHING_ACCEPTED_IS_LOST",
    "RETIRE_PARENTS_AT_ONCE, NOTHING_ACCEPTED_IS_LOST",
    "FORGET_CUTS_AT_ONCE, NOTHING_ACCEPTED_IS_LOST",
    "TRIM_BEFORE_FLUSH, NOTHING_ACCEPTED_IS_LOST",
    "DEADLINES_ARE_JUDGED_AT_APPLY, READS_NEVER_CHANGE",
    "REFORM_ON_TRUST, ONLY_WHOLE_COPIES_REFORM",
    "FIRST_FOLLOWER_IS_ENOUGH, PROMPT_COPIES_HOLD_EVERY_WRITE",
    "LEARNERS_ARE_NOT_HEARD, ONE_COPY_IS_ENOUGH_TO_GO_ON"
  })
  void aPlantedBugIsCaught(Bug bug, Invariant expected) {
    assertThat(
            LongStream.rangeClosed(1, 500)
                .filter(seed -> violates(seed, bug, expected))
                .findFirst())
        .isPresent();
  }

  private static Map<String, Long> run(long seed) {
    try {
      return new Simulation(seed, Bug.NONE).run();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("-Dfurrow.firstSeed=" + seed + " -Dfurrow.seeds=1: " + e, e);
    }
  }

  private static boolean violates(long seed, Bug bug, Invariant invariant) {
    try {
      new Simulation(seed, bug).run();
      return false;
    } catch (Invariant.Violation violation) {
      return violation.invariant == invariant;
    }
  }
}
