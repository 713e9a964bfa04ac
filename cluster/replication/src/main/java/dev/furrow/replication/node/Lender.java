package dev.furrow.replication.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.backup.Lease;
import dev.furrow.net.MessageType;
import dev.furrow.replication.Leases;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.FileTrees;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Snapshot;
import dev.furrow.store.engine.Storage;
import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Lends this node's stores to peers and backups, and reaches the leases of other nodes. */
final class Lender implements Leases {
  private static final int ATTEMPTS = 4;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final long SAVE_WAIT_MILLIS = 2_000;
  private static final Duration LEND_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration SCRUB_TIMEOUT = Duration.ofHours(12);

  private final ShardPeers peers;
  private final Map<Integer, StoreFolder> folders;
  private final Storage storage;
  private final Path lentFolder;
  private final Map<String, Loan> loans = new ConcurrentHashMap<>();

  /** Empties {@code lentFolder}, since no lease outlasts its process. */
  Lender(ShardPeers peers, Map<Integer, StoreFolder> folders, Storage storage, Path lentFolder)
      throws IOException {
    this.peers = peers;
    this.folders = folders;
    this.storage = storage;
    this.lentFolder = lentFolder;
    FileTrees.delete(lentFolder);
  }

  void listen() {
    peers.answerSlowly(MessageType.LEASE_BEGIN, in -> onBorrow(in.count(), in.varint()));
    peers.answer(MessageType.LEASE_AT, in -> onLendAt(in.count(), in.int64()));
    peers.answerSlowly(MessageType.LEASE_READ, this::onRead);
    peers.answerSlowly(MessageType.LEASE_RENEW, in -> onRenew(in.string()));
  }

  /** Borrows a peer's newest flushed store, if that reaches beyond a position. */
  CompletableFuture<Lease> borrow(String node, int shard, long beyond) {
    return peers
        .call(
            node,
            MessageType.LEASE_BEGIN,
            ShardPeers.body(0).varint(shard).varint(beyond),
            CALL_TIMEOUT)
        .thenApply(Lender::leaseIn);
  }

  private Bytes.Writer onBorrow(int shard, long beyond) {
    ShardStore store = folder(shard).readable();
    if (store == null || store.flushed().position() <= beyond) {
      throw FurrowException.unavailable(peers.self() + " has no newer store of shard " + shard);
    }
    requirePurged(shard, store);
    // The peer replays whatever the snapshot lacks, which may be a GiB of the log.
    var _ =
        store
            .aheadOfOthers(store.save())
            .exceptionally(_ -> null)
            .completeOnTimeout(null, SAVE_WAIT_MILLIS, MILLISECONDS)
            .join();
    // The peer will need the log from where this store ends, however long the copy takes.
    Snapshot snapshot = store.snapshot(/* withDerived= */ true);
    return lend(shard, snapshot, snapshot.progress().position(), false);
  }

  @Override
  public CompletableFuture<Lease> lendAt(String node, int shard, long time) {
    return peers
        .call(
            node, MessageType.LEASE_AT, ShardPeers.body(0).varint(shard).int64(time), LEND_TIMEOUT)
        .thenApply(Lender::leaseIn);
  }

  private CompletableFuture<Bytes.Writer> onLendAt(int shard, long time) {
    if (!peers.placement(shard).members().contains(peers.self())) {
      // A retiring copy is sent no more entries, so it would never reach that time.
      throw FurrowException.unavailable("shard " + shard + " has moved from " + peers.self());
    }
    requirePurged(shard, folder(shard).readable());
    return folder(shard)
        .snapshotAt(time)
        .thenApplyAsync(
            snapshot -> lend(shard, snapshot, Long.MAX_VALUE, true), Thread::startVirtualThread);
  }

  /** A store from an old disk would spread rows that count as purged. It catches up unasked. */
  private void requirePurged(int shard, @Nullable ShardStore store) {
    if (store != null && peers.catalog().purges().haveLeftBehind(store.purgeMark().ended())) {
      throw FurrowException.unavailable(
          "%s has yet to make up for a purge of shard %d".formatted(peers.self(), shard));
    }
  }

