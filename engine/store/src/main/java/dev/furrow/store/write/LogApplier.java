package dev.furrow.store.write;

import dev.furrow.core.ErasedRows;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.WriteId;
import dev.furrow.store.EarlierAttempt;
import dev.furrow.store.Loads;
import dev.furrow.store.Progress;
import dev.furrow.store.ResetProgress;
import dev.furrow.store.Rounds;
import dev.furrow.store.Sight;
import dev.furrow.store.block.StringDictionary;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.legacy.RowOwners;
import dev.furrow.store.manifest.Manifest;
import dev.furrow.store.manifest.StreamState;
import dev.furrow.store.memory.MemoryBudget;
import dev.furrow.store.memory.RowAllowance;
import dev.furrow.store.memory.SpilledBatch;
import dev.furrow.store.read.IdFinder;
import dev.furrow.store.read.LongReads;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a shard's log to a store, and hands its memory over to be saved or flushed. It does so
 * only between two instants, so what is on disk is always everything up to some time.
 */
public final class LogApplier {
  private final Tables tables;
  private final Loads loads;
  private final Rounds rounds;
  private final Flusher flusher;
  private final MemoryBudget budget;
  private final Health health;
  private final Appender appender;
  private final PlainEvents plainEvents;
  private final HiddenCounts hidden;
  private final Resets resets;
  private final RecentWrites recent;
  private final Map<Integer, Lanes> streams = new ConcurrentHashMap<>();
  private final RowAllowance.Share tails;
  private final RowAllowance.Share others;
  private @Nullable CompletableFuture<Progress> requestedFlush;
  private boolean endsTails;
  private boolean hasChangedDictionaries;
  private long lateRowsSince = Times.NEVER;
  private CompletableFuture<Progress> lastFlush;
  private Progress lastFrozen;
  private long lastAcceptedAt;
  private boolean closed;
  private volatile long position;
  private volatile long readableAt;

  public LogApplier(
      Manifest.State state,
      Tables tables,
      Loads loads,
      Rounds rounds,
      Flusher flusher,
      MemoryBudget budget,
      Health health) {
    this.tables = tables;
    this.loads = loads;
    this.rounds = rounds;
    this.flusher = flusher;
    this.budget = budget;
    this.health = health;
    tails = budget.tails.newShare();
    others = budget.others.newShare();
    appender = new Appender(budget, tables, loads::level);
    plainEvents = new PlainEvents(tables, appender, budget, health);
    hidden = new HiddenCounts(state.rowsWhileSealed(), loads, health);
    resets = new Resets(tables, appender, health);
    recent = new RecentWrites(state.recentWrites());
    lastFrozen = state.progress();
    lastFlush = CompletableFuture.completedFuture(lastFrozen);
    position = lastFrozen.position();
    readableAt = lastFrozen.time();
    state.streams().forEach(saved -> streams.put(saved.tableId(), new Lanes(saved, tables)));
    state.hiddenRows().forEach((id, count) -> tables.getOrCreate(id).hiddenRows.set(count));
  }

  /** Puts a spill's rows back. Call it before the first entry. */
  public synchronized void restore(SpilledBatch batch, int tableId) {
    appender.restore(tables.getOrCreate(tableId), batch);
    charge();
  }

  private void charge() {
    tails.fillTo(appender.tailBytes());
    others.fillTo(appender.otherBytes());
  }

  public synchronized void checkOrder(long newPosition, long acceptedAt) {
    if (newPosition <= position || acceptedAt <= readableAt || acceptedAt < lastAcceptedAt) {
      throw new IllegalArgumentException(
          "Entry %d at %d is out of order: the store is at %d and readable at %d"
              .formatted(newPosition, acceptedAt, position, readableAt));
    }
  }

  public synchronized boolean apply(long newPosition, long acceptedAt, ShardWrite write) {
    if (closed) {
      throw Health.closed();
    }
    endRoundBy(acceptedAt - 1);
    lastAcceptedAt = acceptedAt;
    boolean stored =
        earlierAttempt(write, acceptedAt) instanceof EarlierAttempt.None
            && storeUnerased(acceptedAt, write);
    if (stored && write.id() instanceof WriteId id) {
      recent.add(id, acceptedAt);
    }
    position = newPosition;
    charge();
    if (appender.hasLateRows()) {
      lateRowsSince = Math.min(lateRowsSince, acceptedAt);
    }
    if (appender.wantsSave()) {
      var _ = request(appender.wantsFlush());
    }
    return stored;
  }

