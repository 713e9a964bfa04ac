package dev.furrow.server.loads;

import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadSchedule;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.Unlinkings;
import dev.furrow.core.rows.WriteId;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Submissions;
import dev.furrow.server.ingest.Blankings;
import dev.furrow.server.ingest.Deadline;
import dev.furrow.server.ingest.LateRetractions;
import dev.furrow.server.ingest.NamedFields;
import dev.furrow.server.ingest.Present;
import dev.furrow.server.ingest.RegistryContact;
import dev.furrow.server.ingest.RowBodies;
import dev.furrow.server.ingest.RowMemory;
import dev.furrow.server.ingest.ShardWrites;
import dev.furrow.server.ingest.WriteIds;
import dev.furrow.server.ingest.WriteReply;
import dev.furrow.server.node.Workers;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Checks a chunk of a load's rows, and writes it to the shards, where it stays invisible. */
final class Stager {
  /** A load that is still being fed this close to its expiry gets more time. */
  private static final long RENEWAL_MARGIN = Times.DAY;

  /** However slow the pace, a chunk is answered well before its sender gives up. */
  private static final Duration MOST_HELD_BACK = Duration.ofSeconds(10);

  /** For a caller that sets no deadline. It outlasts the pace and this node's own retries. */
  private static final Duration USUAL_DEADLINE = Duration.ofSeconds(60);

  private static final long SMALL_CHUNK_CELLS = 1 << 17;

  private record Chunk(RowBodies.Rows rows, List<RowBatch> byShard) {}

  private final Timeline timeline;
  private final Shards shards;
  private final Submissions changes;
  private final Workers workers;
  private final MeterRegistry metrics;
  private final Pace pace;
  private final Blankings blankings;
  private final LateRetractions lateRetractions;
  private final RowMemory memory = new RowMemory();

  Stager(
      Timeline timeline,
      Shards shards,
      Submissions changes,
      Workers workers,
      MeterRegistry metrics,
      Pace pace,
      LateRetractions lateRetractions,
      Blankings blankings) {
    this.blankings = blankings;
    this.lateRetractions = lateRetractions;
    this.timeline = timeline;
    this.shards = shards;
    this.changes = changes;
    this.workers = workers;
    this.metrics = metrics;
    this.pace = pace;
  }

  WriteReply stage(Request request, Load load) {
    if (load.status() != Load.Status.STAGING) {
      throw closed(load);
    }
    Deadline deadline = Deadline.of(request, timeline, USUAL_DEADLINE);
    RegistryContact.require(timeline);
    if (load.expiresAt() - timeline.now() < RENEWAL_MARGIN) {
      changes.submit(request, new Command.RenewLoad(load.id()), Result.LoadChanged.class);
    }
    TableSchema schema = timeline.catalog().table(load.tableId()).schema();
    return memory.within(
        RowBodies.mostRows(request), schema, () -> write(request, load, schema, deadline));
  }

  private WriteReply write(Request request, Load load, TableSchema schema, Deadline deadline) {
    Chunk chunk =
        Futures.await(
            CompletableFuture.supplyAsync(() -> read(request, load, schema), workers.background()));
    if (!load.state().ownsRange()) {
      lateRetractions.refuse(timeline.catalog().table(load.tableId()), chunk.rows().batch());
    }
    if (LeftOutFields.areLookedUp(timeline.catalog(), load, timeline.time())) {
      blankings.refuse(schema, chunk.rows(), load.state().kind());
    }
    LeftOutFields.report(timeline, load, chunk.rows());
    BitSet named = withValues(load.tableId(), chunk.rows().batch());
    if (chunk.rows().batch().size() > 0) {
      NamedFields.report(timeline, load.tableId(), load.id(), named);
    }
    WriteId id = WriteIds.of(request);
    Receipt receipt =
        ShardWrites.await(timeline, send(chunk.byShard(), load, deadline, id), deadline);
    if (!receipt.applied()) {
      throw FurrowException.refused(
          "load %d was closed while these rows were on their way, so it may hold only some of them"
              .formatted(load.id()));
    }
    int count = chunk.rows().batch().size();
    metrics.counter("furrow.ingest.rows", "table", schema.name(), "via", "load").increment(count);
    return new WriteReply(receipt.acceptedAt(), count, chunk.rows().undeclared(), 0, null);
  }

