package dev.furrow.replication.node;

import dev.furrow.replication.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the streamed writes that reach a primary together, and makes one {@link PackedEntry} of
 * each shard's. So a log grows by an entry a beat, however many nodes write to it. It runs in the
 * protocol's turns.
 */
final class EntryPacker {
  /** A larger entry would save nothing more. */
  private static final int PACK_BYTES = 1 << 20;

  /** See {@link dev.furrow.replication.protocol.Replicas#write}. */
  @FunctionalInterface
  interface Log {
    void write(int shard, int sentInEpoch, byte[] payload, CompletableFuture<Receipt> writer);
  }

  private static final class Pack {
    final int sentInEpoch;
    final List<byte[]> writes = new ArrayList<>();
    final List<CompletableFuture<Receipt>> writers = new ArrayList<>();
    int bytes;

    Pack(int sentInEpoch) {
      this.sentInEpoch = sentInEpoch;
    }

    void answer(Receipt receipt, @Nullable Throwable failure) {
      for (int i = 0; i < writers.size(); i++) {
        if (failure != null) {
          writers.get(i).completeExceptionally(failure);
        } else {
          writers.get(i).complete(writers.size() == 1 ? receipt : receipt.pieces().get(i));
        }
      }
    }
  }

  private final Log log;
  private Map<Integer, Pack> open = new HashMap<>();

  EntryPacker(Log log) {
    this.log = log;
  }

  void add(int shard, int sentInEpoch, byte[] write, CompletableFuture<Receipt> writer) {
    if (open.get(shard) instanceof Pack last
        && (last.sentInEpoch != sentInEpoch || last.bytes + write.length > PACK_BYTES)) {
      open.remove(shard);
      append(shard, last);
    }
    Pack pack = open.computeIfAbsent(shard, _ -> new Pack(sentInEpoch));
    pack.writes.add(write);
    pack.writers.add(writer);
    pack.bytes += write.length;
  }

  void flush() {
    if (!open.isEmpty()) {
      Map<Integer, Pack> closed = open;
      open = new HashMap<>();
      closed.forEach(this::append);
    }
  }

  private void append(int shard, Pack pack) {
    byte[] payload = PackedEntry.of(pack.writes);
    pack.writes.clear();
    CompletableFuture<Receipt> answer = new CompletableFuture<>();
    var _ = answer.whenComplete(pack::answer);
    log.write(shard, pack.sentInEpoch, payload, answer);
  }
}
