package dev.furrow.replication.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.shards.DiskRoom;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.ShardReport;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.catalog.tables.Load;
import dev.furrow.core.Bytes;
import dev.furrow.core.DataPlace;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.StreamBeat;
import dev.furrow.core.Times;
import dev.furrow.core.rows.NulledOnArrival;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.WriteId;
import dev.furrow.net.MessageType;
import dev.furrow.net.Transport;
import dev.furrow.replication.AcceptedLog;
import dev.furrow.replication.CopyStatus;
import dev.furrow.replication.Leases;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Seed;
import dev.furrow.replication.ShardBudget;
import dev.furrow.replication.Shards;
import dev.furrow.replication.SupersededException;
import dev.furrow.replication.protocol.CopyStore;
import dev.furrow.replication.protocol.Environment;
import dev.furrow.replication.protocol.Journal;
import dev.furrow.replication.protocol.Message;
import dev.furrow.replication.protocol.MessageCodec;
import dev.furrow.replication.protocol.Replicas;
import dev.furrow.replication.wal.Disk;
import dev.furrow.replication.wal.WriteAheadLog;
import dev.furrow.store.ShardStore;
import dev.furrow.store.engine.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards of a running node. Feed it the timeline through {@link #onUpdate}, and pass its {@link
 * #reports} to the registry. It owns {@code wal} and {@code shards} in the node's data folder.
 */
public final class ShardHost implements Shards, AutoCloseable {
  private static final int MAX_WRITE_BYTES = 64 << 20;

  /** A beat's appends leave this long before it, in one frame for each peer. */
  private static final long DISPATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** What is due this soon before a turn that will come anyway waits for that. */
  private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  private static final ScopedValue<List<Runnable>> HELD_WRITES = ScopedValue.newInstance();

  /**
   * Under what a shard and the journal each admit, so that loads leave room for streams. Stores
   * can't flush within a cut, so on a small heap this is also what bounds their memory.
   */
  private static final long STAGED_BYTES_AS_PRIMARY =
      Math.min(24 << 20, Runtime.getRuntime().maxMemory() / 80);

  /**
   * A host's settings.
   *
   * @param retainedLogBytes how much log to keep for peers that return
   * @param absenceKept how long it may grow beyond that for one; afterwards that copies a store
   * @param queuedBytes how many bytes of streamed writes may wait on this node, and as many staged
   * @param auditInterval how often each copy is scrubbed and compared with the others
   * @param tick the shortest time between two cuts
   * @param seeds the backup that the cluster started from, if any
   */
  public record Options(
      long retainedLogBytes,
      Duration absenceKept,
      long queuedBytes,
      Duration auditInterval,
      Duration tick,
      Disk disk,
      Seed.@Nullable Source seeds) {
    public static Options defaults(Duration tick, Seed.@Nullable Source seeds) {
      long queued = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);
      return new Options(
          1 << 30, Duration.ofMinutes(10), queued, Duration.ofDays(7), tick, Disk.REAL, seeds);
    }
  }

  private final Path shardsFolder;
  private final Transport transport;
  private final Storage storage;
  private final Runnable reportSoon;
  private final ShardPeers peers;
  private final PeerOutbox outbox;
  private final Lender lender;
  private final StoreFolder.Shared shared;
  private final Auditor auditor;
  private final WriteAheadLog wal;
  private final Replicas replicas;
  private final WriteRouter router;
  private final Detours detours;
  private final WriteBundles bundles;
  private final BundleReplies replies;
  private final EntryPacker packer;
  private final FormerReaders formerReaders = new FormerReaders();
  private final ReadWaiters readers;
  private final Map<Integer, StoreFolder> folders = new ConcurrentHashMap<>();
  private final ShardBudget queuedStreamed;
  private final ShardBudget queuedStaged;
  private final ByteBudget stagedAsPrimary = new ByteBudget(STAGED_BYTES_AS_PRIMARY);
  private final Turns turns = new Turns(this::tick, this::endTurn, this::alarm);

  private final BlockingJobs jobs;

  private final Answers answers = new Answers();

  private volatile List<ShardReport> reports = List.of();
  private volatile List<CopyStatus> status = List.of();
  private volatile long loggedRecords;
  private boolean reportIsDue;

  /** It takes updates and calls, which wait until it has {@linkplain #start started}. */
  public ShardHost(
      String node,
      long processId,
      Path dataFolder,
      Transport transport,
      Storage storage,
      Runnable reportSoon,
      Options options)
      throws IOException {
    this.shardsFolder = Files.createDirectories(DataPlace.SHARDS.in(dataFolder));
    this.transport = transport;
    this.storage = storage;
    this.reportSoon = reportSoon;
    peers = new ShardPeers(node, transport);
    outbox = new PeerOutbox(peers);
    lender = new Lender(peers, folders, storage, shardsFolder.resolve("lent"));
    shared =
        new StoreFolder.Shared(
            storage, peers, lender, new StoreCopier(peers, lender), options.seeds());
    auditor = new Auditor(peers, folders, lender, options.auditInterval());
    router = new WriteRouter(peers, this::attempt, turns);
    detours = new Detours(peers);
    bundles = new WriteBundles(node, detours);
    replies = new BundleReplies(peers);
    readers = new ReadWaiters(peers, this::local);
    jobs = new BlockingJobs(turns, readers::check);
    Path walFolder = DataPlace.LOG.in(dataFolder);
    wal =
        new WriteAheadLog(
            walFolder, options.retainedLogBytes(), options.tick(), options.disk(), this::onSync);
    replicas = new Replicas(new RealEnvironment(processId), shardsOnDisk(), options.absenceKept());
    packer = new EntryPacker(replicas::write);
    IntSupplier shardCount = () -> peers.catalog().placements().size();
    queuedStreamed = new ShardBudget(options.queuedBytes(), shardCount);
    queuedStaged = new ShardBudget(options.queuedBytes(), shardCount);
  }

  /**
   * Reads the write-ahead log, which takes seconds. Stores open once the first update says which
   * ones are wanted.
   */
  public void start() throws IOException {
    wal.start(replicas);
    turns.start();
    listen();
  }

  private List<Integer> shardsOnDisk() throws IOException {
    try (Stream<Path> paths = Files.list(shardsFolder)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> name.matches("\\d{1,9}"))
          .map(Integer::valueOf)
          .toList();
    }
  }

  private void listen() {
    for (MessageType type :
        List.of(MessageType.SHARD_SIGNALS, MessageType.SHARD_APPENDS, MessageType.SHARD_SUPPLIES)) {
      transport.on(type, this::onMessages);
    }
    for (WriteKind kind : WriteKind.values()) {
      peers.answer(kind.messageType(), request -> onForwardedWrite(kind, request));
    }
    peers.answer(
        MessageType.EARLY_RECEIPTS,
        request -> {
          bundles.onAnswers(request);
          return CompletableFuture.completedFuture(ShardPeers.body(0));
        });
    detours.listen();
    lender.listen();
    auditor.listen();
  }

  /** Call in order. The first update must come from an entry committed after this process began. */
  public void onUpdate(TimelineUpdate update) {
    turns.execute(
        () -> {
          peers.onUpdate(update);
          formerReaders.follow(update.catalog(), System.nanoTime());
          replicas.onUpdate(update);
          readers.check();
        });
  }

  public Leases leases() {
    return lender;
  }

  /** See {@link AcceptedLog.Source#after}. */
  public CompletableFuture<Optional<AcceptedLog>> acceptedAfter(
      int shard, long position, long time, long maxBytes) {
    return inTurn(
        turns::handOver,
        answer -> answer.complete(replicas.acceptedAfter(shard, position, time, maxBytes)));
  }

  /** See {@link Replicas#onShipped}. */
  public void onShipped(Map<Integer, Long> positions) {
    turns.execute(() -> replicas.onShipped(positions));
  }

  <T> CompletableFuture<T> inspect(Function<Replicas, T> question) {
    return inTurn(turns::handOver, answer -> answer.complete(question.apply(replicas)));
  }

  /** Names all that the write-ahead log has so far, for {@link #dropLogThrough}. */
  public CompletableFuture<Long> logEnd() {
    return inTurn(turns::handOver, answer -> answer.complete(wal.lastSequence()));
  }

  /** Has that part of the log deleted once the stores have saved it, and says whether it is. */
  public boolean dropLogThrough(long end) {
    return wal.dropThrough(end);
  }

  /**
   * Whether every store on the disk has ended a purge, be it in use, set aside, incoming or lent.
   */
  public boolean arePurged(long purge) {
    return folders.values().stream().allMatch(folder -> folder.isPurged(purge))
        && !lender.lendsFromBefore(purge);
  }

  /** How many records the write-ahead log has been given, as of the last tick. */
  public long loggedRecords() {
    return loggedRecords;
  }

  /** See {@link WriteAheadLog#syncWait}. */
  public @Nullable Duration syncWait() {
    return wal.syncWait();
  }

  public List<ShardReport> reports() {
    return turns.isStopped() ? List.of() : reports;
  }

  @Override
  public List<CopyStatus> status() {
    return status;
  }

  @Override
  public void together(Runnable writes) {
    List<Runnable> held = new ArrayList<>();
    try {
      ScopedValue.where(HELD_WRITES, held).run(writes);
    } finally {
      if (!held.isEmpty()) {
        turns.execute(() -> held.forEach(Runnable::run));
      }
    }
  }

  /** Has a store rebuilt from a peer, as if it were damaged. */
  public void condemn(int shard, ShardStore store, String why) {
    if (folders.get(shard) instanceof StoreFolder folder) {
      folder.condemn(store, why);
    }
  }

  @Override
  public @Nullable ShardStore local(int shard) {
    StoreFolder folder = folders.get(shard);
    return folder == null ? null : folder.readable();
  }

  @Override
  public CompletableFuture<ShardStore> awaitReadable(int shard, long time, Duration timeout) {
    ShardStore store = local(shard);
    if (store != null && store.readableAt() >= time) {
      return CompletableFuture.completedFuture(store);
    }
    long deadline = System.nanoTime() + timeout.toNanos();
    return ask(turns::handOver, reader -> readers.add(shard, time, deadline, reader));
  }

  @Override
  public CompletableFuture<Receipt> write(int shard, ShardWrite write) {
    // The stores would keep those rows out too, but by then the logs have them.
    ErasedRows erased = peers.catalog().erased(write.tableId());
    if (write.overlooks(erased, Times.NEVER)) {
      return refuse(ErrorCode.UNAVAILABLE, "an erasure has overtaken these records");
    }
    long loadBegunAt =
        peers.catalog().findLoad(write.loadId()) instanceof Load load
            ? load.begunAt()
            : Times.NEVER;
    if (NulledOnArrival.of(
            write, KeyFields.of(peers.catalog(), write.tableId()), erased, loadBegunAt)
        instanceof NulledOnArrival nulled) {
      return write(shard, nulled.notes()).thenCompose(_ -> write(shard, nulled.rest()));
    }
    Catalog catalog = peers.catalog();
    // A node that has just started may not have been told the level yet.
    Level level = catalog.created() ? catalog.cluster().level() : Level.OLDEST_RUN;
    byte[] payload = write.without(erased, Times.NEVER).encode(level);
    if (payload.length > MAX_WRITE_BYTES) {
      return refuse(ErrorCode.TOO_LARGE, "one write to a shard may not be over 64 MiB");
    }
    WriteKind kind = WriteKind.of(write);
    if (lacksRoom(shard, write, kind)) {
      return refuse(
          ErrorCode.UNAVAILABLE,
          "the disks of shard %d are too full for %s; add nodes or disk space (see `furrow status`)"
              .formatted(shard, kind == WriteKind.STREAMED ? "more rows" : "loads"));
    }
    ShardBudget queued = kind == WriteKind.STREAMED ? queuedStreamed : queuedStaged;
    int weight = WriteRouter.weightOf(payload);
    if (!queued.tryAdd(shard, weight)) {
      return refuseForWaiting(shard);
    }
    Executor way = HELD_WRITES.isBound() ? HELD_WRITES.get()::add : turns::handOver;
    WriteId asRetry = write.id() instanceof WriteId id ? id.retriedSince(peers.time()) : null;
    return this.<Receipt>ask(way, caller -> router.write(shard, kind, payload, caller))
        .whenComplete((_, _) -> queued.add(shard, -weight))
        .thenApply(receipt -> requireCertain(shard, receipt))
        .exceptionallyCompose(
            failure -> carryOn(shard, payload, asRetry, FurrowException.of(failure)));
  }

  private static Receipt requireCertain(int shard, Receipt receipt) {
    if (receipt.inDoubt()) {
      throw new FurrowException(
          ErrorCode.OUTCOME_UNKNOWN,
          "shard %d no longer remembers whether it stored an earlier attempt; check that the rows are still right, and send them as a new write"
              .formatted(shard));
    }
    return receipt;
  }

  /** Sends a failed write again if it was not stored, or if its id keeps it from counting twice. */
  private CompletableFuture<Receipt> carryOn(
      int shard, byte[] payload, @Nullable WriteId asRetry, FurrowException failure) {
    if (failure.code() == ErrorCode.UNAVAILABLE && peers.hasSplit(shard)) {
      return DividedWrite.send(this, peers.catalog().shardMap(), shard, ShardWrite.decode(payload));
    }
    if (!(failure instanceof SupersededException) || asRetry == null) {
      return CompletableFuture.failedFuture(failure);
    }
    // A refusal of the second attempt says nothing about the first.
    return write(shard, ShardWrite.decode(payload).withId(asRetry))
        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(failure));
  }

  /**
   * Watermarks and Furrow's own tables may use the reserve, but the requests' logs not all of it.
   */
  private boolean lacksRoom(int shard, ShardWrite write, WriteKind kind) {
    int table = write.tableId();
    boolean isLog = table == TableSchema.DECISIONS_ID || table == TableSchema.DISCLOSURES_ID;
    return (isLog || table >= TableSchema.FIRST_USER_ID)
        && write.rows().size() > 0
        && peers
            .catalog()
            .lacksRoom(peers.placement(shard), isLog ? DiskRoom.FULL : kind.roomNeeded());
  }

  private CompletableFuture<Receipt> attempt(
      Epoch epoch, int shard, WriteKind kind, byte[] payload) {
    if (epoch.primary().equals(peers.self())) {
      return writeAsPrimary(shard, epoch.epoch(), kind, payload);
    }
    WriteBundles.Piece piece = new WriteBundles.Piece(shard, epoch.epoch(), payload);
    if (kind == WriteKind.STREAMED && peers.packsWrites()) {
      return bundles.add(epoch.primary(), piece);
    }
    Bytes.Writer request = ShardPeers.exactBody(piece.bytes());
    piece.writeTo(request);
    return detours.write(epoch.primary(), kind, request).thenApply(Receipt::readFrom);
  }

  private CompletableFuture<Bytes.Writer> onForwardedWrite(WriteKind kind, Bytes.Reader request) {
    int shard = request.count();
    return shard == WriteBundles.SEVERAL_SHARDS
        ? onBundle(request.string(), request.int64(), request)
        : writeAsPrimary(shard, request.count(), kind, request.sized())
            .thenApply(receipt -> receipt.writeTo(ShardPeers.body(0)));
  }

  private CompletableFuture<Bytes.Writer> onBundle(String writer, long id, Bytes.Reader request) {
    List<WriteBundles.Piece> pieces = new ArrayList<>();
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    do {
      WriteBundles.Piece piece = WriteBundles.Piece.readFrom(request);
      pieces.add(piece);
      receipts.add(
          formerReaders.isOverstepping(writer, piece.payload())
              ? CompletableFuture.completedFuture(new Receipt(peers.time(), false))
              : new CompletableFuture<>());
    } while (request.remaining() > 0);
    return inTurn(
        turns,
        reply -> {
          replies.follow(writer, id, receipts, reply);
          for (int i = 0; i < pieces.size(); i++) {
            WriteBundles.Piece piece = pieces.get(i);
            if (!receipts.get(i).isDone()) {
              appendStreamed(piece.shard(), piece.sentInEpoch(), piece.payload(), receipts.get(i));
            }
          }
        });
  }

  private void appendStreamed(
      int shard, int sentInEpoch, byte[] payload, CompletableFuture<Receipt> writer) {
    if (peers.packsWrites()) {
      packer.add(shard, sentInEpoch, payload, writer);
    } else {
      replicas.write(shard, sentInEpoch, payload, writer);
    }
  }

  private CompletableFuture<Receipt> writeAsPrimary(
      int shard, int sentInEpoch, WriteKind kind, byte[] payload) {
    if (kind == WriteKind.STREAMED) {
      return inTurn(turns, writer -> appendStreamed(shard, sentInEpoch, payload, writer));
    }
    if (storage.isOverBudget()) {
      return refuse(ErrorCode.OVERLOADED, peers.self() + " is still flushing earlier writes");
    }
    int weight = WriteRouter.weightOf(payload);
    return stagedAsPrimary.tryTake(weight)
        ? this.<Receipt>inTurn(turns, writer -> replicas.write(shard, sentInEpoch, payload, writer))
            .whenComplete((_, _) -> stagedAsPrimary.giveBack(weight))
        : refuseForWaiting(shard);
  }

  private CompletableFuture<Receipt> refuseForWaiting(int shard) {
    return refuse(
        ErrorCode.OVERLOADED, peers.self() + " has too many writes waiting for shard " + shard);
  }

  private <T> CompletableFuture<T> ask(Executor way, Consumer<CompletableFuture<T>> question) {
    return inTurn(way, caller -> question.accept(answers.passingOnTo(caller)));
  }

  private <T> CompletableFuture<T> inTurn(Executor way, Consumer<CompletableFuture<T>> question) {
    if (turns.isStopped()) {
      return refuse(ErrorCode.UNAVAILABLE, peers.self() + " is stopping");
    }
    CompletableFuture<T> answer = new CompletableFuture<>();
    way.execute(() -> question.accept(answer));
    return answer;
  }

  private static <T> CompletableFuture<T> refuse(ErrorCode code, String message) {
    return CompletableFuture.failedFuture(new FurrowException(code, message));
  }

  private CompletableFuture<byte[]> onMessages(String from, byte[] body) {
    List<Message> messages = MessageCodec.decode(body);
    turns.execute(() -> messages.forEach(message -> replicas.onMessage(from, message)));
    return CompletableFuture.completedFuture(Transport.EMPTY);
  }

  private void onSync() {
    turns.execute(replicas::step);
  }

  private void tick() {
    replicas.step();
    router.tick();
    detours.tick();
    readers.check();
    lender.releaseLapsed();
    auditor.tick();
    reports = ownReports();
    status = replicas.status();
    loggedRecords = wal.lastSequence();
  }

  private long alarm(long latest) {
    return wal.isOnTheBeat() ? StreamBeat.beforeBeat(System.nanoTime(), DISPATCH_NANOS) : latest;
  }

  private boolean isJustBeforeDispatch(long nanos) {
    long left = turns.wakesAt() - nanos;
    return left > 0 && left < GATHER_NANOS && wal.isOnTheBeat();
  }

  private void endTurn() {
    jobs.flush();
    bundles.flush();
    boolean awaitsDispatch = isJustBeforeDispatch(System.nanoTime());
    if (!awaitsDispatch) {
      packer.flush();
    }
    outbox.flush(awaitsDispatch);
    replies.sendOverdue();
    answers.flush();
    if (reportIsDue) {
      reportIsDue = false;
      reports = ownReports();
      reportSoon.run();
    }
  }

  private List<ShardReport> ownReports() {
    List<ShardReport> all = replicas.reports();
    return detours.isDeaf() ? all.stream().map(ShardReport::unhealthy).toList() : all;
  }

  /** Leaves the stores unflushed. The next start replays the log, as it would after a crash. */
  @Override
  public void close() throws IOException {
    try {
      turns.stop(
          () -> {
            router.failAll();
            readers.failAll();
            answers.flush();
          });
      auditor.close();
      jobs.stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    folders.values().forEach(StoreFolder::close);
    wal.close();
    answers.shutdown();
  }

  private final class RealEnvironment implements Environment {
    private final long processId;
    private final long startedAt = System.nanoTime();
    private long stepAt = Long.MAX_VALUE;

    RealEnvironment(long processId) {
      this.processId = processId;
    }

    @Override
    public String node() {
      return peers.self();
    }

    @Override
    public long processId() {
      return processId;
    }

    @Override
    public long nowMillis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedAt);
    }

    @Override
    public Journal journal() {
      return wal;
    }

    @Override
    public CopyStore store(int shard) {
      return folders.computeIfAbsent(
          shard, _ -> new StoreFolder(shard, shardsFolder.resolve("" + shard), shared));
    }

    @Override
    public void send(String node, Message message) {
      outbox.add(node, message);
    }

    @Override
    public <T> void background(
        long bytes, Callable<T> work, Consumer<T> done, Consumer<Throwable> failed) {
      jobs.add(bytes, work, done, failed);
    }

    @Override
    public void stepBy(long millis) {
      long delay = millis - nowMillis();
      if (millis < stepAt && !isJustBeforeDispatch(System.nanoTime() + delay * 1_000_000)) {
        stepAt = millis;
        CompletableFuture.delayedExecutor(delay, TimeUnit.MILLISECONDS, turns::handOver)
            .execute(() -> stepIfStillWanted(millis));
      }
    }

    private void stepIfStillWanted(long millis) {
      if (stepAt == millis) {
        stepAt = Long.MAX_VALUE;
        replicas.step();
      }
    }

    @Override
    public void reportSoon() {
      reportIsDue = true;
    }
  }
}
