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
 * @param key 0 before level 7, which keeps the rules of then. Otherwise {@link #WHOLE_ID}, or a
 *     hash of the further columns of the row's primary key.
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
    long digest,
    long key) {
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
    INSERTION,
    /**
     * A change of MySQL's or MariaDB's, from level 7 on. A compressed transaction gives one
     * position to all of its changes.
     */
    BINLOG_CHANGE,
    /**
     * From level 7 on. Says that its write may end within a transaction, with changes that were
     * sent by then. The shard is whole again once its watermark is later.
     */
    TEAR;

    /** Whether it has a place in the database's log. */
    public boolean isLogged() {
      return this == CHANGE || this == INSERTION || this == BINLOG_CHANGE || this == TRUNCATION;
    }
  }

  public static final int OUT_OF_TURN = -1;

  /** The key of a row that its entity, time and id tell from all others. */
  public static final long WHOLE_ID = 1;

  /** A key's lowest bits say what kind of columns it is of, and the others are of their values. */
  private static final int SHAPE_BITS = 8;

  /** The first cell has the key above the kind. */
  private static final int KEY_SHIFT = 16;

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
    return new ChangeStamp(kind, isOfView, OUT_OF_TURN, sentAt, madeAt, 0, 0, 0, 0, 0);
  }

  /**
   * The {@link #key} of a row with further columns.
   *
   * @param shape the same for all rows of a table, until its primary key changes
   */
  public static long keyOf(int shape, long hashOfValues) {
    return (hashOfValues >>> (KEY_SHIFT + SHAPE_BITS + 1) << SHAPE_BITS)
        | (2 + Math.floorMod(shape, (1 << SHAPE_BITS) - 2));
  }

  /** The reverse of {@link #cells}. */
  public static ChangeStamp of(IntToLongFunction cell) {
    long kind = (cell.applyAsLong(0) % (1 << KEY_SHIFT)) >> 1;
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
        cell.applyAsLong(7),
        cell.applyAsLong(0) >> KEY_SHIFT);
  }

  @SuppressWarnings("EnumOrdinal") // Kind promises its order.
  public long[] cells() {
    return new long[] {
      key << KEY_SHIFT | kind.ordinal() << 1 | (isOfView ? 1 : 0),
      partition,
      sentAt,
      madeAt,
      high,
      middle,
      low,
      digest
    };
  }

  public ChangeStamp inTurnOf(int itsPartition) {
    return new ChangeStamp(
        kind, isOfView, itsPartition, sentAt, madeAt, high, middle, low, digest, key);
  }

  public ChangeStamp with(Kind itsKind, long itsDigest) {
    return new ChangeStamp(
        itsKind, isOfView, partition, sentAt, madeAt, high, middle, low, itsDigest, key);
  }

  public ChangeStamp keyed(long itsKey) {
    return new ChangeStamp(
        kind, isOfView, partition, sentAt, madeAt, high, middle, low, digest, itsKey);
  }

  /** Whether it is of another row, though with the same entity, time and id. */
  public boolean isTwinOf(ChangeStamp other) {
    return key > WHOLE_ID && key != other.key && (key ^ other.key) % (1 << SHAPE_BITS) == 0;
  }

  /** Whether every shard gets it. */
  public boolean isOfWholeTable() {
    return kind == Kind.TRUNCATION
        || kind == Kind.SNAPSHOT
        || kind == Kind.SWEPT
        || kind == Kind.TEAR;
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
    return isLogged() && kind == other.kind && !sharesPosition(other) && compareInLog(other) == 0;
  }

  /**
   * Whether it was read in turn after another, and is not that one again. Before level 7 that took
   * the same partition, which a row leaves when its topic grows.
   */
  public boolean followsInTurn(ChangeStamp other) {
    return partition != OUT_OF_TURN
        && (partition == other.partition || key != 0)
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
    if (cameLater && sharesPosition(stored)) {
      return true;
    }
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
    return sharesPosition(other) && sentAt != other.sentAt
        ? Long.compare(sentAt, other.sentAt)
        : BY_POSITION.compare(this, other);
  }

  /** Then only the order of sending tells which came first. */
  private boolean sharesPosition(ChangeStamp other) {
    return kind == Kind.BINLOG_CHANGE
        && other.kind == kind
        && high == other.high
        && middle == other.middle;
  }

  /**
   * That holds even if positions have started anew, as after a failover. No change is made after it
   * is sent, whatever a fast clock says.
   */
  private boolean wasMadeAfter(ChangeStamp other) {
    boolean wasSentAfter = sentAt > other.sentAt + LONGEST_CLOCK_STEP;
    return (wasSentAfter || (key == 0 && other.key == 0))
        && madeAt > Math.max(other.madeAt, other.sentAt) + LONGEST_CLOCK_STEP;
  }
}
