package dev.furrow.server.decisions;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Repeated;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.SingleRows;
import dev.furrow.core.rows.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a copy of each entry of a log in a mapped file, from before its answer leaves until it is
 * stored or among the {@link LateEntries}. No sheet is synced: the kernel keeps its pages if the
 * process dies, but not if the machine does.
 *
 * <p>A thread writes with its own {@link Pen}, on pages of the open {@link Sheet} that are its
 * alone. One thread makes the sheets and another empties them, so that they go round while a
 * stalled disk lets no file be made.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each step logs its failure, and is tried again.
final class Spool {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

  /** What a pen takes at a time: some sixty decisions. */
  private static final int CLAIM_BYTES = 4 * SpoolFile.PAGE_BYTES;

  /**
   * Any sync or shortage of memory can write a sheet back. So each time that the pens have claimed
   * so much, the keeper makes twice as much writable again. See journal/score-waits.md.
   */
  private static final int STRIDE_BYTES = Sheet.BYTES / 8;

  /** Each lasts for half a second at 13,000 scores a second. More are made if they go faster. */
  private static final int SPARES = Math.clamp(Runtime.getRuntime().maxMemory() >> 28, 2, 3);

  /**
   * Linux writes a file back once it has been dirty for 30 s, and the next write to each page then
   * faults, and may wait for the disk. No sheet gets that old. See journal/decision-spool.md.
   */
  private static final Duration RENEWAL = Duration.ofSeconds(10);

  private static final Duration RETRY = Duration.ofMillis(500);

  /** The log that the entries are on their way through. */
  interface Backlog {
    /** Completes once the write is stored. It may have been before. */
    CompletableFuture<Void> resend(int shard, ShardWrite write);

    /**
     * Completes once every entry so far would outlast a power cut. Every pen that was writing when
     * this was called has then finished.
     */
    CompletableFuture<Void> secured();
  }

  private interface FileWork {
    void run() throws IOException;
  }

  private final Path folder;
  private final TableSchema table;
  private final Backlog backlog;
  private final ScheduledExecutorService maker = newThread();
  private final ScheduledExecutorService keeper = newThread();
  private final Queue<Sheet> spares = new ConcurrentLinkedQueue<>();

  /** The files that have entries and take no more, each with the moment that it no longer will. */
  private final Map<SpoolFile, CompletableFuture<Void>> sealed = new ConcurrentHashMap<>();

  private volatile @Nullable Sheet open;

  private volatile boolean isFailing;

  Spool(Path folder, TableSchema table, Backlog backlog) {
    this.folder = folder;
    this.table = table;
    this.backlog = backlog;
  }

  private static ScheduledExecutorService newThread() {
    return Executors.newSingleThreadScheduledExecutor(
        Thread.ofPlatform().name("decision-spool").daemon().factory());
  }

