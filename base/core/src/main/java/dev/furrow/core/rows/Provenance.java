package dev.furrow.core.rows;

import dev.furrow.core.Times;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The record that a streamed row came from. A plain source keeps only a {@link Postmark} of it. A
 * replayed record keeps its own.
 *
 * @param topic tells a topic from one that was recreated under its name
 * @param epoch that of the leader that wrote it, since a truncation gives offsets out again
 * @param writtenAt the earliest that it can have been written, by its timestamp and its partition's
 *     watermark
 * @param key a hash of its key, or {@link #NO_KEY}. A reject of release 0.3.0 has only a {@link
 *     Stamp}'s.
 * @param role what the definition said of that key, when the record was read
 * @param isInTurn whether a reader gave it to its shard, as opposed to a replay. Level 4 did not
 *     say.
 * @param isPartial whether it left out a field, and its topic does not say that this means null
 */
public record Provenance(
    Kind kind,
    int topic,
    int partition,
    int epoch,
    long offset,
    long writtenAt,
    long key,
    Clock clock,
    KeyRole role,
    boolean isInTurn,
    boolean isPartial) {
  /** What the record does. Their order is stored. */
  public enum Kind {
    ROW,
    /** Deletes a view's row, and those before it in event time. */
    ROW_DELETED,
    /** Deletes all the rows that its entity has in a view. */
    ENTITY_DELETED,
    /** Replaces a source's event of the same id, whatever its time. */
    CHANGE,
    /** Takes a change feed's row away at one time only. */
    RETRACTION,
    /** Replaces or retracts a plain source's event of the same time and id. */
    EVENT,
    /** See {@link Unlinkings}. */
    UNLINKING
  }

  /** What {@link #writtenAt} is worth. Their order is stored. */
  public enum Clock {
    /** Level 4 did not ask, and let the record that was stored last win. */
    UNJUDGED,
    /** It may have been written at any time from then until it was accepted. */
    DOUBTED,
    /** That is its timestamp, which nothing contradicts. */
    TRUSTED
  }

  /** What a record has to do with the others under its key. Their order is stored. */
  public enum KeyRole {
    /** Nothing, as the topic is no change feed. */
    NONE,
    /** They are versions of one row of a database. */
    ROW,
    /** They may be. */
    UNKNOWN,
    /** They are of rows that each keep their time, as in any plain source. */
    SHARED;

    public boolean mayNameRow() {
      return this == ROW || this == UNKNOWN;
    }
  }

  public static final long NO_KEY = 0;

  /** That of a reject from before release 0.4.0. */
  public static final int UNKNOWN_TOPIC = 0;

  /** How many numbers it is stored as. */
  public static final int CELLS = 7;

  /** Which of them is its offset. */
  public static final int OFFSET_CELL = 4;

  static final int TRAITS_CELL = 0;
  static final int PARTITION_CELL = 2;
  static final int WRITTEN_AT_CELL = 5;

  /** For a change that came from no topic, as a client sends it. */
  public static final Provenance POSTED =
      new Provenance(Kind.CHANGE, 0, -1, 0, 0, Times.BEGINNING, NO_KEY);

  /** The same as a node stores it, from level 5 on. */
  public static final Provenance POSTED_NOW = POSTED.judged(Clock.DOUBTED, KeyRole.NONE);

  /** Puts each partition's records together, in the order in which they were written. */
  public static final Comparator<Provenance> BY_PARTITION =
      Comparator.comparingInt(Provenance::topic)
          .thenComparingInt(Provenance::partition)
          .thenComparingInt(Provenance::epoch)
          .thenComparingLong(Provenance::offset);

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<Clock> CLOCKS = List.of(Clock.values());
  private static final List<KeyRole> ROLES = List.of(KeyRole.values());
  private static final int OFFSET_BITS = 44;
  private static final int IN_TURN = 1 << 12;
  private static final int PARTIAL = 1 << 13;

  /** By how much two writers' clocks may differ. */
  private static final long SKEW = 2 * Times.SECOND;

  public Provenance(
      Kind kind, int topic, int partition, int epoch, long offset, long writtenAt, long key) {
    this(
        kind,
        topic,
        partition,
        epoch,
        offset,
        writtenAt,
        key,
        Clock.UNJUDGED,
        KeyRole.NONE,
        false,
        false);
  }

  /** The reverse of {@link #cells}. */
  public static Provenance of(IntToLongFunction cell) {
    long traits = cell.applyAsLong(0);
    return new Provenance(
        stored(KINDS, traits & 0xf),
        (int) cell.applyAsLong(1),
        (int) cell.applyAsLong(2),
        (int) cell.applyAsLong(3),
        cell.applyAsLong(4),
        cell.applyAsLong(5),
        cell.applyAsLong(6),
        stored(CLOCKS, (traits >>> 4) & 0xf),
        stored(ROLES, (traits & ~(IN_TURN | PARTIAL)) >>> 8),
        (traits & IN_TURN) != 0,
        (traits & PARTIAL) != 0);
  }

  private static <T> T stored(List<T> all, long index) {
    if (index >= all.size()) {
      throw RowCodec.damaged("an unknown kind of record");
    }
    return all.get((int) index);
  }

  public long[] cells() {
    return new long[] {traits(), topic, partition, epoch, offset, writtenAt, key};
  }

  void writeCells(byte[] target, int at) {
    Words.set(target, at, traits());
    Words.set(target, at + Long.BYTES, topic);
    Words.set(target, at + 2 * Long.BYTES, partition);
    Words.set(target, at + 3 * Long.BYTES, epoch);
    Words.set(target, at + 4 * Long.BYTES, offset);
    Words.set(target, at + 5 * Long.BYTES, writtenAt);
    Words.set(target, at + 6 * Long.BYTES, key);
  }

  @SuppressWarnings("EnumOrdinal") // Each promises its order.
  private long traits() {
    return kind.ordinal()
        | clock.ordinal() << 4
        | role.ordinal() << 8
        | (isInTurn ? IN_TURN : 0)
        | (isPartial ? PARTIAL : 0);
  }

  public Provenance as(Kind other) {
    return new Provenance(
        other, topic, partition, epoch, offset, writtenAt, key, clock, role, isInTurn, isPartial);
  }

  public Provenance judged(Clock worth, KeyRole meaning) {
    return new Provenance(
        kind, topic, partition, epoch, offset, writtenAt, key, worth, meaning, isInTurn, isPartial);
  }

  /**
   * As what it does to a source. Null for a plain event at level 4.
   *
   * @param isFlagged whether its row has {@code __deleted}
   */
  public @Nullable Provenance inSource(
      boolean isChangeFeed, boolean isFlagged, boolean isRetraction) {
    if (!isFlagged && !isJudged()) {
      return null;
    }
    if (isJudged() && !isChangeFeed) {
      return asPlain(isFlagged ? Kind.CHANGE : Kind.EVENT);
    }
    return as(isRetraction && !isFlagged ? Kind.RETRACTION : Kind.CHANGE);
  }

  /** As a plain source's record, whose key says nothing. */
  public Provenance asPlain(Kind other) {
    return new Provenance(
        other,
        topic,
        partition,
        epoch,
        offset,
        writtenAt,
        NO_KEY,
        clock,
        KeyRole.SHARED,
        isInTurn,
        isPartial);
  }

  public boolean isOfPlainSource() {
    return role == KeyRole.SHARED && isOfSource();
  }

  public Provenance writtenFrom(long time) {
    return new Provenance(
        kind, topic, partition, epoch, offset, time, key, clock, role, isInTurn, isPartial);
  }

  public Provenance at(long place) {
    return new Provenance(
        kind, topic, partition, epoch, place, writtenAt, key, clock, role, isInTurn, isPartial);
  }

  /**
   * As a record whose offset says nothing beside those that a reader gave, since its partition's
   * offsets have been given out again. Nor does its timestamp decide in their place.
   *
   * @param log tells the records that were read between the same two such times from all others
   */
  public Provenance inLogOfItsOwn(int log) {
    int other = (topic + 2 * (log + 1)) | 1;
    return new Provenance(
        kind,
        other,
        partition,
        epoch,
        offset,
        writtenAt,
        key,
        Clock.DOUBTED,
        role,
        false,
        isPartial);
  }

  public Provenance partial() {
    return new Provenance(
        kind, topic, partition, epoch, offset, writtenAt, key, clock, role, isInTurn, true);
  }

  public Provenance inTurn(boolean is) {
    return new Provenance(
        kind, topic, partition, epoch, offset, writtenAt, key, clock, role, is, isPartial);
  }

  /** For a row of a log entry. Only a shard itself gives a view a {@link Kind#RETRACTION}. */
  public boolean isOfSource() {
    return kind == Kind.CHANGE || kind == Kind.RETRACTION || kind == Kind.EVENT;
  }

  public boolean isJudged() {
    return clock != Clock.UNJUDGED;
  }

  /**
   * Whether this record is known to have been written before another. This is the one comparison of
   * a row's versions. Where it holds neither way, their order is in doubt.
   *
   * @param acceptedAt when the shard got this one
   */
  public boolean precedes(long acceptedAt, Provenance other, long otherAcceptedAt) {
    if (sharesPartitionWith(other)) {
      return wasReadBefore(acceptedAt, other, otherAcceptedAt)
          || (other.follows(this) && !other.wasReadBefore(otherAcceptedAt, this, acceptedAt));
    }
    boolean cameFirst = acceptedAt <= otherAcceptedAt;
    if (other.isPosted() ? cameFirst : acceptedAt < other.writtenAt) {
      return true;
    }
    return (cameFirst && clock == Clock.TRUSTED && other.clock == Clock.TRUSTED)
        ? writtenAt < other.writtenAt
        : writtenBy() < (other.isPosted() ? otherAcceptedAt : other.writtenAt);
  }

  /**
   * A reader gives a shard no record twice. So what it gives later is the later in its partition,
   * even if brokers that were put back have given it a lower epoch or offset.
   */
  private boolean wasReadBefore(long acceptedAt, Provenance other, long otherAcceptedAt) {
    return other.isInTurn
        && acceptedAt < otherAcceptedAt
        && (!isOutOfTurn() || acceptedAt < other.writtenAt);
  }

  /** Whether the shard is known to have got it apart from its partition's other records. */
  public boolean isOutOfTurn() {
    return isJudged() && !isInTurn;
  }

  /** The latest that it can have been written by any writer's clock, or {@link Times#NEVER}. */
  public long writtenBy() {
    return clock == Clock.TRUSTED ? writtenAt + SKEW : Times.NEVER;
  }

  public boolean isPosted() {
    return partition < 0;
  }

  public boolean isDeletion() {
    return kind == Kind.ROW_DELETED || kind == Kind.ENTITY_DELETED;
  }

  /** Of a {@link #link}. */
  public static boolean isDeletion(long link) {
    return link < 0;
  }

  /** Only then do two records have an order. */
  public boolean sharesPartitionWith(Provenance other) {
    return partition >= 0 && partition == other.partition && topic == other.topic;
  }

  /** Whether it is known to be the later record. */
  public boolean follows(Provenance other) {
    return sharesPartitionWith(other) && BY_PARTITION.compare(this, other) > 0;
  }

  /**
   * What a view's row keeps in the cell of an import's {@code available_at}, to be matched with
   * this. It is negative for a deletion, and below every {@link Stamp}.
   */
  public long link() {
    long place = (long) partition << OFFSET_BITS | offset;
    return isDeletion() ? ~place : place;
  }
}