  public synchronized EarlierAttempt earlierAttempt(ShardWrite write, long now) {
    if (write.id() instanceof WriteId id) {
      long at = recent.acceptanceOf(id, now);
      if (at != Times.NEVER) {
        StoreTable table = tables.get(write.tableId());
        return new EarlierAttempt.Stored(at, hidden.among(table, write.rows(), at).cardinality());
      }
      if (recent.mayHaveForgotten(id, now)) {
        return new EarlierAttempt.Forgotten();
      }
    }
    return new EarlierAttempt.None();
  }

  private boolean storeUnerased(long acceptedAt, ShardWrite given) {
    ErasedRows erased = loads.erased(given.tableId());
    if (given.overlooks(erased, acceptedAt)) {
      return false;
    }
    ShardWrite write = given.without(erased, acceptedAt);
    if (write.sealedChanges().size() == 0) {
      return store(acceptedAt, write);
    }
    StoreTable table = tables.getOrCreate(write.tableId());
    SealedChanges sealed =
        new SealedChanges(table, new LongReads(table, health), Sight.at(acceptedAt, loads));
    boolean stored = store(acceptedAt, sealed.open(write));
    if (stored) {
      sealed.appendTo(tables, appender);
    }
    return stored;
  }

  private boolean store(long acceptedAt, ShardWrite write) {
    StoreTable table = tables.getOrCreate(write.tableId());
    LoadIndex index = table.loads(loads);
    LoadState load = index.find(write.loadId());
    if (write.loadId() != LoadState.STREAMED && (load == null || load.sealedAt() < acceptedAt)) {
      return false;
    }
    ShardWrite.Replay replay = write.replay();
    if (replay != null
        && (hasNews(table.id(), write.rows(), replay.readAt(), acceptedAt)
            || hasNews(TableSchema.REPLAYED_ID, replay.notes(), replay.readAt(), acceptedAt))) {
      return false;
    }
    List<ShardWrite.Rider> progress = progressOf(write);
    if (!followLanes(progress) || isOfFormerFeed(table, write)) {
      return false;
    }
    if (write.rows().hasStamps() || !RowOwners.areNoted(table, write.rows())) {
      storeRows(table, load, write, acceptedAt);
    } else {
      RowOwners owners = new RowOwners(table, health, write, acceptedAt);
      storeRows(table, load, owners.resolve(), acceptedAt);
      owners.appendTo(
          tables,
          (target, notes) -> appender.append(target, LoadState.STREAMED, notes, acceptedAt));
    }
    for (ShardWrite.Rider stream : progress) {
      int id = stream.tableId();
      Lanes lanes = lanesOrNew(id);
      lanes.apply(resets.holdBack(id, stream.marks(), acceptedAt), acceptedAt, appender);
      resets.mend(id, lanes.watermark(), acceptedAt);
    }
    return true;
  }

  /** A writer may not have heard yet that its table has become a mirror. */
  private static boolean isOfFormerFeed(StoreTable table, ShardWrite write) {
    return table.has(Companion.RESETS)
        && write.loadId() == LoadState.STREAMED
        && write.rows().size() > 0
        && !write.rows().hasStamps();
  }

  private void storeRows(
      StoreTable table, @Nullable LoadState load, ShardWrite write, long acceptedAt) {
    ShardWrite.Replay replay = write.replay();
    if (load != null && load.abandoned()) {
      // A copy that applied this sooner did not know, and its dictionaries must stay the same.
      appender.learnTexts(table, write.rows());
    } else if (write.rows().size() > 0) {
      append(table, write, acceptedAt);
    }
    if (load == null && write.rows().size() > 0 && !write.rows().hasStamps()) {
      hidden.count(table, write.rows(), acceptedAt);
    }
    if (replay != null && replay.notes().size() > 0) {
      StoreTable notes = tables.getOrCreate(TableSchema.REPLAYED_ID);
      appender.append(notes, LoadState.STREAMED, replay.notes(), acceptedAt);
    }
    if (write.rejectMarks().size() > 0) {
      StoreTable marks = tables.getOrCreate(TableSchema.REJECT_MARKS_ID);
      appender.append(marks, LoadState.STREAMED, write.rejectMarks(), acceptedAt);
    }
  }

