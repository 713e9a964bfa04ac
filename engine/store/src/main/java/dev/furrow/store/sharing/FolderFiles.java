package dev.furrow.store.sharing;

import static dev.furrow.store.bytes.DirectFiles.CHUNK_BYTES;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.store.FileSet;
import dev.furrow.store.ListedRun;
import dev.furrow.store.Loads;
import dev.furrow.store.RowComparison;
import dev.furrow.store.Segment;
import dev.furrow.store.ShardStore;
import dev.furrow.store.SharedSegment;
import dev.furrow.store.Sight;
import dev.furrow.store.StoreFiles;
import dev.furrow.store.SummaryOffer;
import dev.furrow.store.SummaryWriter;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.DirectFiles;
import dev.furrow.store.bytes.DirectScan;
import dev.furrow.store.bytes.Downloads;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.compaction.Compactor;
import dev.furrow.store.manifest.Segments;
import dev.furrow.store.read.LongReads;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.summary.Inspection;
import dev.furrow.store.summary.SummarisedRuns;
import dev.furrow.store.summary.SummaryShelf;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The one {@link StoreFiles}. */
public final class FolderFiles implements StoreFiles {
  private final Tables tables;
  private final Segments segments;
  private final Compactor compactor;
  private final SummaryShelf summaries;
  private final Loads loads;
  private final Health health;
  private final ShardStore store;

  public FolderFiles(
      ShardStore store,
      Tables tables,
      Segments segments,
      Compactor compactor,
      SummaryShelf summaries,
      Loads loads,
      Health health) {
    this.store = store;
    this.tables = tables;
    this.segments = segments;
    this.compactor = compactor;
    this.summaries = summaries;
    this.loads = loads;
    this.health = health;
  }

  @Override
  public List<ListedRun> runs() {
    health.check();
    List<ListedRun> listed = new ArrayList<>();
    for (StoreTable table : tables.all()) {
      List<Run> lasting = table.mayDiffer() ? List.of() : compactor.lasting(table);
      // After the runs, or one that was saved meanwhile might have more codes.
      List<FileSet.Codes> codes = table.dictionaries().savedCodes();
      for (Run run : lasting) {
        List<FileSet.File> files =
            run.files().stream()
                .map(file -> new FileSet.File(file.info().sha256(), file.bytes()))
                .toList();
        if (!files.getFirst().sha256().isEmpty()) {
          listed.add(new ListedRun(contentsOf(table, run), new FileSet(table.id(), files, codes)));
        }
      }
    }
    return listed;
  }

  private static ListedRun.Contents contentsOf(StoreTable table, Run run) {
    return new ListedRun.Contents(
        table.id(), run.info().loadIds(), run.minAccepted(), run.maxAccepted(), run.rows());
  }

  @Override
  public byte[] read(String sha256, long offset) {
    health.check();
    ByteSource file =
        summaries.offered(sha256) instanceof ByteSource summary
            ? summary
            : tables.segments().stream()
                .filter(segment -> segment.info().sha256().equals(sha256))
                .findAny()
                .orElseThrow(
                    () -> FurrowException.unavailable("the file " + sha256 + " has been replaced"))
                .file();
    byte[] chunk = new byte[Math.clamp(file.size() - offset, 0, CHUNK_BYTES)];
    DirectScan scan = new DirectScan(file, CHUNK_BYTES);
    if (chunk.length == CHUNK_BYTES && DirectFiles.areWanted()) {
      scan.hold(offset, offset + chunk.length);
    }
    scan.copy(offset, chunk, 0, chunk.length);
    return chunk;
  }

  @Override
  public boolean canRead(FileSet files) {
    return tables.get(files.tableId()).dictionaries().startWith(files.codes());
  }

  /** Describes a segment that this copy has just written. */
  public SharedSegment share(SegmentFile segment) {
    return new SharedSegment() {
      @Override
      public Segment segment() {
        return segment;
      }

      @Override
      public String sha256() {
        return segment.info().sha256();
      }

      @Override
      public long someHash() {
        return segment.info().hashes().min();
      }

      @Override
      public List<FileSet.Codes> codes() {
        return tables.get(segment.tableId()).dictionaries().savedCodes();
      }

      @Override
      public void prepareFor(FileSet files) {
        FolderFiles.this.prepareFor(files);
      }
    };
  }

