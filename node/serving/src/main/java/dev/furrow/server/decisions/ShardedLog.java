package dev.furrow.server.decisions;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.Bursts;
import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Level;
import dev.furrow.core.StreamBeat;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.SingleRows;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.ShardBudget;
import dev.furrow.replication.Shards;
import dev.furrow.store.RowVersion;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers entries by shard, and writes them in batches, like any rows, until they are stored. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write is retried.
public final class ShardedLog<T extends Logged> {
  public static final Duration INTERVAL = StreamBeat.PERIOD;

  private static final Logger LOG = LoggerFactory.getLogger(ShardedLog.class);

  /** For sorting and encoding a beat's entries, and their way to the copies. */
  private static final long LEAD_NANOS = 2 * StreamBeat.DELIVERY_NANOS;

  private static final Duration SHUTDOWN_WAIT = Duration.ofSeconds(3);
  private static final int BATCH_BYTES = 1 << 20;

  /** So many that two busy threads seldom share one. */
  private static final int INTAKES = 64;

  private record Batch(
      int shard, ShardWrite write, boolean isLeftover, CompletableFuture<Void> stored) {}

  private final Timeline timeline;
  private final Shards allShards;
  private final ShardBudget unstored;
  private final Leftovers leftovers;
  private final @Nullable Spool spool;
  private final @Nullable LateEntries late;
  private final String name;
  private final TableSchema table;
  private final BiPredicate<ErasedDecisions, RowVersion> isErased;
  private final Map<Long, Batch> underWay = new ConcurrentHashMap<>();
  private final Intake[] intakes = new Intake[INTAKES];

  /** By shard, and for the writer only. */
  private final Map<Integer, Outbox> outboxes = new HashMap<>();

  private final ScheduledExecutorService writer;

  private long lastBatch;
  private final BooleanSupplier isOpen;
  private volatile boolean closed;

  /**
   * @param name of one entry, such as {@code decision}
   * @param spoolFolder null if every caller waits until its entry is stored
   * @param isOpen whether it may take entries yet
   * @param writer one thread
   */
  ShardedLog(
      String name,
      TableSchema table,
      BiPredicate<ErasedDecisions, RowVersion> isErased,
      Path leftoversFile,
      @Nullable Path spoolFolder,
      BooleanSupplier isOpen,
      ScheduledExecutorService writer,
      Timeline timeline,
      Shards allShards,
      MeterRegistry metrics) {
    this.name = name;
    this.table = table;
    this.isErased = isErased;
    this.isOpen = isOpen;
    this.writer = writer;
    this.timeline = timeline;
    this.allShards = allShards;
    unstored =
        new ShardBudget(Runtime.getRuntime().maxMemory() / 32, () -> timeline.shardMap().count());
    spool = spoolFolder == null ? null : new Spool(spoolFolder, table, new Spooled());
    late = spoolFolder == null ? null : new LateEntries(spoolFolder, table, writer);
    Arrays.setAll(
        intakes, _ -> new Intake(table, unstored, spool == null ? null : spool.new Pen()));
    leftovers = new Leftovers(leftoversFile);
    List<Leftovers.Write> left = leftovers.read();

    writer.execute(() -> resend(left));
    if (spool != null) {
      spool.start();
    }
    flushOnTheBeat();
    Gauge.builder("furrow." + name + "s.unstored", unstored::used)
        .baseUnit("bytes")
        .register(metrics);
  }

  public boolean hasRoom(int shard) {
    return !closed && isOpen.getAsBoolean() && unstored.hasRoom(shard);
  }

  /**
   * Completes once the entry is synced on a majority of its shard's copies. Throws OVERLOADED if
   * too many wait for that shard already: what can't be logged is not done.
   */
  public CompletableFuture<Void> record(T entry) {
    int shard = timeline.shardMap().shardOf(entry.entity());
    if (!hasRoom(shard)) {
      throw new FurrowException(
          ErrorCode.OVERLOADED,
          "the "
              + name
              + " log is too far behind for shard "
              + shard
              + ", or starting or closing; try another node");
    }
    Intake intake = intakes[(int) (Thread.currentThread().threadId() % INTAKES)];
    return intake.add(entry, shard, spools());
  }

  /** Release 0.5.0 does not know the spool, so its purges would leave keys there. */
  private boolean spools() {
    Catalog catalog = timeline.catalog();
    return catalog.created() && catalog.cluster().level().isAtLeast(Level.V0_6);
  }

  /** Sends what has gathered for an entry's shard without waiting for the interval. */
  public void hurry(T entry) {
    int shard = timeline.shardMap().shardOf(entry.entity());
    writer.execute(
        () -> {
          collect();
          outbox(shard).flush();
        });
  }

  /** The same for every shard. */
  void hurry() {
    writer.execute(this::flush);
  }

