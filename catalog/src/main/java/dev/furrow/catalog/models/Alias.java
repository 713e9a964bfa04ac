package dev.furrow.catalog.models;

import dev.furrow.catalog.SortedTimes;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every move of one alias of a model. */
public final class Alias {
  public static final String CHAMPION = "champion";

  /** In place of a version, when none holds the alias. */
  public static final int NONE = 0;

  static final Alias UNSET = new Alias(List.of());

  /** A version's time as the holder. One that was jumped over still marks its place. */
  private record Spell(int version, boolean jumpedOver) {}

  private final List<AliasMove> moves;
  private final long[] times;

  Alias(List<AliasMove> moves) {
    this.moves = List.copyOf(moves);
    this.times = moves.stream().mapToLong(AliasMove::acceptedAt).toArray();
  }

  /** Oldest first. */
  public List<AliasMove> moves() {
    return moves;
  }

  /** The version that holds the alias now, or {@link #NONE}. */
  public int version() {
    return versionAt(Times.NEVER);
  }

  /** The version that held the alias at {@code asOf}, or {@link #NONE}. */
  public int versionAt(long asOf) {
    AliasMove move = moveAt(asOf);
    return move == null ? NONE : move.version();
  }

  /** The move that was in force at {@code asOf}. */
  public @Nullable AliasMove moveAt(long asOf) {
    int count = SortedTimes.countUpTo(times, asOf);
    return count == 0 ? null : moves.get(count - 1);
  }

  /**
   * Where successive rollbacks lead, nearest first: the earlier holders, but for those that were
   * rolled back from, or over, and not promoted again.
   */
  public List<Integer> rollbackTargets() {
    List<Spell> spells = new ArrayList<>();
    for (AliasMove move : moves) {
      boolean back = move.kind() == AliasMove.Kind.ROLLBACK;
      int forgotten = back ? move.previous() : move.version();
      spells.removeIf(spell -> spell.version() == forgotten);
      for (int i = spells.size() - 1;
          back && i >= 0 && spells.get(i).version() != move.version();
          i--) {
        spells.set(i, new Spell(spells.get(i).version(), true));
      }
      spells.add(new Spell(move.version(), false));
    }

    return spells.reversed().stream()
        .filter(spell -> !spell.jumpedOver())
        .map(Spell::version)
        .distinct()
        .skip(1)
        .toList();
  }
}
