package dev.furrow.store.engine;

import dev.furrow.archive.ArchiveException;
import dev.furrow.core.Cutoff;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FurrowException;
import dev.furrow.core.HashRange;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.ArchivedRuns;
import dev.furrow.store.EarlierAttempt;
import dev.furrow.store.FieldSearch;
import dev.furrow.store.Heritage;
import dev.furrow.store.KeySearch;
import dev.furrow.store.LanePosition;
import dev.furrow.store.Lifetime;
import dev.furrow.store.LoadComparison;
import dev.furrow.store.Loads;
import dev.furrow.store.Note;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.Progress;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.PurgeProgress;
import dev.furrow.store.ResetProgress;
import dev.furrow.store.Rounds;
import dev.furrow.store.RowVersion;
import dev.furrow.store.Segment;
import dev.furrow.store.ShardStore;
import dev.furrow.store.SharedSegment;
import dev.furrow.store.Sight;
import dev.furrow.store.Snapshot;
import dev.furrow.store.StandingRows;
import dev.furrow.store.StoreFiles;
import dev.furrow.store.StoreListener;
import dev.furrow.store.StoreStats;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryWriter;
import dev.furrow.store.WatermarkHistory;
import dev.furrow.store.archiving.Archiver;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.compaction.Compactor;
import dev.furrow.store.compaction.StoreJobs;
import dev.furrow.store.compaction.Trimmer;
import dev.furrow.store.manifest.Folder;
import dev.furrow.store.manifest.Segments;
import dev.furrow.store.memory.SpilledBatch;
import dev.furrow.store.purge.DatedAhead;
import dev.furrow.store.purge.FieldSearcher;
import dev.furrow.store.purge.KeySearcher;
import dev.furrow.store.purge.Purger;
import dev.furrow.store.read.EventFinder;
import dev.furrow.store.read.LongReads;
import dev.furrow.store.read.MirrorNotes;
import dev.furrow.store.read.NulledKeyFinder;
import dev.furrow.store.read.RevertTrial;
import dev.furrow.store.read.StandingReader;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.sharing.FolderFiles;
import dev.furrow.store.summary.Drafts;
import dev.furrow.store.summary.SummaryShelf;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import dev.furrow.store.write.Flusher;
import dev.furrow.store.write.LaneWatermarks;
import dev.furrow.store.write.Lanes;
import dev.furrow.store.write.LogApplier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The one {@link ShardStore}. It wires the parts together, and refuses what it cannot answer. */
public final class FolderStore implements ShardStore {
  private final Storage storage;
  private final Loads loads;
  private final Heritage heritage;
  private final Health health = new Health();
  private final Tables tables;
  private final StoreJobs jobs = new StoreJobs(health);
  private final AtomicBoolean closed = new AtomicBoolean();
  private final AtomicInteger awaiters = new AtomicInteger();

  private final Segments segments;
  private final LogApplier applier;
  private final WatermarkHistory recentWatermarks;
  private final WatermarkHistory keptWatermarks;
  private final Compactor compactor;
  private final Trimmer trimmer;
  private final SummaryShelf summaries;
  private final FolderFiles files;
  private final Archiver archived;
  private final Purger purger;