  /** A write's marks, and its riders'. All are applied, or none. */
  private static List<ShardWrite.Rider> progressOf(ShardWrite write) {
    List<ShardWrite.Rider> all = new ArrayList<>(write.riders());
    if (!write.marks().isEmpty()) {
      all.add(new ShardWrite.Rider(write.tableId(), write.marks()));
    }
    return all;
  }

  private boolean followLanes(List<ShardWrite.Rider> all) {
    for (ShardWrite.Rider stream : all) {
      if (!lanesOrNew(stream.tableId()).accepts(stream.marks())) {
        return false;
      }
    }

    return true;
  }

  private Lanes lanesOrNew(int tableId) {
    return streams.computeIfAbsent(tableId, id -> new Lanes(StreamState.empty(id), tables));
  }

  private void append(StoreTable table, ShardWrite write, long acceptedAt) {
    if (write.rows().hasStamps()) {
      new MirrorAppender(tables, table, resets, health, write.rows(), acceptedAt)
          .appendTo(appender);
      return;
    }
    boolean isStreamed = write.loadId() == LoadState.STREAMED;
    RowBatch rows = isStreamed ? plainEvents.settle(table, write, acceptedAt) : write.rows();
    if (rows.size() == 0) {
      return;
    }
    boolean mayEndDoubt =
        (table.has(Companion.DOUBTED) || table.has(Companion.MOVED))
            && table.has(Companion.RECORDS);
    if (isStreamed && (rows.hasProvenances() || mayEndDoubt)) {
      NotedWrite noted = new NotedWrite(table, health, rows, acceptedAt);
      List<Provenance> records =
          IntStream.range(0, rows.size())
              .boxed()
              .flatMap(row -> Stream.ofNullable(rows.provenance(row)))
              .toList();
      boolean isJudged = records.isEmpty() || records.stream().anyMatch(Provenance::isJudged);
      if (records.stream().anyMatch(Provenance::isOfSource)) {
        new ChangeAppender(noted, idFinder(noted)).stream(isJudged, write.replay() != null);
      } else {
        new ViewAppender(noted).stream(isJudged, write.replay() != null);
      }
      noted.appendTo(tables, appender);
      return;
    }
    if (!isStreamed && (table.has(Companion.CHANGES) || rows.hasProvenances())) {
      NotedWrite noted = new NotedWrite(table, health, rows, acceptedAt);
      if (table.has(Companion.CHANGES)) {
        new ChangeAppender(noted, idFinder(noted)).checkStaged();
      }
      boolean isPatch =
          table.loads(loads).find(write.loadId()) instanceof LoadState load && !load.ownsRange();
      new StagedChanges(noted, idFinder(noted), write.loadId(), isPatch).check();
      noted.appendTo(tables, appender);
    }
    appender.append(table, write.loadId(), rows, acceptedAt);
  }

  private IdFinder idFinder(NotedWrite write) {
    LoadIndex index = write.table.loads(loads);
    LongUnaryOperator publishedAt =
        id -> index.find(id) instanceof LoadState load ? load.publishedAt() : Times.NEVER;
    return new IdFinder(health, publishedAt, write.acceptedAt);
  }

  /** Every copy has the same versions at a position, however it has flushed and merged them. */
  private boolean hasNews(int tableId, RowBatch rows, long since, long now) {
    return new LongReads(tables.get(tableId), health)
        .hasStreamedAny(rows, since, Sight.at(now, loads));
  }

  public synchronized void advance(long time) {
    if (time > readableAt) {
      endRoundBy(time);
      readableAt = time;
      // Until a save has looked a late row up, each read of its entity has to.
      if (lateRowsSince != Times.NEVER && time > rounds.saveOf(lateRowsSince)) {
        var _ = request(false);
      }
      freezeIfRequested();
    }
  }

