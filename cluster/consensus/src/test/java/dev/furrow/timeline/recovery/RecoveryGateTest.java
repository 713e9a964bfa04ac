package dev.furrow.timeline.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.furrow.timeline.recovery.ForgetfulRaft.Flaw;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryGateTest {
  private static final long SEEDS = Long.getLong("seeds", 5_000);
  private static final int STEPS = 500;

  private static long commits(int members, Flaw flaw) {
    return LongStream.range(0, SEEDS)
        .map(seed -> new ForgetfulRaft(seed, members, flaw).run(STEPS))
        .sum();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void raftStaysSafeAndLiveWithAMinorityOfOldDisks(int members) {
    assertThat(commits(members, Flaw.NONE)).isGreaterThan(SEEDS / 10);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void everyRuleIsNeeded(Flaw flaw) {
    assertThatIllegalStateException().isThrownBy(() -> commits(3, flaw));
  }

  @Test
  void staysShutWhileMostOfItsVotersAreGone() {
    Voter self = new Voter("a", 1);
    List<Voter> gone = List.of(new Voter("b", 1), new Voter("c", 1));
    var own = new Standing(1, new LogPosition(1, 5), List.of(self, gone.get(0), gone.get(1)));
    var gate = new RecoveryGate(self, own);

    gone.forEach(voter -> gate.hear(Map.of(voter, Standing.NOTHING)));
    assertThat(gate.isOpen()).isFalse();
    assertThat(gate.awaited()).isEqualTo(gone);
  }

  @ParameterizedTest
  @CsvSource({"4, b", "6, d"})
  void asksTheVotersThatANodeRemembersOnlyIfTheyAreLaterThanItsLog(long index, String awaited) {
    Voter self = new Voter("a", 1);
    var own = new Standing(1, new LogPosition(1, 5), List.of(self, new Voter("b", 1)));
    var gate = new RecoveryGate(self, own);

    gate.hearOf(new Membership(1, new LogPosition(1, index), List.of(self, new Voter("d", 1))));
    assertThat(gate.awaited()).extracting(Voter::node).containsExactly(awaited);
  }

  @Test
  void asksTheVotersOfTheFreshestLog() {
    Voter self = new Voter("a", 1);
    Voter kept = new Voter("b", 1);
    Voter replaced = new Voter("c", 1);
    Voter added = new Voter("d", 1);
    var gate =
        new RecoveryGate(
            self, new Standing(1, new LogPosition(1, 5), List.of(self, kept, replaced)));

    gate.hear(Map.of(kept, new Standing(2, new LogPosition(2, 9), List.of(self, kept, added))));
    assertThat(gate.awaited()).containsExactly(added);
    assertThat(gate.admitsLeader(2)).isFalse();

    gate.hear(Map.of(added, Standing.NOTHING));
    assertThat(gate.admitsLeader(2)).isTrue();
  }
}
