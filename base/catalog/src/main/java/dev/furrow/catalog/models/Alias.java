package dev.furrow.catalog.models;

import dev.furrow.catalog.SortedTimes;
import dev.furrow.core.Times;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every move of one alias of a model. It is unset, held, held with a canary, or withdrawn.
 *
 * <p>The version that answers is a function of the last move by an instant, and of the subject's
 * key. Only the gate gives a version more keys, but for a rollback to one that held them all. A
 * canary has a holder beside it, and any other move ends it. No rollback crosses a withdrawal.
 */
public final class Alias {
  public static final String CHAMPION = "champion";

  /** In place of a version, when none holds the alias. */
  public static final int NONE = 0;

  /** For this long a former holder's history stays on the nodes, so that it can return at once. */
  private static final long KEPT_READY = 56 * Times.DAY;

  static final Alias UNSET = new Alias(List.of());

  private final List<AliasMove> moves;
  private final List<AliasMove> turns;
  private final long[] times;

  Alias(List<AliasMove> moves) {
    this.moves = List.copyOf(moves);
    this.turns =
        moves.reversed().stream()
            .takeWhile(move -> move.kind() != AliasMove.Kind.WITHDRAW)
            .filter(AliasMove::changesHolder)
            .toList()
            .reversed();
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

  public @Nullable Canary canary() {
    return moves.isEmpty() ? null : moves.getLast().canary();
  }

  /** Whether the version is its canary, with more than this share. */
  public boolean wouldLower(int candidate, double share) {
    return canary() instanceof Canary canary
        && canary.version() == candidate
        && share < canary.share();
  }

  /** The holder, or the version that was withdrawn; {@link #NONE} if there never was one. */
  public int lastHolder() {
    return version() != NONE || moves.isEmpty() ? version() : moves.getLast().previous();
  }

  /** The versions that answer now: the holder, and a canary's candidate. */
  public List<Integer> serving() {
    if (canary() instanceof Canary canary) {
      return List.of(version(), canary.version());
    }
    return version() == NONE ? List.of() : List.of(version());
  }

  /** When one of those last began to answer. */
  public long servingSince(int version) {
    return version == version()
        ? turns.getLast().acceptedAt()
        : moves.reversed().stream()
            .takeWhile(move -> move.canary() != null)
            .toList()
            .getLast()
            .acceptedAt();
  }

  /** The serving versions, and the one that a rollback of the holder would bring back. */
  public Stream<Integer> inService() {
    return Stream.concat(serving().stream(), rollbackTargets().stream().limit(1));
  }

  /** Those, and every other that has held the alias in the {@link #KEPT_READY} before a time. */
  public Stream<Integer> keptReadyAt(long time) {
    Stream<Integer> lately =
        turns.reversed().stream()
            .takeWhile(move -> move.acceptedAt() >= time - KEPT_READY)
            .map(AliasMove::previous)
            .filter(held -> held != NONE);
    return Stream.concat(inService(), lately).distinct();
  }

  /** Every version that has held it, the most recent first. */
  public Stream<Integer> holders() {
    return moves.reversed().stream()
        .map(AliasMove::version)
        .filter(held -> held != NONE)
        .distinct();
  }

  /** The promotions and rollbacks of the whole alias since it was last withdrawn, oldest first. */
  public List<AliasMove> turns() {
    return turns;
  }

  /**
   * Where successive rollbacks lead, nearest first: the earlier holders, but for those that were
   * rolled back from, or over, and not promoted again.
   */
  public List<Integer> rollbackTargets() {
    Set<Integer> targets = new LinkedHashSet<>();
    Set<Integer> forgotten = new HashSet<>();
    // A rollback jumps over every turn as holder since its target's last one.
    Set<Integer> jumpsTo = new HashSet<>();
    for (AliasMove move : turns().reversed()) {
      jumpsTo.remove(move.version());
      if (jumpsTo.isEmpty() && !forgotten.contains(move.version())) {
        targets.add(move.version());
      }
      if (move.kind() == AliasMove.Kind.ROLLBACK) {
        jumpsTo.add(move.version());
        forgotten.add(move.previous());
      } else {
        forgotten.add(move.version());
      }
    }
    return targets.stream().skip(1).toList();
  }
}
