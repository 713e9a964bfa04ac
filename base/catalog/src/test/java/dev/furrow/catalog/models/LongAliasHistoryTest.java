package dev.furrow.catalog.models;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LongAliasHistoryTest {
  /** The registry's one thread asks. It takes a second, and an hour if each move scans the rest. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theTargetsOfARollbackCostOnePassOverTheMoves() {
    List<AliasMove> moves = new ArrayList<>(List.of(move(AliasMove.Kind.PROMOTE, 1, Alias.NONE)));
    AliasMove forth = move(AliasMove.Kind.PROMOTE, 2, 1);
    AliasMove back = move(AliasMove.Kind.ROLLBACK, 1, 2);
    for (int i = 0; i < 1_000_000; i++) {
      moves.addAll(List.of(forth, back));
    }
    moves.add(forth);

    assertThat(new Alias(moves).rollbackTargets()).containsExactly(1);
  }

  private static AliasMove move(AliasMove.Kind kind, int version, int previous) {
    return new AliasMove(
        "risk", Alias.CHAMPION, kind, version, previous, 1, "olga", null, false, List.of(), null);
  }
}