  /** Gives the log what earlier processes left. */
  void start() {
    try {
      for (SpoolFile file : Files.isDirectory(folder) ? files() : List.<SpoolFile>of()) {
        List<SpoolFile.Entry> entries = file.read();
        if (entries.isEmpty()) {
          file.delete();
        } else {
          attempt(file::sync);
          deleteAfter(file, resend(entries));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    attempt(this::topUp);
    var _ = Repeated.on(maker, "spool-top-up", Duration.ofSeconds(1), () -> attempt(this::topUp));
    var _ = Repeated.on(maker, "spool-renewal", RENEWAL, () -> attempt(this::renew));
  }

  private List<SpoolFile> files() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.map(SpoolFile::new).toList();
    }
  }

  private CompletableFuture<Void> resend(List<SpoolFile.Entry> entries) {
    Map<Integer, RowBatch.Builder> byShard = new HashMap<>();
    Row row = new Row(table.fields().size());
    for (SpoolFile.Entry entry : entries) {
      byShard
          .computeIfAbsent(entry.shard(), _ -> RowBatch.builder(table))
          .add(SingleRows.read(new Bytes.Reader(entry.row()), row));
    }
    List<CompletableFuture<Void>> stored = new ArrayList<>();
    byShard.forEach(
        (shard, rows) ->
            stored.add(
                backlog.resend(shard, ShardWrite.streamed(table.id(), rows.build(), List.of()))));
    return all(stored);
  }

  /** For one thread at a time, under a lock that {@link Backlog#secured} takes. */
  final class Pen {
    private Bytes.Writer record = new Bytes.Writer();
    private @Nullable Sheet sheet;
    private int at;
    private int end;

    /** Takes an entry's shard and row. Throws OVERLOADED if no sheet is ready. */
    void write(byte[] entry, int from, int count) {
      SpoolFile.begin(record).raw(entry, from, count);
      int length = record.size();
      Sheet own = sheet == null || sheet.isSealed() || at + length > end ? claim(length) : sheet;
      own.put(at, SpoolFile.finish(record, own.salt), length);
      at += length;
      if (length > CLAIM_BYTES) {
        record = new Bytes.Writer();
      }
    }

    private Sheet claim(int length) {
      if (length > Sheet.BYTES) {
        throw new FurrowException(ErrorCode.TOO_LARGE, "a decision's record may take only 2 MiB");
      }
      int count = Math.ceilDiv(length, CLAIM_BYTES) * CLAIM_BYTES;
      for (Sheet next = open; ; next = turn(next)) {
        int start = next == null ? Sheet.FULL : next.claim(count);
        if (next != null && start != Sheet.FULL) {
          sheet = next;
          at = start;
          end = start + count;
          if (Math.ceilDiv(start, STRIDE_BYTES) < Math.ceilDiv(end, STRIDE_BYTES)) {
            Sheet used = next;
            keeper.execute(() -> used.openUp(2 * STRIDE_BYTES));
          }
          return next;
        }
      }
    }
  }

  /** The sheet that follows a full one. */
  private synchronized Sheet turn(@Nullable Sheet full) {
    if (full != null && full.equals(open)) {
      sealOpen();
    }
    Sheet next = open == null ? spares.poll() : open;
    if (next == null) {
      throw new FurrowException(
          ErrorCode.OVERLOADED,
          "this node's disk is too slow or too full to keep decisions; try another node");
    }
    open = next;
    return next;
  }

  private synchronized void sealOpen() {
    if (open instanceof Sheet sheet) {
      open = null;
      sheet.seal();
      sealed.put(sheet.file, new CompletableFuture<>());
      keeper.execute(() -> recycle(sheet));
    }
  }

  private void recycle(Sheet sheet) {
    backlog.secured().thenRunAsync(() -> persist(() -> empty(sheet)), keeper);
    maker.execute(() -> attempt(this::topUp));
  }

  private void empty(Sheet sheet) throws IOException {
    Sheet spare = sheet.wiped();
    Objects.requireNonNull(sealed.remove(sheet.file)).complete(null);
    spares.add(spare);
  }

  private void deleteAfter(SpoolFile file, CompletableFuture<Void> stored) {
    CompletableFuture<Void> gone = new CompletableFuture<>();
    sealed.put(file, gone);
    FileWork delete =
        () -> {
          file.delete();
          sealed.remove(file);
          gone.complete(null);
        };
    stored.thenRunAsync(() -> persist(delete), keeper);
  }

  private void topUp() throws IOException {
    while (spares.size() < SPARES) {
      spares.add(Sheet.createIn(Files.createDirectories(folder)));
    }
  }

  /** On a full disk the old sheets stay. */
  private void renew() throws IOException {
    List<Sheet> old = List.copyOf(spares);
    for (int i = 0; i < Math.max(SPARES, old.size()); i++) {
      if (i < SPARES) {
        spares.add(Sheet.createIn(Files.createDirectories(folder)));
      }
      if (i < old.size() && spares.remove(old.get(i))) {
        old.get(i).delete();
      }
    }
    sealOpen();
  }

  private boolean attempt(FileWork work) {
    try {
      work.run();
      isFailing = false;
      return true;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn("Can't keep up {}; is its disk full? {}", folder, e.toString());
      }
      isFailing = true;
      return false;
    }
  }

  private void persist(FileWork work) {
    if (!attempt(work)) {
      keeper.schedule(() -> persist(work), RETRY.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Completes once no file has an entry that was written before. */
  CompletableFuture<Void> drain() {
    return CompletableFuture.supplyAsync(
            () -> {
              sealOpen();
              return all(sealed.values());
            },
            keeper)
        .thenCompose(gone -> gone);
  }

  private static CompletableFuture<Void> all(Collection<CompletableFuture<Void>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /**
   * No pen may write any more. The spares stay, so that the next process finds room on a full disk.
   *
   * @param isAllSafe whether every entry is stored, or in another file
   */
  void close(boolean isAllSafe) {
    maker.close();
    FileWork deleteUsed =
        () -> {
          sealOpen();
          for (SpoolFile file : isAllSafe ? sealed.keySet() : Set.<SpoolFile>of()) {
            file.delete();
          }
        };
    CompletableFuture.runAsync(
            () -> {
              attempt(deleteUsed);
              keeper.shutdownNow();
            },
            keeper)
        .join();
  }
}