  FolderStore(
      Storage storage,
      Path path,
      Loads loads,
      Rounds rounds,
      Heritage heritage,
      StoreListener listener)
      throws IOException {
    this.storage = storage;
    this.loads = loads;
    this.heritage = heritage;
    tables =
        new Tables(
            storage::loadCache,
            loads::erased,
            this::unpurgedCutoffs,
            heritage.hasSibling() ? heritage.hashes() : HashRange.ALL);
    segments =
        new Segments(
            new Folder(path, health),
            tables,
            health,
            storage.hook(),
            this::share,
            storage.upkeep(),
            storage.archive(),
            storage.fileBytes());
    Flusher flusher =
        new Flusher(segments, jobs, health, loads, storage.flushThreads(() -> awaiters.get() > 0));
    applier =
        new LogApplier(segments.state(), tables, loads, rounds, flusher, storage.budget(), health);
    IntSummaryStatistics spilledRows = new IntSummaryStatistics();
    try {
      segments.readSpills(
          (batch, tableId) -> {
            applier.restore(batch, tableId);
            spilledRows.accept(batch.rows());
          });
    } catch (IOException | RuntimeException e) {
      applier.close();
      segments.close();
      throw e;
    }
    recentWatermarks = new LaneWatermarks(applier, false);
    keptWatermarks = new LaneWatermarks(applier, true);
    compactor = new Compactor(segments, tables, jobs, health, loads, rounds, storage::threadsFor);
    trimmer = new Trimmer(segments, tables, compactor);
    dropSiblingsCounts();
    summaries = new SummaryShelf(path, flushed().time(), storage.fileBytes(), health);
    files = new FolderFiles(this, tables, segments, compactor, summaries, loads, health);
    var parts =
        new Archiver.Store(
            tables,
            segments,
            compactor,
            jobs,
            health,
            loads,
            rounds,
            heritage.hashes(),
            this::readableAt,
            storage.fileBytes());
    archived = new Archiver(parts);
    purger = new Purger(this, parts, archived, summaries, applier);
    health.reportTo(listener);
    for (SegmentFile segment : tables.segments()) {
      var _ = jobs.submit(storage.compactionThreads(0), () -> visit(segment, segments::runHook));
    }
    if (spilledRows.getMax() > SpilledBatch.mostRows(loads.level())) {
      // Release 0.6.0 wrote these in the middle of an upgrade. Every later save follows this flush.
      var _ = applier.request(true);
    }
  }

  @Override
  public boolean apply(long position, long acceptedAt, ShardWrite write) {
    health.check();
    applier.checkOrder(position, acceptedAt);
    storage.budget().awaitRoom(health);
    return store(position, acceptedAt, write);
  }

  @Override
  public boolean applyAlso(long acceptedAt, ShardWrite write) {
    health.check();
    // No reader and no save has reached the entry while another could still follow it.
    applier.checkOrder(position() + 1, acceptedAt);
    return store(position(), acceptedAt, write);
  }

  private boolean store(long position, long acceptedAt, ShardWrite write) {
    boolean stored;
    try {
      stored = applier.apply(position, acceptedAt, write);
    } catch (RuntimeException | Error e) {
      // Part of the entry may be in memory. The files are sound, so reopening puts it right.
      health.close();
      if (e instanceof ArchiveException) { // A refusal would promise that nothing was stored.
        throw new IllegalStateException("A record must be compared with archived rows", e);
      }
      throw e;
    }
    dropSiblingsCounts();
    storage.flushIfFull();
    return stored;
  }

  @Override
  public EarlierAttempt earlierAttempt(ShardWrite write, long acceptedAt) {
    return applier.earlierAttempt(write, acceptedAt);
  }

  private SharedSegment share(SegmentFile segment) {
    return files.share(segment);
  }

  private void dropSiblingsCounts() {
    if (!heritage.countsAt(position())) {
      applier.forgetCounts();
    }
  }

  @Override
  public void advance(long time) {
    if (health.isUsable()) {
      applier.advance(time);
    }
  }

  @Override
  public long readableAt() {
    return applier.readableAt();
  }

  @Override
  public long position() {
    return applier.position();
  }

  @Override
  public Progress flushed() {
    return segments.state().progress();
  }

  @Override
  public CompletableFuture<Progress> flush() {
    return applier.request(true);
  }

  @Override
  public CompletableFuture<Progress> flushThrough(long time) {
    return applier
        .lastFlush()
        .thenComposeAsync(
            last ->
                segments.flushedTime() >= time ? CompletableFuture.completedFuture(last) : flush());
  }

  @Override
  public CompletableFuture<Progress> aheadOfOthers(CompletableFuture<Progress> flush) {
    awaiters.incrementAndGet();
    // A copy, since a caller that stops waiting would otherwise skip the count.
    return flush.whenComplete((_, _) -> awaiters.decrementAndGet()).copy();
  }

