package dev.furrow.replication.node;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.ShardMap;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a write that a shard never stored, because it split, to its children. */
final class DividedWrite {
  private record Half(boolean hasRows, @Nullable Receipt receipt, @Nullable Throwable failure) {
    @Nullable FurrowException refusal() {
      FurrowException why = failure == null ? null : FurrowException.of(failure);
      return why == null || why.code() == ErrorCode.OUTCOME_UNKNOWN ? null : why;
    }
  }

  private DividedWrite() {}

  static CompletableFuture<Receipt> send(
      Shards shards, ShardMap map, int parent, ShardWrite write) {
    List<CompletableFuture<Half>> halves =
        map.childrenOf(parent).stream()
            .map(
                child -> {
                  ShardWrite part = write.within(map.rangeOf(child));
                  boolean hasRows = part.rows().size() > 0;
                  return shards
                      .write(child, part)
                      .handle((receipt, failure) -> new Half(hasRows, receipt, failure));
                })
            .toList();
    return halves.getFirst().thenCombine(halves.getLast(), DividedWrite::join);
  }

  /** The caller takes the outcome for the whole write's, so the halves must agree on it. */
  private static Receipt join(Half lower, Half upper) {
    if (lower.receipt() instanceof Receipt one
        && upper.receipt() instanceof Receipt other
        && one.applied() == other.applied()) {
      long acceptedAt =
          lower.hasRows() == upper.hasRows()
              ? Math.max(one.acceptedAt(), other.acceptedAt())
              : (lower.hasRows() ? one : other).acceptedAt();
      return new Receipt(acceptedAt, one.applied(), one.hiddenRows() + other.hiddenRows());
    }
    throw lower.refusal() instanceof FurrowException refusal && upper.refusal() != null
        ? refusal
        : new FurrowException(
            ErrorCode.OUTCOME_UNKNOWN,
            "the shard split, and only part of the write may be stored; a retry is safe");
  }
}
