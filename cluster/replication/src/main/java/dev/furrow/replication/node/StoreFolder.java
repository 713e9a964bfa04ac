package dev.furrow.replication.node;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.ShardMap;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Seed;
import dev.furrow.replication.protocol.CopyStore;
import dev.furrow.replication.wal.Disk;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.EarlierAttempt;
import dev.furrow.store.FileTrees;
import dev.furrow.store.Heritage;
import dev.furrow.store.Heritage.Birth;
import dev.furrow.store.Loads;
import dev.furrow.store.Progress;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Snapshot;
import dev.furrow.store.engine.Storage;
import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of one shard's copy. Each store in it is a numbered generation, and the highest is the
 * one in use. Repair adds a generation and never overwrites one: {@code 7.partial} is being copied
 * from a peer, and {@code 6.damaged} stays until the copy is whole again.
 */
final class StoreFolder implements CopyStore {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);

  /** Named like a generation, so that it goes with the other leftovers. */
  private static final String INCOMING = "0.incoming";

  /** For the requests that have just been given a store that is to be deleted. */
  private static final long LAST_READS_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What the folders of one node share. */
  record Shared(
      Storage storage,
      ShardPeers peers,
      Lender lender,
      StoreCopier copier,
      Seed.@Nullable Source seeds) {}

  /** An open store. Its flags are set from any thread. */
  private final class Generation {
    final Path path;
    final ShardStore store;
    volatile boolean damaged;
    volatile boolean mustReopen;
    volatile CompletableFuture<?> flush = CompletableFuture.completedFuture(null);

    Generation(Path path) {
      this(path, heritage());
    }

    Generation(Path path, Heritage heritage) {
      this.path = path;
      store =
          node.storage()
              .open(
                  path,
                  Loads.ofCluster(
                      table -> node.peers().catalog().loadStates(table),
                      table -> node.peers().catalog().erased(table),
                      table -> node.peers().catalog().cutoffs(table),
                      () -> node.peers().catalog().cluster().level()),
                  Rounds.of(shard),
                  heritage,
                  cause -> condemn(cause.getMessage()));
    }

    void condemn(String why) {
      LOG.error("Shard {}: this copy is damaged and will be rebuilt. {}", shard, why);
      damaged = true;
    }

    boolean isSound() {
      return !damaged && !mustReopen;
    }
  }

  private final int shard;
  private final Path folder;
  private final Shared node;
  private final TimedSnapshots timedSnapshots = new TimedSnapshots();
  private volatile @Nullable Generation working;
  private volatile @Nullable Generation serving;
  private volatile boolean leftovers;
  private @Nullable Generation superseded;
  private long flushedForChildren;

  StoreFolder(int shard, Path folder, Shared node) {
    this.shard = shard;
    this.folder = folder;
    this.node = node;
  }

  private Heritage heritage() {
    ShardMap map = node.peers().catalog().shardMap();
    int parent = map.parentOf(shard);
    return parent == ShardMap.NO_PARENT
        ? Heritage.ofFounder(map.rangeOf(shard))
        : new Heritage(
            map.rangeOf(shard),
            shard == map.childrenOf(parent).getFirst() ? Birth.LOWER_HALF : Birth.UPPER_HALF,
            () ->
                node.peers().hasSplit(parent)
                    ? node.peers().placement(parent).closingPosition()
                    : Long.MAX_VALUE,
            givenUpBy(parent, map));
  }

  private long givenUpBy(int ancestor, ShardMap map) {
    int parent = map.parentOf(ancestor);
    if (parent == ShardMap.NO_PARENT) {
      return Heritage.NOTHING_GIVEN_UP;
    }
    return ancestor == map.childrenOf(parent).getFirst()
        ? givenUpBy(parent, map)
        : node.peers().placement(parent).closingPosition();
  }

  @Nullable ShardStore readable() {
    Generation generation = serving;
    return generation != null && generation.isSound() ? generation.store : null;
  }

  /** Whether the folder has nothing but a store that has ended a purge. */
  boolean isPurged(long purge) {
    try {
      return Files.notExists(folder)
          || (working instanceof Generation only
              && only.store.isPurged(purge)
              && list().equals(List.of(only.path)));
    } catch (IOException e) {
      return false;
    }
  }

  /** Has a store rebuilt whose checksums hold, but whose content is wrong. */
  @SuppressWarnings("ReferenceEquality")
  void condemn(ShardStore store, String why) {
    Generation generation = working;
    if (generation != null && generation.store == store) {
      generation.condemn(why);
    }
  }

  CompletableFuture<Snapshot> snapshotAt(long time) {
    return timedSnapshots.order(time);
  }

  @Override
  public boolean needsOpening() {
    Generation generation = working;
    return generation == null || !generation.isSound();
  }

  @Override
  public Progress open() throws IOException {
    Generation before = working;
    close();
    if (before != null && before.damaged) {
      setAside(before.path);
    }
    Files.createDirectories(folder);
    Generation opened = openNewest();
    working = opened;
    Seed.Source backup = node.seeds();
    if (backup != null && opened.store.flushed().equals(Progress.START)) {
      seedFrom(backup);
    }
    Disk.syncFolder(folder);
    Disk.syncFolder(folder.resolve(".."));
    leftovers = list().size() > 1;
    return requireNonNull(working).store.flushed();
  }

  /** A restored cluster's history starts with its backup, so that is a valid, if old, copy. */
  private void seedFrom(Seed.Source backup) {
    try {
      if (backup.of(shard) instanceof Seed seed) {
        addGeneration(partial -> grow(seed, partial));
      }
    } catch (IOException | UncheckedIOException | FurrowException e) {
      LOG.warn(
          "Shard {}: can't copy the backup ({}). Unless a peer has the shard, {} and restart this node",
          shard,
          e.getMessage(),
          backup.remedy());
    }
  }

  private void grow(Seed seed, Path partial) throws IOException {
    if (seed.copyTo(partial).equals(seed.end())) {
      return;
    }
    Generation generation = new Generation(partial, seed.whileReplaying(heritage()));
    try (ShardStore store = generation.store) {
      seed.replayInto(
          store, (position, time, payload) -> apply(generation, position, time, payload));
    }
  }

  private Generation openNewest() throws IOException {
    boolean isBud = shard >= node.peers().catalog().shardMap().idLimit();
    for (Path path : list().reversed()) {
      if (path.getFileName().toString().matches("\\d+")) {
        if (isBud) {
          // It may have gone its own way, after a split that the registry has since lost.
          setAside(path);
          continue;
        }
        try {
          return new Generation(path);
        } catch (CorruptStoreException e) {
          LOG.error("Shard {}: this copy will be rebuilt. {}", shard, e.getMessage());
          setAside(path);
        }
      }
    }
    return new Generation(nextPath());
  }

  @Override
  public Receipt apply(long position, long acceptedAt, byte[] payload) {
    Generation generation = requireNonNull(working);
    timedSnapshots.beforeApply(generation.store, acceptedAt);
    return apply(generation, position, acceptedAt, payload);
  }

  private Receipt apply(Generation generation, long position, long acceptedAt, byte[] payload) {
    List<ShardWrite> writes =
        PackedEntry.writesOf(payload).stream().map(ShardWrite::decode).toList();
    List<Receipt> receipts = new ArrayList<>(writes.size());
    ShardStore store = generation.store;
    try {
      for (ShardWrite write : writes) {
        Predicate<ShardWrite> apply =
            receipts.isEmpty()
                ? one -> store.apply(position, acceptedAt, one)
                : one -> store.applyAlso(acceptedAt, one);
        receipts.add(judge(store, write, acceptedAt, apply));
      }
      return Receipt.ofEntry(acceptedAt, receipts);
    } catch (RuntimeException | Error e) {
      // Only a refusal of the first promises that nothing was stored. Otherwise go back to the last
      // flush.
      generation.mustReopen =
          !(receipts.isEmpty()
              && e instanceof FurrowException refusal
              && refusal.code().retryable());
      throw e;
    }
  }

  private Receipt judge(
      ShardStore store, ShardWrite write, long acceptedAt, Predicate<ShardWrite> apply) {
    // The cut's time is the same on every copy, so they all decide alike, however late they do.
    boolean inTime = acceptedAt <= write.deadline() && !lacksAWholeField(write, acceptedAt);
    long hiddenBefore = store.hiddenRows(write.tableId());
    if (apply.test(inTime ? write : write.emptied()) && inTime) {
      return new Receipt(
          acceptedAt, true, (int) (store.hiddenRows(write.tableId()) - hiddenBefore));
    }
    return switch (store.earlierAttempt(write, acceptedAt)) {
      case EarlierAttempt.Stored(long at, int hiddenRows) -> new Receipt(at, true, hiddenRows);
      case EarlierAttempt.Forgotten _ -> new Receipt(acceptedAt, false, 0, true);
      case EarlierAttempt.None _ -> new Receipt(acceptedAt, false);
    };
  }

  /**
   * A field is whole no earlier than its apply, so any catalog that is new enough says the same.
   */
  private boolean lacksAWholeField(ShardWrite write, long acceptedAt) {
    int known = write.fieldsKnown();
    return known > 0
        && node.peers().catalog().findTable(write.tableId()) instanceof Table table
        && known < table.fieldsAddedAt().size()
        && table.fieldsAddedAt().get(known) <= acceptedAt;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void advance(long time) {
    Generation generation = requireNonNull(working);
    if (generation.isSound() && time > generation.store.readableAt()) {
      timedSnapshots.beforeAdvance(generation.store, time);
      generation.store.advance(time);
    }
    if (serving != generation) {
      serving = generation;
    }
  }

  @Override
  public long flushed() {
    Generation generation = working;
    return generation == null ? 0 : generation.store.flushed().position();
  }

  @Override
  public long lent() {
    return node.lender().oldestLent(shard);
  }

  @Override
  public void requestFlush() {
    Generation generation = working;
    if (generation != null && generation.isSound() && generation.flush.isDone()) {
      generation.flush = generation.store.save();
    }
  }

  @Override
  public Progress restore(String peer, long position) throws IOException {
    IncomingFiles incoming = new IncomingFiles(folder.resolve(INCOMING), list());
    leftovers = true;
    return addGeneration(
        partial ->
            node.copier()
                .download(
                    peer,
                    shard,
                    position,
                    incoming,
                    partial,
                    names ->
                        verify(node.storage(), node.peers().catalog(), partial, names::contains)));
  }

  @Override
  public Progress fork(CopyStore parent, long position) throws IOException {
    return addGeneration(((StoreFolder) parent).flushedBeyond(position)::forkInto);
  }

  /** The flush spares both children a copy of the tails, and one serves them both. */
  private synchronized ShardStore flushedBeyond(long position) throws IOException {
    ShardStore store = readable();
    if (store != null
        && (flushedForChildren <= position || store.flushed().position() <= position)) {
      CompletableFuture<Progress> flush =
          store.aheadOfOthers(store.flushThrough(store.readableAt()));
      flushedForChildren = Futures.await(flush.orTimeout(5, TimeUnit.MINUTES)).position();
    }
    if (store == null || flushedForChildren <= position) {
      throw new IOException("the parent has no newer store");
    }
    return store;
  }

  /** Opens the store in a folder, and reads every checksum of some of its files at least. */
  static void verify(Storage storage, Catalog catalog, Path files, Predicate<String> names) {
    try (ShardStore store = storage.open(files, catalog::loadStates, _ -> {})) {
      store.scrub(names);
    }
  }

  private interface Filler {
    void fill(Path emptyFolder) throws IOException;
  }

  private Progress addGeneration(Filler filler) throws IOException {
    Path target = nextPath();
    Path partial = Files.createDirectory(withSuffix(target, ".partial"));
    try {
      filler.fill(partial);
      Disk.syncFolder(partial);
      Files.move(partial, target);
    } finally {
      FileTrees.delete(partial);
    }
    leftovers = true;
    Disk.syncFolder(folder);
    Generation added = new Generation(target);
    closeSuperseded();
    superseded = working;
    working = added;
    return added.store.flushed();
  }

  @Override
  public boolean hasLeftovers() {
    return leftovers;
  }

  @Override
  public void deleteLeftovers() throws IOException {
    closeSuperseded();
    for (Path path : list()) {
      if (!path.equals(requireNonNull(working).path)) {
        FileTrees.delete(path);
      }
    }
    leftovers = false;
  }

  @Override
  public void delete() throws IOException {
    if (serving != null) {
      serving = null;
      LockSupport.parkNanos(LAST_READS_NANOS);
    }
    close();
    if (Files.exists(folder)) {
      LOG.info("Shard {}: deleting this copy, as the shard has moved or split", shard);
      Background.UPKEEP.runIo(() -> FileTrees.delete(folder));
    }
  }

  void close() {
    Generation generation = working;
    working = serving = null;
    closeSuperseded();
    if (generation != null) {
      generation.store.close();
    }
  }

  private void closeSuperseded() {
    if (superseded != null) {
      superseded.store.close();
      superseded = null;
    }
  }

  private void setAside(Path path) throws IOException {
    if (Files.exists(path)) {
      Files.move(path, withSuffix(path, ".damaged"));
    }
  }

  /** The generations in any state, oldest first. */
  private List<Path> list() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths
          .filter(path -> path.getFileName().toString().matches("\\d{1,9}(\\.\\w+)?"))
          .sorted(Comparator.comparingInt(StoreFolder::numberOf))
          .toList();
    }
  }

  private Path nextPath() throws IOException {
    List<Path> all = list();
    return folder.resolve(String.valueOf(all.isEmpty() ? 1 : numberOf(all.getLast()) + 1));
  }

  private static int numberOf(Path generation) {
    return Integer.parseInt(generation.getFileName().toString().split("\\.", 2)[0]);
  }

  private static Path withSuffix(Path path, String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }
}
