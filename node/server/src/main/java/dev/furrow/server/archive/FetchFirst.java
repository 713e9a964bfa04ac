package dev.furrow.server.archive;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.server.node.Addresses;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Has every live node fetch what a version reads, before an alias moves to it. */
public final class FetchFirst {
  private static final MessageType PREPARE = new MessageType(105, MessageType.Lane.DATA);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** A frozen node must not hold up a rollback for long. */
  private static final Duration ROLLBACK_TIMEOUT = Duration.ofMillis(500);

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

  /**
   * Returns at once for a version that serves. One that a rollback would bring back may only just
   * have become so, and need only lack no more than its holder. Throws UNAVAILABLE if it takes
   * long.
   */
  public void await(Model model, int version) {
    Collection<Alias> aliases = model.aliases().values();
    if (timeline.catalog().archive() == null
        || aliases.stream().anyMatch(alias -> alias.serving().contains(version))
        || aliases.stream().anyMatch(alias -> isKeptReady(model, alias, version))) {
      return;
    }
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (long lacking; (lacking = lackingOnNodes(model, version, CALL_TIMEOUT)) > 0; ) {
      if (System.nanoTime() - deadline > 0) {
        throw FurrowException.unavailable(
                "%s version %d reads history that the nodes are still fetching from the archive, with %,d MB to go; try again later, and see `furrow status`"
                    .formatted(model.name(), version, Math.ceilDiv(lacking, 1_000_000)))
            .onEveryNode();
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private boolean isKeptReady(Model model, Alias alias, int version) {
    if (alias.keptReadyAt(timeline.time()).noneMatch(kept -> kept == version)) {
      return false;
    }
    long lacking = lackingOnNodes(model, version, ROLLBACK_TIMEOUT);
    return lacking == 0 || lacking <= lackingOnNodes(model, alias.version(), ROLLBACK_TIMEOUT);
  }

  /** A node that does not answer fetches afterwards, and reads through its cache until then. */
  private long lackingOnNodes(Model model, int version, Duration timeout) {
    byte[] body = new Bytes.Writer().string(model.name()).varint(version).toArray();
    Catalog catalog = timeline.catalog();
    return Futures.awaitAll(
            catalog.nodes().stream()
                .filter(node -> timeline.liveNodes().contains(node.name()))
                .map(
                    node ->
                        transport
                            .call(Addresses.of(node), PREPARE, body, timeout)
                            .thenApply(reply -> new Bytes.Reader(reply).int64())
                            .exceptionally(_ -> 0L))
                .toList())
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }
}