  /** A file may be kept only once the codes in it outlast a crash. */
  private void prepareFor(FileSet files) {
    if (!canRead(files)) {
      throw FurrowException.refused(
          "the copies' dictionaries of table " + files.tableId() + " differ");
    }
    Downloads.requireRoom(files, summaries.folder());
    Dictionaries own = tables.get(files.tableId()).dictionaries();
    if (files.codes().stream()
        .anyMatch(codes -> own.of(codes.column()).savedSize() < codes.size())) {
      Futures.await(store.save().orTimeout(1, TimeUnit.MINUTES));
    }
  }

  @Override
  public CompletableFuture<Boolean> replace(ListedRun theirs, FileSet.Source source) {
    return regroup(List.of(theirs), List.of(theirs), source);
  }

  @Override
  public CompletableFuture<Boolean> regroup(
      List<ListedRun> listed, List<ListedRun> theirs, FileSet.Source source) {
    StoreTable table = tables.get(theirs.getFirst().contents().tableId());
    List<ListedRun.Contents> replaced = listed.stream().map(ListedRun::contents).toList();
    CompletableFuture<Boolean> isSame = new CompletableFuture<>();
    return compactor
        .rewrite(
            table,
            run -> replaced.contains(contentsOf(table, run)),
            own ->
                () -> {
                  try {
                    if (own.size() != replaced.size()) {
                      throw FurrowException.unavailable("a run is being merged");
                    }
                    theirs.forEach(run -> prepareFor(run.files()));
                    isSame.complete(
                        segments.replace(table, own, theirs, source, sameRows(table, own, theirs)));
                  } catch (FurrowException e) {
                    isSame.completeExceptionally(
                        e); // A peer's failure must not pause the merges here.
                  }
                })
        .thenCompose(_ -> isSame);
  }

  /** Takes their runs in order, and passes the last only if all have the rows of this copy's. */
  private Predicate<Run> sameRows(StoreTable table, List<Run> own, List<ListedRun> theirs) {
    LongReads scans = new LongReads(table, health);
    // The catalog may know of a publication that this copy has not reached.
    Sight sight = Sight.at(Times.NEVER - 1, loads);
    Iterator<ListedRun> expected = theirs.iterator();
    AtomicLong digest = new AtomicLong();
    return other -> {
      long soFar = digest.addAndGet(scans.digest(List.of(other), sight));
      return contentsOf(table, other).equals(expected.next().contents())
          && (expected.hasNext() || soFar == scans.digest(List.copyOf(own), sight));
    };
  }

  @Override
  public List<SummaryOffer> offers(long asOf) {
    health.check();
    return summaries.offers(asOf);
  }

  @Override
  public RowComparison.Answer compare(RowComparison asked) {
    StoreTable table = tables.get(asked.tableId());
    try (var runs = new SummarisedRuns(table, asked.from(), asked.asOf(), loads, health)) {
      return runs.answer(asked.runs());
    }
  }

  @Override
  public SummaryWriter receive(
      SummaryOffer offer,
      SummaryWriter.Order order,
      FileSet.Source source,
      RowComparison.Peer builder) {
    StoreTable table = tables.get(offer.files().tableId());
    if (order.asOf() > segments.flushedTime()) {
      throw FurrowException.refused(
          "the copies' runs of table " + table.id() + " end at other rows");
    }
    if (offer.purged() < segments.purgeMark().begun()) {
      throw FurrowException.refused("the builder has yet to purge its copy");
    }
    prepareFor(offer.files());
    Inspection inspection = new Inspection(summaries, table, order, loads, health, offer.sample());
    try {
      inspection.fetch(offer, source, builder);
      return inspection;
    } catch (RuntimeException e) {
      inspection.close();
      throw e;
    }
  }
}
