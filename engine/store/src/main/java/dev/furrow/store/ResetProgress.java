package dev.furrow.store;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard has got with the last truncation or snapshot of a mirror, and when its rows
 * were not those of any one commit.
 *
 * @param reset null if it has had none
 * @param lanesRead those that are read past the reset's end
 * @param sweptSince when the last reset that is swept was sent, or {@link Times#BEGINNING}
 * @param steps how many it has taken, with all resets
 * @param changedAt the acceptance time of the last
 * @param turns the acceptance times at which it became pending and ceased to be, by turns
 * @param tears the same for writes that ended within a transaction
 */
public record ResetProgress(
    @Nullable ChangeStamp reset,
    Set<Integer> lanesRead,
    int laneCount,
    long sweptSince,
    long steps,
    long changedAt,
    List<Long> turns,
    Tears tears) {
  public static final ResetProgress NONE =
      new ResetProgress(
          null, Set.of(), 0, Times.BEGINNING, 0, Times.BEGINNING, List.of(), Tears.NONE);

  /**
   * The spells in which the shard had only a part of some transaction.
   *
   * @param through when the last change of the present one was sent
   */
  public record Tears(List<Long> turns, long through) {
    public static final Tears NONE = new Tears(List.of(), Times.BEGINNING);

    public boolean areOpen() {
      return turns.size() % 2 == 1;
    }
  }

  /** Whether the last reset is not swept yet. */
  public boolean isPending() {
    return turns.size() % 2 == 1;
  }

  /** Whether the shard may have had rows that its database never had together. */
  public boolean wasBetweenCommitsAt(long asOf) {
    return wasOnAt(turns, asOf) || wasOnAt(tears.turns, asOf);
  }

  private static boolean wasOnAt(List<Long> turns, long asOf) {
    int place = Collections.binarySearch(turns, asOf);
    return (place < 0 ? -place - 1 : place + 1) % 2 == 1;
  }

  /** Two turns at one instant come to nothing. */
  private static List<Long> turned(List<Long> turns, long at) {
    return !turns.isEmpty() && turns.getLast() == at
        ? List.copyOf(turns.subList(0, turns.size() - 1))
        : Stream.concat(turns.stream(), Stream.of(at)).toList();
  }

  /** Whether the shard has all the rows that outlive the reset, so that the others may go. */
  public boolean isDueForSweep() {
    return isPending()
        && laneCount > 0
        && IntStream.range(0, laneCount).allMatch(lanesRead::contains);
  }

  /** Whether a reset is a later one, or the same snapshot with its end. */
  public boolean isNews(ChangeStamp other) {
    return reset == null
        || reset.precedes(other)
        || (reset.endsAt() == Times.NEVER
            && other.sentAt() == reset.sentAt()
            && other.endsAt() != Times.NEVER);
  }

  public ResetProgress begun(ChangeStamp next, long at) {
    return new ResetProgress(
        next,
        Set.of(),
        0,
        sweptSince,
        steps + 1,
        at,
        isPending() ? turns : turned(turns, at),
        tears);
  }

  public ResetProgress read(int lane, int among, long at) {
    Set<Integer> lanes = new HashSet<>(lanesRead);
    lanes.add(lane);
    return new ResetProgress(reset, lanes, among, sweptSince, steps + 1, at, turns, tears);
  }

  public ResetProgress swept(long at) {
    return new ResetProgress(
        reset,
        Set.of(),
        0,
        requireNonNull(reset).sentAt(),
        steps + 1,
        at,
        turned(turns, at),
        tears);
  }

  /** With {@link Times#BEGINNING}, the shard is whole again. */
  public ResetProgress tornThrough(long sentAt, long at) {
    boolean stays = tears.areOpen() == (sentAt != Times.BEGINNING);
    Tears next = new Tears(stays ? tears.turns : turned(tears.turns, at), sentAt);
    return new ResetProgress(
        reset, lanesRead, laneCount, sweptSince, steps + 1, changedAt, turns, next);
  }
}