  @Override
  public CompletableFuture<Progress> save() {
    return applier.request(false);
  }

  @Override
  public CompletableFuture<Long> compact() {
    return compactor.close();
  }

  public void maintain() {
    if (!heritage.isWholeAt(flushed().position())) {
      // A merge now would only write the sibling's rows again.
      if (heritage.isWholeAt(position()) && applier.lastFlush().isDone()) {
        var _ = save();
      }
      return;
    }
    if (storage.mergesArePaused()) {
      return;
    }
    if (health.isUsable() && heritage.hasSibling()) {
      trimmer.startDue();
    }
    if (health.isUsable() && compactor.startDue()) {
      var _ = save();
    }
  }

  long tailBytes() {
    return health.isUsable() ? applier.tails().fillingBytes() : 0;
  }

  public long otherBytes() {
    return health.isUsable() ? applier.others().fillingBytes() : 0;
  }

  void relieve() {
    applier.relieve();
  }

  @Override
  public ErasedRows erased(int tableId) {
    return loads.erased(tableId);
  }

  @Override
  public LanePosition position(int tableId, int lane) {
    Lanes lanes = applier.lanes(tableId);
    return lanes == null ? LanePosition.NONE : lanes.position(lane);
  }

  @Override
  public long watermark(int tableId, long at) {
    return recentWatermarks.watermark(tableId, at);
  }

  @Override
  public long watermark(int tableId, int lane, long at) {
    return recentWatermarks.watermark(tableId, lane, at);
  }

  @Override
  public WatermarkHistory keptWatermarks() {
    return keptWatermarks;
  }

  @Override
  public ResetProgress resetProgress(int tableId) {
    health.check();
    return applier.resetProgress(tableId);
  }

  @Override
  public void scanOutdated(
      int tableId, ChangeStamp reset, Sight sight, Predicate<RowVersion> visitor) {
    MirrorNotes notes = new MirrorNotes(tableAt(tableId, sight), health, sight.acceptedBy());
    scan(tableId, TimeRange.ALL, sight, notes.outdatedBy(reset).negate().or(visitor));
  }

  @Override
  public int laneCount(int tableId) {
    Lanes lanes = applier.lanes(tableId);
    return lanes == null ? 0 : lanes.laneCount();
  }

