package dev.furrow.backup;

import dev.furrow.archive.Archive;
import dev.furrow.core.FileDigests;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.backup.Backup;
import dev.furrow.replication.AcceptedLog;
import dev.furrow.store.Progress;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads a node's stores in the background, as the leader's orders show them to be due. */
public final class Bases {
  private static final Logger LOG = LoggerFactory.getLogger(Bases.class);
  static final int ROUNDS_TO_READ_ALL = 4 * 7;

  /** One shard's attempts. */
  private static final class Attempts {
    @Nullable Base uploaded;
    @Nullable String problem;
    boolean running;
    long notBefore;
    long pause;
  }

  private final Archive archive;
  private final BackupObjects objects;
  private final IntFunction<@Nullable ShardStore> stores;
  private final LongSupplier time;
  private final Executor background;
  private final Map<Integer, Attempts> attempts = new HashMap<>();

  /**
   * @param time of the newest registry entry that this node has seen
   */
  public Bases(
      Archive archive,
      String cluster,
      IntFunction<@Nullable ShardStore> stores,
      LongSupplier time,
      Executor background) {
    this.archive = archive;
    this.objects = new BackupObjects(archive.objects(), cluster);
    this.stores = stores;
    this.time = time;
    this.background = background;
  }

  /** One that the track lacks and can use. If there is none, one that is due is begun. */
  synchronized @Nullable Base newest(Track track, Order order) {
    Attempts own = attempts.computeIfAbsent(track.shard(), _ -> new Attempts());
    if (own.uploaded instanceof Base base && track.canUse(base)) {
      return base;
    }
    boolean due =
        track.base() instanceof Base last
            ? last.time() <= order.staleBy()
            : track.position() != AcceptedLog.NO_POSITION;
    if (due
        && !own.running
        && order.time() >= own.notBefore
        && stores.apply(track.shard()) instanceof ShardStore store) {
      own.running = true;
      background.execute(() -> attempt(own, track, store, order.period()));
    }
    return null;
  }

  /** Why the last attempt for one of these failed. */
  synchronized @Nullable String problem(List<Track> tracks) {
    return tracks.stream()
        .map(track -> attempts.get(track.shard()) instanceof Attempts own ? own.problem : null)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void attempt(Attempts own, Track track, ShardStore store, long period) {
    Base base = null;
    String problem = null;
    try {
      base = upload(track.shard(), store, track.base());
    } catch (IOException | RuntimeException e) {
      problem =
          "the files of shard %d can't be uploaded: %s".formatted(track.shard(), e.getMessage());
      LOG.warn("For the archive's restore points, {}", problem);
    } finally {
      synchronized (this) {
        own.running = false;
        own.uploaded = base;
        own.problem = problem;
        own.pause = base == null ? Math.min(period, 2 * own.pause + Times.SECOND) : 0;
        own.notBefore = time.getAsLong() + own.pause;
      }
    }
  }

  private Base upload(int shard, ShardStore store, @Nullable Base previous) throws IOException {
    Base.Contents earlier = contentsOf(previous);
    Futures.await(store.save());
    try (Snapshot snapshot = store.snapshot()) {
      Progress progress = snapshot.progress();
      Base base =
          new Base(
              UUID.randomUUID().toString(),
              shard,
              progress.position(),
              progress.time(),
              time.getAsLong());
      Base.Contents contents = describe(snapshot, earlier);
      archive.hold(Pruner.ROOTS + base.name(), contents.digests());
      // Once a round each file is looked for again, in case the archive has lost it.
      boolean trusted =
          previous != null
              && previous.time() / Rounds.LENGTH == base.time() / Rounds.LENGTH
              && archive.held(Pruner.ROOTS + previous.name()) != null;
      Set<String> there = trusted ? earlier.digests() : Set.of();
      for (int i = 0; i < contents.files().size(); i++) {
        String sha256 = contents.files().get(i).sha256();
        if (!trusted && isTurnToRead(sha256, base.time())) {
          archive.secure(sha256, snapshot.files().get(i));
        } else if (!there.contains(sha256)) {
          archive.upload(sha256, snapshot.files().get(i));
        }
      }
      objects.putContents(base, contents);
      return base;
    }
  }

  /** A run may be in every base for months, so one damaged object would spoil the whole window. */
  private static boolean isTurnToRead(String sha256, long time) {
    return Math.floorMod(time / Rounds.LENGTH - sha256.hashCode(), ROUNDS_TO_READ_ALL) == 0;
  }

  /** It only saves work, so a list that is lost counts as empty. */
  private Base.Contents contentsOf(@Nullable Base base) {
    Base.Contents none = new Base.Contents(List.of(), List.of());
    return base == null
        ? none
        : Objects.requireNonNullElse(
            BackupObjects.unlessLost(() -> objects.contentsOf(base)), none);
  }

  private static Base.Contents describe(Snapshot snapshot, Base.Contents earlier)
      throws IOException {
    Map<String, String> known = new HashMap<>();
    earlier.files().forEach(file -> known.put(file.name(), file.sha256()));
    known.remove(snapshot.files().getLast().getFileName().toString());
    List<Backup.File> files = new ArrayList<>();
    for (Path file : snapshot.files()) {
      String name = file.getFileName().toString();
      String sha256 = snapshot.sha256(file) instanceof String recorded ? recorded : known.get(name);
      files.add(
          new Backup.File(name, Files.size(file), sha256 == null ? FileDigests.of(file) : sha256));
    }
    List<Backup.File> archived = new ArrayList<>();
    snapshot
        .archived()
        .forEach(
            (name, file) -> archived.add(new Backup.File(name, file.size(), file.file().sha256())));
    return new Base.Contents(files, archived);
  }
}
