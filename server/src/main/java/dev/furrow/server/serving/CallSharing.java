package dev.furrow.server.serving;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.Json;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.server.node.NodeContext;
import java.util.concurrent.CompletableFuture;

/**
 * Gives {@link RecentCalls} to the other copies of their shards. Otherwise a node's death would
 * make a caller's older way of calling look like its newest.
 */
final class CallSharing {
  private static final MessageType SHARE = new MessageType(76, MessageType.Lane.DATA);

  private record Shared(Question question, long time) {}

  private CallSharing() {}

  static void start(NodeContext node, RecentCalls calls) {
    node.transport()
        .on(
            SHARE,
            (_, body) -> {
              Shared shared = Json.read(body, Shared.class);
              calls.learn(shared.question(), shared.time());
              return CompletableFuture.completedFuture(Transport.EMPTY);
            });
    calls.shareWith((question, time) -> send(node, new Shared(question, time)));
  }

  private static void send(NodeContext node, Shared shared) {
    Catalog catalog = node.catalog();
    byte[] body = Json.bytes(shared);
    int shard = shared.question().request().entity().shard(node.shardCount());
    for (String member : catalog.placement(shard).members()) {
      if (!member.equals(node.self().name())
          && catalog.findNode(member) instanceof NodeRecord peer) {
        node.transport().send(NodeContext.addressOf(peer), SHARE, body);
      }
    }
  }
}
