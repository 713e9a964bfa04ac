package dev.furrow.store.manifest;

import dev.furrow.core.HashRange;
import dev.furrow.core.TestSwitches;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.FileSet;
import dev.furrow.store.ListedRun;
import dev.furrow.store.PurgeProgress;
import dev.furrow.store.Rounds;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.SharedSegment;
import dev.furrow.store.Snapshot;
import dev.furrow.store.Upkeep;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.ArchiveCache;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.Downloads;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.memory.MemTable;
import dev.furrow.store.memory.SpilledBatch;
import dev.furrow.store.pacing.Background;
import dev.furrow.store.segment.CarriedRows;
import dev.furrow.store.segment.PartMerger;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.RunWriter;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.segment.SegmentInfo;
import dev.furrow.store.segment.Sieve;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a store's manifest, its segment files and what its readers see in step. */
public final class Segments {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);

  private static final int SCRUB_BYTES = 128 * 1024;

  /** In a miniature cluster, smaller files would be mostly footer. */
  private static final long LEAST_FILE_BYTES = 4 << 20;

  private final Folder folder;
  private final Tables tables;
  private final Health health;
  private final SegmentHook hook;
  private final Function<SegmentFile, SharedSegment> sharing;
  private final Upkeep upkeep;
  private final ArchiveCache archive;
  private final long fileBytes;
  private final DictionaryFiles dictionaries;
  private final Spills spills;
  private final List<SegmentFile> undecided = new ArrayList<>();
  private volatile Manifest manifest;
  private volatile boolean trims;

  /** Some parts of a table, and the run that takes their place, if any does. */
  public record Swap(StoreTable table, List<? extends Part> removed, List<Run> added) {}

  /**
   * @param fileBytes the size at which a run goes on in another file
   */
  public Segments(
      Folder folder,
      Tables tables,
      Health health,
      SegmentHook hook,
      Function<SegmentFile, SharedSegment> sharing,
      Upkeep upkeep,
      ArchiveCache archive,
      long fileBytes)
      throws IOException {
    this.folder = folder;
    this.tables = tables;
    this.health = health;
    this.hook = hook;
    this.sharing = sharing;
    this.upkeep = upkeep;
    this.archive = archive;
    this.fileBytes = fileBytes;
    this.dictionaries = new DictionaryFiles(folder.path(), tables, health);
    this.spills = new Spills(folder, health, upkeep);
    this.manifest = withoutSiblingsArchived(folder.openManifest(), tables);
    try {
      dictionaries.restore(manifest.dictionaries());
      for (var ofTable : group(manifest.segments(), SegmentInfo::tableId)) {
        openTable(tables.getOrCreate(ofTable.getFirst().tableId()), ofTable);
      }
      dictionaries.advanceTo(tables.dictionaryStates()); // with those in segments of format 1
      for (CarriedRows.Entry entry : manifest.carried()) {
        tables.getOrCreate(entry.tableId()).carry(open(entry));
      }
      folder.sweep(manifest);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /**
   * After a split, an archived run is not rewritten, but each half lists only the files that it
   * reads.
   */
  private static Manifest withoutSiblingsArchived(Manifest manifest, Tables tables) {
    List<SegmentInfo> own = new ArrayList<>(manifest.segments());
    own.removeIf(
        file ->
            file.isArchived()
                && !tables
                    .getOrCreate(file.tableId())
                    .hashes()
                    .overlaps(new HashRange(file.hashes().min(), file.hashes().max())));
    return manifest.with(manifest.closedAt(), own, manifest.dictionaries());
  }

  private static Collection<List<SegmentInfo>> group(
      List<SegmentInfo> files, Function<SegmentInfo, Object> key) {
    return files.stream().collect(Collectors.groupingBy(key)).values();
  }

  private void openTable(StoreTable table, List<SegmentInfo> files) throws IOException {
    List<Run> runs = new ArrayList<>();
    try {
      for (List<SegmentInfo> ofRun : group(files, SegmentInfo::run)) {
        runs.add(open(table, ofRun, table.dictionaries(), health));
      }
    } finally {
      table.replace(List.of(), runs);
    }
  }

  private Run open(StoreTable table, List<SegmentInfo> infos, Dictionaries saved, Health blamed)
      throws IOException {
    List<SegmentFile> files = new ArrayList<>();
    try {
      for (SegmentInfo info : infos) {
        files.add(
            info.isArchived()
                ? openArchived(table, info)
                : new SegmentFile(folder.require(info), info, table.dictionaries(), saved, blamed));
      }
      return new Run(files);
    } catch (IOException | RuntimeException e) {
      files.forEach(SegmentFile::release);
      throw e;
    }
  }

  public SegmentFile openArchived(StoreTable table, SegmentInfo info) {
    return new SegmentFile(info, table.dictionaries(), archive);
  }

  private CarriedRows open(CarriedRows.Entry entry) throws IOException {
    return CarriedRows.open(
        folder.open(folder.require(entry.fileName(), entry.bytes()), entry.bytes()));
  }

  /** Whether the cluster has one. */
  public boolean hasArchive() {
    return archive.hasArchive();
  }

  public Manifest.State state() {
    return manifest.state();
  }

  public Spills spills() {
    return spills;
  }

  /** Gives a visitor the tails' saved rows in order, each batch with its table's id. */
  public void readSpills(ObjIntConsumer<SpilledBatch> visitor) throws IOException {
    readSpills(_ -> true, visitor);
  }

  private void readSpills(Predicate<String> names, ObjIntConsumer<SpilledBatch> visitor)
      throws IOException {
    for (SpillFile spill : manifest.spills()) {
      try (ByteSource file = names.test(spill.fileName()) ? openIfListed(spill) : null) {
        if (file != null) {
          spill.read(file, health, visitor);
        }
      }
    }
  }

  private synchronized @Nullable ByteSource openIfListed(SpillFile spill) throws IOException {
    return manifest.spills().contains(spill) ? spills.open(spill) : null;
  }

  /** Every row accepted by this time is in a run. It waits for a commit under way. */
  public synchronized long flushedTime() {
    return manifest.flushedAt();
  }

  public long closedAt() {
    return manifest.closedAt();
  }

  /**
   * Merges parts into a synced run that nothing refers to yet.
   *
   * @param isClosed whether the run will be a closed one
   */
  public Run write(StoreTable table, List<? extends Part> parts, boolean isClosed)
      throws IOException {
    return parts.getFirst().isStreamed() && table.id() >= TableSchema.FIRST_USER_ID
        ? upkeep.ofStreams(() -> writeRun(table, parts, isClosed))
        : writeRun(table, parts, isClosed);
  }

  private Run writeRun(StoreTable table, List<? extends Part> parts, boolean isClosed)
      throws IOException {
    boolean isStreamed = parts.getFirst().isStreamed();
    // A miniature cluster takes its live events and loads at full size.
    long limit =
        isClosed && isStreamed
            ? Math.min(
                fileBytes, Math.max(LEAST_FILE_BYTES, TestSwitches.OF_PROCESS.fileLimit(fileBytes)))
            : fileBytes;
    RunWriter writer = writerOf(table, parts, limit);
    // No request reads the decision log, so it is not worth any look-ups.
    boolean settles = isStreamed && !TableSchema.isLog(table.id());
    long start = parts.stream().mapToLong(Part::minAccepted).min().orElseThrow();
    Predicate<Part> isEarlier =
        part -> settles && part instanceof Run && part.isStreamed() && part.maxAccepted() < start;
    try (writer;
        StoreTable.Pinned earlier = table.pin(health, isEarlier)) {
      PartMerger.write(
          parts,
          settles ? earlier.parts() : null,
          writer,
          isStreamed && !isClosed,
          keptOf(table, parts));
      Run run = new Run(openNew(table, writer.finish(), isClosed && isStreamed).files(), parts);
      upkeep.countSettled(writer.settledRows());
      return run;
    } catch (IOException | RuntimeException e) {
      folder.deleteSegments(writer.paths());
      throw e;
    }
  }

  private RunWriter writerOf(StoreTable table, List<? extends Part> parts, long limit) {
    return new RunWriter(
        table.id(),
        table.dictionaries(),
        parts,
        limit,
        uid -> folder.segment(table.id(), uid),
        health);
  }

  /** Writes what a sieve leaves of a file, if anything, to one that nothing refers to yet. */
  public @Nullable SegmentFile sift(StoreTable table, SegmentFile file, Sieve sieve)
      throws IOException {
    RunWriter writer = writerOf(table, List.of(file), Long.MAX_VALUE);
    try (writer) {
      return sieve.copy(file, writer)
          ? openNew(table, List.of(writer.finish().getFirst().inRun(file.info().run())))
              .files()
              .getFirst()
          : null;
    } catch (IOException | RuntimeException e) {
      folder.deleteSegments(writer.paths());
      throw e;
    }
  }

  /** Commits a file, or none, in the place of one of a run's. */
  public void replaceFile(
      StoreTable table, Run run, SegmentFile file, @Nullable SegmentFile successor)
      throws IOException {
    List<SegmentFile> files =
        run.files().stream()
            .flatMap(each -> Stream.ofNullable(each.equals(file) ? successor : each))
            .toList();
    try {
      commit(
          List.of(
              new Swap(table, List.of(run), files.isEmpty() ? List.of() : List.of(new Run(files)))),
          null);
    } catch (IOException | RuntimeException e) {
      discardLater(Stream.ofNullable(successor).toList());
      throw e;
    }
  }

  public PurgeProgress purgeMark() {
    return manifest.purge();
  }

  public synchronized void mark(PurgeProgress mark) throws IOException {
    health.check();
    Manifest next = manifest.with(mark);
    folder.writeManifest(next);
    manifest = next;
  }

  /** See {@link dev.furrow.store.ShardStore#isPurged}. */
  public boolean isPurged(long instant) {
    return manifest.purge().ended() >= instant && !folder.keepsFilesFromBefore(instant);
  }

  /**
   * From now on, new runs leave out the rows that are not their table's {@linkplain
   * StoreTable#hashes own}.
   */
  public void startTrimming() {
    trims = true;
  }

  /** A run can't be empty. */
  private HashRange keptOf(StoreTable table, List<? extends Part> parts) {
    return trims && hasOwnRows(table, parts) ? table.hashes() : HashRange.ALL;
  }

  public static boolean hasOwnRows(StoreTable table, List<? extends Part> parts) {
    EntityWalk walk =
        new EntityWalk(parts, table.dictionaries(), TimeRange.ALL).within(table.hashes());
    walk.skipTowards(table.hashes().first());
    return walk.next();
  }

  private Run openNew(StoreTable table, List<SegmentInfo> infos) throws IOException {
    return openNew(table, infos, /* isClosed= */ false);
  }

  private Run openNew(StoreTable table, List<SegmentInfo> infos, boolean isClosed)
      throws IOException {
    Run run = open(table, infos, new Dictionaries(), health);
    run.files().forEach(SegmentFile::records); // so that no request has to open them
    // A round's summaries wait for the runs within it, so those wait for no other copy.
    boolean isShared = isClosed && run.maxAccepted() - run.minAccepted() > Rounds.LENGTH;
    run.files().forEach(file -> runHook(file, isShared));
    return run;
  }

  /**
   * Fetches another copy's runs, and puts them in the place of some if each in turn passes a check.
   */
  public boolean replace(
      StoreTable table,
      List<Run> own,
      List<ListedRun> theirs,
      FileSet.Source source,
      Predicate<Run> check)
      throws IOException {
    List<Run> fetched = new ArrayList<>();
    boolean isReplaced = false;
    try {
      for (ListedRun listed : theirs) {
        var accepted =
            new SegmentInfo.Bounds(
                listed.contents().firstAccepted(), listed.contents().lastAccepted());
        if (!(fetch(table, listed.files(), accepted, source, check) instanceof Run run)) {
          return false;
        }
        fetched.add(run);
      }
      commit(List.of(new Swap(table, own, fetched)), null);
      isReplaced = true;
      return true;
    } finally {
      if (!isReplaced) {
        fetched.forEach(run -> discardLater(run.files()));
      }
    }
  }

  private @Nullable Run fetch(
      StoreTable table,
      FileSet files,
      SegmentInfo.Bounds accepted,
      FileSet.Source source,
      Predicate<Run> check)
      throws IOException {
    // Damage in these files says nothing of this store.
    Health foreign = new Health();
    long id = new SecureRandom().nextLong();
    List<Path> paths = new ArrayList<>();
    Run checked = null;
    try {
      List<SegmentInfo> infos = new ArrayList<>();
      for (FileSet.File file : files.files()) {
        paths.add(folder.segment(table.id(), id + paths.size()));
        long checksum = Downloads.fetch(file, source, paths.getLast(), health);
        try (ByteSource bytes = new LocalFile(paths.getLast(), file.bytes(), foreign)) {
          infos.add(
              SegmentFile.describe(bytes, table.id(), id, accepted, checksum, 0)
                  .withSha256(file.sha256()));
        }
      }
      try (var fetched =
          new StoreTable.Pinned(List.of(open(table, infos, new Dictionaries(), foreign)))) {
        if (!check.test((Run) fetched.parts().getFirst())) {
          return null;
        }
      }
      checked = openNew(table, infos);
    } finally {
      if (checked == null) {
        folder.deleteSegments(paths);
      }
    }
    return checked;
  }

  /** Commits runs as archived, with these descriptions of their files, and deletes the files. */
  public void archive(StoreTable table, Map<Run, List<SegmentInfo>> runs) throws IOException {
    for (Map.Entry<Run, List<SegmentInfo>> run : runs.entrySet()) {
      long id = new SecureRandom().nextLong();
      List<SegmentInfo> infos = run.getValue().stream().map(info -> info.inRun(id)).toList();
      install(table, List.of(run.getKey()), open(table, infos, Dictionaries.NONE, health));
    }
  }

  /** Asked of the folder, since a file that is absent would say 0. */
  public long freeBytes() {
    return folder.path().toFile().getUsableSpace();
  }

  /** Makes an archived run local. */
  public void bringBack(StoreTable table, Run run) throws IOException {
    List<FileSet.File> files = run.files().stream().map(file -> file.info().file()).toList();
    FileSet all = new FileSet(table.id(), files, List.of());
    Downloads.requireRoom(all, folder.path());
    Run local = fetch(table, all, run.info().accepted(), archive.sourceOf(files), _ -> true);
    install(table, List.of(run), Objects.requireNonNull(local));
  }

  /** What either manifest that may be on disk needs of the archive. */
  public synchronized List<FileSet.File> archivedFiles() {
    return Stream.concat(manifest.segments().stream(), undecided.stream().map(SegmentFile::info))
        .flatMap(SegmentInfo::archivedFiles)
        .toList();
  }

  /** Syncs a new file, and returns its size. */
  public interface Writing {
    long writeTo(Path file) throws IOException;
  }

  /** Replaces a table's carried rows, with none if there is nothing to write. */
  public void carry(StoreTable table, @Nullable Writing writing) throws IOException {
    CarriedRows.Entry entry = null;
    if (writing != null) {
      long uid = new SecureRandom().nextLong();
      Path file = folder.path().resolve(new CarriedRows.Entry(table.id(), uid, 0).fileName());
      try {
        entry = new CarriedRows.Entry(table.id(), uid, writing.writeTo(file));
      } catch (IOException | RuntimeException e) {
        Files.deleteIfExists(file);
        throw e;
      }
    }
    CarriedRows rows = entry == null ? CarriedRows.NONE : open(entry);
    synchronized (this) {
      health.check();
      List<CarriedRows.Entry> replaced = new ArrayList<>(manifest.carried());
      Manifest next = manifest.withCarried(table.id(), entry);
      folder.writeManifest(next);
      manifest = next;
      table.carry(rows);
      replaced.removeAll(next.carried());
      for (CarriedRows.Entry former : replaced) {
        Files.deleteIfExists(folder.path().resolve(former.fileName()));
      }
    }
  }

  /** Gives a writer its entities. */
  public interface Filling {
    void fill(RunWriter out) throws IOException;
  }

  /** Replaces the runs of a table that no log feeds, unless there is nothing to write. */
  public void renew(StoreTable table, List<Run> former, RunWriter.Outline outline, Filling filling)
      throws IOException {
    RunWriter writer =
        new RunWriter(
            table.id(),
            table.dictionaries(),
            outline,
            fileBytes,
            uid -> folder.segment(table.id(), uid),
            health);
    Run run;
    try (writer) {
      filling.fill(writer);
      if (writer.paths().isEmpty()) {
        return;
      }
      run = openNew(table, writer.finish());
    } catch (IOException | RuntimeException e) {
      folder.deleteSegments(writer.paths());
      throw e;
    }
    install(table, former, run);
  }

  /** Commits a run in the place of others. */
  public void install(StoreTable table, List<Run> inputs, Run run) throws IOException {
    try {
      commit(List.of(new Swap(table, inputs, List.of(run))), null);
    } catch (IOException | RuntimeException e) {
      discardLater(run.files());
      throw e;
    }
  }

  public void runHook(SegmentFile segment) {
    runHook(segment, /* isShared= */ false);
  }

  private void runHook(SegmentFile segment, boolean isShared) {
    try {
      if (segment.tableId() >= 0 && isShared) {
        hook.beforeVisible(sharing.apply(segment));
      } else if (segment.tableId() >= 0) {
        hook.beforeVisible(segment);
      }
    } catch (RuntimeException e) {
      LOG.warn("Could not build the derived data of {}", segment.file().path(), e);
    }
  }

  /**
   * Makes swaps durable and then visible. After a failure the manifest on disk may be either one,
   * so nothing is deleted.
   *
   * @param save null for a merge
   */
  public void commit(List<Swap> swaps, Manifest.@Nullable Save save) throws IOException {
    List<SegmentFile> retired = new ArrayList<>();
    List<SpillFile> ended;
    synchronized (this) {
      health.check();
      Set<Long> removed = new HashSet<>();
      List<SegmentInfo> entries = new ArrayList<>(manifest.segments());
      for (Swap swap : swaps) {
        for (Part part : swap.removed()) {
          if (part instanceof Run run) {
            removed.add(run.info().id());
            retired.addAll(run.files());
          }
        }
      }
      entries.removeIf(entry -> removed.contains(entry.run()));
      for (Run run : swaps.stream().flatMap(swap -> swap.added().stream()).toList()) {
        run.files().forEach(file -> entries.add(file.info()));
        retired.removeAll(run.files());
      }
      Manifest saved = manifest;
      if (save != null) {
        saved = manifest.with(save);
        dictionaries.advanceTo(save.dictionaries());
      }
      Manifest next = saved.with(manifest.closedAt(), entries, dictionaries.save());
      ended = save != null && save.endsTails() ? manifest.spills() : List.of();
      folder.writeManifest(next);
      if (!next.dictionaries().equals(manifest.dictionaries())) {
        dictionaries.confirm();
      }
      if (Collections.indexOfSubList(next.dictionaries(), manifest.dictionaries()) != 0) {
        folder.sweepDictionaries(next);
      }
      swaps.forEach(swap -> swap.table().replace(swap.removed(), swap.added()));
      swaps.forEach(swap -> retireMemory(swap.removed()));
      manifest = next;
      retired.addAll(undecided);
      undecided.clear();
    }
    discard(retired);
    ended.forEach(spills::delete);
  }

  private static void retireMemory(List<? extends Part> parts) {
    for (Part part : parts) {
      if (part instanceof MemTable memory) {
        memory.retire();
      }
    }
  }

  /** Records that the streamed runs accepted by a time are closed. */
  public synchronized void closeAt(long time) throws IOException {
    if (time > manifest.closedAt()) {
      Manifest next = manifest.with(time, manifest.segments(), manifest.dictionaries());
      folder.writeManifest(next);
      manifest = next;
    }
  }

  /** Takes over files whose commit failed. They can go once a later manifest is surely on disk. */
  private synchronized void discardLater(List<SegmentFile> files) {
    undecided.addAll(files);
  }

  public void discard(List<SegmentFile> unlisted) {
    unlisted.forEach(SegmentFile::retire);
    folder.deleteSegments(unlisted.stream().map(segment -> segment.file().path()).toList());
    unlisted.forEach(SegmentFile::release);
  }

  public synchronized Snapshot snapshot(boolean withDerived) throws IOException {
    return folder.snapshot(manifest, archive, withDerived);
  }

  /** Hard-links the saved store into an empty folder, with its sidecars and summaries. */
  public void forkInto(Path target) throws IOException {
    try (Snapshot snapshot = snapshot(/* withDerived= */ true)) {
      folder.fork(snapshot, target);
    }
  }

  public void scrub(Predicate<String> names) throws IOException {
    synchronized (this) {
      for (SegmentInfo entry : folder.readManifest().segments()) {
        if (!entry.isArchived()) {
          folder.require(entry);
        }
      }
      for (DictionaryFiles.Entry entry : manifest.dictionaries()) {
        var _ = dictionaries.read(entry);
      }
    }
    readSpills(names, (_, _) -> {});
    for (SegmentFile segment : tables.segments()) {
      if (names.test(segment.info().location())) {
        scrub(tables.get(segment.tableId()), segment);
      }
    }
    for (StoreTable table : tables.all()) {
      try (ByteSource file = holdCarried(table)) {
        if (file != null) {
          CarriedRows.open(file)
              .entities()
              .forEach(_ -> health.check()); // It verifies each record.
        }
      }
    }
  }

  private synchronized @Nullable ByteSource holdCarried(StoreTable table) throws IOException {
    for (CarriedRows.Entry entry : manifest.carried()) {
      if (entry.tableId() == table.id()) {
        ByteSource file =
            folder.open(folder.require(entry.fileName(), entry.bytes()), entry.bytes());
        file.holdOpen();
        return file;
      }
    }
    return null;
  }

  /** Opens the file afresh, since a small segment is served from a copy in memory. */
  private void scrub(StoreTable table, SegmentFile served) {
    SegmentFile segment;
    synchronized (this) {
      if (!manifest.segments().contains(served.info())) {
        return;
      }
      segment =
          new SegmentFile(
              served.file().path(),
              served.info(),
              table.dictionaries(),
              new Dictionaries(),
              health);
      segment.file().holdOpen();
    }
    try (ByteSource _ = segment.file()) {
      if (segment.info().checksum() != SegmentInfo.NO_CHECKSUM) {
        verifyWhole(segment.file(), segment.info().checksum());
        return;
      }
      EntityWalk walk = new EntityWalk(List.of(segment), table.dictionaries(), TimeRange.ALL);
      while (walk.next()) {
        for (int i = 0; i < walk.blocks().size(); i++) {
          health.check();
          var _ = walk.blocks().get(i).columns(); // Reading a block verifies it.
        }
      }
    }
  }

  private void verifyWhole(ByteSource file, long checksum) {
    CRC32C found = new CRC32C();
    byte[] chunk = new byte[SCRUB_BYTES];
    for (long at = 0; at < file.size(); at += chunk.length) {
      health.check();
      int length = (int) Math.min(chunk.length, file.size() - at);
      Background.paceDisk(length);
      file.readAhead(at, 2L * chunk.length);
      file.copy(at, chunk, 0, length);
      found.update(chunk, 0, length);
    }
    if (found.getValue() != checksum) {
      throw file.damaged("a bad checksum");
    }
  }

  public synchronized void close() {
    tables.segments().forEach(SegmentFile::release);
    undecided.forEach(SegmentFile::release);
    tables.all().forEach(table -> table.carried().retire());
    tables.all().forEach(table -> retireMemory(List.of(table.parts())));
  }
}