  /**
   * A large chunk goes to one shard after another, so that it does not reach all the copies at
   * once. On a node that serves, a small one shares the streams' sync and cut, which cost more than
   * it does.
   */
  private Collection<CompletableFuture<Receipt>> send(
      List<RowBatch> byShard, Load load, Deadline deadline, WriteId id) {
    long halfOfWhatIsLeft = (deadline.time() - timeline.now()) / 2;
    long heldUntil =
        System.nanoTime() + 1_000 * Math.min(Times.of(MOST_HELD_BACK), halfOfWhatIsLeft);
    // Only a change feed's rows have provenances, and only from level 5 on.
    boolean mayUnlink = timeline.catalog().table(load.tableId()).mayUnlinkRows();
    Function<RowBatch, ShardWrite> staged =
        rows ->
            ShardWrite.staged(
                    load.tableId(),
                    load.id(),
                    mayUnlink && rows.hasProvenances() ? Unlinkings.announcedWith(rows) : rows)
                .withId(id);
    long cells = byShard.stream().mapToLong(Stager::cellsOf).sum();
    if (cells > SMALL_CHUNK_CELLS) {
      return ShardWrites.start(
              shards,
              byShard,
              deadline,
              rows -> {
                pace.admit(cellsOf(rows), heldUntil);
                return staged.apply(rows);
              })
          .values();
    }
    pace.admit(cells, heldUntil);
    pace.awaitBeat(heldUntil);
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    shards.together(
        () -> receipts.addAll(ShardWrites.start(shards, byShard, deadline, staged).values()));
    return receipts;
  }

  private static long cellsOf(RowBatch rows) {
    return (long) rows.size() * (rows.fieldCount() + RowBatch.KEY_COLUMNS);
  }

  private Chunk read(Request request, Load begun, TableSchema schema) {
    LoadState load = begun.state();
    Table table = timeline.catalog().table(schema.id());
    Omissible omissible = timeline.catalog().omissible(table).inLoad(schema, begun.fieldCount());
    boolean importing = load.kind() == LoadState.Kind.IMPORT;
    RowBodies.Rows rows =
        RowBodies.read(
            request,
            importing ? RowReader.forImport(schema) : new RowReader(schema),
            omissible,
            begun.fieldCount());
    RowBatch batch = rows.batch();
    long origin = table.origin();
    RowChecks.eachRow(
        batch,
        row -> {
          RowChecks.requireWithin(schema, batch.eventTime(row), load.range());
          RowChecks.requireFromOrigin(
              schema, origin, batch.eventTime(row), batch.isRetraction(row));
          requireAvailability(load, batch.availableAt(row) != Times.NEVER);
          if (table.isBatchSource()) {
            requireOnTime(begun, batch.eventTime(row), batch.availableAt(row));
          }
        });
    Present.requireNotFuture(timeline, schema, batch);
    RowBatch kept = Placeholders.forErased(batch, schema, timeline.catalog(), begun.begunAt());
    if (table.kind() == Table.Kind.SOURCE && table.hasFixedEntity()) {
      // So that the shards, which know no definitions, look for each id at its other times.
      kept = kept.asPosted(/* isChangeFeed= */ true);
    }
    return new Chunk(rows, kept.splitByShard(timeline.shardMap()));
  }

  /** Of the fields that no row has had. */
  private BitSet withValues(int tableId, RowBatch rows) {
    BitSet found = new BitSet();
    for (int field : timeline.catalog().unnamedFields(tableId).fields()) {
      found.set(
          field,
          field < rows.fieldCount()
              && IntStream.range(0, rows.size()).anyMatch(row -> !rows.isNull(field, row)));
    }
    return found;
  }

  private static void requireAvailability(LoadState load, boolean given) {
    if (load.kind() != LoadState.Kind.IMPORT && given) {
      throw RowChecks.inField(RowReader.AVAILABLE_AT, "belongs to imports only");
    }
    if (load.kind() == LoadState.Kind.IMPORT && !given && load.availableAfter() == null) {
      throw RowChecks.inField(
          RowReader.AVAILABLE_AT,
          "is missing; an import needs it in every row, or else --available-after");
    }
  }

  /** A later row would be missing from a window that training takes for whole. */
  private static void requireOnTime(Load load, long eventTime, long availableAt) {
    if (availableAt == Times.NEVER || !(load.state().availableAfter() instanceof Duration delay)) {
      return;
    }
    long end =
        load.schedule() instanceof LoadSchedule loads ? loads.endOfLoadWith(eventTime) : eventTime;
    if (availableAt - end > Times.of(delay)) {
      throw RowChecks.inField(
          RowReader.AVAILABLE_AT,
          "is %s after the end of the row's load, so a batch source's windows would lack the row; import with an --available-after of at least that"
              .formatted(Durations.formatMicros(availableAt - end)));
    }
  }

  private static FurrowException closed(Load load) {
    String why =
        switch (load.status()) {
          case ABANDONED -> "it was abandoned; begin another";
          case PUBLISHED, REVERTED -> "it is published already";
          default -> "its publishing has begun; publish it again, or abandon it";
        };
    return FurrowException.refused("load " + load.id() + " takes no more rows: " + why);
  }
}
