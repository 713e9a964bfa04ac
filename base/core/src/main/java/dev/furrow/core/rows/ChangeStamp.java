package dev.furrow.core.rows;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Where a row of a mirror stands in its database's history. Such a table follows a Debezium topic.
 *
 * @param isOfView whether its table is a view, which stores no ids. A shard knows no definitions.
 * @param partition the one that its reader took it from in turn, or {@link #OUT_OF_TURN}
 * @param sentAt by the connector's clock. A change that is sent again gets a new one.
 * @param madeAt of a change, when the database made it. Of a {@link Kind#SNAPSHOT}, when it ended,
 *     or {@link Times#NEVER}.
 * @param high with the next two, the position in the database's log as one unsigned number
 * @param digest what the change adds to the sum of the {@linkplain Row#digest digests} of the rows
 *     that have its entity, time and id
 */
public record ChangeStamp(
    Kind kind,
    boolean isOfView,
    int partition,
    long sentAt,
    long madeAt,
    long high,
    long middle,
    long low,
    long digest) {
  /** Their order is stored. */
  public enum Kind {
    /** An insertion, update or deletion, unless it is an {@link #INSERTION}. */
    CHANGE,
    /** A row of a whole snapshot. */
    SNAPSHOT_ROW,
    /** A row of an incremental snapshot, which runs beside the changes. */
    REREAD_ROW,
    /** A reset: it ends all that came before it. */
    TRUNCATION,
    /** The other reset. It stands for the moment at which the snapshot began. */
    SNAPSHOT,
    /** Has the shard retract this row, unless the feed has given it since the last reset. */
    SWEEP,
    /** Says that the shard has had those for all rows, after the reset that was sent then. */
    SWEPT,
    /** A row of PostgreSQL's that is new at its place, where another may still have its id. */
    INSERTION;

    /** Whether it has a place in the database's log. */
    public boolean isLogged() {
      return this == CHANGE || this == INSERTION || this == TRUNCATION;
    }
  }

  public static final int OUT_OF_TURN = -1;

  /** How many numbers it is stored as. */
  public static final int CELLS = 8;

  /** Under which a shard gets and keeps what is about its whole table. */
  public static final EntityKey WHOLE_TABLE = EntityKey.of(Long.MIN_VALUE);

  /** By how much a database's clock may be put back, before its times overrule its positions. */
  private static final long LONGEST_CLOCK_STEP = 2 * Times.SECOND;

  private static final List<Kind> KINDS = List.of(Kind.values());

  private static final Comparator<ChangeStamp> BY_POSITION =
      Comparator.comparing(ChangeStamp::high, Long::compareUnsigned)
          .thenComparing(ChangeStamp::middle, Long::compareUnsigned)
          .thenComparing(ChangeStamp::low, Long::compareUnsigned);

  /** One that has no place in the database's log. */
  public static ChangeStamp unlogged(Kind kind, boolean isOfView, long sentAt, long madeAt) {
    return new ChangeStamp(kind, isOfView, OUT_OF_TURN, sentAt, madeAt, 0, 0, 0, 0);
  }

  /** The reverse of {@link #cells}. */
  public static ChangeStamp of(IntToLongFunction cell) {
    long kind = cell.applyAsLong(0) >> 1;
    if (kind < 0 || kind >= KINDS.size()) {
      throw RowCodec.damaged("an unknown kind of change");
    }
    return new ChangeStamp(
        KINDS.get((int) kind),
        (cell.applyAsLong(0) & 1) != 0,
        (int) cell.applyAsLong(1),
        cell.applyAsLong(2),
        cell.applyAsLong(3),
        cell.applyAsLong(4),
        cell.applyAsLong(5),
        cell.applyAsLong(6),
        cell.applyAsLong(7));
  }

  @SuppressWarnings("EnumOrdinal") // Kind promises its order.
  public long[] cells() {
    return new long[] {
      kind.ordinal() << 1 | (isOfView ? 1 : 0), partition, sentAt, madeAt, high, middle, low, digest
    };
  }

  public ChangeStamp inTurnOf(int itsPartition) {
    return new ChangeStamp(kind, isOfView, itsPartition, sentAt, madeAt, high, middle, low, digest);
  }

  public ChangeStamp with(Kind itsKind, long itsDigest) {
    return new ChangeStamp(
        itsKind, isOfView, partition, sentAt, madeAt, high, middle, low, itsDigest);
  }

  /** Whether every shard gets it. */
  public boolean isOfWholeTable() {
    return kind == Kind.TRUNCATION || kind == Kind.SNAPSHOT || kind == Kind.SWEPT;
  }

  /** The row that carries such a one to a shard. No erasure reaches its time. */
  public Row asRow() {
    return new Row(0).entity(WHOLE_TABLE).time(TimeReader.LAST).retract().stamp(this);
  }

  public boolean isLogged() {
    return kind.isLogged();
  }

  /** Whether it is further on in the same transaction as another, and was read after it. */
  public boolean continues(ChangeStamp other) {
    return isLogged()
        && other.isLogged()
        && madeAt == other.madeAt
        && high == other.high
        && followsInTurn(other);
  }

  public boolean repeats(ChangeStamp other) {
    return isLogged() && kind == other.kind && compareInLog(other) == 0;
  }

  /** Whether it was read after another, from the same partition, and is not that one again. */
  public boolean followsInTurn(ChangeStamp other) {
    return partition != OUT_OF_TURN
        && partition == other.partition
        && (!other.isLogged() || compareInLog(other) > 0);
  }

  /** Of a reset: once the topic is read up to this time, the shard has all that it left. */
  public long endsAt() {
    return kind == Kind.SNAPSHOT ? madeAt : sentAt;
  }

  /**
   * Whether a reset ends this. A snapshot goes by the connector's clock: its notification has no
   * position, and a transaction that it missed may have an earlier one than its rows.
   */
  public boolean precedes(ChangeStamp reset) {
    return (isLogged() && reset.isLogged()) ? compareInLog(reset) < 0 : sentAt < reset.sentAt;
  }

  /**
   * Whether this has the last word on a row, though the shard got another first.
   *
   * @param winsTie an update that changes a row's key is a deletion and an insertion at one
   *     position, and the insertion comes last
   */
  public boolean replaces(ChangeStamp stored, boolean winsTie) {
    boolean cameLater = partition != OUT_OF_TURN && partition == stored.partition;
    int order =
        (isLogged() && stored.isLogged())
            ? compareInLog(stored)
            : (cameLater ? 1 : Long.compare(sentAt, stored.sentAt));
    return order == 0 ? cameLater || winsTie : order > 0;
  }

  private int compareInLog(ChangeStamp other) {
    if (wasMadeAfter(other) || other.wasMadeAfter(this)) {
      return Long.compare(madeAt, other.madeAt);
    }
    return BY_POSITION.compare(this, other);
  }

  /** That holds even if positions have started anew, as after a failover. */
  private boolean wasMadeAfter(ChangeStamp other) {
    return madeAt > Math.max(other.madeAt, other.sentAt) + LONGEST_CLOCK_STEP;
  }
}
