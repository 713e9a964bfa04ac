package dev.furrow.registry;

import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.core.Level;
import java.util.ArrayList;
import java.util.List;

/** {@link Alias#rollbackTargets} under an entry's own level. */
final class RollbackTargets {
  private RollbackTargets() {}

  static List<Integer> of(Alias alias, Deliberation deliberation) {
    return deliberation.since(Level.V0_3) ? alias.rollbackTargets() : former(alias);
  }

  /** A return to a version that had been jumped over jumped over nothing. */
  private static List<Integer> former(Alias alias) {
    List<Integer> stack = new ArrayList<>();
    for (AliasMove move : alias.moves()) {
      if (move.kind() == AliasMove.Kind.ROLLBACK) {
        int place = stack.indexOf(move.version());
        stack.subList(place < 0 ? stack.size() - 1 : place, stack.size()).clear();
      }
      stack.removeIf(version -> version == move.version());
      stack.add(move.version());
    }
    return stack.reversed().stream().skip(1).toList();
  }
}
