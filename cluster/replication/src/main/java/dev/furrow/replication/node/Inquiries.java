package dev.furrow.replication.node;

import dev.furrow.core.Bytes;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.replication.node.RecentReceipts.Fingerprint;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a shard's new primary what became of a write that the last one never answered. That is
 * settled by then. To send it again unasked would undo any correction that was made meanwhile.
 */
final class Inquiries {
  private static final Duration CATCH_UP = Duration.ofSeconds(1);

  private final Peers peers;

  Inquiries(Peers peers) {
    this.peers = peers;
  }

  void listen(Shards shards, Map<Integer, StoreFolder> folders) {
    peers.answer(
        Peers.INQUIRY,
        in -> {
          int shard = in.count();
          long sentAfter = in.int64();
          long settledBy = in.int64();
          Fingerprint write = Fingerprint.readFrom(in);
          return shards
              .awaitReadable(shard, settledBy, CATCH_UP)
              .thenApply(
                  store ->
                      Objects.requireNonNull(folders.get(shard))
                          .receiptsOf(store)
                          .find(write, sentAfter)
                          .map(Inquiries::encode)
                          .orElse(Peers.body(0)));
        });
  }

  /** Empty if it was never accepted. Call it once this node has heard of the later epoch. */
  CompletableFuture<Optional<Receipt>> ask(int shard, Fingerprint write, long sentAfter) {
    String primary = Objects.requireNonNull(peers.placement(shard).primary());
    Bytes.Writer question = Peers.body(0).varint(shard).int64(sentAfter).int64(peers.time());
    return peers
        .call(primary, Peers.INQUIRY, write.writeTo(question), CATCH_UP)
        .thenApply(in -> in.remaining() == 0 ? Optional.empty() : Optional.of(decode(in)));
  }

  static Bytes.Writer encode(Receipt receipt) {
    return Peers.body(0)
        .int64(receipt.acceptedAt())
        .int8(receipt.applied() ? 1 : 0)
        .varint(receipt.hiddenRows());
  }

  static Receipt decode(Bytes.Reader in) {
    return new Receipt(in.int64(), in.int8() == 1, in.count());
  }
}
