package dev.furrow.replication;

import dev.furrow.core.Bytes;
import java.util.List;

/**
 * The answer to a write that reached the shard's log.
 *
 * @param acceptedAt the time of the cut that accepted it, or the attempt at it that was stored
 * @param applied false if the store turned it down: its deadline had passed, its load was sealed, a
 *     mark did not start at its lane's next offset, or a replay was overtaken. The primary turns
 *     down a former reader's write itself.
 * @param hiddenRows its streamed rows that a load, import or patch keeps from every read
 * @param inDoubt it was turned down since an earlier attempt may be stored; {@link Shards#write}
 *     fails then
 * @param pieces of an entry that packs several writes, the answer to each. No writer sees any.
 */
public record Receipt(
    long acceptedAt, boolean applied, int hiddenRows, boolean inDoubt, List<Receipt> pieces) {
  private static final int APPLIED = 1;
  private static final int IN_DOUBT = 2;

  public Receipt(long acceptedAt, boolean applied, int hiddenRows, boolean inDoubt) {
    this(acceptedAt, applied, hiddenRows, inDoubt, List.of());
  }

  public Receipt(long acceptedAt, boolean applied, int hiddenRows) {
    this(acceptedAt, applied, hiddenRows, false);
  }

  public Receipt(long acceptedAt, boolean applied) {
    this(acceptedAt, applied, 0);
  }

  /** The answer to an entry of these writes. */
  public static Receipt ofEntry(long acceptedAt, List<Receipt> writes) {
    return writes.size() == 1 ? writes.getFirst() : new Receipt(acceptedAt, true, 0, false, writes);
  }

  public Bytes.Writer writeTo(Bytes.Writer out) {
    int outcome = (applied ? APPLIED : 0) | (inDoubt ? IN_DOUBT : 0);
    return out.int64(acceptedAt).int8(outcome).varint(hiddenRows);
  }

  public static Receipt readFrom(Bytes.Reader in) {
    long acceptedAt = in.int64();
    int outcome = in.int8();
    return new Receipt(acceptedAt, outcome == APPLIED, in.count(), outcome == IN_DOUBT);
  }
}
