package dev.furrow.replication.node;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.replication.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * From level 6 on, sends a turn's streamed writes in one call to each primary's node, where {@link
 * BundleReplies} answers. It runs in the protocol's turns, but for {@link #onAnswers}.
 */
final class WriteBundles {
  /** Stands where the call for a single write has its shard. */
  static final int SEVERAL_SHARDS = Integer.MAX_VALUE;

  private static final int BUNDLE_BYTES = 1 << 20;

  /** One write of a bundle. */
  record Piece(int shard, int sentInEpoch, byte[] payload) {
    static Piece readFrom(Bytes.Reader in) {
      return new Piece(in.count(), in.count(), in.sized());
    }

    int bytes() {
      return Bytes.varintBytes(shard)
          + Bytes.varintBytes(sentInEpoch)
          + Bytes.varintBytes(payload.length)
          + payload.length;
    }

    void writeTo(Bytes.Writer out) {
      out.varint(shard).varint(sentInEpoch).sized(payload);
    }
  }

  private static final class Bundle {
    final List<Piece> pieces = new ArrayList<>();
    final List<CompletableFuture<Receipt>> writers = new ArrayList<>();
    int bytes;
  }

  private final String self;
  private final Detours detours;
  private final Map<String, Bundle> open = new HashMap<>();
  private final Map<Long, List<CompletableFuture<Receipt>>> unanswered = new ConcurrentHashMap<>();

  /** From a random start, so that an answer to an earlier process fits no bundle of this one. */
  private long lastId = ThreadLocalRandom.current().nextLong();

  WriteBundles(String self, Detours detours) {
    this.self = self;
    this.detours = detours;
  }

  CompletableFuture<Receipt> add(String primary, Piece piece) {
    Bundle bundle = open.computeIfAbsent(primary, _ -> new Bundle());
    CompletableFuture<Receipt> writer = new CompletableFuture<>();
    bundle.pieces.add(piece);
    bundle.writers.add(writer);
    bundle.bytes += piece.bytes();
    if (bundle.bytes >= BUNDLE_BYTES) {
      open.remove(primary);
      send(primary, bundle);
    }
    return writer;
  }

  void flush() {
    open.forEach(this::send);
    open.clear();
  }

  private void send(String primary, Bundle bundle) {
    long id = ++lastId;
    byte[] head = new Bytes.Writer().varint(SEVERAL_SHARDS).string(self).int64(id).toArray();
    Bytes.Writer request =
        ShardPeers.exactBody(head.length + bundle.bytes).raw(head, 0, head.length);
    bundle.pieces.forEach(piece -> piece.writeTo(request));
    List<CompletableFuture<Receipt>> writers = bundle.writers;
    unanswered.put(id, writers);
    var _ =
        detours
            .write(primary, WriteKind.STREAMED, request)
            .thenAccept(this::onAnswers)
            .whenComplete(
                (_, failure) -> {
                  unanswered.remove(id);
                  if (failure != null) {
                    writers.forEach(writer -> writer.completeExceptionally(failure));
                  }
                });
  }

  /** Takes in the answers to some of a bundle's writes, or to all. */
  void onAnswers(Bytes.Reader in) {
    List<CompletableFuture<Receipt>> writers = unanswered.get(in.int64());
    while (writers != null && in.remaining() > 0) {
      CompletableFuture<Receipt> writer = writers.get(in.count());
      if (in.int8() == BundleReplies.RECEIPT) {
        writer.complete(Receipt.readFrom(in));
      } else {
        writer.completeExceptionally(
            new FurrowException(ErrorCode.valueOf(in.string()), in.string()));
      }
    }
  }
}