  /** Completes once every entry so far is stored, and in none of the files that it waited in. */
  public CompletableFuture<Void> drain() {
    return CompletableFuture.supplyAsync(
            () -> {
              collect();
              outboxes.values().forEach(Outbox::seal);
              return underWay.values().stream()
                  .map(Batch::stored)
                  .toArray(CompletableFuture<?>[]::new);
            },
            writer)
        .thenCompose(CompletableFuture::allOf)
        .thenRunAsync(
            () -> {
              if (closed || !leftovers.replace(List.of())) {
                throw FurrowException.unavailable("can't delete the unstored " + name + "s");
              }
            },
            writer)
        .thenCompose(_ -> spool == null ? CompletableFuture.completedFuture(null) : spool.drain())
        .thenCompose(_ -> late == null ? CompletableFuture.completedFuture(null) : late.drain());
  }

  private final class Spooled implements Spool.Backlog {
    @Override
    public CompletableFuture<Void> resend(int shard, ShardWrite write) {
      var left = new Leftovers.Write(shard, write.encode());
      return CompletableFuture.supplyAsync(() -> submitAgain(left), writer)
          .thenCompose(stored -> stored);
    }

    @Override
    public CompletableFuture<Void> secured() {
      return CompletableFuture.supplyAsync(
              () -> {
                collect();
                return Objects.requireNonNull(late).secured();
              },
              writer)
          .thenCompose(secured -> secured);
    }
  }

  private CompletableFuture<Void> submitAgain(Leftovers.Write write) {
    Batch batch = new Batch(write.shard(), write.decode(), true, new CompletableFuture<>());
    unstored.add(write.shard(), write.encoded().length);
    outbox(write.shard()).submit(batch, write.encoded().length);
    return batch.stored();
  }

  private void resend(List<Leftovers.Write> left) {
    CompletableFuture.allOf(left.stream().map(this::submitAgain).toArray(CompletableFuture[]::new))
        .thenRunAsync(
            () -> {
              if (!closed) {
                leftovers.replace(List.of());
              }
            },
            writer);
  }

  private ShardWrite withoutErased(ShardWrite write) {
    ErasedDecisions erased = new ErasedDecisions(timeline.catalog());
    KeysInDecisions others = KeysInDecisions.of(timeline.catalog());
    RowBatch rows = write.rows();
    RowBatch.Builder kept = new RowBatch.Builder(rows.types());
    for (int row = 0; row < rows.size(); row++) {
      RowVersion stored = asStored(rows, row);
      if (isErased.test(erased, stored)) {
        continue;
      }
      RowVersion hidden = table.equals(Decision.TABLE) ? others.hiddenIn(stored) : stored;
      if (hidden.equals(stored)) {
        kept.add(rows, row);
      } else {
        Row mended = rows.valuesOf(row).entity(stored.entity()).time(stored.eventTime());
        KeysInDecisions.FIELDS.forEach(
            field -> mended.setString(field, (String) hidden.value(field)));
        kept.add(mended.id(rows.numericId(row)));
      }
    }
    return ShardWrite.streamed(
        table.id(), kept.size() == 0 ? RowBatch.EMPTY : kept.build(), List.of());
  }

  private static RowVersion asStored(RowBatch rows, int row) {
    List<@Nullable Object> values = new ArrayList<>();
    for (int field = 0; field < rows.fieldCount(); field++) {
      Object value = rows.boxed(field, row);
      values.add(
          value == null || value instanceof String ? value : (Object) rows.value(field, row));
    }
    return new RowVersion(
        rows.entity(row),
        rows.eventTime(row),
        rows.numericId(row),
        Times.NEVER,
        0,
        false,
        RowVersion.Standing.CURRENT,
        values);
  }

  /** All nodes write at the same moments, so that their batches share a sync and a cut. */
  private void flushOnTheBeat() {
    long now = System.nanoTime();
    long pause = StreamBeat.beforeBeat(now + LEAD_NANOS, LEAD_NANOS) - now;
    writer.schedule(
        () -> {
          flushOnTheBeat();
          flush();
          if (late != null) {
            late.endBeat();
          }
        },
        pause,
        TimeUnit.NANOSECONDS);
  }

  private void flush() {
    collect();
    allShards.together(() -> outboxes.values().forEach(Outbox::flush));
  }

  private void collect() {
    for (Intake intake : intakes) {
      intake.takeAll().forEach(this::sortOut);
    }
  }

  private void sortOut(Intake.Bundle bundle) {
    Row row = new Row(table.fields().size());
    for (Bytes.Reader rows = new Bytes.Reader(bundle.rows()); rows.remaining() > 0; ) {
      Bursts.giveWay();
      outbox((int) rows.varint()).add(SingleRows.read(rows, row));
    }
    bundle.stored().forEach((shard, stored) -> outbox(shard).endBundle(stored));
    unstored.addUnsorted(-bundle.rows().length);
    if (late != null && spools()) {
      late.add(bundle);
    }
  }