  private Bytes.Writer lend(int shard, Snapshot snapshot, long keepsLogAfter, boolean isWhole) {
    Loan loan = new Loan(peers.self(), shard, snapshot, keepsLogAfter, isWhole, lentFolder);
    loans.put(loan.lease.id(), loan);
    return ShardPeers.body(0).sized(Json.bytes(loan.lease));
  }

  private static Lease leaseIn(Bytes.Reader reply) {
    return Json.read(reply.sized(), Lease.class);
  }

  @Override
  public CompletableFuture<byte[]> read(String node, String lease, int file, long offset) {
    return read(node, lease, file, offset, Lease.CHUNK_BYTES);
  }

  /** Before level 6, {@code most} must be the usual. */
  CompletableFuture<byte[]> read(String node, String lease, int file, long offset, int most) {
    Bytes.Writer request = ShardPeers.body(0).string(lease).varint(file).varint(offset);
    return read(node, most == Lease.CHUNK_BYTES ? request : request.varint(most), ATTEMPTS);
  }

  /** A dropped connection should not cost a copy that is hours along. */
  private CompletableFuture<byte[]> read(String node, Bytes.Writer request, int attempts) {
    return peers
        .call(node, MessageType.LEASE_READ, request, CALL_TIMEOUT)
        .thenApply(Bytes.Reader::sized)
        .exceptionallyComposeAsync(
            failure ->
                attempts > 1 && FurrowException.of(failure).code().retryable()
                    ? read(node, request, attempts - 1)
                    : CompletableFuture.failedFuture(failure),
            CompletableFuture.delayedExecutor(250, MILLISECONDS));
  }

  private Bytes.Writer onRead(Bytes.Reader in) {
    Loan loan = loan(in.string());
    int file = in.count();
    long offset = in.varint();
    int most = in.remaining() > 0 ? Math.min(in.count(), Lease.CHUNK_BYTES) : Lease.CHUNK_BYTES;
    byte[] chunk = Background.UPKEEP.call(() -> false, () -> loan.read(file, offset, most));
    return ShardPeers.body(chunk.length).sized(chunk);
  }

  @Override
  public CompletableFuture<Void> renew(String node, String lease) {
    return peers
        .call(node, MessageType.LEASE_RENEW, ShardPeers.body(0).string(lease), CALL_TIMEOUT)
        .thenAccept(_ -> {});
  }

  private Bytes.Writer onRenew(String lease) {
    loan(lease).renew();
    return ShardPeers.body(0);
  }

  @Override
  public CompletableFuture<Void> scrub(String node, int shard) {
    return peers
        .call(node, MessageType.STORE_SCRUB, ShardPeers.body(0).varint(shard), SCRUB_TIMEOUT)
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> scrubLease(String node, String lease) {
    return peers
        .call(node, MessageType.LEASE_SCRUB, ShardPeers.body(0).string(lease), SCRUB_TIMEOUT)
        .thenAccept(_ -> {});
  }

  /** The copy itself may have been repaired or merged since, so it says nothing of these files. */
  void scrubHere(String lease) {
    Loan loan = loan(lease);
    try {
      loan.inspect(files -> StoreFolder.verify(storage, peers.catalog(), files, _ -> true));
    } catch (CorruptStoreException e) {
      loans.remove(lease);
      loan.release();
      var _ = scrub(peers.self(), loan.lease.shard());
      throw FurrowException.refused(peers.self() + " lent a damaged copy. " + e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** See {@link dev.furrow.replication.protocol.CopyStore#lent}. */
  long oldestLent(int shard) {
    return loans.values().stream()
        .filter(loan -> loan.lease.shard() == shard)
        .mapToLong(loan -> loan.keepsLogAfter)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean lendsFromBefore(long purge) {
    return loans.values().stream().anyMatch(loan -> loan.purged < purge);
  }

  void releaseLapsed() {
    loans.forEach(
        (id, loan) -> {
          if (loan.hasLapsed(peers.catalog().purges().latest())) {
            loans.remove(id);
            Thread.startVirtualThread(loan::release);
          }
        });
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
