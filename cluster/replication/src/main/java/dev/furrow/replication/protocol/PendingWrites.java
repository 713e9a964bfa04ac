package dev.furrow.replication.protocol;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.replication.Receipt;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The writers who wait for this node's word on entries that it made as primary. */
final class PendingWrites {
  private static final long MAX_BYTES = 32 << 20;
  private static final int MAX_WRITES = 16_384;

  private record Pending(int epoch, long position, int size, CompletableFuture<Receipt> writer) {}

  private final NavigableMap<Long, Pending> byPosition = new TreeMap<>();
  private long bytes;

  boolean isFull() {
    return bytes >= MAX_BYTES || byPosition.size() >= MAX_WRITES;
  }

  void add(Entry entry, CompletableFuture<Receipt> writer) {
    int size = entry.payload().length;
    byPosition.put(entry.position(), new Pending(entry.epoch(), entry.position(), size, writer));
    bytes += size;
  }

  void applied(long position, Receipt receipt) {
    Pending pending = byPosition.remove(position);
    if (pending != null) {
      bytes -= pending.size();
      pending.writer().complete(receipt);
    }
  }

  /**
   * An entry that a later epoch cut off can never be accepted, so its writer may try again. Nothing
   * else shows that: a retired shard lists only its closing epoch.
   */
  void refuseSuperseded(ShardLog log) {
    for (Iterator<Pending> all = byPosition.values().iterator(); all.hasNext(); ) {
      Pending pending = all.next();
      if (pending.epoch() < log.epochAt(pending.position())) {
        all.remove();
        fail(pending, FurrowException.unavailable("the shard's primary changed"));
      }
    }
  }

  /** Gives up on entries that this copy will not apply soon, and so has no verdict for. */
  void abandonThrough(long position) {
    NavigableMap<Long, Pending> skipped = byPosition.headMap(position, true);
    while (!skipped.isEmpty()) {
      fail(
          skipped.pollFirstEntry().getValue(),
          new FurrowException(
              ErrorCode.OUTCOME_UNKNOWN,
              "the primary lost its copy or its majority; a retry is safe"));
    }
  }

  private void fail(Pending pending, FurrowException failure) {
    bytes -= pending.size();
    pending.writer().completeExceptionally(failure);
  }
}
