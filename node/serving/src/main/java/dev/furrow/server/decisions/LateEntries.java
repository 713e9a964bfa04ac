package dev.furrow.server.decisions;

import dev.furrow.core.Bytes;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.SingleRows;
import dev.furrow.core.rows.TableSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs to this node's disk the entries that their shards have not stored a beat after they were
 * sent. So a power cut takes none that is older than two beats and one sync, and a node whose
 * shards keep up syncs nothing. For the log's writer thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // What a failed write left out goes with the next.
final class LateEntries {
  private static final Logger LOG = LoggerFactory.getLogger(LateEntries.class);

  /**
   * @param beat the number of beats before it was sent
   * @param secured completes once its entries are stored or synced
   */
  private record Sent(Intake.Bundle bundle, long beat, CompletableFuture<Void> secured) {
    boolean isStored() {
      return bundle.stored().values().stream().allMatch(CompletableFuture::isDone);
    }
  }

  private final TableSchema table;
  private final Executor writer;
  private final ExecutorService disk =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("decision-sync").daemon().factory());
  private final LateFiles files;
  private final List<Sent> unsecured = new ArrayList<>();
  private long beats;
  private boolean isWriting;
  private boolean isFailing;

  LateEntries(Path folder, TableSchema table, Executor writer) {
    this.table = table;
    this.writer = writer;
    files = new LateFiles(folder, disk);
  }

  void add(Intake.Bundle bundle) {
    unsecured.add(new Sent(bundle, beats, new CompletableFuture<>()));
  }

  /** Call it once the beat's entries are added and sent. */
  void endBeat() {
    beats++;
    syncLate();
  }

  /** Completes once every entry so far is stored or synced. */
  CompletableFuture<Void> secured() {
    return CompletableFuture.allOf(
        unsecured.stream().map(Sent::secured).toArray(CompletableFuture<?>[]::new));
  }

  private void syncLate() {
    unsecured.stream().filter(Sent::isStored).forEach(sent -> sent.secured().complete(null));
    unsecured.removeIf(sent -> sent.secured().isDone());
    List<Sent> late = unsecured.stream().filter(sent -> sent.beat() + 1 < beats).toList();
    if (isWriting || late.isEmpty() || disk.isShutdown()) {
      return;
    }
    isWriting = true;
    CompletableFuture.runAsync(() -> write(late), disk)
        .whenCompleteAsync(
            (_, failure) -> {
              isWriting = false;
              if (failure == null) {
                late.forEach(sent -> sent.secured().complete(null));
                syncLate();
              } else if (!isFailing) {
                LOG.warn(
                    "Can't sync the decisions that wait for a shard; is the disk full?", failure);
              }
              isFailing = failure != null;
            },
            writer);
  }

  private void write(List<Sent> late) {
    List<SpoolFile.Entry> entries = new ArrayList<>();
    List<CompletableFuture<Void>> awaited = new ArrayList<>();
    Row row = new Row(table.fields().size());
    for (Sent sent : late) {
      Map<Integer, CompletableFuture<Void>> unstored = new HashMap<>(sent.bundle().stored());
      unstored.values().removeIf(CompletableFuture::isDone);
      awaited.addAll(unstored.values());
      byte[] rows = sent.bundle().rows();
      for (Bytes.Reader in = new Bytes.Reader(rows); in.remaining() > 0; ) {
        int shard = in.count();
        int start = rows.length - in.remaining();
        SingleRows.read(in, row);
        if (unstored.containsKey(shard)) {
          byte[] own = Arrays.copyOfRange(rows, start, rows.length - in.remaining());
          entries.add(new SpoolFile.Entry(shard, own));
        }
      }
    }
    try {
      if (!entries.isEmpty()) {
        files.add(entries, CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** From any thread. Completes once no file has an entry that was stored before. */
  CompletableFuture<Void> drain() {
    return CompletableFuture.supplyAsync(files::drain, disk).thenCompose(gone -> gone);
  }

  /**
   * @param isAllSafe whether every entry is stored, or in another file
   */
  void close(boolean isAllSafe) {
    if (isAllSafe) {
      disk.execute(files::deleteAll);
    }
    disk.close();
  }
}
