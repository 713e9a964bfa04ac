package dev.furrow.server.archive;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Model;
import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.server.node.Addresses;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Has every live node fetch what a version reads, before an alias moves to it. */
public final class FetchFirst {
  private static final MessageType PREPARE = new MessageType(105, MessageType.Lane.DATA);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(200);

  private final Transport transport;
  private final Timeline timeline;

  public FetchFirst(Transport transport, Timeline timeline, ArchiveKeeper keeper) {
    this.transport = transport;
    this.timeline = timeline;
    transport.on(
        PREPARE,
        (_, body) ->
            CompletableFuture.supplyAsync(
                () -> {
                  Bytes.Reader in = new Bytes.Reader(body);
                  var version = timeline.currentCatalog().model(in.string()).version(in.count());
                  return new Bytes.Writer()
                      .int64(keeper.prepareFor(version.spec().refs()))
                      .toArray();
                },
                Thread::startVirtualThread));
  }

  /** Returns at once for a version that is in service. Throws UNAVAILABLE if it takes long. */
  public void await(Model model, int version) {
    if (timeline.catalog().archive() == null
        || model.aliases().values().stream()
            .anyMatch(alias -> alias.inService().anyMatch(kept -> kept == version))) {
      return;
    }
    byte[] body = new Bytes.Writer().string(model.name()).varint(version).toArray();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (long lacking = lackingOnNodes(body); lacking > 0; lacking = lackingOnNodes(body)) {
      if (System.nanoTime() - deadline > 0) {
        throw FurrowException.unavailable(
                "%s version %d reads history that the nodes are still fetching from the archive, with %,d MB to go; try again later, and see `furrow status`"
                    .formatted(model.name(), version, Math.ceilDiv(lacking, 1_000_000)))
            .onEveryNode();
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** A node that does not answer fetches afterwards, and reads through its cache until then. */
  private long lackingOnNodes(byte[] body) {
    Catalog catalog = timeline.catalog();
    return Futures.awaitAll(
            catalog.nodes().stream()
                .filter(node -> timeline.liveNodes().contains(node.name()))
                .map(
                    node ->
                        transport
                            .call(Addresses.of(node), PREPARE, body, CALL_TIMEOUT)
                            .thenApply(reply -> new Bytes.Reader(reply).int64())
                            .exceptionally(_ -> 0L))
                .toList())
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }
}
