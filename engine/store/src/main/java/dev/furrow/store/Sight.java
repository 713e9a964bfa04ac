package dev.furrow.store;

import java.util.function.LongPredicate;

/**
 * Which rows a read sees.
 *
 * @param acceptedBy the acceptance time read at
 * @param importsBy imports published after {@code acceptedBy} but by this time are simulated
 * @param seesEchoes whether a row that was delivered again has the last delivery's acceptance time.
 *     If not, {@link StoreReader#events} gives it that of any, and is faster.
 * @param givesWay the ids of the batches that serving had, but whose rows yield to a simulated
 *     import's, as the stream's do
 * @param beforeUpgrade whether the rule from before release 0.3.0 holds: a simulated import hides
 *     all rows of an older one, and is hidden even by a load that the older one had replaced
 * @param expired rows that it does not see
 */
public record Sight(
    long acceptedBy,
    long importsBy,
    Loads loads,
    boolean seesEchoes,
    LongPredicate givesWay,
    boolean beforeUpgrade,
    ExpiredRows expired) {
  public static final LongPredicate NO_BATCH = _ -> false;

  public Sight {
    if (importsBy < acceptedBy) {
      throw new IllegalArgumentException("A snapshot cannot be earlier than the time read at");
    }
  }

  /** What serving saw at an acceptance time. */
  public static Sight at(long acceptedBy, Loads loads) {
    return new Sight(acceptedBy, acceptedBy, loads, true, NO_BATCH, false, ExpiredRows.NONE);
  }

  /**
   * What serving would have seen at {@code acceptedBy}, had the rows of the imports published by
   * {@code snapshot} arrived when they first became available.
   */
  public static Sight simulated(
      long acceptedBy, long snapshot, Loads loads, LongPredicate givesWay) {
    return new Sight(acceptedBy, snapshot, loads, true, givesWay, false, ExpiredRows.NONE);
  }

  /** The same for a snapshot from before release 0.3.0, whose training sets never change. */
  public static Sight simulatedBeforeUpgrade(long acceptedBy, long snapshot, Loads loads) {
    return new Sight(acceptedBy, snapshot, loads, true, NO_BATCH, true, ExpiredRows.NONE);
  }

  /** The same rules at another acceptance time, which is not after a simulation's snapshot. */
  public Sight movedTo(long instant) {
    long snapshot = simulates() ? importsBy : instant;
    return new Sight(instant, snapshot, loads, seesEchoes, givesWay, beforeUpgrade, expired);
  }

  /** Whether it sees what another would, once {@link #movedTo} its acceptance time. */
  public boolean followsRulesOf(Sight other) {
    return simulates() == other.simulates()
        && (!simulates() || importsBy == other.importsBy)
        && givesWay.equals(other.givesWay)
        && beforeUpgrade == other.beforeUpgrade
        && expired.equals(other.expired);
  }

  private boolean simulates() {
    return importsBy > acceptedBy;
  }

  /** For a read that wants the same values, but no acceptance times. */
  public Sight withoutEchoes() {
    return new Sight(acceptedBy, importsBy, loads, false, givesWay, beforeUpgrade, expired);
  }

  /** For one entity, whose expired rows the copy may still have. */
  public Sight without(ExpiredRows rows) {
    return new Sight(acceptedBy, importsBy, loads, seesEchoes, givesWay, beforeUpgrade, rows);
  }
}
