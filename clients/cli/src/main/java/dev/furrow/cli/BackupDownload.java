package dev.furrow.cli;

import static dev.furrow.client.Request.escape;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.client.Response;
import dev.furrow.core.FanOut;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Repeated;
import dev.furrow.core.backup.Backup;
import dev.furrow.core.backup.BackupPlan;
import dev.furrow.core.backup.Lease;
import dev.furrow.files.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Copies the stores that a cluster has lent for a backup, and writes the manifest last. */
final class BackupDownload {
  private static final int SHARDS_AT_ONCE = 4;
  private static final int CHUNKS_IN_FLIGHT = 3;

  /** For each call to a lender while another copy is left to try. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration LAST_PATIENCE = Duration.ofMinutes(1);
  private static final Duration SCRUB_POLL = Duration.ofSeconds(2);
  private static final Duration SCRUB_TIMEOUT = Duration.ofHours(12);

  private final FurrowClient client;
  private final BackupPlan plan;
  private final Path dir;
  private final Progress progress;
  private final AtomicLong copied = new AtomicLong();
  private final Set<Integer> copiedShards = ConcurrentHashMap.newKeySet();
  private final Set<String> failedLenders = ConcurrentHashMap.newKeySet();

  BackupDownload(FurrowClient client, BackupPlan plan, Path dir, Progress progress) {
    this.client = client;
    this.plan = plan;
    this.dir = dir;
    this.progress = progress;
  }

  Backup run() throws IOException {
    ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor();
    try {
      var _ = Repeated.on(renewer, "lease-renewal", Lease.TERM.dividedBy(8), this::renewAll);
      Backup.File catalog =
          Backup.File.write(dir.resolve(Backup.CATALOG), out -> out.write(plan.catalog()));
      Backup.File answers =
          plan.answers() instanceof byte[] bytes
              ? Backup.File.write(dir.resolve(Backup.ANSWERS), out -> out.write(bytes))
              : null;
      List<Backup.Shard> done =
          FanOut.map("backup", SHARDS_AT_ONCE, plan.leases(), lease -> copyShard(lease.shard()));
      Backup backup =
          new Backup(Backup.FORMAT, plan.cluster(), plan.time(), catalog, answers, done);
      backup.finish(dir);
      return backup;
    } finally {
      renewer.shutdownNow();
    }
  }

  /** A renewal that keeps failing shows when the lease is next read. */
  private void renewAll() {
    Stream.concat(plan.leases().stream(), plan.spares().stream())
        .filter(lease -> !copiedShards.contains(lease.shard()))
        .forEach(
            lease -> {
              var _ = client.sendAsync(post(lease, "renew", Map.of(), PATIENCE));
            });
  }

  /** Copies differ in their files, so a shard starts over whenever its lender fails. */
  private Backup.Shard copyShard(int shard) {
    List<Lease> untried = new ArrayList<>(plan.leasesOf(shard));
    Path folder = Backup.folderOf(dir, plan.placeOf(shard));
    while (true) {
      Lease lease =
          untried.stream()
              .filter(any -> !failedLenders.contains(any.node()))
              .findFirst()
              .orElse(untried.getFirst());
      untried.remove(lease);
      AtomicLong written = new AtomicLong();
      try {
        Backup.Shard copy =
            copy(lease, folder, untried.isEmpty() ? LAST_PATIENCE : PATIENCE, written);
        copiedShards.add(shard);
        return copy;
      } catch (IOException e) {
        throw FurrowException.unavailable(
            "can't write the backup in " + dir + ": " + e.getMessage());
      } catch (FurrowException e) {
        if (untried.isEmpty() || Thread.currentThread().isInterrupted()) {
          throw Advice.add(
              e, "No other copy of shard " + shard + " is left; back up again, into a new folder.");
        }
        failedLenders.add(lease.node());
        copied.addAndGet(-written.get());
        Folders.delete(folder);
      }
    }
  }

  private Backup.Shard copy(Lease lease, Path folder, Duration patience, AtomicLong written)
      throws IOException {
    // Digests made here can't show damage that the node's files already had.
    CompletableFuture<Response> scrubbed =
        client.sendAsync(post(lease, "scrub", Map.of(), SCRUB_TIMEOUT));
    Files.createDirectories(folder);
    List<Backup.File> files = new ArrayList<>();
    for (Lease.File file : lease.files()) {
      int index = files.size();
      files.add(
          Backup.File.write(
              folder.resolve(file.name()), out -> copy(lease, index, patience, out, written)));
    }
    // A scrub may take hours, so only another call can tell that its node has gone.
    while (!endsSoon(scrubbed)) {
      client.send(post(lease, "renew", Map.of(), patience)).orThrow();
    }
    Futures.await(scrubbed).orThrow();
    return new Backup.Shard(lease.position(), files);
  }

  private void copy(Lease lease, int file, Duration patience, OutputStream out, AtomicLong written)
      throws IOException {
    long size = lease.files().get(file).bytes();
    long missing = size;
    Queue<CompletableFuture<Response>> window = new ArrayDeque<>();
    for (long asked = 0; asked < size || !window.isEmpty(); ) {
      for (; asked < size && window.size() < CHUNKS_IN_FLIGHT; asked += Lease.CHUNK_BYTES) {
        window.add(
            client.sendAsync(post(lease, "read", Map.of("file", file, "offset", asked), patience)));
      }
      byte[] chunk = Futures.await(window.remove()).orThrow().body();
      out.write(chunk);
      written.addAndGet(chunk.length);
      progress.update(copied.addAndGet(chunk.length));
      missing -= chunk.length;
    }
    if (missing > 0) { // The manifest would vouch for whatever was written.
      throw FurrowException.unavailable("an answer of " + lease.node() + " was cut short");
    }
  }

  private static boolean endsSoon(CompletableFuture<?> call) {
    return call.handle((_, _) -> true)
        .completeOnTimeout(false, SCRUB_POLL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static Request post(Lease lease, String verb, Object body, Duration timeout) {
    String path =
        "/v1/nodes/%s/leases/%s/%s".formatted(escape(lease.node()), escape(lease.id()), verb);
    return Request.post(path, Body.json(body)).withTimeout(timeout);
  }
}
