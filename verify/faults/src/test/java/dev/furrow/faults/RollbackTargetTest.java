package dev.furrow.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Checker;
import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Op;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A short run seldom has the moves of docs/guides/promotion.md's example, so they are made up here.
 */
class RollbackTargetTest {
  @ParameterizedTest
  @CsvSource({"1, false", "3, true"})
  void aPlainRollbackMustSkipAHolderThatWasJumpedOver(int target, boolean violation) {
    List<Fact> facts = new ArrayList<>();
    facts.add(new Fact.Began(History.FORMAT, "run", 1, 0, false, false));
    for (int version = 1; version <= 4; version++) {
      facts.add(
          new Fact.Move(Model.MOVING, false, false, version, 0, version, version - 1, version));
    }
    facts.add(new Fact.Move(Model.MOVING, true, false, 2, 0, 2, 4, 5));
    facts.add(new Fact.Move(Model.MOVING, true, false, 0, 0, target, 2, 6));
    assertThat(breaksP7(facts)).isEqualTo(violation);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "4, true"})
  void aReturnToAVersionThatWasJumpedOverJumpsOverTheLaterOnes(int target, boolean violation) {
    List<Fact> facts =
        List.of(
            new Fact.Began(History.FORMAT, "run", 1, 0, false, false),
            new Fact.Move(Model.MOVING, false, false, 1, 0, 1, 0, 1),
            new Fact.Move(Model.MOVING, false, false, 2, 0, 2, 1, 2),
            new Fact.Move(Model.MOVING, false, false, 3, 0, 3, 2, 3),
            new Fact.Move(Model.MOVING, true, false, 1, 0, 1, 3, 4),
            new Fact.Move(Model.MOVING, false, false, 4, 0, 4, 1, 5),
            new Fact.Move(Model.MOVING, false, false, 5, 0, 5, 4, 6),
            new Fact.Move(Model.MOVING, true, false, 2, 0, 2, 5, 7),
            new Fact.Move(Model.MOVING, true, false, 0, 0, target, 2, 8));
    assertThat(breaksP7(facts)).isEqualTo(violation);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void promotingTheHolderLeavesItsEarlierTurn(int target, boolean violation) {
    List<Fact> facts =
        List.of(
            new Fact.Began(History.FORMAT, "run", 1, 0, false, false),
            new Fact.Move(Model.MOVING, false, false, 3, 0, 3, 0, 1),
            new Fact.Move(Model.MOVING, false, false, 1, 0, 1, 3, 2),
            new Fact.Move(Model.MOVING, false, false, 5, 0, 5, 1, 3),
            new Fact.Move(Model.MOVING, true, false, 3, 0, 3, 5, 4),
            new Fact.Move(Model.MOVING, false, false, 3, 0, 3, 3, 5),
            new Fact.Move(Model.MOVING, false, false, 4, 0, 4, 3, 6),
            new Fact.Move(Model.MOVING, true, false, 1, 0, 1, 4, 7),
            new Fact.Move(Model.MOVING, true, false, 0, 0, target, 1, 8));
    assertThat(breaksP7(facts)).isEqualTo(violation);
  }

  private static boolean breaksP7(List<Fact> facts) {
    List<Op<Fact>> ops = new ArrayList<>();
    facts.forEach(fact -> ops.add(new Op<>(ops.size(), ops.size(), null, null, null, fact)));
    return Checker.check(new History(ops)).violations().containsKey(Promise.P7_PROMPT_ROLLBACK);
  }
}
