package dev.furrow.replication.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.net.MessageType;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The cluster as of this node's newest update, and calls to its nodes by name. */
final class ShardPeers {

  private static final int CALL_VERSION = 1;

  private final String self;
  private final Transport transport;
  private volatile Catalog catalog = Catalog.EMPTY;
  private volatile long time;

  ShardPeers(String self, Transport transport) {
    this.self = self;
    this.transport = transport;
  }

  /** Starts the body of a call or of its reply. */
  static Bytes.Writer body(int likelyBytes) {
    return exactBody(likelyBytes + 32);
  }

  /** One that gets just so many bytes is sent without a copy. */
  static Bytes.Writer exactBody(int bytes) {
    return new Bytes.Writer(1 + bytes).int8(CALL_VERSION);
  }

  private static Bytes.Reader open(byte[] body) {
    return new Bytes.Reader(body).expectVersion(CALL_VERSION, "a replication call");
  }

  void onUpdate(TimelineUpdate update) {
    catalog = update.catalog();
    time = update.time();
  }

  String self() {
    return self;
  }

  Catalog catalog() {
    return catalog;
  }

  long time() {
    return time;
  }

  /** Whether streamed writes share messages and log entries. */
  boolean packsWrites() {
    return catalog.created() && catalog.cluster().level().isAtLeast(Level.V0_6);
  }

  boolean hasSplit(int shard) {
    return shard < catalog.splits().done();
  }

  /** Has no members until this node has heard from the registry. */
  ShardPlacement placement(int shard) {
    List<ShardPlacement> all = catalog.allPlacements();
    return shard < all.size() ? all.get(shard) : ShardPlacement.unplaced(shard);
  }

  void send(String node, MessageType type, byte[] body) {
    NodeAddress address = addressOf(node);
    if (address != null) {
      transport.send(address, type, body);
    }
  }

  CompletableFuture<Bytes.Reader> call(
      String node, MessageType type, Bytes.Writer body, Duration timeout) {
    NodeAddress address = addressOf(node);
    return address == null
        ? CompletableFuture.failedFuture(FurrowException.unavailable(node + " left the cluster"))
        : transport.call(address, type, body.finish(), timeout).thenApply(ShardPeers::open);
  }

  /** The handler runs on an event loop. */
  void answer(MessageType type, Function<Bytes.Reader, CompletableFuture<Bytes.Writer>> handler) {
    transport.on(type, (_, body) -> handler.apply(open(body)).thenApply(Bytes.Writer::toArray));
  }

  /** The handler may block. */
  void answerSlowly(MessageType type, Function<Bytes.Reader, Bytes.Writer> handler) {
    answer(
        type,
        request ->
            CompletableFuture.supplyAsync(
                () -> handler.apply(request), Thread::startVirtualThread));
  }

  private @Nullable NodeAddress addressOf(String node) {
    NodeRecord record = catalog.findNode(node);
    return record == null ? null : new NodeAddress(record.host(), record.port()).of(node);
  }
}