  @Override
  public long newestEventTime(int tableId) {
    return Arrays.stream(tables.get(tableId).parts())
        .mapToLong(Part::maxTime)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  @Override
  public boolean hasStreamedRows(int tableId) {
    return Arrays.stream(tables.get(tableId).parts())
        .anyMatch(part -> part.minTime() <= part.maxTime() && part.isStreamed());
  }

  @Override
  public long hiddenRows(int tableId) {
    return tables.get(tableId).hiddenRows.get();
  }

  @Override
  public long rowsWhileSealed(long loadId) {
    return applier.rowsWhileSealed(loadId);
  }

  Health health() {
    return health;
  }

  private List<Cutoff> unpurgedCutoffs(int tableId) {
    List<Cutoff> all = loads.cutoffs(tableId);
    int first = all.size();
    while (first > 0 && all.get(first - 1).purge() > purgeMark().ended()) {
      first--;
    }
    return first == all.size() ? List.of() : all.subList(first, all.size());
  }

  long expiredBefore(int tableId) {
    return tables.get(tableId).expiredBefore();
  }

  boolean hasRows(int tableId) {
    return tables.get(tableId).parts().length > 0;
  }

  /** The table, provided that this copy has everything that the sight sees. */
  StoreTable tableAt(int tableId, Sight sight) {
    requireReadable(sight.importsBy());
    return tables.get(tableId);
  }

  private void requireReadable(long time) {
    if (time > applier.readableAt()) {
      throw FurrowException.unavailable("this copy of the shard has not reached that time yet");
    }
    health.check();
  }

  @Override
  public void history(
      int tableId, EntityKey entity, TimeRange range, Sight sight, Predicate<RowVersion> visitor) {
    StoreTable table = tableAt(tableId, sight);
    NulledKeys nulled =
        nulledKeys(tableId, entity, range).between(Times.BEGINNING, sight.acceptedBy());
    new LongReads(table, health).history(entity, range, sight, nulled, visitor);
  }

  @Override
  public NulledKeys nulledKeys(int tableId, EntityKey entity, TimeRange range) {
    return tableId >= TableSchema.FIRST_USER_ID && hasRows(TableSchema.NULLED_KEYS_ID)
        ? nulledKeys(new NulledKeyFinder(false), tableId, entity, range, EventFinder.EVER)
        : NulledKeys.NONE;
  }

  NulledKeys nulledKeys(
      NulledKeyFinder finder, int tableId, EntityKey entity, TimeRange range, long after) {
    return finder.find(
        tables.get(TableSchema.NULLED_KEYS_ID), tables.get(tableId), entity, range, after);
  }

  @Override
  public KeySearch.Page search(KeySearch search, HashRange hashes) {
    requireReadable(search.storedBy());
    StoreTable notes = tables.get(TableSchema.NULLED_KEYS_ID);
    return new KeySearcher(tables.get(search.tableId()), notes, loads, search, health).page(hashes);
  }

  @Override
  public List<FieldSearch.Tally> search(FieldSearch search) {
    requireReadable(search.erasedBy());
    return new FieldSearcher(tables.get(search.tableId()), search, health).tallies();
  }

  @Override
  public long newestDatedAhead(int tableId, long instant) {
    requireReadable(instant);
    return DatedAhead.newest(tables.get(tableId), instant, health);
  }

  @Override
  public boolean needsExpiredWithout(int tableId, long loadId, Sight now) {
    return new RevertTrial(tableAt(tableId, now), loadId, now, health).losesAnyValue();
  }

  @Override
  public List<Note> notes(int tableId, EntityKey entity, TimeRange range, Sight sight) {
    return new LongReads(tableAt(tableId, sight), health).notes(entity, range, sight.acceptedBy());
  }

  @Override
  public @Nullable RowVersion latest(int tableId, EntityKey entity, long eventTime, Sight sight) {
    return new LongReads(tableAt(tableId, sight), health).latest(entity, eventTime, sight);
  }

  @Override
  public void scan(int tableId, TimeRange range, Sight sight, Predicate<RowVersion> visitor) {
    new LongReads(tableAt(tableId, sight), health).scan(range, sight, visitor);
  }

  @Override
  public List<EntityKey> keys(
      int tableId, TimeRange range, Sight sight, long leastHash, int limit) {
    return new LongReads(tableAt(tableId, sight), health).keys(range, sight, leastHash, limit);
  }

  @Override
  public List<EntityKey> entities(int tableId, TimeRange range, long leastHash, int limit) {
    return new LongReads(tables.get(tableId), health).entities(range, leastHash, limit);
  }

  @Override
  public StandingRows standing(int tableId, Sight sight) {
    StandingReader reader = new StandingReader(health);
    return (entity, range, visitor) -> {
      NulledKeys nulled =
          nulledKeys(tableId, entity, range).between(Times.BEGINNING, sight.acceptedBy());
      reader.visit(tableAt(tableId, sight), entity, range, sight, nulled, visitor);
    };
  }

  @Override
  public void lifetimes(
      int tableId, EntityKey entity, TimeRange range, Sight sight, Predicate<Lifetime> visitor) {
    NulledKeys nulled =
        nulledKeys(tableId, entity, range).between(Times.BEGINNING, sight.acceptedBy());
    new LongReads(tableAt(tableId, sight), health).lifetimes(entity, range, sight, nulled, visitor);
  }

  @Override
  public List<EntityKey> entitiesWithHash(int tableId, long hash, TimeRange range) {
    return new LongReads(tables.get(tableId), health).entitiesWithHash(hash, range);
  }

  @Override
  public LoadComparison compare(int tableId, long loadId, Sight before, TimeRange streamed) {
    StoreTable table = tableAt(tableId, before);
    LoadState load =
        before.loads().of(tableId).stream()
            .filter(each -> each.id() == loadId)
            .findAny()
            .orElseThrow(
                () -> FurrowException.notFound("there is no load " + loadId + " of this table"));
    return new LongReads(table, health)
        .compare(load, before, streamed, (entity, times) -> nulledKeys(tableId, entity, times));
  }

  @Override
  public void forEachSegment(Consumer<Segment> visitor) {
    health.check();
    for (SegmentFile segment : tables.segments()) {
      if (segment.tableId() >= 0) {
        visit(segment, visitor);
      }
    }
  }

  private void visit(SegmentFile segment, Consumer<? super SegmentFile> visitor) {
    if (segment.retain()) {
      try {
        visitor.accept(segment);
      } catch (UncheckedIOException e) {
        // A merge may have replaced the segment, and deleted the sidecar that was being written.
        if (tables.segments().contains(segment)) {
          throw e;
        }
      } finally {
        segment.release();
      }
    }
  }

  @Override
  public @Nullable Summary summary(int tableId, long eventTime, Sight sight) {
    return summaries.find(tableId, eventTime, sight);
  }

  @Override
  public SummaryWriter summarise(int tableId, SummaryWriter.Order order) {
    if (order.asOf() > segments.flushedTime()) {
      throw new IllegalArgumentException("Only what is flushed can be summarised");
    }
    if (order.foreseenLoad() != 0
        && loads.of(tableId).stream()
            .noneMatch(
                load ->
                    load.id() == order.foreseenLoad()
                        && load.ownsRange()
                        && load.sealedAt() <= order.asOf()
                        && load.publishedAt() > order.asOf())) {
      throw FurrowException.refused("only a load that is sealed and unpublished can be foreseen");
    }
    return new Drafts(summaries, tables.get(tableId), order, loads, purgeMark().ended(), health);
  }

  @Override
  public void dropSummariesExcept(Set<Integer> tableIds) {
    jobs.run(() -> summaries.retain(tableIds));
  }

  @Override
  public StoreFiles files() {
    return files;
  }

  @Override
  public ArchivedRuns archived() {
    return archived;
  }

  @Override
  public Snapshot snapshot(boolean withDerived) {
    health.check();
    try {
      return segments.snapshot(withDerived);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void forkInto(Path folder) throws IOException {
    health.check();
    segments.forkInto(folder);
  }

  @Override
  public long digest(long at) {
    Sight sight = Sight.at(at, loads);
    requireReadable(at);
    Map<Integer, Long> horizons = purgeMark().horizons();
    return tables.all().stream()
        .filter(table -> !table.mayDiffer())
        .mapToLong(
            table ->
                new LongReads(table, health)
                    .digest(horizons.getOrDefault(table.ownerId(), Times.BEGINNING), sight))
        .sum();
  }

  @Override
  public void purge(PurgeOrder order) {
    requireReadable(order.instant());
    if (!heritage.isWholeAt(flushed().position())) {
      throw FurrowException.unavailable("the shard is splitting");
    }
    purger.purge(order);
  }

  @Override
  public PurgeProgress purgeMark() {
    return segments.purgeMark();
  }

  @Override
  public boolean isPurged(long instant) {
    return segments.isPurged(instant);
  }

  @Override
  public void scrub(Predicate<String> names) {
    jobs.run(() -> segments.scrub(names));
  }

  @Override
  public StoreStats stats() {
    List<SegmentFile> all = tables.segments();
    long rows = all.stream().mapToLong(SegmentFile::rows).sum();
    long bytes = all.stream().mapToLong(SegmentFile::bytes).sum();
    return new StoreStats(
        applier.tails().bytes() + applier.others().bytes(), all.size(), bytes, rows);
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      health.close();
      storage.forget(this);
      applier.close();
      jobs.awaitNoneRunning();
      segments.close();
      summaries.close();
    }
  }
}