  private Outbox outbox(int shard) {
    return outboxes.computeIfAbsent(shard, Outbox::new);
  }

  /** Returns whether every entry is stored, or on the disk. */
  boolean close() {
    closed = true;
    CompletableFuture.runAsync(this::flush, writer).join();
    long deadline = System.nanoTime() + SHUTDOWN_WAIT.toNanos();
    while (unstored.used() > 0 && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    boolean isAllSafe = CompletableFuture.supplyAsync(this::keepLeftovers, writer).join();
    if (spool != null) {
      spool.close(isAllSafe);
    }
    if (late != null) {
      CompletableFuture.runAsync(() -> late.close(isAllSafe), writer).join();
    }
    return isAllSafe;
  }

  private boolean keepLeftovers() {
    collect();
    outboxes.values().forEach(Outbox::seal);
    List<Leftovers.Write> left =
        underWay.values().stream()
            .map(batch -> new Leftovers.Write(batch.shard(), batch.write().encode()))
            .toList();
    return leftovers.replace(left);
  }

  /** One shard's next write, and those that it has refused. */
  private final class Outbox {
    private final int shard;
    private final List<Batch> refused = new ArrayList<>();
    private RowBatch.@Nullable Builder rows;
    private CompletableFuture<Void> stored = new CompletableFuture<>();
    private long countedBytes;
    private int lastSize;
    private boolean hasWarned;

    Outbox(int shard) {
      this.shard = shard;
    }

    void add(Row row) {
      if (rows == null) {
        rows = new RowBatch.Builder(table.types(), lastSize + lastSize / 4);
      }
      rows.add(row);
    }

    /** A bundle's rows go in one write, so that one future can stand for them. */
    void endBundle(CompletableFuture<Void> bundleStored) {
      long bytes = Objects.requireNonNull(rows).bytes();
      unstored.add(shard, bytes - countedBytes);
      countedBytes = bytes;
      stored.thenRun(() -> bundleStored.complete(null));
      if (bytes > BATCH_BYTES) {
        seal();
      }
    }

    /** While the shard refuses, rows gather into large batches and only one is tried. */
    void flush() {
      if (refused.isEmpty()) {
        seal();
      }
    }

    void seal() {
      if (rows == null) {
        return;
      }
      Bursts.giveWay();
      ShardWrite write = ShardWrite.streamed(table.id(), rows.build(), List.of());
      submit(new Batch(shard, write, false, stored), countedBytes);
      lastSize = rows.size();
      rows = null;
      countedBytes = 0;
      stored = new CompletableFuture<>();
    }

    /** Takes a batch whose bytes already count as unstored. */
    void submit(Batch batch, long bytes) {
      long number = ++lastBatch;
      underWay.put(number, batch);
      batch
          .stored()
          .thenRun(
              () -> {
                underWay.remove(number);
                unstored.add(shard, -bytes);
              });
      if (refused.isEmpty()) {
        send(batch);
      } else {
        refused.add(batch);
      }
    }

    private void send(Batch batch) {
      store(batch)
          .exceptionallyAsync(
              failure -> {
                noteRefusal(failure);
                if (refused.isEmpty()) {
                  retrySoon();
                }
                refused.add(batch);
                return null;
              },
              writer);
    }

    /** A shard that is away or busy is reported elsewhere. Any other cause is named here, once. */
    private void noteRefusal(Throwable failure) {
      ErrorCode code = FurrowException.of(failure).code();
      if (!code.retryable() && code != ErrorCode.OUTCOME_UNKNOWN && !hasWarned) {
        hasWarned = true;
        LOG.error(
            "Shard {} can't store its {}s, which wait and are sent again", shard, name, failure);
      }
    }

    private void retrySoon() {
      writer.schedule(this::retry, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void retry() {
      store(refused.getFirst())
          .whenCompleteAsync(
              (_, failure) -> {
                if (failure != null) {
                  noteRefusal(failure);
                  retrySoon();
                  return;
                }
                refused.stream().skip(1).forEach(this::send);
                refused.clear();
                hasWarned = false;
                seal();
              },
              writer);
    }

    private CompletableFuture<Void> store(Batch batch) {
      // A disk may be of any age, and no purge returns to a key that it has finished with.
      CompletableFuture<?> written =
          batch.isLeftover()
              ? Futures.attempt(timeline::barrier)
                  .thenComposeAsync(
                      _ -> allShards.write(shard, withoutErased(batch.write())), writer)
              : allShards.write(shard, batch.write());
      return written.thenRun(() -> batch.stored().complete(null));
    }
  }
}
