package dev.furrow.store.archiving;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FileDigests;
import dev.furrow.core.FurrowException;
import dev.furrow.core.HashRange;
import dev.furrow.core.Times;
import dev.furrow.store.ArchivedRuns;
import dev.furrow.store.FileSet;
import dev.furrow.store.Loads;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.Rounds;
import dev.furrow.store.Segment;
import dev.furrow.store.Sight;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.compaction.Compactor;
import dev.furrow.store.compaction.StoreJobs;
import dev.furrow.store.manifest.Segments;
import dev.furrow.store.read.LongReads;
import dev.furrow.store.segment.CarriedRows;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.segment.SegmentInfo;
import dev.furrow.store.segment.Sieve;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import dev.furrow.store.table.Visibility;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one {@link ArchivedRuns}. A run is <i>local</i> or <i>archived</i>, and the manifest's commit
 * is the only step between the two.
 *
 * <ul>
 *   <li>A run becomes archived only after the custodian has taken its files, and the carried rows
 *       cover it. Its local files are deleted after that commit.
 *   <li>It becomes local only after its files are synced, and have their SHA-256.
 *   <li>No merge, flush or write waits while the archive is called. A run that is merged meanwhile
 *       simply does not leave.
 * </ul>
 */
public final class Archiver implements ArchivedRuns {
  /** A backlog frees its disk in steps of about this size. */
  private static final long STEP_BYTES = 16L << 30;

  /** The parts of the store that it works with. */
  public record Store(
      Tables tables,
      Segments segments,
      Compactor compactor,
      StoreJobs jobs,
      Health health,
      Loads loads,
      Rounds rounds,
      HashRange hashes,
      LongSupplier readableAt,
      long fileBytes) {}

  private final Store store;
  private volatile boolean isEmpty;

  public Archiver(Store store) {
    this.store = store;
    isEmpty = tablesWithArchivedRuns().isEmpty();
  }

  @Override
  public boolean isEmpty() {
    return isEmpty;
  }

  @Override
  public List<FileSet.File> files() {
    return store.segments.archivedFiles();
  }

  @Override
  public long localFrom(int tableId) {
    return store.tables.get(tableId).localFrom();
  }

  @Override
  public long lacking(int tableId, LocalNeed need) {
    Residence residence = residenceOf(store.tables.get(tableId), _ -> need);
    return residence.returning().stream().mapToLong(run -> run.info().bytes()).sum()
        + (residence.lacksCarry() ? 1 : 0);
  }

  @Override
  public synchronized void fetch(IntFunction<LocalNeed> needs, Runnable beforeRun) {
    for (StoreTable table : tablesWithArchivedRuns()) {
      for (Run run : residenceOf(table, needs).returning()) {
        if (residenceOf(table, needs).needs(run)) {
          beforeRun.run();
          store.jobs.run(() -> store.segments.bringBack(table, run));
        }
      }
      Residence residence = residenceOf(table, needs);
      if (residence.hasOutdatedCarry() || table.archivedRuns().isEmpty()) {
        carry(table, residence, List.of(), null);
      }
    }
    isEmpty = tablesWithArchivedRuns().isEmpty();
  }

  @Override
  public void shed(IntFunction<LocalNeed> needs, Custodian custodian) {
    for (StoreTable table : store.tables.all()) {
      boolean goesOn = !needs.apply(table.id()).equals(LocalNeed.EVERYTHING);
      while (goesOn) {
        List<Run> runs = nextToLeave(table, residenceOf(table, needs));
        try (StoreTable.Pinned pinned = table.pin(store.health, runs::contains)) {
          goesOn =
              !runs.isEmpty()
                  && pinned.parts().size() == runs.size()
                  && shed(table, runs, needs, custodian);
        }
      }
    }
  }

  /** The oldest first, in the same order on every copy. */
  private List<Run> nextToLeave(StoreTable table, Residence residence) {
    List<Run> step = new ArrayList<>();
    long bytes = 0;
    for (Run run :
        store.compactor.lasting(table).stream()
            .sorted(Comparator.comparingLong(Run::maxTime).thenComparingLong(Run::maxAccepted))
            .toList()) {
      if (bytes < STEP_BYTES && residence.mayLeave(run, store.rounds, store.fileBytes)) {
        step.add(run);
        bytes += run.info().bytes();
      }
    }
    return step;
  }

  /** Returns what each file and sidecar is, or null unless the custodian has taken them. */
  private static @Nullable Map<Path, FileSet.File> offer(List<Run> runs, Custodian custodian) {
    Map<Path, FileSet.File> known = new HashMap<>();
    SequencedMap<FileSet.File, Path> offered = new LinkedHashMap<>();
    for (SegmentFile file : runs.stream().flatMap(run -> run.files().stream()).toList()) {
      Path path = file.file().path();
      String sha256 = file.info().sha256();
      known.put(path, sha256.isEmpty() ? identify(path) : new FileSet.File(sha256, file.bytes()));
      offered.put(known.get(path), path);
      Path sidecar = file.sidecar(Segment.ARCHIVED_SIDECAR);
      if (Files.exists(sidecar)) {
        known.put(sidecar, identify(sidecar));
        offered.put(known.get(sidecar), sidecar);
      }
    }
    return custodian.takes(offered) ? known : null;
  }

