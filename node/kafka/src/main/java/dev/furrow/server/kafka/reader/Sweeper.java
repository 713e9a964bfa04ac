package dev.furrow.server.kafka.reader;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.registry.Command;
import dev.furrow.replication.Shards;
import dev.furrow.server.kafka.changes.ProofStore;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.store.ResetProgress;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.pacing.Background;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retracts the rows that a truncation or snapshot has ended, in each mirror's shards that this node
 * leads. Any node may do so at any time, since a shard judges each row again.
 */
public final class Sweeper {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeper.class);

  /** A write of so many holds its shard up for some milliseconds. */
  private static final int ROWS_PER_WRITE = 4_000;

  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A virtual thread could not pay for its CPU. */
  private static final ThreadFactory UPKEEP = Background.UPKEEP.threads("sweep");

  private record Task(int tableId, int shard) {}

  private final String self;
  private final Timeline timeline;
  private final Shards shards;
  private final ShardCall<Integer, Long> sweptSince;
  private final Set<Task> running = ConcurrentHashMap.newKeySet();

  public Sweeper(String self, Timeline timeline, Shards shards, ShardCalls calls) {
    this.self = self;
    this.timeline = timeline;
    this.shards = shards;
    sweptSince =
        calls.json(
            "mirror-swept",
            ShardCalls.Pace.INTERACTIVE,
            Integer.class,
            Long.class,
            (_, store, tableId) -> store.resetProgress(tableId).sweptSince());
  }

  /** Never waits. */
  public void startDue() {
    Catalog catalog = timeline.catalog();
    List<Table> mirrors = catalog.tables().stream().filter(Table::isMirror).toList();
    for (int shard : mirrors.isEmpty() ? List.<Integer>of() : catalog.shardMap().ids()) {
      if (self.equals(catalog.placement(shard).primary())) {
        mirrors.forEach(table -> start(table, shard));
      }
    }
  }

  private void start(Table table, int shard) {
    Task task = new Task(table.id(), shard);
    if (running.add(task)) {
      Thread.startVirtualThread(
          () -> {
            try {
              look(table, shard);
            } catch (RuntimeException e) {
              if (!FurrowException.of(e).code().retryable()) {
                LOG.warn(
                    "Sweeping {} in shard {} failed, and will be tried again",
                    table.name(),
                    shard,
                    e);
              }
              LockSupport.parkNanos(RETRY_NANOS);
            } finally {
              running.remove(task);
            }
          });
    }
  }

  /** Does what is due for one shard, and waits for that. */
  void look(Table table, int shard) {
    if (!(shards.local(shard) instanceof ShardStore store)) {
      return;
    }
    ResetProgress progress = store.resetProgress(table.id());
    long readableAt = store.readableAt();
    if (progress.isDueForSweep() && readableAt >= progress.changedAt()) {
      Runnable sweep =
          () -> sweep(table, shard, store, requireNonNull(progress.reset()), readableAt);
      Futures.await(CompletableFuture.runAsync(sweep, task -> UPKEEP.newThread(task).start()));
    } else if (shard == timeline.shardMap().ids().getFirst()
        && isNews(table.id(), progress.sweptSince())) {
      long resetAt = Collections.min(sweptSince.onAll(timeline.time(), table.id()));
      if (isNews(table.id(), resetAt)) {
        Futures.await(
            timeline.submit(Actor.CLUSTER, null, new Command.ReportSwept(table.id(), resetAt)));
      }
    }
  }

  private boolean isNews(int tableId, long resetAt) {
    TableHistory history = timeline.catalog().history(tableId);
    return resetAt != Times.BEGINNING
        && (resetAt > requireNonNull(history.table().connector()).sweptAt()
            || !history.gapsEndedByReset(resetAt).isEmpty());
  }

  private void sweep(Table table, int shard, ShardStore store, ChangeStamp reset, long at) {
    ChangeStamp stamp =
        ChangeStamp.unlogged(ChangeStamp.Kind.SWEEP, reset.isOfView(), reset.sentAt(), 0);
    List<Row> due = new ArrayList<>();
    AtomicBoolean hasEndedRow = new AtomicBoolean();
    int most =
        Math.min(
            ROWS_PER_WRITE,
            RowBatch.MAX_CELLS / 8 / (table.schema().fields().size() + RowBatch.KEY_COLUMNS));
    store.scanOutdated(
        table.id(),
        reset,
        Sight.at(at, timeline.catalog()::loadStates),
        version -> {
          if (!hasEndedRow.getAndSet(true)) {
            new ProofStore(timeline, table.id()).noteEndedRow(reset);
          }
          Row row = new Row(0).entity(version.entity()).time(version.eventTime()).retract();
          due.add(row.id(version.id().toString()).stamp(stamp));
          if (due.size() == most) {
            send(table, shard, due);
          }
          Background.pace();
          return true;
        });
    due.add(
        ChangeStamp.unlogged(ChangeStamp.Kind.SWEPT, reset.isOfView(), reset.sentAt(), 0).asRow());
    send(table, shard, due);
  }

  private void send(Table table, int shard, List<Row> rows) {
    RowBatch.Builder batch = RowBatch.builder(table.schema());
    rows.forEach(batch::add);
    rows.clear();
    if (!Futures.await(
            shards.write(shard, ShardWrite.streamed(table.id(), batch.build(), List.of())))
        .applied()) {
      throw FurrowException.unavailable("the shard did not store its retractions");
    }
  }
}
