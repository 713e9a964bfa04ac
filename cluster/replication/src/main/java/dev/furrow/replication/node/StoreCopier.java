package dev.furrow.replication.node;

import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.backup.Lease;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.bytes.DirectFiles;
import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Copies peers' stores to this node, a few at a time. */
final class StoreCopier {
  private static final int DOWNLOADS_AT_ONCE = 4;
  private static final int CHUNKS_IN_FLIGHT = 8;

  private final ShardPeers peers;
  private final Lender lender;
  private final Semaphore downloads = new Semaphore(DOWNLOADS_AT_ONCE, true);

  StoreCopier(ShardPeers peers, Lender lender) {
    this.peers = peers;
    this.lender = lender;
  }

  /**
   * Fills an empty folder with a peer's store, at the pace of upkeep.
   *
   * @param verify checks it, given the names of the files that may be damaged
   */
  void download(
      String peer,
      int shard,
      long beyond,
      IncomingFiles incoming,
      Path folder,
      Consumer<Set<String>> verify)
      throws IOException {
    Background.UPKEEP.runIo(() -> downloadNow(peer, shard, beyond, incoming, folder, verify));
  }

  private void downloadNow(
      String peer,
      int shard,
      long beyond,
      IncomingFiles incoming,
      Path folder,
      Consumer<Set<String>> verify)
      throws IOException {
    downloads.acquireUninterruptibly();
    Thread renewer = null;
    try {
      Lease lease = Futures.await(lender.borrow(peer, shard, beyond));
      renewer = Thread.startVirtualThread(() -> keepRenewing(lease));
      Set<String> unverified =
          incoming.gather(
              lease.files(), (file, offset, out) -> downloadRest(lease, file, offset, out), folder);
      awaitCatalog(lease.time());
      verify.accept(unverified);
    } catch (CorruptStoreException e) {
      incoming.doubt();
      // Most likely the peer's own file is damaged, and it would go on offering it.
      var _ = lender.scrub(peer, shard);
      throw e;
    } finally {
      if (renewer != null) {
        renewer.interrupt();
      }
      downloads.release();
    }
  }

  private void keepRenewing(Lease lease) {
    while (!Thread.currentThread().isInterrupted()) {
      var _ = lender.renew(lease.node(), lease.id());
      LockSupport.parkNanos(Lease.TERM.toNanos() / 8);
    }
  }

  private void downloadRest(Lease lease, int file, long offset, IncomingFiles.Sink out)
      throws IOException {
    long size = lease.files().get(file).bytes();
    int most =
        peers.catalog().cluster().level().isAtLeast(Level.V0_6)
            ? DirectFiles.CHUNK_BYTES
            : Lease.CHUNK_BYTES;
    Queue<CompletableFuture<byte[]>> window = new ArrayDeque<>();
    for (long asked = offset; asked < size || !window.isEmpty(); ) {
      for (; asked < size && window.size() < CHUNKS_IN_FLIGHT; asked += most) {
        window.add(lender.read(lease.node(), lease.id(), file, asked, most));
      }
      byte[] chunk = Futures.await(window.remove());
      out.write(chunk, 0, chunk.length);
    }
  }

  /** A store must not be opened with a catalog that is older than its rows. */
  private void awaitCatalog(long time) throws IOException {
    try {
      while (peers.time() < time) {
        Thread.sleep(10);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the node is stopping", e);
    }
  }
}