  private boolean shed(
      StoreTable table, List<Run> runs, IntFunction<LocalNeed> needs, Custodian custodian) {
    Map<Path, FileSet.File> known = offer(runs, custodian);
    if (known == null) {
      return false;
    }
    Map<Run, List<SegmentInfo>> archived = new HashMap<>();
    for (Run run : runs) {
      archived.put(
          run,
          run.files().stream()
              .map(file -> asArchived(file, describe(table, file, file.uid()), known))
              .toList());
    }
    synchronized (this) {
      isEmpty = false;
      carry(table, residenceOf(table, needs), runs, null);
      return runs.stream().noneMatch(residenceOf(table, needs)::needs)
          && store.compactor.unlessMerged(
              table, runs, () -> store.segments.archive(table, archived));
    }
  }

  /** Replaces one archived file with what a sieve leaves of it, unless its run has come back. */
  public void sift(StoreTable table, Run run, SegmentFile file, Sieve sieve, Custodian custodian)
      throws IOException {
    SegmentFile local = store.segments.sift(table, file, sieve);
    SegmentFile archived = null;
    if (local != null) {
      try {
        Map<Path, FileSet.File> known = offer(List.of(new Run(List.of(local))), custodian);
        if (known == null) {
          throw FurrowException.unavailable("the archive has not taken a rewritten file");
        }

        archived =
            store.segments.openArchived(
                table, asArchived(local, describeSifted(table, file, local, sieve), known));
      } finally {
        store.segments.discard(List.of(local));
      }
    }
    synchronized (this) {
      if (table.archivedRuns().contains(run)) {
        store.segments.replaceFile(table, run, file, archived);
      }
    }
  }

  /** Writes a table's carried rows again, once its runs have lost what a sieve catches. */
  public synchronized void siftCarried(
      StoreTable table, Sieve sieve, IntFunction<LocalNeed> needs) {
    if (!table.carried().equals(CarriedRows.NONE)) {
      carry(table, residenceOf(table, needs), List.of(), sieve);
    }
  }

  /** The digest reads every block, so a file from before release 0.4.0 is verified here. */
  private SegmentInfo.Archived describe(StoreTable table, SegmentFile file, long firstUid) {
    long[] digests =
        new LongReads(table, store.health)
            .digests(file, store.hashes.split(SegmentInfo.Archived.PARTS), everything());
    return new SegmentInfo.Archived(store.hashes, digests, null, firstUid);
  }

  /** Digests are sums, so only the entities that lost rows need be read. */
  private SegmentInfo.Archived describeSifted(
      StoreTable table, SegmentFile former, SegmentFile sifted, Sieve sieve) {
    SegmentInfo.Archived was = Objects.requireNonNull(former.info().archived());
    Set<Long> losers = sieve.losers();
    if (losers == null) {
      return describe(table, sifted, was.firstUid());
    }
    LongReads scans = new LongReads(table, store.health);
    List<HashRange> parts = was.shard().split(SegmentInfo.Archived.PARTS);
    long[] digests = was.rowDigests().clone();
    for (long hash : losers) {
      int part = (int) parts.stream().filter(range -> range.endsBefore(hash)).count();
      if (table.hashes().contains(hash)) {
        digests[part] +=
            scans.digest(sifted, hash, everything()) - scans.digest(former, hash, everything());
      }
    }
    return new SegmentInfo.Archived(was.shard(), digests, null, was.firstUid());
  }

  private Sight everything() {
    return Sight.at(Times.NEVER - 1, store.loads);
  }

  private static SegmentInfo asArchived(
      SegmentFile file, SegmentInfo.Archived rows, Map<Path, FileSet.File> known) {
    FileSet.File sidecar = known.get(file.sidecar(Segment.ARCHIVED_SIDECAR));
    return file.info()
        .withSha256(Objects.requireNonNull(known.get(file.file().path())).sha256())
        .with(new SegmentInfo.Archived(rows.shard(), rows.rowDigests(), sidecar, rows.firstUid()));
  }

  private static FileSet.File identify(Path file) {
    try {
      return new FileSet.File(FileDigests.of(file), Files.size(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void carry(
      StoreTable table, Residence residence, List<Run> leaving, @Nullable Sieve sieve) {
    List<Run> covered = residence.toCover(leaving);
    store.jobs.run(
        () ->
            store.segments.carry(
                table,
                covered.isEmpty()
                    ? null
                    : new Carrier(
                            table, covered, residence.need, residence.sight, sieve, store.health)
                        ::writeTo));
  }

  private Residence residenceOf(StoreTable table, IntFunction<LocalNeed> needs) {
    return new Residence(
        table, needs.apply(table.id()), Sight.at(store.readableAt.getAsLong(), store.loads));
  }

  private List<StoreTable> tablesWithArchivedRuns() {
    return store.tables.all().stream().filter(table -> !table.archivedRuns().isEmpty()).toList();
  }

  @Override
  public void expectEvents(int tableId, EntityKey entity, long from, long to, Sight sight) {
    StoreTable table = store.tables.get(tableId);
    if (from < table.localFrom()) {
      Visibility visibility = new Visibility().reset(table, sight);
      for (Run run : table.archivedRuns()) {
        if (visibility.mayRead(run, from, to) && visibility.maySee(run)) {
          run.fileOf(entity.hash()).expect(entity, from, to);
        }
      }
    }
  }

  @Override
  public void expectLatest(int tableId, EntityKey entity, long eventTime, Sight sight) {
    StoreTable table = store.tables.get(tableId);
    if (table.localFrom() == Times.BEGINNING || eventTime >= table.carried().readAt()) {
      return;
    }
    Visibility visibility = new Visibility().reset(table, sight);
    for (Part part : table.parts(visibility)) {
      if (part instanceof Run run && visibility.mayRead(run, Times.BEGINNING, eventTime + 1)) {
        run.fileOf(entity.hash()).expect(entity, Times.BEGINNING, eventTime + 1);
        return;
      }
    }
  }
}
