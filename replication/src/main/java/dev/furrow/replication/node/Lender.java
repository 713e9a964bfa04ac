package dev.furrow.replication.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.backup.Lease;
import dev.furrow.replication.Leases;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Snapshot;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/** Lends this node's stores to peers and backups, and reaches the leases of other nodes. */
final class Lender implements Leases {
  private static final int ATTEMPTS = 4;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SCRUB_TIMEOUT = Duration.ofHours(12);

  private static final class Loan {
    final int shard;
    final Snapshot snapshot;
    final long keepsLogAfter;
    volatile long renewedAt = System.nanoTime();

    Loan(int shard, Snapshot snapshot, long keepsLogAfter) {
      this.shard = shard;
      this.snapshot = snapshot;
      this.keepsLogAfter = keepsLogAfter;
    }
  }

  private final Peers peers;
  private final Map<Integer, StoreFolder> folders;
  private final Map<String, Loan> loans = new ConcurrentHashMap<>();

  Lender(Peers peers, Map<Integer, StoreFolder> folders) {
    this.peers = peers;
    this.folders = folders;
  }

  void listen() {
    peers.answerSlowly(Peers.LEASE_BEGIN, in -> onBorrow(in.count(), in.varint()));
    peers.answerSlowly(Peers.LEASE_READ, in -> onRead(in.string(), in.count(), in.varint()));
    peers.answerSlowly(Peers.LEASE_RENEW, in -> onRenew(in.string()));
  }

  /** Borrows a peer's newest flushed store, if that reaches beyond a position. */
  CompletableFuture<Lease> borrow(String node, int shard, long beyond) {
    return peers
        .call(node, Peers.LEASE_BEGIN, Peers.body(0).varint(shard).varint(beyond), CALL_TIMEOUT)
        .thenApply(in -> Json.read(in.sized(), Lease.class));
  }

  private Bytes.Writer onBorrow(int shard, long beyond) {
    ShardStore store = folder(shard).readable();
    if (store == null || store.flushed().position() <= beyond) {
      throw FurrowException.unavailable(peers.self() + " has no newer store of shard " + shard);
    }
    // The peer will need the log from where this store ends, however long the copy takes.
    Snapshot snapshot = store.snapshot();
    Lease lease = lend(new Loan(shard, snapshot, snapshot.progress().position()));
    return Peers.body(0).sized(Json.bytes(lease));
  }

  @Override
  public CompletableFuture<Lease> lendAt(int shard, long time) {
    if (!peers.placement(shard).members().contains(peers.self())) {
      // A retiring copy is sent no more entries, so it would never reach that time.
      throw FurrowException.unavailable("shard " + shard + " has moved from " + peers.self());
    }
    return folder(shard)
        .snapshotAt(time)
        .thenApply(snapshot -> lend(new Loan(shard, snapshot, Long.MAX_VALUE)));
  }

  private Lease lend(Loan loan) {
    String id = UUID.randomUUID().toString();
    loans.put(id, loan);
    List<Lease.File> files =
        loan.snapshot.files().stream()
            .map(path -> new Lease.File(path.getFileName().toString(), path.toFile().length()))
            .toList();
    var progress = loan.snapshot.progress();
    return new Lease(peers.self(), id, loan.shard, progress.position(), progress.time(), files);
  }

  @Override
  public CompletableFuture<byte[]> read(String node, String lease, int file, long offset) {
    return read(node, Peers.body(0).string(lease).varint(file).varint(offset), ATTEMPTS);
  }

  /** A dropped connection should not cost a copy that is hours along. */
  private CompletableFuture<byte[]> read(String node, Bytes.Writer request, int attempts) {
    return peers
        .call(node, Peers.LEASE_READ, request, CALL_TIMEOUT)
        .thenApply(Bytes.Reader::sized)
        .exceptionallyComposeAsync(
            failure ->
                attempts > 1 && FurrowException.of(failure).code().retryable()
                    ? read(node, request, attempts - 1)
                    : CompletableFuture.failedFuture(failure),
            CompletableFuture.delayedExecutor(250, MILLISECONDS));
  }

  private Bytes.Writer onRead(String lease, int file, long offset) {
    var files = loan(lease).snapshot.files();
    if (!Files.exists(files.getLast())) {
      throw FurrowException.notFound(
          peers.self() + " has given up or rebuilt the copy that it lent; start the copy again");
    }
    if (file >= files.size() || offset < 0 || offset >= files.get(file).toFile().length()) {
      throw FurrowException.notFound("the lease has no byte " + offset + " in a file " + file);
    }
    try (RandomAccessFile in = new RandomAccessFile(files.get(file).toFile(), "r")) {
      byte[] chunk = new byte[(int) Math.min(Lease.CHUNK_BYTES, in.length() - offset)];
      in.seek(offset);
      in.readFully(chunk);
      return Peers.body(chunk.length).sized(chunk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public CompletableFuture<Void> renew(String node, String lease) {
    return peers
        .call(node, Peers.LEASE_RENEW, Peers.body(0).string(lease), CALL_TIMEOUT)
        .thenAccept(_ -> {});
  }

  private Bytes.Writer onRenew(String lease) {
    loan(lease).renewedAt = System.nanoTime();
    return Peers.body(0);
  }

  @Override
  public CompletableFuture<Void> scrub(String node, int shard) {
    return peers
        .call(node, Peers.SCRUB, Peers.body(0).varint(shard), SCRUB_TIMEOUT)
        .thenAccept(_ -> {});
  }

  /** See {@link dev.furrow.replication.protocol.CopyStore#lent}. */
  long oldestLent(int shard) {
    return loans.values().stream()
        .filter(loan -> loan.shard == shard)
        .mapToLong(loan -> loan.keepsLogAfter)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void releaseLapsed() {
    loans.forEach(
        (id, loan) -> {
          if (System.nanoTime() - loan.renewedAt > Lease.TERM.toNanos()) {
            loans.remove(id);
            Thread.startVirtualThread(() -> release(loan));
          }
        });
  }

  private static void release(Loan loan) {
    try {
      loan.snapshot.close();
    } catch (UncheckedIOException e) {
      LoggerFactory.getLogger(Lender.class).warn("Can't delete a lent store's links", e);
    }
  }

  private Loan loan(String lease) {
    Loan loan = loans.get(lease);
    if (loan == null) {
      throw FurrowException.notFound(
          peers.self() + " has restarted or let the lease lapse; start the copy again");
    }
    return loan;
  }

  private StoreFolder folder(int shard) {
    StoreFolder folder = folders.get(shard);
    if (folder == null) {
      throw FurrowException.unavailable(peers.self() + " holds no copy of shard " + shard);
    }
    return folder;
  }
}
