package dev.furrow.server.jobs;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.Bytes;
import dev.furrow.core.Futures;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.features.CheckpointExchange;
import dev.furrow.features.Checkpoints;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.store.FileSet;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Carries a {@link CheckpointExchange} between nodes. */
public final class PeerCheckpoints {
  /** A segment's checkpoints take under a minute to build. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);

  private final Supplier<Catalog> catalog;
  private final PeerFiles peers;

  private PeerCheckpoints(Supplier<Catalog> catalog, PeerFiles peers) {
    this.catalog = catalog;
    this.peers = peers;
  }

  /** From now on, this node both offers and takes checkpoints. */
  public static void connect(
      Checkpoints checkpoints,
      Transport transport,
      Supplier<Catalog> catalog,
      PeerFiles peers,
      MeterRegistry metrics) {
    CheckpointExchange exchange = checkpoints.exchange();
    transport.on(
        MessageType.OFFER_CHECKPOINTS,
        (_, body) -> {
          Bytes.Reader in = new Bytes.Reader(body);
          return PeerFiles.orStillAtWork(
              exchange
                  .offerFor(in.string(), in.string().compareTo(peers.self()) < 0)
                  .thenApply(offer -> Json.bytes(offer.stream().toList())));
        });
    transport.on(
        MessageType.READ_CHECKPOINTS,
        (_, body) -> {
          Bytes.Reader in = new Bytes.Reader(body);
          return CompletableFuture.supplyAsync(
              () -> exchange.read(in.string(), in.varint()), peers.lending());
        });
    exchange.joinPeers(new PeerCheckpoints(catalog, peers)::peersOf);
    FunctionCounter.builder("furrow.checkpoints.fetched", checkpoints, Checkpoints::fetchedFiles)
        .register(metrics);
  }

  private List<CheckpointExchange.Peer> peersOf(long hash) {
    Catalog now = catalog.get();
    return peers.liveMembers(now.shardMap().shardOf(hash)).stream()
        .filter(node -> !peers.isSelf(node) && now.cluster().level().isAtLeast(Level.V0_6))
        .<CheckpointExchange.Peer>map(Member::new)
        .toList();
  }

  private final class Member implements CheckpointExchange.Peer {
    private final String node;

    Member(String node) {
      this.node = node;
    }

    @Override
    public Optional<FileSet> offerFor(String sha256) {
      byte[] question = new Bytes.Writer().string(sha256).string(peers.self()).toArray();
      byte[] reply =
          Futures.await(
              peers.askUntilDone(node, MessageType.OFFER_CHECKPOINTS, question, LONGEST_WAIT));
      return Stream.of(Json.read(reply, FileSet[].class)).findAny();
    }

    @Override
    public byte[] read(String sha256, long offset) {
      byte[] question = new Bytes.Writer().string(sha256).varint(offset).toArray();
      return Futures.await(peers.call(node, MessageType.READ_CHECKPOINTS, question));
    }
  }
}
