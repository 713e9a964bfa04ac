package dev.furrow.server.ingest;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Spreads one batch over its shards, and sums up what became of it. */
public final class ShardWrites {
  private ShardWrites() {}

  /** Starts a write on each shard whose part has rows, one after another. */
  public static Map<Integer, CompletableFuture<Receipt>> start(
      Shards shards,
      List<RowBatch> parts,
      Deadline deadline,
      Function<RowBatch, ShardWrite> toWrite) {
    Map<Integer, CompletableFuture<Receipt>> writes = new TreeMap<>();
    for (int shard = 0; shard < parts.size(); shard++) {
      if (parts.get(shard).size() > 0) {
        ShardWrite write = toWrite.apply(parts.get(shard)).withDeadline(deadline.time());
        writes.put(shard, shards.write(shard, write));
      }
    }
    return writes;
  }

  public static Receipt await(Timeline timeline, Collection<CompletableFuture<Receipt>> writes) {
    return await(timeline, writes, Deadline.NONE);
  }

  /** Waits for them all. A failure claims that nothing was stored only if that is so of each. */
  public static Receipt await(
      Timeline timeline, Collection<CompletableFuture<Receipt>> writes, Deadline deadline) {
    if (deadline.chosen()) {
      RegistryContact.await(timeline, writes, deadline.time());
    }
    long acceptedAt = writes.isEmpty() ? timeline.time() : 0;
    boolean applied = true;
    int hiddenRows = 0;
    List<FurrowException> failures = new ArrayList<>();
    for (CompletableFuture<Receipt> write : writes) {
      try {
        Receipt receipt = Futures.await(write);
        if (receipt.acceptedAt() > deadline.time()) {
          failures.add(deadline.missed(receipt.acceptedAt()));
        }
        acceptedAt = Math.max(acceptedAt, receipt.acceptedAt());
        applied &= receipt.applied();
        hiddenRows += receipt.hiddenRows();
      } catch (FurrowException e) {
        failures.add(e);
      }
    }
    if (failures.isEmpty()) {
      return new Receipt(acceptedAt, applied, hiddenRows);
    }
    if (failures.size() == writes.size()
        && failures.stream().noneMatch(failure -> failure.code() == ErrorCode.OUTCOME_UNKNOWN)) {
      throw failures.getFirst();
    }
    throw new FurrowException(
        ErrorCode.OUTCOME_UNKNOWN,
        "some of the write may be stored (%s); send it again, and each row counts once"
            .formatted(failures.getFirst().getMessage()));
  }
}