  /**
   * Flushes at exactly the end of a round, given that all entries accepted by a time are applied.
   */
  private void endRoundBy(long time) {
    long end = rounds.lastDue(time);
    if (rounds.flushes() && end > readableAt && end >= lastAcceptedAt && position > 0) {
      readableAt = end;
      var _ = request(true);
    }
  }

  public synchronized CompletableFuture<Progress> lastFlush() {
    return lastFlush;
  }

  /** Frees what it can of {@link MemoryBudget#others}, and spares the tails if that is enough. */
  public synchronized void relieve() {
    var _ = request(2 * appender.passingBytes() < appender.otherBytes());
  }

  /** Asks for a flush if {@code withTails}, and otherwise for a save. */
  public synchronized CompletableFuture<Progress> request(boolean withTails) {
    if (closed) {
      return CompletableFuture.failedFuture(Health.closed());
    }
    CompletableFuture<Progress> request = requestedFlush;
    if (request == null) {
      request = new CompletableFuture<>();
      requestedFlush = request;
    }
    endsTails |= withTails;
    freezeIfRequested();
    return request.copy();
  }

  private void freezeIfRequested() {
    CompletableFuture<Progress> request = requestedFlush;
    if (request == null || lastAcceptedAt > readableAt) {
      return;
    }
    requestedFlush = null;
    Progress progress = new Progress(position, readableAt);
    if (!progress.equals(lastFrozen)
        || hasChangedDictionaries
        || (endsTails && appender.tailBytes() > 0)) {
      lastFrozen = progress;
      lastFlush = freeze(progress);
    }
    endsTails = false;
    hasChangedDictionaries = false;
    lateRowsSince = Times.NEVER;
    // Not on this thread, which holds the lock, nor on one that the store would wait for to close.
    var _ =
        lastFlush.whenCompleteAsync(
            (flushed, failure) -> {
              if (failure == null) {
                request.complete(flushed);
              } else {
                request.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<Progress> freeze(Progress progress) {
    Flusher.Work work = appender.freeze(endsTails);
    long tailBytes = tails.freezeAllBut(appender.tailBytes());
    long otherBytes = others.freezeAllBut(appender.otherBytes());
    return flusher
        .flush(work, state(progress))
        .whenComplete(
            (_, _) -> {
              tails.free(tailBytes);
              others.free(otherBytes);
              budget.wakeWriters();
            })
        .thenApply(_ -> progress);
  }

  private Manifest.State state(Progress progress) {
    List<StreamState> saved = new ArrayList<>();
    streams.values().forEach(lanes -> saved.add(lanes.save()));
    Map<Integer, Long> hiddenRows = new TreeMap<>();
    for (StoreTable table : tables.all()) {
      if (table.hiddenRows.get() > 0) {
        hiddenRows.put(table.id(), table.hiddenRows.get());
      }
    }
    return new Manifest.State(
        progress,
        saved,
        hiddenRows,
        new TreeMap<>(hidden.whileSealed()),
        recent.save(progress.time()));
  }

  public void close() {
    CompletableFuture<Progress> request;
    synchronized (this) {
      closed = true;
      appender.close();
      plainEvents.close();
      tails.fillTo(0);
      others.fillTo(0);
      request = requestedFlush;
      requestedFlush = null;
    }
    if (request != null) {
      request.completeExceptionally(Health.closed());
    }
  }

  public synchronized ResetProgress resetProgress(int tableId) {
    return resets.of(tableId);
  }

  public @Nullable Lanes lanes(int tableId) {
    return streams.get(tableId);
  }

  /** Acts on each as its writer, between two entries. The next save has the change. */
  public synchronized void changeDictionaries(Consumer<StringDictionary> change) {
    tables.dictionaries().forEach(change);
    hasChangedDictionaries = true;
  }

  /** Forgets how many rows were hidden, or came while a load was sealed. */
  public synchronized void forgetCounts() {
    tables.all().forEach(table -> table.hiddenRows.set(0));
    hidden.whileSealed().clear();
  }

  public long rowsWhileSealed(long loadId) {
    return hidden.whileSealed().getOrDefault(loadId, 0L);
  }

  public long position() {
    return position;
  }

  public long readableAt() {
    return readableAt;
  }

  public RowAllowance.Share tails() {
    return tails;
  }

  public RowAllowance.Share others() {
    return others;
  }
}
